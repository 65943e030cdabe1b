package aloof.cli;

import aloof.gateway.privacy.DisclosureReports;
import aloof.gateway.privacy.DisclosureService;
import aloof.gateway.privacy.Policy;
import aloof.ledger.RunJson;
import aloof.model.Refusal;
import aloof.proto.DisclosureQuery;
import aloof.proto.DisclosureReport;
import aloof.proto.PolicyReport;
import aloof.proto.PolicyRequest;
import aloof.server.ClusterFolder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A bank's own view of what has left it, and its policy. They need no other site. */
final class PrivacyCommands {
  private PrivacyCommands() {}

  abstract static class AtBank implements Runnable {
    @Mixin ClusterOption cluster = new ClusterOption();

    @Option(names = "--bank", required = true, paramLabel = "NAME", description = "Your bank.")
    String bank = "";

    /** Makes the edit, if there is one, and returns the policy after it. */
    PolicyReport policy(Policy.@Nullable Edit edit) {
      try (ClusterFolder folder = cluster.open()) {
        PolicyRequest.Builder request = PolicyRequest.newBuilder();
        if (edit != null) {
          request.setEdit(edit.toMessage(folder.scheduler().randomLong()));
        }
        return folder.askMembers(
            bank, folder.auditor(bank), DisclosureService.POLICY, request.build());
      }
    }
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

  @Command(
      name = "cap",
      description = "Shows or sets how many records may leave a bank in any 24 hours.")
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
      PolicyReport report = policy(reset || records != null ? Policy.Edit.ofCap(records) : null);
      Long cap = Policy.Status.of(report).policy().cap();
      System.out.println(
          (cap != null
                  ? RunPrinter.format("At most %,d records", cap)
                  : "A tenth of the records, but at least 5,000 and at most 100,000,")
              + " may leave "
              + bank
              + " in any 24 hours.");
    }
  }

  @Command(
      name = "policy",
      description = "Shows a bank's policy, or changes it with an auditor's key.")
  static final class Rules extends AtBank {
    @Option(
        names = "--cap",
        paramLabel = "RECORDS",
        description = "Distinct records that may leave in any 24 hours.")
    @Nullable Long cap;

    @Option(names = "--budget", paramLabel = "RECORDS", description = "The same for any 30 days.")
    @Nullable Long budget;

    @Option(
        names = "--points",
        paramLabel = "N",
        description = "Other banks' points to answer in any 24 hours.")
    @Nullable Long points;

    @Option(
        names = "--scores",
        paramLabel = "N",
        description = "Single scores that each member may ask for in any 24 hours.")
    @Nullable Long scores;

    @Option(
        names = "--member-runs",
        paramLabel = "none|standing|any",
        description = "Which runs to join besides the operator's and the schedule's.")
    @Nullable String memberRuns;

    @Option(
        names = "--reset",
        paramLabel = "SETTING",
        split = ",",
        description = "Return settings to their defaults, such as budget,member-runs.")
    @Nullable List<String> reset;

    @Option(names = "--changes", description = "List every change, newest first.")
    boolean changes;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    public void run() {
      var edit = new Policy.Edit(cap, budget, points, scores, memberRuns, reset);
      PolicyReport report =
          policy(edit.equals(new Policy.Edit(null, null, null, null, null, null)) ? null : edit);
      if (changes) {
        List<Policy.Change> all = Policy.Change.allOf(report);
        System.out.println(json ? RunJson.text(Map.of("changes", all)) : describe(all));
      } else {
        Policy.Status status = Policy.Status.of(report);
        System.out.println(json ? RunJson.text(status) : describe(status));
      }
    }

    private static String describe(Policy.Status status) {
      Map<String, String> notes =
          Map.of(
              "cap",
              RunPrinter.format(
                  "distinct records in any 24 hours; %,d used", status.recordsIn24Hours()),
              "budget",
              "distinct records in any 30 days"
                  + (status.recordsIn30Days() == null
                      ? ""
                      : RunPrinter.format("; %,d used", status.recordsIn30Days())),
              "points",
              RunPrinter.format(
                  "other banks' points answered in any 24 hours; %,d used",
                  status.pointsIn24Hours()),
              "scores",
              "single scores for each member in any 24 hours",
              "member-runs",
              "the runs of members that the bank joins");
      List<String> lines = new ArrayList<>();
      settings(status.policy())
          .forEach(
              (name, value) -> lines.add("%-12s %10s  %s".formatted(name, value, notes.get(name))));
      return String.join("\n", lines);
    }

    private String describe(List<Policy.Change> all) {
      List<String> lines = new ArrayList<>();
      for (Policy.Change change : all) {
        Map<String, String> before = settings(change.before());
        List<String> moved =
            settings(change.after()).entrySet().stream()
                .filter(after -> !after.getValue().equals(before.get(after.getKey())))
                .map(
                    after ->
                        "%s %s -> %s"
                            .formatted(
                                after.getKey(), before.get(after.getKey()), after.getValue()))
                .toList();
        lines.add(
            RunPrinter.printable(
                "%-24s  %s: %s"
                    .formatted(
                        Objects.toString(change.at(), "before the upgrade"),
                        Objects.toString(change.by(), "unknown"),
                        moved.isEmpty() ? "the same values" : String.join(", ", moved))));
      }
      return all.isEmpty()
          ? "The policy of " + bank + " has never changed."
          : String.join("\n", lines);
    }

    private static Map<String, String> settings(Policy policy) {
      Map<String, String> settings = new LinkedHashMap<>();
      settings.put("cap", Objects.toString(policy.cap(), "default"));
      settings.put("budget", Objects.toString(policy.budget(), "none"));
      settings.put("points", Objects.toString(policy.points(), "none"));
      settings.put("scores", "" + policy.scores());
      settings.put("member-runs", policy.memberRuns());
      return settings;
    }
  }
}
