package aloof.index.search;

import aloof.index.build.Block;
import aloof.index.build.Encoder;
import aloof.index.build.RowRefs;
import aloof.index.build.Shape;
import aloof.index.build.Trainer;
import aloof.kernel.BlockLayout;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Some partitions' records at one snapshot, clustered into cells and held at a byte a feature. It
 * is derived: it holds no bound on a score, and exact distances come from the stored values. Only
 * its {@link NeighborCache} changes.
 */
public final class Index {
  /** The records that a cell aims to hold. */
  public static final int CELL_RECORDS = Trainer.CELL_RECORDS;

  /** Rebuild when the blocks take this many times the room of a fresh build. */
  private static final double MAX_GROWTH = 1.5;

  final Shape shape;
  final BlockLayout layout;
  final RowRefs pieces;
  final NeighborCache memory;

  /** Each cell's live blocks, from the outermost in. */
  final Block[][] cells;

  /** The same with the dead records, from which any other snapshot's index is made. */
  private final Block[][] stored;

  /** How many live blocks come before each cell. */
  private final int[] firstBlocks;

  private final int[] cellOfBlock;
  private final long builtBlocks;
  private final long records;
  private final Map<Integer, Index> arrivals = new ConcurrentHashMap<>();

  private Index(
      Shape shape,
      RowRefs pieces,
      Block[][] stored,
      long builtBlocks,
      NeighborCache inherited,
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
    firstBlocks = firstBlocks(cells);
    cellOfBlock = cellOfBlock(firstBlocks);
  }

  private Index(Index whole, Block[][] cells) {
    shape = whole.shape;
    layout = whole.layout;
    pieces = whole.pieces;
    memory = whole.memory;
    builtBlocks = whole.builtBlocks;
    this.cells = cells;
    stored = cells;
    records = Arrays.stream(cells).flatMap(Arrays::stream).mapToLong(Block::records).sum();
    firstBlocks = firstBlocks(cells);
    cellOfBlock = cellOfBlock(firstBlocks);
  }

  private static int[] firstBlocks(Block[][] cells) {
    int[] firsts = new int[cells.length + 1];
    for (int cell = 0; cell < cells.length; cell++) {
      firsts[cell + 1] = firsts[cell] + cells[cell].length;
    }
    return firsts;
  }

  private static int[] cellOfBlock(int[] firsts) {
    int[] cells = new int[firsts[firsts.length - 1]];
    for (int cell = 0; cell + 1 < firsts.length; cell++) {
      Arrays.fill(cells, firsts[cell], firsts[cell + 1], cell);
    }
    return cells;
  }

  /**
   * The records that came after an earlier index of this size, for searching. No block holds
   * records of two moves.
   */
  Index from(int size) {
    return arrivals.computeIfAbsent(size, this::cutFrom);
  }

  private Index cutFrom(int size) {
    return new Index(
        this,
        Arrays.stream(cells)
            .map(
                cell ->
                    Arrays.stream(cell)
                        .filter(
                            block ->
                                block.ref(layout, Integer.numberOfTrailingZeros(block.live()))
                                    >= size)
                        .toArray(Block[]::new))
            .toArray(Block[][]::new));
  }

  private Block[] without(Block[] cell, BitSet dead) {
    return Arrays.stream(cell)
        .map(block -> block.without(layout, dead))
        .filter(block -> block.live() != 0)
        .toArray(Block[]::new);
  }

  public static Index build(double[] scales, List<LiveRows> snapshot, Scheduler scheduler) {
    RowRefs pieces = RowRefs.NONE.at(snapshot);
    Shape shape = Shape.train(scales, pieces, scheduler);
    Block[][] cells =
        join(new Block[shape.cells()][0], Encoder.encode(shape, pieces, 0, scheduler));
    return new Index(shape, pieces, cells, blocks(cells), new NeighborCache(), snapshot);
  }

  /**
   * The index of another snapshot, earlier or later, which reads only the pieces that this one
   * lacks. Empty if so much has changed that a fresh build serves better.
   */
  public Optional<Index> moveTo(List<LiveRows> snapshot, Scheduler scheduler) {
    RowRefs moved = pieces.at(snapshot);
    if (moved.size() > MAX_GROWTH * Math.min(shape.trainedOn(), moved.held())) {
      return Optional.empty();
    }
    Block[][] grown = join(stored, Encoder.encode(shape, moved, pieces.size(), scheduler));
    for (int cell = 0; cell < grown.length; cell++) {
      // New records that lie outside all cells pile up in one, which then bounds nothing.
      if (grown[cell].length
          > 2 * stored[cell].length + 4 * Trainer.CELL_RECORDS / BlockLayout.WIDTH) {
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
    return (firstBlocks[cell] + block) * BlockLayout.WIDTH + row;
  }

  int cellOf(int slot) {
    return cellOfBlock[slot / BlockLayout.WIDTH];
  }

  /** The block's place in its cell. */
  int placeOf(int slot) {
    return slot / BlockLayout.WIDTH - firstBlocks[cellOf(slot)];
  }

  Block blockOf(int slot) {
    return cells[cellOf(slot)][placeOf(slot)];
  }

  /** The reference of one of the equal records in a slot. */
  int ref(int slot) {
    return blockOf(slot).ref(layout, slot % BlockLayout.WIDTH);
  }

  /** The references of the equal records in a slot. */
  public int[] refs(int slot) {
    return blockOf(slot).refs(layout, slot % BlockLayout.WIDTH);
  }

  /** A live record's scaled values. */
  public double[] point(int ref) {
    return pieces.point(ref, shape.scales());
  }

  /** Some live records' defining squared distances from a point, in a list that may be changed. */
  List<Search.Neighbor> measure(int[] refs, double[] point) {
    for (int ref : refs) {
      pieces.expect(ref);
    }
    List<Search.Neighbor> measured = new ArrayList<>(refs.length);
    for (int ref : refs) {
      measured.add(new Search.Neighbor(Score.squaredDistance(point(ref), point), ref));
    }
    return measured;
  }

  public RecordId id(int ref) {
    return pieces.id(ref);
  }
}
