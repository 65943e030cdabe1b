package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.BankTally;
import aloof.proto.PointCharge;
import aloof.proto.RunRecord;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the disclosure log lacks because the bank lost data. The ledger holds how many records left
 * in each run, though not which, so they still count against the limits.
 */
record LostEntries(String bank, History history, DisclosureArchive archive) {
  /** How much further to look back, for runs that began before a span and ended in it. */
  static final Duration RUN_LENGTH = Duration.ofDays(7);

  /** Over the bank's whole life. */
  long total() {
    return since(0, _ -> true);
  }

  /** At most how many distinct records are missing from these runs since a time. */
  long since(long millis, Predicate<RunRecord> runs) {
    return missing(millis, runs).values().stream().mapToLong(BankTally::getDisclosedRecords).sum();
  }

  /**
   * The same for the last 24 hours, where runs mostly repeat each other's records. An unscheduled
   * run's tally says how many distinct ones all runs had let out by its end.
   */
  long inDay(long nowMillis, LongPredicate counted) {
    long start = nowMillis - RunLimits.DAY.toMillis();
    Predicate<RunRecord> scheduled = Nights::isScheduled;
    Predicate<RunRecord> counts = run -> counted.test(run.getQuestion().getRun());
    Collection<BankTally> others = missing(start, counts.and(scheduled.negate())).values();
    long distinct =
        others.stream()
            .mapToLong(lost -> Math.max(lost.getRecordsInDay(), lost.getDisclosedRecords()))
            .max()
            .orElse(0);
    long tallied =
        since(start, counts.and(scheduled))
            + Math.min(distinct, others.stream().mapToLong(BankTally::getDisclosedRecords).sum());
    return tallied == 0
        ? 0
        : Longs.max(tallied, beforeTheLog(start, counts), beyondTheLog(start, counts));
  }

  /**
   * The most records in a day that any run has reported, of those that are older than all that the
   * log has since a time. A run that ends with a batch under way lacks it in its tally, and only
   * the next run's count shows it.
   */
  private long beforeTheLog(long afterMillis, Predicate<RunRecord> runs) {
    List<Long> counts = new ArrayList<>();
    history.walkRuns(
        run -> {
          if (run.getEndedAt() > afterMillis && archive.count(run.getQuestion().getRun()) > 0) {
            counts.clear();
          } else if (run.getEndedAt() > afterMillis && runs.test(run)) {
            run.getTally().getBanksList().stream()
                .filter(tally -> tally.getBank().equals(bank))
                .forEach(tally -> counts.add(tally.getRecordsInDay()));
          }
          return run.getRequestedAt() > afterMillis - RUN_LENGTH.toMillis();
        });
    return counts.stream().max(Long::compare).orElse(0L);
  }

  /**
   * The same for lost runs that came after those of a backup. Their counts of a day include logged
   * records, which are taken off. One that left in several runs is taken off too often.
   */
  private long beyondTheLog(long afterMillis, Predicate<RunRecord> runs) {
    return missing(afterMillis, runs).entrySet().stream()
        .mapToLong(
            lost ->
                lost.getValue().getRecordsInDay()
                    - loggedInDayOf(history.run(lost.getKey()).orElseThrow()))
        .max()
        .orElse(0);
  }

  /** The logged entries that a run's count of a day may include. */
  private long loggedInDayOf(RunRecord run) {
    long start = run.getRequestedAt() - RunLimits.DAY.toMillis();
    var logged = new AtomicLong();
    history.walkRuns(
        other -> {
          if (other.getEndedAt() > start && other.getRequestedAt() <= run.getEndedAt()) {
            logged.addAndGet(archive.count(other.getQuestion().getRun()));
          }
          return other.getRequestedAt() > start - RUN_LENGTH.toMillis();
        });
    return logged.get();
  }

  /** The new records that lost entries have taken from the allowance since a time. */
  long fromAllowance(long millis, Spending logged) {
    return missing(millis, _ -> true).entrySet().stream()
        .mapToLong(run -> run.getValue().getFromAllowance() - logged.allowanceUsedBy(run.getKey()))
        .filter(lost -> lost > 0)
        .sum();
  }

  /** The runs of which the log lacks entries, each with how many. */
  Map<Long, Long> byRun() {
    return new TreeMap<>(
        Maps.transformValues(missing(0, _ -> true), BankTally::getDisclosedRecords));
  }

  /** The bank's records in a run's list. Those have surely left. */
  List<RecordId> listed(RunRecord run) {
    return history.list(run).stream()
        .filter(entry -> entry.bank().equals(bank))
        .map(Entry::id)
        .toList();
  }

  /**
   * The candidates of the other banks, which bound the points that this one answered, for each run
   * that ended after a time and has no charge or has lost entries.
   */
  List<PointCharge> points(long afterMillis, LongPredicate charged) {
    List<PointCharge> answered = new ArrayList<>();
    Map<Long, BankTally> missing = missing(afterMillis, _ -> true);
    history.walkRuns(
        run -> {
          long id = run.getQuestion().getRun();
          if (run.getEndedAt() > afterMillis && (!charged.test(id) || missing.containsKey(id))) {
            long points =
                run.getTally().getBanksList().stream()
                    .filter(tally -> !tally.getBank().equals(bank))
                    .mapToLong(BankTally::getDisclosedRecords)
                    .sum();
            answered.add(
                PointCharge.newBuilder()
                    .setRun(id)
                    .setPoints(points)
                    .setAt(run.getEndedAt())
                    .build());
          }
          return run.getRequestedAt() > afterMillis - RUN_LENGTH.toMillis();
        });
    return answered;
  }

  /** The runs that ended after a time and have lost entries from the cap, oldest first. */
  List<RunRecord> onCap(long afterMillis) {
    return missing(afterMillis, _ -> true).entrySet().stream()
        .filter(run -> !run.getValue().hasFromAllowance())
        .map(Map.Entry::getKey)
        .sorted()
        .flatMap(run -> history.run(run).stream())
        .toList();
  }

  /** Whether a run that has ended is known to have drawn on the allowance here. */
  boolean usedAllowance(long run) {
    return tally(run).anyMatch(BankTally::hasFromAllowance);
  }

  /** Whether the log has lost entries of a run that has ended. */
  boolean lacks(long run) {
    return tally(run).anyMatch(tally -> tally.getDisclosedRecords() > archive.count(run));
  }

  private Stream<BankTally> tally(long run) {
    return history.run(run).stream()
        .flatMap(record -> record.getTally().getBanksList().stream())
        .filter(tally -> tally.getBank().equals(bank));
  }

  /** The bank's tallies of the runs that ended after a time, less what the log has of them. */
  private Map<Long, BankTally> missing(long afterMillis, Predicate<RunRecord> runs) {
    Map<Long, BankTally> missing = new HashMap<>();
    history.walkRuns(
        run -> {
          for (BankTally tally : run.getTally().getBanksList()) {
            if (tally.getBank().equals(bank) && run.getEndedAt() > afterMillis) {
              long lost = tally.getDisclosedRecords() - archive.count(run.getQuestion().getRun());
              if (lost > 0 && runs.test(run)) {
                missing.put(
                    run.getQuestion().getRun(),
                    tally.toBuilder().setDisclosedRecords(lost).build());
              }
            }
          }
          return run.getRequestedAt() > afterMillis - RUN_LENGTH.toMillis();
        });
    return missing;
  }
}
