package aloof.index.build;

import static aloof.kernel.BlockLayout.LANES;

import java.util.ArrayList;
import java.util.List;

/**
 * Sends each row to one of a shape's cells through a few levels of nearest centers. It only decides
 * which records share a cell, so nothing here can make an answer wrong. Immutable.
 *
 * @param trunk leads to the boughs, the largest subtrees that are small enough
 * @param boughs each leads on to its cells
 * @param firstCells each bough's first cell
 */
public record Tree(Shape shape, Router trunk, List<Router> boughs, int[] firstCells) {
  /** A bough's tables, centers and waiting rows should fit a core's own cache together. */
  private static final int BOUGH_FLOATS = 512 * 40;

  static Tree of(Shape shape, Node root) {
    int most = Math.max(LANES, BOUGH_FLOATS / shape.layout().stride());
    List<Node> tops = root.subtrees(most);
    return new Tree(
        shape,
        Router.of(root, most),
        tops.stream().map(top -> Router.of(top, 1)).toList(),
        Node.firstLeaves(tops));
  }

  public void write(ArrayWriter out) {
    shape.write(out);
    trunk.write(out);
    boughs.forEach(bough -> bough.write(out));
    out.ints(firstCells);
  }

  public static Tree read(ArrayReader in) {
    Shape shape = Shape.read(in);
    Router trunk = Router.read(in);
    List<Router> boughs = new ArrayList<>();
    while (boughs.size() < trunk.ends()) {
      boughs.add(Router.read(in));
    }
    return new Tree(shape, trunk, boughs, in.ints());
  }
}
