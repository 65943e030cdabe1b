package aloof.solve.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.search.Search;
import aloof.index.store.IndexStore;
import aloof.model.LiveRows;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.proto.SearchKind;
import aloof.proto.ShardLift;
import aloof.proto.ShardPeek;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.rpc.Network;
import aloof.solve.MemoryRows;
import aloof.solve.proof.ProofStore;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.RunScheduler;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import aloof.testing.KnownBug;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node whose heap has room for one shard's classic bounds, and not for two. */
class NodeSolverTest {
  private static final int RECORDS = 1000;
  private static final int K = 50;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @AutoClose private final ThreadScheduler scheduler = new ThreadScheduler(2);

  /** Runs once, in the middle of the next computation. */
  private final AtomicReference<Runnable> meanwhile = new AtomicReference<>(() -> {});

  /** Says whether a step had to wait before it was done. */
  private final CompletableFuture<Boolean> waited = new CompletableFuture<>();

  private volatile Duration skipped = Duration.ZERO;
  private final Map<String, CompletableFuture<?>> forks = new ConcurrentHashMap<>();

  private final Scheduler watched =
      new RunScheduler(scheduler) {
        @Override
        public long nanos() {
          return super.nanos() + skipped.toNanos();
        }

        @Override
        public <T> CompletableFuture<T> fork(String name, Callable<T> task) {
          CompletableFuture<T> forked = super.fork(name, task);
          forks.put(name, forked);
          return forked;
        }

        @Override
        public void parallel(int count, IntConsumer task) {
          meanwhile.getAndSet(() -> {}).run();
          super.parallel(count, task);
        }

        @Override
        public boolean await(CompletableFuture<?> future, Duration timeout) {
          waited.complete(true);
          return super.await(future, timeout);
        }
      };

  private final NodeSolver.Parts parts =
      new NodeSolver.Parts(
          "node",
          (_, partitions, _) -> List.of(rows("piece " + partitions)),
          IndexStore.inMemory(scheduler),
          ProofStore.inMemory(scheduler),
          (_, _) -> CompletableFuture.completedFuture(ShardReply.getDefaultInstance()));

  private final NodeSolver node =
      new NodeSolver(parts, RECORDS * (4 * K + 20) * 3L / 2, 0, watched);

  /** On the schedule's shard, the neighbors that its run keeps make the others smaller. */
  private int asideShard = 1;

  private int features = 1;
  private int records = RECORDS;

  private LiveRows rows(String name) {
    return new LiveRows(
        MemoryRows.of(
            name,
            features,
            LongStream.range(0, records).toArray(),
            IntStream.range(0, records * features).asDoubleStream().toArray()),
        new BitSet());
  }

  private ShardRequest.Builder request(long run) {
    return ShardRequest.newBuilder()
        .setQuestion(
            Question.newBuilder()
                .setRun(run)
                .setMethod(Question.Method.CLASSIC)
                .setTop(1)
                .setNeighbors(K)
                .setSchema(Schema.numbered(features, false).toMessage()));
  }

  private void peek(long run, int partition, long attempt) {
    var peek = ShardPeek.newBuilder().setAttempt(attempt).setWanted(1);
    var reply = node.handle(request(run).addPartitions(partition).setPeek(peek).build());
    assertEquals(1, reply.getItems().getIdsCount());
  }

  @Test
  void aStandInCountsBesideTheNodesOwnShard() {
    peek(1, 0, 1);
    peek(1, 0, 2);
    String reason = assertThrows(Refusal.class, () -> peek(1, 1, 2)).getMessage();
    assertTrue(reason.contains("memory"), reason);
  }

  /** Each run holds a ladder and open records for the whole shard. */
  private void climb(long run, boolean aside) {
    var climb = ShardLift.newBuilder().setBeam(RECORDS);
    ShardRequest.Builder request =
        request(run).addPartitions(aside ? asideShard : 0).setLift(climb);
    request.getQuestionBuilder().setMethod(Question.Method.LADDER).setAside(aside);
    var _ = node.handle(request.build());
  }

  private void climbUntilRefused(boolean aside) {
    assertThrows(
        Refusal.class, () -> LongStream.rangeClosed(1, 64).forEach(run -> climb(run, aside)));
  }

