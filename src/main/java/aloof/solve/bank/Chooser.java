package aloof.solve.bank;

import aloof.index.search.Ranking;
import aloof.proto.Question;
import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.proof.Reuse;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.Histogram;
import aloof.solve.protocol.Level;
import aloof.solve.protocol.Rung;
import aloof.solve.shard.HomeBounds;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Doubles;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Chooses the records that leave a bank in a wave. For one thread at a time.
 *
 * <p>The first cut-offs are the lowest of a few scores, and far under their end: all that reaches
 * them would be several times what has to leave. So a wave stops at the {@link Level} instead. A
 * record is expected to score the same share of its bound as one of the latest candidates did. A
 * wrong level costs a wave or disclosures, and never a wrong list.
 */
final class Chooser {
  /** The shares of the last third of the candidates count, and at least of so many. */
  private static final int MEMORY = 128;

  /** A first wave has this many records for each place of the bank's own list. */
  private static final double FIRST = 1.25;

  /**
   * A window's first wave has this share of what left for the last like list. That is enough to
   * foresee the cut-offs, and too few to be needless. Its count holds on a peak, but not its
   * scores.
   */
  private static final double OF_USUAL = 0.45;

  /**
   * With the second it has at most this share. One day's count is often a fifth over the last's.
   */
  private static final double OVER_USUAL = 1.3;

  /** A later wave has at most this many times the bank's records so far. */
  private static final int GROWTH = 4;

  /** A window with under one record in so many seldom has two of one group. */
  private static final int THIN = 20;

  /** With so many machines in the other banks, any step in turn costs about a second. */
  private static final int MANY_MACHINES = 96;

  private final BankView view;
  private final int top;
  private final boolean lasting;
  private final int perBank;
  private final int k;
  private final Contenders contenders;
  private final HomeLadder home;
  private final Gate gate;
  private final Forecast forecast;
  private final Shrinkage shrinkage;
  private final Level aim;

  // What the last count has found, in the order of leaving, and the nominees among the ready.
  private List<Contender> counted = List.of();
  private Nominees nominees = new Nominees(List.of(), false, 1);

  /** The last bound of a count that has filled its wave, or 0. */
  private double depth;

  /** Whether the time was short or a count overfilled its wave, long into the run. */
  private boolean doubts;

  Chooser(
      BankView view,
      Question question,
      Contenders contenders,
      HomeLadder home,
      Gate gate,
      Forecast forecast,
      Shrinkage shrinkage) {
    this.shrinkage = shrinkage;
    this.forecast = forecast;
    this.view = view;
    this.contenders = contenders;
    this.home = home;
    this.gate = gate;
    top = question.getTop();
    lasting = Reuse.servesAgain(question);
    perBank = question.getPerBank();
    aim = new Level(perBank);
    k = view.k();
  }

  static boolean isThin(BankView view) {
    return THIN * view.listable() < view.records();
  }

  static boolean isHurried(Wave wave) {
    return wave.getForeignSections() >= MANY_MACHINES;
  }

  /** The likely scores of those that have left or are ready. */
  Histogram expected(Wave wave) {
    Histogram scores = new Histogram();
    double cutoff = view.cutoff().score();
    // A bank's only member of a group looks lone, but tells nothing of lone records.
    double[] ofLone =
        shares(one -> !one.isTight(k) && !(wave.getGrouped() && one.isCenter(k, cutoff)));
    double[] ofTight = shares(one -> one.isTight(k));
    contenders.left.forEach(
        one -> scores.add(Candidates.blurred(shrinkage.likelyScore(one)), one.judged ? 1 : 0));
    contenders
        .open()
        .filter(Contender::isReady)
        .forEach(
            one -> {
              double[] shares = one.isTight(k) ? ofTight : ofLone;
              double share =
                  shares.length == 0 || one.besideEquals
                      ? 1
                      : shares[Math.floorMod(one.shuffled, shares.length)];
              scores.add(Candidates.blurred(one.bound) * share, 1);
            });
    return scores;
  }

  /**
   * The verdicts of the latest candidates of a kind, as shares of the bounds that they left with.
   */
  private double[] shares(Predicate<Contender> kind) {
    return latest(kind)
        .mapToDouble(
            one -> one.boundAtLeaving == 0 ? 1 : shrinkage.likelyScore(one) / one.boundAtLeaving)
        .toArray();
  }

  private Stream<Contender> latest(Predicate<Contender> kind) {
    return contenders.left.reversed().stream()
        .filter(one -> one.judged && one.boundAtLeaving < Ranking.NO_BOUND && kind.test(one))
        .limit(Math.max(MEMORY, contenders.left.size() / 3));
  }

