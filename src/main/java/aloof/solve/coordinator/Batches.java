package aloof.solve.coordinator;

import aloof.proto.Question;
import aloof.proto.SurveyReply;
import aloof.solve.protocol.Offer;
import java.util.Arrays;
import java.util.List;

/**
 * Decides how many records each bank offers and discloses in a round. Larger batches save rounds,
 * but a record whose bound ends up behind the final cut-off has left its bank for nothing.
 */
final class Batches {
  /** Lower bounds yield fewer high scores, so the last batch's yield is an overestimate. */
  private static final double YIELD = 0.7;

  /** A kind of offer that makes up less than one in this many gets no special treatment. */
  private static final int FEW = 8;

  private final Question question;
  private final Standings standings;
  private final int[] least;
  private double[] lastVerdicts = {};
  private int dealtUnordered;
  private boolean unordered;

  private boolean groupsFirst;

  Batches(Question question, int banks, Standings standings) {
    this.question = question;
    this.standings = standings;
    least = new int[banks];
  }

  /**
   * The most that the next batch may hold. Past 1.25 top it grows only with the records already
   * scored, so that an outage can't become a mass disclosure. Groups' nominees all have to leave,
   * so their batches grow as fast as that allows.
   */
  int size(int scored, int limit) {
    int top = question.getTop();
    int listed = standings.best().size();
    // Once the groups are through, their number says nothing of how many others must leave.
    int grown = unordered ? scored : Math.max(Math.min(scored, 2 * top), scored - dealtUnordered);

    int size =
        question.getMethod() == Question.Method.CLASSIC
            ? (question.getBatch() > 0 ? question.getBatch() : Math.clamp(top, 100, 1000))
            : Math.max(top - listed, 4 + Math.clamp(top, grown / (groupsFirst ? 2 : 5), grown / 2));
    return Math.min(limit, listed < top ? Math.min(size, top + top / 4 - listed) : size);
  }

  /**
   * Twice a bank's even share, so that no bank fills a batch alone until it has shown that it
   * should.
   */
  int wanted(int bank, int size) {
    return Math.min(size, Math.max(least[bank], 2 * size / least.length + 4));
  }

  void scored(List<Pending> batch) {
    if (!unordered) {
      lastVerdicts = batch.stream().mapToDouble(pending -> pending.bound).sorted().toArray();
    }
    List<Pending> groups = batch.stream().filter(pending -> pending.group).toList();
    long ordinary =
        groups.stream().filter(pending -> pending.bound < pending.homeBound / 2).count();
    if (!groupsFirst && 2 * ordinary > groups.size() && FEW * ordinary > batch.size()) {
      groupsFirst = true;
      unordered = true;
    }
  }

  /** Whether the last batch, taken in the order of the bounds, hardly changed the list. */
  boolean steady() {
    return standings.full()
        && !unordered
        && 2 * lastVerdicts.length >= question.getTop()
        && FEW * above(lastVerdicts, standings.score()) < question.getTop();
  }

  /** See {@code Survey.groups_fill}. */
  boolean groupsFill() {
    return groupsFirst && unordered;
  }

  /** See {@code Survey.groups_first}. */
  boolean groupsFirst() {
    return groupsFirst;
  }

  /**
   * A candidate under this needs no exact score now. While groups fill the batches, the cut-off is
   * far from final, and most that would enter the list would only be pushed off it again.
   */
  double worthScoring(List<SurveyReply> surveys) {
    return unordered && standings.full()
        ? surveys.stream()
            .mapToDouble(SurveyReply::getFloor)
            .filter(floor -> floor > 0)
            .min()
            .orElse(0)
        : 0;
  }

  /**
   * How many of each bank's offers are among the best of all. Ties are dealt in turn. Nothing new
   * is dealt while any bank's earlier disclosures lack a verdict, so failovers add no batch.
   */
  int[] deal(List<SurveyReply> surveys, int size) {
    double[] scores =
        standings.best().reversed().stream().mapToDouble(Standings.Scored::score).toArray();
    boolean thrifty = question.getMethod() == Question.Method.LADDER;
    int[] counts = new int[least.length];
    boolean again = surveys.stream().anyMatch(SurveyReply::getAgain);
    // Until many groups' verdicts are in, nobody knows what their members' bounds are worth.
    unordered =
        FEW
                * surveys.stream()
                    .flatMap(survey -> survey.getBoundsList().stream())
                    .filter(Offer::isUnordered)
                    .count()
            > size;
    boolean cutShort = false;
    for (int dealt = 0; dealt < size; dealt++) {
      int bank = next(surveys, counts, again);
      double bound = bank < 0 ? 0 : surveys.get(bank).getBounds(counts[bank]);
      if (bank < 0
          || !standings.isOpen(bound)
          || ((unordered && !again)
              ? bound < Double.POSITIVE_INFINITY && !Offer.isUnordered(bound)
              : thrifty
                  && dealt > size / FEW
                  && ((cutShort && standings.full()) || overtaken(bound, dealt, scores)))) {
        break;
      }
      counts[bank]++;
      // This bank may hold better records than the others' next offers.
      cutShort |=
          counts[bank] == wanted(bank, size) && surveys.get(bank).getMore() && dealt > size / 2;
    }
    dealtUnordered += unordered ? Arrays.stream(counts).sum() : 0;
    for (int b = 0; b < counts.length; b++) {
      least[b] = unordered ? 0 : (counts[b] == surveys.get(b).getBoundsCount() ? 3 : 2) * counts[b];
    }
    return counts;
  }

  /** The bank with the best offer left, or -1. */
  private static int next(List<SurveyReply> surveys, int[] counts, boolean again) {
    int best = -1;
    double highest = -1;
    for (int b = 0; b < counts.length; b++) {
      SurveyReply survey = surveys.get(b);
      double bound =
          survey.getAgain() == again && counts[b] < survey.getBoundsCount()
              ? survey.getBounds(counts[b])
              : -1;
      if (bound > highest || (bound == highest && best >= 0 && counts[b] < counts[best])) {
        best = b;
        highest = bound;
      }
    }
    return best;
  }

  /**
   * Whether the banks should disclose in turn, so that each can hold back the groups that another
   * has sent.
   */
  static boolean inTurn(List<SurveyReply> surveys) {
    return FEW * surveys.stream().mapToLong(SurveyReply::getAccompanied).sum()
        > surveys.stream().mapToLong(SurveyReply::getBoundsCount).sum();
  }

  /** Whether the records dealt so far will likely lift the cut-off past this bound. */
  private boolean overtaken(double bound, int dealt, double[] scores) {
    double share =
        lastVerdicts.length == 0 ? 1 : YIELD * above(lastVerdicts, bound) / lastVerdicts.length;
    return above(scores, bound) + share * dealt >= question.getTop();
  }

  private static int above(double[] rising, double bound) {
    int found = Arrays.binarySearch(rising, Math.nextUp(bound));
    return rising.length - (found < 0 ? -found - 1 : found);
  }
}
