package aloof.solve.bank;

import aloof.index.search.Climber;
import aloof.index.search.Ranking;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Adoption;
import aloof.proto.Adoptions;
import aloof.proto.Invariant;
import aloof.proto.Question;
import aloof.proto.ShardRequest;
import aloof.solve.proof.Reuse;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Rung;
import aloof.solve.shard.HomeBounds;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rungs between the shards and the bank's edge: probes of 64 sections and of all, and an exact
 * search. It readies the records with the highest scores at home, and no more than a wave wants.
 * For one thread at a time.
 */
final class HomeLadder {
  // The rungs. A record that has had them all is ready to leave.
  private static final int MANY_SECTIONS = 0;
  static final int WHOLE_BANK = 1;
  private static final int EXACT = 2;
  static final int READY = 3;

  private static final int MANY = 4 * HomeBounds.NEAR_SECTIONS;

  // Cells for the whole bank, and for each node. The nearest of many nodes beat the many of one.
  private static final int CELLS = 128;
  private static final int LEAST_CELLS = 5;
  private static final int MOST_CELLS = 24;

  /** A deep probe takes this many times the cells. */
  private static final int DEEPENING = 6;

  /** It pays where a node has so many records for each of those, which is about four times all. */
  private static final int ROWS_A_DEEP_CELL = 4096;

  /** Each pass over the rungs that falls short is followed by one this many times as wide. */
  private static final int WIDENING = 4;

  /** A pass for fewer records on a shard costs nearly as much. */
  private static final int LEAST_BEAM = 64;

  private static final int MOST_BEAM = 1 << 17;

  /**
   * Enough are ready once their last has this share of the highest bound further down. Such bounds
   * still shrink, and where all are alike a strict order would take every record up every rung.
   */
  private static final double NEARLY = 0.8;

  /** No probe's bound is trusted to be nearer than this share to the score at home. */
  private static final double TRUSTED = 0.985;

  /**
   * All banks wait for a wave's searches of those, so it has only this many unless probes are so
   * loose.
   */
  private static final int MOST_DOUBTFUL = 128;

  private static final double VERY_LOOSE = 0.85;

  /** A full list's probes are no good for proofs if a tenth of the searches leave less of them. */
  private static final double LOOSE = 0.95;

  private final BankView view;
  private final int k;
  private final boolean lasting;
  private final Ring ring;
  private final Inflow inflow;
  private final Contenders contenders;
  private final Centers centers;
  private final Published published;
  private final ExactAtHome exact;
  private final Burst burst;

  /** Lets go of the settled records. */
  private final Runnable sweep;

  /** What exact searches have left of the probes' bounds. */
  private final List<Double> kept = new ArrayList<>();

  HomeLadder(
      BankView view,
      Question question,
      Ring ring,
      Inflow inflow,
      Contenders contenders,
      Centers centers,
      Published published,
      Runnable sweep) {
    this.published = published;
    this.sweep = sweep;
    burst = new Burst(view, contenders);
    this.view = view;
    this.ring = ring;
    this.inflow = inflow;
    this.contenders = contenders;
    this.centers = centers;
    exact = new ExactAtHome(view, ring);
    k = view.k();
    lasting = Reuse.servesAgain(question);
  }

  /** A bank skips the probes that would add too few sections to those that its shards have had. */
  static int firstStep(int sections) {
    return sections >= 2 * MANY
        ? MANY_SECTIONS
        : sections > HomeBounds.NEAR_SECTIONS ? WHOLE_BANK : EXACT;
  }

  /**
   * The best so many that are ready and over the floor, or all if there are fewer.
   *
   * @param hurried whether a step costs more than the few disclosures that it could spare
   */
  List<Contender> ready(
      long wanted, DoubleSupplier floor, Predicate<Contender> among, boolean hurried) {
    for (int room = hurried ? 0 : MOST_DOUBTFUL; ; ) {
      List<Contender> best = climb(wanted, floor, among);
      List<Contender> doubtful =
          doubtful(best, Math.max(floor.getAsDouble(), view.cutoff().score()), room, hurried);
      if (doubtful.isEmpty()) {
        return best;
      }
      search(doubtful);
      room -= doubtful.size();
    }
  }

  /** Gives the ready ones among some records their exact search, if they lack it. */
  void searchFor(Stream<Contender> records) {
    search(records.filter(one -> one.isReady() && !one.searched).toList());
  }

