package aloof.cli.store;

import aloof.cli.common.ExpireBefore;
import aloof.cli.common.Span;
import aloof.cli.common.Text;
import aloof.cli.load.FeedCommand;
import aloof.gateway.ConfirmedLoads;
import aloof.ingest.Receipt;
import aloof.ledger.RunJson;
import aloof.model.Refusal;
import aloof.model.Spans;
import aloof.proto.BankHealth;
import aloof.proto.LoadReceipt;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** Looking after one bank's stored records. */
public final class StoreCommands {
  public static final List<Class<?>> ALL =
      List.of(
          Loads.class,
          FeedCommand.class,
          Undo.class,
          RecordCommands.Counts.class,
          RecordCommands.Fetch.class,
          SearchCommands.Find.class,
          SearchCommands.Neighbors.class,
          PseudonymsCommand.class,
          Expire.class,
          Compact.class,
          Scrub.class,
          MachinesCommand.class);

  private StoreCommands() {}

  @Command(name = "loads", description = "Lists a bank's newest loads.")
  static final class Loads extends BankCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Default: 20.")
    int limit = 20;

    @Option(names = "--json", description = "Print the receipts as JSON.")
    boolean json;

    @Option(
        names = "--abort",
        paramLabel = "KEY",
        description = "Give up an unfinished load and free its space.")
    @Nullable String abort;

    @SuppressWarnings("NullAway.Init") // Made with the client, from the same folder.
    private ConfirmedLoads confirmations;

    @Override
    BankClient client(ClusterFolder folder) {
      BankClient client = super.client(folder);
      confirmations =
          new ConfirmedLoads(folder.bank(bank), folder.followGateways(bank), folder.scheduler());
      return client;
    }

    @Override
    void call(BankClient client) {
      if (abort != null) {
        if (!client.openLoads().contains(abort)) {
          throw new Refusal("No unfinished load has that key.");
        }
        client.load(abort).abort();
      }
      String etag = client.etag();
      List<String> open = client.openLoads();
      List<LoadReceipt> receipts = client.loads(limit);
      var confirmed = confirmations.among(receipts);
      if (json) {
        System.out.println(
            RunJson.text(
                ImmutableMap.of(
                    "loads",
                    receipts.stream().map(each -> json(each, confirmed.test(each))).toList(),
                    "unfinished",
                    open,
                    "etag",
                    etag)));
        return;
      }
      System.out.println(
          "position  time                          rows          new     replaced      deleted  key, source and author");
      for (LoadReceipt receipt : receipts) {

        System.out.println(
            Text.format(
                "%8d  %-21s %,12d %,12d %,12d %,12d  %s",
                receipt.getPosition(),
                Text.time(receipt.getTimeMillis()),
                receipt.getRows(),
                receipt.getAdded(),
                receipt.getDeletion() ? 0 : receipt.getReplaced(),
                deleted(receipt),
                Text.printable(
                    String.join("  ", receipt.getKey(), receipt.getSource(), receipt.getBy())
                        .strip())));
      }
      receipts.reversed().stream()
          .filter(confirmed.negate())
          .findFirst()
          .ifPresent(
              first ->
                  System.out.println(
                      "Not confirmed by the coordinators: from position "
                          + first.getPosition()
                          + " on."));
      open.forEach(key -> System.out.println("Unfinished: " + Text.printable(key)));
    }

    private static long deleted(LoadReceipt receipt) {
      return receipt.getDeletion() ? receipt.getReplaced() : receipt.getRemoved();
    }

