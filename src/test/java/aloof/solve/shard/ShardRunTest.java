package aloof.solve.shard;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import aloof.index.search.Index;
import aloof.model.LiveRows;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.Question;
import aloof.proto.Section;
import aloof.proto.ShardLift;
import aloof.proto.ShardPeek;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.MemoryRows;
import aloof.solve.proof.ProofStore;
import aloof.solve.proof.ShardProofs;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.RunScheduler;
import aloof.task.ThreadScheduler;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard whose piece fails one read. */
class ShardRunTest {
  private static final ShardRequest CLIMB =
      ShardRequest.newBuilder().setLift(ShardLift.newBuilder().setBeam(4)).build();

  private final AtomicBoolean damaged = new AtomicBoolean();
  private final RunScheduler scheduler = new RunScheduler(new ThreadScheduler(2));
  private Runnable atEachId = () -> {};

  private ShardRun shard() {
    // The most isolated records are more equal ones than the list holds, so a climb reads their
    // ids.
    Rows rows =
        MemoryRows.of(
            "all",
            1,
            LongStream.range(0, 500).toArray(),
            IntStream.range(0, 500).mapToDouble(i -> i < 5 ? 1e6 : i).toArray());
    Rows flaky =
        (Rows)
            Proxy.newProxyInstance(
                Rows.class.getClassLoader(),
                new Class<?>[] {Rows.class},
                (_, method, args) -> {
                  if (method.getName().equals("id") && damaged.getAndSet(false)) {
                    throw new Unavailable("A piece is damaged.");
                  }
                  if (method.getName().equals("id")) {
                    atEachId.run();
                  }
                  return method.invoke(rows, args);
                });
    return shard(flaky);
  }

  private ShardRun shard(Rows rows) {
    Schema schema = Schema.numbered(1, false);
    List<LiveRows> pieces = List.of(new LiveRows(rows, new BitSet()));
    Index index = Index.build(schema.scales(), pieces, scheduler);
    Question question = Question.newBuilder().setTop(3).setNeighbors(50).build();
    return new ShardRun(
        question,
        schema,
        new Listable(
            ShardRequest.getDefaultInstance(), List.of(0), (_, _, _) -> pieces, schema, scheduler),
        index,
        new ShardProofs(
            question, schema, Map.of(0, pieces), index, ProofStore.inMemory(scheduler), scheduler),
        new ShardRun.Opening(0, 0),
        _ -> {},
        new WorkingMemory(() -> 0, scheduler).gate(false),
        scheduler);
  }

  /** It names no section to probe. */
  private static ShardReply climb(ShardRun shard) {
    return shard.lift(CLIMB, (_, _, _) -> fail());
  }

  @Test
  void aRequestQueuedBehindAFailedStepIsNotAnswered() {
    ShardRun shard = shard();
    damaged.set(true);
    assertThrows(Unavailable.class, () -> climb(shard));
    assertThrows(Unavailable.class, () -> climb(shard));
  }

  /** One that falls short by a few would be followed by one of four times the width. */
  @ParameterizedTest
  @ValueSource(ints = {5000, 9000, 13_000})
  void aWideLiftHandsOverAllItIsAskedForAndFewMore(int beam) {
    double[] values = new SplittableRandom(1).doubles(40_000).map(Math::log).toArray();
    ShardRun shard =
        shard(MemoryRows.of("all", 1, LongStream.range(0, values.length).toArray(), values));
    var lift = ShardRequest.newBuilder().setLift(ShardLift.newBuilder().setBeam(beam)).build();
    int handed = shard.lift(lift, (_, _, _) -> fail()).getLifted().getHanded();
    assertTrue(beam <= handed && handed < beam + 5000, handed + " were handed over.");
  }

  /** With 500 evenly spaced records, a record's 51 nearest lie within 25 to 50 of it. */
  @Test
  void aRecordThatItsClimbHasProbedForIsNotProbedAgainOnItsOwnNode() {
    double[] values = IntStream.range(0, 500).asDoubleStream().toArray();
    ShardRun shard =
        shard(MemoryRows.of("all", 1, LongStream.range(0, values.length).toArray(), values));
    var own = Section.newBuilder().addHolders(Section.Holder.newBuilder().addPartitions(0));
    var order = ShardLift.newBuilder().setBeam(8).setCells(24).addNear(own);
    ShardReply reply =
        shard.lift(ShardRequest.newBuilder().setLift(order).build(), (_, _, _) -> fail());
    List<Bounded> handed = Bounded.from(reply.getItems());
    assertTrue(handed.size() >= 4);
    for (int r = 0; r < handed.size(); r++) {
      double value = handed.get(r).point()[0];
      double least = Math.max(25, 50 - Math.min(value, 499 - value));
      double radius = Math.sqrt(reply.getLifted().getSquares(r));
      assertTrue(least <= radius && radius < least + 5, radius + " around " + value);
    }
  }

  @Test
  void aClassicPeekStopsWithItsRun() {
    ShardRun shard = shard();
    atEachId = scheduler::end;
    var peek = ShardRequest.newBuilder().setPeek(ShardPeek.newBuilder().setWanted(400)).build();
    assertThrows(Unavailable.class, () -> shard.handle(peek));
  }

  /** Otherwise it would keep the damaged piece, and each new read would fail again. */
  @Test
  void aFailedReadOfHandedRecordsHasTheShardOpenedAgain() {
    ShardRun shard = shard();
    assertTrue(climb(shard).getLifted().getHanded() > 0);
    damaged.set(true);
    var again = ShardRequest.newBuilder().setLift(ShardLift.getDefaultInstance()).build();
    assertThrows(Unavailable.class, () -> shard.lift(again, (_, _, _) -> fail()));
    assertTrue(shard.failed());
  }
}
