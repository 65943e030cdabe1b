package aloof.index.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.chore.Stage;
import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.model.Unavailable;
import aloof.solve.MemoryRows;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One partition of drifting records in memory, whose reads are counted. */
final class TestNode implements IndexedNode {
  static final List<Integer> SHARD = List.of(0);
  private static final int K = 10;

  final List<LiveRows> pieces = new ArrayList<>();
  List<Integer> partitions = SHARD;
  List<List<Integer>> seconds = List.of();
  Schema schema = Generator.SCHEMA;
  Duration sinceRun = Duration.ofDays(1);
  boolean loading;
  boolean inNight;

  /** Whether it lacks some of the newest pieces. */
  boolean lacking;

  /** What the background takes for the newest records instead. */
  @Nullable Shard behind;

  /** Rows read in bulk, which only indexing does. */
  final AtomicLong indexed = new AtomicLong();

  Runnable whenIndexing = () -> {};
  Runnable whenAsked = () -> {};

  /** The names of the pieces that have been brought into memory. */
  final Set<String> preloaded = ConcurrentHashMap.newKeySet();

  /** The names of expired pieces that are still on the disk. */
  final Set<String> expired = new HashSet<>();

  private final Map<String, BitSet> erased = new HashMap<>();
  private final Generator generator;
  private long position = 1;
  private long runs;
  private int night = 1;

  /** A hundred pieces, one for each day. */
  TestNode(String workload, int records) {
    generator = new Generator(Workload.named(workload), 5, records, 1, false);
    for (int day = 0; day < 100; day++) {
      addRows(day * generator.turnover(0));
    }
  }

  private void addRows(long from) {
    int count = (int) generator.turnover(0);
    float[] values = new float[count * Generator.FEATURES];
    generator.fill(0, from, count, values);
    add("rows from " + from, from, values);
  }

  void add(String name, long firstId, float[] values) {
    long[] ids = LongStream.range(firstId, firstId + values.length / Generator.FEATURES).toArray();
    pieces.add(
        new LiveRows(
            counted(new MemoryRows(name, Generator.FEATURES, ids, values, null, ids)),
            new BitSet()));
    position++;
  }

  private Rows counted(Rows rows) {
    return Reflection.newProxy(
        Rows.class,
        (_, method, arguments) -> {
          if (method.getName().equals("read") && (int) arguments[1] > 1) {
            indexed.addAndGet((int) arguments[1]);
            whenIndexing.run();
          }
          if (method.getName().equals("preload")) {
            preloaded.add(rows.name());
          }
          return method.invoke(rows, arguments);
        });
  }

  /** The oldest day is erased, and a new one arrives. */
  void nextNight() {
    pieces.removeFirst();
    addRows((99 + night++) * generator.turnover(0));
  }

  /** The same, but the oldest day stays on the disk. */
  void nextNightWithoutErasure() {
    expired.add(pieces.getFirst().rows().name());
    nextNight();
  }

  /** Deletes a row, and erases it in place. Returns its id. */
  RecordId erase(int piece, int row) {
    Rows rows = pieces.get(piece).rows();
    BitSet dead = (BitSet) pieces.get(piece).dead().clone();
    dead.set(row);
    pieces.set(piece, new LiveRows(rows, dead));
    erased.put(rows.name(), dead);
    position++;
    return rows.id(row);
  }

  /** As a bank does that goes back to before the erasures. */
  void revive() {
    pieces.replaceAll(piece -> new LiveRows(piece.rows(), new BitSet()));
    erased.clear();
    position++;
  }

  void deleteFirstRow() {
    BitSet dead = (BitSet) pieces.getFirst().dead().clone();
    dead.set(dead.nextClearBit(0));
    pieces.set(0, new LiveRows(pieces.getFirst().rows(), dead));
    position++;
  }

  long records() {
    return pieces.stream().mapToLong(LiveRows::count).sum();
  }

  Shard shard() {
    return new Shard(partitions, position, List.copyOf(pieces), schema);
  }

  Index open(IndexStore store, boolean cold) {
    return store.open(shard(), ++runs, cold);
  }

  /**
   * Does what a run does, opening the index again after damage, and checks the answers. Returns how
   * many rows had to be indexed.
   */
  long run(IndexStore store, Scheduler scheduler) {
    long before = indexed.get();
    try {
      check(open(store, false), shard(), scheduler);
    } catch (Unavailable _) {
      check(open(store, false), shard(), scheduler);
    }
    return indexed.get() - before;
  }

  /** The climb reads every block and hands over every record, and the searches must be exact. */
  static void check(Index index, Shard shard, Scheduler scheduler) {
    Map<RecordId, double[]> live = new LinkedHashMap<>();
    for (LiveRows piece : shard.pieces()) {
      IntStream.range(0, piece.rows().count())
          .filter(row -> !piece.dead().get(row))
          .forEach(
              row ->
                  live.put(
                      piece.rows().id(row), piece.rows().scaled(row, shard.schema().scales())));
    }
    Map<RecordId, Double> bounds = new HashMap<>();
    Climber climber = new Climber(index, K - 1, Climber.Plan.EVERY_PROBE, scheduler);
    while (climber.rest() >= 0) {
      for (long item : climber.climb(0, 0, 4096)) {
        for (int ref : index.refs(Ranked.number(item))) {
          assertNull(bounds.put(index.id(ref), Ranked.bound(item)));
        }
      }
    }
    assertEquals(live.keySet(), bounds.keySet());
    List<RecordId> all = List.copyOf(live.keySet());
    List<RecordId> some =
        IntStream.range(0, 20).mapToObj(i -> all.get((all.size() - 1) * i / 19)).toList();
    List<Search.Query> queries =
        some.stream().map(id -> new Search.Query(live.get(id), Double.POSITIVE_INFINITY)).toList();
    var found = new Search(index, scheduler).exact(queries, K);
    for (int q = 0; q < some.size(); q++) {
      double[] point = queries.get(q).point();
      var nearest = new Squares.Smallest(K, Squares.NONE);
      live.values().forEach(other -> nearest.add(Score.squaredDistance(point, other)));
      assertArrayEquals(nearest.list(), Search.Neighbor.squares(found.get(q)));
      assertTrue(bounds.get(some.get(q)) >= Score.of(Squares.withoutSelf(nearest.list()), K - 1));
    }
  }

  @Override
  public List<List<Integer>> shards() {
    return Stream.concat(Stream.of(partitions), seconds.stream()).toList();
  }

  @Override
  public long revision(List<Integer> partitions) {
    return behind == null ? position : behind.position();
  }

  @Override
  public Optional<Shard> newest(List<Integer> partitions) {
    whenAsked.run();
    return lacking ? Optional.empty() : Optional.of(behind == null ? shard() : behind);
  }

  @Override
  public Schema schema() {
    return schema;
  }

  @Override
  public Set<String> pieces() {
    return Stream.concat(expired.stream(), pieces.stream().map(piece -> piece.rows().name()))
        .collect(Collectors.toSet());
  }

  @Override
  public Map<String, BitSet> erased() {
    return Map.copyOf(erased);
  }

  @Override
  public Stage stage() {
    if (sinceRun.compareTo(Duration.ofSeconds(20)) < 0) {
      return sinceRun.isZero() ? Stage.SOLVING : Stage.PAUSED;
    }
    return inNight ? Stage.AWAITING_RUN : Stage.REST;
  }

  @Override
  public boolean isLoading() {
    return loading;
  }
}
