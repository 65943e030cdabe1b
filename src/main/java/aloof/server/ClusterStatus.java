package aloof.server;

import aloof.gateway.ConsortiumClient;
import aloof.model.Unavailable;
import aloof.proto.ConsortiumOverview;
import aloof.proto.MemberReport;
import aloof.proto.ProcessEntry;
import aloof.task.Scheduler;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * How a cluster is, as far as a folder's keys can see. Members are asked one by one, so that a
 * group without a quorum is still described.
 *
 * @param overview empty if no coordinator leads, or none can be reached
 * @param ledger empty without an operator's key
 * @param banks those that the folder has keys for
 */
public record ClusterStatus(
    Optional<ConsortiumOverview> overview,
    Optional<GroupStatus> ledger,
    SortedMap<String, GroupStatus> banks) {
  /** Enough for a busy machine's first handshakes. Only a paused member takes so long. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

  public static ClusterStatus ask(ClusterFolder cluster) {
    Scheduler scheduler = cluster.scheduler();
    List<ProcessEntry> members =
        cluster.processes().stream()
            .filter(entry -> entry.getBank().isEmpty() || !entry.getApi().isEmpty())
            .toList();
    // Load every site's keys before any call's time starts to run.
    members.forEach(entry -> cluster.network(entry.getBank()));
    var asked = members.stream().map(entry -> report(cluster, entry)).toList();
    SortedMap<String, List<GroupStatus.Seat>> seats = new TreeMap<>();
    for (int i = 0; i < members.size(); i++) {
      seats
          .computeIfAbsent(members.get(i).getBank(), _ -> new ArrayList<>())
          .add(new GroupStatus.Seat(members.get(i).getName(), answer(scheduler, asked.get(i))));
    }
    SortedMap<String, GroupStatus> banks =
        new TreeMap<>(Maps.transformValues(seats, GroupStatus::new));
    if (banks.values().stream().noneMatch(GroupStatus::answered)) {
      throw new Unavailable("No process of the cluster in " + cluster.dir() + " can be reached.");
    }
    Optional<GroupStatus> ledger = Optional.ofNullable(banks.remove(""));
    return new ClusterStatus(overview(cluster, banks), ledger, banks);
  }

  private static CompletableFuture<MemberReport> report(
      ClusterFolder cluster, ProcessEntry member) {
    return cluster
        .network(member.getBank())
        .call(member.getAddress(), StatusService.REPORT, StatusService.NOTHING, CALL_TIMEOUT);
  }

  private static Optional<ConsortiumOverview> overview(
      ClusterFolder cluster, Map<String, GroupStatus> banks) {
    Scheduler scheduler = cluster.scheduler();
    if (cluster.hasOperator()) {
      ConsortiumClient client =
          new ConsortiumClient(cluster.operator(), cluster.coordinators(), scheduler)
              .withPatience(StatusService.PATIENCE);
      return answer(scheduler, scheduler.fork("overview", client::overview));
    }
    // A bank's leader holds its link to the coordinators.
    return cluster.processes().stream()
        .filter(entry -> leads(entry, banks))
        .findFirst()
        .flatMap(
            leader ->
                answer(
                    scheduler,
                    cluster
                        .network(leader.getBank())
                        .call(
                            leader.getAddress(),
                            StatusService.OVERVIEW,
                            StatusService.NOTHING,
                            CALL_TIMEOUT)));
  }

  private static boolean leads(ProcessEntry entry, Map<String, GroupStatus> banks) {
    return banks.values().stream()
        .flatMap(bank -> bank.members().stream())
        .anyMatch(
            seat ->
                seat.name().equals(entry.getName()) && seat.state() == GroupStatus.State.LEADER);
  }

  private static <T> Optional<T> answer(Scheduler scheduler, CompletableFuture<T> asked) {
    try {
      return Optional.of(scheduler.join(asked));
    } catch (Unavailable _) {
      return Optional.empty();
    }
  }
}
