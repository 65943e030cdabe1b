package aloof.cli.run;

import static aloof.cli.common.Text.format;
import static aloof.cli.common.Text.printable;
import static aloof.cli.common.Text.time;
import static java.util.Objects.requireNonNull;

import aloof.cli.common.ExitCodes;
import aloof.cli.common.Text;
import aloof.ledger.GroupJson;
import aloof.ledger.Groups;
import aloof.ledger.RunJson;
import aloof.ledger.RunResult;
import aloof.model.Entry;
import aloof.model.Neighborhood;
import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.proto.BankTally;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/** Runs as text for people. */
final class RunPrinter {
  private RunPrinter() {}

  /** Prints a run, says on standard error why it has no final list, and returns its exit code. */
  static int print(RunResult result, boolean json) {
    return print(List.of(result), json);
  }

  /** The same for the runs that were asked together. */
  static int print(List<RunResult> group, boolean json) {
    if (json) {
      System.out.println(
          RunJson.text(group.size() == 1 ? RunJson.of(group.getFirst()) : GroupJson.of(group)));
    } else {
      System.out.print(
          group.stream()
                  .filter(result -> result.run().getStatus() != Status.REFUSED)
                  .map(result -> list(result, Integer.MAX_VALUE) + traffic(result.run()))
                  .collect(Collectors.joining("\n"))
              + (group.size() == 1 ? "" : together(GroupJson.of(group))));
    }
    List<RunRecord> runs = group.stream().map(RunResult::run).toList();
    for (RunRecord each : runs) {
      if (!each.getReason().isEmpty()) {
        System.err.println(
            (runs.size() == 1 ? "" : each.getName() + ": ") + printable(each.getReason()));
      }
    }
    RunRecord run = Groups.worst(runs);
    if (run.getStatus() == Status.PROVISIONAL) {
      System.err.println(
          "The list is provisional: it leaves out "
              + String.join(", ", run.getQuestion().getWithoutList())
              + ".");
    }
    return switch (run.getStatus()) {
      case COMMITTED, PASSED, SCORED -> 0;
      case REFUSED -> ExitCodes.BAD_INPUT;
      case RUNNING, PROVISIONAL, INCOMPLETE, CANCELLED -> ExitCodes.INCOMPLETE;
      case FAILED, UNRECOGNIZED -> ExitCodes.FAILED;
    };
  }

  private static String together(GroupJson group) {
    return format(
        "%nAll %d questions took %.2f s. %,d records left their bank, and %,d bytes crossed between sites.%n",
        group.lists().size(), group.seconds(), group.disclosedRecords(), group.crossSiteBytes());
  }

  /**
   * Does a command that starts a run. Asked for JSON, it also prints a refusal to start as JSON.
   */
  static int starting(boolean json, IntSupplier command) {
    try {
      return command.getAsInt();
    } catch (Refusal e) {
      if (json) {
        System.out.println(
            RunJson.text(
                ImmutableMap.of(
                    "status",
                    RunJson.word(Status.REFUSED),
                    "reason",
                    String.valueOf(e.getMessage()))));
      }
      throw e;
    }
  }

  /** The first lines of the list, followed by a blank line. Empty if the run has none. */
  static String list(RunResult result, int lines) {
    if (!result.hasList()) {
      return "";
    }
    StringBuilder text = new StringBuilder(row("rank", "bank", "id", "score"));
    for (int i = 0; i < Math.min(lines, result.list().size()); i++) {
      Entry entry = result.list().get(i);
      text.append(
          row(
              Integer.toString(i + 1),
              entry.bank(),
              printable(result.id(entry)),
              Double.toString(entry.score()) + (result.late().contains(i) ? "  late" : "")));
    }
    if (lines < result.list().size()) {
      text.append(format("... and %,d more%n", result.list().size() - lines));
    }
    return text.append('\n').toString();
  }

  private static String row(String rank, String bank, String id, String score) {
    return format("%6s  %-12s %20s  %s%n", rank, bank, id, score);
  }

