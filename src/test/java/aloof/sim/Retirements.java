package aloof.sim;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Which snapshots the operator may have retired, by name or by age, and what that excuses. */
final class Retirements {
  /** A snapshot's age is the difference of two readings, and each clock may be wrong. */
  private static final Duration DOUBT = Duration.ofMillis(2L * Nemesis.MAX_SKEW_MILLIS);

  private final Simulation sim;
  private final Referee referee;
  private final Set<Long> named = new HashSet<>();
  private Duration shortest = Duration.ofDays(1);

  Retirements(Simulation sim, Referee referee) {
    this.sim = sim;
    this.referee = referee;
  }

  void ask(long snapshot) {
    named.add(snapshot);
  }

  void keepFor(Duration age) {
    shortest = Comparators.min(shortest, age);
  }

  /** Whether a refusal is about the request's own snapshot, and true of it. */
  boolean explain(String refusal, long asked, long snapshot) {
    String subject = "Snapshot " + snapshot;
    if (refusal.equals(subject + " is still being cut or used by a run.")) {
      return named.contains(snapshot) && referee.usedSince(snapshot, asked);
    }
    return (refusal.equals(subject + " was retired and can't be run again.")
            || refusal.endsWith(" is unknown or retired."))
        && (named.contains(snapshot) || mayBeTooOld(snapshot));
  }

  /** The same for the request's {@code after}. */
  boolean explainAfter(String refusal, long after) {
    return refusal.equals(
            "Snapshot " + after + " is retired, so nothing tells which records came after it.")
        && (named.contains(after) || mayBeTooOld(after));
  }

  private boolean mayBeTooOld(long snapshot) {
    Duration age = Duration.ofNanos(sim.nanos() - referee.beginnings.ofSnapshot(snapshot));
    return snapshot != 0 && age.plus(DOUBT).compareTo(shortest) >= 0;
  }
}
