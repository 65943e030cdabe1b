package aloof.raft.ratis;

import aloof.raft.ValueMachine;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;

/** When the group's newest finished backup was taken, so that an old one can raise an alert. */
final class LastBackup extends ValueMachine {
  private volatile long millis;

  LastBackup() {
    super("backup");
  }

  long millis() {
    return millis;
  }

  static ByteString encode(long millis) {
    return ByteString.copyFrom(Longs.toByteArray(millis));
  }

  @Override
  public ByteString save() {
    return encode(millis);
  }

  @Override
  public void restore(ByteString saved) {
    millis = Longs.fromByteArray(saved.toByteArray());
  }
}
