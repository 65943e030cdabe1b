package aloof.raft;

import com.google.protobuf.ByteString;

/** A state machine of one value, whose every command is a saved state to take in. */
public abstract class ValueMachine implements StateMachine {
  private final String name;

  protected ValueMachine(String name) {
    this.name = name;
  }

  @Override
  public final String name() {
    return name;
  }

  @Override
  public final ByteString apply(long index, ByteString command) {
    restore(command);
    return ByteString.EMPTY;
  }
}
