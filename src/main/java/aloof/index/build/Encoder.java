package aloof.index.build;

import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import aloof.model.Rows;
import aloof.task.Scheduler;
import com.google.common.base.Verify;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Reads records once, and stages each in its cell. Cache misses, not arithmetic, would set the
 * pace, so rows wait at each of the tree's boughs until there are enough to share its tables. All
 * workers fill the same blocks.
 */
final class Encoder {
  private static final int WAITING_ROWS_PER_CELL = 4;
  private static final int LEAST_WAITING_ROWS = 64;

  /** A worker needs this much work to pay for its waiting rows. */
  private static final int RECORDS_PER_WORKER = 250_000;

  /** With fewer wanted rows, a piece's chunk is read row by row. */
  private static final int LEAST_BULK_ROWS = 16;

  private final Tree tree;
  private final Shape shape;
  private final BlockLayout layout;
  private final int stride;
  private final RowRefs pieces;
  private final BitSet wanted;
  private final Scheduler scheduler;
  private final List<Staging> staged;
  private final Staging wild;
  private final List<Worker> workers;
  private final boolean[] reached;

  /** No reference before this one is still to be read. */
  private int next;

  Encoder(Tree tree, RowRefs pieces, BitSet wanted, long heapBytes, Scheduler scheduler) {
    this.tree = tree;
    this.pieces = pieces;
    this.wanted = wanted;
    this.scheduler = scheduler;
    shape = tree.shape();
    layout = shape.layout();
    stride = layout.stride();
    staged = tree.boughs().stream().map(bough -> new Staging(layout, bough.ends())).toList();
    wild = new Staging(layout, 1);
    reached = new boolean[shape.cells()];
    long workerBytes = (long) WAITING_ROWS_PER_CELL * shape.cells() * stride * Float.BYTES;
    long most = Math.min(wanted.cardinality() / RECORDS_PER_WORKER, heapBytes / 4 / workerBytes);
    workers = Stream.generate(Worker::new).limit(Math.clamp(most, 1, scheduler.cores())).toList();
  }

  int workers() {
    return workers.size();
  }

  /** Reads about this many more rows, and says whether any are left. If not, all are staged. */
  boolean advance(int rows) {
    List<Chunk> chunks = new ArrayList<>();
    for (int read = 0; read < rows && left(); read += chunks.getLast().count()) {
      chunks.add(nextChunk());
    }
    boolean left = left();
    AtomicInteger dealt = new AtomicInteger();
    scheduler.parallel(
        workers.size(),
        w -> {
          for (int i; (i = dealt.getAndIncrement()) < chunks.size(); ) {
            workers.get(w).route(chunks.get(i));
          }
          for (int bough = 0; !left && bough < staged.size(); bough++) {
            workers.get(w).stage(bough);
          }
        });
    return left;
  }

  /** Whether any row has been staged in a cell. */
  boolean hasReached(int cell) {
    return reached[cell];
  }

  /** Gives up what has been staged in a cell. */
  List<CellPacker.Staged> take(int cell) {
    if (cell == shape.wildCell()) {
      return wild.take(0);
    }
    int found = Arrays.binarySearch(tree.firstCells(), cell);
    int bough = found >= 0 ? found : -found - 2;
    return staged.get(bough).take(cell - tree.firstCells()[bough]);
  }

  /** Up to {@link Rows#CHUNK} rows that are read together. Not all need be wanted. */
  private interface Chunk {
    int count();

    int ref(int row);

    void read(Frame.Reader reader, float[] rows);
  }

  /** One of a piece's chunks. */
  private record Bulk(Rows piece, int from, int count, int firstRef) implements Chunk {
    @Override
    public int ref(int row) {
      return firstRef + row;
    }

    @Override
    public void read(Frame.Reader reader, float[] rows) {
      reader.read(piece, from, count, rows, 0);
    }
  }

  private record Scattered(RowRefs pieces, int[] refs, int count) implements Chunk {
    @Override
    public int ref(int row) {
      return refs[row];
    }

    @Override
    public void read(Frame.Reader reader, float[] rows) {
      Arrays.stream(refs, 0, count).forEach(pieces::expect);
      for (int row = 0; row < count; row++) {
        int piece = pieces.pieceOf(refs[row]);
        reader.read(pieces.rows(piece), refs[row] - pieces.start(piece), 1, rows, row);
      }
    }
  }

  private boolean left() {
    return wanted.nextSetBit(next) >= 0;
  }

