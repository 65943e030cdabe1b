package aloof.solve.bank;

/**
 * The least time that a bank has worked for each of its candidates, in any round. Its waits for
 * another bank or a leader are not work, and a failure inside the bank spoils only the round that
 * it hits.
 */
public final class Pace {
  /** The first rounds run on uncompiled code, and their batches are small. */
  private static final int LEAST_ROUNDS = 6;

  /** Later candidates are cheaper to dismiss, and the nodes may have been busy with other work. */
  private static final double SPEEDUP = 10;

  private int rounds;
  private long lastJudged;
  private double lastSeconds;
  private double least = Double.POSITIVE_INFINITY;

  /** Takes the run's totals so far: the bank's candidates, and its seconds of work. */
  public void observe(long judged, double seconds) {
    if (judged > lastJudged && lastJudged > 0) {
      rounds++;
      least = Math.min(least, (seconds - lastSeconds) / (judged - lastJudged));
    }
    lastJudged = judged;
    lastSeconds = seconds;
  }

  /** The most candidates that could be scored in that time. */
  public double mostIn(double seconds) {
    return rounds < LEAST_ROUNDS ? Double.POSITIVE_INFINITY : SPEEDUP * seconds / least;
  }
}
