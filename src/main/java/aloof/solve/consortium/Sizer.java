package aloof.solve.consortium;

import aloof.index.search.Ranking;
import aloof.proto.Crowding;
import aloof.proto.Question;
import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.consortium.RunKeeper.Precedent;
import aloof.solve.proof.Reuse;
import aloof.solve.protocol.Histogram;
import aloof.solve.protocol.Level;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleToLongFunction;
import java.util.function.DoubleUnaryOperator;

/** How many records leave for the shared list in each wave, and from which banks. */
final class Sizer {
  /** A wave has at most this many times the records of all before it. */
  private static final int GROWTH = 4;

  /**
   * The same where candidates are each other's neighbors, so that each wave spares many of the
   * next.
   */
  private static final double SLOW_GROWTH = 0.5;

  /** The same while they are still this many times the level, and so a small part of all. */
  private static final double FAR_GROWTH = 1.5;

  private static final double FAR = 1.2;

  /** The same while a bank forecasts, which it can only do between two waves. */
  private static final double DOUBTED_GROWTH = 0.25;

  /** A bank that has counted only its highest may have many more nearly as high. */
  private static final double NEARLY = 0.8;

  /** So many bounds in the level's bin are taken for equal. */
  private static final int WIDE_TIE = 64;

  /** Up to so many machines, a wave costs too little to be worth any more records. */
  private static final double PATIENT = 48;

  private static final double MOST_HASTE = 8;

  /** Cut-offs move by about 1% a day. A guide over one costs a wave, and one under it little. */
  private static final double UNDER_USUAL = 0.98;

  /** The round after a first wave that a like day has guided, which does the work of two. */
  static final int AFTER_USUAL = 2;

  private final Question question;
  private final Lots lots;
  private final Level aim;

  /**
   * It guides two waves: the banks send part of what they sent then, and nothing under its
   * cut-offs. So it only holds records back, and spares the small waves that would find the scale.
   */
  private Optional<Precedent> usual = Optional.empty();

  /** How much higher than those the cut-offs are likely to be. */
  private double rise = 1;

  /**
   * A full list's smallest waves are this many times as wide, and as careless of repeated groups.
   * Each step of a wave waits for the slowest of all machines (journal/fewer-waves.md).
   */
  private double haste = 1;

  /** The waves so far that have had candidates, and how many those were. */
  private int round;

  private long sent;
  private boolean doubted;
  private int tieWaves;

  /** The places that were empty before the first wave. The last list's ties keep the others. */
  private int vacant;

  /** Whether the last count had groups that go first. */
  private boolean groupsFirst;

  /** Whether the last wave ended far over the level. */
  private boolean far;

  private double level;
  private double cutoff;

  /** No level is under this. */
  private double floor;

  Sizer(Question question, int banks) {
    this.question = question;
    aim = new Level(question.getTop());
    lots = new Lots(banks, question.getTop() + banks * question.getPerBank());
  }

  /** Takes the number of all banks' machines. */
  void spans(long sections) {
    haste = Reuse.servesAgain(question) ? Math.clamp(sections / PATIENT, 1, MOST_HASTE) : 1;
  }

  /** Takes a like window's list for a guide. This one has so many records. */
  void follow(Precedent like, long listable) {
    if (like.list().size() == question.getTop()) {
      usual = Optional.of(like);
      rise =
          UNDER_USUAL
              * Math.pow(
                  (double) listable / (double) Math.max(1, like.recordsInWindow()),
                  1.0 / Level.POWER);
    }
  }

  Wave.Builder guide(Wave.Builder wave, Standings standings) {
    int missing = question.getTop() - standings.size();
    cutoff = standings.score();
    floor =
        Math.max(cutoff, Reuse.servesAgain(question) ? 0 : aim.least(round, standings.scores()));
    int top = question.getTop();
    vacant = round == 0 ? missing : vacant;
    if (haste > 1 && vacant == 0 && question.getPerBank() == 0) {
      // The last list's records have brought the cut-off near its end.
      round = Math.max(round, Level.FIRST_FINAL);
    }
    double least =
        Level.isFinal(round) && haste > 1 && !doubted
            ? haste * top
            : missing == 0 ? top : Math.clamp(2L * missing, Math.ceilDiv(top, 4), top);
    return lots.guide(wave)
        .setMissing(missing)
        .setWidth((int) Math.max(least, growth() * (double) sent))
        .setRound(round)
        .setLevel(round == 0 ? usualCutoff() : Math.max(level, floor));
  }

  private double growth() {
    return doubted
        ? SLOW_GROWTH
        : !Reuse.servesAgain(question) ? GROWTH : far ? FAR_GROWTH : SLOW_GROWTH;
  }

