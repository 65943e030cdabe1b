package aloof.raft;

import aloof.proto.Seating;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/**
 * One member's handle on a Raft group. Blocking calls throw {@link aloof.model.Unavailable} on a
 * timeout.
 */
public interface ReplicatedLog {
  /** Adds a state machine. All are added before the member starts. */
  void register(StateMachine machine);

  /** The files of the machine with this name. */
  BulkFiles files(String machine);

  /** Commits a command from any member and returns its result, or throws the machine's refusal. */
  default ByteString submit(StateMachine machine, ByteString command, Duration timeout) {
    return submit(machine, FeatureLevel.FIRST, command, timeout);
  }

  /**
   * The same for a command of a later {@link FeatureLevel}. It waits for the group to get there.
   */
  ByteString submit(StateMachine machine, int level, ByteString command, Duration timeout);

  /** Returns once this member's machines hold everything that was committed before the call. */
  void catchUp(Duration timeout);

  /**
   * The term in which this member leads and has applied all earlier terms, or 0. It may be stale.
   */
  long leaderTerm();

  /**
   * If this member leads, it stops and lets the others elect one of them. For a leader that can't
   * do work which they could.
   */
  default void resign(String why) {}

  /** The name of the member believed to lead. */
  Optional<String> leader();

  /** A random number for this process. It is never stored, so no copy of its folders has it. */
  default long process() {
    return 0;
  }

  /** The {@link #process} of the last leader that this one has followed, or 0. */
  default long followedProcess() {
    return 0;
  }

  /**
   * Socket bytes, sent and received, between this member and the others since it started. On the
   * leader that is the group's traffic, because followers don't talk to each other.
   */
  default long replicationBytes() {
    return 0;
  }

  /** By seat, the wall clocks of the other members that answer in time. */
  default Map<Integer, Instant> peerClocks(Duration timeout) {
    return Map.of();
  }

  /** Who holds the group's seats. */
  default Seating seating() {
    return Seating.getDefaultInstance();
  }

  /** A number that changes just before a backup replaces the machines' state. */
  default long lastRestore() {
    return 0;
  }

  /**
   * Whether the group may have lost committed entries when this member started, as it has if the
   * members' folders were put back. It is known once {@link #catchUp} has returned.
   */
  default boolean mayHaveGoneBack() {
    return false;
  }

  /** Whether this member counts for a quorum. After a start, it doesn't until it has caught up. */
  default boolean voting() {
    return true;
  }
}
