package aloof.solve.shard;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.ProfiledNode;
import aloof.index.search.Ranked;
import aloof.index.search.Search;
import aloof.index.search.Search.Neighbor;
import aloof.index.search.Search.Query;
import aloof.index.search.Selection;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Question;
import aloof.proto.SearchKind;
import aloof.proto.ShardLift;
import aloof.proto.TimeWindow;
import aloof.solve.proof.ProofStore;
import aloof.solve.proof.ShardProofs;
import aloof.solve.protocol.Cutoff;
import aloof.synthetic.Generator;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times one night's searches on a {@link ProfiledNode} among a thousand, by one thread's CPU.
 * Arguments: a folder, a workload, the node's records and, optionally, a pattern that picks lines.
 * Each line ends with what was found, since a probe can always be quicker by finding less.
 *
 * <p>The queries' radii are those of m nodes' records together, estimated from this one's 50
 * nearest as r50 / m^(1 / dimension), with Hill's estimate of the local dimension.
 */
public final class SearchNight {
  private static final int K = 50;
  private static final int HIGHEST = 2000;
  private static final int TRIES = Integer.getInteger("tries", 5);

  private final Scheduler scheduler = new ThreadScheduler(1);
  private final WorkingMemory.Gate gate =
      new WorkingMemory(() -> Long.MAX_VALUE, scheduler).gate(false);
  private final Question question =
      Question.newBuilder()
          .setNeighbors(K)
          .setTop(1000)
          .setSchema(Generator.SCHEMA.toMessage())
          .setWindow(TimeWindow.newBuilder().setSince(0))
          .build();
  private final Path folder;
  private final ProfiledNode node;
  private final Pattern picked;

  // For each isolated point.
  private final double[] squares;
  private final double[] dimensions;

  /** It leaves about 1% of the arrivals open on their own node. */
  private final double cutoff;

  private SearchNight(Path folder, ProfiledNode node, Pattern picked) throws IOException {
    this.folder = folder;
    this.node = node;
    this.picked = picked;
    Path file = folder.resolve("radii");
    if (!Files.exists(file)) {
      Files.write(file, survey().toByteArray());
    }
    var in = new ArrayReader(ByteString.copyFrom(Files.readAllBytes(file)));
    squares = in.doubles();
    dimensions = in.doubles();
    cutoff = in.doubles()[0];
  }

  public static void main(String[] args) throws IOException {
    Path folder = Path.of(args[0]);
    var node = new ProfiledNode(folder, args[1], Integer.parseInt(args[2]));
    new SearchNight(folder, node, Pattern.compile(args.length > 3 ? args[3] : "")).run();
  }

  private ByteString survey() {
    List<double[]> near =
        Lists.transform(
            new Search(node.index, new ThreadScheduler())
                .near(
                    Lists.transform(node.isolated, at -> new Query(at, Double.POSITIVE_INFINITY)),
                    K,
                    new Search.Probe(32, false)),
            Neighbor::squares);
    var climber =
        new Climber(node.newestDay(), proofs().covers(), K, Climber.Plan.EVERY_PROBE, scheduler);
    for (long left = node.index.records() / 10_000; left > 0; ) {
      left -= climber.climb(0, 0, 256).length;
    }
    return new ArrayWriter()
        .doubles(near.stream().mapToDouble(list -> list[list.length - 1]).toArray())
        .doubles(near.stream().mapToDouble(SearchNight::dimension).toArray())
        .doubles(new double[] {climber.rest()})
        .bytes();
  }

  private static double dimension(double[] near) {
    double last = near[near.length - 1];
    return (near.length - 2) / Arrays.stream(near).map(square -> Math.log(last / square) / 2).sum();
  }

  private ShardProofs proofs() {
    return new ShardProofs(
        question,
        Generator.SCHEMA,
        Map.of(0, node.pieces),
        node.index,
        ProofStore.inMemory(scheduler),
        scheduler);
  }

  private void run() throws IOException {
    time("preparing", this::prepare);
    node.index.prepare(scheduler);
    if (picked.matcher("looseness").find()) {
      looseness("the day", node.newestDay());
      looseness("all", Selection.all(node.index));
    }
    double bounds = time("bounds", this::bound);
    List<Query> home = queries(3, 30_000, q -> 1 << (2 * (q % 3)));
    List<Query> abroad = queries(1, 70_000, _ -> 64);
    List<Query> exact = queries(1, 18_000, _ -> 1000);
    search("a bank of 3 at home", queries(10, 2000, _ -> 3), 0, 2000);
    scan("an audit at home", queries(500, 200, _ -> 0));
    scan("an audit abroad", queries(1, 6000, _ -> 4));
    for (int batch : new int[] {4000, 250}) {
      double all =
          bounds
              + search("probes at home", home, 5, batch)
              + search("probes from abroad", abroad, 2, batch)
              + search("exact searches", exact, 0, batch);
      System.out.printf("%-36s %6.2f s%n", "the night, " + batch + " a batch", all);
    }
  }