  private Chunk nextChunk() {
    int[] scattered = {};
    int count = 0;
    while (left() && count + LEAST_BULK_ROWS <= Rows.CHUNK) {
      int ref = wanted.nextSetBit(next);
      int piece = pieces.pieceOf(ref);
      int from = (ref - pieces.start(piece)) / Rows.CHUNK * Rows.CHUNK;
      int size = Math.min(Rows.CHUNK, pieces.rows(piece).count() - from);
      int first = pieces.start(piece) + from;
      BitSet rows = wanted.get(first, first + size);
      if (rows.cardinality() >= Math.min(size, LEAST_BULK_ROWS)) {
        if (count > 0) {
          break;
        }
        next = first + size;
        return new Bulk(pieces.rows(piece), from, size, first);
      }
      scattered = count == 0 ? new int[Rows.CHUNK] : scattered;
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        scattered[count++] = first + row;
      }
      next = first + size;
    }
    return new Scattered(pieces, scattered, count);
  }

  /** The rows that wait at one bough, and their references. */
  private final class Batch {
    final int capacity;
    float[] rows = layout.newRows(1);
    int[] refs = {};
    int count;

    Batch(Router bough) {
      capacity = Math.max(LEAST_WAITING_ROWS, WAITING_ROWS_PER_CELL * bough.ends());
    }

    /** The rows of a few cells reach few boughs, so room is made when the first comes. */
    void add(float[] from, int offset, int ref) {
      if (refs.length == 0) {
        refs = new int[capacity];
        rows = layout.newRows(capacity);
      }
      System.arraycopy(from, offset, rows, count * stride, stride);
      refs[count++] = ref;
    }
  }

  private final class Worker {
    private final Batch[] waiting = tree.boughs().stream().map(Batch::new).toArray(Batch[]::new);
    private final int capacity =
        Stream.of(waiting).mapToInt(batch -> batch.capacity).max().orElseThrow();
    private final Sorter sorter = new Sorter(stride, capacity);
    private final Sorter trunkSorter = new Sorter(stride, Rows.CHUNK);
    private final Frame.Reader reader = shape.frame().new Reader();
    private final float[] chunkRows = layout.newRows(Rows.CHUNK);
    private final float[] gap = layout.newRows(1);

    /** A batch's rows, encoded in the order of their cells. */
    private final int[] encoded = new int[capacity * layout.fields() + BlockLayout.LANES];

    private int used;

    void route(Chunk chunk) {
      chunk.read(reader, chunkRows);
      tree.trunk()
          .route(
              trunkSorter,
              chunkRows,
              chunk.count(),
              (bough, offsets, from, to) -> hold(bough, chunk, offsets, from, to));
    }

    private void hold(int bough, Chunk chunk, int[] offsets, int from, int to) {
      Batch batch = waiting[bough];
      for (int i = from; i < to; i++) {
        int ref = chunk.ref(offsets[i] / stride);
        if (wanted.get(ref)) {
          if (batch.count == batch.capacity) {
            stage(bough);
          }
          batch.add(chunkRows, offsets[i], ref);
        }
      }
    }

    void stage(int bough) {
      Batch batch = waiting[bough];
      if (batch.count == 0) {
        return;
      }
      Router router = tree.boughs().get(bough);
      int firstCell = tree.firstCells()[bough];
      int[] counts = new int[router.ends()];
      used = 0;
      router.route(
          sorter,
          batch.rows,
          batch.count,
          (end, offsets, from, to) ->
              counts[end] = encode(firstCell + end, batch, offsets, from, to));
      staged.get(bough).add(encoded, counts);
      batch.count = 0;
    }

    /** Returns how many of the rows are not wild. */
    private int encode(int cell, Batch batch, int[] offsets, int from, int to) {
      int tame = 0;
      for (int i = from; i < to; i++) {
        int ref = batch.refs[offsets[i] / stride];
        if (encode(cell, batch.rows, offsets[i], ref) < Margins.WILD) {
          encoded[used + layout.refField()] = ref;
          used += layout.fields();
          tame++;
        } else {
          requireFar(ref);
          int[] row = new int[layout.fields()];
          row[layout.refField()] = ref;
          wild.add(row, new int[] {1});
          reached[shape.wildCell()] = true;
        }
      }
      if (tame > 0 && !reached[cell]) {
        reached[cell] = true;
      }
      return tame;
    }

    /** Searches pass over the wild records as far away, so that must be why this one failed. */
    private void requireFar(int ref) {
      Frame frame = shape.frame();
      Verify.verify(
          frame.leastNorm(pieces.point(ref, frame.scales)) >= Margins.LEAST_WILD_NORM,
          "A record can't be encoded, and is not far away.");
    }

    private float encode(int cell, float[] rows, int offset, int ref) {
      float[] centers = shape.centers();
      double[] anchor = shape.anchors()[cell];
      if (anchor == null) {
        return Kernel.ACTIVE.encode(layout, rows, offset, centers, cell * stride, encoded, used);
      }
      Frame frame = shape.frame();
      Frame.offset(frame.precise(pieces.point(ref, frame.scales)), anchor, gap);
      return Kernel.ACTIVE.encode(
          layout, gap, 0, centers, shape.wildCell() * stride, encoded, used);
    }
  }
}
