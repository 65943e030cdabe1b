package aloof.solve.bank;

import aloof.index.search.Ranking;
import aloof.proto.Question;
import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.protocol.Histogram;
import aloof.solve.protocol.Level;
import aloof.solve.protocol.Offer;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Doubles;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Chooses the records that leave a bank in a wave. For one thread at a time.
 *
 * <p>The first cut-offs are the lowest of a few scores, and far under their end: all that reaches
 * them would be several times what has to leave. So a wave stops at the {@link Level} instead. A
 * record is expected to score the same share of its bound as one of the latest candidates did. A
 * wrong level costs a wave or disclosures, and never a wrong list.
 */
final class Chooser {
  /** The candidates whose shares count. */
  private static final int MEMORY = 128;

  /** A first wave has this many records for each place of the bank's own list. */
  private static final double FIRST = 1.25;

  private final BankView view;
  private final int perBank;
  private final int k;
  private final Contenders contenders;
  private final HomeLadder home;
  private final Gate gate;

  Chooser(BankView view, Question question, Contenders contenders, HomeLadder home, Gate gate) {
    this.view = view;
    this.contenders = contenders;
    this.home = home;
    this.gate = gate;
    perBank = question.getPerBank();
    k = view.k();
  }

  /** The bounds of those that have left, and the likely scores of those that are ready. */
  Histogram expected(Wave wave) {
    Histogram scores = new Histogram();
    double cutoff = view.cutoff().score();
    // A bank's only member of a group looks lone, but tells nothing of lone records.
    double[] ofLone =
        shares(one -> !one.isTight(k) && !(wave.getGrouped() && one.isCenter(k, cutoff)));
    double[] ofTight = shares(one -> one.isTight(k));
    contenders.left.forEach(one -> scores.add(Offer.blurred(one.bound), one.judged ? 1 : 0));
    contenders
        .open()
        .filter(Contender::isReady)
        .forEach(
            one -> {
              double[] shares = one.isTight(k) ? ofTight : ofLone;
              double share =
                  shares.length == 0 ? 1 : shares[Math.floorMod(one.shuffled, shares.length)];
              scores.add(Offer.blurred(one.bound) * share, 1);
            });
    return scores;
  }

  /**
   * The verdicts of the latest candidates of a kind, as shares of the bounds that they left with.
   */
  private double[] shares(Predicate<Contender> kind) {
    return contenders.left.reversed().stream()
        .filter(one -> one.judged && one.boundAtLeaving < Ranking.NO_BOUND && kind.test(one))
        .limit(MEMORY)
        .mapToDouble(one -> one.boundAtLeaving == 0 ? 1 : one.bound / one.boundAtLeaving)
        .toArray();
  }

  /**
   * The bound of a tight group says nothing of its score, once such groups have proven ordinary.
   */
  private boolean goesFirst(Contender one, Wave wave) {
    return wave.hasGroupFloor() && one.bound >= wave.getGroupFloor() && one.isTight(k);
  }

  private double ownLevel(Wave wave) {
    return perBank == 0
        ? Double.POSITIVE_INFINITY
        : Level.of(perBank, wave.getRound(), expected(wave).reaching());
  }

  /** Records under this wait, since they are not expected to be needed. */
  double level(Wave wave) {
    return wave.getRound() == 0 ? 0 : Math.min(wave.getLevel(), ownLevel(wave));
  }

  /** The most that it readies. A bank may have twice its share of the shared list's, or all. */
  private long width(Wave wave) {
    int left = contenders.left.size();
    double share = wave.getWidth() * wave.getListableShare();
    double shared = Math.min(wave.getWidth(), Math.max(2 * share + 4, 4.0 * left));
    double own = perBank == 0 ? 0 : left == 0 ? FIRST * perBank : (double) gate.credit(wave);
    return (long) Math.ceil(Doubles.max(2, shared, own) / wave.getLot());
  }

  /** Readies a wave's records, and counts them for the hub. */
  WaveReport.Builder count(Wave wave, Predicate<Contender> among) {
    long wanted = width(wave);
    double floor = wave.hasGroupFloor() ? wave.getGroupFloor() : Double.POSITIVE_INFINITY;
    ready =
        home.ready(wanted, () -> Math.max(wave.getLeast(), Math.min(floor, level(wave))), among);
    Histogram bounds = new Histogram();
    // The first groups may be outliers, whose members would then take the places.
    List<Contender> counted = wave.getRound() == 0 ? ready : nominees(ready, wave).chosen;
    counted.forEach(
        one -> bounds.add(goesFirst(one, wave) ? Ranking.NO_BOUND : Offer.blurred(one.bound), 1));
    return WaveReport.newBuilder()
        .setReady(bounds.toMessage())
        .setDepth(
            ready.size() < wanted || wave.hasGroupFloor()
                ? 0
                : Offer.blurred(ready.getLast().bound));
  }

  private List<Contender> ready = List.of();

  private Nominees nominees(List<Contender> records, Wave wave) {
    return new Nominees(records, wave.getGrouped() && view.neighborhood().passesVerdictsOn(), k);
  }

  /** Logs the bank's share of those that it has counted, and those for its own list. */
  void release(Wave wave) {
    double own = wave.getRound() == 0 ? 0 : ownLevel(wave);
    long mostOwn = contenders.left.isEmpty() ? (long) (FIRST * perBank) : Long.MAX_VALUE;
    UnaryOperator<List<Contender>> due =
        records -> {
          List<Contender> sorted =
              records.stream().sorted(Comparator.comparing(one -> !goesFirst(one, wave))).toList();
          long ofOwn =
              sorted.stream().filter(one -> one.bound >= own || goesFirst(one, wave)).count();
          return sorted.stream()
              .limit(Math.max(wave.getMost(), perBank == 0 ? 0 : Math.min(mostOwn, ofOwn)))
              .toList();
        };
    List<Contender> open =
        ready.stream().filter(one -> one.isReady() && !contenders.isSettled(one)).toList();
    Nominees nominees = nominees(wave.getRound() == 0 ? due.apply(open) : open, wave);
    List<Contender> drawn =
        due.apply(nominees.chosen).stream().filter(one -> isDrawn(one, wave)).toList();
    gate.release(
        nominees.elect(
            drawn, contenders.open().filter(one -> one.isReady() && gate.allows(one, wave)), k),
        wave);
    nominees.release();
    ready = List.of();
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
}
