package aloof.solve.coordinator;

import aloof.model.Entry;
import aloof.proto.Question;
import aloof.proto.SurveyReply;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides how many records each bank offers and discloses in a round. Larger batches save rounds,
 * but a record whose bound ends up behind the final cut-off has left its bank for nothing.
 */
final class Batches {

  /** Lower bounds yield fewer high scores, so the last batch's yield is an overestimate. */
  private static final double YIELD = 0.7;

  private final Question question;
  private final int[] least;
  private double[] lastVerdicts = {};

  private Hints precedent;

  Batches(Question question, int banks, Hints precedent) {
    this.precedent = precedent;
    this.question = question;
    least = new int[banks];
  }

  /**
   * The most that the next batch may hold. Past 1.25 top it grows only with the records already
   * scored, so that an outage can't become a mass disclosure.
   */
  int size(Collection<Entry> best, int scored, int limit) {
    int top = question.getTop();
    int listed = best.size();
    int full = top + top / 4;
    int size =
        question.getMethod() == Question.Method.CLASSIC
            ? (question.getBatch() > 0 ? question.getBatch() : Math.clamp(top, 100, 1000))
            : Math.max(top - listed, 4 + Math.clamp(top, scored / 5, scored / 2));
    if (expects(best)) {
      size = Math.max(size, full);
    }
    return Math.min(limit, listed < top ? Math.min(size, full - listed) : size);
  }

  /** Whether the cut-off is likely to rise to the last run's, and hasn't yet. */
  private boolean expects(Collection<Entry> best) {
    return precedent.cutoff() > 0
        && best.stream().filter(entry -> entry.score() >= precedent.cutoff()).count()
            < question.getTop();
  }

  /** Banks may leave bounds under this for later. */
  double floor() {
    return precedent.floor();
  }

  /**
   * Leaves an offer's bounds under the floor for later. An older gateway offers them, and would
   * have to fill the list alone while the other banks hold theirs back.
   */
  SurveyReply atFloor(SurveyReply offer) {
    List<Double> kept =
        offer.getBoundsList().stream().takeWhile(bound -> bound >= floor()).toList();
    return kept.size() == offer.getBoundsCount()
        ? offer
        : offer.toBuilder().clearBounds().addAllBounds(kept).setMore(true).build();
  }

  /** For when the banks have nothing more to offer at the floor. */
  void expectNothing() {
    precedent = Hints.NONE;
  }

  /**
   * Twice a bank's even share, so that no bank fills a batch alone until it has shown that it
   * should.
   */
  int wanted(int bank, int size) {
    return Math.min(size, Math.max(least[bank], 2 * size / least.length + 4));
  }

  void scored(List<Double> verdicts) {
    lastVerdicts = verdicts.stream().mapToDouble(verdict -> verdict).sorted().toArray();
  }

  /**
   * How many of each bank's offers are among the best of all. Ties are dealt in turn. Nothing new
   * is dealt while any bank's earlier disclosures lack a verdict, so failovers add no batch.
   */
  int[] deal(List<SurveyReply> surveys, int size, Collection<Entry> best) {
    double[] scores = best.stream().mapToDouble(Entry::score).sorted().toArray();
    boolean thrifty =
        question.getMethod() == Question.Method.LADDER && scores.length == question.getTop();
    int[] counts = new int[least.length];
    boolean again = surveys.stream().anyMatch(SurveyReply::getAgain);
    boolean cutShort = false;
    boolean expecting = expects(best);
    for (int dealt = 0; dealt < size; dealt++) {
      int bank =
          IntStream.range(0, counts.length)
              .filter(b -> surveys.get(b).getAgain() == again)
              .filter(b -> counts[b] < surveys.get(b).getBoundsCount())
              .boxed()
              .min(
                  Comparator.<Integer>comparingDouble(b -> -surveys.get(b).getBounds(counts[b]))
                      .thenComparingInt(b -> counts[b]))
              .orElse(-1);
      if (bank < 0) {
        break;
      }
      double bound = surveys.get(bank).getBounds(counts[bank]);
      if (dealt == 0) {
        expecting &= bound >= precedent.cutoff();
      }
      if (expecting
          ? bound < precedent.cutoff()
          : thrifty && dealt > size / 8 && (cutShort || overtaken(bound, dealt, scores))) {
        break;
      }
      counts[bank]++;
      // This bank may hold better records than the others' next offers.
      cutShort |=
          counts[bank] == wanted(bank, size) && surveys.get(bank).getMore() && dealt > size / 2;
    }
    for (int b = 0; b < counts.length; b++) {
      least[b] = (counts[b] == surveys.get(b).getBoundsCount() ? 3 : 2) * counts[b];
    }
    return counts;
  }

  /** Whether the records dealt so far will likely lift the cut-off past this bound. */
  private boolean overtaken(double bound, int dealt, double[] scores) {
    return above(scores, bound)
            + YIELD * dealt * above(lastVerdicts, bound) / Math.max(1, lastVerdicts.length)
        >= question.getTop();
  }

  private static int above(double[] rising, double bound) {
    int found = Arrays.binarySearch(rising, Math.nextUp(bound));
    return rising.length - (found < 0 ? -found - 1 : found);
  }
}
