package aloof.solve.bank;

import aloof.model.RecordId;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;

/**
 * A bank's durable account of the records that leave it, and its limits, as the solver sees them.
 * Only {@link #record} waits for Raft, and {@link #chargePoints} if the bank has set that limit.
 * {@code records} is always the bank's size at the run's snapshot, on which the default cap
 * depends.
 */
public interface DisclosureLog {
  /**
   * What a run may still disclose. Another run or a change of policy can alter it at any time.
   *
   * @param fresh how many more records may leave, whichever they are. More may if they are
   *     {@linkplain #isFree free} or not {@linkplain #isNew new}
   * @param again how many more may leave that are not new, and so take none of the allowance
   * @param most the most distinct records that this run could disclose in all, counting those that
   *     it has logged and every free one. Forecast against this, or a repeated run looks hopeless
   * @param limit the limit that binds, such as "its disclosure cap of 5,000 records in 24 hours"
   */
  record Room(long fresh, long again, long most, String limit) {
    /** Without an allowance. */
    public Room(long fresh, long most, String limit) {
      this(fresh, fresh, most, limit);
    }
  }

  /** A record with the values that would leave. */
  record Candidate(RecordId id, long fingerprint) {
    /** {@code point} is as it travels, so a schema that adds or rescales a feature changes it. */
    public static Candidate of(RecordId id, double[] point) {
      // Logs keep these for good, so the function and the byte order must never change.
      var bytes = ByteBuffer.allocate(Double.BYTES * point.length).order(ByteOrder.LITTLE_ENDIAN);
      for (double value : point) {
        // Without the signs of zeros, which an index doesn't keep apart among equal records.
        bytes.putDouble(value + 0.0);
      }
      return new Candidate(id, Hashing.farmHashFingerprint64().hashBytes(bytes.array()).asLong());
    }
  }

  /**
   * Cheap. Call it before the bank's first reply in a run: that reply then tells the coordinator,
   * which ends a run whose {@code top} is beyond all banks' caps before anything has left.
   */
  Room room(long run, long records);

  /** Says, before {@link #room}, that the run can list only this many of the bank's records. */
  default void narrow(long run, long listable) {}

  /** Whether the cap already counts this record, in this run or another. One hash lookup. */
  boolean isFree(long run, RecordId id);

  /**
   * A record is new unless it has left in another run with these values, to all of this run's
   * members. So logging it in this run doesn't change the answer. One hash lookup.
   *
   * @param fingerprint as in {@link Candidate#of}
   */
  boolean isNew(long run, RecordId id, long fingerprint);

  /** How many distinct records this run has disclosed. */
  long count(long run);

  /** Those records, in the order in which they were logged. */
  List<RecordId> ids(long run);

  /**
   * Logs the longest prefix of {@code batch} that the limits allow, and returns its length. Only
   * those may leave; if some may not, {@link #room} names the limit. It takes one Raft write, or
   * none if the run has logged them all before.
   */
  int record(long run, List<Candidate> batch, long records);

  /**
   * Charges for other banks' points before they are answered. {@code total} is the run's count so
   * far, so repeating a call is harmless. Returns the limit that forbids them, worded as in {@link
   * Room}, or nothing if they may be answered. After a refusal, the bank's next reply or fault
   * makes the coordinator end the run.
   */
  Optional<String> chargePoints(long run, long total);

  /** The highest total that the run has been charged. */
  default long points(long run) {
    return 0;
  }

  /** The limit that {@link #chargePoints} would name just now. It charges nothing. */
  default Optional<String> limitOnPoints(long run, long total) {
    return Optional.empty();
  }
}
