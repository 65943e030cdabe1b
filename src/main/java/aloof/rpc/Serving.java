package aloof.rpc;

import com.google.common.base.Preconditions;
import com.google.protobuf.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The called end of a connection for calls. For its loop's thread alone. */
final class Serving implements Wire.End {
  /** What the endpoint says to one call of this connection's peer. */
  sealed interface Verdict {}

  record Denied(Failure why) implements Verdict {}

  record Allowed(String method, List<Lane> lanes, Function<byte[], Message> handler)
      implements Verdict {}

  private final Wire wire;
  private final Function<String, Verdict> judge;
  private final Map<Integer, Call> open = new HashMap<>();

  /** {@code judge} is given a method's name. */
  Serving(Wire wire, Function<String, Verdict> judge) {
    this.wire = wire;
    this.judge = judge;
  }

  /** A small request enters its lane once it is here. A large one is sent for once it is in. */
  private final class Call implements Lane.Entrant {
    private final int id;
    private final int size;
    private final Allowed allowed;
    private final Lane lane;

    /** Whether it has its place in the lane, and its request is still under way. */
    private boolean sentFor;

    private volatile byte @Nullable [] request;
    private volatile boolean abandoned;

    Call(Frame frame, Allowed allowed) {
      this.allowed = allowed;
      id = frame.id();
      size = frame.number();
      lane = allowed.lanes().get(frame.text().charAt(0) - '0');
    }

    @Override
    public int requestBytes() {
      return size;
    }

    @Override
    public void admit() {
      if (Calling.waitsAtCaller(size)) {
        wire.loop().execute(this::sendFor);
      } else {
        lane.workers.execute(this::run);
      }
    }

    private void sendFor() {
      if (abandoned) {
        lane.leave(this, 0);
      } else {
        sentFor = true;
        wire.send(new Frame(Frame.Kind.GO, id));
      }
    }

    boolean awaitsRequest() {
      return sentFor || (!Calling.waitsAtCaller(size) && request == null);
    }

    void arrive(byte[] bytes) {
      request = bytes;
      if (sentFor) {
        sentFor = false;
        lane.workers.execute(this::run);
      } else {
        lane.enter(this);
      }
    }

    @Override
    public void shed() {
      fail(
          new Failure(
              Failure.Kind.BUSY, "Too many calls of " + allowed.method() + " are waiting."));
    }

    /** A handler that has begun runs on. */
    void abandon() {
      abandoned = true;
      lane.withdraw(this);
      if (sentFor) {
        sentFor = false;
        lane.leave(this, 0);
      }
    }

    /** An Error too must end the call, or its caller would wait for the deadline. */
    private void run() {
      if (abandoned) {
        lane.leave(this, 0);
        return;
      }
      Parcel reply;
      try {
        reply = new Parcel(allowed.handler().apply(takeRequest())).encode();
      } catch (RuntimeException | Error e) {
        lane.leave(this, 0);
        fail(Failure.ofHandler(allowed.method(), e));
        return;
      }
      lane.leave(this, reply.size);
      wire.loop().execute(() -> send(reply));
    }

    private byte[] takeRequest() {
      byte[] taken = Objects.requireNonNull(request);
      request = new byte[0];
      return taken;
    }

    private void send(Parcel reply) {
      Runnable gone =
          () -> {
            open.remove(id, this);
            lane.free(reply.size);
          };
      if (abandoned) {
        gone.run();
      } else {
        wire.send(id, reply, gone);
      }
    }

    private void fail(Failure why) {
      wire.loop()
          .execute(
              () -> {
                if (open.remove(id, this)) {
                  wire.send(why.toFrame(id));
                }
              });
    }
  }

  @Override
  public void receive(Frame frame) {
    switch (frame.kind()) {
      case CALL -> begin(frame);
      case CANCEL -> {
        Call call = open.remove(frame.id());
        if (call != null) {
          call.abandon();
          wire.drop(frame.id());
        }
      }
      default -> throw frame.unexpected();
    }
  }

  private void begin(Frame frame) {
    switch (judge.apply(frame.text().substring(1))) {
      case Denied denied -> wire.send(denied.why().toFrame(frame.id()));
      case Allowed allowed -> {
        Call call = new Call(frame, allowed);
        Preconditions.checkState(open.putIfAbsent(call.id, call) == null, "a repeated call");
        if (Calling.waitsAtCaller(call.size)) {
          call.lane.enter(call);
        }
      }
    }
  }

  @Override
  public boolean expects(int id, int size) {
    Call call = open.get(id);
    Preconditions.checkState(
        call == null || (call.awaitsRequest() && call.size == size), "an unexpected request");
    return call != null;
  }

  @Override
  public void receive(int id, byte[] message) {
    Objects.requireNonNull(open.get(id)).arrive(message);
  }

  @Override
  public boolean isInUse() {
    return !open.isEmpty();
  }

  @Override
  public void closed(Failure why) {
    List<Call> calls = List.copyOf(open.values());
    open.clear();
    calls.forEach(Call::abandon);
  }
}
