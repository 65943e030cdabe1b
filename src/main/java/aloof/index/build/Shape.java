package aloof.index.build;

import aloof.kernel.BlockLayout;
import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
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

  private static Shape of(
      Frame frame, float[] centers, int[] branchStarts, double[] @Nullable [] anchors) {
    BlockLayout layout = frame.layout;
    int leaves = anchors.length - 1;
    double[] slack = new double[leaves + 1];
    for (int cell = 0; cell < leaves; cell++) {
      double length = layout.length(centers, cell);
      slack[cell] =
          anchors[cell] == null ? Margins.position(length) : Margins.precisePosition(length);
    }
    slack[leaves] = Double.POSITIVE_INFINITY;
    return new Shape(
        frame,
        Margins.of(layout.features()),
        centers,
        layout.columns(centers, leaves),
        new Branches(layout, branchStarts, centers),
        anchors,
        slack);
  }

  static Shape of(Frame frame, Node root, RowRefs pieces) {
    BlockLayout layout = frame.layout;
    List<Node> leaves = root.subtrees(1);
    float[] centers = layout.newRows(leaves.size() + 1);
    double[] @Nullable [] anchors = new double[leaves.size() + 1][];
    for (int cell = 0; cell < leaves.size(); cell++) {
      Node leaf = leaves.get(cell);
      System.arraycopy(leaf.center, 0, centers, cell * layout.stride(), layout.stride());
      if (leaf.spread > 0 && Margins.position(layout.length(centers, cell)) > leaf.spread / 256) {
        anchors[cell] = anchor(leaf.center, frame.precise(pieces.point(leaf.member, frame.scales)));
      }
    }
    return of(frame, centers, Node.firstLeaves(root.subtrees(Branches.MAX_LEAVES)), anchors);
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

  /** These leaves, followed by those of another shape in the same frame. */
  public Shape with(Shape more) {
    int stride = layout().stride();
    double[] @Nullable [] allAnchors = Arrays.copyOf(anchors, leaves() + more.cells());
    System.arraycopy(more.anchors, 0, allAnchors, leaves(), more.cells());
    return of(
        frame,
        Floats.concat(Arrays.copyOf(centers, leaves() * stride), more.centers),
        Ints.concat(
            branches.starts,
            Arrays.stream(more.branches.starts).skip(1).map(leaf -> leaves() + leaf).toArray()),
        allAnchors);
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

  /** How far a row's record may be from its decoded position. */
  public double error(int cell, int[] block, int row) {
    return error(cell, layout().coarseness(block, row));
  }

  void write(ArrayWriter out) {
    frame.write(out);
    out.floats(centers).ints(branches.starts).number(anchors.length);
    for (int cell = 0; cell < anchors.length; cell++) {
      if (anchors[cell] != null) {
        out.number(cell).doubles(anchors[cell]);
      }
    }
    out.number(-1);
  }

  static Shape read(ArrayReader in) {
    Frame frame = Frame.read(in);
    float[] centers = in.floats();
    int[] branchStarts = in.ints();
    double[] @Nullable [] anchors = new double[in.number()][];
    for (int cell = in.number(); cell >= 0; cell = in.number()) {
      anchors[cell] = in.doubles();
    }
    return of(frame, centers, branchStarts, anchors);
  }
}
