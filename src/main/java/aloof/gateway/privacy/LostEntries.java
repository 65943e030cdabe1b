package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.proto.BankTally;
import aloof.proto.RunRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * What the disclosure log lacks because the bank lost data. The ledger holds how many records left
 * in each run, though not which, so they still count against the limits.
 */
record LostEntries(String bank, History history, DisclosureArchive archive) {
  /** How much further to look back, for runs that began before a span and ended in it. */
  private static final Duration RUN_LENGTH = Duration.ofDays(7);

  /** Over the bank's whole life. */
  long total() {
    return since(0, _ -> true);
  }

  /** At most how many distinct records are missing from these runs since a time. */
  long since(long millis, Predicate<RunRecord> runs) {
    return missing(millis, runs).stream().mapToLong(BankTally::getDisclosedRecords).sum();
  }

  /**
   * The same for the last 24 hours, where runs mostly repeat each other's records. An unscheduled
   * run's tally says how many distinct ones all runs had let out by its end.
   */
  long inDay(long nowMillis, LongPredicate counted) {
    long start = nowMillis - RunLimits.DAY.toMillis();
    Predicate<RunRecord> scheduled = run -> run.getRequestedBy().equals(Ledger.SCHEDULE);
    Predicate<RunRecord> counts = run -> counted.test(run.getQuestion().getRun());
    List<BankTally> others = missing(start, counts.and(scheduled.negate()));
    long distinct =
        others.stream()
            .mapToLong(lost -> Math.max(lost.getRecordsInDay(), lost.getDisclosedRecords()))
            .max()
            .orElse(0);
    return since(start, counts.and(scheduled))
        + Math.min(distinct, others.stream().mapToLong(BankTally::getDisclosedRecords).sum());
  }

  /** The bank's tallies of the runs that ended after a time, less what the log has of them. */
  private List<BankTally> missing(long afterMillis, Predicate<RunRecord> runs) {
    List<BankTally> missing = new ArrayList<>();
    history.walkRuns(
        run -> {
          for (BankTally tally : run.getTally().getBanksList()) {
            if (tally.getBank().equals(bank) && run.getEndedAt() > afterMillis) {
              long lost = tally.getDisclosedRecords() - archive.count(run.getQuestion().getRun());
              if (lost > 0 && runs.test(run)) {
                missing.add(tally.toBuilder().setDisclosedRecords(lost).build());
              }
            }
          }
          return run.getRequestedAt() > afterMillis - RUN_LENGTH.toMillis();
        });
    return missing;
  }
}
