package aloof.cli.privacy;

import aloof.cli.common.ClusterOption;
import aloof.cli.common.Text;
import aloof.cli.common.VerbatimWord;
import aloof.gateway.privacy.DisclosureReports;
import aloof.gateway.privacy.DisclosureService;
import aloof.gateway.privacy.ReportRow;
import aloof.gateway.privacy.ReportRow.ReportPage;
import aloof.ledger.RunJson;
import aloof.model.Refusal;
import aloof.proto.DisclosureQuery;
import aloof.proto.DisclosureReport;
import aloof.server.setup.ClusterFolder;
import aloof.web.audit.ReportCsv;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A bank's own view of what has left it. It needs no other site. */
public final class PrivacyCommands {
  private PrivacyCommands() {}

  abstract static class AtBank implements Runnable {
    @Mixin ClusterOption cluster = new ClusterOption();

    @Option(names = "--bank", required = true, paramLabel = "NAME", description = "Your bank.")
    String bank = "";
  }

  @Command(name = "disclosures", description = "Says which records have left a bank, and when.")
  public static final class Listing extends AtBank {
    private static final String LINE = "%6s  %8s  %-24s  %-12s  %s";
    private static final String LAST_COLUMNS = "%-16s  %s";

    static final class Period {
      @Option(names = "--since", paramLabel = "TIME", description = "What left at or after this.")
      @Nullable String since;

      @Option(names = "--until", paramLabel = "TIME", description = "What left before this.")
      @Nullable String until;

      @Option(
          names = "--after",
          paramLabel = "CURSOR",
          description = "What follows an earlier report.")
      @Nullable String after;
    }

    public record RunTotal(String run, long snapshot, Instant at, String askedBy, long records) {}

    public record Totals(long distinctRecords, @Nullable Long lostEntries, List<RunTotal> runs) {}

    public record Departure(
        String run,
        long snapshot,
        Instant at,
        String askedBy,
        String id,
        @Nullable Boolean idLeft) {}

    public record Departures(
        @Nullable String id,
        @Nullable Boolean stored,
        @Nullable Long lostEntries,
        List<Departure> disclosures) {}

    @Option(names = "--run", paramLabel = "ID", description = "The records that left in this run.")
    @Nullable Long run;

    @Option(
        names = "--id",
        parameterConsumer = VerbatimWord.class,
        paramLabel = "ID",
        description = "Each time that this record left.")
    @Nullable String id;

    @ArgGroup(
        exclusive = false,
        heading = "%nThe dated report, as CSV or as JSON, a page a line:%n")
    @Nullable Period period;

    @Option(
        names = "--plain",
        description =
            "CSV for programs: no apostrophe before ids that a spreadsheet would change or run.")
    boolean plain;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    public void run() {
      DisclosureQuery.Builder query = DisclosureQuery.newBuilder();
      if (Stream.of(run, id, period).filter(Objects::nonNull).count() > 1) {
        throw new Refusal("Give only one of --run, --id and a period.");
      } else if (period != null) {
        query.setPeriod(ReportRow.period(period.since, period.until, period.after));
      } else if (run != null) {
        query.setRun(run);
      } else if (id != null) {
        query.setId(id);
      }
      try (ClusterFolder folder = cluster.open()) {
        DisclosureReport report = ask(folder, query);
        if (period != null) {
          printPages(folder, query, ReportPage.of(report));
        } else {
          System.out.println(run == null && id == null ? totals(report) : departures(report));
        }
        if (!json && report.getLostEntries() > 0) {
          (period == null ? System.out : System.err)
              .println(
                  Text.format(
                      "%s has lost %,d entries of this log with its data, so more may have left.",
                      bank, report.getLostEntries()));
        }
      }
    }

    private DisclosureReport ask(ClusterFolder folder, DisclosureQuery.Builder query) {
      return folder.askMembers(bank, folder.auditor(bank), DisclosureService.QUERY, query.build());
    }

    private void printPages(ClusterFolder folder, DisclosureQuery.Builder query, ReportPage first) {
      ReportPage page = first;
      for (boolean header = true; ; header = false) {
        System.out.print(
            json ? RunJson.text(page) + "\n" : ReportCsv.text(page.disclosures(), !plain, header));
        if (!page.more()) {
          break;
        }
        query.getPeriodBuilder().setAfter(page.cursor());
        page = ReportPage.of(ask(folder, query));
      }
      if (page.running() != null) {
        System.err.println("The report stops before run " + page.running() + ", which is running.");
      }
      if (!page.cursor().isEmpty()) {
        System.err.println("For what follows, give --after " + page.cursor());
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
              Text.format(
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
                          d.getId(),
                          d.hasIdLeft() ? d.getIdLeft() : null))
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
              ? Text.format("%,d records left %s in run %d.", rows.size(), bank, run)
              : verdict(report),
          LAST_COLUMNS.formatted("what left", "id"),
          rows.stream()
              .map(
                  d ->
                      LINE.formatted(
                          d.run(),
                          d.snapshot(),
                          d.at(),
                          d.askedBy(),
                          LAST_COLUMNS.formatted(whatLeft(d.idLeft()), d.id())))
              .toList());
    }

    private static String whatLeft(@Nullable Boolean idLeft) {
      return idLeft == null ? "values, maybe id" : idLeft ? "values and id" : "values only";
    }

    private String verdict(DisclosureReport report) {
      if (report.getLinesCount() > 0) {
        boolean nameless =
            report.getLostEntries() == 0
                && report.getLinesList().stream()
                    .allMatch(line -> line.hasIdLeft() && !line.getIdLeft());
        return "This record has left "
            + bank
            + (nameless ? ", but only its values, and never its id." : ".");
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
      return String.join("\n", lines.stream().map(Text::printable).toList());
    }
  }
}
