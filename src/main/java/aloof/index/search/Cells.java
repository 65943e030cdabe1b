package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Segment;
import aloof.index.build.Shape;
import aloof.index.build.Trainer;
import aloof.index.build.Twins;
import aloof.kernel.BlockLayout;
import aloof.task.Scheduler;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The blocks that hold a snapshot's records, numbered cell by cell and in each cell from the
 * outermost in. A row's slot is its block's number times {@code WIDTH}, plus the row. This takes 16
 * bytes a block, and the blocks themselves stay in their segments. Immutable.
 */
final class Cells {
  /**
   * What a segment contributes.
   *
   * @param firstCell the number that its first leaf has here
   * @param live the records to take from it
   */
  record Part(Segment segment, int firstCell, BitSet live) {}

  /** An address is a block's number in its segment, shifted by this, plus its part's number. */
  private static final int PART_BITS = 2;

  private static final int PART = (1 << PART_BITS) - 1;

  /** The cells that one portion of the masking takes. */
  private static final int PORTION = 512;

  private final Part[] parts;
  private final Twins[] twins;
  private final BlockLayout layout;
  private final int[] firsts;
  private final int[] addresses;
  private final int[] lives;
  private final float[] reaches;
  private final int[] cellOfBlock;

  Cells(Shape shape, List<Part> parts, Scheduler scheduler) {
    this.parts = parts.toArray(Part[]::new);
    layout = shape.layout();
    twins = parts.stream().map(part -> part.segment.twins().among(part.live)).toArray(Twins[]::new);
    int[][] masks = new int[parts.size()][];
    Arrays.setAll(masks, p -> masks(p, scheduler));
    int most = parts.stream().mapToInt(part -> part.segment.blockCount()).sum();
    firsts = new int[shape.cells() + 1];
    addresses = new int[most];
    lives = new int[most];
    reaches = new float[most];
    cellOfBlock = new int[most];
    for (int cell = 0; cell < shape.cells(); cell++) {
      firsts[cell + 1] = firsts[cell];
      for (int p = 0; p < masks.length; p++) {
        Shape own = this.parts[p].segment.shape();
        int leaf = cell - this.parts[p].firstCell;
        if (cell == shape.wildCell() || (leaf >= 0 && leaf < own.leaves())) {
          append(cell, p, cell == shape.wildCell() ? own.wildCell() : leaf, masks[p]);
        }
      }
    }
  }

  /** For each of a part's blocks, a bit for each row that holds a live record. */
  private int[] masks(int p, Scheduler scheduler) {
    Segment segment = parts[p].segment;
    BitSet dead = new BitSet();
    dead.or(segment.refs());
    dead.andNot(parts[p].live);
    long[] words = dead.toLongArray();
    int[] masks = new int[segment.blockCount()];
    int portion = PORTION * Trainer.CELL_RECORDS / WIDTH;
    scheduler.parallel(
        Math.ceilDiv(masks.length, portion),
        i -> {
          int[] refs = new int[WIDTH];
          for (int b = i * portion; b < Math.min(masks.length, (i + 1) * portion); b++) {
            masks[b] = -1 >>> (Integer.SIZE - segment.sizes()[b]);
            if (words.length > 0) {
              segment.blocks().readRefs(b, refs);
              masks[b] &= ~deadRows(refs, words, twins[p], b);
            }
          }
        });
    return masks;
  }

  private static int deadRows(int[] refs, long[] dead, Twins twins, int block) {
    int rows = 0;
    for (int row = 0; row < WIDTH; row++) {
      int word = refs[row] >>> 6;
      rows |= word < dead.length ? (int) (dead[word] >>> refs[row] & 1) << row : 0;
    }
    rows &= ~twins.rows(block);
    for (int bits = twins.rows(block); bits != 0; bits &= bits - 1) {
      int row = Integer.numberOfTrailingZeros(bits);
      rows |= twins.size(twins.group(block, row)) == 0 ? 1 << row : 0;
    }
    return rows;
  }

  /** Merges a segment's live blocks of one cell into those that the last cell has so far. */
  private void append(int cell, int p, int ownCell, int[] masks) {
    Segment segment = parts[p].segment;
    int start = firsts[cell];
    int end = firsts[cell + 1];
    boolean sorted = true;
    for (int b = segment.firsts()[ownCell]; b < segment.firsts()[ownCell + 1]; b++) {
      if (masks[b] != 0) {
        addresses[end] = b << PART_BITS | p;
        lives[end] = masks[b];
        reaches[end] = segment.reaches()[b];
        cellOfBlock[end] = cell;
        sorted &= end == start || reaches[end] <= reaches[end - 1];
        end++;
      }
    }
    firsts[cell + 1] = end;
    if (!sorted) {
      sort(start, end);
    }
  }

  /** Reaches aren't negative, so they order as their bits do. */
  private void sort(int start, int end) {
    long[] order = new long[end - start];
    for (int i = 0; i < order.length; i++) {
      order[i] = (long) ~Float.floatToRawIntBits(reaches[start + i]) << 32 | i;
    }
    Arrays.sort(order);
    int[] oldAddresses = Arrays.copyOfRange(addresses, start, end);
    int[] oldLives = Arrays.copyOfRange(lives, start, end);
    for (int i = 0; i < order.length; i++) {
      addresses[start + i] = oldAddresses[(int) order[i]];
      lives[start + i] = oldLives[(int) order[i]];
      reaches[start + i] = Float.intBitsToFloat(~(int) (order[i] >> 32));
    }
  }

