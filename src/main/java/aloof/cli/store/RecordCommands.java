package aloof.cli.store;

import static java.util.Objects.requireNonNull;

import aloof.cli.common.IdOption;
import aloof.cli.common.Text;
import aloof.ledger.RunJson;
import aloof.model.Refusal;
import aloof.model.ValueTexts;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
import aloof.storage.load.StoredRecords;
import java.time.ZoneId;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reading a bank's own stored records, to reconcile them with their source. */
final class RecordCommands {
  private RecordCommands() {}

  /** Reads the newest records or a snapshot's. */
  abstract static class Reading extends BankCommand {
    @Option(names = "--snapshot", paramLabel = "V", description = "Default: the newest records.")
    @Nullable Long snapshot;

    @Option(names = "--json", description = "Print the answer as JSON.")
    boolean json;

    StoredRecords records(BankClient client) {
      return client.records(snapshot == null ? OptionalLong.empty() : OptionalLong.of(snapshot));
    }
  }

  @Command(name = "counts", description = "Counts a bank's records by the day of their event time.")
  static final class Counts extends Reading {
    @Option(
        names = "--time-zone",
        paramLabel = "ZONE",
        description = "Whose days, such as Europe/Berlin. Default: UTC.")
    ZoneId zone = ZoneId.of("UTC");

    @Override
    void call(BankClient client) {
      StoredRecords.Days counts = records(client).countByDay(zone);
      if (json) {
        System.out.println(RunJson.text(counts));
        return;
      }
      String row = "%-12s %,15d";
      System.out.println(Text.format("%-12s %15s", "day", "records"));
      counts.days().forEach(day -> System.out.println(Text.format(row, day.day(), day.records())));
      if (counts.withoutTime() > 0) {
        System.out.println(Text.format(row, "no time", counts.withoutTime()));
      }
      System.out.println(
          Text.format(
              "%,d records at position %d, by days in %s.",
              counts.records(), counts.position(), zone));
    }
  }

  @Command(
      name = "record",
      description = "Prints one of a bank's stored records, with its values as they were given.")
  static final class Fetch extends Reading {
    @Mixin IdOption id = new IdOption();

    @Override
    BankClient client(ClusterFolder folder) {
      return folder.reader(bank);
    }

    @Override
    void call(BankClient client) {
      StoredRecords.Found found =
          records(client)
              .find(id.text())
              .orElseThrow(() -> new Refusal(bank + " holds no record with that id."));
      if (found.features().isEmpty() && found.empty().isEmpty()) {
        System.err.println("A loader's key gets no values. Use the site's own folder.");
      }
      if (json) {
        System.out.println(RunJson.text(found));
        return;
      }
      line("id", found.id());
      line("event time", Objects.toString(found.time(), "none"));
      found.attributes().forEach(Fetch::line);
      found
          .features()
          .forEach(
              (name, value) ->
                  line(name, ValueTexts.beside(value, requireNonNull(found.texts().get(name)))));
      found.empty().forEach(name -> line(name, "empty"));
    }

    private static void line(String name, String value) {
      System.out.println(Text.format("%-24s %s", Text.printable(name), Text.printable(value)));
    }
  }
}
