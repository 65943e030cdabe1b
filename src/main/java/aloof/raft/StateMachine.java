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
   * Anything else that it throws stops the process, as it must for a command that it doesn't know.
   * So no client's input may make it throw.
   *
   * @param index rises with each command of the log
   */
  ByteString apply(long index, ByteString command);

  /** The whole state, apart from its {@link BulkFiles}. */
  ByteString save();

  /** Replaces the whole state with a saved one. */
  void restore(ByteString saved);

  /** What {@link #apply} throws for a command of a kind that it doesn't know. */
  static IllegalStateException unknownCommand() {
    return new IllegalStateException("This release doesn't know the command. Upgrade this member.");
  }
}
