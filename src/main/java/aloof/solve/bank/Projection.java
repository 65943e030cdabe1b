package aloof.solve.bank;

import aloof.kernel.FilteredPoints;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.solve.bank.Evidence.Sampled;
import aloof.solve.protocol.Judged;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Projects a window of a run's candidates into the future. It supposes that the bank discloses all
 * of some budget and the others keep step, and that each candidate to come does as much as those in
 * the window: to raise the cut-off, as a neighbor, and by the triangle bound. Records that are open
 * even then can only be settled by disclosing them. Every count is read in the run's favor.
 */
final class Projection {
  /**
   * A window's beginning: the sample's open records, how many of the bank's records each stands
   * for, and the number of candidates so far.
   *
   * @param next the next verdict's number in the {@link Judged}
   * @param own how many of those candidates were the bank's
   */
  record Start(List<Sampled> open, double weight, int judged, int next, long own) {}

  /** What the window did for a record: its nearer foreign squares, and its best triangle bound. */
  private final class Helped implements FilteredPoints.Query {
    final Sampled record;
    final Squares.Smallest nearer = new Squares.Smallest(k, Squares.NONE);
    double triangle = Double.POSITIVE_INFINITY;
    private final Judged judged;

    Helped(Sampled record, Judged judged) {
      this.record = record;
      this.judged = judged;
    }

    @Override
    public double[] point() {
      return record.point();
    }

    @Override
    public double limit() {
      double reach = record.bound() / k;
      return Math.max(Squares.radius(record.neighbors(), k), reach * reach);
    }

    @Override
    public void visit(int place, double square) {
      if (judged.isNeighbor(place) && square <= Squares.radius(record.neighbors(), k)) {
        nearer.add(square);
      }
      // A record that was itself disclosed is paid for from the budget.
      if (!judged.isOwn(place) || square > 0) {
        triangle = Math.min(triangle, judged.triangle(place, record.point(), square));
      }
    }
  }

  /** Later candidates are more ordinary, so they lie nearer to the open records. */
  private static final double NEIGHBOR_GROWTH = 1.6;

  /** Room for data that behaves unlike any that the projection was tried on. */
  private static final double MARGIN = 1.1;

  /** One record meets too few candidates to tell, so this many of like bounds pool theirs. */
  private static final int POOL = 150;

  /** Too few neighbors to tell how near more of them would be. */
  private static final int FEW = 15;

  private final int k;
  private final int senders;
  private final double weight;
  private final List<Helped> helped;
  private final double[] listed;
  private final double[] recent;
  private final long ownBefore;
  private final double windowsPerRecord;

  /** {@code senders} is how many banks have sent candidates. */
  Projection(Start start, Judged judged, BankView view, int senders) {
    // If some are dropped, the rest of the window shows what each candidate does.
    int from = Math.max(start.next(), judged.first());
    int end = judged.size();
    k = view.k();
    this.senders = Math.max(1, senders);
    weight = start.weight();
    listed = reaching(judged.bounds(), view.cutoff().score());
    recent = reaching(IntStream.range(from, end).mapToDouble(judged::bound), view.cutoff().score());
    ownBefore = start.own();
    windowsPerRecord = windowsPerRecord(judged, from, end, senders - 1);
    helped =
        start.open().stream()
            .sorted(Comparator.comparingDouble(Sampled::bound))
            .map(record -> new Helped(record, judged))
            .toList();
    List<List<Helped>> parts = Lists.partition(helped, 64);
    view.scheduler()
        .parallel(parts.size(), part -> judged.points().within(parts.get(part), from, end));
  }

  private static double[] reaching(DoubleStream verdicts, double least) {
    return verdicts.filter(verdict -> verdict >= least).sorted().toArray();
  }

  /**
   * How many such windows pass for each record that this bank discloses. The others are supposed to
   * keep step. It is infinite while they have sent too few to tell what theirs will do, as when a
   * tiny bank goes first.
   */
  private static double windowsPerRecord(Judged judged, int from, int end, int others) {
    long own = judged.own();
    long ownRecent = IntStream.range(from, end).filter(judged::isOwn).count();
    if (others <= 0 || ownRecent == 0 || end - from - ownRecent < FEW) {
      return Double.POSITIVE_INFINITY;
    }
    double foreignPerOwn = Math.max((double) others, (double) (judged.judged() - own) / own);
    return Math.max(1.0 / ownRecent, foreignPerOwn / (end - from - ownRecent));
  }

  /** Whether the bank clearly has to disclose more than this many records in all. */
  boolean needsMoreThan(double budget) {
    double windows = left(budget) * windowsPerRecord;
    double cutoff = cutoffAt(budget);
    List<Helped> open = helped.stream().filter(one -> one.record.bound() > cutoff).toList();
    if (open.isEmpty()) {
      return false;
    }
    long covers = open.stream().filter(one -> one.triangle <= cutoff).count();
    // The share that no triangle bound reaches is smallest if no two windows reach the same record,
    // as when each candidate stands for a tight group of its own.
    double uncovered = Math.max(0, 1 - windows * high(covers) / open.size());
    return low(disclosures(stillOpen(open, NEIGHBOR_GROWTH * windows, cutoff))) * uncovered * weight
        > left(budget);
  }

  /**
   * One nominee settles a whole tight group, and any bank may send it. The window can't show that
   * while lone records go first.
   */
  private double disclosures(List<Sampled> open) {
    return open.stream()
        .mapToDouble(one -> one.group() == 1 ? 1 : 1.0 / one.group() / senders)
        .sum();
  }

  private double left(double budget) {
    return Math.max(1, MARGIN * budget - ownBefore);
  }

  /**
   * The lowest listed score that the candidates to come will not push off the list, or infinity if
   * they may replace it all.
   */
  double cutoffAt(double budget) {
    double windows = left(budget) * windowsPerRecord;
    int under = 0;
    for (int place = 0; place < listed.length; place++) {
      while (under < recent.length && recent[under] < listed[place]) {
        under++;
      }
      if (windows * high(recent.length - under) < place) {
        return listed[place];
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  /** The records that so many windows of foreign neighbors leave over the cut-off. */
  private List<Sampled> stillOpen(List<Helped> open, double windows, double cutoff) {
    long met = open.stream().mapToLong(one -> one.nearer.list().length).sum();
    if (windows * high(met) >= (double) k * open.size() && met < FEW) {
      return List.of();
    }
    double repeats = windows * high(met) / Math.max(1, met);
    List<Sampled> still = new ArrayList<>();
    int pools = Math.max(1, open.size() / POOL);
    for (List<Helped> pool : Lists.partition(open, Math.ceilDiv(open.size(), pools))) {
      double[] squares =
          pool.stream().flatMapToDouble(one -> Arrays.stream(one.nearer.list())).sorted().toArray();
      double[] coming =
          IntStream.range(0, k)
              .mapToLong(rank -> (long) (rank * pool.size() / repeats))
              .filter(place -> place < squares.length)
              .mapToDouble(place -> squares[(int) place])
              .toArray();
      pool.stream()
          .map(one -> one.record)
          .filter(one -> Score.of(Squares.merge(one.neighbors(), coming, k), k) > cutoff)
          .forEach(still::add);
    }
    return still;
  }

  /** A count less three standard deviations. */
  static double low(double count) {
    return count - 3 * Math.sqrt(count);
  }

  /** A count plus three standard deviations, and what chance could hide in a count of none. */
  private static double high(long count) {
    return count + 3 * Math.sqrt((double) count) + 3;
  }
}
