package aloof.gateway;

import aloof.model.Busy;
import aloof.model.TimeWindows;
import aloof.model.Unavailable;
import aloof.proto.RunRecord;
import aloof.proto.ScoreRequest;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Failover;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks a bank for the pooled scores of its own records, through failovers. */
public final class ScoreClient {
  static final Method<ScoreRequest, RunRecord> SCORE =
      new Method<>(
          "gateway.Score",
          ScoreRequest.getDefaultInstance(),
          RunRecord.getDefaultInstance(),
          Set.of(Role.CLIENT, Role.GATEWAY),
          /* ownOnly= */ Set.of(Role.CLIENT));

  /** How long past the deadline the run's end may take to arrive. */
  private static final Duration GRACE = ScoreQueue.LONGEST_WAIT.plusSeconds(8);

  private static final Duration RETRY = Duration.ofMillis(200);

  /**
   * How long the member that answered last is asked alone. No election for its silence is over
   * sooner.
   */
  private static final Duration HEAD_START = Duration.ofSeconds(2);

  private final Network network;
  private final Supplier<List<String>> members;
  private final Scheduler scheduler;
  private volatile String answeredLast = "";

  /** {@code members} gives the addresses of the bank's gateways. */
  public ScoreClient(Network network, Supplier<List<String>> members, Scheduler scheduler) {
    this.network = network;
    this.members = members;
    this.scheduler = scheduler;
  }

  /**
   * Returns the run once it has ended, which other requests may share. If it is SCORED, its scores
   * are those of these ids, and NaN for one that the snapshot lacks. Throws {@link Busy} if the
   * bank's queue is full.
   *
   * @param snapshot 0 asks for one with the newest records
   */
  public RunRecord scores(List<String> ids, long snapshot, int neighbors, Duration deadline) {
    return scores(ids, snapshot, neighbors, null, deadline);
  }

  /** The same with only the neighbors before a time as people write it, unless that is null. */
  public RunRecord scores(
      List<String> ids,
      long snapshot,
      int neighbors,
      @Nullable String neighborsBefore,
      Duration deadline) {
    ScoreRequest.Builder asked = ScoreRequest.newBuilder();
    if (neighborsBefore != null) {
      asked.setNeighborsBefore(TimeWindows.edge(neighborsBefore));
    }
    ScoreRequest request =
        asked
            .setKey(new UUID(scheduler.randomLong(), scheduler.randomLong()).toString())
            .addAllIds(ids)
            .setSnapshot(snapshot)
            .setNeighbors(neighbors)
            .setDeadlineMillis(deadline.toMillis())
            .build();
    Duration patience = deadline.plus(GRACE);
    long start = scheduler.nanos();
    String favorite = answeredLast;
    Supplier<List<String>> order =
        () ->
            members.get().stream()
                .sorted(Comparator.comparing(member -> !member.equals(favorite)))
                .toList();
    // All can be asked at once, since only the one that leads does any work.
    Map.Entry<String, RunRecord> answer =
        new Failover<>(scheduler, order, favorite.isEmpty() ? Duration.ZERO : HEAD_START, RETRY)
            .ask(
                member ->
                    network
                        .call(member, SCORE, request, patience)
                        .thenApply(run -> Map.entry(member, run)),
                failure -> {
                  if (failure instanceof Busy) {
                    throw failure;
                  }
                  if (scheduler.nanos() - start > patience.toNanos()) {
                    throw new Unavailable(
                        "No score came by the deadline. The bank has no active gateway, or no link to a leading coordinator.");
                  }
                });
    answeredLast = answer.getKey();
    return answer.getValue();
  }
}
