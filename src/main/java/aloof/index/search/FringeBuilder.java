package aloof.index.search;

import aloof.index.build.Boxes;
import aloof.index.build.Fringe;
import aloof.index.build.Grid;
import aloof.index.build.Margins;
import aloof.index.build.Segment;
import aloof.index.build.Shape;
import aloof.task.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Builds an index's {@link Fringe}. */
final class FringeBuilder {
  /** Its share of all rows. */
  private static final double SHARE = 0.1;

  /** The share of the heap that it may take. More would push a full node's index out of memory. */
  private static final double HEAP_SHARE = 0.06;

  /**
   * The share of its rows that it takes from the stored values, the coarsest. Each costs a read.
   */
  private static final double COARSE = 0.02;

  private static final int SAMPLE = 8192;

  private FringeBuilder() {}

  /** As many rows as a fringe of this index can hold. */
  static int room(Index index) {
    double bytes = Math.min(Runtime.getRuntime().maxMemory() * HEAP_SHARE, Integer.MAX_VALUE);
    return (int) (bytes / Boxes.rowBytes(index.layout));
  }

  /** Without the fresh rows, whose merges would end it each night. Empty if there are no others. */
  static Optional<Fringe> build(Index index, Scheduler scheduler) {
    int room = room(index);
    float radius = radius(index, Math.min(SHARE, 0.9 * room / index.records()));
    Outskirts outskirts = new Outskirts(index, radius, room);
    int[] slots = outskirts.take(block -> !index.cells.isFresh(block), scheduler);
    if (slots.length == 0) {
      return Optional.empty();
    }
    int[] sample = new int[Math.min(SAMPLE, slots.length)];
    Arrays.setAll(sample, i -> slots[(int) ((long) i * slots.length / sample.length)]);
    var some = new Slots(index, sample, Double.POSITIVE_INFINITY);
    Grid grid = grid(some, radius);
    float error = Margins.up(coarsest(some) + 2 * Outskirts.ROUNDING * radius);
    Boxes boxes = new Boxes(index.shape, grid, Slots.of(index, slots, radius, error), scheduler);
    return Optional.of(new Fringe(radius, error, grid, boxes, loans(index, outskirts)));
  }

  private static List<Map.Entry<Segment, Fringe.Loan>> loans(Index index, Outskirts outskirts) {
    Cells cells = index.cells;
    List<Segment> segments = index.base().segments();
    Fringe.Loan[] loans = new Fringe.Loan[segments.size()];
    for (int b = 0; b < cells.blockCount(); b++) {
      if (outskirts.taken[b] != 0) {
        int s = cells.segmentOf(b);
        if (loans[s] == null) {
          int blocks = segments.get(s).blockCount();
          loans[s] = new Fringe.Loan(new int[blocks], new int[blocks], new float[blocks]);
        }
        loans[s].taken()[cells.number(b)] = outskirts.taken[b];
        loans[s].left()[cells.number(b)] = cells.live(b) & ~outskirts.taken[b];
        loans[s].reaches()[cells.number(b)] = outskirts.reaches[b];
      }
    }
    return IntStream.range(0, loans.length)
        .filter(s -> loans[s] != null)
        .mapToObj(s -> Map.entry(segments.get(s), loans[s]))
        .toList();
  }

  /** About this share of the rows lie farther from their centers. */
  private static float radius(Index index, double share) {
    Cells cells = index.cells;
    Block block = new Block(index.layout);
    int blocks = cells.first(index.shape.wildCell());
    int count = Math.min(SAMPLE / 2, blocks);
    DoubleStream.Builder norms = DoubleStream.builder().add(0);
    for (int i = 0; i < count; i++) {
      cells.load((int) ((long) i * blocks / count), block);
      for (int bits = block.live; bits != 0; bits &= bits - 1) {
        norms.add(index.layout.norm(block.data, Integer.numberOfTrailingZeros(bits)));
      }
    }
    return (float) (Math.sqrt(exceeded(norms.build().toArray(), share)) + Margins.TINY);
  }

  private static double exceeded(double[] values, double share) {
    Arrays.sort(values);
    return values[values.length - 1 - (int) (share * values.length)];
  }

  private static double coarsest(Slots sample) {
    Shape shape = sample.index().shape;
    double[] errors = new double[sample.count()];
    sample.blocks(
        0, errors.length, (i, cell, block, row) -> errors[i] = shape.error(cell, block, row));
    return exceeded(errors, COARSE);
  }

  private static Grid grid(Slots sample, float radius) {
    float[][] columns = new float[sample.index().layout.features()][sample.count()];
    sample.positions(
        0,
        sample.count(),
        (i, values, _) -> {
          for (int f = 0; f < values.length; f++) {
            columns[f][i] = values[f];
          }
        });
    return new Grid(columns, radius);
  }
}
