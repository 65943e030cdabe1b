package aloof.rpc;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way to one peer, from the first call until its connection closes. While the peer can't be
 * reached, calls fail at once and it is dialed ever less often, until nobody calls it any more. For
 * its loop's thread alone.
 */
final class Route {
  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(250).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(30).toNanos();

  final EventLoop loop;
  private final Consumer<Wire> dial;
  private final Consumer<Route> onEnd;
  private @Nullable Calling connection;
  private @Nullable Future<?> redial;

  /** Of the last try, unless one has worked since. */
  private @Nullable Failure failure;

  private boolean failedQuickly;
  private long dialedAt;
  private long calledAt;
  private long pauseNanos = FIRST_PAUSE_NANOS;
  private boolean ended;

  Route(EventLoop loop, Consumer<Wire> dial, Consumer<Route> onEnd) {
    this.loop = loop;
    this.dial = dial;
    this.onEnd = onEnd;
  }

  /** Whether calls need a new route. */
  boolean hasEnded() {
    return ended;
  }

  void send(Calling.Call<?> call) {
    calledAt = loop.ticker().nanoTime();
    // A call is worth a try of its own, since the peer may be back.
    if (connection == null && (failure == null || calledAt - dialedAt >= FIRST_PAUSE_NANOS)) {
      dial();
    }
    if (connection != null && (failure == null || failedQuickly)) {
      connection.send(call);
    } else {
      call.fail(Objects.requireNonNull(failure));
    }
  }

  private void dial() {
    cancelRedial();
    dialedAt = loop.ticker().nanoTime();
    connection = new Calling(loop, () -> failure = null, this::closed);
    dial.accept(connection.wire);
  }

  private void closed(Failure why) {
    boolean worked = connection != null && connection.wire.isWelcomed();
    connection = null;
    long now = loop.ticker().nanoTime();
    if (ended || worked || now - calledAt > FORGOTTEN_NANOS) {
      end();
      return;
    }
    failure = why;
    failedQuickly = now - dialedAt < FIRST_PAUSE_NANOS;
    redial = loop.schedule(this::dial, dialedAt + pauseNanos - now, TimeUnit.NANOSECONDS);
    pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
  }

  private void cancelRedial() {
    if (redial != null) {
      redial.cancel(false);
    }
  }

  private void end() {
    ended = true;
    cancelRedial();
    onEnd.accept(this);
  }

  void close(Failure why) {
    end();
    if (connection != null) {
      connection.wire.close(why);
    }
  }
}
