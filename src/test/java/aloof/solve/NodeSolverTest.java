package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.proto.ShardTake;
import aloof.solve.node.NodeSolver;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs that overlap on one node, whose memory may hold only one index. */
class NodeSolverTest {
  private static final int ROWS = 4000;
  private static final Duration A_WHILE = Duration.ofMillis(300);

  private final ThreadScheduler scheduler = new ThreadScheduler(2);
  private final NodeSolver node = new NodeSolver(Generator.SCHEMA, this::read, scheduler);
  private final AtomicInteger builds = new AtomicInteger();

  /** An index holds its pieces, so a piece that is collected shows that its index was. */
  private final List<WeakReference<Rows>> given = new CopyOnWriteArrayList<>();

  private volatile Runnable onBuild = () -> {};
  private volatile Runnable onHandOver = () -> {};

  @AfterEach
  void stop() {
    scheduler.close();
  }

  @Test
  void aRunThatArrivesDuringABuildWaitsAndSharesIt() {
    var building = new CompletableFuture<Boolean>();
    var go = new CompletableFuture<Boolean>();
    onBuild = () -> pause(building, go);
    var first = scheduler.fork("first", () -> take(2, true, 1));
    scheduler.join(building);
    var cold = scheduler.fork("cold", () -> take(1, true, 1));
    var warm = scheduler.fork("warm", () -> take(3, false, 1));
    assertFalse(scheduler.await(CompletableFuture.anyOf(cold, warm), A_WHILE));
    go.complete(true);
    scheduler.join(CompletableFuture.allOf(first, cold, warm));
    assertEquals(1, builds.get());
  }

  @Test
  void aLaterColdRunBuildsAfreshAndTheEarlierOneMovesOver() {
    ShardReply before = take(1, true, 1);
    onBuild = () -> assertTrue(isCollected(given.getFirst()));
    take(2, true, 1);
    ShardReply after = take(1, true, 1);
    take(2, true, 1);
    assertEquals(2, builds.get());
    assertNotEquals(before.getIncarnation(), after.getIncarnation());
    assertEquals(before.getItems().getIdsList(), after.getItems().getIdsList());
  }

  @Test
  void aBuildWaitsForTheStepOfAnEndedRun() {
    var stepping = new CompletableFuture<Boolean>();
    var go = new CompletableFuture<Boolean>();
    onHandOver = () -> pause(stepping, go);
    var first = scheduler.fork("first", () -> take(1, true, 1));
    scheduler.join(stepping);
    node.handle(request(1, true, 1).setForget(true).build());
    var second = scheduler.fork("second", () -> take(2, true, 1));
    scheduler.sleep(A_WHILE);
    assertEquals(1, builds.get());
    go.complete(true);
    scheduler.join(CompletableFuture.allOf(first, second));
    assertEquals(2, builds.get());
  }

  @Test
  void runsThatCannotShareDoNotEvictEachOtherForever() {
    for (int step = 0; step < 4; step++) {
      take(1, true, 1);
      take(2, true, 2);
    }
    assertEquals(3, builds.get());
  }

  private void pause(CompletableFuture<Boolean> reached, CompletableFuture<Boolean> go) {
    reached.complete(true);
    scheduler.join(go);
  }

  private static boolean isCollected(WeakReference<Rows> rows) {
    System.gc();
    return rows.refersTo(null);
  }

  private ShardReply take(long run, boolean cold, long position) {
    return node.handle(
        request(run, cold, position).setTake(ShardTake.newBuilder().setBeam(20)).build());
  }

  private static ShardRequest.Builder request(long run, boolean cold, long position) {
    return ShardRequest.newBuilder()
        .setQuestion(
            Question.newBuilder()
                .setRun(run)
                .setMethod(Question.Method.LADDER)
                .setTop(10)
                .setNeighbors(5)
                .setCold(cold))
        .setPosition(position)
        .addPartitions(0);
  }

  /** No two positions have a record in common. */
  private List<LiveRows> read(long position, List<Integer> partitions) {
    float[] values = new float[ROWS * Generator.FEATURES];
    new Generator(Workload.named("cards"), position, ROWS, 1, false).fill(0, 0, ROWS, values);
    long[] ids = LongStream.range(0, ROWS).toArray();
    Rows rows =
        new Watched(
            new MemoryRows(position + " " + partitions, Generator.FEATURES, ids, values, null));
    given.add(new WeakReference<>(rows));
    return List.of(new LiveRows(rows, new BitSet()));
  }

  private final class Watched implements Rows {
    private final Rows rows;

    Watched(Rows rows) {
      this.rows = rows;
    }

    @Override
    public String name() {
      return rows.name();
    }

    @Override
    public int count() {
      return rows.count();
    }

    @Override
    public boolean wide() {
      return false;
    }

    @Override
    public void read(int from, int count, float[] into) {
      if (from == 0 && count == CHUNK) {
        builds.incrementAndGet();
        onBuild.run();
      }
      rows.read(from, count, into);
    }

    @Override
    public void read(int from, int count, double[] into) {
      rows.read(from, count, into);
    }

    @Override
    public RecordId id(int row) {
      onHandOver.run();
      return rows.id(row);
    }

    @Override
    public int find(RecordId id) {
      return rows.find(id);
    }
  }
}
