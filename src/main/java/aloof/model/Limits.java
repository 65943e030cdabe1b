package aloof.model;

import aloof.proto.Question;

/** The stated limits on a data set and a question. */
public final class Limits {
  public static final int MAX_FEATURES = 1024;
  public static final int MAX_NEIGHBORS = 1000;
  public static final int USUAL_NEIGHBORS = 50;
  public static final int MAX_TOP = 100_000;
  public static final int MAX_ID_BYTES = 64;

  /** The largest size of a value after scaling. */
  public static final double MAX_VALUE = 1e30;

  private Limits() {}

  public static void checkQuestion(int top, int neighbors) {
    if (top < 1 || top > MAX_TOP) {
      throw new Refusal("top must be between 1 and 100,000, not " + top + ".");
    }
    if (neighbors < 1 || neighbors > MAX_NEIGHBORS) {
      throw new Refusal("neighbors must be between 1 and 1,000, not " + neighbors + ".");
    }
  }

  /**
   * The most records that a bank of this size discloses in 24 hours, unless it sets its own cap.
   */
  public static long defaultDisclosureCap(long records) {
    return Math.clamp(records / 10, 5_000, 100_000);
  }

  /** The methods that a run may ask for. An audit has its own command. */
  public static Question.Method method(String name) {
    return switch (name) {
      case "ladder" -> Question.Method.LADDER;
      case "classic" -> Question.Method.CLASSIC;
      default -> throw new Refusal("The method is ladder or classic, not '" + name + "'.");
    };
  }
}
