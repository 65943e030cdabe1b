package aloof.raft.ratis;

import aloof.proto.BackupStamps;
import aloof.raft.StateMachine;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;

/**
 * A random stamp is committed just before each state is saved for a backup. A state that holds a
 * backup's last stamp has its log up to there. Folders that were put back from before it never do,
 * however long their log grows.
 */
final class Stamps implements StateMachine {
  static final String NAME = "stamps";

  /** Over a year of hourly backups. */
  private static final int KEPT = 10_000;

  private final List<Long> oldestFirst = new ArrayList<>();

  static ByteString command(long stamp) {
    return ByteString.copyFrom(Longs.toByteArray(stamp));
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public ByteString apply(long index, ByteString command) {
    long stamp = Longs.fromByteArray(command.toByteArray());
    if (!oldestFirst.contains(stamp)) {
      oldestFirst.add(stamp);
    }
    if (oldestFirst.size() > KEPT) {
      oldestFirst.removeFirst();
    }
    return ByteString.EMPTY;
  }

  @Override
  public ByteString save() {
    return BackupStamps.newBuilder().addAllStamps(oldestFirst).build().toByteString();
  }

  @Override
  public void restore(ByteString saved) {
    try {
      List<Long> stamps = BackupStamps.parseFrom(saved).getStampsList();
      oldestFirst.clear();
      oldestFirst.addAll(stamps);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The backups' stamps are damaged.", e);
    }
  }
}
