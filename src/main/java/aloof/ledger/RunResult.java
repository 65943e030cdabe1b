package aloof.ledger;

import aloof.model.Entry;
import aloof.proto.BankTally;
import aloof.proto.RunRecord;
import java.util.List;
import java.util.function.ToLongFunction;

/** A run and, only if it is committed, its list. */
public record RunResult(RunRecord run, List<Entry> list, boolean textIds) {
  public boolean committed() {
    return run.getStatus() == RunRecord.Status.COMMITTED;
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

  /** From the request to the end. For a running run, to the time at which it was last seen. */
  public static double seconds(RunRecord run) {
    return Math.max(0, run.getEndedAt() - run.getRequestedAt()) / 1000.0;
  }

  private static long sum(RunRecord run, ToLongFunction<BankTally> part) {
    return run.getTally().getBanksList().stream().mapToLong(part).sum();
  }
}
