package aloof.index.search;

import aloof.index.search.Search.Neighbor;
import aloof.index.search.Search.Query;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Times the searches of a {@link ProfiledNode} by one thread's CPU, best of several tries.
 * Arguments: a folder, a workload, the node's records and, optionally, a pattern that picks lines.
 * Each line ends with the sum of all distances found, which shows what a change does to the
 * answers.
 */
public final class SearchProfile {
  private static final int K = 51;

  private final Scheduler scheduler = new ThreadScheduler(1);
  private final ProfiledNode node;
  private final Search search;
  private final Pattern picked;

  private SearchProfile(ProfiledNode node, Pattern picked) {
    this.node = node;
    this.picked = picked;
    search = new Search(node.index, scheduler);
  }

  public static void main(String[] args) throws IOException {
    var node = new ProfiledNode(Path.of(args[0]), args[1], Integer.parseInt(args[2]));
    new SearchProfile(node, Pattern.compile(args.length > 3 ? args[3] : "")).run();
  }

  /** The full list's candidates are the most isolated records, and the day's far less so. */
  private void run() {
    List<Query> full = unbounded(0, 1024);
    List<Query> day = unbounded(node.isolated.size() - 1536, 1536);
    Search parallel = new Search(node.index, new ThreadScheduler());
    var near = parallel.exact(day, K);
    List<Query> pooled = within(day, near, 0, 0.9);
    List<Query> home = within(day, near, 3, 1);
    exact("day's, pooled", pooled, 1536, 512, 100, 1);
    exact("day's, at home", home, 512, 100);
    exact("day's, lone node", within(day, near, K - 1, 1.1), 512);
    exact("day's, no radius", day, 100);
    exact("full list's", within(full, parallel.exact(full, 4), 3, 1), 512, 100);
    for (int cells : new int[] {2, 8, 32}) {
      var how = new Search.Probe(cells, false);
      for (int batch : new int[] {20, 2000}) {
        time(
            "probe of " + cells,
            unbounded(10_000, 2000),
            batch,
            some -> squares(search.near(some, K, how)));
      }
    }
    time(
        "near, 8 cells",
        home,
        100,
        some -> squares(search.near(some, K, new Search.Probe(8, true))));
    Selection newest = node.newestDay();
    double radius = Math.sqrt(Quantiles.median().compute(Lists.transform(pooled, Query::square)));
    time(
        "day's climb, in all", day.subList(0, 1), 1, _ -> List.of(climb(newest, (K - 1) * radius)));
  }

  /** Returns a 1 for each record that the node can't settle. */
  private double[] climb(Selection selection, double cutoff) {
    var covers = new Covers(node.index, K - 1, (_, _) -> {});
    var climber = new Climber(selection, covers, K - 1, Climber.Plan.EVERY_PROBE, scheduler);
    int open = 0;
    while (climber.rest() >= cutoff) {
      open += climber.climb(cutoff, cutoff, 256).length;
    }
    return DoubleStream.generate(() -> 1).limit(open).toArray();
  }

  private List<Query> unbounded(int from, int count) {
    List<double[]> points = new ArrayList<>(node.isolated.subList(from, from + count));
    Collections.shuffle(points, new Random(1));
    return points.stream().map(point -> new Query(point, Double.POSITIVE_INFINITY)).toList();
  }

  /** With a multiple of the squared distance to one of each query's neighbors. */
  private static List<Query> within(
      List<Query> queries, List<List<Neighbor>> near, int neighbor, double factor) {
    return IntStream.range(0, queries.size())
        .mapToObj(
            q -> new Query(queries.get(q).point(), factor * near.get(q).get(neighbor).square()))
        .toList();
  }

  private void exact(String name, List<Query> queries, int... batches) {
    for (int batch : batches) {
      time(
          "exact, " + name,
          queries.subList(0, batch == 1 ? 30 : Math.max(batch, 300)),
          batch,
          some -> squares(search.exact(some, K)));
    }
  }

  private static List<double[]> squares(List<List<Neighbor>> found) {
    return Lists.transform(found, Neighbor::squares);
  }

  private void time(
      String kind, List<Query> queries, int batch, Function<List<Query>, List<double[]>> call) {
    String name = kind + ", " + batch + " a call";
    if (!picked.matcher(name).find()) {
      return;
    }
    long best = Long.MAX_VALUE;
    long end = scheduler.cpuNanos() + Long.getLong("millis", 500) * 1_000_000;
    List<double[]> found = new ArrayList<>();
    long work = 0;
    for (int tries = 0; tries < 3 || scheduler.cpuNanos() < end; tries++) {
      found.clear();
      work = search.work();
      long start = scheduler.cpuNanos();
      Lists.partition(queries, batch).forEach(some -> found.addAll(call.apply(some)));
      best = Math.min(best, scheduler.cpuNanos() - start);
    }
    System.out.printf(
        "%-40s %8.1f us a query, %.1f work a ns (%.2f)%n",
        name,
        best / 1e3 / queries.size(),
        (double) (search.work() - work) / best,
        found.stream().flatMapToDouble(Arrays::stream).map(Math::sqrt).sum());
  }
}
