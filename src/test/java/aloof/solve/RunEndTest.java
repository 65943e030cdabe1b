package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.AuditPlan;
import aloof.proto.Invariant;
import aloof.proto.Question;
import aloof.solve.consortium.Outcome;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.RunScheduler;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import aloof.testing.Eventually;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs that end without a list. A bug that is retried, or work that goes on, would time out. */
@Timeout(300)
class RunEndTest {
  private final ThreadScheduler threads = new ThreadScheduler(2);

  /** Called before each portion of computing. Says whether the run has ended by then. */
  private volatile BooleanSupplier before = () -> false;

  /** The portions that were carried out all the same. */
  private final AtomicInteger late = new AtomicInteger();

  private final MemoryConsortium consortium =
      new MemoryConsortium(
          Generator.SCHEMA,
          1,
          2,
          new RunScheduler(threads) {
            @Override
            public void parallel(int count, IntConsumer task) {
              threads.parallel(
                  count,
                  number -> {
                    boolean ended = before.getAsBoolean();

                    task.accept(number);
                    late.addAndGet(ended ? 1 : 0);
                  });
            }
          });

  @BeforeEach
  void load() {
    consortium.generate(new Generator(Workload.named("gauss"), 5, 6000, 1, false));
    consortium.cap = Long.MAX_VALUE;
  }

  @AfterEach
  void stop() {
    threads.close();
  }

  private static Question.Builder question() {
    return Question.newBuilder().setTop(50).setNeighbors(50);
  }

  private Invariant broken() {
    return assertThrows(BrokenInvariant.class, () -> consortium.run(question())).invariant();
  }

  @Test
  void aRecordThatNeverReachesItsGatewayFailsTheRun() {
    AtomicBoolean lost = new AtomicBoolean();
    consortium.garbler =
        reply -> {
          List<Bounded> items = Bounded.from(reply.getItems());
          if (!reply.hasLifted() || items.isEmpty() || lost.getAndSet(true)) {
            return reply;
          }
          return reply.toBuilder()
              .setItems(Bounded.toMessage(items.subList(1, items.size())))
              .setLifted(reply.getLifted().toBuilder().setFrom(reply.getLifted().getFrom() + 1))
              .build();
        };
    assertEquals(Invariant.RECORD_LOST, broken());
  }

  @Test
  void aNodesInvariantKeepsItsNameOnTheWayUpTheTree() {
    consortium.garbler =
        reply ->
            reply.hasDistances() && !reply.hasLifted()
                ? reply.toBuilder().setRecords(1).build()
                : reply;
    assertEquals(Invariant.PARTITIONS_MISCOUNTED, broken());
  }

  @Test
  void anyOtherExceptionOnANodeFailsTheRunToo() {
    before =
        () -> {
          throw new ArithmeticException();
        };
    assertEquals(Invariant.UNEXPECTED_ERROR, broken());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBankThatHasLostPartOfTheRunsLogEndsItAndSaysSo(boolean loggedOthersInstead) {
    AtomicBoolean lost = new AtomicBoolean();
    consortium.listener =
        (_, reply) -> {
          if (Replies.tokens(reply).size() > 1 && !lost.getAndSet(true)) {
            if (loggedOthersInstead) {
              consortium.reorderDisclosures();
            } else {
              consortium.forgetDisclosures();
            }
            consortium.term = 2;
          }
        };
    AtomicInteger repeats = new AtomicInteger();
    consortium.steerer =
        request -> {
          consortium.stopped = lost.get() && repeats.incrementAndGet() > 100;
          return request;
        };
    assertEquals(
        new Outcome.OutOfReach(
            "bank-01 has lost its log of some records that left in this run, as when it is"
                + " restored or its folders are put back. Start a new run."),
        consortium.run(question()).outcome());
  }

  @Test
  void aNewCoordinatorLetsNothingLeaveABankThatHasLostPartOfTheRunsLog() {
    consortium.savedCount = 7;
    var result = consortium.run(question());
    String reason = assertInstanceOf(Outcome.OutOfReach.class, result.outcome()).reason();
    assertTrue(reason.startsWith("bank-01 has lost its log"), reason);
    assertEquals(0, result.disclosed());
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC", "AUDIT"})
  void noComputingBeginsOnceARunHasEnded(Question.Method method) {
    var question = question().setMethod(method).setAudit(AuditPlan.newBuilder().setSample(500));
    assertEquals(0, portionsAfter(1, question));
    assertEquals(0, portionsAfter(3, question));
  }

  /** Counts once both shards have their index, whose build is for later runs too. */
  private int portionsAfter(int end, Question.Builder question) {
    long run = question.getRun() + 1;
    Set<Integer> opened = Sets.newConcurrentHashSet();
    CountDownLatch forgotten = new CountDownLatch(2);
    consortium.answered =
        request -> {
          if (request.getQuestion().getRun() == run) {
            opened.addAll(request.getPartitionsList());
            if (request.getForget()) {
              forgotten.countDown();
            }
          }
        };
    AtomicInteger begun = new AtomicInteger();
    before =
        () -> {
          if (opened.size() < 2 || begun.incrementAndGet() < end) {
            return false;
          }
          consortium.stopped = true;
          Uninterruptibles.awaitUninterruptibly(forgotten);
          return true;
        };
    consortium.stopped = false;
    assertInstanceOf(Outcome.Stopped.class, consortium.run(question).outcome());
    Eventually.holds("the nodes rest", () -> consortium.openCalls.get() == 0);
    return late.get();
  }
}
