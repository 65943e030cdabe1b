package aloof.storage.catalog;

import java.time.Duration;

/** How often a bank's nodes report to each of its members. */
public final class Heartbeats {
  /**
   * Each beat is a call, and after a commit also a query. At one a second, those of 200 idle nodes
   * take a third of a member's core.
   */
  private static final int MOST_A_SECOND = 64;

  private Heartbeats() {}

  /**
   * A time that is measured in heartbeats, given for one a second. A large bank's come as much less
   * often as keeps each member's calls within the bound.
   */
  public static Duration scaled(Duration time, int machines) {
    return areRare(machines) ? Duration.ofNanos(time.toNanos() * machines / MOST_A_SECOND) : time;
  }

  /** Whether they come less often than once a second. */
  static boolean areRare(int machines) {
    return machines > MOST_A_SECOND;
  }
}
