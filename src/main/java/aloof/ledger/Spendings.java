package aloof.ledger;

import aloof.proto.BankSpending;
import aloof.proto.BankTally;
import aloof.proto.RunRecord;
import aloof.proto.RunSpending;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * What each bank has used of its limits. A bank sends no record before its count is here, so that
 * losing its own log frees nothing. Thread-safe.
 */
public final class Spendings {
  /** The longest span of any limit. */
  private static final long KEPT_MILLIS = Duration.ofDays(30).toMillis();

  private final Map<String, BankSpending> byBank = new TreeMap<>();

  public synchronized BankSpending of(String bank) {
    return byBank.getOrDefault(bank, BankSpending.getDefaultInstance());
  }

  /** Messages may repeat or overtake each other, so each part only moves forward. */
  public synchronized void add(String bank, BankSpending news) {
    BankSpending.Builder kept = of(bank).toBuilder();
    if (news.getTime().getMillis() > kept.getTime().getMillis()) {
      kept.setTime(news.getTime());
    }
    if (news.getAccounts().getVersion() > kept.getAccounts().getVersion()) {
      kept.setAccounts(news.getAccounts());
    }
    Map<Long, RunSpending> runs = new TreeMap<>();
    Iterables.concat(kept.getRunsList(), news.getRunsList())
        .forEach(run -> runs.merge(run.getRun(), run, Spendings::later));
    runs.values().removeIf(run -> run.getAt() <= kept.getTime().getMillis() - KEPT_MILLIS);
    byBank.put(bank, kept.clearRuns().addAllRuns(runs.values()).build());
  }

  /** Without a limit on points, a gateway's successor may know of fewer. */
  private static RunSpending later(RunSpending a, RunSpending b) {
    return (a.getRecords() > b.getRecords() ? a : b)
        .toBuilder()
            .setAt(Math.max(a.getAt(), b.getAt()))
            .setPoints(Math.max(a.getPoints(), b.getPoints()))
            .build();
  }

  /**
   * In a rebuilt ledger, and before format 5, only the runs' tallies have the counts, by the
   * coordinators' clock.
   */
  synchronized void seed(History history, long now, int format) {
    Map<String, BankSpending.Builder> found = new TreeMap<>();
    history.walkRuns(
        run -> {
          if (run.getStatus() == RunRecord.Status.RUNNING) {
            return true;
          }
          for (BankTally tally : run.getTally().getBanksList()) {
            found
                .computeIfAbsent(tally.getBank(), _ -> BankSpending.newBuilder())
                .addRuns(tallied(run, tally, format));
          }
          return run.getRequestedAt() > now - KEPT_MILLIS;
        });
    found.forEach((bank, spending) -> add(bank, spending.build()));
  }

  private static RunSpending tallied(RunRecord run, BankTally tally, int format) {
    long records = tally.getDisclosedRecords();
    long ofAllBanks =
        run.getTally().getBanksList().stream().mapToLong(BankTally::getDisclosedRecords).sum();
    // A scheduled run's count of the day left out the night before, and newer tallies have none.
    // The day's distinct records are then bounded only by the sum of its runs.
    long inDay =
        run.getRequestedBy().equals(Ledger.SCHEDULE) || (format > 5 && tally.getRecordsInDay() == 0)
            ? Long.MAX_VALUE
            : Math.max(records, tally.getRecordsInDay());
    RunSpending.Builder spent =
        RunSpending.newBuilder()
            .setRun(run.getQuestion().getRun())
            .setAt(run.getEndedAt())
            .setRecords(records)
            .setNewRecords(tally.hasNewRecords() ? tally.getNewRecords() : records)
            .setFromAllowance(tally.getFromAllowance())
            .setPoints(ofAllBanks - records)
            .setInDay(inDay)
            .setInAccount(inDay);
    return (tally.hasFromAllowance() ? spent : spent.setAccount(0)).build();
  }

  synchronized Map<String, BankSpending> all() {
    return new TreeMap<>(byBank);
  }

  synchronized void restore(Map<String, BankSpending> saved) {
    byBank.clear();
    byBank.putAll(saved);
  }
}
