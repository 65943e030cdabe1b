package aloof.index.build;

import static aloof.kernel.BlockLayout.LANES;
import static aloof.kernel.BlockLayout.WIDTH;
import static aloof.kernel.Tables.BINS;
import static aloof.kernel.Tables.ROWS;

import aloof.kernel.BlockLayout;
import aloof.kernel.Tables;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Some of an index's rows again, in tiles and groups of tiles with tight boxes: see {@link Tables}.
 * Only the last tile and the last group aren't full. Each row has its bins, which only rule it out,
 * and the fields that it has in its block. Immutable.
 */
public final class Boxes {
  public static final int GROUP_ROWS = ROWS * ROWS;

  /** The rows of one task. */
  private static final int PORTION = 4 * GROUP_ROWS;

  /** At most one row in this many is also held in {@link #plain}. */
  private static final int PLAIN_ONE_IN = 16;

  private record Stored(int number, float[] values) {}

  /** The rows to hold, by their numbers. Safe for many threads. */
  public interface Source {
    int count();

    /** Shows each row of a range in its block. */
    void blocks(int from, int to, InBlock each);

    /** Shows where each row of a range lies in the frame. */
    void positions(int from, int to, Position each);
  }

  public interface InBlock {
    void accept(int number, int cell, int[] block, int row);
  }

  public interface Position {
    /** {@code stored} says that they are from the stored values, since its codes are too coarse. */
    void accept(int number, float[] values, boolean stored);
  }

  /** The cells that its rows were encoded in, which the index may since have replaced. */
  public final Shape shape;

  public final int rows;
  public final int tileCount;
  public final Grid.Ranges ranges;
  public final Forks forks;
  public final byte[] tiles;

  /** A head for each group's tiles, and then one for each {@code ROWS} groups. */
  public final byte[] heads;

  /** Row-major. In place of the norm is the cell, or the complement of a row's number in plain. */
  public final int[] fields;

  /** The positions of rows whose codes are too coarse. */
  public final float[] plain;

  private final int features;

  public Boxes(Shape shape, Grid grid, Source source, Scheduler scheduler) {
    this.shape = shape;
    BlockLayout layout = shape.layout();
    features = layout.features();
    rows = source.count();
    tileCount = Math.ceilDiv(rows, ROWS);
    tiles = new byte[tileCount * ROWS * features];
    List<Stored> stored = new ArrayList<>();
    ranges = encode(grid, source, stored, scheduler);
    int[] places = new int[rows];
    BoxSorter sorter = new BoxSorter(features, tiles, rows, ranges);
    sorter.sort(scheduler);
    forks = sorter.forks;
    for (int place = 0; place < rows; place++) {
      places[sorter.numbers[place]] = place;
    }
    heads = new byte[head(groups() + Math.ceilDiv(groups(), ROWS))];
    scheduler.parallel(groups(), this::finish);
    fields = new int[rows * layout.fields() + LANES];
    InBlock copy =
        (number, cell, block, row) -> {
          int at = places[number] * layout.fields();
          for (int field = 0; field < layout.fields(); field++) {
            fields[at + field] = block[field * WIDTH + row];
          }
          fields[at + layout.normField()] = cell;
        };
    scheduler.parallel(portions(), p -> source.blocks(p * PORTION, end(p), copy));
    plain = layout.newRows(stored.size());
    for (int i = 0; i < stored.size(); i++) {
      System.arraycopy(stored.get(i).values, 0, plain, i * layout.stride(), features);
      fields[places[stored.get(i).number] * layout.fields() + layout.normField()] = ~i;
    }
  }

  /** What a row takes, also while it is built. */
  public static int rowBytes(BlockLayout layout) {
    return layout.features()
        + Integer.BYTES * (layout.fields() + 4 + layout.stride() / PLAIN_ONE_IN);
  }

  private int portions() {
    return Math.ceilDiv(rows, PORTION);
  }

  private int end(int portion) {
    return Math.min(rows, (portion + 1) * PORTION);
  }

  /** Leaves the bins row-major. */
  private Grid.Ranges encode(Grid grid, Source source, List<Stored> kept, Scheduler scheduler) {
    Grid.Ranges[] found = new Grid.Ranges[portions()];
    scheduler.parallel(
        found.length,
        p -> {
          found[p] = Grid.Ranges.empty(features);
          source.positions(
              p * PORTION,
              end(p),
              (number, values, stored) -> {
                grid.encode(values, tiles, number * features, found[p]);
                if (stored) {
                  keep(number, values, kept);
                }
              });
        });
    return Arrays.stream(found).reduce(Grid.Ranges.empty(features), Grid.Ranges::with);
  }

  private synchronized void keep(int number, float[] values, List<Stored> kept) {
    if (kept.size() <= rows / PLAIN_ONE_IN) {
      kept.add(new Stored(number, values.clone()));
    }
  }

  /** Turns a group's tiles column-major, and writes their boxes and its own. */
  private void finish(int group) {
    Box all = new Box();
    for (int tile = group * ROWS; tile < Math.min(tileCount, (group + 1) * ROWS); tile++) {
      byte[] bins = Arrays.copyOfRange(tiles, start(tile), start(tile + 1));
      Box box = new Box();
      box.rows = Math.min(ROWS, rows - tile * ROWS);
      for (int row = 0; row < box.rows; row++) {
        widen(bins, row * features, box.lows, box.highs);
      }
      for (int f = 0; f < features; f++) {
        int sum = 0;
        for (int row = 0, at = start(tile) + f * ROWS; row < ROWS; row++) {
          tiles[at + row] = bins[row * features + f];
          sum += bins[row * features + f];
        }
        box.sums[f] = sum;
        all.sums[f] += sum;
      }
      box.write(head(group) + tile % ROWS);
      widen(box.lows, 0, all.lows, all.highs);
      widen(box.highs, 0, all.lows, all.highs);
      all.rows += box.rows;
    }
    all.write(head(groups() + group / ROWS) + group % ROWS);
  }

  private final class Box {
    final byte[] lows = new byte[features];
    final byte[] highs = new byte[features];
    final int[] sums = new int[features];
    int rows;

    Box() {
      Arrays.fill(lows, (byte) BINS);
    }

    void write(int at) {
      for (int f = 0; f < features; f++) {
        heads[at + f * ROWS] = lows[f];
        heads[at + (features + f) * ROWS] = highs[f];
        heads[at + (2 * features + f) * ROWS] = (byte) ((sums[f] + rows / 2) / rows);
      }
    }
  }

  /** Has a box take in a row-major row. */
  static void widen(byte[] bins, int at, byte[] lows, byte[] highs) {
    for (int f = 0; f < lows.length; f++) {
      lows[f] = (byte) Math.min(lows[f], bins[at + f]);
      highs[f] = (byte) Math.max(highs[f], bins[at + f]);
    }
  }

  public int groups() {
    return Math.ceilDiv(rows, GROUP_ROWS);
  }

  /** Where a tile starts. */
  public int start(int tile) {
    return tile * ROWS * features;
  }

  /** Where a head starts. */
  public int head(int number) {
    return 3 * start(number);
  }
}
