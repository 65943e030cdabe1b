package aloof.index.search;

import aloof.index.search.Search.Neighbor;
import aloof.index.search.Search.Query;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One batch of searches for points that are likely to be asked about again. Each leaves the records
 * that it found in the {@link NeighborCache}, without their distances, and a later search measures
 * only those and the records that have arrived since. Every distance in an answer is computed
 * afresh.
 */
public final class CachedSearch {
  /** A first exact search looks this much farther, so that a later radius may be a little wider. */
  public static final double SPARE_SQUARE = 1.03;

  private final Index index;
  private final Scheduler scheduler;
  private final Search search;
  private final List<Query> queries;
  private final int k;
  private final List<NeighborCache.Point> keys;

  /** All that is known for each query, nearest first. */
  private final List<List<Neighbor>> near;

  /** For each query, no live record that {@link #near} lacks has a smaller square than this. */
  private final double[] edges;

  public CachedSearch(Index index, List<Query> queries, int k, Scheduler scheduler) {
    this.index = index;
    this.scheduler = scheduler;
    this.queries = queries;
    this.k = k;
    search = new Search(index, scheduler);
    keys =
        queries.stream()
            .map(query -> new NeighborCache.Point(query.point(), query.salt()))
            .toList();
    near = new ArrayList<>(Collections.nCopies(queries.size(), List.of()));
    edges = new double[queries.size()];
    Arrays.fill(edges, -1);
  }

  /** For each query, up to k near records within its radius, nearest first. */
  public List<List<Neighbor>> probe(int cells) {
    Witnesses[] found = new Witnesses[queries.size()];
    for (int q = 0; q < found.length; q++) {
      NeighborCache.Entry known = index.memory.recall(keys.get(q), k, cells, index.live);
      if (known != null) {
        found[q] = known.witnesses();
      }
    }
    List<Integer> open = all().filter(q -> found[q] == null).boxed().toList();
    Witnesses[] fresh = search.witnesses(Lists.transform(open, queries::get), k, cells, false);
    for (int i = 0; i < fresh.length; i++) {
      found[open.get(i)] = fresh[i];
    }
    each(found.length, q -> take(q, found[q], List.of()));
    open.forEach(q -> keep(q, cells));
    return answers();
  }

  /** For each query, exactly its k nearest records within its radius, nearest first. */
  public List<List<Neighbor>> exact() {
    List<NeighborCache.@Nullable Entry> known = new ArrayList<>();
    List<BitSet> seens = new ArrayList<>();
    IdentityHashMap<BitSet, List<Integer>> bySeen = new IdentityHashMap<>();
    for (int q = 0; q < queries.size(); q++) {
      NeighborCache.Entry entry = index.memory.get(keys.get(q));
      known.add(entry);
      if (entry != null && entry.proof() != null && entry.wanted() >= k) {
        edges[q] = entry.proof().edge();
        if (bySeen.putIfAbsent(entry.proof().seen(), new ArrayList<>()) == null) {
          seens.add(entry.proof().seen());
        }
        Objects.requireNonNull(bySeen.get(entry.proof().seen())).add(q);
      }
    }
    for (BitSet seen : seens) {
      complete(
          index.beyond(seen, scheduler),
          Objects.requireNonNull(bySeen.get(seen)),
          q -> Objects.requireNonNull(known.get(q)).witnesses().among(index.live));
    }
    List<Integer> open = all().filter(q -> !answered(q)).boxed().toList();
    open.forEach(q -> edges[q] = Math.nextUp(queries.get(q).square() * SPARE_SQUARE));
    complete(index, open, _ -> Witnesses.NONE);
    return answers();
  }

  /** Searches the records that some queries' witnesses may lack, as far as their edges. */
  private void complete(Index unseen, List<Integer> group, IntFunction<Witnesses> witnesses) {
    int most = NeighborCache.withSpare(k);
    List<List<Neighbor>> found =
        new Search(unseen, scheduler)
            .exact(
                group.stream().map(q -> new Query(queries.get(q).point(), edges[q])).toList(),
                most);
    each(
        group.size(),
        i -> {
          int q = group.get(i);
          take(q, witnesses.apply(q), found.get(i));
          // A full list has left out only records that are no nearer than its last.
          edges[q] = found.get(i).size() == most ? found.get(i).getLast().square() : edges[q];
          keep(q, NeighborCache.ALL_CELLS);
        });
  }

  /**
   * Whether no further record can change the answer: it would be beyond the radius, or no nearer
   * than the k-th.
   */
  private boolean answered(int q) {
    return queries.get(q).square() < edges[q]
        || (near.get(q).size() >= k && near.get(q).get(k - 1).square() <= edges[q]);
  }

  /** Measures some witnesses from their stored values, and adds the others that are new. */
  private void take(int q, Witnesses witnesses, List<Neighbor> others) {
    int[] refs = witnesses.refs();
    Arrays.sort(refs);
    List<Neighbor> all = index.measure(refs, queries.get(q).point());
    for (Neighbor other : others) {
      if (Arrays.binarySearch(refs, other.ref()) < 0) {
        all.add(other);
      }
    }
    all.sort(Neighbor.NEAREST_FIRST);
    near.set(q, all);
  }

  /** Leaving a record out draws in the edge. */
  private void keep(int q, int cells) {
    List<Neighbor> all = near.get(q);
    int count = Math.min(all.size(), NeighborCache.withSpare(k));
    double edge = count < all.size() ? Math.min(edges[q], all.get(count).square()) : edges[q];
    index.memory.put(
        keys.get(q),
        new NeighborCache.Entry(
            Witnesses.unmeasured(all.subList(0, count)),
            k,
            cells,
            edge < 0 ? null : new NeighborCache.Proof(index.live, edge)));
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
