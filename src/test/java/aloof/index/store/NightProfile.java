package aloof.index.store;

import aloof.chore.Stage;
import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.storage.piece.FileDisk;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times one node's share of a run in a large consortium, from real files. Arguments: a folder, a
 * workload, the node's records, and any steps of these:
 *
 * <ul>
 *   <li>{@code load} stores the records, and picks the candidates among ten times as many others
 *   <li>{@code idle} lets the background work
 *   <li>{@code warm-up} does what a starting node does
 *   <li>{@code night} takes 1% in and out
 *   <li>{@code warm} and {@code cold} are runs
 * </ul>
 */
public final class NightProfile implements IndexedNode {
  private static final int K = 50;
  private static final int CANDIDATES = 2000;
  private static final List<Integer> SHARD = List.of(0);

  private final Scheduler scheduler = new ThreadScheduler();
  private final Path folder;
  private final SkippingClock clock = new SkippingClock();
  private final Generator generator;
  private final PieceStore store;
  private final Indexer indexer;
  private final StringBuilder line = new StringBuilder();
  private int night;
  private long run;

  private NightProfile(Path folder, Generator generator) {
    this.folder = folder;
    this.generator = generator;
    store = new PieceStore(new FileDisk(folder.resolve("pieces")));
    indexer =
        new Indexer(new FileDisk(folder.resolve("index")), new Memory(), this, clock.of(scheduler));
  }

  public static void main(String[] args) throws IOException {
    long records = 11 * Long.parseLong(args[2]);
    NightProfile node =
        new NightProfile(
            Path.of(args[0]), new Generator(Workload.named(args[1]), 1, records, 11, false));
    for (String step : Arrays.copyOfRange(args, 3, args.length)) {
      node.line.setLength(0);
      node.time(step, () -> node.take(step));
      System.out.println(node.line);
    }
  }

  private boolean take(String step) throws IOException {
    switch (step) {
      case "load" -> load();
      case "warm-up" -> indexer.warmUp(Generator.SCHEMA.scales(), store::sample, _ -> {});
      case "idle" -> clock.idle(indexer);
      case "night" -> storeDay(100 + night++);
      default -> run(step.equals("cold"));
    }
    return true;
  }

  private interface Work<T> {
    T run() throws IOException;
  }

  /** The process's CPU time includes its compilers and collectors. */
  private <T> T time(String name, Work<T> work) throws IOException {
    long start = System.nanoTime();
    Duration cpu = cpu();
    T result = work.run();
    line.append(
        "%s %d ms (CPU %d); "
            .formatted(name, (System.nanoTime() - start) / 1_000_000, cpu().minus(cpu).toMillis()));
    return result;
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private void storeDay(int day) throws IOException {
    long end = (day + 1) * generator.turnover(0);
    float[] row = new float[Generator.FEATURES];
    for (long next = day * generator.turnover(0); next < end && !isStored(day, next); ) {
      PieceBuilder piece = new PieceBuilder(Generator.SCHEMA, false);
      for (; next < end && !piece.full(); next++) {
        generator.fill(0, next, 1, row);
        piece.addId(next, null, Rows.NO_TIME);
        piece.addValues(row, 0);
      }
      store.put(List.of(piece.encode(0, day, 0)));
    }
  }

  private boolean isStored(int day, long next) {
    return next == day * generator.turnover(0)
        && store.names().stream().anyMatch(name -> name.ticket() == day);
  }

  /**
   * The candidates are the farthest from the origin. Among hundreds of nodes, one holds few of a
   * candidate's neighbors, so each radius ends just past the nearest record here.
   */
  private void load() throws IOException {
    for (int day = 0; day < 100; day++) {
      storeDay(day);
    }
    double[] origin = new double[Generator.FEATURES];
    List<Search.Query> far =
        LongStream.range(0, 10 * generator.count(1))
            .parallel()
            .mapToObj(
                i -> {
                  float[] row = new float[origin.length];
                  generator.fill(1 + (int) (i % 10), i / 10, 1, row);
                  double[] point =
                      IntStream.range(0, row.length).mapToDouble(f -> row[f]).toArray();
                  return new Search.Query(point, Score.squaredDistance(point, origin));
                })
            .collect(
                Comparators.greatest(CANDIDATES, Comparator.comparingDouble(Search.Query::square)))
            .stream()
            .map(query -> new Search.Query(query.point(), Double.POSITIVE_INFINITY))
            .toList();
    var nearest = new Search(indexer.store().open(shard(), 0, false), scheduler).exact(far, 1);
    ArrayWriter out = new ArrayWriter();
    for (int q = 0; q < CANDIDATES; q++) {
      out.doubles(far.get(q).point()).doubles(nearest.get(q).getFirst().square() * 1.01);
    }
    Files.write(folder.resolve("candidates"), out.bytes().toByteArray());
  }

  private void run(boolean cold) throws IOException {
    var in = new ArrayReader(ByteString.copyFrom(Files.readAllBytes(folder.resolve("candidates"))));
    List<Search.Query> queries =
        Stream.generate(() -> new Search.Query(in.doubles(), in.doubles()[0]))
            .limit(CANDIDATES)
            .toList();
    double cutoff =
        K * Math.sqrt(Quantiles.median().compute(Lists.transform(queries, Search.Query::square)));
    Index index = time("open", () -> indexer.store().open(shard(), ++run, cold));
    Climber climber =
        time(
            "first climb",
            () -> climb(new Climber(index, K, Climber.Plan.EVERY_PROBE, scheduler), 0, 1));
    for (List<Search.Query> batch : Lists.partition(queries, CANDIDATES / 2)) {
      time(
          "probes",
          () -> new Search(index, scheduler).near(batch, K + 1, new Search.Probe(8, true)));
      time("exact", () -> new Search(index, scheduler).exact(batch, K + 1));
    }
    time("last climb", () -> climb(climber, cutoff, Integer.MAX_VALUE));
  }

  private static Climber climb(Climber climber, double cutoff, int most) {
    for (int step = 0; step < most && climber.rest() >= cutoff; step++) {
      climber.climb(cutoff, cutoff, 256);
    }
    return climber;
  }

  private Shard shard() {
    List<LiveRows> pieces = new ArrayList<>();
    for (PieceName name : store.names()) {
      if (name.ticket() >= night && name.ticket() < night + 100) {
        Piece piece = store.open(name);
        piece.checkResidence();
        pieces.add(new LiveRows(piece, new BitSet()));
      }
    }
    return new Shard(SHARD, night, pieces, Generator.SCHEMA);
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
    return store.names().stream().map(PieceName::toString).collect(Collectors.toSet());
  }

  @Override
  public Map<String, BitSet> erased() {
    return Map.of();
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
