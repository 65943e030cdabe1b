package aloof.solve.gateway;

import aloof.model.RecordId;
import java.util.List;

/** A bank's durable account of the records that leave it. Calls may block. */
public interface DisclosureLog {
  /** The most distinct records that a bank of this size lets out in one run. */
  long cap(long records);

  /** How many distinct records this run has disclosed. */
  long count(long run);

  /** Those records, in the order in which they were logged. */
  List<RecordId> ids(long run);

  /**
   * Logs the longest prefix of {@code ids} that keeps the run's distinct records within the cap,
   * and returns its length. Only those may leave.
   */
  int record(long run, long snapshot, List<RecordId> ids, long cap);
}
