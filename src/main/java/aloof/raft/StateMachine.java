package aloof.raft;

import com.google.protobuf.ByteString;

/**
 * Deterministic state that a {@link ReplicatedLog} keeps. Several share one log. The log calls
 * these methods one at a time; the owner guards the state against its own readers.
 */
public interface StateMachine {
  /** Unique in its log, and stored with every command. */
  String name();

  /**
   * Applies a committed command, without blocking. A command may be committed twice, so it carries
   * its own key. To refuse one, throw {@link aloof.model.Refusal} before changing anything.
   *
   * @param index rises with each command of the log
   */
  ByteString apply(long index, ByteString command);

  ByteString save();

  /** Replaces the whole state with a saved one. */
  void restore(ByteString saved);
}
