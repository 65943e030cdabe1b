package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;
import static com.google.common.base.Preconditions.checkState;

import aloof.index.build.Base;
import aloof.index.build.Blocks;
import aloof.index.build.RefSet;
import aloof.index.build.Segment;
import aloof.index.build.Twins;
import aloof.index.build.Unit;
import aloof.kernel.BlockLayout;
import aloof.task.Scheduler;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that hold a snapshot's records, numbered cell by cell and in each cell from the
 * outermost in. A row's slot is its block's number times {@code WIDTH}, plus the row. This takes 16
 * bytes a block, and the blocks themselves stay in their segments. Immutable.
 */
final class Cells {
  /** An address is a block's number in its segment, shifted by this, plus its tier. */
  private static final int TIER_BITS = 2;

  private static final int TIER = (1 << TIER_BITS) - 1;

  /**
   * Keeps sorting a huge cell linear. A block that stays too far in lends its reach to those before
   * it.
   */
  private static final int MOST_PASSED = 512;

  /** See {@link Base#segments}. */
  private final Segment[] segments;

  private final int[] liveRecords;
  private final Twins[] twins;
  private final BlockLayout layout;

  /** For each cell, the number of its unit's first segment. */
  private final int[] homes;

  private final int[] firsts;
  private final int[] addresses;
  private final int[] lives;
  private final float[] reaches;
  private final int[] cellOfBlock;

  /**
   * The base must hold all live records.
   *
   * @param known where the live records of some segments are
   */
  Cells(Base base, BitSet live, Map<Blocks, Segment.Marks> known, Scheduler scheduler) {
    segments = base.segments().toArray(Segment[]::new);
    layout = base.layout();
    twins = Stream.of(segments).map(segment -> segment.twins().among(live)).toArray(Twins[]::new);
    liveRecords = new int[segments.length];
    int[][] masks = masks(base, live, known, scheduler);
    int most = Stream.of(segments).mapToInt(Segment::blockCount).sum();
    homes = new int[base.tree().shape().cells()];
    firsts = new int[homes.length + 1];
    addresses = new int[most];
    lives = new int[most];
    reaches = new float[most];
    cellOfBlock = new int[most];
    for (int u = 0, cell = 0; u < base.units().size(); u++) {
      for (int own = 0; own < base.units().get(u).cells(); own++, cell++) {
        homes[cell] = u * Unit.TIERS;
        gather(cell, own, masks);
      }
    }
  }

  /**
   * The same without some rows. Only searches may use it.
   *
   * @param rows for each block, those of its live rows that stay
   * @param shorter for each block, their reach
   */
  Cells(Cells all, int[] rows, float[] shorter) {
    segments = all.segments;
    layout = all.layout;
    twins = all.twins;
    liveRecords = all.liveRecords;
    homes = all.homes;
    firsts = new int[all.firsts.length];
    int most = (int) IntStream.of(rows).filter(bits -> bits != 0).count();
    addresses = new int[most];
    lives = new int[most];
    reaches = new float[most];
    cellOfBlock = new int[most];
    for (int cell = 0, end = 0; cell < homes.length; cell++) {
      for (int b = all.first(cell); b < all.end(cell); b++) {
        if (rows[b] != 0) {
          insert(cell, end++, all.addresses[b], rows[b], shorter[b]);
        }
      }
      close(cell, end);
    }
  }

  /** For each segment's blocks, a bit for each row that holds a live record. */
  private int[][] masks(
      Base base, BitSet live, Map<Blocks, Segment.Marks> known, Scheduler scheduler) {
    int[][] masks = new int[segments.length][];
    if (live.equals(base.held())) {
      Arrays.setAll(
          masks,
          s -> IntStream.range(0, segments[s].blockCount()).map(segments[s]::allRows).toArray());
      Arrays.setAll(liveRecords, s -> segments[s].records());
      return masks;
    }
    RefSet alive = new RefSet(live);
    scheduler.parallel(
        base.units().size(),
        unit -> {
          for (int s = unit * Unit.TIERS; s < (unit + 1) * Unit.TIERS; s++) {
            Segment.Marks marks = known.get(segments[s].blocks());
            marks = marks != null ? marks : segments[s].mark(alive);
            masks[s] = marks.rows();
            liveRecords[s] = marks.records();
          }
        });
    checkState(
        IntStream.of(liveRecords).sum() == live.cardinality(),
        "The index doesn't hold each record once.");
    return masks;
  }

  /** Where each segment's live records are. */
  Map<Blocks, Segment.Marks> marks() {
    int[][] masks =
        Stream.of(segments).map(segment -> new int[segment.blockCount()]).toArray(int[][]::new);
    for (int block = 0; block < blockCount(); block++) {
      masks[segmentOf(block)][number(block)] = lives[block];
    }
    Map<Blocks, Segment.Marks> marks = new HashMap<>();
    for (int s = 0; s < segments.length; s++) {
      marks.put(segments[s].blocks(), new Segment.Marks(masks[s], liveRecords[s]));
    }
    return marks;
  }

