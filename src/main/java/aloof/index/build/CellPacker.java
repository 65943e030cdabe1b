package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.kernel.BlockLayout;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Orders one cell's staged rows from the outermost in, collapses equal records, and rewrites the
 * staging arrays as finished blocks. For one thread.
 */
final class CellPacker {
  /** A block of staged rows, which is row-major and may be part-filled. */
  record Staged(int[] data, int size) {}

  /**
   * A finished block. See {@link Segment} and {@link Twins}.
   *
   * @param groups the references of each of the {@code twinRows}
   */
  record Packed(int[] data, int size, float reach, float error, int twinRows, List<int[]> groups) {}

  private final Shape shape;
  private final BlockLayout layout;
  private final RowRefs pieces;
  private final int fields;
  private final int[] buckets = new int[257];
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
  }

  /** Packs some of a cell's rows, in blocks that are full but for the last. */
  List<Packed> pack(int cell, List<Staged> staged) {
    gather(staged);
    sort();
    Map<Integer, int[]> twins = collapse();
    List<Packed> blocks = new ArrayList<>();
    for (int first = 0; first < count; first += WIDTH) {
      blocks.add(block(cell, first, staged.get(first / WIDTH).data, twins));
    }
    return blocks;
  }

  private void gather(List<Staged> staged) {
    count = staged.stream().mapToInt(Staged::size).sum();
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
   * Keeps one row for each set of equal records, and returns the sets by that row. Equal records
   * have equal norms, so only such runs are compared, by their stored values.
   */
  private Map<Integer, int[]> collapse() {
    Map<Integer, int[]> twins = new HashMap<>();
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
    return twins;
  }

  private int collapseRun(int from, int to, int firstFree, Map<Integer, int[]> twins) {
    Map<List<Double>, IntStream.Builder> groups = new LinkedHashMap<>();
    int kept = firstFree;
    for (int i = from; i < to; i++) {
      int ref = rows[(int) order[i] * fields + layout.refField()];
      groups
          .computeIfAbsent(
              Doubles.asList(pieces.point(ref, shape.frame().scales)), _ -> IntStream.builder())
          .add(ref);
      if (firstFree + groups.size() > kept) {
        order[kept++] = order[i];
      }
    }
    int at = firstFree;
    for (IntStream.Builder group : groups.values()) {
      int[] refs = group.build().toArray();
      if (refs.length > 1) {
        twins.put((int) order[at], refs);
      }
      at++;
    }
    return kept;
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
      int[] group = twins.get((int) order[first + r]);
      if (group != null) {
        twinRows |= 1 << r;
        groups.add(group);
      }
    }
    double error = shape.error(cell, coarsest);
    double reach = Math.sqrt(layout.norm(data, 0)) * (1 + shape.margins().gamma()) + error;
    return new Packed(data, size, Margins.up(reach), Margins.up(error), twinRows, groups);
  }
}
