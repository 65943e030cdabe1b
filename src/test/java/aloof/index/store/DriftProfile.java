package aloof.index.store;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.chore.Stage;
import aloof.index.build.Base;
import aloof.index.build.Blocks;
import aloof.index.build.Revision;
import aloof.index.build.Segment;
import aloof.index.build.Workspace;
import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.index.search.Search;
import aloof.index.search.Selection;
import aloof.model.LiveRows;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.solve.MemoryRows;
import aloof.storage.piece.Disk;
import aloof.storage.piece.FileDisk;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Takes one node's index through many nights on one core, and prints what each costs the run and
 * the background. Now and then it compares the index with a fresh build. Arguments: a folder, a
 * workload, the records, the nights, the nights between two comparisons, and those for which an
 * expired piece stays on the disk. The records are on the heap.
 */
public final class DriftProfile implements IndexedNode {
  private static final int K = 50;
  private static final int COUNTED_QUERIES = 200;
  private static final int DAYS = 100;
  private static final List<Integer> SHARD = List.of(0);

  /** One record in so many stays open after all rungs, about as on one node of hundreds. */
  private static final int OPEN_ONE_IN = 2000;

  private final Scheduler scheduler = new ThreadScheduler(1);
  private final SkippingClock clock = new SkippingClock();
  private final Generator generator;
  private final Indexer indexer;
  private final int lingering;
  private final List<LiveRows> days = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private int night;
  private long writtenBytes;
  private long singleRows;
  private long bulkRows;

