package aloof.index.search;

import aloof.index.search.Search.Neighbor;
import aloof.index.search.Search.Query;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One batch of searches for points that are likely to be asked about again. Each leaves a {@link
 * Ball}, and a later search measures only the ball's records and those that have arrived since.
 * Every distance in an answer is computed afresh.
 */
public final class Revisits {
  /** A first exact search looks this much farther, so that a later radius may be a little wider. */
  public static final double SPARE_SQUARE = 1.03;

  private static final Ball EMPTY = Ball.of(List.of(), 0, 0, 0, 0);

  private final Index index;
  private final Scheduler scheduler;
  private final Search search;
  private final List<Query> queries;
  private final int k;
  private final List<NeighborCache.Point> keys;
  private final List<Ball> balls = new ArrayList<>();

  /** All that is known for each query, nearest first. */
  private final List<List<Neighbor>> near;

  public Revisits(Index index, List<Query> queries, int k, Scheduler scheduler) {
    this.index = index;
    this.scheduler = scheduler;
    this.queries = queries;
    this.k = k;
    search = new Search(index, scheduler);
    keys =
        queries.stream()
            .map(query -> new NeighborCache.Point(query.point(), query.salt()))
            .toList();
    for (NeighborCache.Point key : keys) {
      Ball ball = index.memory.balls.get(key);
      balls.add(ball == null || ball.wanted() < k ? EMPTY : ball);
    }
    near = new ArrayList<>(Collections.nCopies(queries.size(), List.of()));
  }

  /** For each query, up to k near records within its radius, nearest first. */
  public List<List<Neighbor>> probe(int cells) {
    List<Integer> open = all().filter(q -> balls.get(q).cells() < cells).boxed().toList();
    List<Integer> known = all().filter(q -> balls.get(q).cells() >= cells).boxed().toList();
    Witnesses[] found = search.witnesses(Lists.transform(open, queries::get), k, cells);
    each(
        open.size(),
        i -> {
          int q = open.get(i);
          take(q, found[i].neighbors(index, queries.get(q).point()));
          keep(q, 0, cells);
        });
    each(known.size(), i -> take(known.get(i), List.of()));
    return answers();
  }

  /** For each query, exactly its k nearest records within its radius, nearest first. */
  public List<List<Neighbor>> exact() {
    Map<Integer, List<Integer>> bySeen = new TreeMap<>();
    all()
        .filter(q -> balls.get(q).cells() == Ball.ALL_CELLS)
        .forEach(q -> bySeen.computeIfAbsent(balls.get(q).seen(), _ -> new ArrayList<>()).add(q));
    bySeen.forEach(
        (seen, group) ->
            complete(index.from(seen), group, Lists.transform(group, q -> balls.get(q).edge())));
    List<Integer> open = all().filter(q -> !answered(q)).boxed().toList();
    complete(
        index,
        open,
        Lists.transform(open, q -> Math.nextUp(queries.get(q).square() * SPARE_SQUARE)));
    return answers();
  }

  /** Searches the records that some balls may lack, as far as the edges that they are to have. */
  private void complete(Index unseen, List<Integer> group, List<Double> edges) {
    int most = NeighborCache.withSpare(k);
    List<List<Neighbor>> found =
        new Search(unseen, scheduler)
            .exact(
                IntStream.range(0, group.size())
                    .mapToObj(i -> new Query(queries.get(group.get(i)).point(), edges.get(i)))
                    .toList(),
                most);
    each(
        group.size(),
        i -> {
          List<Neighbor> fresh = found.get(i);
          take(group.get(i), fresh);
          // A full list has left out only records that are no nearer than its last.
          keep(
              group.get(i),
              fresh.size() == most ? fresh.getLast().square() : edges.get(i),
              Ball.ALL_CELLS);
        });
  }

  /**
   * Whether no record outside the ball can change the answer: it would be beyond the radius, or no
   * nearer than the k-th.
   */
  private boolean answered(int q) {
    Ball ball = balls.get(q);
    return ball.cells() == Ball.ALL_CELLS
        && (queries.get(q).square() < ball.edge()
            || (near.get(q).size() >= k && near.get(q).get(k - 1).square() <= ball.edge()));
  }

  private void take(int q, List<Neighbor> found) {
    near.set(q, balls.get(q).measure(index, queries.get(q).point(), found));
  }

  private void keep(int q, double edge, int cells) {
    balls.set(q, Ball.of(near.get(q), edge, index.pieces.size(), k, cells));
    index.memory.balls.put(keys.get(q), balls.get(q));
  }

  private List<List<Neighbor>> answers() {
    for (int q = 0; q < queries.size(); q++) {
      int count = Math.min(k, near.get(q).size());
      while (count > 0 && near.get(q).get(count - 1).square() > queries.get(q).square()) {
        count--;
      }
      near.set(q, near.get(q).subList(0, count));
    }
    return near;
  }

  private IntStream all() {
    return IntStream.range(0, queries.size());
  }

  private void each(int count, IntConsumer task) {
    search.inBatches(count, (from, to) -> IntStream.range(from, to).forEach(task));
  }
}
