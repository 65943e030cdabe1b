package aloof.solve.consortium;

import aloof.proto.Question;
import aloof.proto.Wave;
import aloof.proto.Wave.Care;
import aloof.proto.WaveReport;
import aloof.solve.consortium.RunKeeper.Precedent;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * What a run does about records that their banks keep back: those that a limit forbids and, in a
 * rerun, those that the first run didn't send. The last records to leave are mostly needless. So
 * the run waits until nothing else moves, and then tries what costs no limit anything, before it
 * lets a new record out or gives up.
 *
 * <p>Nobody knows which candidates lie near a record that stays at home, but a few mostly settle
 * it. So a recall shows ever more of them, and only to the banks that still have open records.
 */
final class Thrift {
  /** Each wave of a recall shows this many times the candidates. */
  private static final int GROWTH = 4;

  /** Once a rerun's wave adds under one candidate in so many, a recall sends the rest together. */
  private static final int TRICKLE = 16;

  private final long earlierRun;
  private final boolean repeats;

  /** The first is the present one. */
  private final Deque<Care> cares;

  /**
   * The highest bound that a bank keeps back, or 0. No lower one can raise the cut-off past it, so
   * none leaves: a run that one bank's limit may end must not spend the others' in vain.
   */
  private double least;

  /** Of all lists. A recall begins by showing about twice as many candidates. */
  private final int places;

  /**
   * The share of the candidates that the next recall shows. The first only sends them, and the
   * second shows ever more.
   */
  private double shown;

  /** The candidates at the last review. */
  private long sent;

  /** The run that this one repeats, for as long as its cut-offs are relied on. */
  private Optional<Precedent> first;

  Thrift(Question question, int banks, Optional<Precedent> precedent) {
    places = question.getTop() + banks * question.getPerBank();
    Optional<Question> earlier = precedent.map(Precedent::question);
    earlierRun = earlier.map(Question::getRun).orElse(0L);
    repeats = earlier.filter(old -> Precedent.isRepeated(old, question)).isPresent();
    first = precedent.filter(old -> repeats && old.list().size() == question.getTop());
    cares =
        new ArrayDeque<>(
            repeats
                ? List.of(
                    Care.CONFINED,
                    Care.RECALLING,
                    Care.CONFINED,
                    Care.RECALLING,
                    Care.CONFINED,
                    Care.SPARING,
                    Care.NONE)
                : earlier.isPresent()
                    ? List.of(Care.NONE, Care.RECALLING, Care.RECALLING, Care.NONE)
                    : List.of(Care.NONE));
  }

  boolean repeats() {
    return repeats;
  }

  Wave.Builder guide(Wave.Builder wave) {
    return wave.setEarlierRun(earlierRun)
        .setRepeats(repeats)
        .setCare(cares.element())
        .setShown(isRecalling() ? shown : 0);
  }

  private boolean isRecalling() {
    return cares.element() == Care.RECALLING;
  }

  /**
   * No lower bound is needed from a bank. A rerun ends at its first run's cut-offs. Without them, a
   * bank would search all its records for a wave's worth of those that may leave.
   */
  double least(String bank) {
    return Math.max(
        least,
        first
            .map(
                old ->
                    Math.min(
                        old.list().getLast().score(),
                        old.question().getPerBank() == 0
                            ? Double.POSITIVE_INFINITY
                            : old.ownCutoffs().getOrDefault(bank, 0.0)))
            .orElse(0.0));
  }

  /**
   * Takes in a wave, and returns the limit that ends the run, if one does.
   *
   * @param stuck whether the wave has changed nothing
   * @param goesOn whether the next run will go on from where a limit ends this one
   * @param candidates of all banks so far
   */
  Optional<String> review(
      List<WaveReport> reports, boolean stuck, boolean goesOn, long candidates) {
    Optional<WaveReport> highest =
        reports.stream()
            .filter(WaveReport::hasWithheld)
            .max(Comparator.comparingDouble(WaveReport::getWithheld));
    Optional<WaveReport> limited = highest.filter(report -> !report.getLimit().isEmpty());
    least = goesOn ? 0 : limited.map(WaveReport::getWithheld).orElse(0.0);
    first = first.filter(_ -> !stuck || highest.isPresent());
    boolean trickles = repeats && shown == 0 && TRICKLE * (candidates - sent) < candidates;
    sent = candidates;
    if (isRecalling()) {
      if (shown == 0 || shown == 1) {
        cares.remove();
      }
      shown = Math.min(1, shown > 0 ? GROWTH * shown : 2.0 * places / (double) (1 + candidates));
      return Optional.empty();
    }
    if ((stuck || trickles) && highest.isPresent() && cares.size() > 1) {
      cares.remove();
      return Optional.empty();
    }
    return limited.filter(_ -> stuck).map(WaveReport::getLimit);
  }
}