  /** The same without the exact searches that only spare disclosures. */
  List<Contender> climb(long wanted, DoubleSupplier floor, Predicate<Contender> among) {
    inflow.catchUp();
    // For the shards, and then for each rung.
    double[] widths = new double[1 + READY];
    Arrays.fill(widths, (double) wanted);
    for (boolean changed = true; ; ) {
      centers.meet(contenders.open().toList());
      published.meet(contenders.open().filter(Contender::isReady).toList());
      double least = Math.max(floor.getAsDouble(), view.cutoff().score());
      if (changed) {
        burst.thin(least, among);
      }
      List<Contender> best =
          contenders.best(
              one -> one.isReady() && !one.waits && one.bound >= least && among.test(one), wanted);
      makeRoom(least, best);
      double bar = best.size() < wanted ? least : best.getLast().bound;
      double rest = rest();
      // Only all of a wide tie shows which have the smallest ids.
      boolean ordered =
          best.size() == wanted && (wanted == 1 || best.get(best.size() / 2 - 1).bound > bar);
      if (rest < bar || (ordered && bar >= NEARLY * rest) || inflow.isUnchecked()) {
        return best;
      }
      // A burst's net takes long to draw, and a pass of a few hardly changes it.
      changed = pass(bar, widths) >= LEAST_BEAM || best.isEmpty();
    }
  }

  /**
   * A full gateway gives the places of its settled records to those that wait, and then the places
   * of much lower ones. If it has neither, it takes no more until some have left.
   */
  private void makeRoom(double floor, List<Contender> best) {
    if (contenders.isFull() && inflow.rest() >= floor) {
      sweep.run();
      if (contenders.isFull()) {
        contenders.shelve(Math.max(floor, NEARLY * inflow.rest()), best);
      }
    }
  }

  /**
   * Those that an exact search may well keep at home. It costs ten probes and more, and takes about
   * 1% off a bound, so the others leave without one. A few get theirs anyway, which shows how much.
   */
  private List<Contender> doubtful(List<Contender> ready, double floor, int room, boolean hurried) {
    List<Contender> unsearched = ready.stream().filter(one -> !one.searched).toList();
    if (kept.size() < LEAST_BEAM || (!hurried && unsearched.size() <= LEAST_BEAM)) {
      return unsearched.reversed().stream().limit(LEAST_BEAM).toList();
    }
    double median = Quantiles.median().compute(kept);
    double share = Math.min(TRUSTED, median);
    return unsearched.reversed().stream()
        .filter(one -> share * one.bound <= floor)
        .limit(median < VERY_LOOSE ? Long.MAX_VALUE : Math.max(0, room))
        .toList();
  }

  /** No record that isn't ready, and that the gateway has room for, has a higher bound. */
  double rest() {
    return contenders
        .open()
        .filter(one -> one.step < READY && !one.waits)
        .mapToDouble(one -> one.bound)
        .reduce(inflow.coming(), Math::max);
  }

  /**
   * A funnel: with a quarter of the sections asked, a rung takes twice as many. Only the lowest
   * rung that has work widens. Those above it also take all that is ahead of what waits below, and
   * no more, since the floor may yet rise past the others. Returns how many have had a rung.
   */
  private int pass(double floor, double[] widths) {
    int sections = ring.size();
    double below = -1;
    if (inflow.coming() >= floor) {
      // A day's shards hand over little in all, so a large bank rather takes it in one lift.
      int sharing = lasting ? sections : Math.min(sections, HomeBounds.NEAR_SECTIONS);
      int beam = (int) Math.clamp(widths[0] / Math.sqrt(sharing), LEAST_BEAM, MOST_BEAM);
      view.timed("a lift to " + (float) floor, beam, () -> inflow.lift(floor, beam, cells()));
      widths[0] *= WIDENING;
      below = inflow.rest();
    }
    int climbed = 0;
    for (int rung = MANY_SECTIONS; rung < READY; rung++) {
      int step = rung;
      int asked =
          step == EXACT
              ? sections
              : step == firstStep(sections) ? HomeBounds.NEAR_SECTIONS : Math.min(sections, MANY);
      List<Contender> here = contenders.open().filter(one -> one.step == step).toList();
      centers.meet(here);
      burst.meet(here.stream().filter(one -> !one.waits && one.bound >= floor).toList());
      List<Contender> waiting =
          contenders.best(
              one -> one.step == step && !one.waits && one.bound >= floor, Long.MAX_VALUE);
      int most =
          (int)
              Math.min(
                  waiting.size(),
                  Math.max(
                      LEAST_BEAM, 1.5 * widths[1 + step] * Math.sqrt((double) sections / asked)));
      while (below >= floor && most < waiting.size() && waiting.get(most).bound >= below) {
        most++;
      }
      climb(step, waiting.subList(0, most));
      climbed += most;
      if (most < waiting.size()) {
        widths[1 + step] *= below < floor ? WIDENING : 1;
        below = Math.max(below, waiting.get(most).bound);
      }
    }
    return climbed;
  }

