package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Judgments;
import aloof.proto.Question;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A gateway holds no more open records than its heap allows, and still ends with the list. */
@Timeout(300)
class FullGatewayTest {
  @AutoClose private final ThreadScheduler threads = new ThreadScheduler(3);

  private MemoryConsortium consortium(int banks, int nodes) {
    var consortium = new MemoryConsortium(Generator.SCHEMA, banks, nodes, threads);
    consortium.cap = Long.MAX_VALUE;
    return consortium;
  }

  /** A third of it holds so many records. */
  private static long heapFor(int records, int k) {
    return 3L * records * (160 + Double.BYTES * (Generator.FEATURES + 2 * k));
  }

  @Test
  void aFullOneKeepsWhatIsUnderTheLevelWhileItHasOtherWork() {
    long roomy = disclosedUnderALowFloor(Integer.MAX_VALUE);
    long full = disclosedUnderALowFloor(250);
    assertTrue(full <= 1.1 * roomy, full + " against " + roomy);
  }

  private long disclosedUnderALowFloor(int room) {
    var consortium = consortium(2, 1);
    var question = Question.newBuilder().setTop(200).setNeighbors(50);
    consortium.generate(new Generator(Workload.UNIFORM, 4, 12_000, 2, false));
    var _ = consortium.run(question);
    consortium.data.forEach(bank -> bank.forEach(List::clear));
    consortium.generate(new Generator(Workload.PLANS, 5, 20_000, 2, false));
    consortium.heapBytes = heapFor(room, 50);
    var result = consortium.run(question);
    assertEquals(200, result.list().size());
    return result.disclosed();
  }

  @Test
  void disclosuresMakeRoom() {
    var consortium = consortium(1, 1);
    consortium.generate(new Generator(Workload.named("gauss"), 5, 60_000, 1, false));
    var question = Question.newBuilder().setTop(200).setNeighbors(10).setCold(true);
    LongAccumulator held = held(consortium, () -> true);
    var roomy = consortium.run(question);
    assertTrue(held.get() > 120, held::toString);
    held = held(consortium, () -> true);

    consortium.heapBytes = heapFor(120, 10);
    var full = consortium.run(question);
    assertEquals(roomy.list(), full.list());
    assertTrue(held.get() <= 120, held::toString);
  }

  /** The shards' logs have all that they ever handed over. */
  @Test
  void oneThatTakesOverReadsTheLogsAsItHasRoom() {
    var consortium = consortium(1, 3);
    consortium.generate(new Generator(Workload.UNIFORM, 5, 9000, 1, false));
    var question = Question.newBuilder().setTop(200).setNeighbors(10).setCold(true);
    var roomy = consortium.run(question);

    AtomicBoolean replaced = new AtomicBoolean();
    consortium.afterRound =
        (_, disclosed) -> {
          if (disclosed > 0 && !replaced.getAndSet(true)) {
            consortium.heapBytes = heapFor(30, 10);
            consortium.failOver(0);
          }
        };
    LongAccumulator held = held(consortium, replaced::get);
    assertEquals(roomy.list(), consortium.run(question).list());
    // Each shard's share of the room is rounded up.
    assertTrue(held.get() > 0 && held.get() < 30 + 3, held::toString);
  }

  /**
   * The most open records that the only bank has had at a wave's end, beyond those that have left.
   */
  private static LongAccumulator held(MemoryConsortium consortium, BooleanSupplier counts) {
    var most = new LongAccumulator(Math::max, 0);
    Set<Integer> unscored = ConcurrentHashMap.newKeySet();
    consortium.listener =
        (request, reply) -> {
          Judgments verdicts = request.getAdvance().getVerdicts();
          for (int v = 0; v < verdicts.getTokensCount(); v++) {
            var _ =
                verdicts.getExact(v)
                    ? unscored.remove(verdicts.getTokens(v))
                    : unscored.add(verdicts.getTokens(v));
          }
          if (counts.getAsBoolean()) {
            most.accumulate(reply.getAdvance().getReport().getWaiting() - unscored.size());
          }
        };
    return most;
  }
}