  private DriftProfile(Path folder, Generator generator, int lingering) {
    this.generator = generator;
    this.lingering = lingering;
    Disk disk = new FileDisk(folder);
    Disk counted =
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) -> {
              writtenBytes +=
                  method.getName().equals("write") ? ((ByteString) arguments[1]).size() : 0;
              return method.invoke(disk, arguments);
            });
    indexer = new Indexer(counted, new Memory(), this, clock.of(scheduler));
    for (int day = 0; day < DAYS; day++) {
      arrive(day);
    }
  }

  public static void main(String[] args) {
    var generator = new Generator(Workload.named(args[1]), 1, Long.parseLong(args[2]), 1, false);
    var node = new DriftProfile(Path.of(args[0]), generator, Integer.parseInt(args[5]));
    System.out.println("build " + node.cost(node::open) + "; store " + node.cost(node::idle));
    while (node.night < Integer.parseInt(args[3])) {
      node.nextNight();
      if (node.night % Integer.parseInt(args[4]) == 0) {
        node.compare();
      }
    }
    for (int trial = 0; trial < 3; trial++) {
      System.out.println("erasing 1,000 rows: " + node.cost(node::eraseScatteredRows));
    }
  }

  private void arrive(int day) {
    long from = generator.firstRow(0, day + 1);
    long[] ids = LongStream.range(from, generator.firstRow(0, day + 2)).toArray();
    float[] values = new float[ids.length * Generator.FEATURES];
    generator.fill(0, from, ids.length, values);
    Rows rows = new MemoryRows("day " + day, Generator.FEATURES, ids, values, null, ids);
    Rows counted =
        Reflection.newProxy(
            Rows.class,
            (_, method, arguments) -> {
              int count = method.getName().equals("read") ? (int) arguments[1] : 0;
              singleRows += count == 1 || method.getName().equals("scaled") ? 1 : 0;
              bulkRows += count > 1 ? count : 0;
              return method.invoke(rows, arguments);
            });
    days.add(new LiveRows(counted, new BitSet()));
  }

  private void nextNight() {
    days.removeFirst();
    arrive(DAYS + night++);
    String opening = cost(this::open);
    System.out.printf(
        "night %d: open %s; again with the day's window %d ms; background %s%n",
        night, opening, millis(() -> today(open())), cost(this::idle));
  }

  private void eraseScatteredRows() {
    days.replaceAll(
        day -> {
          BitSet dead = (BitSet) day.dead().clone();
          random.ints(1000 / DAYS, 0, day.rows().count()).forEach(dead::set);
          return new LiveRows(day.rows(), dead);
        });
    indexer.erase();
  }

  private Index open() {
    return indexer.store().open(shard(), night + 1, false);
  }

  private void idle() {
    clock.idle(indexer);
  }

  private Selection today(Index index) {
    return Selection.of(
        index,
        piece -> {
          BitSet rows = new BitSet();
          rows.set(0, piece.name().equals(days.getLast().rows().name()) ? piece.count() : 0);
          return rows;
        });
  }

  private long millis(Runnable work) {
    long start = scheduler.cpuNanos();
    work.run();
    return (scheduler.cpuNanos() - start) / 1_000_000;
  }

  private String cost(Runnable work) {
    writtenBytes = 0;
    singleRows = 0;
    bulkRows = 0;
    long millis = millis(work);
    return "%d ms, %.1f MB, rows read %d + %d singly"
        .formatted(millis, writtenBytes / 1e6, bulkRows, singleRows);
  }

  private void compare() {
    Index kept = open();
    Base built = Index.build(schema().scales(), shard().pieces(), scheduler).base();
    Index fresh =
        over(
            built, segment -> FileBlocks.copyOf(segment, built.layout(), indexer.store().folder()));
    List<Search.Query> queries = new ArrayList<>();
    Climber climber = new Climber(fresh, K, Climber.Plan.EVERY_PROBE, scheduler);
    while (queries.size() < 2 * fresh.records() / OPEN_ONE_IN) {
      for (long item : climber.climb(0, 0, 256)) {
        double radius = Ranked.bound(item) / K;
        queries.add(
            new Search.Query(fresh.point(fresh.refs(Ranked.number(item))[0]), radius * radius));
      }
    }
    queries.sort((a, b) -> Double.compare(b.square(), a.square()));
    double cutoff = K * Math.sqrt(queries.get(queries.size() / 2).square());
    for (Index index : List.of(kept, fresh, kept, fresh)) {
      System.out.println(
          (index.equals(kept) ? "  kept:  " : "  fresh: ") + judge(index, queries, cutoff));
    }
  }

  private Index over(Base base, Function<Segment, Blocks> copy) {
    Map<Blocks, Blocks> copies =
        base.segments().stream()
            .filter(segment -> segment.records() > 0)
            .collect(Collectors.toMap(Segment::blocks, copy));
    return Index.of(
        Revision.of(base.in(copies), days, Workspace.HEAP, scheduler).orElseThrow(),
        null,
        scheduler);
  }

  /** By an exact search for one query, on average. */
  private long rowsScanned(Index index, List<Search.Query> queries) {
    AtomicLong rows = new AtomicLong();
    Index counted =
        over(
            index.base(),
            segment ->
                Reflection.newProxy(
                    Blocks.class,
                    (_, method, arguments) -> {
                      rows.addAndGet(method.getName().equals("read") ? WIDTH : 0);
                      return method.invoke(segment.blocks(), arguments);
                    }));
    for (int q = 0; q < COUNTED_QUERIES; q++) {
      new Search(counted, scheduler)
          .exact(List.of(queries.get(q * queries.size() / COUNTED_QUERIES)), K);
    }
    return rows.get() / COUNTED_QUERIES;
  }

  private String judge(Index index, List<Search.Query> queries, double cutoff) {
    Climber climber = new Climber(index, K, Climber.Plan.EVERY_PROBE, scheduler);
    long climb =
        millis(
            () -> {
              while (climber.rest() >= cutoff) {
                climber.climb(cutoff, cutoff, 1024);
              }
            });
    Search search = new Search(index, scheduler);
    long exact = millis(() -> Lists.partition(queries, 512).forEach(some -> search.exact(some, K)));
    StringBuilder line =
        new StringBuilder(
            "%d cells, climb %d ms, exact %d ms and %d rows, open"
                .formatted(
                    index.base().tree().shape().leaves(),
                    climb,
                    exact,
                    rowsScanned(index, queries)));
    long open = index.records();
    for (Climber.Tally tally : climber.tallies()) {
      open -= tally.settled();
      line.append(' ').append(open);
    }
    return line.toString();
  }

  private Shard shard() {
    return new Shard(SHARD, night, List.copyOf(days), schema());
  }

  @Override
  public List<List<Integer>> shards() {
    return List.of(SHARD);
  }

  @Override
  public long revision(List<Integer> partitions) {
    return night;
  }

  @Override
  public Optional<Shard> newest(List<Integer> partitions) {
    return Optional.of(shard());
  }

  @Override
  public Schema schema() {
    return Generator.SCHEMA;
  }

  @Override
  public Set<String> pieces() {
    return LongStream.range(night - lingering, night + DAYS)
        .mapToObj(day -> "day " + day)
        .collect(Collectors.toSet());
  }

  @Override
  public Map<String, BitSet> erased() {
    return days.stream().collect(Collectors.toMap(day -> day.rows().name(), LiveRows::dead));
  }

  @Override
  public Stage stage() {
    return Stage.REST;
  }

  @Override
  public boolean isLoading() {
    return false;
  }
}