  /**
   * The bound of a tight group says nothing of its score, once such groups have proven ordinary.
   */
  private boolean goesFirst(Contender one, Wave wave) {
    return wave.hasGroupFloor() && one.bound >= wave.getGroupFloor() && one.isTight(k);
  }

  private double ownLevel(Wave wave) {
    return ownLevel(wave, wave.getRound());
  }

  private double ownLevel(Wave wave, int round) {
    return perBank == 0
        ? Double.POSITIVE_INFINITY
        : round == 0
            ? wave.getUsualOwnCutoff()
            : Doubles.max(
                wave.getRound() <= Level.FIRST_FINAL ? wave.getUsualOwnCutoff() : 0,
                aim.of(round, expected(wave).reaching()),
                lasting ? 0 : aim.least(wave.getRound(), scores()),
                ownCutoff());
  }

  private DoubleStream scores() {
    return contenders.left.stream().filter(one -> one.exact).mapToDouble(one -> one.bound);
  }

  /** It holds also while the shared list has none. */
  private double ownCutoff() {
    double[] rising = scores().sorted().toArray();
    return rising.length < perBank ? 0 : rising[rising.length - perBank];
  }

  /** Records under this wait, since they are not expected to be needed. */
  double level(Wave wave) {
    return Math.min(wave.getLevel(), ownLevel(wave));
  }

  /**
   * Candidates under this wait for their exact search, which costs ten probes. All have had their
   * probes by now, so their bounds are close to their scores.
   */
  double exactLevel(Wave wave) {
    return wave.getRound() == 0
        ? 0
        : Math.min(wave.getLevel(), ownLevel(wave, wave.getRound() + 1));
  }

  /** Takes the records that the next wave is likely to want up the rungs at home. */
  void prepare(Wave wave) {
    long wanted = width(wave.toBuilder().setRound(1).build());
    var _ =
        isHurried(wave)
            ? home.ready(wanted, () -> level(wave), _ -> true, true)
            : home.climb(wanted, () -> level(wave), _ -> true);
  }

  /** How many leave in a first wave, whatever the other banks' bounds. */
  private double first(Wave wave) {
    return lasting
        ? FIRST * perBank
        : Doubles.max(
            FIRST * perBank,
            top * wave.getListableShare() / 2,
            Math.min((double) gate.credit(wave), OF_USUAL * gate.usual(wave)));
  }

  /** The most for its own list in a later wave. */
  private double later(Wave wave) {
    double left = Math.max(contenders.left.size(), FIRST * perBank);
    return wave.getUsualOwnCutoff() > 0
        ? Math.clamp(OVER_USUAL * gate.usual(wave) - left, left / 2, GROWTH * left)
        : GROWTH * left;
  }

  /**
   * The most that it readies. A bank may have twice its share of the shared list's, or all. A large
   * bank's bounds are so tight that a full list's waves pass it by until their last, and all would
   * wait while it climbed far under them. So it begins as a smaller one.
   */
  private long width(Wave wave) {
    int left = contenders.left.size();
    double asSmaller = Math.min(1, (double) HomeBounds.NEAR_SECTIONS / view.shards().count());
    double share = (lasting ? asSmaller * wave.getWidth() : top) * wave.getListableShare();
    double shared = Math.min(wave.getWidth(), Math.max(2 * share + 4, (double) GROWTH * left));
    double own =
        wave.getRound() == 0
            ? first(wave)
            : perBank == 0 ? 0 : Math.min((double) gate.credit(wave), later(wave));
    double most = isBurst() ? Math.max(top, left / 2.0) : Double.POSITIVE_INFINITY;
    return (long) Math.ceil(Math.min(most, Doubles.max(2, shared, own)) / wave.getLot());
  }

  /**
   * Whether most ready records are outliers beside earlier candidates, and no neighbors of each
   * other. Each wave's verdicts then spare many of the next.
   */
  private boolean isBurst() {
    return view.neighborhood().apart()
        && contenders
                .open()
                .filter(Contender::isReady)
                .mapToInt(one -> one.by == Rung.TRIANGLE ? 1 : -1)
                .sum()
            > 0;
  }