  /**
   * Has the shards go on to a floor that the next wave is likely to need, while this one is abroad.
   * If the floor is too low, they stop at a few more than it takes to ready so many.
   */
  void prepare(double floor, int usual) {
    // Past its near sections, about half of a shard's records are settled.
    int each =
        ring.size() > HomeBounds.NEAR_SECTIONS
            ? 4 * usual / HomeBounds.NEAR_SECTIONS
            : 3 * usual / (2 * ring.size());
    inflow.liftAhead(floor, Math.clamp(each, LEAST_BEAM, MOST_BEAM), cells());
  }

  /** Takes some records up all the rungs, for as long as each is due. */
  void finish(List<Contender> records, Predicate<Contender> isDue) {
    for (int rung = MANY_SECTIONS; rung < READY; rung++) {
      int step = rung;
      climb(step, records.stream().filter(one -> one.step == step && isDue.test(one)).toList());
    }
  }

  private int cells() {
    return Math.clamp(CELLS / ring.size(), LEAST_CELLS, MOST_CELLS) * Climber.breadth(k);
  }

  private void climb(int step, List<Contender> records) {
    if (records.isEmpty()) {
      return;
    }
    if (step == EXACT) {
      boolean deep = lasting && deepen(records);
      // Otherwise a proof needs the search. Without one, only a record that lacks a bound does.
      search(
          records.stream()
              .filter(one -> !one.searched && ((lasting && !deep) || lacksBound(one)))
              .toList());
    } else {
      int sections = step == MANY_SECTIONS ? MANY : ring.size();
      view.timed("a probe of " + sections, records.size(), () -> probe(records, sections, cells()));
    }
    records.forEach(one -> one.step = step + 1);
  }

  /** A probe without a radius leaves infinite squares for the neighbors that it has missed. */
  private boolean lacksBound(Contender one) {
    return Score.of(one.home, k) == Double.POSITIVE_INFINITY;
  }

  /**
   * Probes deeply where that may stand in for the exact search, and says whether it does. The first
   * few get both. A probe's bound includes the index's rounding, which is coarse in heavy tails.
   */
  private boolean deepen(List<Contender> records) {
    int cells = DEEPENING * cells();
    if (view.records() / ring.size() <= (long) ROWS_A_DEEP_CELL * cells || !areProbesTight()) {
      return false;
    }
    view.timed("a deep probe", records.size(), () -> probe(records, ring.size(), cells));
    search(records.subList(0, Math.clamp(LEAST_BEAM - kept.size(), 0, records.size())));
    return areProbesTight();
  }

  private boolean areProbesTight() {
    return kept.size() < LEAST_BEAM || Quantiles.percentiles().index(10).compute(kept) >= LOOSE;
  }

  /** Each probe stands alone, so no record counts twice whichever sections came before. */
  private void probe(List<Contender> records, int sections, int cells) {
    Ring.Found found =
        ring.probe(
            Lists.transform(records, Contender::query),
            view.search().probing(cells).setOwn(true),
            ring::anywhere,
            sections);
    double[][] nearest = new double[records.size()][];
    for (int r = 0; r < records.size(); r++) {
      Contender one = records.get(r);
      // The radius bounds the distances that the probe has missed.
      double[] known = new double[k + 1];
      Arrays.fill(known, one.square);
      double[] list = Squares.least(known, found.lists().get(r));
      one.square = list[k];
      nearest[r] = Squares.withoutSelf(list);
      one.home = lasting && cells == cells() ? one.home : Squares.least(one.home, nearest[r]);
      one.lower(Score.of(nearest[r], k), Rung.BANK);
      one.lower(Score.of(Squares.merge(nearest[r], one.cited, k), k), Rung.PROOF);
    }
    var seated = Adoptions.newBuilder();
    for (Adoption offer : found.seats()) {
      Contender one = records.get(offer.getQuery());
      double bound = Codec.seat(offer).bound(k, nearest[offer.getQuery()]);
      if (bound < one.bound) {
        one.lower(bound, Rung.PROOF);
        seated.addAdoptions(offer.toBuilder().setId(one.id.bytes()));
      }
    }
    if (seated.getAdoptionsCount() > 0) {
      ring.tell(ShardRequest.newBuilder().setAdopt(seated));
    }
  }

  private void search(List<Contender> records) {
    Iterator<double[]> lists = exact.search(records);
    for (Contender one : records) {
      double probed = Score.of(one.home, k);
      one.home = lists.next();
      one.searched = true;
      BrokenInvariant.check(
          one.home.length == k || one.square == Double.POSITIVE_INFINITY,
          Invariant.SCORE_OVER_BOUND);
      if (probed > 0 && probed < Ranking.NO_BOUND) {
        kept.add(Score.of(one.home, k) / probed);
      }
      // A proof's bound may have made its reach too short for the centers so far.
      one.met = 0;
      one.lower(Score.of(one.home, k), Rung.EXACT);
      one.lower(Score.of(one.neighbors(k), k), Rung.PROOF);
      burst.add(one);
    }
  }
}
