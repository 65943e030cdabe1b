package aloof.index;

import aloof.kernel.Layout;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.task.Scheduler;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Some partitions' records at one snapshot, clustered into cells and held at a byte a feature. It
 * is derived: it holds no bound on a score, and exact distances come from the stored values. Only
 * its {@link Memory} changes.
 */
public final class Index {
  /** The records that a cell aims to hold. */
  public static final int CELL_RECORDS = Trainer.CELL_RECORDS;

  /** Rebuild when the blocks take this many times the room of a fresh build. */
  private static final double MAX_GROWTH = 1.5;

  final Shape shape;
  final Layout layout;
  final Pieces pieces;
  final Memory memory;

  /** Each cell's live blocks, from the outermost in. */
  final Block[][] cells;

  /** The same with the dead records, from which any other snapshot's index is made. */
  private final Block[][] stored;

  /** How many live blocks come before each cell. */
  private final int[] firstBlocks;

  private final int[] cellOfBlock;
  private final long builtBlocks;
  private final long records;

  private Index(
      Shape shape,
      Pieces pieces,
      Block[][] stored,
      long builtBlocks,
      Memory inherited,
      List<LiveRows> snapshot) {
    this.shape = shape;
    this.layout = shape.layout();
    this.pieces = pieces;
    this.stored = stored;
    this.builtBlocks = builtBlocks;
    records = snapshot.stream().mapToLong(LiveRows::count).sum();
    BitSet dead = pieces.dead(snapshot);
    memory = inherited.without(dead);
    cells =
        dead.isEmpty()
            ? stored
            : Arrays.stream(stored).map(cell -> without(cell, dead)).toArray(Block[][]::new);
    firstBlocks = new int[cells.length + 1];
    cellOfBlock = new int[(int) blocks(cells)];
    for (int cell = 0; cell < cells.length; cell++) {
      firstBlocks[cell + 1] = firstBlocks[cell] + cells[cell].length;
      Arrays.fill(cellOfBlock, firstBlocks[cell], firstBlocks[cell + 1], cell);
    }
  }

  private Block[] without(Block[] cell, BitSet dead) {
    return Arrays.stream(cell)
        .map(block -> block.without(layout, dead))
        .filter(block -> block.live() != 0)
        .toArray(Block[]::new);
  }

  public static Index build(double[] scales, List<LiveRows> snapshot, Scheduler scheduler) {
    Pieces pieces = Pieces.NONE.at(snapshot);
    Shape shape = Shape.train(scales, pieces, scheduler);
    Block[][] cells =
        join(new Block[shape.cells()][0], Encoder.encode(shape, pieces, 0, scheduler));
    return new Index(shape, pieces, cells, blocks(cells), new Memory(), snapshot);
  }

  /**
   * The index of another snapshot, earlier or later, which reads only the pieces that this one
   * lacks. Empty if so much has changed that a fresh build serves better.
   */
  public Optional<Index> moveTo(List<LiveRows> snapshot, Scheduler scheduler) {
    Pieces moved = pieces.at(snapshot);
    if (moved.size() > MAX_GROWTH * Math.min(shape.trainedOn(), moved.held())) {
      return Optional.empty();
    }
    Block[][] grown = join(stored, Encoder.encode(shape, moved, pieces.size(), scheduler));
    for (int cell = 0; cell < grown.length; cell++) {
      // New records that lie outside all cells pile up in one, which then bounds nothing.
      if (grown[cell].length > 2 * stored[cell].length + 4 * Trainer.CELL_RECORDS / Layout.WIDTH) {
        return Optional.empty();
      }
    }
    return blocks(grown) > MAX_GROWTH * builtBlocks + 8
        ? Optional.empty()
        : Optional.of(new Index(shape, moved, grown, builtBlocks, memory, snapshot));
  }

  private static Block[][] join(Block[][] old, Block[][] added) {
    Block[][] cells = new Block[old.length][];
    for (int cell = 0; cell < cells.length; cell++) {
      cells[cell] = Arrays.copyOf(old[cell], old[cell].length + added[cell].length);
      System.arraycopy(added[cell], 0, cells[cell], old[cell].length, added[cell].length);
      Arrays.sort(cells[cell], (a, b) -> Float.compare(b.reach(), a.reach()));
    }
    return cells;
  }

  private static long blocks(Block[][] cells) {
    return Arrays.stream(cells).mapToLong(cell -> cell.length).sum();
  }

  public long records() {
    return records;
  }

  /** Numbers a row of a block. Slots rise with the cell. */
  int slot(int cell, int block, int row) {
    return (firstBlocks[cell] + block) * Layout.WIDTH + row;
  }

  int cellOf(int slot) {
    return cellOfBlock[slot / Layout.WIDTH];
  }

  /** The block's place in its cell. */
  int placeOf(int slot) {
    return slot / Layout.WIDTH - firstBlocks[cellOf(slot)];
  }

  Block blockOf(int slot) {
    return cells[cellOf(slot)][placeOf(slot)];
  }

  /** The reference of one of the equal records in a slot. */
  int ref(int slot) {
    return blockOf(slot).ref(layout, slot % Layout.WIDTH);
  }

  /** The references of the equal records in a slot. */
  public int[] refs(int slot) {
    return blockOf(slot).refs(layout, slot % Layout.WIDTH);
  }

  /** A live record's scaled values. */
  public double[] point(int ref) {
    return pieces.point(ref, shape.scales());
  }

  public RecordId id(int ref) {
    return pieces.id(ref);
  }
}