  /** The highest records, which stay in the folder so that builds are compared on the same. */
  private List<Query> highest(Path file, Selection among) throws IOException {
    if (!Files.exists(file)) {
      var climber = new Climber(among, proofs().covers(), K, Climber.Plan.EVERY_PROBE, scheduler);
      var out = new ArrayWriter();
      for (int count = 0; count < HIGHEST; ) {
        for (long item : climber.climb(0, 0, HIGHEST / 4)) {
          out.doubles(node.index.point(node.index.refs(Ranked.number(item))[0]));
          count++;
        }
      }
      Files.write(file, out.bytes().toByteArray());
    }
    var in = new ArrayReader(ByteString.copyFrom(Files.readAllBytes(file)));
    return Stream.generate(() -> new Query(in.doubles(), Double.POSITIVE_INFINITY))
        .limit(HIGHEST)
        .toList();
  }

  /** Prints the highest records' exact scores as shares of their probes' bounds. */
  private void looseness(String name, Selection among) throws IOException {
    Index index = node.index;
    List<Query> top = highest(folder.resolve("highest of " + name), among);
    Search search = new Search(index, scheduler);
    List<List<Neighbor>> exact = search.exact(top, K + 1);
    for (boolean measured : new boolean[] {false, true}) {
      var probed = search.near(top, K + 1, new Search.Probe(24, measured));
      double[] shares =
          IntStream.range(0, top.size())
              .mapToDouble(q -> score(exact.get(q)) / score(probed.get(q)))
              .toArray();
      System.out.printf(
          "%s, %s: %s%n",
          name,
          measured ? "measured" : "as probed",
          Maps.transformValues(
              Quantiles.percentiles().indexes(1, 10, 25, 50).compute(shares), "%.4f"::formatted));
    }
    List<Query> bounded =
        Streams.zip(
                top.stream(),
                search.near(top, K + 1, new Search.Probe(24, false)).stream(),
                (query, near) ->
                    new Query(query.point(), Squares.radius(Neighbor.squares(near), K + 1)))
            .toList();
    search("looseness: probes for " + name, top, 24, top.size());
    search("looseness: exact for " + name, bounded, 0, top.size());
  }

  private static double score(List<Neighbor> near) {
    return Score.of(Squares.withoutSelf(Neighbor.squares(near)), K);
  }

  /** The first try builds the fringe, and the others split as each night does. */
  private String prepare() {
    Index view = node.index.without(_ -> new BitSet(), scheduler);
    long start = scheduler.cpuNanos();
    view.prepare(scheduler);
    return (scheduler.cpuNanos() - start) / 1_000_000 + " ms";
  }

  private List<Query> queries(int step, int count, IntUnaryOperator nodes) {
    List<Query> queries = new ArrayList<>();
    for (int i = 0, q = 0; i < count; i++, q += step) {
      double shrunk = Math.pow(nodes.applyAsInt(i), -2 / dimensions[q]);
      queries.add(new Query(node.isolated.get(q), squares[q] * shrunk));
    }
    Collections.shuffle(queries, new Random(1));
    return queries;
  }

  private String bound() {
    var home =
        new HomeBounds(
            question, node.index, node.newestDay(), proofs(), new Cutoff(), gate, scheduler);
    ShardLift order = ShardLift.newBuilder().setFloor(cutoff).setBeam(100_000).build();
    home.lift(
        order,
        (_, _, _) -> {
          throw new IllegalStateException("The order names no other node.");
        });
    return home.report(order).getLifted().getHanded() + " open";
  }

  private double search(String name, List<Query> queries, int cells, int batch) {
    SearchKind kind = SearchKind.newBuilder().setNeighbors(K).setCells(cells).build();
    var asks = queries.stream().map(query -> new ShardSearches.Ask(query, null)).toList();
    var searches = new ShardSearches(node.index, proofs(), gate, scheduler);
    return time(
        name + ", " + batch + " a batch",
        () ->
            Lists.partition(asks, batch).stream()
                    .flatMap(some -> searches.search(kind, some).stream())
                    .mapToLong(answer -> answer.squares().length)
                    .sum()
                + " found");
  }

  private void scan(String name, List<Query> queries) {
    time(
        name,
        () ->
            new Carousel(Generator.SCHEMA.scales(), scheduler)
                    .search(node.pieces, queries, K).stream().mapToLong(list -> list.length).sum()
                + " found");
  }

  /** Returns the median. The first try also pays for the compiler's slow code. */
  private double time(String name, Supplier<String> work) {
    if (!picked.matcher(name).find()) {
      return 0;
    }
    double[] seconds = new double[TRIES];
    String[] found = new String[TRIES];
    IntStream.range(0, TRIES)
        .forEach(
            i -> {
              long start = scheduler.cpuNanos();
              found[i] = work.get();
              seconds[i] = (scheduler.cpuNanos() - start) / 1e9;
            });
    double first = seconds[0];
    Arrays.sort(seconds);
    System.out.printf(
        "%-36s %6.2f s (least %.2f, first %.2f) %s%n",
        name, seconds[TRIES / 2], seconds[0], first, found[TRIES - 1]);
    return seconds[TRIES / 2];
  }
}
