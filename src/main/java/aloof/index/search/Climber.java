package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;
import static com.google.common.base.Preconditions.checkState;

import aloof.task.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rungs of the bound ladder that need only one index. Every record waits on exactly one rung
 * with a bound on its score, until a cut-off settles it or it leaves from the top. Not safe for two
 * calls at once.
 */
public final class Climber {
  /** A rung's name, its records so far, and the CPU time spent on reaching it. */
  public record Tally(String name, long settled, long open, long nanos) {}

  /** Says where the probes are made. */
  public interface Plan {
    Plan EVERY_PROBE = (items, _, here) -> here.apply(items);

    /** The bounds from a probe for some items. It may find some elsewhere than {@code here}. */
    double[] probe(long[] items, int cells, Function<long[], double[]> here);
  }

  /** Gives new bounds to some items from the rung below, which are in slot order. */
  private interface Step {
    List<Ranking> run(long[] items, double floor);
  }

  private interface CellStep {
    void run(CellBounds bounds, int cell, long[] items, int from, int to, Ranking into);
  }

  private final class Rung {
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

    /** The lowest rung's items are whole blocks. */
    long records(long item) {
      int slot = Ranked.number(item);
      return this == reach ? selection.records(slot / WIDTH) : selection.copies(slot);
    }

    void settle(Ranking items, double cutoff) {
      items.drop(cutoff, item -> settled += records(item));
    }

    Tally tally() {
      return new Tally(name, settled, waiting.stream().map(this::records).sum(), nanos);
    }
  }

  /** The steps of one climb, as multiples of each rung's share. */
  private static final double[] WIDTHS = {0.35, 0.65};

  /** Records lifted at once, so that those that settle are never all held. */
  private static final int SLICE = 1 << 17;

  /** Items that are worth waking a core for. */
  private static final int CORE_ITEMS = 512;

  /** Each core holds a {@link Pool} of up to a megabyte, and more would only wait for memory. */
  private static final int MAX_CORES = 16;

  /** The most cells that lend rows to another's pool. */
  private static final int LENDERS = 12;

  private final Index index;
  private final Selection selection;
  private final int k;
  private final Plan plan;
  private final Scheduler scheduler;
  private final ProbeBounds probes;
  private final int nodeCells;
  private final Rung reach;
  private final Rung moments;
  private final Rung near;
  private final Rung top;
  private final List<Rung> rungs;

  /** It is beside the others, for the records that {@link Covers} keep under the floor. */
  private final Rung covered = new Rung("proof", 0, (_, _) -> List.of());

  private final Covers covers;

  // The covers' changes and the floor at the last search for covered records.
  private long swept;
  private double sweptFloor;

  /** The least that the highest bound on the ladder has been. */
  private double depth = Ranking.NO_BOUND;

  /** A cover under this takes its record off the ladder. It is at least the floor. */
  private double shelter;

  public Climber(Index index, int k, Plan plan, Scheduler scheduler) {
    this(Selection.all(index), new Covers(index, k, (_, _) -> {}), k, plan, scheduler);
  }

  /** Only the selected records climb. */
  public Climber(Selection selection, Covers covers, int k, Plan plan, Scheduler scheduler) {
    this.covers = covers;
    this.plan = plan;
    this.selection = selection;
    index = selection.index;
    this.k = k;
    this.scheduler = scheduler;
    probes = new ProbeBounds(selection, k, covers, scheduler);
    int times = breadth(k);
    nodeCells = probeCells(1, k);
    reach = new Rung("cell reach", 0, (_, _) -> List.of());
    moments = new Rung("cell moments", 512.0 / WIDTH, byCell(CellBounds::byMoments));
    Rung inner = new Rung("inner rows", 128, byPool(256 * times, 0));
    Rung own = new Rung("own cell", 48, byPool(1536 * times, LENDERS));
    near = new Rung("near cells", 12, byProbe(0));
    top = new Rung("own node", 3, byProbe(1));
    rungs = List.of(reach, moments, inner, own, near, top);
    long start = scheduler.cpuNanos();
    CellBounds bounds = new CellBounds(selection, k);
    for (int cell = 0; cell < index.cells.count(); cell++) {
      bounds.byReach(cell, reach.waiting);
    }
    reach.nanos = scheduler.cpuNanos() - start;
  }

