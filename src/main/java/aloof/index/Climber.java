package aloof.index;

import static aloof.kernel.Layout.WIDTH;

import aloof.task.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rungs of the bound ladder that need only one index. Every record waits on exactly one rung
 * with a bound on its score, until a cut-off settles it or it leaves from the top. Not safe for two
 * calls at once.
 */
public final class Climber {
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

  private final Index index;
  private final int k;
  private final Scheduler scheduler;
  private final Search search;
  private final List<Rung> rungs;

  public Climber(Index index, int k, Scheduler scheduler) {
    this.index = index;
    this.k = k;
    this.scheduler = scheduler;
    search = new Search(index, scheduler);
    // Larger k needs proportionally more rows to choose from.
    int times = Math.ceilDiv(k, 64);
    rungs =
        List.of(
            new Rung("cell reach", 0, (_, _, _, _) -> {}),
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
            new Rung("near cells", 12, byProbe(4 * times)),
            new Rung("own node", 3, byProbe(32 * times)));
    long start = scheduler.nanos();
    CellBounds bounds = new CellBounds(index, k);
    for (int cell = 0; cell < index.cells.length; cell++) {
      bounds.byReach(cell, rungs.getFirst().waiting);
    }
    rungs.getFirst().nanos = scheduler.nanos() - start;
  }

  /**
   * Settles what is under the cut-off, moves each rung's best records at or over the floor up one
   * rung, and returns about {@code beam} from the top as {@link Ranking} items that number slots.
   */
  public long[] climb(double cutoff, double floor, int beam) {
    settle(0, cutoff);
    for (int r = 1; r < rungs.size(); r++) {
      Rung rung = rungs.get(r);
      long start = scheduler.nanos();
      long[] items = rungs.get(r - 1).waiting.take(floor, (long) (beam * rung.share));
      Ranking.sortByNumber(items);
      int parts = Math.clamp(items.length / 64, 1, scheduler.cores());
      Ranking[] results = new Ranking[parts];
      scheduler.parallel(
          items.length == 0 ? 0 : parts,
          part -> {
            results[part] = new Ranking();
            rung.step.run(
                items,
                (int) ((long) items.length * part / parts),
                (int) ((long) items.length * (part + 1) / parts),
                results[part]);
          });
      for (int part = 0; part < parts && items.length > 0; part++) {
        rung.waiting.addAll(results[part]);
      }
      settle(r, cutoff);
      rung.nanos += scheduler.nanos() - start;
    }
    return rungs.getLast().waiting.take(floor, beam);
  }

  private void settle(int r, double cutoff) {
    Rung rung = rungs.get(r);
    rung.waiting.drop(cutoff, item -> rung.settled += records(r, item));
  }

  private long records(int r, long item) {
    Block block = index.blockOf(Ranking.number(item));
    return r == 0 ? block.records() : block.copies(Ranking.number(item) % WIDTH);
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
        int cell = index.cellOf(Ranking.number(items[first]));
        end = first + 1;
        while (end < to && index.cellOf(Ranking.number(items[end])) == cell) {
          end++;
        }
        step.run(bounds, cell, items, first, end, into);
      }
    };
  }

  private Step byProbe(int cells) {
    return (items, from, to, into) -> {
      for (int first = from; first < to; first += search.probeBatch(k)) {
        long[] batch = Arrays.copyOfRange(items, first, Math.min(to, first + search.probeBatch(k)));
        Nearest[] nearest =
            Stream.generate(() -> new Nearest(k + 1, Double.POSITIVE_INFINITY))
                .limit(batch.length)
                .toArray(Nearest[]::new);
        search.probe(
            Queries.of(
                index,
                Arrays.stream(batch)
                    .mapToObj(item -> index.point(index.ref(Ranking.number(item))))
                    .toList()),
            nearest,
            cells);
        for (int q = 0; q < batch.length; q++) {
          into.add(
              Math.min(
                  Ranking.bound(batch[q]), nearest[q].sumOfOthers() / index.shape.frame().unit),
              Ranking.number(batch[q]));
        }
      }
    };
  }
}
