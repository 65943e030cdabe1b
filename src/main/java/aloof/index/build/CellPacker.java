package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.kernel.BlockLayout;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Orders one cell's staged rows from the outermost in, collapses equal records, and rewrites the
 * staging arrays as finished blocks. For one thread.
 */
final class CellPacker {
  /**
   * A block of staged rows, which is row-major and may be part-filled.
   *
   * @param groups equal records that are already one row, which has the first one's reference
   */
  record Staged(int[] data, int size, List<int[]> groups) {
    Staged(int[] data, int size) {
      this(data, size, List.of());
    }
  }

  /** Gives a block when it is needed. It may use the buffer meanwhile. */
  interface Source {
    Staged get(Blocks.Buffer buffer);
  }

  /**
   * A finished block. See {@link Segment} and {@link Twins}.
   *
   * @param groups the references of each of the {@code twinRows}
   */
  record Packed(int[] data, int size, float reach, float error, int twinRows, List<int[]> groups) {}

  /** Fewer rows are sorted by comparing them. */
  private static final int RADIX_ROWS = 64;

  private final Shape shape;
  private final BlockLayout layout;
  private final RowRefs pieces;
  private final int fields;
  private final int[] buckets = new int[257];
  private final Blocks.Buffer buffer;
  private int[] rows = {};

  /** A row's inverted norm in the high half and its number in the low. */
  private long[] order = {};

  private long[] moved = {};
  private int count;

  CellPacker(Shape shape, RowRefs pieces) {
    this.shape = shape;
    this.layout = shape.layout();
    this.pieces = pieces;
    fields = layout.fields();
    buffer = new Blocks.Buffer(layout);
  }

  /** Packs some of a cell's rows, in blocks that are full but for the last. */
  List<Packed> pack(int cell, List<Source> sources) {
    List<Staged> staged = new ArrayList<>(sources.size());
    Map<Integer, int[]> twins = new HashMap<>();
    count = 0;
    for (Source source : sources) {
      Staged block = source.get(buffer);
      staged.add(block);
      count += block.size;
      for (int[] group : block.groups) {
        twins.put(group[0], group);
      }
    }
    gather(staged);
    sort();
    collapse(twins);
    List<Packed> blocks = new ArrayList<>();
    for (int first = 0; first < count; first += WIDTH) {
      blocks.add(block(cell, first, staged.get(first / WIDTH).data, twins));
    }
    return blocks;
  }

  private void gather(List<Staged> staged) {
    if (count > order.length) {
      int capacity = count + count / 4;
      rows = new int[Math.multiplyExact(capacity, fields)];
      order = new long[capacity];
      moved = new long[capacity];
    }
    int at = 0;
    for (Staged block : staged) {
      System.arraycopy(block.data, 0, rows, at, block.size * fields);
      at += block.size * fields;
    }
  }

  /** A radix sort, four times quicker here than a comparison sort. Norms order as ints. */
  private void sort() {
    for (int r = 0; r < count; r++) {
      order[r] = (long) ~rows[r * fields + layout.normField()] << 32 | r;
    }
    if (count < RADIX_ROWS) {
      Arrays.sort(order, 0, count);
      return;
    }
    for (int shift = 32; shift < 64; shift += 8) {
      sortByte(shift);
    }
  }

  private void sortByte(int shift) {
    long[] from = order;
    long[] to = moved;
    Arrays.fill(buckets, 0);
    for (int i = 0; i < count; i++) {
      buckets[((int) (from[i] >>> shift) & 0xff) + 1]++;
    }
    for (int b = 0; b < 256; b++) {
      buckets[b + 1] += buckets[b];
    }
    for (int i = 0; i < count; i++) {
      to[buckets[(int) (from[i] >>> shift) & 0xff]++] = from[i];
    }
    order = to;
    moved = from;
  }

  /**
   * Keeps one row for each set of equal records, and notes the sets by that row's reference. Equal
   * records have equal norms, so only such runs are compared.
   */
  private void collapse(Map<Integer, int[]> twins) {
    int kept = 0;
    for (int from = 0, to; from < count; from = to) {
      to = from + 1;
      while (to < count && order[to] >> 32 == order[from] >> 32) {
        to++;
      }
      if (to == from + 1) {
        order[kept++] = order[from];
      } else {
        kept = collapseRun(from, to, kept, twins);
      }
    }
    count = kept;
  }

  /** Stored values may be on the disk, so only rows with equal codes are told apart by them. */
  private int collapseRun(int from, int to, int firstFree, Map<Integer, int[]> twins) {
    int kept = firstFree;
    for (List<Long> alike : grouped(Longs.asList(order).subList(from, to), this::code)) {
      for (List<Long> equal : alike.size() == 1 ? List.of(alike) : grouped(alike, this::values)) {
        order[kept++] = equal.getFirst();
        if (equal.size() > 1) {
          IntStream.Builder refs = IntStream.builder();
          for (long row : equal) {
            for (int ref : twins.getOrDefault(ref(row), new int[] {ref(row)})) {
              refs.add(ref);
            }
          }
          twins.put(ref(equal.getFirst()), refs.build().toArray());
        }
      }
    }
    return kept;
  }

  private static Collection<List<Long>> grouped(List<Long> rows, Function<Long, List<?>> key) {
    return rows.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  private int ref(long row) {
    return rows[(int) row * fields + layout.refField()];
  }

  private List<Integer> code(long row) {
    return Ints.asList(rows).subList((int) row * fields, (int) row * fields + layout.normField());
  }

  private List<Double> values(long row) {
    return Doubles.asList(pieces.point(ref(row), shape.frame().scales));
  }

  private Packed block(int cell, int first, int[] data, Map<Integer, int[]> twins) {
    int size = Math.min(WIDTH, count - first);
    if (size < WIDTH) {
      Arrays.fill(data, 0);
    }
    float coarsest = 0;
    for (int r = 0; r < size; r++) {
      int at = (int) order[first + r] * fields;
      for (int field = 0; field < fields; field++) {
        data[field * WIDTH + r] = rows[at + field];
      }
      float coarseness = layout.coarseness(data, r);
      coarsest = coarseness > coarsest ? coarseness : coarsest;
    }
    int twinRows = 0;
    List<int[]> groups = twins.isEmpty() ? List.of() : new ArrayList<>();
    for (int r = 0; r < size && !twins.isEmpty(); r++) {
      int[] group = twins.get(ref(order[first + r]));
      if (group != null && group.length > 1) {
        twinRows |= 1 << r;
        groups.add(group);
      }
    }
    float reach = shape.reach(cell, layout.norm(data, 0), coarsest);
    return new Packed(data, size, reach, Margins.up(shape.error(cell, coarsest)), twinRows, groups);
  }
}
