package aloof.solve.proof;

import aloof.proto.Question;
import aloof.proto.TimeWindow;
import java.time.Duration;

/** Which runs' proofs a later run is likely to use. */
public final class Reuse {
  private static final Duration OVER_A_DAY = Duration.ofHours(36);

  private Reuse() {}

  /** Whether a lone record's proof could serve again. A day's window never holds it twice. */
  public static boolean servesAgain(Question question) {
    TimeWindow window = question.getWindow();
    return !window.hasSince()
        || (window.hasUntil()
            && (double) window.getUntil() - window.getSince() > OVER_A_DAY.toMillis());
  }

  /**
   * Whether it checks lone records' proofs as well as groups'. Each bounds only the few records
   * that it was made for, which are not in a later day's window. See journal/checking-proofs.md.
   */
  public static boolean checksAll(Question question) {
    return servesAgain(question) || !question.getWindow().hasUntil();
  }

  /** Whether the next like run goes on from where this one ends at a limit. */
  public static boolean goesOn(Question question) {
    return question.getMethod() == Question.Method.LADDER
        && !question.getCold()
        && servesAgain(question);
  }

  /**
   * The same for a group's. A later member is two radii from the center, and its neighbors one
   * more.
   */
  public static boolean servesAgain(Question question, double groupBound, double floor) {
    return servesAgain(question) || 3 * groupBound <= floor;
  }
}
