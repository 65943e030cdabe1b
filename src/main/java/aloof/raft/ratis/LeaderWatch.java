package aloof.raft.ratis;

import aloof.proto.RaftStanding;
import aloof.raft.membership.MemberCalls;
import aloof.raft.membership.RaftConfig;
import aloof.task.Scheduler;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Starts an election as soon as a majority has lost its leader. Ratis looks only once in each
 * timeout, so it takes up to two, also when the leader's port is closed or it has resigned.
 *
 * <p>This only chooses the moment. The bid passes the {@link VoteGate} like any other. For one
 * thread, but for {@link #missesLeader}.
 */
final class LeaderWatch {
  static final Duration TICK = Duration.ofMillis(100);
  private static final Duration ASK = Duration.ofSeconds(1);

  private final RaftConfig config;
  private final MemberCalls peers;
  private final Scheduler scheduler;
  private final Silences silences = new Silences();
  private long term;
  private long appends;
  private OptionalInt leader = OptionalInt.empty();
  private CompletableFuture<Boolean> hasResigned = CompletableFuture.completedFuture(false);
  private volatile boolean missesLeader;

  LeaderWatch(RaftConfig config, MemberCalls peers, Scheduler scheduler) {
    this.config = config;
    this.peers = peers;
    this.scheduler = scheduler;
  }

  boolean missesLeader() {
    return missesLeader;
  }

  void tick(Replica replica) {
    RaftStanding own = replica.standing();
    if (own.getTerm() != term) {
      term = own.getTerm();
      leader = OptionalInt.empty();
      silences.forget();
    }
    // Ratis forgets the leader when its own timeout ends.
    leader = leader.isPresent() ? leader : replica.leaderSeat();
    boolean follows = leader.orElse(config.seat()) != config.seat();
    if (!follows || replica.appends() != appends) {
      appends = replica.appends();
      hasResigned = CompletableFuture.completedFuture(false);
      silences.hear();
    }
    silences.tick();
    missesLeader = silences.isLate() && (hasGone(leader.orElseThrow()) || silences.isTooLong());
    if (missesLeader && own.getVoting() && isHeir(own) && replica.standing().getTerm() == term) {
      try {
        replica.stand();
      } catch (IOException _) {
        // Ratis's own timeout still runs.
      }
    }
  }

  private boolean hasGone(int seat) {
    if (hasResigned.isDone() && !hasResigned.join()) {
      hasResigned = peers.standing(seat, ASK).handle((it, _) -> it != null && !it.getKnowsLeader());
    }
    return hasResigned.getNow(false) || peers.refuses(seat);
  }

  /** Whether a majority misses the leader, and of those this is the first with the best log. */
  private boolean isHeir(RaftStanding own) {
    Map<Integer, CompletableFuture<RaftStanding>> asked =
        Maps.toMap(
            Iterables.filter(peers.others(), seat -> seat != leader.orElseThrow()),
            seat ->
                peers.standing(seat, ASK).exceptionally(_ -> RaftStanding.getDefaultInstance()));
    LogPosition last = LogPosition.of(own.getLast());
    int missing = 1;
    for (var answer : asked.entrySet()) {
      RaftStanding other = scheduler.join(answer.getValue());
      if (other.getMissesLeader() && other.getVoting() && other.getTerm() == term) {
        LogPosition theirs = LogPosition.of(other.getLast());
        if (answer.getKey() < config.seat() ? theirs.reaches(last) : !last.reaches(theirs)) {
          return false;
        }
        missing++;
      }
    }
    return missing >= config.majority();
  }
}