  int count() {
    return firsts.length - 1;
  }

  int blockCount() {
    return firsts[count()];
  }

  /** A cell's blocks run from this one to {@link #end}. */
  int first(int cell) {
    return firsts[cell];
  }

  int end(int cell) {
    return firsts[cell + 1];
  }

  int cellOf(int block) {
    return cellOfBlock[block];
  }

  /** See {@link Block#reach}. */
  float reach(int block) {
    return reaches[block];
  }

  /** See {@link Block#live}. */
  int live(int block) {
    return lives[block];
  }

  /** The first of a cell's innermost blocks that hold this many rows, or -1 if it has too few. */
  int inner(int cell, int rows) {
    for (int b = end(cell) - 1, found = 0; b >= first(cell); b--) {
      found += Integer.bitCount(lives[b]);
      if (found >= rows) {
        return b;
      }
    }
    return -1;
  }

  /** How many equal records a live slot stands for. */
  int copies(int slot) {
    int address = addresses[slot / WIDTH];
    Twins own = twins[address & PART];
    int number = address >>> PART_BITS;
    int row = slot % WIDTH;
    return (own.rows(number) >>> row & 1) == 0 ? 1 : own.size(own.group(number, row));
  }

  int records(int block) {
    int address = addresses[block];
    int records = Integer.bitCount(lives[block]);
    int twinRows = twins[address & PART].rows(address >>> PART_BITS);
    for (int bits = twinRows & lives[block]; bits != 0; bits &= bits - 1) {
      records += copies(block * WIDTH + Integer.numberOfTrailingZeros(bits)) - 1;
    }
    return records;
  }

  /** The references of up to this many of the equal records in a slot. */
  int[] refs(int slot, int most) {
    int address = addresses[slot / WIDTH];
    Twins own = twins[address & PART];
    int number = address >>> PART_BITS;
    int row = slot % WIDTH;
    if ((own.rows(number) >>> row & 1) != 0) {
      return own.refs(own.group(number, row), most);
    }
    int[] refs = new int[WIDTH];
    parts[address & PART].segment.blocks().readRefs(number, refs);
    return new int[] {refs[row]};
  }

  /** A reference for the slot of each of some {@link Ranked} items, which are in slot order. */
  int[] refs(long[] items) {
    int[] found = new int[items.length];
    int[] refs = new int[WIDTH];
    for (int i = 0, read = -1; i < items.length; i++) {
      int slot = Ranked.number(items[i]);
      int address = addresses[slot / WIDTH];
      if (address != read) {
        parts[address & PART].segment.blocks().readRefs(address >>> PART_BITS, refs);
        read = address;
      }
      boolean twinned =
          (twins[address & PART].rows(address >>> PART_BITS) >>> (slot % WIDTH) & 1) != 0;
      found[i] = twinned ? refs(slot, 1)[0] : refs[slot % WIDTH];
    }
    return found;
  }

  /** A bit for each of a block's live rows that holds one of these records. */
  int rowsAmong(int block, BitSet chosen) {
    int address = addresses[block];
    int[] refs = new int[WIDTH];
    parts[address & PART].segment.blocks().readRefs(address >>> PART_BITS, refs);
    int twinRows = twins[address & PART].rows(address >>> PART_BITS);
    int rows = 0;
    for (int bits = lives[block]; bits != 0; bits &= bits - 1) {
      int row = Integer.numberOfTrailingZeros(bits);
      boolean holds =
          (twinRows >>> row & 1) == 0
              ? chosen.get(refs[row])
              : Arrays.stream(refs(block * WIDTH + row, Integer.MAX_VALUE)).anyMatch(chosen::get);
      rows |= holds ? 1 << row : 0;
    }
    return rows;
  }

  /** Adds the references of all records in a cell. */
  void addRefs(int cell, BitSet refs) {
    Block block = new Block(layout);
    for (int b = first(cell); b < end(cell); b++) {
      load(b, block);
      for (int bits = block.live; bits != 0; bits &= bits - 1) {
        for (int ref : block.refs(Integer.numberOfTrailingZeros(bits), Integer.MAX_VALUE)) {
          refs.set(ref);
        }
      }
    }
  }

  void load(int block, Block into) {
    int address = addresses[block];
    into.load(
        parts[address & PART].segment, address >>> PART_BITS, twins[address & PART], lives[block]);
  }

  /** Loads some blocks to the start of an array, and returns their {@link Block#touch}. */
  int load(int first, int count, Block[] into) {
    int address = addresses[first];
    parts[address & PART].segment.blocks().expect(address >>> PART_BITS, count);
    for (int b = 0; b < count; b++) {
      load(first + b, into[b]);
    }
    int touched = 0;
    for (int b = 0; b < count; b++) {
      touched += into[b].touch();
    }
    return touched;
  }
}
