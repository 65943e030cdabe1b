package aloof.index.build;

import static aloof.kernel.BlockLayout.LANES;

import java.util.Arrays;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the cells to which a {@link Tree} sends the rows right beside a point: the point's own, and
 * then those behind the nearest planes on its way. The cells with the nearest centers would miss a
 * tenth of such rows, since the upper forks decide first. For one thread.
 */
public final class Detours {
  /**
   * @param cost the squared distances to the planes that were crossed, added up
   * @param bough -1 in the trunk
   */
  private record Path(float cost, int bough, int link) implements Comparable<Path> {
    @Override
    public int compareTo(Path other) {
      return Float.compare(cost, other.cost);
    }
  }

  private final Tree tree;
  private final int stride;
  private final Queue<Path> open = new PriorityQueue<>();
  private final float[] sums = new float[LANES];
  private final Widths known;

  /** For a fork's child, its squared distances from the others, which all queries can share. */
  public static final class Widths {
    private final Map<Long, float[]> byChild = new ConcurrentHashMap<>();
  }

  public Detours(Tree tree, Widths known) {
    this.known = known;
    this.tree = tree;
    stride = tree.shape().layout().stride();
  }

  /** Up to this many cells, nearest first, whose planes are within a squared distance of a row. */
  public int[] cells(float[] rows, int row, int most, float limit) {
    int[] cells = new int[most];
    int count = 0;
    open.clear();
    open.add(new Path(0, -1, tree.trunk().root()));
    while (count < most && !open.isEmpty()) {
      Path path = open.remove();
      int bough = path.bough;
      int link = path.link;
      if (bough < 0) {
        bough = descend(tree.trunk(), path, link, -1, rows, row, limit);
        link = tree.boughs().get(bough).root();
      }
      cells[count++] =
          tree.firstCells()[bough]
              + descend(tree.boughs().get(bough), path, link, bough, rows, row, limit);
    }
    return Arrays.copyOf(cells, count);
  }

  /** Returns the end that a row reaches from a link, and notes the ways that it passes. */
  private int descend(
      Router router, Path path, int from, int bough, float[] rows, int row, float limit) {
    int link = from;
    while (link >= 0) {
      int fan = router.forks()[link + 1];
      int table = router.forks()[link];
      int best = router.nearest(link, stride, rows, row, sums);
      float[] widths =
          known.byChild.computeIfAbsent(
              (((long) link + best) << 24) + bough, _ -> widths(router.tables(), table, fan, best));
      for (int lane = 0; lane < fan; lane++) {
        float gap = sums[lane] - sums[best];
        float cost = path.cost + gap * gap / widths[lane];
        if (lane != best && cost <= limit) {
          open.add(new Path(cost, bough, router.forks()[link + 2 + lane]));
        }
      }
      link = router.forks()[link + 2 + best];
    }
    return ~link;
  }

  private float[] widths(float[] tables, int table, int fan, int best) {
    float[] widths = new float[LANES];
    for (int f = 0, at = table + LANES; f < stride; f++, at += fan) {
      float own = tables[at + best];
      for (int lane = 0; lane < LANES; lane++) {
        widths[lane] += (tables[at + lane] - own) * (tables[at + lane] - own);
      }
    }
    return widths;
  }
}
