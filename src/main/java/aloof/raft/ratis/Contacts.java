package aloof.raft.ratis;

import aloof.proto.RaftStanding;
import aloof.raft.membership.MemberCalls;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which other members this one can call. Raft needs only the leader's calls, so it doesn't notice a
 * leader whose port is blocked, or two followers that couldn't elect the next one.
 */
final class Contacts {
  /** Only calls that fail count, and a late answer is still one, so a slow member is no suspect. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final int FAILURES = 3;

  /** The latest pings, by number, that one member has answered and has failed to. */
  private static final class Contact {
    final int seat;
    private long answered;
    private long failed;
    private RaftStanding standing = RaftStanding.getDefaultInstance();

    Contact(int seat) {
      this.seat = seat;
    }

    synchronized void note(long ping, @Nullable RaftStanding answer) {
      if (answer == null) {
        failed = Math.max(failed, ping);
      } else if (ping > answered) {
        answered = ping;
        standing = answer;
      }
    }

    synchronized boolean isLost() {
      return failed - answered >= FAILURES;
    }

    synchronized boolean votesAnd(Predicate<RaftStanding> state, long ping) {
      return answered >= ping && standing.getVoting() && state.test(standing);
    }
  }

  private final MemberCalls peers;
  private final List<Contact> others;
  private long pings;

  Contacts(MemberCalls peers) {
    this.peers = peers;
    others = peers.others().stream().map(Contact::new).toList();
  }

  synchronized void ping() {
    long ping = ++pings;
    for (Contact other : others) {
      var _ =
          peers.standing(other.seat, TIMEOUT).whenComplete((answer, _) -> other.note(ping, answer));
    }
  }

  /** The seats whose last few pings have failed. */
  List<Integer> cannotCall() {
    return others.stream().filter(Contact::isLost).map(other -> other.seat).toList();
  }

  /**
   * Whether the last ping found that the others vote, are a majority, and are all in this state.
   */
  synchronized boolean allVoteAnd(Predicate<RaftStanding> state) {
    return others.size() > 1 && others.stream().allMatch(other -> other.votesAnd(state, pings));
  }
}