  /**
   * Takes in the banks' counts, sets the wave's level, and returns how many of its ready records
   * each bank sends. The highest bounds of all go first, and a tie in proportion.
   */
  int[] divide(Wave.Builder wave, List<WaveReport> counts) {
    doubted = counts.stream().anyMatch(WaveReport::getDoubts);
    if (doubted) {
      wave.setWidth(
          (int) Math.min(wave.getWidth(), Math.max(question.getTop(), DOUBTED_GROWTH * sent)));
    }
    List<DoubleToLongFunction> ready =
        counts.stream().map(report -> Histogram.from(report.getReady())).toList();
    DoubleUnaryOperator all =
        bound -> (double) ready.stream().mapToLong(bank -> bank.applyAsLong(bound)).sum();
    groupsFirst = all.applyAsDouble(Ranking.NO_BOUND) > 0;
    wave.setLevel(level(counts));
    double depth = counts.stream().mapToDouble(WaveReport::getDepth).max().orElseThrow();
    double width = wave.getWidth();
    double least =
        Doubles.max(
            wave.getLevel(),
            Histogram.highestWith(width, all),
            Math.min(NEARLY * depth, Histogram.highestWith(1, all)));
    aim.note(round, least <= Math.max(cutoff, aim.of(round, expected(counts))));
    far = least > FAR * wave.getLevel() && wave.getLot() == 1 && round > 0;
    double above = Histogram.bound(Histogram.bin(least) + 1);
    double sure = all.applyAsDouble(above);
    double tied = all.applyAsDouble(least) - sure;
    long lotted = counts.stream().mapToLong(WaveReport::getLotted).sum();
    lots.count(lotted);
    double room = width - sure;
    if (tied > WIDE_TIE && least > 0 && Histogram.bin(least) == Histogram.bin(wave.getLevel())) {
      long places = question.getTop() - expected(counts).applyAsLong(above);
      room = Math.min(room, ofTie(Math.min(places, vacant)));
    }
    double portion = tied == 0 ? 0 : Math.min(1, room / tied);
    return ready.stream()
        .mapToInt(
            bank -> {
              long over = bank.applyAsLong(above);
              return (int) (over + Math.ceil(portion * (double) (bank.applyAsLong(least) - over)));
            })
        .toArray();
  }

  /**
   * How much of a wide tie at the level leaves. Only its smallest ids are needed, and those may lie
   * around the groups that are yet to be judged. Bounds that tie may also be over their scores, so
   * each try takes twice as many.
   */
  private double ofTie(long places) {
    return groupsFirst ? 0 : Math.scalb(1.25 * (double) Math.max(WIDE_TIE, places), tieWaves++);
  }

  private double usualCutoff() {
    return usual.map(last -> rise * last.list().getLast().score()).orElse(0.0);
  }

  /** Where a bank's own list ended last time, for as long as that guides the waves, or 0. */
  double usualOwnCutoff(String bank) {
    return usual.map(last -> rise * last.ownCutoffs().getOrDefault(bank, 0.0)).orElse(0.0);
  }

  /** Whether this is a first wave in which each bank sends part of what it usually does. */
  boolean isUsual() {
    return round == 0 && usual.isPresent();
  }

  /** For when the next review is of the second of the {@link UsualWaves}. */
  void passUsual() {
    round = AFTER_USUAL;
    usual = Optional.empty();
  }

  /** Whether a bank forecasts. */
  boolean isDoubted() {
    return doubted;
  }

  private static DoubleToLongFunction expected(List<WaveReport> reports) {
    Histogram expected = new Histogram();
    reports.forEach(report -> expected.addAll(report.getExpected()));
    return expected.reaching();
  }

  private double level(List<WaveReport> reports) {

    return round == 0
        ? usualCutoff()
        : Doubles.max(floor, usualCutoff(), aim.of(round, expected(reports)));
  }

  /**
   * Takes in the end of a wave.
   *
   * @param left how many records the banks chose for it
   */
  void review(List<WaveReport> reports, int left) {
    sent += left;
    // Waves of groups say little about the level, so they don't lower it.
    boolean ofGroups = groupsFirst && left > 0 && Level.isFinal(round);
    round += round == 0 ? (left == 0 ? 0 : usual.isPresent() ? AFTER_USUAL : 1) : ofGroups ? 0 : 1;
    usual = usual.filter(_ -> left > 0 && sent == left);
    level = level(reports);
    // The bank that ended the wave last has seen all its centers.
    lots.review(
        Collections.max(
            Lists.transform(reports, WaveReport::getCrowding),
            Comparator.comparingInt(Crowding::getCenters)),
        left,
        haste);
  }
}
