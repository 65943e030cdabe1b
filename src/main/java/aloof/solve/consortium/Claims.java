package aloof.solve.consortium;

import aloof.index.search.Covers;
import aloof.index.search.Ranking;
import aloof.model.Squares;
import aloof.proto.Batch;
import aloof.proto.Claim;
import aloof.proto.Question;
import aloof.solve.proof.Handles;
import aloof.solve.proof.Reuse;
import aloof.solve.proof.Rings;
import aloof.task.Scheduler;
import java.util.concurrent.atomic.AtomicInteger;

/** Draws up the proof that a candidate's distances allow. Safe for many threads. */
final class Claims {
  /**
   * No ring is under this share of the cut-off's mean distance, or witnesses would give the center
   * away.
   */
  private static final double LEAST_RING = 1 / 24.0;

  /** The same share of the goal's until there is a cut-off, which may be far lower. */
  private static final double LEAST_FIRST_RING = 1 / 1024.0;

  private final Question question;
  private final int k;
  private final Handles handles;
  private final AtomicInteger count = new AtomicInteger();

  Claims(Question question, Scheduler scheduler) {
    this.question = question;
    k = question.getNeighbors();
    handles = new Handles(scheduler);
  }

  boolean serveAgain() {
    return Reuse.servesAgain(question);
  }

  /** Names a candidate to the other banks, which learn neither its bank nor its token. */
  long handle(Broker.Known one) {
    one.handle = one.handle == 0 ? handles.of(count.getAndIncrement()) : one.handle;
    return one.handle;
  }

  /**
   * One without rings proves nothing, but lets other records cite the candidate. {@code cutoff} is
   * its bank's, or 0.
   */
  Claim of(Broker.Known one, Batch.Purpose purpose, double cutoff) {
    boolean covers = purpose == Batch.Purpose.COVER;
    var claim =
        Claim.newBuilder()
            .setHandle(handle(one))
            .setPassing(purpose != Batch.Purpose.SHOW || !Reuse.servesAgain(question));
    // While groups fill the waves, the cut-off is far under its end.
    double goal = covers ? Math.max(cutoff, one.homeBound / 2) : cutoff;
    // A witness's label means nothing under other radii, so a handle gets rings only once.
    if (purpose == Batch.Purpose.SHOW
        || one.nearest.length < k
        || one.claimed
        || goal >= Ranking.NO_BOUND) {
      return claim.build();
    }
    double least = (cutoff > 0 ? LEAST_RING * cutoff : LEAST_FIRST_RING * goal) / k;
    Rings rings = Rings.around(one.nearest, least * least, goal, covers);
    boolean proven = rings.bound() <= goal && Reuse.servesAgain(question, one.bound, goal);
    if (proven || covers) {
      one.claimed = true;
      claim.addAllRingSteps(rings.pack()).setPassing(!proven || rings.squares().contains(0.0));
    }
    if (covers) {
      claim
          .setTwins(Squares.radius(one.nearest, Math.ceilDiv(k, 4)) == 0)
          .setGroupBound(Covers.up(one.bound))
          .setGroupReach(Covers.up(Math.sqrt(one.nearest[k - 1])));
    }
    return claim.build();
  }
}
