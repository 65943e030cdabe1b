package aloof.raft;

import aloof.model.Refusal;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;

/**
 * Which commands a group's log may hold. The level rises once every member has said that it
 * supports the next, and never falls. So no member meets a command that it doesn't know, unless it
 * was downgraded, and then it stops at the entry that raised the level.
 *
 * <p>A new kind of command, or a new field that changes what one does, belongs to a new level, and
 * is sent with {@link ReplicatedLog#submit(StateMachine, int, ByteString, java.time.Duration)}.
 */
public final class FeatureLevel extends ValueMachine {
  /** The commands of release 0.1.0. */
  public static final int FIRST = 1;

  /** The commands that release 0.2.0 added. */
  public static final int SECOND = 2;

  /** The commands that release 0.3.0 added. */
  public static final int THIRD = 3;

  /** The commands that release 0.4.0 added. */
  public static final int FOURTH = 4;

  /** The commands that release 0.5.0 added. */
  public static final int FIFTH = 5;

  /** The commands that release 0.6.0 added. */
  public static final int SIXTH = 6;

  /** The commands that release 0.7.0 added. */
  public static final int SEVENTH = 7;

  /** The highest level that this release can apply. */
  public static final int SUPPORTED = SEVENTH;

  private final int supported;
  private volatile int level = FIRST;

  public FeatureLevel(int supported) {
    super("level");
    this.supported = supported;
  }

  public int current() {
    return level;
  }

  public int supported() {
    return supported;
  }

  /** A command that raises the level, and also the saved state. */
  public static ByteString encode(int level) {
    return ByteString.copyFrom(Ints.toByteArray(level));
  }

  @Override
  public ByteString save() {
    return encode(level);
  }

  @Override
  public ByteString merge(ByteString backup) {
    if (Ints.fromByteArray(backup.toByteArray()) > level) {
      throw new Refusal("The backup is of a later release. Upgrade first.");
    }
    return save();
  }

  @Override
  public void restore(ByteString saved) {
    int raised = Ints.fromByteArray(saved.toByteArray());
    if (raised > supported) {
      throw new IllegalStateException(
          "The group is at feature level %d, and this release supports %d. Upgrade this member."
              .formatted(raised, supported));
    }
    level = Math.max(level, raised);
  }
}
