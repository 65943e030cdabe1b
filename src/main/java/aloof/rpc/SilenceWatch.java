package aloof.rpc;

import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection that has been silent for five seconds while it is in use. Meanwhile each end
 * sends something every second, from the socket's thread, however busy its handlers are.
 *
 * <p>Silence is counted in ticks of this process, not by the clock, so a pause of our own never
 * condemns a peer. An idle connection is left alone, and all of a loop share one timer.
 */
final class SilenceWatch {
  private static final long TICK_MILLIS = 500;
  private static final int TICKS_TO_CLOSE = 10;

  /** A peer that has begun its handshake may have hundreds of certificates to check before ours. */
  private static final int TICKS_TO_GREET = 40;

  /** Each set is for its loop's thread alone. */
  private static final Map<EventLoop, Set<SilenceWatch>> OF_LOOP = new ConcurrentHashMap<>();

  private final Wire wire;
  private Traffic.Bytes before = new Traffic.Bytes(0, 0);
  private int silentTicks;

  SilenceWatch(Wire wire) {
    this.wire = wire;
  }

  void start() {
    neighbors().add(this);
  }

  void stop() {
    neighbors().remove(this);
  }

  private Set<SilenceWatch> neighbors() {
    return OF_LOOP.computeIfAbsent(
        wire.loop(),
        loop -> {
          Set<SilenceWatch> all = new HashSet<>();
          var _ =
              loop.scheduleWithFixedDelay(
                  () -> List.copyOf(all).forEach(SilenceWatch::tick),
                  TICK_MILLIS,
                  TICK_MILLIS,
                  TimeUnit.MILLISECONDS);
          return all;
        });
  }

  private void tick() {
    if (wire.isWelcomed() && !wire.isInUse()) {
      silentTicks = 0;
      return;
    }
    Traffic.Bytes now = wire.meter.bytes();
    silentTicks = now.received() == before.received() && wire.isReading() ? silentTicks + 1 : 0;
    int allowed = wire.isShakingHands() ? TICKS_TO_GREET : TICKS_TO_CLOSE;
    if (silentTicks >= allowed) {
      wire.close(Failure.noAnswer("silent for " + allowed * TICK_MILLIS / 1000 + " s"));
    } else if (wire.isWelcomed() && now.sent() == before.sent()) {
      wire.beat();
    }
    before = now;
  }
}