  @Test
  void ladderRunsCountTogether() {
    climbUntilRefused(false);
    climb(1, false);
    var _ = node.handle(request(1).setForget(true).build());
    climb(65, false);
  }

  /** At a byte a value, the index alone is larger than this node's heap. */
  @Test
  @KnownBug("solve-heap-is-not-all-counted")
  void soDoesAnIndexOnTheHeap() {
    features = 400;
    assertThrows(Refusal.class, () -> climb(1, false));
  }

  @Test
  void runsThatAreSetAsideMakeRoomForTheSchedules() {
    climbUntilRefused(true);
    climb(65, false);
    assertThrows(Refusal.class, () -> climb(1, true));
  }

  @Test
  void alsoOnTheSchedulesOwnShard() {
    asideShard = 0;
    climbUntilRefused(true);
    climb(65, false);
    climbUntilRefused(true);
    climb(66, false);
  }

  @ParameterizedTest
  @CsvSource({"false, false, true", "false, true, true", "true, true, true", "true, false, false"})
  void aClimbWaitsForTheHeapOfAnotherUnlessOnlyThatIsSetAside(
      boolean firstAside, boolean secondAside, boolean waits) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    meanwhile.set(
        () -> {
          scheduler.start(
              "second",
              () -> {
                climb(2, secondAside);
                waited.complete(false);
                done.complete(true);
              });
          scheduler.await(waited, PATIENCE);
        });
    climb(1, firstAside);
    assertTrue(scheduler.await(done, PATIENCE));
    assertEquals(waits, waited.resultNow());
  }

  @Test
  void anotherRunCountsUntilItHasEnded() {
    peek(1, 0, 1);
    assertThrows(Refusal.class, () -> peek(2, 0, 1));
    var _ = node.handle(request(1).setForget(true).build());
    peek(3, 0, 1);
  }

  @Test
  void anIdleRunIsDroppedWithoutAnotherRequest() {
    peek(1, 1, 1);
    node.dropIdle();
    assertTrue(node.hasRuns());
    skipped = Duration.ofMinutes(31);
    node.dropIdle();
    assertFalse(node.hasRuns());
  }

  @Test
  void aStepThatOutlivedItsCallEndsWithItsIdleRun() {
    CompletableFuture<Void> dropped = new CompletableFuture<>();
    CompletableFuture<Void> computing = new CompletableFuture<>();
    meanwhile.set(
        () -> {
          computing.complete(null);
          dropped.join();
        });
    ShardRequest.Builder request = request(1);
    request.getQuestionBuilder().setMethod(Question.Method.LADDER);
    request.setSearch(
        Codec.search(
            List.of(new Search.Query(new double[1], RECORDS)),
            SearchKind.newBuilder().setNeighbors(K).setCells(1).build()));
    // A probe goes on without the fork's own section once two others have answered.
    List<String> holders = List.of("node", "well", "well");
    for (int section = 0; section < holders.size(); section++) {
      request
          .addSpanBuilder()
          .setNumber(section)
          .addHoldersBuilder()
          .setNode(holders.get(section))
          .addPartitions(section);
    }
    assertEquals(List.of(0), node.handle(request.build()).getMissedList());
    assertTrue(scheduler.await(computing, PATIENCE));

    skipped = Duration.ofHours(1);
    peek(2, 1, 1);
    dropped.complete(null);
    // Its section is missed only if it has stopped, and not searched.
    ShardReply own = (ShardReply) scheduler.join(forks.get("own step"));
    assertEquals(List.of(0), own.getMissedList());
  }

  @Test
  void aLiftLeavesRoomForTheDistancesOfItsRecords() {
    int neighbors = 1000;
    records = 9000;
    ShardRequest.Builder request =
        request(1).addPartitions(0).setLift(ShardLift.newBuilder().setBeam(4 * records));
    request.getQuestionBuilder().setMethod(Question.Method.LADDER).setNeighbors(neighbors);
    ShardReply reply = new NodeSolver(parts, scheduler).handle(request.build());
    assertEquals(records, reply.getLifted().getHanded());
    long sent = reply.getItems().getIdsCount();
    assertTrue(sent > 0);
    // Each may bring its nearest, and those that it cites.
    assertTrue(2 * sent * neighbors * Float.BYTES < Network.MAX_MESSAGE_BYTES, sent + " records");
  }
}
