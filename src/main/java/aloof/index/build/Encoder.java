package aloof.index.build;

import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import aloof.model.Rows;
import aloof.task.Scheduler;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Reads records once, and turns them into the blocks of their cells. Cache misses, not arithmetic,
 * would set the pace, so rows wait at each of the tree's boughs until there are enough to share its
 * tables. All workers fill the same blocks.
 */
public final class Encoder {
  private static final int WAITING_ROWS_PER_CELL = 4;
  private static final int LEAST_WAITING_ROWS = 64;

  /** A worker needs this much work to pay for its waiting rows. */
  private static final int RECORDS_PER_WORKER = 250_000;

  private final Shape shape;
  private final BlockLayout layout;
  private final int stride;
  private final RowRefs pieces;
  private final List<Router> boughs;
  private final List<Staging> staged;
  private final Staging wild;

  private Encoder(Shape shape, RowRefs pieces) {
    this.shape = shape;
    this.layout = shape.layout();
    this.stride = layout.stride();
    this.pieces = pieces;
    boughs = shape.tree().boughs;
    staged = boughs.stream().map(bough -> new Staging(layout, bough.ends.size())).toList();
    wild = new Staging(layout, 1);
  }

  /** Each cell's blocks for the references from {@code first} on. */
  public static Block[][] encode(Shape shape, RowRefs pieces, int first, Scheduler scheduler) {
    if (first == pieces.size()) {
      return new Block[shape.cells()][0];
    }
    Encoder encoder = new Encoder(shape, pieces);
    int count = Math.clamp((pieces.size() - first) / RECORDS_PER_WORKER, 1, scheduler.cores());
    Chunks chunks = new Chunks(pieces, first);
    scheduler.parallel(count, _ -> encoder.new Worker().run(chunks));
    Block[][] cells = new Block[shape.cells()][];
    AtomicInteger next = new AtomicInteger();
    scheduler.parallel(count, _ -> encoder.pack(next, cells));
    return cells;
  }

  private void pack(AtomicInteger next, Block[][] cells) {
    CellPacker packer = new CellPacker(shape, pieces);
    int bough = 0;
    for (int cell = next.getAndIncrement(); cell < cells.length; cell = next.getAndIncrement()) {
      while (bough + 1 < boughs.size() && firstCell(bough + 1) <= cell) {
        bough++;
      }
      Staging staging = cell == shape.wildCell() ? wild : staged.get(bough);
      int place = cell == shape.wildCell() ? 0 : cell - firstCell(bough);
      cells[cell] = packer.pack(cell, staging.take(place), staging.count(place));
    }
  }

  private int firstCell(int bough) {
    return boughs.get(bough).ends.getFirst().leaf;
  }

  /** Deals out the references, a chunk of one piece at a time. */
  private static final class Chunks {
    private final RowRefs pieces;
    private int next;

    Chunks(RowRefs pieces, int first) {
      this.pieces = pieces;
      next = first;
    }

    /** The first reference and the count, which is 0 at the end. */
    synchronized int[] take() {
      int from = next;
      if (from < pieces.size()) {
        next = Math.min(from + Rows.CHUNK, pieces.start(pieces.pieceOf(from) + 1));
      }
      return new int[] {from, next - from};
    }
  }

  /** The rows that wait at one bough, and their references. */
  private final class Batch {
    final float[] rows;
    final int[] refs;
    int count;

    Batch(Router bough) {
      refs = new int[Math.max(LEAST_WAITING_ROWS, WAITING_ROWS_PER_CELL * bough.ends.size())];
      rows = layout.newRows(refs.length);
    }
  }

  private final class Worker {
    private final Batch[] waiting = boughs.stream().map(Batch::new).toArray(Batch[]::new);
    private final int capacity =
        Stream.of(waiting).mapToInt(batch -> batch.refs.length).max().orElseThrow();
    private final Sorter sorter = new Sorter(stride, capacity);
    private final float[] gap = layout.newRows(1);

    /** A batch's rows, encoded in the order of their cells. */
    private final int[] encoded = new int[capacity * layout.fields() + BlockLayout.LANES];

    private int used;

    void run(Chunks chunks) {
      Frame.Reader reader = shape.frame().new Reader();
      float[] rows = layout.newRows(Rows.CHUNK);
      Sorter trunkSorter = new Sorter(stride, Rows.CHUNK);
      Router trunk = shape.tree().trunk;
      for (int[] chunk = chunks.take(); chunk[1] > 0; chunk = chunks.take()) {
        int first = chunk[0];
        int piece = pieces.pieceOf(first);
        reader.read(pieces.rows(piece), first - pieces.start(piece), chunk[1], rows);
        trunk.route(
            trunkSorter,
            rows,
            chunk[1],
            (bough, offsets, from, to) -> hold(bough, rows, first, offsets, from, to));
      }
      for (int bough = 0; bough < waiting.length; bough++) {
        stage(bough);
      }
    }

    private void hold(int bough, float[] rows, int firstRef, int[] offsets, int from, int to) {
      Batch batch = waiting[bough];
      for (int i = from; i < to; i++) {
        if (batch.count == batch.refs.length) {
          stage(bough);
        }
        System.arraycopy(rows, offsets[i], batch.rows, batch.count * stride, stride);
        batch.refs[batch.count++] = firstRef + offsets[i] / stride;
      }
    }

    private void stage(int bough) {
      Batch batch = waiting[bough];
      Router router = boughs.get(bough);
      int firstCell = firstCell(bough);
      int[] counts = new int[router.ends.size()];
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
      float[] centers = shape.tree().centers;
      double[] anchor = shape.anchors()[cell];
      if (anchor == null) {
        return Kernel.ACTIVE.encode(layout, rows, offset, centers, cell * stride, encoded, used);
      }
      Frame.offset(shape.frame().precise(pieces.point(ref, shape.scales())), anchor, gap);
      return Kernel.ACTIVE.encode(
          layout, gap, 0, centers, shape.wildCell() * stride, encoded, used);
    }
  }
}
