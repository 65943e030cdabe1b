package aloof.cli;

import aloof.gateway.DisclosureService;
import aloof.ledger.RunJson;
import aloof.model.Refusal;
import aloof.proto.DisclosureQuery;
import aloof.proto.DisclosureReport;
import aloof.server.ClusterFolder;
import com.google.common.collect.ImmutableMap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A bank's own view of what has left it, and its cap. They need no other site. */
final class PrivacyCommands {
  private PrivacyCommands() {}

  abstract static class AtBank implements Runnable {
    @Mixin ClusterOption cluster = new ClusterOption();

    @Option(names = "--bank", required = true, paramLabel = "NAME", description = "Your bank.")
    String bank = "";

    DisclosureReport ask(Function<ClusterFolder, DisclosureQuery.Builder> query) {
      try (ClusterFolder folder = cluster.open()) {
        return DisclosureService.ask(
            query.apply(folder).build(),
            folder.gateways(bank),
            folder.bank(bank),
            folder.scheduler());
      }
    }
  }

  @Command(name = "disclosures", description = "Says which records have left a bank, and when.")
  static final class Listing extends AtBank {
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
      DisclosureReport report = ask(_ -> query);
      if (run == null && id == null) {
        printTotals(report);
      } else {
        printLines(report.getLinesList());
      }
    }

    private void printTotals(DisclosureReport report) {
      List<Map<String, Object>> rows = new ArrayList<>();
      for (DisclosureReport.Total total : report.getTotalsList()) {
        rows.add(
            ImmutableMap.of(
                "run", Long.toString(total.getRun()),
                "snapshot", total.getSnapshot(),
                "at", Instant.ofEpochMilli(total.getFirstAt()),
                "records", total.getRecords()));
      }
      print(
          ImmutableMap.of("distinctRecords", report.getDistinctRecords(), "runs", rows),
          rows,
          RunPrinter.format(
              "%,d distinct records have left %s in all.", report.getDistinctRecords(), bank));
    }

    private void printLines(List<DisclosureReport.Line> lines) {
      List<Map<String, Object>> rows = new ArrayList<>();
      for (DisclosureReport.Line line : lines) {
        rows.add(
            ImmutableMap.of(
                "run", Long.toString(line.getRun()),
                "snapshot", line.getSnapshot(),
                "at", Instant.ofEpochMilli(line.getAt()),
                "id", line.getId()));
      }
      print(
          Map.of("disclosures", rows),
          rows,
          run != null
              ? RunPrinter.format("%,d records left %s in run %d.", rows.size(), bank, run)
              : "This record has " + (rows.isEmpty() ? "never left " : "left ") + bank + ".");
    }

    private void print(Object tree, List<Map<String, Object>> rows, String summary) {
      if (json) {
        System.out.println(RunJson.text(tree));
        return;
      }
      StringBuilder text = new StringBuilder(summary);
      rows.stream().limit(1).forEach(row -> text.append(line(row.keySet())));
      rows.forEach(row -> text.append(line(row.values())));
      System.out.println(text);
    }

    private static String line(Collection<?> cells) {
      return "\n" + RunPrinter.printable(String.format("%6s  %8s  %-24s  %s", cells.toArray()));
    }
  }

  @Command(name = "cap", description = "Shows or sets how many records may leave a bank in a run.")
  static final class Cap extends AtBank {
    @Parameters(arity = "0..1", paramLabel = "RECORDS", description = "The new cap.")
    @Nullable Long records;

    @Option(names = "--reset", description = "Return to the configured cap, or the default rule.")
    boolean reset;

    @Override
    public void run() {
      if (reset && records != null) {
        throw new Refusal("Give a number or --reset, not both.");
      }
      DisclosureReport report = ask(this::query);
      System.out.println(
          report.hasCap()
              ? RunPrinter.format(
                  "At most %,d records may leave %s in a run.", report.getCap(), bank)
              : "A tenth of the records, but at least 5,000 and at most 100,000, may leave "
                  + bank
                  + " in a run.");
    }

    private DisclosureQuery.Builder query(ClusterFolder folder) {
      DisclosureQuery.Builder query = DisclosureQuery.newBuilder();
      if (reset || records != null) {
        query.getChangeBuilder().setKey(folder.scheduler().randomLong());
      }
      if (records != null) {
        query.getChangeBuilder().setCap(records);
      }
      return query;
    }
  }
}
