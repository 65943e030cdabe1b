package aloof.index.build;

import static aloof.kernel.BlockLayout.LANES;

import java.util.List;

/**
 * Sends each row to one of a shape's cells through a few levels of nearest centers. It only decides
 * which records share a cell, so nothing here can make an answer wrong. Immutable.
 *
 * @param trunk leads to the boughs, the largest subtrees that are small enough
 * @param boughs each leads on to its cells
 * @param firstCells each bough's first cell
 */
public record Tree(Shape shape, Node root, Router trunk, List<Router> boughs, int[] firstCells) {
  /** A bough's tables, centers and waiting rows should fit a core's own cache together. */
  private static final int BOUGH_FLOATS = 512 * 40;

  static Tree of(Frame frame, Node root) {
    Shape shape = Shape.of(frame, root);
    int most = Math.max(LANES, BOUGH_FLOATS / shape.layout().stride());
    List<Node> tops = root.subtrees(most);
    return new Tree(
        shape,
        root,
        Router.of(root, most),
        tops.stream().map(top -> Router.of(top, 1)).toList(),
        Node.firstLeaves(tops));
  }

  /** The cell to which a row goes. {@code sums} is room for a vector. */
  public int cellOf(float[] rows, int row, float[] sums) {
    int stride = shape.layout().stride();
    int bough = trunk.end(stride, rows, row, sums);
    return firstCells[bough] + boughs.get(bough).end(stride, rows, row, sums);
  }

  public void write(ArrayWriter out) {
    shape.frame().write(out);
    root.write(out);
  }

  public static Tree read(ArrayReader in) {
    return of(Frame.read(in), Node.read(in));
  }
}
