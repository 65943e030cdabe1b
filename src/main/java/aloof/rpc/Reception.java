package aloof.rpc;

import io.netty.channel.EventLoop;
import java.util.function.BiConsumer;

/** An accepted connection until its hello. */
final class Reception implements Wire.End {
  final Wire wire;
  private final BiConsumer<Wire, Hello> onHello;
  private boolean greeted;

  Reception(EventLoop loop, BiConsumer<Wire, Hello> onHello) {
    this.onHello = onHello;
    wire = new Wire(loop, this);
  }

  @Override
  public void receive(Frame frame) {
    if (frame.kind() != Frame.Kind.HELLO || greeted) {
      throw frame.unexpected();
    }
    greeted = true;
    onHello.accept(wire, Hello.of(frame));
  }

  @Override
  public void receive(int id, byte[] message) {
    throw new IllegalStateException("None was expected.");
  }

  @Override
  public boolean expects(int id, int size) {
    throw new IllegalStateException("a message before the welcome");
  }

  @Override
  public boolean isInUse() {
    return true;
  }

  @Override
  public void closed(Failure why) {
    // Nobody waits for it yet.
  }
}
