package aloof.index;

import static aloof.kernel.Layout.WIDTH;

import aloof.kernel.Kernel;
import java.util.Arrays;
import java.util.List;

/** Looks for neighbors in each query's nearest cells only. It reads no stored value. */
final class Prober {
  /** A probe visits few cells, so it takes many queries to find some that share one. */
  private static final int BATCH_FLOATS = 16_384 * 40;

  private Prober() {}

  /** The most queries at once. Each also holds about 4k floats of neighbors. */
  static int batch(Index index, int k) {
    return BATCH_FLOATS / Math.max(index.layout.stride(), k / 2);
  }

  /** For each point, about the k nearest that it finds within its radius, in the frame's units. */
  static Witnesses[] probe(Index index, List<double[]> points, double[] radii, int k, int cells) {
    Queries queries = Queries.of(index, points);
    Nearest[] nearest = new Nearest[queries.count];
    Arrays.setAll(nearest, q -> new Nearest(index.layout, k, radii[q]));
    Tree tree = index.shape.tree();
    int stride = index.layout.stride();
    float[] squares = new float[Math.ceilDiv(tree.leaves, WIDTH) * WIDTH];
    // The nearest cell goes first, since it shrinks the radius most.
    Visits first = new Visits(tree.leaves);
    Visits rest = new Visits(tree.leaves);
    float limit = 1;
    for (int q = 0; q < queries.count; q++) {
      if (queries.errors[q] == Double.POSITIVE_INFINITY) {
        continue;
      }
      Kernel.ACTIVE.squares(stride, tree.columns, tree.leaves, queries.rows, q * stride, squares);
      Arrays.fill(squares, tree.leaves, squares.length, Float.POSITIVE_INFINITY);
      limit =
          cells >= tree.leaves
              ? Float.MAX_VALUE
              : Math.min(Float.MAX_VALUE, Threshold.find(squares, 0, squares.length, cells, limit));
      int best = -1;
      for (int at = 0; at < squares.length; at += WIDTH) {
        for (int bits = Kernel.ACTIVE.under(squares, at, limit); bits != 0; bits &= bits - 1) {
          int cell = at + Integer.numberOfTrailingZeros(bits);
          int farther = cell;
          if (best < 0 || squares[cell] < squares[best]) {
            farther = best;
            best = cell;
          }
          if (farther >= 0) {
            rest.add(farther, q);
          }
        }
      }
      first.add(best, q);
    }
    Scanner scanner = new Scanner(index, queries, nearest);
    first.scan(scanner);
    rest.scan(scanner);
    return Arrays.stream(nearest).map(Nearest::witnesses).toArray(Witnesses[]::new);
  }

  /** For each cell, a linked list of the queries that visit it. */
  private static final class Visits {
    private final int[] heads;
    private int[] links = new int[256];
    private int size = 2;

    Visits(int cells) {
      heads = new int[cells];
    }

    void add(int cell, int query) {
      if (size == links.length) {
        links = Arrays.copyOf(links, 2 * size);
      }
      links[size] = query;
      links[size + 1] = heads[cell];
      heads[cell] = size;
      size += 2;
    }

    void scan(Scanner scanner) {
      for (int cell = 0; cell < heads.length; cell++) {
        for (int at = heads[cell]; at != 0; at = links[at + 1]) {
          scanner.admit(cell, links[at]);
        }
        scanner.scanOutward(cell);
      }
    }
  }
}
