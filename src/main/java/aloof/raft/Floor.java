package aloof.raft;

import aloof.proto.RaftStanding;
import java.util.List;

/**
 * What a member may have forgotten. It can't tell an old disk from a current one, so after every
 * start it takes no part until it has heard from all other members, and then acts as if it had
 * voted in the highest term, and had held the best log, that any of them told of.
 *
 * <p>That covers all it may have promised. A vote it gave is known to the candidate, which raised
 * its own term first. An entry it acknowledged is in the log of the leader that sent it.
 */
record Floor(long term, Place log) {
  /** Takes the standings of all members, this one included, read after this one started. */
  static Floor of(List<RaftStanding> everyone) {
    long term = 0;
    Place log = Place.NONE;
    for (RaftStanding standing : everyone) {
      term = Math.max(term, standing.getTerm());
      log = log.max(Place.of(standing.getLast())).max(Place.of(standing.getCommitted()));
    }
    return new Floor(Math.max(term, log.term()), log);
  }

  /**
   * Takes in a later comparison. Its log may be lower, when the only copy of an entry that was
   * never committed has gone; waiting for that entry would keep this member out for good.
   */
  Floor renew(Floor later) {
    return new Floor(term, later.log);
  }

  boolean allowsLeader(long leaderTerm) {
    return leaderTerm >= term;
  }

  boolean allowsElectionIn(long electionTerm) {
    return electionTerm > term;
  }

  boolean allowsCandidateWith(Place last) {
    return last.reaches(log);
  }
}
