package aloof.rpc;

import aloof.model.Unavailable;
import com.google.protobuf.Message;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The caller's end of a connection for calls. For its loop's thread alone. */
final class Calling implements Wire.End {
  /** A larger request is sent only once its {@link Lane} has room, which costs a round trip. */
  private static final int UNASKED_BYTES = 256 << 10;

  private static final Executor REPLIES = new Workers();
  private static final Executor RAFT_REPLIES = new Workers();

  /** One call. Its future completes off the socket's thread, since what follows it may block. */
  static final class Call<R extends Message> {
    final CompletableFuture<R> reply = new CompletableFuture<>();
    private final String address;
    private final Method<?, R> method;
    private final int lane;
    private final Parcel request;
    private final Duration timeout;

    <Q extends Message> Call(String address, Method<Q, R> method, Q request, Duration timeout) {
      this.address = address;
      this.method = method;
      this.lane = method.handling().lane().applyAsInt(request);
      this.request = new Parcel(request).encode();
      this.timeout = timeout;
    }

    void fail(Failure why) {
      workers().execute(() -> reply.completeExceptionally(why.toException(address)));
    }

    private void complete(byte[] message) {
      workers()
          .execute(
              () -> {
                try {
                  reply.complete(Messages.parse(method.reply(), message));
                } catch (RuntimeException | Error e) {
                  reply.completeExceptionally(new Unavailable(address + " answered badly.", e));
                }
              });
    }

    private Executor workers() {
      return method.handling().raft() ? RAFT_REPLIES : REPLIES;
    }
  }

  private record Open(Call<?> call, Future<?> timer) {}

  final Wire wire;
  private final Runnable onWelcome;
  private final Consumer<Failure> onClose;
  private final Map<Integer, Open> open = new HashMap<>();
  private int lastId;

  Calling(EventLoop loop, Runnable onWelcome, Consumer<Failure> onClose) {
    this.onWelcome = onWelcome;
    this.onClose = onClose;
    wire = new Wire(loop, this);
  }

  static boolean waitsAtCaller(int requestBytes) {
    return requestBytes > UNASKED_BYTES;
  }

  void send(Call<?> call) {
    do {
      lastId++;
    } while (lastId == 0 || open.containsKey(lastId));
    int id = lastId;
    long nanos = TimeUnit.NANOSECONDS.convert(call.timeout);
    open.put(
        id, new Open(call, wire.loop().schedule(() -> giveUp(id), nanos, TimeUnit.NANOSECONDS)));
    wire.send(new Frame(Frame.Kind.CALL, id, call.request.size, call.lane + call.method.name()));
    if (!waitsAtCaller(call.request.size)) {
      wire.send(id, call.request, () -> {});
    }
  }

  private void giveUp(int id) {
    wire.send(new Frame(Frame.Kind.CANCEL, id));
    Call<?> call = end(id);
    if (call != null) {
      wire.drop(id);
      call.fail(Failure.unavailable(call.address + " did not answer in time."));
    }
  }

  private @Nullable Call<?> end(int id) {
    Open ended = open.remove(id);
    if (ended == null) {
      return null;
    }
    ended.timer().cancel(false);
    return ended.call();
  }

  @Override
  public void receive(Frame frame) {
    switch (frame.kind()) {
      case WELCOME -> {
        wire.open();
        onWelcome.run();
      }
      case GO -> {
        Open asked = open.get(frame.id());
        if (asked != null) {
          wire.send(frame.id(), asked.call().request, () -> {});
        }
      }
      case FAIL -> {
        Failure why = Failure.of(frame);
        Call<?> call = end(frame.id());
        if (call != null) {
          wire.drop(frame.id());
          call.fail(why);
        } else if (frame.id() == 0) {
          wire.close(why);
        }
      }
      default -> throw frame.unexpected();
    }
  }

  @Override
  public boolean expects(int id, int size) {
    return open.containsKey(id);
  }

  @Override
  public void receive(int id, byte[] message) {
    Call<?> call = end(id);
    if (call != null) {
      call.complete(message);
    }
  }

  @Override
  public boolean isInUse() {
    return !open.isEmpty();
  }

  @Override
  public void closed(Failure why) {
    onClose.accept(why);
    for (Open each : List.copyOf(open.values())) {
      each.timer().cancel(false);
      each.call().fail(why);
    }
    open.clear();
  }
}
