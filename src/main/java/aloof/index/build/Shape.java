package aloof.index.build;

import aloof.kernel.BlockLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where an index's cells lie. Immutable.
 *
 * @param centers a row for each leaf, then a row of zeros for the cell of wild records
 * @param columns the leaves' centers, column-major
 * @param anchors null for most cells. A tight cell far from the origin, such as the records that
 *     share a "missing" code of 999999999, would drown in float32 rounding, so its center is held
 *     in float64
 * @param slack for each cell, the error that even a record at its center has
 */
public record Shape(
    Frame frame,
    Margins margins,
    float[] centers,
    float[] columns,
    Branches branches,
    double[] @Nullable [] anchors,
    double[] slack) {

  static Shape of(Frame frame, Node root) {
    BlockLayout layout = frame.layout;
    List<Node> leaves = root.subtrees(1);
    float[] centers = layout.newRows(leaves.size() + 1);
    double[] @Nullable [] anchors = new double[leaves.size() + 1][];
    double[] slack = new double[leaves.size() + 1];
    for (int cell = 0; cell < leaves.size(); cell++) {
      Node leaf = leaves.get(cell);
      System.arraycopy(leaf.center(), 0, centers, cell * layout.stride(), layout.stride());
      anchors[cell] = leaf.anchor();
      double length = layout.length(centers, cell);
      slack[cell] =
          anchors[cell] == null ? Margins.position(length) : Margins.precisePosition(length);
    }
    slack[leaves.size()] = Double.POSITIVE_INFINITY;
    return new Shape(
        frame,
        Margins.of(layout.features()),
        centers,
        layout.columns(centers, leaves.size()),
        new Branches(layout, Node.firstLeaves(root.subtrees(Branches.MAX_LEAVES)), centers),
        anchors,
        slack);
  }

  /** How far a cell's true center may be from its float32 one. */
  public double centerError(int cell) {
    return anchors[cell] == null ? 0 : Margins.position(layout().length(centers, cell));
  }

  public BlockLayout layout() {
    return frame.layout;
  }

  /** All cells but the wild one. */
  public int leaves() {
    return slack.length - 1;
  }

  public int cells() {
    return slack.length;
  }

  /**
   * The cell of records too far out for float32. It bounds nothing, so they are always measured
   * exactly.
   */
  public int wildCell() {
    return leaves();
  }

  /** How far a record with this {@link BlockLayout#coarseness} may be from its decoded position. */
  public double error(int cell, float coarseness) {
    return margins.perScale() * coarseness + slack[cell];
  }

  /** How far from its center a record with at most this norm and coarseness may be. */
  public float reach(int cell, float norm, float coarseness) {
    return Margins.up(Math.sqrt(norm) * (1 + margins.gamma()) + error(cell, coarseness));
  }

  /** How far a row's record may be from its decoded position. */
  public double error(int cell, int[] block, int row) {
    return error(cell, layout().coarseness(block, row));
  }
}