    private static Map<String, Object> json(LoadReceipt receipt, boolean confirmed) {
      return ImmutableMap.<String, Object>builder()
          .put("key", receipt.getKey())
          .put("position", receipt.getPosition())
          .put("confirmed", confirmed)
          .put("time", Instant.ofEpochMilli(receipt.getTimeMillis()).toString())
          .put("rows", receipt.getRows())
          .put("new", receipt.getAdded())
          .put("replaced", receipt.getDeletion() ? 0 : receipt.getReplaced())
          .put("deleted", deleted(receipt))
          .put("digest", receipt.getDigest())
          .put("source", receipt.getSource())
          .put("by", receipt.getBy())
          .build();
    }
  }

  @Command(
      name = "undo",
      description = {
        "Takes a load, a deletion or an expiry back, restoring the rows that it replaced or deleted.",
        "Works for a day, unless a later load has touched the same ids. No snapshot changes."
      })
  static final class Undo extends WriteCommand {
    @Option(
        names = "--key",
        required = true,
        paramLabel = "KEY",
        description = "The load's key, as in its receipt and in 'aloof loads'.")
    String key = "";

    @Option(names = "--json", description = "Print the undo's receipt as JSON.")
    boolean json;

    @Override
    void call(BankClient client) {
      BankClient.Undone undone = client.undo(key);
      Receipt receipt = Receipt.of(undone);
      receipt.warnings().forEach(warning -> System.err.println("Warning: " + warning));
      confirm(undone.receipt());
      System.out.println(
          json ? JsonMapper.shared().writeValueAsString(receipt.json()) : receipt.sentence());
    }
  }

  @Command(
      name = "expire",
      description = {
        "Removes records by their event time from later snapshots. Records without one stay.",
        "With no option, shows the standing rule."
      })
  static final class Expire extends WriteCommand {
    @Option(
        names = "--before",
        paramLabel = "TIME",
        description = "Once, now: a date in UTC, or a time such as 2027-01-05T06:00:00+01:00.")
    @Nullable String before;

    @Option(
        names = "--keep",
        paramLabel = "AGE",
        converter = Span.Age.class,
        description = "As a standing rule: each snapshot first expires what is older, such as 90d.")
    @Nullable Duration keep;

    @Option(names = "--off", description = "End the standing rule.")
    boolean off;

    @Override
    void check() {
      if ((before != null ? 1 : 0) + (keep != null ? 1 : 0) + (off ? 1 : 0) > 1) {
        throw new Refusal("Give only one of --before, --keep and --off.");
      }
      if (before == null && ifMatch.isGiven()) {
        throw new Refusal("--if-match goes with --before.");
      }
      if (before != null) {
        var _ = ExpireBefore.parse(before);
      }
    }

    @Override
    void call(BankClient client) {
      if (before != null) {
        System.out.println(ExpireBefore.parse(before).run(client, this::confirm));
        return;
      }
      if (keep != null || off) {
        client.keepFor(keep == null ? Duration.ZERO : keep);
        client.keepReceipt().ifPresent(this::confirm);
      }
      Duration age = client.keptFor();
      System.out.println(
          age.isZero()
              ? "Records don't expire by themselves."
              : "Each snapshot first expires records older than "
                  + Spans.format(age.toMillis())
                  + Text.format(
                      ", for good. That is %,d records now.",
                      client
                          .records(OptionalLong.empty())
                          .countBefore(Instant.now().minus(age).toEpochMilli())));
    }
  }

  @Command(
      name = "compact",
      description =
          "Merges small pieces and erases rows that no snapshot holds and no undo needs, now.")
  static final class Compact extends BankCommand {
    @Option(
        names = "--end-undo",
        description =
            "Also erase what an undo would need. No load so far can be undone afterwards.")
    boolean endUndo;

    @Override
    void call(BankClient client) {
      if (endUndo) {
        client.endUndo();
      }
      client.compact().forEach(MachinesCommand::warnOfDown);
      long undoableFrom = client.undoableFrom();
      if (client.loads(1).stream().anyMatch(load -> load.getPosition() >= undoableFrom)) {
        System.err.println(
            "The loads from position "
                + undoableFrom
                + " on can still be undone, so their ids and the rows that they replaced or deleted are kept. To erase those now, add --end-undo.");
      }
      List<String> open = endUndo ? client.openLoads() : List.of();
      if (!open.isEmpty()) {
        System.err.println(
            "Unfinished loads keep their own copies of rows for up to a day: "
                + String.join(", ", open)
                + ". To erase one that has died, run aloof loads --abort KEY, and compact again.");
      }
      BankHealth health = client.health();
      System.out.println(
          Text.format(
              "%s has %,d pieces of %,d bytes.", bank, health.getPieces(), health.getBytes()));
    }
  }

  @Command(
      name = "scrub",
      description = "Verifies every stored copy now, and replaces damaged ones.")
  static final class Scrub extends BankCommand {
    @Override
    void call(BankClient client) {
      long repaired = client.scrub();
      System.out.println("The running machines' copies are sound. Repaired: " + repaired + ".");
      MachinesCommand.warnOfDown(client.health());
    }
  }
}
