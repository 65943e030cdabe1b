package aloof.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.Empty;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A peer whose host refuses every connection, on a clock of the test's own. */
class RouteTest {
  private static final Empty EMPTY = Empty.getDefaultInstance();
  private static final Method<Empty, Empty> PING = new Method<>("ping", EMPTY, EMPTY, Set.of());

  private final MockTicker clock = Ticker.newMockTicker();
  private final EmbeddedChannel loop = EmbeddedChannel.builder().ticker(clock).build();
  private final List<Long> dialedAt = new ArrayList<>();
  private final Route route = new Route(loop.eventLoop(), this::refuse, _ -> {});

  private void refuse(Wire wire) {
    dialedAt.add(TimeUnit.NANOSECONDS.toMillis(clock.nanoTime()));
    wire.loop().execute(() -> wire.close(Failure.noAnswer("refused")));
  }

  private CompletableFuture<Empty> call() {
    var call = new Calling.Call<>("peer", PING, EMPTY, Duration.ofHours(1));
    route.send(call);
    loop.runPendingTasks();
    return call.reply;
  }

  private void pass(int millis) {
    for (int step = 0; step < millis; step += 10) {
      clock.advanceMillis(10);
      loop.runScheduledPendingTasks();
      loop.runPendingTasks();
    }
  }

  @Test
  void itIsDialedEverLessOftenAndThenForgotten() {
    var _ = call();
    pass(60_000);
    assertEquals(List.of(0L, 250L, 750L, 1750L, 3750L, 5750L), dialedAt.subList(0, 6));
    assertEquals(31_750, dialedAt.getLast());
    assertTrue(route.hasEnded());
  }

  @Test
  void aCallDialsAtOnceButAStormOfThemOnlyFourTimesASecond() {
    var _ = call();
    pass(5000);
    dialedAt.clear();
    for (int step = 0; step < 100; step++) {
      assertEquals(
          "No answer from peer (refused).", call().handle((_, e) -> e.getMessage()).join());
      pass(10);
    }
    assertEquals(List.of(5000L, 5250L, 5500L, 5750L), dialedAt);
  }
}
