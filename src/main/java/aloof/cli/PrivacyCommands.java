package aloof.cli;

import aloof.gateway.privacy.DisclosureReports;
import aloof.gateway.privacy.DisclosureService;
import aloof.ledger.RunJson;
import aloof.model.Refusal;
import aloof.proto.DisclosureQuery;
import aloof.proto.DisclosureReport;
import aloof.server.ClusterFolder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A bank's own view of what has left it. It needs no other site. */
final class PrivacyCommands {
  private PrivacyCommands() {}

  abstract static class AtBank implements Runnable {
    @Mixin ClusterOption cluster = new ClusterOption();

    @Option(names = "--bank", required = true, paramLabel = "NAME", description = "Your bank.")
    String bank = "";
  }

  @Command(name = "disclosures", description = "Says which records have left a bank, and when.")
  static final class Listing extends AtBank {
    private static final String LINE = "%6s  %8s  %-24s  %-12s  %s";

    public record RunTotal(String run, long snapshot, Instant at, String askedBy, long records) {}

    public record Totals(long distinctRecords, @Nullable Long lostEntries, List<RunTotal> runs) {}

    public record Departure(String run, long snapshot, Instant at, String askedBy, String id) {}

    public record Departures(
        @Nullable String id,
        @Nullable Boolean stored,
        @Nullable Long lostEntries,
        List<Departure> disclosures) {}

    @Option(names = "--run", paramLabel = "ID", description = "The records that left in this run.")
    @Nullable Long run;

    @Option(names = "--id", paramLabel = "ID", description = "Each time that this record left.")
    @Nullable String id;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    public void run() {
      DisclosureQuery.Builder query = DisclosureQuery.newBuilder();
      if (run != null && id != null) {
        throw new Refusal("Give --run or --id, not both.");
      } else if (run != null) {
        query.setRun(run);
      } else if (id != null) {
        query.setId(id);
      }
      try (ClusterFolder folder = cluster.open()) {
        DisclosureReport report =
            folder.askMembers(bank, folder.auditor(bank), DisclosureService.QUERY, query.build());
        System.out.println(run == null && id == null ? totals(report) : departures(report));
        if (!json && report.getLostEntries() > 0) {
          System.out.println(
              RunPrinter.format(
                  "%s has lost %,d entries of this log with its data, so more may have left.",
                  bank, report.getLostEntries()));
        }
      }
    }

    private String totals(DisclosureReport report) {
      List<RunTotal> runs =
          report.getTotalsList().stream()
              .map(
                  t ->
                      new RunTotal(
                          "" + t.getRun(),
                          t.getSnapshot(),
                          Instant.ofEpochMilli(t.getFirstAt()),
                          t.getAskedBy(),
                          t.getRecords()))
              .toList();
      return json
          ? RunJson.text(
              new Totals(report.getDistinctRecords(), DisclosureReports.lostEntries(report), runs))
          : table(
              RunPrinter.format(
                  "%,d distinct records have left %s in all.", report.getDistinctRecords(), bank),
              "records",
              runs.stream()
                  .map(t -> LINE.formatted(t.run(), t.snapshot(), t.at(), t.askedBy(), t.records()))
                  .toList());
    }

    private String departures(DisclosureReport report) {
      List<Departure> rows =
          report.getLinesList().stream()
              .map(
                  d ->
                      new Departure(
                          "" + d.getRun(),
                          d.getSnapshot(),
                          Instant.ofEpochMilli(d.getAt()),
                          d.getAskedBy(),
                          d.getId()))
              .toList();
      if (json) {
        return RunJson.text(
            new Departures(
                id == null ? null : report.getId(),
                report.hasStored() ? report.getStored() : null,
                DisclosureReports.lostEntries(report),
                rows));
      }
      return table(
          run != null
              ? RunPrinter.format("%,d records left %s in run %d.", rows.size(), bank, run)
              : verdict(report),
          "id",
          rows.stream()
              .map(d -> LINE.formatted(d.run(), d.snapshot(), d.at(), d.askedBy(), d.id()))
              .toList());
    }

    private String verdict(DisclosureReport report) {
      if (report.getLinesCount() > 0) {
        return "This record has left " + bank + ".";
      }
      if (report.getLostEntries() > 0) {
        return "The log of %s doesn't name the id '%s'.".formatted(bank, report.getId());
      }
      if (report.getStored()) {
        return "This record has never left " + bank + ".";
      }
      return (report.hasStored()
              ? "%s holds no record with the id '%s', and its log names none. Check the id."
              : "The log of %s doesn't name the id '%s'. Its machines can't say now whether there is such a record.")
          .formatted(bank, report.getId());
    }

    private static String table(String summary, String lastColumn, List<String> rows) {
      List<String> lines = new ArrayList<>(List.of(summary));
      if (!rows.isEmpty()) {
        lines.add(LINE.formatted("run", "snapshot", "at", "asked by", lastColumn));
      }
      lines.addAll(rows);
      return String.join("\n", lines.stream().map(RunPrinter::printable).toList());
    }
  }
}
