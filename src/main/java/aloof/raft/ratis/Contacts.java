package aloof.raft.ratis;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import aloof.proto.RaftStanding;
import aloof.raft.membership.MemberCalls;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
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

    synchronized boolean misses(Contact other) {
      return standing.getCannotCallList().contains(other.seat);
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
   * Whether the last ping found a majority of the group that could do without this member: they
   * vote, can all call each other, and are in this state.
   */
  synchronized boolean couldElectAmong(Predicate<RaftStanding> state) {
    Set<Contact> fit =
        others.stream().filter(other -> other.votesAnd(state, pings)).collect(toImmutableSet());
    int majority = (others.size() + 1) / 2 + 1;
    return fit.size() >= majority
        && Sets.combinations(fit, majority).stream()
            .anyMatch(some -> some.stream().allMatch(one -> some.stream().noneMatch(one::misses)));
  }
}
