package aloof.index;

import static aloof.kernel.Layout.WIDTH;

import aloof.task.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rungs of the bound ladder that need only one index. Every record waits on exactly one rung
 * with a bound on its score, until a cut-off settles it or it leaves from the top. Not safe for two
 * calls at once.
 */
public final class Climber {
  /** The name of the lowest rung. */
  public static final String CELL_REACH = "cell reach";

  /** A rung's name, its records so far, and the time spent on reaching it. */
  public record Tally(String name, long settled, long open, long nanos) {}

  /** Gives new bounds to a range of the items from the rung below, which are in slot order. */
  private interface Step {
    void run(long[] items, int from, int to, Ranking into);
  }

  private static final class Rung {
    final String name;

    /** How many items it takes from below for each one that leaves the top. */
    final double share;

    final Step step;
    final Ranking waiting = new Ranking();
    long settled;
    long nanos;

    Rung(String name, double share, Step step) {
      this.name = name;
      this.share = share;
      this.step = step;
    }
  }

  /** The first rung that costs more than looking a record up in the {@link Memory}. */
  private static final int FIRST_SCAN = 2;

  /** The steps of one climb, as multiples of each rung's share. */
  private static final double[] WIDTHS = {0.35, 0.65};

  /** Items lifted at once, so that those that settle are never all held. */
  private static final int SLICE = 1 << 17;

  private final Index index;
  private final int k;
  private final Scheduler scheduler;
  private final double unit;

  /** The cut-off of the climb in progress. */
  private double cutoff;

  private final List<Rung> rungs;
  private final int nearCells;
  private final int nodeCells;

  public Climber(Index index, int k, Scheduler scheduler) {
    this.index = index;
    this.k = k;
    this.scheduler = scheduler;
    unit = index.shape.frame().unit;

    int times = breadth(k);
    nearCells = 4 * times;
    nodeCells = 32 * times;
    rungs =
        List.of(
            new Rung(CELL_REACH, 0, (_, _, _, _) -> {}),
            new Rung("cell moments", 512.0 / WIDTH, byCell(CellBounds::byMoments)),
            new Rung(
                "inner rows",
                128,
                byCell(
                    (bounds, cell, items, from, to, into) ->
                        bounds.byInnerRows(cell, 256 * times, items, from, to, into))),
            new Rung(
                "own cell",
                48,
                byCell(
                    (bounds, cell, items, from, to, into) ->
                        bounds.byInnerRows(cell, 1536 * times, items, from, to, into))),
            new Rung("near cells", 12, byProbe(nearCells)),
            new Rung("own node", 3, byProbe(nodeCells)));
    long start = scheduler.nanos();
    CellBounds bounds = new CellBounds(index, k);
    for (int cell = 0; cell < index.cells.length; cell++) {
      bounds.byReach(cell, rungs.getFirst().waiting);
    }
    rungs.getFirst().nanos = scheduler.nanos() - start;
  }

  /** A larger k needs this many times the rows to choose its neighbors from. */
  public static int breadth(int k) {
    return Math.ceilDiv(k, 64);
  }

  /**
   * Settles what is under the cut-off, moves records at or over the floor up the rungs, best bound
   * first, and returns about {@code beam} from the top as {@link Ranked} items that number slots.
   */
  public long[] climb(double cutoff, double floor, int beam) {
    this.cutoff = cutoff;
    for (int r = 0; r < rungs.size(); r++) {
      settle(r);
    }
    Ranking top = rungs.getLast().waiting;
    // Small steps first: once the top holds a beam, nothing under its last needs to climb yet.
    for (double width : WIDTHS) {
      for (int r = 1; r < rungs.size(); r++) {
        lift(
            r,
            Math.max(floor, top.boundAt(beam)),
            (long) Math.ceil(width * beam * rungs.get(r).share));
      }
    }
    settle(rungs.size() - 2);
    settle(rungs.size() - 1);
    long[] best = top.take(floor, beam);
    for (long item : best) {
      handOver(Ranked.number(item));
    }
    return best;
  }

  /** Moves about this many of the best items at or over the floor to a rung, from the one below. */
  private void lift(int r, double floor, long most) {
    Rung rung = rungs.get(r);
    long start = scheduler.nanos();
    long[] taken = rungs.get(r - 1).waiting.take(floor, most);
    Ranked.sortByNumber(taken);
    long[] items = r == FIRST_SCAN && index.memory.inherited() ? recall(taken) : taken;
    // The first rung's items are whole blocks.
    int slice = r == 1 ? SLICE / WIDTH : SLICE;
    for (int from = 0; from < items.length; from += slice) {
      step(r, Arrays.copyOfRange(items, from, Math.min(items.length, from + slice)));
    }
    rung.nanos += scheduler.nanos() - start;
  }

