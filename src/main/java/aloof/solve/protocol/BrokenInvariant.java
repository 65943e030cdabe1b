package aloof.solve.protocol;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.Invariant;
import aloof.rpc.Network;
import com.google.protobuf.Message;
import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;

/**
 * A bug, which fails its run at once: unlike an outage, it won't pass. Between machines it travels
 * as a fixed code, since an exception's text may hold a record's values.
 */
public final class BrokenInvariant extends IllegalStateException {
  private final Invariant invariant;

  public BrokenInvariant(Invariant invariant) {
    this(invariant, words(invariant));
  }

  private BrokenInvariant(Invariant invariant, String message) {
    super(message);
    this.invariant = invariant;
  }

  public static BrokenInvariant at(String bank, Invariant invariant) {
    return new BrokenInvariant(invariant, words(invariant) + " at " + bank);
  }

  public static void check(boolean holds, Invariant invariant) {
    if (!holds) {
      throw new BrokenInvariant(invariant);
    }
  }

  /** A larger message would only break its connection, each time that it was sent again. */
  public static <M extends Message> M checkSize(M message) {
    check(message.getSerializedSize() <= Network.MAX_MESSAGE_BYTES, Invariant.MESSAGE_TOO_LARGE);
    return message;
  }

  /** Whether it is none of the failures that outages and bad requests cause. */
  public static boolean isBug(RuntimeException failure) {
    return !(failure instanceof Unavailable
        || failure instanceof Refusal
        || failure instanceof CancellationException
        || failure instanceof UncheckedIOException);
  }

  /** A bug without its own text. */
  public static BrokenInvariant of(RuntimeException bug) {
    return bug instanceof BrokenInvariant broken
        ? broken
        : new BrokenInvariant(Invariant.UNEXPECTED_ERROR);
  }

  public Invariant invariant() {
    return invariant;
  }

  private static String words(Invariant invariant) {
    return switch (invariant) {
      case RECORD_LOST -> "a record is lost between its shard and its gateway";
      case PARTITIONS_MISCOUNTED -> "the nodes' counts of records don't agree";
      case ANSWER_MISMATCHED -> "an answer doesn't match its question";
      case SCORE_OVER_BOUND -> "a score exceeds its bound";
      case CUTOFF_FELL -> "the list ends behind an earlier cut-off";
      case SCORE_NOT_VERDICT -> "a listed score is not its record's verdict";
      case STALLED -> "records are open, but nobody has work";
      case SEAL_BROKEN -> "a candidate or a key was not sealed by one of the run's banks";
      case MESSAGE_TOO_LARGE -> "a message is too large to send";
      case UNEXPECTED_ERROR, UNRECOGNIZED -> "an unexpected error occurred";
    };
  }
}
