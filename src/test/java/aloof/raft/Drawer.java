package aloof.raft;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;

/** A state machine that has only bulk files. A command is a name, a space and the bytes, if any. */
public record Drawer(BulkFiles files) implements StateMachine {
  @Override
  public String name() {
    return "drawer";
  }

  public static ByteString put(String name, ByteString bytes) {
    return ByteString.copyFromUtf8(name + " ").concat(bytes);
  }

  @Override
  public ByteString apply(long index, ByteString command) {
    int space = Bytes.indexOf(command.toByteArray(), (byte) ' ');
    String name = command.substring(0, space).toStringUtf8();
    if (space + 1 == command.size()) {
      files.delete(name);
    } else {
      files.put(name, command.substring(space + 1));
    }
    return ByteString.EMPTY;
  }

  @Override
  public ByteString save() {
    return ByteString.EMPTY;
  }

  @Override
  public void restore(ByteString saved) {}
}
