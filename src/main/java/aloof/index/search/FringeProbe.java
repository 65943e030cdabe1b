package aloof.index.search;

import static aloof.kernel.BlockLayout.LANES;
import static aloof.kernel.Tables.FAR;
import static aloof.kernel.Tables.ROWS;

import aloof.index.build.Boxes;
import aloof.index.build.Shape;
import aloof.kernel.Kernel;
import aloof.kernel.Tables;
import java.util.Arrays;

/**
 * Probes a {@link Split}'s fringe: a query's nearest groups, and the nearest tiles in those. No
 * choice can make a bound wrong. For one thread.
 */
final class FringeProbe {
  /** What the radius counts in the tables. The middles of near tiles may be farther. */
  private static final int RADIUS = 128;

  // What it looks at, in place of each cell of a probe. The first cells count several times, since
  // a query's tables cost as much as they do.
  private static final int TILES_A_CELL = 5;
  private static final double GROUPS_A_CELL = 0.7;
  private static final double FIRST_CELLS = 12;
  private static final double FIRST_WEIGHT = 2.5;

  /** The bins rank rows only roughly, so it measures this many times k. */
  private static final int MEASURED = 2;

  private static final int FIRST_TILES = 16;

  /** A small part gets this share of the effort, since a new group's rows are all there. */
  private static final double LEAST_SHARE = 1 / 6.0;

  private final Split split;
  private final Queries queries;
  private final FringeQuery query;
  private final FringeScanner scanner;
  private final float[] gap;
  private final float[] sums = new float[LANES];
  private byte[] keys = {};
  private int[] groups = {};
  private int[] tiles = {};

  FringeProbe(Split split, Queries queries) {
    this.split = split;
    this.queries = queries;
    query = new FringeQuery(split, queries);
    scanner = new FringeScanner(split, queries);
    gap = split.core.layout.newRows(1);
  }

  /** The {@link Work} since this was last asked. */
  long takeWork() {
    long work = scanner.work;
    scanner.work = 0;
    return work;
  }

  /** For a tame query at this {@link #depth}. */
  void probe(int q, double depth, int cells, Nearest best) {
    double distance = Math.min(best.radius, promised(depth));
    query.start(q);
    query.scale(distance + split.fringe.error, RADIUS, false);
    scanner.work += Work.TABLES;
    double effort = cells + (FIRST_WEIGHT - 1) * Math.min(cells, FIRST_CELLS);
    for (Boxes part : split.parts) {
      double share = Math.clamp((double) part.rows / split.parts.getFirst().rows, LEAST_SHARE, 1);
      probe(part, effort * share, best);
    }
  }

  /** A query's own cell has rows about this near. */
  double promised(double depth) {
    return Math.hypot(depth, split.fringe.radius);
  }

  /** How far a query is from its own cell's center. */
  double depth(int q) {
    scanner.work += Work.DESCENT / 8;
    Shape shape = split.core.shape;
    int stride = shape.layout().stride();
    int cell = split.core.base().tree().cellOf(queries.rows, q * stride, sums);
    return Math.sqrt(
        Kernel.ACTIVE.center(
            stride, queries.rows, q * stride, shape.centers(), cell * stride, gap, 0));
  }

  private void probe(Boxes part, double cells, Nearest best) {
    int heads = Math.ceilDiv(part.groups(), ROWS);
    for (int h = 0; h < heads; h++) {
      rank(part, part.groups() + h, part.groups() - h * ROWS, false, h);
    }
    int wanted = (int) Math.min(part.groups(), 1 + GROUPS_A_CELL * cells);
    groups = groups.length < wanted ? new int[wanted] : groups;
    int chosen = pick(heads, query.limit(best.radius), wanted, groups);
    for (int g = 0; g < chosen; g++) {
      rank(part, groups[g], part.tileCount - groups[g] * ROWS, true, g);
    }
    wanted = (int) Math.min(part.tileCount, Math.ceil(TILES_A_CELL * cells));
    tiles = tiles.length < wanted ? new int[wanted] : tiles;
    // The best few shrink the radius, which lets the others be given up early.
    int first = wanted > 2 * FIRST_TILES ? FIRST_TILES : wanted;
    scanBest(part, chosen, first, best);
    if (first < wanted) {
      scanBest(part, chosen, wanted - first, best);
    }
  }

  private void scanBest(Boxes part, int heads, int wanted, Nearest best) {
    int chosen = pick(heads, FAR, wanted, tiles);
    for (int from = 0; from < chosen; from += ROWS) {
      scan(part, from, Math.min(ROWS, chosen - from), best);
    }
  }

  /** Writes a head's keys in a place. */
  private void rank(Boxes part, int head, int boxes, boolean middles, int place) {
    if (keys.length <= place * ROWS) {
      keys = Arrays.copyOf(keys, 2 * (place + 1) * ROWS);
    }
    Tables.ACTIVE.rank(query.tables, part.heads, part.head(head), middles, keys, place * ROWS);
    Arrays.fill(keys, place * ROWS + Math.min(ROWS, boxes), (place + 1) * ROWS, (byte) FAR);
    scanner.work += 4 * Work.HEAD;
  }

  /** Writes where the least keys of some heads are, if they are under a limit. Returns how many. */
  private int pick(int heads, int most, int wanted, int[] into) {
    int limit = limit(keys, heads * ROWS, wanted, most);
    int ties = limit == most ? 0 : wanted - Tables.ACTIVE.countUnder(keys, heads * ROWS, limit);
    int count = 0;
    for (int at = 0; at < heads * ROWS; at += ROWS) {
      long bits = Tables.ACTIVE.under(keys, at, ties > 0 ? limit + 1 : limit);
      for (; bits != 0; bits &= bits - 1) {
        int place = at + Long.numberOfTrailingZeros(bits);
        if ((keys[place] & FAR) < limit || ties-- > 0) {
          into[count++] = place;
        }
      }
    }
    return count;
  }

  /** The greatest limit, up to the most, that at most so many of the first sums are under. */
  private static int limit(byte[] sums, int count, int wanted, int most) {
    if (Tables.ACTIVE.countUnder(sums, count, most) <= wanted) {
      return most;
    }
    int limit = 0;
    for (int step = (FAR + 1) / 2; step > 0; step /= 2) {
      limit += Tables.ACTIVE.countUnder(sums, count, limit + step) <= wanted ? step : 0;
    }
    return limit;
  }

  private void scan(Boxes part, int from, int count, Nearest best) {
    for (int i = 0; i < count; i++) {
      int place = tiles[from + i];
      keys[place] = (byte) FAR;
      scanner.set(i, groups[place / ROWS] * ROWS + place % ROWS);
    }
    int most = query.limit(best.radius);
    long near = scanner.sum(query, part, FringeScanner.first(count), most);
    if (near != 0) {
      // The tiles that were given up have no sum under the most.
      int limit = limit(scanner.sums, count * ROWS, MEASURED * best.k, most);
      scanner.offer(query, part, near, Math.min(most, limit + 1), best);
      best.thin();
    }
  }
}
