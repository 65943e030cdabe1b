package aloof.raft.ratis;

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
record VoteFloor(long term, LogPosition log) {
  /** Takes the standings of all members, this one included, read after this one started. */
  static VoteFloor of(List<RaftStanding> everyone) {
    long term = 0;
    LogPosition log = LogPosition.NONE;
    for (RaftStanding standing : everyone) {
      term = Math.max(term, standing.getTerm());
      log =
          log.max(LogPosition.of(standing.getLast())).max(LogPosition.of(standing.getCommitted()));
    }
    return new VoteFloor(Math.max(term, log.term()), log);
  }

  /**
   * Takes in a later comparison. Its log may be lower, when the only copy of an entry that was
   * never committed has gone; waiting for that entry would keep this member out for good.
   */
  VoteFloor renew(VoteFloor later) {
    return new VoteFloor(term, later.log);
  }

  boolean allowsLeader(long leaderTerm) {
    return leaderTerm >= term;
  }

  boolean allowsElectionIn(long electionTerm) {
    return electionTerm > term;
  }

  boolean allowsCandidateWith(LogPosition last) {
    return last.reaches(log);
  }
}