  /** The cells that one of the two probes looks at. Many neighbors lie less scattered than few. */
  public static int probeCells(int probe, int k) {
    return (probe == 0 ? 4 : 32) * (int) Math.ceil(Math.sqrt(breadth(k)));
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
    depth =
        Math.min(
            depth, rungs.stream().mapToDouble(rung -> rung.waiting.best()).max().orElseThrow());
    // Until a run has a floor, a covered record would otherwise go first, on its own poor bound.
    shelter = Math.max(floor, depth / 2);
    List<Integer> before = floor == sweptFloor && shelter == floor ? sizes() : List.of();
    for (long item : covered.waiting.take(shelter, Long.MAX_VALUE)) {
      moments.waiting.add(Double.POSITIVE_INFINITY, Ranked.number(item));
    }
    sweep(floor);
    // Small steps first: once the top holds a beam, nothing under its last needs to climb yet.
    for (double width : WIDTHS) {
      double bar = Math.max(floor, top.waiting.boundAt(beam));
      for (int r = 1; r < rungs.size(); r++) {
        long most = (long) Math.ceil(width * beam * rungs.get(r).share);
        // Nor does anything under what the next rung up already holds for its own next step.
        Rung rung = rungs.get(r);
        long held = rung == top ? 0 : (long) Math.ceil(beam * rungs.get(r + 1).share);
        lift(
            rungs.get(r - 1),
            rung,
            cutoff,
            floor,
            rung == top ? bar : Math.max(bar, rung.waiting.roughly(held)),
            most);
      }
    }
    cover(top.waiting, floor);
    everyRung().forEach(rung -> rung.settle(rung.waiting, cutoff));
    long[] best = top.waiting.take(floor, beam);

    // Under an unchanged floor items only go up or aside, so the lowest rung that any leaves
    // shrinks. And some item at or over the floor moves: the highest rung that has one lifts it.
    checkState(
        best.length > 0 || !sizes().equals(before) || rest() < floor, "A climb moved no record.");
    return best;
  }

  /**
   * For a record that has left the top: bounds on its nearest k + 1 squares, of which one may be
   * its own. Null unless its last probe was made here, and no seat can lie among its finds.
   */
  public double @Nullable [] takeNearest(int ref) {
    return probes.takeNearest(ref);
  }

  /** The heap that its waiting items and their covers take. */
  public long bytes() {
    return everyRung().mapToLong(rung -> rung.waiting.bytes()).sum()
        + covers.bytes()
        + probes.keptBytes();
  }

  /** About the most that a climb holds besides: a probe's batch, and its items on two rungs. */
  public long workBytes(int beam) {
    long lifted = Math.min(selection.records(), (long) (beam * moments.share * WIDTH));
    long probed = Math.min(lifted, (long) (beam * near.share));
    return 2L * Long.BYTES * lifted + probes.bytes(probed, nodeCells);
  }

  private List<Integer> sizes() {
    return everyRung().map(rung -> rung.waiting.size()).toList();
  }

  private Stream<Rung> everyRung() {
    return Stream.concat(rungs.stream(), Stream.of(covered));
  }

  private void sweep(double floor) {
    long changes = covers.changes();
    if (changes != swept || floor != sweptFloor) {
      long start = scheduler.cpuNanos();
      rungs.stream().skip(1).forEach(rung -> cover(rung.waiting, floor));
      swept = changes;
      sweptFloor = floor;
      covered.nanos += scheduler.cpuNanos() - start;
    }
  }

