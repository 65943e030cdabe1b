package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Shape;
import aloof.kernel.Kernel;
import aloof.kernel.Sieve;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Takes a batch of exact searches through cells. A query's <i>depth</i> in a cell is its distance
 * from the center less its radius: no row nearer the center than that can matter to it. An outlier
 * visits thousands of cells, mostly for their outermost block alone, so a visit must cost no more
 * than a block. The visitors are therefore ordered once, the deepest first, and those of each block
 * are the first so many. For one thread.
 */
final class Sweeper {
  /** The most cells in a sweep. Their blocks are listed first, so that their fetches overlap. */
  static final int CELLS = Kernel.CENTERS;

  private final Cells cells;
  private final float[] ranges;
  private final float[] depths;
  private final Admission admission;
  private final Visit[] visits = new Visit[CELLS];
  private final Screen screen;
  private final CellQueries visitors;
  private final Scanner scanner;
  private final Scanner.@Nullable Watcher watcher;
  private final BlockQueue blocks;

  /** Who visits one cell. */
  private static final class Visit {
    /** Among the sweep's cells. */
    final int place;

    /** The queries that reach the cell, the deepest first. */
    final int[] numbers;

    int cell;

    /** How many blocks have a visitor, and how many each has. */
    int blocks;

    int[] counts = {};

    Visit(int place, int[] numbers) {
      this.place = place;
      this.numbers = numbers;
    }
  }

  /**
   * With a watcher no block is skipped.
   *
   * @param columns the queries' rows, column-major
   */
  Sweeper(
      Index index,
      Queries queries,
      float[] columns,
      Nearest[] nearest,
      Scanner.@Nullable Watcher watcher) {
    this.watcher = watcher;
    cells = index.cells;
    Shape shape = index.shape;
    ranges = new float[Math.ceilDiv(queries.count, WIDTH) * WIDTH];
    Arrays.fill(ranges, Float.NEGATIVE_INFINITY);
    for (int q = 0; q < queries.count; q++) {
      if (!queries.isWild(q)) {
        ranges[q] = CellQueries.range(nearest[q].radius, queries.errors[q]);
      }
    }
    depths = new float[ranges.length];
    admission = new Admission(index, queries.rows, columns, ranges, watcher != null);
    Arrays.setAll(visits, place -> new Visit(place, admission.numbers[place]));
    screen = new Screen(shape, queries);
    visitors = new CellQueries(shape, queries, nearest, ranges, queries.count, true);
    scanner = new Scanner(shape, queries, visitors);
    blocks = new BlockQueue(index);
  }

  /** About the heap for each query: its finds, its visits, and its centered and rounded rows. */
  static long queryBytes(int stride, int k) {
    return Nearest.bytes(k) + 8 * CELLS + 4L * stride + Sieve.QUERY_BYTES;
  }

  /** See {@link Work}. */
  long work() {
    return scanner.work;
  }

  /** Scans up to {@link #CELLS} cells. */
  void sweep(int from, int to) {
    scanner.work += admission.admit(from, to);
    for (int i = 0; i < to - from; i++) {
      visits[i].cell = from + i;
      visits[i].blocks = plan(visits[i]);
      blocks.add(cells.first(from + i), visits[i].blocks);
    }
    for (int i = 0; i < to - from; i++) {
      scan(visits[i]);
    }
  }

  /** Returns how many blocks have a visitor. */
  private int plan(Visit visit) {
    int admitted = admission.counts[visit.place];
    if (admitted == 0) {
      return 0;
    }
    for (int v = 0; v < admitted; v++) {
      int query = visit.numbers[v];
      depths[query] =
          admission.depth(admission.squares[query * CELLS + visit.place], ranges[query]);
    }
    visitors.start(visit.cell);
    return order(visit, visitors.isAnchored() ? admitByAnchor(visit, admitted) : admitted);
  }

  private int admitByAnchor(Visit visit, int admitted) {
    for (int v = 0; v < admitted; v++) {
      int query = visit.numbers[v];
      float square = visitors.center(query, visitors.centered, 0);
      admission.squares[query * CELLS + visit.place] = square;
      depths[query] = admission.depth(square, visitors.range(query));
    }
    return watcher != null
        ? admitted
        : keep(visit.numbers, 0, admitted, cells.reach(cells.first(visit.cell)));
  }

  private int order(Visit visit, int admitted) {
    int first = cells.first(visit.cell);
    int size = cells.end(visit.cell) - first;
    if (visit.counts.length < size) {
      visit.counts = new int[2 * size];
    }
    int staying = watcher != null ? admitted : 0;
    int b = 0;
    visit.counts[0] = admitted;
    for (int left = admitted; left > 0 && ++b < size; visit.counts[b] = left) {
      // Where cells overlap, nearly all stay to the end, and needn't be looked at for each block.
      if (b == 3 && 2 * left > admitted) {
        staying = keep(visit.numbers, staying, left, cells.reach(first + size - 1));
      }
      left = keep(visit.numbers, staying, left, cells.reach(first + b));
    }
    return b;
  }

  /** Moves those of some visitors that go this deep to their front, and returns where they end. */
  private int keep(int[] numbers, int from, int to, float reach) {
    long limit = Float.floatToRawIntBits(reach) + 1L;
    int kept = from;
    // Without a branch, which would be a guess. A reach isn't negative, so the bits compare.
    for (int v = from; v < to; v++) {
      int query = numbers[v];
      numbers[v] = numbers[kept];
      numbers[kept] = query;
      kept += (int) ((Float.floatToRawIntBits(depths[query]) - limit) >>> 63);
    }
    return kept;
  }

  private void scan(Visit visit) {
    int b = 0;
    for (; b < visit.blocks && watcher == null && screen.pays(visit.cell); b++) {
      scanScreened(visit, blocks.next(), visit.counts[b]);
    }
    if (b < visit.blocks) {
      System.arraycopy(visit.numbers, 0, visitors.numbers, 0, visit.counts[b]);
      enter(visit, visit.counts[b]);
    }
    for (; b < visit.blocks; b++) {
      int number = cells.first(visit.cell) + b;
      screen.skip(visit.counts[b]);
      if (watcher != null && watcher.watches(number)) {
        scanner.watch(blocks.next(), number, watcher);
      } else {
        scanner.scan(blocks.next(), visit.counts[b]);
      }
    }
    scanner.work += (long) Work.FETCH * visit.blocks;
  }

  private void scanScreened(Visit visit, Block block, int count) {
    scanner.work += (long) Work.SCREENED_BLOCK * count;
    int passed = screen.pass(visit.cell, block, visit.numbers, count, ranges, visitors.numbers);
    if (passed > 0) {
      enter(visit, passed);
      scanner.scan(block, passed);
    }
  }

  private void enter(Visit visit, int count) {
    visitors.start(visit.cell);
    visitors.take(count, admission.squares, visit.place);
    scanner.enter();
  }
}
