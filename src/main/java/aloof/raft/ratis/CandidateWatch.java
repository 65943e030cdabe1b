package aloof.raft.ratis;

import java.io.IOException;
import java.time.Duration;

/**
 * Ends a candidacy that has stopped. If Ratis can't write its new term, it stays a candidate with
 * neither an election nor a timer (RATIS-2645). Withdrawing is safe at any time, so a live election
 * that is taken for such a one only starts over. For one thread.
 */
final class CandidateWatch {
  /** A live candidate bids again after each election timeout, which is at most 3 s. */
  private static final long MOST_IDLE_TICKS = Duration.ofSeconds(6).dividedBy(LeaderWatch.TICK);

  private long bids;
  private int idleTicks;

  void tick(Replica replica) {
    idleTicks = replica.isCandidate() && replica.bids() == bids ? idleTicks + 1 : 0;
    bids = replica.bids();
    if (idleTicks > MOST_IDLE_TICKS) {
      try {
        replica.withdraw();
      } catch (IOException _) {
        // The next tick sees whether it is still a candidate.
      }
    }
  }
}
