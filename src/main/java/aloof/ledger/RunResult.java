package aloof.ledger;

import aloof.model.Entry;
import aloof.proto.BankTally;
import aloof.proto.RunRecord;
import aloof.proto.RunTally;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * A run and, only if it is committed or provisional, its list.
 *
 * @param late the places of the late records in it, from 0
 */
public record RunResult(RunRecord run, List<Entry> list, boolean textIds, Set<Integer> late) {
  /** With the shared list. */
  public RunResult(RunRecord run, List<Entry> list, boolean textIds) {
    this(run, list, textIds, latePlaces(run));
  }

  /** In the shared list. */
  public static Set<Integer> latePlaces(RunRecord run) {
    return run.getTally().getBanksList().stream()
        .flatMap(bank -> bank.getLateness().getPlacesList().stream())
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Those of the {@link #recordsInWindow} that are late. */
  public static long lateRecords(RunRecord run) {
    return sum(run, bank -> bank.getLateness().getRecords());
  }

  /** Those that came too late for the window to take them in. */
  public static long laterRecords(RunRecord run) {
    return sum(run, bank -> bank.getLateness().getLaterRecords());
  }

  public boolean committed() {
    return run.getStatus() == RunRecord.Status.COMMITTED;
  }

  public boolean hasList() {
    return hasList(run);
  }

  public static boolean hasList(RunRecord run) {
    return run.getStatus() == RunRecord.Status.COMMITTED
        || run.getStatus() == RunRecord.Status.PROVISIONAL;
  }

  /** The id as its bank wrote it. */
  public String id(Entry entry) {
    return textIds ? entry.id().bytes().toStringUtf8() : Long.toString(entry.id().asLong());
  }

  /** The records of all banks in the snapshot, or 0 if they were not counted yet. */
  public static long records(RunRecord run) {
    return Math.max(sum(run, BankTally::getRecords), run.getTally().getProgress().getRecords());
  }

  /** Known once a windowed list is committed. */
  public static long recordsInWindow(RunRecord run) {
    return sum(run, BankTally::getRecordsInWindow);
  }

  public static long crossSiteBytes(RunRecord run) {
    return sum(run, bank -> bank.getBytesSent() + bank.getBytesReceived())
        + run.getTally().getReplicationBytes();
  }

  /** Whether more bytes may have crossed than it reports. A restore ends runs without a count. */
  public static boolean bytesAtLeast(RunRecord run) {
    return run.getTally().getBytesAtLeast() || run.getReason().equals(HistoryGaps.REASON);
  }

  public static long disclosedRecords(RunRecord run) {
    return sum(run, BankTally::getDisclosedRecords);
  }

  /** A run of an earlier release didn't tell them apart, so all of its records count. */
  public static long newRecords(BankTally bank) {
    return bank.hasNewRecords() ? bank.getNewRecords() : bank.getDisclosedRecords();
  }

  public static long newRecords(RunRecord run) {
    return sum(run, RunResult::newRecords);
  }

  /** The banks that have under half the records that they had in the list before. */
  public static List<BankTally> shrunk(RunRecord run) {
    return run.getTally().getBanksList().stream()
        .filter(_ -> hasList(run))
        .filter(bank -> 2 * bank.getRecords() < bank.getRecordsBefore())
        .toList();
  }

  /** The banks whose share of the list has jumped since the list before. */
  public static List<String> surged(RunRecord run) {
    return run.getTally().getBanksList().stream()
        .filter(bank -> hasList(run) && bank.getSurged())
        .map(BankTally::getBank)
        .toList();
  }

  /** The tally to commit, with what each bank had in the list before. */
  public static RunTally compared(
      RunRecord run, RunTally tally, List<Entry> list, History history) {
    long earlier = run.getQuestion().getSnapshot() - 1;
    RunTally.Builder compared = tally.toBuilder();
    Optional<RunRecord> like = history.committed(StandingQuestions.series(run), earlier);
    List<BankTally> before =
        like.or(() -> history.latest().filter(last -> last.getQuestion().getSnapshot() <= earlier))
            .map(last -> last.getTally().getBanksList())
            .orElse(List.of());
    for (BankTally.Builder bank : compared.getBanksBuilderList()) {
      before.stream()
          .filter(then -> then.getBank().equals(bank.getBank()))
          .forEach(then -> bank.setRecordsBefore(then.getRecords()));
    }
    Surges.mark(compared, list, like.isPresent() ? before : List.of());
    UnlistedHours.since(run, history).ifPresent(compared::setUnlistedSince);
    return compared.build();
  }

  /** From the request to the end. For a running run, to the time at which it was last seen. */
  public static double seconds(RunRecord run) {
    return Math.max(0, run.getEndedAt() - run.getRequestedAt()) / 1000.0;
  }

  private static long sum(RunRecord run, ToLongFunction<BankTally> part) {
    return run.getTally().getBanksList().stream().mapToLong(part).sum();
  }
}
