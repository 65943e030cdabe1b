package aloof.solve;

import aloof.proto.Question;
import aloof.proto.SurveyReply;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Decides how many records each bank offers and discloses in a round. */
final class Batches {
  private static final double GROWTH = Double.parseDouble(System.getProperty("growth", "0.4"));

  private final Question question;
  private final int[] least;

  Batches(Question question, int banks) {
    this.question = question;
    least = new int[banks];
  }

  /**
   * The size of the next batch. It grows only with the records already scored, so that an outage
   * can't become a mass disclosure, and slowly, since each round's cut-off spares some of the next
   * one's.
   */
  int size(int listed, int scored, int limit) {
    int top = question.getTop();
    int size =
        question.getMethod() == Question.Method.CLASSIC
            ? (question.getBatch() > 0 ? question.getBatch() : Math.clamp(top, 100, 1000))
            : Math.max(top - listed, (int) (GROWTH * scored) + 4);
    return Math.min(limit, listed < top ? Math.min(size, top + top / 4 - listed) : size);
  }

  /**
   * Twice a bank's even share, so that no bank fills a batch alone until it has shown that it
   * should.
   */
  int wanted(int bank, int size) {
    return Math.min(size, Math.max(least[bank], 2 * size / least.length + 4));
  }

  /**
   * How many of each bank's offers are among the best {@code size} of all. Ties are dealt in turn.
   */
  int[] deal(List<SurveyReply> surveys, int size) {
    int[] counts = new int[least.length];
    for (int dealt = 0; dealt < size; dealt++) {
      IntStream.range(0, counts.length)
          .filter(b -> counts[b] < surveys.get(b).getBoundsCount())
          .boxed()
          .min(
              Comparator.<Integer>comparingDouble(b -> -surveys.get(b).getBounds(counts[b]))
                  .thenComparingInt(b -> counts[b]))
          .ifPresent(b -> counts[b]++);
    }
    for (int b = 0; b < counts.length; b++) {
      least[b] = (counts[b] == surveys.get(b).getBoundsCount() ? 3 : 1) * counts[b];
    }
    return counts;
  }
}