  /** The run's outcome and what each bank sent. */
  static String traffic(RunRecord run) {
    Question question = run.getQuestion();
    StringBuilder text = new StringBuilder();
    text.append(
        format(
            "Run %d %s %s: snapshot %d, %s%s, %d rounds, %.2f s.%n",
            question.getRun(),
            run.getStatus() == Status.PASSED || run.getStatus() == Status.FAILED ? "has" : "is",
            RunJson.word(run.getStatus()),
            question.getSnapshot(),
            RunResult.records(run) == 0 ? "" : format("%,d records, ", RunResult.records(run)),
            RunJson.word(question.getMethod()),
            run.getTally().getProgress().getRound(),
            RunResult.seconds(run)));
    if (run.getAbsentCount() > 0) {
      text.append(
          format(
              "Without %s, whose records are neither listed nor neighbors.%n",
              String.join(", ", run.getAbsentList())));
    }
    if (question.hasWindow()) {
      text.append(window(run)).append('\n').append(lateness(run));
    }
    if (question.hasNeighborsBefore()) {
      text.append(
          format(
              "Neighbors: event times before %s.%n",
              requireNonNull(Neighborhood.of(question).before())));
    }
    if (question.getPerBank() > 0 && RunResult.hasList(run)) {
      text.append(
          format(
              "Each bank has its own first %,d: aloof results --run %d --bank NAME%n",
              question.getPerBank(), question.getRun()));
    }
    String name = run.getName().isEmpty() ? run.getStanding().getName() : run.getName();
    if (!name.isEmpty()) {
      text.append(format("Question: %s%n", name));
    }
    for (BankTally bank : RunResult.shrunk(run)) {
      text.append(
          format(
              "Warning: %s has %,d records, and had %,d in the list before.%n",
              bank.getBank(), bank.getRecords(), bank.getRecordsBefore()));
    }
    for (String bank : RunResult.surged(run)) {
      text.append(
          format(
              "Warning: the share of %s has jumped since the list before. Check its last loads.%n",
              bank));
    }
    if (run.getTally().hasUnlistedSince()) {
      text.append(
          format(
              "Warning: the schedule has no list from %s to %s.%n",
              Text.time(run.getTally().getUnlistedSince()),
              Text.time(question.getWindow().getSince())));
    }
    if (run.getFeeds().getLateCount() > 0) {
      text.append(
          format(
              "Late with the feed of %s: %s%n",
              run.getFeeds().getDay(), String.join(", ", run.getFeeds().getLateList())));
    }
    if (RunResult.hasList(run)) {
      text.append(format("Digest: %s%n", run.getDigest()));
    } else if (run.getWaitingForCount() > 0) {
      text.append(format("Waiting for: %s%n", String.join(", ", run.getWaitingForList())));
    }
    text.append(
        format(
            "%,d records left their bank. %s%,d bytes crossed between sites, %,d of them between"
                + " coordinators.%n%n%-12s %15s %15s %15s %10s%n",
            RunResult.disclosedRecords(run),
            RunResult.bytesAtLeast(run) ? "At least " : "",
            RunResult.crossSiteBytes(run),
            run.getTally().getReplicationBytes(),
            "bank",
            "records",
            "bytes sent",
            "bytes received",
            "disclosed"));
    for (BankTally bank : run.getTally().getBanksList()) {
      text.append(
          format(
              "%-12s %15s %15s %15s %,10d%n",
              bank.getBank(),
              records(bank, run),
              bytes(bank.getBytesSent(), run),
              bytes(bank.getBytesReceived(), run),
              bank.getDisclosedRecords()));
    }
    return text.toString();
  }

  private static String bytes(long count, RunRecord run) {
    return format("%s%,d", RunResult.bytesAtLeast(run) ? ">=" : "", count);
  }

  /** Only a bank's certificate gives its count. */
  private static String records(BankTally bank, RunRecord run) {
    return bank.getRecords() == 0 && !RunResult.hasList(run)
        ? "-"
        : format("%,d", bank.getRecords());
  }

  private static String window(RunRecord run) {
    String window = "Window: event times " + TimeWindows.words(run.getQuestion().getWindow());
    long records = RunResult.recordsInWindow(run);
    if (!RunResult.hasList(run)) {
      return window + ".";
    }
    return window
        + (records > 0
            ? format(", with %,d records.", records)
            : ". It holds no record. Records loaded without --time-column are in no window.");
  }

  private static String lateness(RunRecord run) {
    String skipped = run.getStanding().getLateSkipped();
    if (!skipped.isEmpty()) {
      return format("Warning: it takes in no late records. %s%n", printable(skipped));
    }
    if (!RunResult.hasList(run) || !TimeWindows.takesLate(run.getQuestion().getWindow())) {
      return "";
    }
    long later = RunResult.laterRecords(run);
    return format("Late: %,d of those records.", RunResult.lateRecords(run))
        + (later == 0 ? "" : format(" Another %,d came later still, and are left out.", later))
        + '\n';
  }

  static String table(List<RunRecord> runs) {
    String line = "%6s  %-11s %8s  %-20s  %-12s %9s %10s %14s  %s";
    StringBuilder text = new StringBuilder();
    text.append(
        format(
            line,
            "run",
            "status",
            "snapshot",
            "requested",
            "by",
            "seconds",
            "disclosed",
            "bytes",
            "note"));
    for (RunRecord run : runs) {
      text.append('\n')
          .append(
              format(
                      line,
                      run.getQuestion().getRun(),
                      RunJson.word(run.getStatus()),
                      run.getQuestion().getSnapshot(),
                      time(run.getRequestedAt()),
                      run.getRequestedBy(),
                      format("%.1f", RunResult.seconds(run)),
                      format("%,d", RunResult.disclosedRecords(run)),
                      bytes(RunResult.crossSiteBytes(run), run),
                      without(run.getAbsentList()) + note(run))
                  .stripTrailing());
    }
    return text.toString();
  }

  /** The start of a table's note. */
  static String without(List<String> banks) {
    return banks.isEmpty() ? "" : "Without " + String.join(", ", banks) + ". ";
  }

  private static String note(RunRecord run) {
    if (run.getStatus() == Status.RUNNING && run.getWaitingForCount() > 0) {
      return "Waiting for " + String.join(", ", run.getWaitingForList()) + ".";
    }
    return run.getReason().isEmpty() && run.getQuestion().hasWindow()
        ? "Event times " + TimeWindows.words(run.getQuestion().getWindow()) + "."
        : printable(run.getReason());
  }
}
