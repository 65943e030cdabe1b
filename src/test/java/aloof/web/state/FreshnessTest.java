package aloof.web.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.raft.BulkFiles;
import aloof.raft.MemoryFiles;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** On simulated time, so the waits are exact. */
class FreshnessTest implements ReplicatedLog {
  private final Simulation simulation = new Simulation(1);
  private final SimProcess member = simulation.process("member");
  private final Freshness freshness = new Freshness(this, member);
  private Duration roundTrip = Duration.ofMillis(5);
  private boolean cutOff;
  private int catchUps;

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

  @Override
  public void register(StateMachine machine) {}

  @Override
  public BulkFiles files(String machine) {
    return new MemoryFiles();
  }

  @Override
  public ByteString submit(StateMachine machine, int level, ByteString command, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long leaderTerm() {
    return 0;
  }

  @Override
  public Optional<String> leader() {
    return Optional.empty();
  }
}