  /**
   * Takes the covered records out of those that are at or over the floor. One that climbs on meets
   * its cover again at a probe.
   */
  private void cover(Ranking ranking, double floor) {
    if (covers.changes() == 0) {
      return;
    }
    long[] items = ranking.take(floor, Long.MAX_VALUE);
    Ranked.sortByNumber(items);
    int[] refs = index.cells.refs(items);
    for (int i = 0; i < items.length; i++) {
      // Rounded up to the floor, it would come back with each climb and never reach the top.
      double cover = Ranked.rounded(covers.bound(refs[i]));
      if (cover < Math.min(shelter, Ranked.bound(items[i]))) {
        covered.waiting.add(cover, Ranked.number(items[i]));
      } else {
        ranking.add(Ranked.bound(items[i]), Ranked.number(items[i]));
      }
    }
  }

  /** Moves about this many of the best items at or over the bar to the next rung. */
  private void lift(Rung below, Rung rung, double cutoff, double floor, double bar, long most) {
    long start = scheduler.cpuNanos();
    long[] items = below.waiting.take(bar, most);
    Ranked.sortByNumber(items);
    if (below == moments) {
      // No rung could lower a bound of 0.
      Arrays.stream(items)
          .filter(item -> Ranked.bound(item) == 0)
          .forEach(item -> top.waiting.add(0, Ranked.number(item)));
      items = Arrays.stream(items).filter(item -> Ranked.bound(item) > 0).toArray();
    }
    int slice = below == reach ? SLICE / WIDTH : SLICE;
    for (int from = 0; from < items.length; from += slice) {
      long[] part = Arrays.copyOfRange(items, from, Math.min(items.length, from + slice));
      for (Ranking result : rung.step.run(part, floor)) {
        rung.settle(result, cutoff);
        if (rung == moments || rung == near) {
          cover(result, floor);
        }
        rung.waiting.addAll(result);
      }
    }
    rung.nanos += scheduler.cpuNanos() - start;
  }

  /** The highest bound that still waits here, or -1. */
  public double rest() {
    return everyRung().mapToDouble(rung -> rung.waiting.best()).max().orElseThrow();
  }

  public List<Tally> tallies() {
    return everyRung().map(Rung::tally).toList();
  }

  private Step byProbe(int probe) {
    return (items, floor) -> {
      Ranking result = new Ranking();
      int cells = probeCells(probe, k);
      double[] bounds =
          plan.probe(items, cells, some -> probes.probe(some, cells, floor, probe == 1));
      for (int i = 0; i < items.length; i++) {
        result.add(Math.min(Ranked.bound(items[i]), bounds[i]), Ranked.number(items[i]));
      }
      return List.of(result);
    };
  }

  private Step byPool(int rows, int lenders) {
    return byCell(
        (bounds, cell, items, from, to, into) ->
            bounds.byPool(cell, rows, lenders, items, from, to, into));
  }

  private Step byCell(CellStep step) {
    return (items, _) -> {
      int cores = Math.min(MAX_CORES, scheduler.cores());
      Ranking[] results = new Ranking[Math.clamp(items.length / CORE_ITEMS, 1, cores)];
      scheduler.parallel(
          results.length,
          part -> {
            results[part] = new Ranking();
            CellBounds bounds = new CellBounds(selection, k);
            int from = cellEdge(items, items.length * part / results.length);
            int end = cellEdge(items, items.length * (part + 1) / results.length);
            for (int to; from < end; from = to) {
              to = cellEdge(items, from + 1);
              step.run(bounds, cellOf(items[from]), items, from, to, results[part]);
            }
          });
      return List.of(results);
    };
  }

  /** The first place from this one that is not inside one cell's items. */
  private int cellEdge(long[] items, int from) {
    int at = from;
    while (at > 0 && at < items.length && cellOf(items[at]) == cellOf(items[at - 1])) {
      at++;
    }
    return at;
  }

  private int cellOf(long item) {
    return index.cellOf(Ranked.number(item));
  }
}
