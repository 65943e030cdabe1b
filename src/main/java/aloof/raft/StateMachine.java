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

  /** Tells the group's {@link FeatureLevel}, after each entry or snapshot that has set it. */
  default void atLevel(int level) {}

  /** Throws a {@link aloof.model.Refusal} if this state is more than a backup may replace. */
  default void requireEmpty() {}

  /**
   * The state that a restore is to give this machine: the backup's, with whatever must last of the
   * present one. It changes nothing, and may refuse. The bulk files will be the backup's.
   */
  default ByteString merge(ByteString backup) {
    return backup;
  }

  /** What {@link #apply} throws for a command of a kind that it doesn't know. */
  static IllegalStateException unknownCommand() {
    return new IllegalStateException("This release doesn't know the command. Upgrade this member.");
  }
}
