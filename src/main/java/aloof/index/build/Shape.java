package aloof.index.build;

import aloof.kernel.BlockLayout;
import aloof.task.Scheduler;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of an index that doesn't depend on which records it holds.
 *
 * @param anchors null for most cells. A tight cell far from the origin, such as the records that
 *     share a "missing" code of 999999999, would drown in float32 rounding, so its center is held
 *     in float64
 * @param slack for each cell, the error that even a record at its center has
 * @param trainedOn how many records the tree was grown for
 */
public record Shape(
    double[] scales,
    Frame frame,
    Tree tree,
    Margins margins,
    double[] @Nullable [] anchors,
    double[] slack,
    int trainedOn) {
  private static final int FRAME_SAMPLE = 255;

  public static Shape train(double[] scales, RowRefs pieces, Scheduler scheduler) {
    int count = Math.min(FRAME_SAMPLE, pieces.size());
    Frame frame =
        new Frame(
            scales,
            IntStream.range(0, count)
                .mapToObj(i -> pieces.point((int) ((long) i * pieces.size() / count), scales))
                .toList());
    Tree tree = Trainer.train(frame, scales, pieces, scheduler);
    double[] slack = new double[tree.leaves + 1];
    double[] @Nullable [] anchors = new double[tree.leaves + 1][];
    for (int cell = 0; cell < tree.leaves; cell++) {
      Tree.Node leaf = tree.leafNodes.get(cell);
      double length = frame.layout.length(tree.centers, cell);
      boolean tight = leaf.spread > 0 && Margins.position(length) > leaf.spread / 256;
      anchors[cell] =
          tight ? anchor(leaf.center, frame.precise(pieces.point(leaf.member, scales))) : null;
      slack[cell] = tight ? Margins.precisePosition(length) : Margins.position(length);
    }
    slack[tree.leaves] = Double.POSITIVE_INFINITY;
    return new Shape(scales, frame, tree, Margins.of(scales.length), anchors, slack, pieces.size());
  }

  /**
   * The center, with a member's own value wherever that rounds to it. So it rounds to the center
   * too.
   */
  private static double[] anchor(float[] center, double[] member) {
    return IntStream.range(0, member.length)
        .mapToDouble(f -> (float) member[f] == center[f] ? member[f] : center[f])
        .toArray();
  }

  /** How far a cell's true center may be from its float32 one. */
  public double centerError(int cell) {
    return anchors[cell] == null ? 0 : Margins.position(layout().length(tree.centers, cell));
  }

  public BlockLayout layout() {
    return frame.layout;
  }

  public int cells() {
    return tree.leaves + 1;
  }

  /**
   * The cell of records too far out for float32. It bounds nothing, so they are always measured
   * exactly.
   */
  public int wildCell() {
    return tree.leaves;
  }

  /** How far a record with this {@link BlockLayout#coarseness} may be from its decoded position. */
  public double error(int cell, float coarseness) {
    return margins.perScale() * coarseness + slack[cell];
  }

  /** How far a row's record may be from its decoded position. */
  public double error(int cell, Block block, int row) {
    return error(cell, layout().coarseness(block.data(), row));
  }
}
