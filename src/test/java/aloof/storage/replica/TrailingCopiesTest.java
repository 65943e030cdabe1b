package aloof.storage.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.proto.PutOutcome;
import aloof.proto.PutReply;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.storage.replica.TrailingCopies.Copy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A large file on three machines, of which the last is late. All times are simulated. */
class TrailingCopiesTest {
  private static final int BYTES = 30 << 20;

  private final Simulation sim = new Simulation(1);
  private final SimProcess node = sim.process("node");
  private CompletableFuture<?> ping = completedFuture(true);
  private final TrailingCopies trailing = new TrailingCopies(_ -> ping, node);
  private final CompletableFuture<PutReply> late = new CompletableFuture<>();

  private static Copy ended(PutOutcome outcome) {
    var reply = completedFuture(PutReply.newBuilder().setOutcome(outcome).build());
    return new Copy("quick", List.of(0), false, reply);
  }

  private CompletableFuture<Boolean> after(int millis, PutOutcome second, boolean lateIsFirst) {
    var copies =
        List.of(
            ended(PutOutcome.PUT_STORED),
            ended(second),
            new Copy("late", List.of(0), lateIsFirst, late));
    var trails = node.fork("put", () -> trailing.awaitEnough(copies, 1, BYTES));
    sim.runFor(Duration.ofMillis(millis));
    return trails;
  }

  private boolean trailsSoon() {
    return after(200, PutOutcome.PUT_STORED, false).resultNow();
  }

  @Test
  void onlySoMuchIsKeptInMemoryForASlowMachine() {
    assertEquals(List.of(true, true, false), List.of(trailsSoon(), trailsSoon(), trailsSoon()));
  }

  @Test
  void aFailedCopyIsNoSecond() {
    assertFalse(after(60_000, PutOutcome.PUT_DISK_FAILED, false).isDone());
  }

  @Test
  void theHolderThatChecksIsGivenLonger() {
    var trails = after(1000, PutOutcome.PUT_STORED, true);
    assertFalse(trails.isDone());
    sim.runFor(Duration.ofSeconds(1));
    assertTrue(trails.resultNow());
  }

  @Test
  void aSilentMachinesCopyDoesNotTrail() {
    ping = CompletableFuture.failedFuture(new Unavailable("Silent."));
    assertFalse(trailsSoon());
  }
}
