package aloof.index;

import aloof.kernel.Kernel;
import java.util.Arrays;
import java.util.List;

/**
 * Looks for neighbors only in the {@link Stretches} chosen for each query. It reads no stored
 * value.
 */
final class Prober {
  /** A probe visits few cells, so it takes many queries to find some that share one. */
  private static final int BATCH_FLOATS = 16_384 * 40;

  /** Deep probes are scanned in parts, so that their lists of visits stay a few megabytes. */
  private static final int MAX_VISITS = 1 << 19;

  private Prober() {}

  /**
   * The most queries at once on each of some threads. Each also holds about 4k floats of neighbors,
   * so many threads share the room of two.
   */
  static int batch(Index index, int k, int threads) {
    return BATCH_FLOATS / Math.max(index.layout.stride(), k / 2) / Math.clamp(threads / 2, 1, 8);
  }

  /** For each point, about the k nearest that it finds within its radius, in the frame's units. */
  static Witnesses[] probe(Index index, List<double[]> points, double[] radii, int k, int cells) {
    Queries queries = Queries.of(index, points);
    Nearest[] nearest = new Nearest[queries.count];
    Arrays.setAll(nearest, q -> new Nearest(index.layout, k, radii[q]));
    Stretches stretches = new Stretches(index);
    Scanner scanner = new Scanner(index, queries, nearest);
    // The nearest cell goes first, since it shrinks the radius most.
    Visits first = new Visits(stretches);
    Visits rest = new Visits(stretches);
    Stretches.Sink sink = (query, stretch, early) -> (early ? first : rest).add(stretch, query);
    for (int q = 0; q < queries.count; q += Kernel.GROUP) {
      stretches.choose(queries, q, cells, sink);
      if (q + Kernel.GROUP >= queries.count || rest.size >= MAX_VISITS) {
        first.scan(scanner);
        rest.scan(scanner);
      }
    }
    return Arrays.stream(nearest).map(Nearest::witnesses).toArray(Witnesses[]::new);
  }

  /** The queries that visit each stretch. */
  private static final class Visits {
    private final Stretches stretches;
    private int[] places = new int[256];
    private int[] queries = new int[256];
    private int size;

    Visits(Stretches stretches) {
      this.stretches = stretches;
    }

    void add(int stretch, int query) {
      if (size == places.length) {
        places = Arrays.copyOf(places, 2 * size);
        queries = Arrays.copyOf(queries, 2 * size);
      }
      places[size] = stretch;
      queries[size++] = query;
    }

    /** Sorts the visits by counting, makes them and forgets them. */
    void scan(Scanner scanner) {
      int[] ends = new int[stretches.count() + 1];
      for (int i = 0; i < size; i++) {
        ends[places[i] + 1]++;
      }
      for (int stretch = 1; stretch < ends.length; stretch++) {
        ends[stretch] += ends[stretch - 1];
      }
      int[] sorted = new int[size];
      for (int i = 0; i < size; i++) {
        sorted[ends[places[i]]++] = queries[i];
      }
      for (int stretch = 0, i = 0; i < size; stretch++) {
        if (i < ends[stretch]) {
          for (; i < ends[stretch]; i++) {
            scanner.admit(stretches.cell(stretch), sorted[i]);
          }
          scanner.probe(stretches.cell(stretch), stretches.from(stretch), stretches.to(stretch));
        }
      }
      size = 0;
    }
  }
}
