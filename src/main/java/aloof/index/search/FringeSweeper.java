package aloof.index.search;

import static aloof.kernel.Tables.FAR;
import static aloof.kernel.Tables.ROWS;

import aloof.index.build.Boxes;
import aloof.kernel.Tables;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes some exact searches through a {@link Split}'s fringe: groups' boxes, tiles' boxes, rows. A
 * few groups stay in the cache while all queries that reach them pass. For one thread.
 */
final class FringeSweeper {
  private static final int GROUPS = 4;

  /** Later stages rule out few tiles that the rows' first stage wouldn't. */
  private static final int BOX_STAGES = 2;

  private final Split split;
  private final Queries queries;
  private final Nearest[] nearest;
  private final FringeScanner scanner;
  private final List<FringeQuery> all = new ArrayList<>();

  /** For those queries: see {@link FringeQuery#limit}. 0 for one that wants nothing more. */
  private final int[] limits;

  FringeSweeper(Split split, Queries queries, Nearest[] nearest, int from, int to) {
    this.split = split;
    this.queries = queries;
    this.nearest = nearest;
    scanner = new FringeScanner(split, queries);
    limits = new int[to - from];
    FringeProbe probe = new FringeProbe(split, queries);
    for (int q = from; q < to; q++) {
      if (!queries.isWild(q)) {
        if (nearest[q].radius == Double.POSITIVE_INFINITY) {
          Nearest first = new Nearest(nearest[q].k, nearest[q].radius);
          probe.probe(q, probe.depth(q), Climber.probeCells(0, first.k), first);
          first.sort();
          nearest[q].radius = first.radius;
        }
        FringeQuery query = new FringeQuery(split, queries);
        query.start(q);
        limits[all.size()] = scale(query);
        all.add(query);
      }
    }
    scanner.work += (long) Work.TABLES * all.size() + probe.takeWork();
  }

  long work() {
    return scanner.work;
  }

  private double range(FringeQuery query) {
    return nearest[query.number].radius + queries.errors[query.number] + split.fringe.error;
  }

  private int scale(FringeQuery query) {
    double range = range(query);
    if (range < 0) {
      return 0;
    }
    query.scale(range, FAR - 2, true);
    return query.limit(range);
  }

  /** Sweeps {@code ROWS} groups, from a multiple of that. */
  void sweep(Boxes part, int first) {
    int head = part.head(part.groups() + first / ROWS);
    long present = FringeScanner.first(part.groups() - first);
    long[] reached = new long[all.size()];
    for (int i = 0; i < reached.length; i++) {
      Tables.Query tables = all.get(i).tables;
      reached[i] = Tables.ACTIVE.boxes(tables, tables.stages, part.heads, head, present, limits[i]);
    }
    scanner.work += (long) Work.HEAD * reached.length;
    for (long some = FringeScanner.first(GROUPS); (some & present) != 0; some <<= GROUPS) {
      for (int i = 0; i < reached.length; i++) {
        for (long bits = reached[i] & some; bits != 0; bits &= bits - 1) {
          scan(i, part, first + Long.numberOfTrailingZeros(bits));
        }
      }
    }
  }

  private void scan(int i, Boxes part, int group) {
    FringeQuery query = all.get(i);
    int first = group * ROWS;
    long near =
        Tables.ACTIVE.boxes(
            query.tables,
            Math.min(BOX_STAGES, query.tables.stages),
            part.heads,
            part.head(group),
            FringeScanner.first(part.tileCount - first),
            limits[i]);
    scanner.work += Work.HEAD;
    scanner.base = first;
    near = scanner.sum(query, part, near, limits[i]);
    if (near == 0) {
      return;
    }
    int limit = limits[i];
    for (; near != 0 && limit > 0; near &= near - 1) {
      scanner.offer(query, part, Long.lowestOneBit(near), limit, nearest[query.number]);
      limit = range(query) < 0 ? 0 : query.limit(range(query));
    }
    // Rounding takes up to one off each entry, so a low limit lets too much pass.
    limits[i] = limit < 3 * FAR / 4 ? scale(query) : limit;
  }
}
