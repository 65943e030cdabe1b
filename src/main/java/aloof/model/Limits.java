package aloof.model;

import aloof.proto.Question;
import java.time.Duration;

/** The stated limits on a data set and a question. */
public final class Limits {
  public static final int MAX_FEATURES = 1024;
  public static final int MAX_NEIGHBORS = 1000;
  public static final int USUAL_NEIGHBORS = 50;
  public static final int USUAL_PER_BANK = 100;
  public static final Duration USUAL_LATE = Duration.ofDays(7);
  public static final int MAX_SCORES = 1000;
  public static final int MAX_TOP = 100_000;
  public static final int MAX_PER_BANK = 10_000;
  public static final int MAX_ID_BYTES = 64;

  /** The largest size of a value after scaling. */
  public static final double MAX_VALUE = 1e30;

  /** How many nodes should hold each partition. */
  public static final int COPIES = 3;

  /** How often a bank lets the schedule's windows cut a day in UTC, beside its midnight. */
  public static final int SCHEDULES_EDGES = 3;

  private Limits() {}

  public static void checkQuestion(int top, int neighbors) {
    if (top < 1 || top > MAX_TOP) {
      throw new Refusal("top must be between 1 and 100,000, not " + top + ".");
    }
    if (neighbors < 1 || neighbors > MAX_NEIGHBORS) {
      throw new Refusal("neighbors must be between 1 and 1,000, not " + neighbors + ".");
    }
  }

  /** Refuses a question that is past a limit. */
  public static void check(Question question) {
    checkQuestion(question.getTop(), question.getNeighbors());
    TimeWindows.check(question.getWindow());
    if (question.getPerBank() != 0) {
      var _ = perBank(question.getPerBank());
    }
  }

  /** Refuses a bad length for each bank's own list. */
  public static int perBank(int length) {
    if (length < 1 || length > MAX_PER_BANK) {
      throw new Refusal("per-bank must be between 1 and 10,000, not " + length + ".");
    }
    return length;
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

  public static void checkScores(int records) {
    if (records < 1 || records > MAX_SCORES) {
      throw new Refusal("One request scores 1 to 1,000 records, not " + records + ".");
    }
  }
}
