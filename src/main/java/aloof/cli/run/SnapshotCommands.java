package aloof.cli.run;

import aloof.cli.common.ExitCodes;
import aloof.cli.common.Span;
import aloof.cli.common.Text;
import aloof.gateway.ConsortiumClient;
import aloof.ledger.RunJson;
import aloof.model.Spans;
import aloof.proto.ChangeSettings;
import aloof.proto.LedgerSettings;
import aloof.proto.SnapshotRecord;
import com.google.common.base.Strings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Cutting, listing and retiring snapshots. */
final class SnapshotCommands {
  private SnapshotCommands() {}

  @Command(name = "snapshot", description = "Cuts a snapshot and prints its version.")
  static final class Cut extends OperatorCommand {
    @Option(
        names = "--deadline",
        paramLabel = "TIME",
        converter = Span.class,
        description = "How long to wait for an absent bank. Default: 1m.")
    Duration deadline = Duration.ofMinutes(1);

    @Override
    int call(ConsortiumClient client) {
      SnapshotRecord snapshot = client.snapshot(client.newKey(), deadline);
      if (snapshot.getState() == SnapshotRecord.State.ABANDONED) {
        System.err.println(
            !snapshot.getReason().isEmpty()
                ? "No snapshot was cut. " + snapshot.getReason()
                : "No snapshot was cut: the deadline passed without "
                    + String.join(", ", snapshot.getWaitingForList())
                    + ".");
        return ExitCodes.INCOMPLETE;
      }
      System.out.println(snapshot.getVersion());
      return 0;
    }
  }

  @Command(name = "snapshots", description = "Lists the newest snapshots.")
  static final class Listing extends OperatorCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Default: 40.")
    int limit = 40;

    @Option(names = "--json", description = "Print them as JSON.")
    boolean json;

    @Override
    int call(ConsortiumClient client) {
      List<SnapshotRecord> snapshots = client.snapshots(limit);
      if (json) {
        System.out.println(
            RunJson.text(Map.of("snapshots", snapshots.stream().map(RunJson::of).toList())));
        return 0;
      }
      print("snapshot", "status", "requested", "schema", "note");
      for (SnapshotRecord snapshot : snapshots) {
        RunJson.Snapshot shown = RunJson.of(snapshot);
        print(
            shown.snapshot(),
            RunJson.word(shown.status()),
            Text.time(snapshot.getRequestedAt()),
            shown.schemaVersion(),
            RunPrinter.without(snapshot.getWithoutList()) + Strings.nullToEmpty(shown.reason()));
      }
      return 0;
    }

    private static void print(Object... cells) {
      System.out.println("%8s  %-11s %-20s %-6s  %s".formatted(cells).stripTrailing());
    }
  }

  @Command(name = "retention", description = "Shows or sets how long snapshots can be rerun.")
  static final class Retention extends OperatorCommand {
    @Parameters(
        arity = "0..1",
        paramLabel = "TIME",
        converter = Span.Age.class,
        description = "Such as 30d. Older snapshots are retired at once, for good.")
    @Nullable Duration time;

    @Override
    int call(ConsortiumClient client) {
      LedgerSettings settings =
          time == null
              ? client.overview().getSettings()
              : client
                  .change(ChangeSettings.newBuilder().setRetentionMillis(time.toMillis()).build())
                  .getSettings();
      System.out.println(
          "Snapshots are kept for " + Spans.format(settings.getRetentionMillis()) + ".");
      return 0;
    }
  }

  @Command(
      name = "retire",
      description = "Retires a snapshot now, so that banks can erase what only it holds.")
  static final class Retire extends OperatorCommand {
    @Option(names = "--snapshot", required = true, paramLabel = "V", description = "Its version.")
    long snapshot;

    @Override
    int call(ConsortiumClient client) {
      client.retire(snapshot);
      System.out.println("Snapshot " + snapshot + " is retired. Its committed lists are kept.");
      return 0;
    }
  }
}
