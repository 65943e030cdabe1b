package aloof.index.build;

import java.util.BitSet;

/**
 * Some records, encoded in the cells of a shape. Immutable.
 *
 * @param refs the records' references
 * @param firsts how many blocks come before each cell, then the number of all
 * @param sizes the rows in each block
 * @param reaches for each block: no record is farther than this from the cell's center
 * @param errors for each block: no record is farther than this from its decoded position
 */
public record Segment(
    Shape shape,
    BitSet refs,
    int[] firsts,
    int[] sizes,
    float[] reaches,
    float[] errors,
    Twins twins,
    Blocks blocks) {

  public int blockCount() {
    return sizes.length;
  }

  public long bytes() {
    return (long) blockCount() * shape.layout().blockBytes();
  }

  /** The same, with a copy of its blocks. */
  public Segment in(Blocks copy) {
    return new Segment(shape, refs, firsts, sizes, reaches, errors, twins, copy);
  }

  /** All but the shape and the blocks. */
  public void write(ArrayWriter out) {
    twins.write(
        out.longs(refs.toLongArray()).ints(firsts).ints(sizes).floats(reaches).floats(errors));
  }

  public static Segment read(ArrayReader in, Shape shape, Blocks blocks) {
    return new Segment(
        shape,
        BitSet.valueOf(in.longs()),
        in.ints(),
        in.ints(),
        in.floats(),
        in.floats(),
        Twins.read(in),
        blocks);
  }
}
