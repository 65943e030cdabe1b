package aloof.web.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.raft.MemoryLog;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** On simulated time, so the waits are exact. */
class FreshnessTest extends MemoryLog {
  private final Simulation simulation = new Simulation(1);
  private final SimProcess member = simulation.process("member");
  private final Freshness freshness = new Freshness(this, member);
  private boolean cutOff;
  private int catchUps;

  FreshnessTest() {
    leads = false;
    roundTrip = Duration.ofMillis(5);
  }

  /** How long the request waited, or empty if it was refused. */
  private Optional<Duration> ask(Runnable request) {
    CompletableFuture<Optional<Duration>> answer =
        member.fork(
            "request",
            () -> {
              long start = member.nanos();
              try {
                request.run();
                return Optional.of(Duration.ofNanos(member.nanos() - start));
              } catch (Unavailable e) {
                return Optional.empty();
              }
            });
    assertTrue(simulation.runUntil(answer::isDone, Duration.ofMinutes(1)));
    return answer.join();
  }

  @Test
  void aMemberThatNeverCaughtUpAnswersNothing() {
    cutOff = true;
    assertEquals(Optional.empty(), ask(freshness::recent));
  }

  @Test
  void steadyReadersShareFewCatchUpsAndIdlenessCostsNone() {
    ask(freshness::recent);
    for (int i = 0; i < 1000; i++) {
      simulation.runFor(Duration.ofMillis(1));
      assertEquals(Optional.of(Duration.ZERO), ask(freshness::recent));
    }
    assertTrue(catchUps > 4 && catchUps < 20, catchUps + " catch-ups");
    simulation.runFor(Freshness.RENEW_FOR);
    int before = catchUps;
    simulation.runFor(Duration.ofHours(1));
    assertEquals(before, catchUps);
  }

  @Test
  void slowCatchUpsStallOnlyTheFirstReaderAfterALongPause() {
    ask(freshness::recent);
    roundTrip = Duration.ofMillis(400);
    for (int i = 0; i < 200; i++) {
      simulation.runFor(Duration.ofMillis(i % 2 == 0 ? 10 : 3000));
      assertEquals(Optional.of(Duration.ZERO), ask(freshness::recent));
    }
    simulation.runFor(Freshness.RENEW_FOR.multipliedBy(2));
    assertTrue(ask(freshness::recent).orElseThrow().compareTo(roundTrip) >= 0);
  }

  @Test
  void aMemberThatIsCutOffAnswersThroughAnElectionAndThenStops() {
    ask(freshness::recent);
    cutOff = true;
    simulation.runFor(Duration.ofSeconds(5));
    assertTrue(ask(freshness::recent).orElseThrow().toMillis() < 1000);
    assertEquals(Optional.of(Duration.ZERO), ask(freshness::recent));
    assertEquals(Optional.empty(), ask(freshness::current));
    simulation.runFor(Freshness.USABLE);
    assertEquals(Optional.empty(), ask(freshness::recent));
    cutOff = false;
    assertTrue(ask(freshness::recent).isPresent());
  }

  @Test
  void aCurrentReadDoesNotTrustACatchUpThatBeganBeforeIt() {
    member.start("earlier request", freshness::recent);
    simulation.runFor(roundTrip.dividedBy(2));
    ask(freshness::current);
    assertEquals(2, catchUps);
  }

  @Override
  public void catchUp(Duration timeout) {
    catchUps++;
    boolean fails = cutOff;
    member.sleep(fails ? timeout : roundTrip);
    if (fails) {
      throw new Unavailable("No leader.");
    }
  }
}
