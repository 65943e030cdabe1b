package aloof.index;

import aloof.kernel.Layout;
import aloof.task.Scheduler;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The part of an index that doesn't depend on which records it holds.
 *
 * @param slack for each cell, the error that even a record at its center has
 * @param trainedOn how many records the tree was grown for
 */
record Shape(
    double[] scales, Frame frame, Tree tree, Margins margins, double[] slack, int trainedOn) {
  private static final int FRAME_SAMPLE = 255;

  static Shape train(double[] scales, Pieces pieces, Scheduler scheduler) {
    int count = Math.min(FRAME_SAMPLE, pieces.size());
    Frame frame =
        new Frame(
            scales,
            IntStream.range(0, count)
                .mapToObj(i -> pieces.point((int) ((long) i * pieces.size() / count), scales))
                .toList());
    Tree tree = Trainer.train(frame, scales, pieces, scheduler);
    double[] slack = new double[tree.leaves + 1];
    Arrays.setAll(slack, cell -> Margins.position(frame.layout.length(tree.centers, cell)));
    slack[tree.leaves] = Double.POSITIVE_INFINITY;
    return new Shape(scales, frame, tree, Margins.of(scales.length), slack, pieces.size());
  }

  Layout layout() {
    return frame.layout;
  }

  int cells() {
    return tree.leaves + 1;
  }

  /**
   * The cell of records too far out for float32. It bounds nothing, so they are always measured
   * exactly.
   */
  int wildCell() {
    return tree.leaves;
  }

  /** How far a record with this scale may be from its decoded position. */
  double error(int cell, float scale) {
    return margins.perScale() * scale + slack[cell];
  }
}
