package aloof.solve.protocol;

import aloof.model.Unavailable;
import java.util.TreeSet;

/** The newest runs that have ended, so that a late request doesn't start their work again. */
public final class EndedRuns {
  private static final int KEPT = 256;

  private final TreeSet<Long> runs = new TreeSet<>();

  public void add(long run) {
    runs.add(run);
    if (runs.size() > KEPT) {
      runs.pollFirst();
    }
  }

  public void check(long run) {
    if (runs.contains(run)) {
      throw new Unavailable("Run " + run + " has ended.");
    }
  }
}