  /** Appends the live blocks that a cell has in all tiers. */
  private void gather(int cell, int own, int[][] masks) {
    int end = firsts[cell];
    for (int tier = 0; tier < Unit.TIERS; tier++) {
      Segment segment = segments[homes[cell] + tier];
      int[] rows = masks[homes[cell] + tier];
      for (int b = segment.firsts()[own]; b < segment.firsts()[own + 1]; b++) {
        if (rows[b] != 0) {
          insert(cell, end++, b << TIER_BITS | tier, rows[b], segment.reaches()[b]);
        }
      }
    }
    close(cell, end);
  }

  private void close(int cell, int end) {
    int start = firsts[cell];
    firsts[cell + 1] = end;
    for (int b = end - 2; end - start > MOST_PASSED && b >= start; b--) {
      reaches[b] = Math.max(reaches[b], reaches[b + 1]);
    }
  }

  /** Each tier is nearly in order, and the later ones are small. */
  private void insert(int cell, int end, int address, int rows, float reach) {
    cellOfBlock[end] = cell;
    int start = Math.max(firsts[cell], end - MOST_PASSED);
    int at = end;
    for (; at > start && reaches[at - 1] < reach; at--) {
      addresses[at] = addresses[at - 1];
      lives[at] = lives[at - 1];
      reaches[at] = reaches[at - 1];
    }
    addresses[at] = address;
    lives[at] = rows;
    reaches[at] = reach;
  }

  /** Its number among the {@link Base#segments}. */
  int segmentOf(int block) {
    return homes[cellOfBlock[block]] + (addresses[block] & TIER);
  }

  /** A block's number in its segment. */
  int number(int block) {
    return addresses[block] >>> TIER_BITS;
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
    Twins own = twins[segmentOf(slot / WIDTH)];
    int number = number(slot / WIDTH);
    int row = slot % WIDTH;
    return (own.rows(number) >>> row & 1) == 0 ? 1 : own.size(own.group(number, row));
  }

  boolean isFresh(int block) {
    return (addresses[block] & TIER) == Unit.FRESH;
  }

  /** A bit for each of a block's rows that may stand for several records. */
  int twinRows(int block) {
    return twins[segmentOf(block)].rows(number(block));
  }

  int records(int block) {
    int records = Integer.bitCount(lives[block]);
    for (int bits = twinRows(block) & lives[block]; bits != 0; bits &= bits - 1) {
      records += copies(block * WIDTH + Integer.numberOfTrailingZeros(bits)) - 1;
    }
    return records;
  }

  /** The references of up to this many of the equal records in a slot. */
  int[] refs(int slot, int most) {
    int block = slot / WIDTH;
    int row = slot % WIDTH;
    if ((twinRows(block) >>> row & 1) != 0) {
      Twins own = twins[segmentOf(block)];
      return own.refs(own.group(number(block), row), most);
    }
    int[] refs = new int[WIDTH];
    readRefs(block, refs);
    return new int[] {refs[row]};
  }

  private void readRefs(int block, int[] into) {
    segments[segmentOf(block)].blocks().readRefs(number(block), 1, into);
  }

  /** A reference for the slot of each of some {@link Ranked} items, which are in slot order. */
  int[] refs(long[] items) {
    int[] found = new int[items.length];
    int[] refs = new int[WIDTH];
    for (int i = 0, block = -1; i < items.length; i++) {
      int slot = Ranked.number(items[i]);
      if (slot / WIDTH != block) {
        block = slot / WIDTH;
        readRefs(block, refs);
      }
      boolean twinned = (twinRows(block) >>> (slot % WIDTH) & 1) != 0;
      found[i] = twinned ? refs(slot, 1)[0] : refs[slot % WIDTH];
    }
    return found;
  }

  /** For each block, its rows that are marked in its segment. */
  int[] rows(Map<Integer, Segment.Marks> bySegment) {
    int[] @Nullable [] marked = new int[segments.length][];
    bySegment.forEach((segment, marks) -> marked[segment] = marks.rows());
    int[] rows = new int[blockCount()];
    for (int block = 0; block < rows.length; block++) {
      int[] own = marked[segmentOf(block)];
      rows[block] = own == null ? 0 : own[number(block)];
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
    int segment = segmentOf(block);
    into.load(segments[segment], number(block), twins[segment], lives[block], reaches[block]);
  }

  /** Brings some blocks into the cache: see {@link aloof.index.build.Blocks#touch}. */
  int touch(int[] blocks, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += lives[blocks[i]] + (int) segments[segmentOf(blocks[i])].errors()[number(blocks[i])];
    }
    for (int i = from, run; i < to; i += run) {
      int segment = segmentOf(blocks[i]);
      int first = number(blocks[i]);
      run = 1;
      while (i + run < to
          && segmentOf(blocks[i + run]) == segment
          && number(blocks[i + run]) == first + run) {
        run++;
      }
      sum += segments[segment].blocks().touch(first, run);
    }
    return sum;
  }
}
