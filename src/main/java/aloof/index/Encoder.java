package aloof.index;

import static aloof.kernel.Layout.WIDTH;

import aloof.kernel.Kernel;
import aloof.kernel.Layout;
import aloof.model.Rows;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Reads records once, and turns them into the blocks of their cells. */
final class Encoder {
  /** Rows routed together: enough to share each fork's table, few enough to stay in the cache. */
  private static final int BATCH_FLOATS = 4096 * 40;

  /** With fewer, a large tree's lowest forks would fetch their tables for one row each. */
  private static final int BATCH_ROWS_PER_CELL = 4;

  /** Each worker keeps a part-filled block for every cell, so it needs this much work to pay. */
  private static final int RECORDS_PER_WORKER = 100_000;

  private final Shape shape;
  private final Layout layout;
  private final Pieces pieces;

  private Encoder(Shape shape, Pieces pieces) {
    this.shape = shape;
    this.layout = shape.layout();
    this.pieces = pieces;
  }

  /** Each cell's blocks for the references from {@code first} on. */
  static Block[][] encode(Shape shape, Pieces pieces, int first, Scheduler scheduler) {
    Encoder encoder = new Encoder(shape, pieces);
    int count = Math.clamp((pieces.size() - first) / RECORDS_PER_WORKER, 1, scheduler.cores());
    List<Worker> workers = Stream.generate(() -> encoder.new Worker()).limit(count).toList();
    Chunks chunks = new Chunks(pieces, first);
    scheduler.parallel(count, w -> workers.get(w).run(chunks));
    Block[][] cells = new Block[shape.cells()][];
    AtomicInteger next = new AtomicInteger();
    scheduler.parallel(
        count,
        _ -> {
          CellPacker packer = new CellPacker(shape, pieces);
          for (int cell = next.getAndIncrement();
              cell < cells.length;
              cell = next.getAndIncrement()) {
            for (Worker worker : workers) {
              packer.add(worker.staged.set(cell, List.of()), worker.counts[cell]);
            }
            cells[cell] = packer.pack(cell);
          }
        });
    return cells;
  }

  /** Deals out the references, a chunk of one piece at a time. */
  private static final class Chunks {
    private final Pieces pieces;
    private int next;

    Chunks(Pieces pieces, int first) {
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

  private final class Worker {
    /** Each cell's row-major blocks. */
    final List<List<int[]>> staged =
        new ArrayList<>(Stream.<List<int[]>>generate(ArrayList::new).limit(shape.cells()).toList());

    final int[] counts = new int[shape.cells()];
    private final int[][] open = new int[shape.cells()][];
    private final int batch =
        Math.max(BATCH_FLOATS / layout.stride(), BATCH_ROWS_PER_CELL * shape.cells());
    private final int capacity = Math.max(Rows.CHUNK, Math.min(pieces.size() + Rows.CHUNK, batch));
    private final float[] rows = layout.newRows(capacity);
    private final int[] refs = new int[capacity];
    private final float[] gap = layout.newRows(1);

    void run(Chunks chunks) {
      Frame.Reader reader = shape.frame().new Reader();
      Tree.Sorter sorter = new Tree.Sorter(layout.stride(), capacity);
      int held = 0;
      for (boolean more = true; more; ) {
        int[] chunk = chunks.take();
        more = chunk[1] > 0;
        if (more) {
          int piece = pieces.pieceOf(chunk[0]);
          reader.read(pieces.rows(piece), chunk[0] - pieces.start(piece), chunk[1], rows, held);
          for (int r = 0; r < chunk[1]; r++) {
            refs[held++] = chunk[0] + r;
          }
        }
        if (!more || held + Rows.CHUNK > capacity) {
          shape.tree().route(sorter, rows, held, this::stage);
          held = 0;
        }
      }
    }

    private void stage(int cell, int[] offsets, int from, int to) {
      int stride = layout.stride();

      for (int i = from; i < to; i++) {
        int at = room(cell);
        int home = cell;
        if (!(encode(cell, offsets[i], at) < Margins.WILD)) {
          home = shape.wildCell();
          at = room(home);
        }
        open[home][at + layout.refField()] = refs[offsets[i] / stride];
        counts[home]++;
      }
    }

    private float encode(int cell, int offset, int at) {
      double[] anchor = shape.anchors()[cell];
      if (anchor == null) {
        return Kernel.ACTIVE.encode(
            layout, rows, offset, shape.tree().centers, cell * layout.stride(), open[cell], at);
      }
      Frame.offset(
          shape.frame().precise(pieces.point(refs[offset / layout.stride()], shape.scales())),
          anchor,
          gap);
      return Kernel.ACTIVE.encode(
          layout, gap, 0, shape.tree().centers, shape.wildCell() * layout.stride(), open[cell], at);
    }

    /** Where the cell's next row goes in its open block. */
    private int room(int cell) {
      int row = counts[cell] % WIDTH;
      if (row == 0 && staged.get(cell).size() * WIDTH == counts[cell]) {
        open[cell] = layout.newBlock();
        staged.get(cell).add(open[cell]);
      }
      return row * layout.fields();
    }
  }
}