  private void step(int r, long[] items) {
    Rung rung = rungs.get(r);
    Ranking[] results = new Ranking[Math.min(Math.ceilDiv(items.length, 64), scheduler.cores())];
    scheduler.parallel(
        results.length,
        part -> {
          results[part] = new Ranking();
          rung.step.run(
              items,
              (int) ((long) items.length * part / results.length),
              (int) ((long) items.length * (part + 1) / results.length),
              results[part]);
        });
    for (Ranking result : results) {
      result.drop(cutoff, item -> rung.settled += records(r, item));
      rung.waiting.addAll(result);
    }
  }

  /** Lifts the items that earlier runs probed straight to their rung, and returns the others. */
  private long[] recall(long[] items) {
    int kept = 0;
    for (long item : items) {
      int slot = Ranked.number(item);
      Memory.Entry known = index.memory.recall(new Memory.Ref(index.ref(slot)), k + 1, nearCells);
      if (known == null) {
        items[kept++] = item;
      } else {
        rungs
            .get(rungs.size() - (known.cells() < nodeCells ? 2 : 1))
            .waiting
            .add(Math.min(Ranked.bound(item), known.witnesses().score(k, unit)), slot);
      }
    }
    return Arrays.copyOf(items, kept);
  }

  /** Lets the gateway's first probe for a record that leaves the top be answered from its climb. */
  private void handOver(int slot) {
    Memory.Entry known = index.memory.recall(new Memory.Ref(index.ref(slot)), k + 1, 0);
    Memory.Key key = new Memory.Point(index.point(index.ref(slot)));
    if (known != null && index.memory.recall(key, k + 1, known.cells()) == null) {
      var _ = index.memory.add(key, known.witnesses(), k + 1, known.cells());
    }
  }

  private void settle(int r) {
    Rung rung = rungs.get(r);
    rung.waiting.drop(cutoff, item -> rung.settled += records(r, item));
  }

  private long records(int r, long item) {
    Block block = index.blockOf(Ranked.number(item));
    return r == 0 ? block.records() : block.copies(Ranked.number(item) % WIDTH);
  }

  /** The highest bound that still waits here, or -1. */
  public double rest() {
    return rungs.stream().mapToDouble(rung -> rung.waiting.best()).max().orElseThrow();
  }

  public List<Tally> tallies() {
    return IntStream.range(0, rungs.size())
        .mapToObj(
            r -> {
              Rung rung = rungs.get(r);
              return new Tally(
                  rung.name,
                  rung.settled,
                  rung.waiting.stream().map(item -> records(r, item)).sum(),
                  rung.nanos);
            })
        .toList();
  }

  private interface CellStep {
    void run(CellBounds bounds, int cell, long[] items, int from, int to, Ranking into);
  }

  private Step byCell(CellStep step) {
    return (items, from, to, into) -> {
      CellBounds bounds = new CellBounds(index, k);
      for (int first = from, end; first < to; first = end) {
        int cell = index.cellOf(Ranked.number(items[first]));
        end = first + 1;
        while (end < to && index.cellOf(Ranked.number(items[end])) == cell) {
          end++;
        }
        step.run(bounds, cell, items, first, end, into);
      }
    };
  }

  private Step byProbe(int cells) {
    int size = Prober.batch(index, k, scheduler.cores());
    return (items, from, to, into) -> {
      for (int first = from; first < to; first += size) {
        probe(Arrays.copyOfRange(items, first, Math.min(to, first + size)), cells, into);
      }
    };
  }

  private void probe(long[] items, int cells, Ranking into) {
    int[] refs = Arrays.stream(items).mapToInt(item -> index.ref(Ranked.number(item))).toArray();
    Arrays.stream(refs).forEach(index.pieces::expect);
    List<double[]> points = Arrays.stream(refs).mapToObj(index::point).toList();
    double[] radii = new double[items.length];
    Arrays.fill(radii, Double.POSITIVE_INFINITY);
    Witnesses[] found = Prober.probe(index, points, radii, Memory.withSpare(k + 1), cells);
    for (int q = 0; q < items.length; q++) {
      Witnesses near = found[q];
      double bound = near.score(k, unit);
      // Reading the neighbors costs a tenth of the next rung, and may settle a near miss.
      if (bound >= cutoff && bound < cutoff * Search.LOOSENESS) {
        near = near.measured(index, points.get(q));
      }
      near = index.memory.add(new Memory.Ref(refs[q]), near, k + 1, cells);
      into.add(Math.min(Ranked.bound(items[q]), near.score(k, unit)), Ranked.number(items[q]));
    }
  }
}
