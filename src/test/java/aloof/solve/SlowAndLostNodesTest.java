package aloof.solve;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.proto.Question;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.RunScheduler;
import aloof.solve.shard.Spread;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A bank of six beside one of two, in simulated time. Its node 3 is in trouble, and 4 is second.
 */
class SlowAndLostNodesTest {
  private static final int K = 5;
  private static final int TOP = 200;
  private static final int STEP_MILLIS = 60;

  private static final class Night {
    final Scheduler clock;
    final MemoryConsortium consortium;
    final List<Entry> expected;
    final List<ShardRequest> requests = new ArrayList<>();
    double slowdown = 1;

    Night(Scheduler clock) {
      this.clock = clock;
      consortium = new MemoryConsortium(Generator.SCHEMA, List.of(6, 2), clock, this::machine);
      consortium.cap = Long.MAX_VALUE;
      consortium.generate(new Generator(Workload.named("cards"), 8, 3000, 2, false));
      consortium.watcher = (_, request) -> requests.add(request);
      expected = SolverPropertiesTest.pooled(consortium, Generator.SCHEMA, K).subList(0, TOP);
    }

    private Scheduler machine(int node) {
      return new RunScheduler(clock) {
        @Override
        public void parallel(int count, IntConsumer task) {
          clock.sleep(ofMillis(Math.round(STEP_MILLIS * (node == 3 ? slowdown : 1))));
          super.parallel(count, task);
        }
      };
    }

    /** A node that has stood in keeps that index, as a second holder does. */
    Night withSecondIndex() {
      consortium.down.add("3");
      var _ = run();
      consortium.down.clear();
      return this;
    }

    Duration run() {
      return run(Question.newBuilder());
    }

    Duration run(Question.Builder question) {
      requests.clear();
      long start = clock.nanos();
      assertEquals(expected, consortium.run(question.setTop(TOP).setNeighbors(K)).list());
      return Duration.ofNanos(clock.nanos() - start);
    }

    boolean saw(Predicate<ShardRequest> kind) {
      return requests.stream().anyMatch(kind);
    }

    boolean sharedAnExactSearch() {
      return saw(request -> request.getHelping() && Spread.isExact(request));
    }

    /** From the run's first probe on. Its heartbeats' absence goes unnoticed. */
    void pauseInMidRun() {
      consortium.answered =
          request -> {
            if (Spread.isProbe(request)) {
              consortium.paused.add("3");
            }
          };
    }
  }

  private static void night(Consumer<Night> test) {
    Orders.inOrders(1, clock -> test.accept(new Night(clock)));
  }

  @Test
  void aNodeGetsHelpOnceItIsSlow() {
    night(
        night -> {
          var _ = night.withSecondIndex().run();
          assertFalse(night.saw(ShardRequest::hasPrepare));
          night.slowdown = 2;
          var _ = night.run();
          var _ = night.run();
          var _ = night.run();
          assertTrue(night.sharedAnExactSearch());
          assertFalse(night.requests.getFirst().hasPrepare(), "the own indexes open first");
          var _ = night.run(Question.newBuilder().setCold(true));
          // Only a lent probe leaves no room for the record itself.
          assertTrue(
              night.saw(
                  request ->
                      request.getSearch().getKind().getOwn()
                          && request.getSearch().getKind().getNeighbors() == K));
        });
  }

  @Test
  void noHelpIsAskedForALagThatIsSmallOrHasCostLessThanTheHelp() {
    night(
        night -> {
          night.slowdown = 1.55;
          IntStream.range(0, 5).forEach(_ -> night.run());
          assertFalse(night.saw(ShardRequest::hasPrepare));
          night.slowdown = 2;
          night.consortium.standInTime = ofSeconds(60);
          IntStream.range(0, 2).forEach(_ -> night.run());
          assertFalse(night.saw(ShardRequest::hasPrepare));
          night.consortium.standInTime = ofMillis(STEP_MILLIS);
          var _ = night.run();
          assertTrue(night.saw(ShardRequest::hasPrepare));
        });
  }

  @Test
  void nobodyBuildsAnIndexForANodeThatIsOnlySlow() {
    night(
        night -> {
          night.slowdown = 2;
          var _ = night.run();
          var _ = night.run();
          assertTrue(night.saw(ShardRequest::hasPrepare));
          assertFalse(night.sharedAnExactSearch());
        });
  }

  @Test
  void anIndexThatLacksRoomIsNotOpenedForANodeThatIsOnlySlow() {
    night(
        night -> {
          night.withSecondIndex().consortium.memoryBytes = 1;
          night.slowdown = 3;
          var _ = night.run();
          var _ = night.run();
          var _ = night.run();
          assertTrue(night.saw(ShardRequest::hasPrepare));
          assertFalse(night.sharedAnExactSearch());
        });
  }

  @Test
  void aPausedNodeCostsSecondsAndNoSecondCheckOfTheProofs() {
    night(
        night -> {
          var _ = night.withSecondIndex().run();
          Duration usual = night.run();
          AtomicInteger checks = new AtomicInteger();
          night.consortium.listener =
              (request, _) -> checks.addAndGet(request.getConfirm().getLast() ? 1 : 0);
          night.pauseInMidRun();
          Duration struck = night.run();
          assertTrue(struck.minus(usual).compareTo(ofSeconds(6)) < 0, usual + ", " + struck);
          assertTrue(night.saw(request -> request.hasConfirm() && request.getSpanCount() == 0));
          assertEquals(2, checks.get(), "one for each bank");
        });
  }

  @Test
  void aNodeThatComesBackTakesItsSectionBack() {
    night(
        night -> {
          var _ = night.run();
          night.consortium.down.add("3");
          night.consortium.answered =
              request -> {
                if (request.getLift().getBeam() > 0) {
                  night.consortium.down.clear();
                }
              };
          var _ = night.run();
          List<String> holders =
              night.requests.stream()
                  .flatMap(request -> request.getSpanList().stream())
                  .filter(section -> section.getNumber() == 3)
                  .map(section -> section.getHolders(0).getNode())
                  .toList();
          assertTrue(night.saw(request -> request.hasPrepare() && !request.getHelping()));
          assertEquals("3", holders.getLast());
        });
  }
}
