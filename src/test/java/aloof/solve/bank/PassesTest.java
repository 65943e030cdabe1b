package aloof.solve.bank;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.proto.Guidance;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.RunScheduler;
import aloof.task.Signal;
import aloof.task.ThreadScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PassesTest {
  private static final class Silent implements Machines {
    @Override
    public long position(long snapshot) {
      return snapshot;
    }

    @Override
    public int partitions() {
      return 1;
    }

    @Override
    public List<String> holders(int partition) {
      return List.of("node");
    }

    @Override
    public boolean isUp(String node) {
      return true;
    }

    @Override
    public CompletableFuture<ShardReply> call(String node, ShardRequest request) {
      return new CompletableFuture<>();
    }
  }

  /** A cut-off that rises during a pass can settle all that the pass meant to come back for. */
  @Test
  void comesToRestAfterAPassThatLeftNothingOpenButWasNotDone() {
    RunScheduler scheduler = new RunScheduler(new ThreadScheduler(1));
    BankView view = view(scheduler);
    AtomicInteger taken = new AtomicInteger();
    Signal changed = new Signal(scheduler);
    Passes passes =
        new Passes(
            view,
            () -> {},
            _ -> Nominator.Standing.of(List.of(), taken.incrementAndGet() > 1, -1),
            List::of,
            changed);
    passes.guide(new Passes.Order(1, Guidance.newBuilder().setVersion(1).build()));
    try {
      assertTrue(changed.until(passes::isResting, Duration.ofMinutes(1)));
      assertEquals(2, taken.get());
    } finally {
      scheduler.end();
    }
  }

  /** A deposed coordinator's survey may meet a new gateway before the successor's guidance. */
  @Test
  void noWorkBeginsBeforeTheFirstGuidance() {
    List<String> started = new ArrayList<>();
    RunScheduler scheduler =
        new RunScheduler(new ThreadScheduler(1)) {
          @Override
          public void start(String name, Runnable task) {
            started.add(name);
          }
        };
    Passes passes =
        new Passes(
            view(scheduler),
            () -> {},
            _ -> Nominator.Standing.UNKNOWN,
            List::of,
            new Signal(scheduler));
    assertEquals(Optional.empty(), passes.result());
    assertEquals(List.of(), started);
    passes.guide(new Passes.Order(1, Guidance.newBuilder().setVersion(1).build()));
    assertEquals(List.of("passes"), started);
  }

  private static BankView view(RunScheduler scheduler) {
    return BankView.of(
        "bank",
        Schema.numbered(1, false),
        Question.newBuilder().setTop(1).setNeighbors(1).build(),
        new Silent(),
        scheduler);
  }
}
