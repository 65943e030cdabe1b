package aloof.index.build;

import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import aloof.model.Rows;
import aloof.task.Scheduler;
import java.io.Reader;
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
    for (int read = 0; read < rows && left(); read += chunks.getLast().count) {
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

  /** Gives up what has been staged in a cell. */
  List<CellPacker.Staged> take(int cell) {
    if (cell == shape.wildCell()) {
      return wild.take(0);
    }
    int found = Arrays.binarySearch(tree.firstCells(), cell);
    int bough = found >= 0 ? found : -found - 2;
    return staged.get(bough).take(cell - tree.firstCells()[bough]);
  }

  /** One of a piece's chunks, and the reference of its first row. */
  private record Chunk(Rows piece, int from, int count, int firstRef) {}

  private boolean left() {
    return wanted.nextSetBit(next) >= 0;
  }

  private Chunk nextChunk() {
    int ref = wanted.nextSetBit(next);
    int piece = pieces.pieceOf(ref);
    int from = (ref - pieces.start(piece)) / Rows.CHUNK * Rows.CHUNK;
    int count = Math.min(Rows.CHUNK, pieces.rows(piece).count() - from);
    next = pieces.start(piece) + from + count;
    return new Chunk(pieces.rows(piece), from, count, next - count);
  }

  /** The rows that wait at one bough, and their references. */
  private final class Batch {
    final float[] rows;
    final int[] refs;
    int count;

    Batch(Router bough) {
      refs = new int[Math.max(LEAST_WAITING_ROWS, WAITING_ROWS_PER_CELL * bough.ends())];
      rows = layout.newRows(refs.length);
    }
  }

  private final class Worker {
    private final Batch[] waiting = tree.boughs().stream().map(Batch::new).toArray(Batch[]::new);
    private final int capacity =
        Stream.of(waiting).mapToInt(batch -> batch.refs.length).max().orElseThrow();
    private final Sorter sorter = new Sorter(stride, capacity);
    private final Sorter trunkSorter = new Sorter(stride, Rows.CHUNK);
    private final Frame.Reader reader = shape.frame().new Reader();
    private final float[] chunkRows = layout.newRows(Rows.CHUNK);
    private final float[] gap = layout.newRows(1);

    /** A batch's rows, encoded in the order of their cells. */
    private final int[] encoded = new int[capacity * layout.fields() + BlockLayout.LANES];

    private int used;

    void route(Chunk chunk) {
      reader.read(chunk.piece, chunk.from, chunk.count, chunkRows);
      tree.trunk()
          .route(
              trunkSorter,
              chunkRows,
              chunk.count,
              (bough, offsets, from, to) -> hold(bough, chunk.firstRef, offsets, from, to));
    }

    private void hold(int bough, int firstRef, int[] offsets, int from, int to) {
      Batch batch = waiting[bough];
      for (int i = from; i < to; i++) {
        int ref = firstRef + offsets[i] / stride;
        if (wanted.get(ref)) {
          if (batch.count == batch.refs.length) {
            stage(bough);
          }
          System.arraycopy(chunkRows, offsets[i], batch.rows, batch.count * stride, stride);
          batch.refs[batch.count++] = ref;
        }
      }
    }

    void stage(int bough) {
      Batch batch = waiting[bough];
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
          int[] row = new int[layout.fields()];
          row[layout.refField()] = ref;
          wild.add(row, new int[] {1});
        }
      }
      return tame;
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
