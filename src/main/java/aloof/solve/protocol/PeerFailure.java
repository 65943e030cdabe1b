package aloof.solve.protocol;

import aloof.model.Unavailable;
import aloof.proto.FailedCall;

/** One node's call to another has failed. It travels up the tree in replies, to the gateway. */
public final class PeerFailure extends Unavailable {
  private final FailedCall call;

  public PeerFailure(FailedCall call) {
    super("The call from %s to %s has failed.".formatted(call.getCaller(), call.getCallee()));
    this.call = call;
  }

  public FailedCall call() {
    return call;
  }
}
