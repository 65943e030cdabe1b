package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Entry;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.Question;
import aloof.sim.Pool;
import aloof.synthetic.Generator;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Lists in waves against pooled brute force, on real threads, while hubs, gateways and nodes fail
 * between any two messages. Unlike the simulation's, its consortia have enough banks for a probe to
 * leave one out, and enough nodes for every rung.
 */
class WaveFaultsTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(3);

  private static final List<List<Integer>> SIZES =
      List.of(
          List.of(1),
          List.of(2, 2),
          List.of(3, 1, 6),
          List.of(4, 4, 4, 4),
          List.of(20, 3),
          List.of(2, 18, 5),
          List.of(130, 2),
          Collections.nCopies(12, 2));

  @Property(tries = 8, seed = "20270110", shrinking = ShrinkingMode.OFF)
  void failoversAndStandInsChangeNoList(@ForAll long seed) {
    playNights(seed, WaveFaultsTest::check);
  }

  /** The audit is given the list without its first record, which only the sample can find. */
  @Property(tries = 4, seed = "20270111", shrinking = ShrinkingMode.OFF)
  void norAClassicListOrAnAudit(@ForAll long seed) {
    playNights(
        seed,
        (consortium, pool, question) -> {
          if (question.hasNeighborsBefore() || question.getPerBank() == 0) {
            var audit = question.clone().setMethod(Question.Method.AUDIT).clearPerBank();
            List<Entry> list = pool.list(question.build());
            list.stream()
                .skip(1)
                .forEach(one -> audit.getAuditBuilder().addSuspects(one.toMessage()));
            audit.getAuditBuilder().setSample(30_000);
            list.forEach(one -> audit.getAuditBuilder().setFloor(one.score()));
            check(consortium, pool, audit);
          } else {
            check(consortium, pool, question.setMethod(Question.Method.CLASSIC).setBatch(64));
          }
        });
  }

  private interface Check {
    void accept(MemoryConsortium consortium, Pool pool, Question.Builder question);
  }

  private static void playNights(long seed, Check check) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Integer> sizes = SIZES.get(random.nextInt(SIZES.size()));
    Schema schema = Schema.numbered(new int[] {1, 2, 3, 7, 40}[random.nextInt(5)], false);
    var consortium = new MemoryConsortium(schema, sizes, SCHEDULER);
    consortium.cap = Long.MAX_VALUE;
    Supplier<double[]> points = SolverPropertiesTest.points(random, schema.size());
    int nodes = sizes.stream().mapToInt(size -> size).sum();
    int most = new int[] {600, 1500, 4000}[random.nextInt(3)] / nodes;
    int k = new int[] {1, 2, 5, 20, 50}[random.nextInt(5)];
    int top = new int[] {1, 3, 10, 40, 300}[random.nextInt(5)];
    for (int night = 0; night < 3; night++) {
      SolverPropertiesTest.change(
          consortium, random, night, night == 0 ? most : 2 + most / 10, points);
      Pool pool = OlderNeighborsTest.pool(consortium);
      for (int run = 0; run < 2; run++) {
        Question.Builder question = question(random).setTop(top).setNeighbors(k);
        if (pool.neighbors(question.build()).size() > k) {
          harass(consortium, new Random(random.nextLong()));
          check.accept(consortium, pool, question);
        }
      }
    }
  }

  private static Question.Builder question(SplittableRandom random) {
    var question = Question.newBuilder().setPerBank(new int[] {0, 0, 1, 30}[random.nextInt(4)]);
    int time = random.nextInt(100);
    if (random.nextInt(3) == 0) {
      question.getWindowBuilder().setSince(time);
    }
    if (random.nextInt(4) == 0) {
      question.setNeighborsBefore(time + 10L * random.nextInt(2));
    }
    return question;
  }

  /** A few faults, at random ones of the next run's messages. */
  private static void harass(MemoryConsortium consortium, Random random) {
    AtomicInteger faults = new AtomicInteger(random.nextInt(6));
    int banks = consortium.data.size();
    int gap = banks * new int[] {4, 15, 50}[random.nextInt(3)];
    Runnable chance =
        () -> {
          if (random.nextInt(gap) == 0 && faults.getAndDecrement() > 0) {
            strike(consortium, random);
          }
        };
    consortium.down.clear();
    consortium.steerer =
        request -> {
          chance.run();
          return request;
        };
    consortium.listener = (_, _) -> chance.run();
    consortium.answered =
        _ -> {
          if (random.nextInt(20 * gap) == 0 && faults.getAndDecrement() > 0) {
            throw new Unavailable("The node's reply is lost.");
          }
        };
  }

  private static void strike(MemoryConsortium consortium, Random random) {
    int bank = random.nextInt(consortium.data.size());
    int nodes = consortium.data.get(bank).size();
    switch (random.nextInt(6)) {
      case 0 -> throw new MemoryConsortium.HubLost();
      case 1 -> consortium.failOverAlone(bank);
      case 2 -> {
        consortium.failOverAlone(bank);
        throw new MemoryConsortium.HubLost();
      }
      case 3 -> consortium.restart(bank, random.nextInt(nodes));
      case 4 -> {
        consortium.down.clear();
        consortium.down.add(Integer.toString(1 + random.nextInt(nodes)));
      }
      default -> throw new Unavailable("The message is lost.");
    }
  }

  private static void check(MemoryConsortium consortium, Pool pool, Question.Builder question) {
    List<Entry> all = pool.ranking(question.build());
    assertEquals(
        all.stream().limit(question.getTop()).toList(),
        consortium.run(question).list(),
        question::toString);
    for (int bank = 0; question.getPerBank() > 0 && bank < consortium.data.size(); bank++) {
      assertEquals(
          Pool.own(all, Generator.bankName(bank), question.getPerBank()),
          consortium.ownLists.get(bank).of(question.getRun()).orElseThrow(),
          question::toString);
    }
  }
}
