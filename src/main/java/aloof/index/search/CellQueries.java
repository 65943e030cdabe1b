package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Frame;
import aloof.index.build.Margins;
import aloof.index.build.Shape;
import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;

/** The queries that visit one cell, packed for the kernel. For one thread. */
final class CellQueries {
  int cell;
  int count;

  /** None of those that were {@linkplain #add added} reaches a row nearer the center than this. */
  double depth;

  // For each visitor: its number, its centered row once that is asked for, and its squared norm.
  final int[] numbers;
  final float[] centered;
  final float[] norms;

  /** Each visitor's {@link #range}. */
  final float[] ranges;

  /** Whether no record within a radius may be missed. Otherwise only upper bounds are wanted. */
  final boolean exact;

  /**
   * Each query's {@link #range} in a cell without an anchor. A {@link Nearest} changes with each
   * offer, so it mostly lies in another core's cache.
   */
  private final float[] allRanges;

  private final Shape shape;
  private final Queries queries;
  private final int stride;
  private final float[] gap;
  private final Nearest[] nearest;
  private final BlockLayout layout;
  private final float twoGammas;

  /** How many of the first visitors have their centered rows. */
  private int centeredCount;

  /** Other threads may share the {@code nearest} and {@code allRanges}. */
  CellQueries(
      Shape shape,
      Queries queries,
      Nearest[] nearest,
      float[] allRanges,
      int capacity,
      boolean exact) {
    this.shape = shape;
    this.queries = queries;
    this.nearest = nearest;
    this.allRanges = allRanges;
    this.exact = exact;
    layout = shape.layout();
    twoGammas = (float) (2 * shape.margins().gamma());
    stride = layout.stride();
    gap = layout.newRows(1);
    int room = Math.ceilDiv(capacity, WIDTH) * WIDTH;
    numbers = new int[room];
    centered = layout.newRows(room);
    norms = new float[room];
    ranges = new float[room];
  }

  void start(int cell) {
    this.cell = cell;
    count = 0;
    centeredCount = 0;
    depth = Double.POSITIVE_INFINITY;
  }

  /** Adds a query, unless it can't reach a row this near the center. */
  void add(int query, double reach) {
    numbers[count] = query;
    norms[count] = center(query, centered, count * stride);
    ranges[count] = allRanges[query];
    double own = Math.sqrt(norms[count]) * (1 - twoGammas) - ranges[count];
    if (own <= reach) {
      depth = own < depth ? own : depth;
      centeredCount = ++count;
    }
  }

  /** Takes the first {@link #numbers}, given the {@link Admission#squares} and the cell's place. */
  void take(int visitors, float[] squares, int at) {
    count = visitors;
    for (int v = 0; v < visitors; v++) {
      norms[v] = squares[numbers[v] * Kernel.CENTERS + at];
      ranges[v] = allRanges[numbers[v]];
    }
    for (int v = 0; isAnchored() && v < visitors; v++) {
      ranges[v] = range(numbers[v]);
    }
  }

  boolean isAnchored() {
    return shape.anchors()[cell] != null;
  }

  /** Writes a query as {@link Kernel#center} does, and returns its squared norm. */
  float center(int query, float[] into, int at) {
    double[] anchor = shape.anchors()[cell];
    if (anchor == null) {
      return Kernel.ACTIVE.center(
          stride, queries.rows, query * stride, shape.centers(), cell * stride, into, at);
    }
    Frame.offset(queries.points[query], anchor, gap);
    return Kernel.ACTIVE.center(
        stride, gap, 0, shape.centers(), shape.wildCell() * stride, into, at);
  }

  /** Makes sure that the first visitors are in {@link #centered}. */
  void centerFirst(int visitors) {
    for (; centeredCount < visitors; centeredCount++) {
      center(numbers[centeredCount], centered, centeredCount * stride);
    }
  }

  /** How far a query may be from its record, as this cell sees it. */
  private double error(int query) {
    return isAnchored() ? queries.pointErrors[query] : queries.errors[query];
  }

  /** At least a query's radius, plus its error if the search is exact. */
  float range(int query) {
    return range(nearest[query].radius, exact ? error(query) : 0);
  }

  static float range(double radius, double error) {
    return Margins.up(radius + error);
  }

  Nearest nearest(int v) {
    return nearest[numbers[v]];
  }

  /** Offers a row to a visitor's {@link #nearest}, whose lock the caller holds. */
  void offer(int v, Nearest best, Block block, int row, float square) {
    // (a + b)² ≤ 2 (a² + b²) spares a root.
    best.offer(
        block,
        row,
        square,
        twoGammas * (norms[v] + layout.norm(block.data, row)),
        (float) (error(numbers[v]) + shape.error(cell, block.data, row)));
  }

  /** The same in a probe, for the rows at some places of a stretch. */
  void offer(int v, Nearest best, Block[] blocks, int[] places, int rows, float[] squares, int at) {
    float norm = norms[v];
    float least = (float) (error(numbers[v]) + shape.error(cell, 0));
    float perScale = (float) shape.margins().perScale();
    for (int i = 0; i < rows; i++) {
      Block block = blocks[places[i] / WIDTH];
      int row = places[i] & (WIDTH - 1);
      float doubt = twoGammas * (norm + layout.norm(block.data, row));
      float error = least + perScale * layout.coarseness(block.data, row);
      best.add(block, row, Nearest.upper(squares[at + places[i]], doubt, error));
    }
  }

  /** Passes on a radius that offers have shrunk. The caller holds the lock. */
  void shrink(int v, Nearest best) {
    int query = numbers[v];
    float range = range(query);
    if (range < ranges[v]) {
      ranges[v] = range;
      allRanges[query] = range(best.radius, exact ? queries.errors[query] : 0);
    }
  }
}