  /** Readies a wave's records, and counts them for the hub. */
  WaveReport.Builder count(Wave wave, Predicate<Contender> among) {
    long wanted = width(wave);
    double floor = wave.hasGroupFloor() ? wave.getGroupFloor() : Double.POSITIVE_INFINITY;
    Predicate<Contender> allowed = one -> gate.allows(one, wave);
    // A rerun's own records may be fewer than wanted, and all others would climb in their search.
    Predicate<Contender> sought =
        wave.getCare() == Wave.Care.CONFINED || view.cutoff().score() == 0
            ? among
            : among.and(allowed);
    DoubleSupplier least = () -> Math.max(wave.getLeast(), Math.min(floor, level(wave)));
    boolean hurried = isHurried(wave) && !lasting;
    // A first wave lies far over its level, and the next is prepared while it is abroad.
    List<Contender> ready =
        (hurried && wave.getRound() == 0
                ? home.climb(wanted, least, sought)
                : home.ready(wanted, least, sought, hurried))
            .stream().filter(allowed).toList();
    if (ready.isEmpty()) {
      // A rerun scores all its candidates if one that its first run kept at home stays open.
      home.searchFor(
          contenders.open().filter(one -> one.bound >= wave.getLeast() && !allowed.test(one)));
    }
    depth = ready.size() < wanted ? 0 : ready.getLast().bound;
    int left = contenders.left.size();
    forecast.observe(left);
    doubts |=
        forecast.isPressed(left)
            || (ready.size() == wanted && !forecast.isOrdinary(left, gate.room().most()));
    // The cut-off says nothing of the pace while tight groups fill the waves. A rerun that spares
    // the limits would keep a spot check's records back as if it needed them.
    if (doubts
        && !ready.isEmpty()
        && wave.getCare() == Wave.Care.NONE
        && 2 * ready.stream().filter(one -> goesFirst(one, wave)).count() <= ready.size()) {
      forecast.check(wave.getSenders());
    }
    nominees = nominees(ready, wave);
    List<Contender> lotted = nominees.chosen.stream().filter(isLotted()).toList();
    Set<Contender> undrawn =
        lotted.stream().filter(one -> !isDrawn(one, wave)).collect(Collectors.toSet());
    // The first groups may be outliers, whose members would then take the places.
    counted =
        (wave.getRound() == 0 ? ready : nominees.chosen)
            .stream()
                .filter(one -> !undrawn.contains(one))
                .sorted(Comparator.comparing(one -> !goesFirst(one, wave)))
                .toList();
    Histogram bounds = new Histogram();
    counted.forEach(
        one ->
            bounds.add(goesFirst(one, wave) ? Ranking.NO_BOUND : Candidates.blurred(one.bound), 1));
    return WaveReport.newBuilder()
        .setDoubts(doubts && !forecast.isSafe(left))
        .setLotted(lotted.size())
        .setReady(bounds.toMessage())
        .setDepth(wave.hasGroupFloor() ? 0 : Candidates.blurred(depth));
  }

  private Nominees nominees(List<Contender> records, Wave wave) {
    return new Nominees(records, wave.getGrouped() && view.neighborhood().passesVerdictsOn(), k);
  }

  /** Lone records are drawn by lot too, where many of them have been their groups' only members. */
  private Predicate<Contender> isLotted() {
    List<Contender> lone = latest(one -> !one.isTight(k)).toList();
    double cutoff = view.cutoff().score();
    boolean all = 4 * lone.stream().filter(one -> one.isCenter(k, cutoff)).count() > lone.size();
    return one -> (all && !one.besideEquals) || one.isTight(k);
  }

  /** Banks' equal records must not all be drawn at once, so the bank's name counts too. */
  private boolean isDrawn(Contender one, Wave wave) {
    int hash =
        Hashing.murmur3_32_fixed(wave.getNumber())
            .newHasher()
            .putInt(one.shuffled)
            .putUnencodedChars(view.bank())
            .hash()
            .asInt();
    return (double) Integer.toUnsignedLong(hash) < wave.getLot() * 0x1p32;
  }

  /** Logs the bank's share of those that it has counted, and those for its own list. */
  void release(Wave wave) {
    List<Bounded> checked = forecast.spotChecked();
    if (!checked.isEmpty()) {
      // Any others would leave for nothing if these bear the forecast out.
      gate.release(
          checked.stream().map(contenders::summon).filter(one -> !one.hasLeft()).toList(), wave);
      return;
    }
    List<Contender> open =
        counted.stream().filter(one -> one.isReady() && !contenders.isSettled(one)).toList();
    double own = ownLevel(wave);
    aim.note(
        wave.getRound(),
        Math.max(own, depth) <= aim.of(wave.getRound(), expected(wave).reaching()));
    long ofOwn =
        wave.getRound() == 0
            ? (long) first(wave)
            : open.stream()
                .filter(one -> one.bound >= own || (perBank > 0 && goesFirst(one, wave)))
                .count();
    Set<Contender> standing = new HashSet<>(nominees.chosen);
    List<Contender> due =
        open.stream().limit(Math.max(wave.getMost(), ofOwn)).filter(standing::contains).toList();
    gate.release(
        nominees.elect(
            due, contenders.open().filter(one -> one.isReady() && gate.allows(one, wave)), k),
        wave);
    nominees.release();
    if (isThin(view)) {
      due.forEach(one -> one.alone = !one.nominee);
    }
    counted = List.of();
  }
}
