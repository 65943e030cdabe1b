package aloof.server.monitoring;

import aloof.gateway.ConsortiumClient;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.CertificateReport;
import aloof.proto.ConsortiumOverview;
import aloof.proto.MemberReport;
import aloof.proto.ProcessEntry;
import aloof.server.process.Expiries;
import aloof.server.setup.ClusterFolder;
import aloof.task.Scheduler;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * How a cluster is, as far as a folder's keys can see. Members are asked one by one, so that a
 * group without a quorum is still described.
 *
 * @param overview empty if no coordinator leads, or none can be reached
 * @param ledger empty without an operator's key
 * @param banks those that the folder has keys for
 * @param certificates a warning for each certificate that has expired or soon will
 */
public record ClusterStatus(
    Optional<ConsortiumOverview> overview,
    Optional<RaftGroupStatus> ledger,
    SortedMap<String, RaftGroupStatus> banks,
    List<String> certificates) {
  private static final Duration NEXT_PING = Duration.ofSeconds(2);

  public static ClusterStatus ask(ClusterFolder cluster) {
    List<ProcessEntry> members = members(cluster);
    Map<ProcessEntry, MemberReport> reports = reports(cluster, members);
    List<CertificateReport.Certificate> known = new ArrayList<>();
    cluster
        .askAll(List.copyOf(reports.keySet()), Expiries.REPORT, StatusService.NOTHING)
        .values()
        .forEach(report -> known.addAll(report.getCertificatesList()));
    known.addAll(cluster.certificates());
    List<String> warnings = Expiries.warnings(known);
    SortedMap<String, List<RaftGroupStatus.Seat>> seats = new TreeMap<>();
    for (ProcessEntry member : members) {
      seats
          .computeIfAbsent(member.getBank(), _ -> new ArrayList<>())
          .add(
              new RaftGroupStatus.Seat(member.getName(), Optional.ofNullable(reports.get(member))));
    }
    SortedMap<String, RaftGroupStatus> banks =
        new TreeMap<>(Maps.transformValues(seats, RaftGroupStatus::new));
    if (banks.values().stream().noneMatch(RaftGroupStatus::answered)) {
      throw new Unavailable(
          "No process of the cluster in "
              + cluster.dir()
              + " can be reached."
              + warnings.stream().map(warning -> "\n" + warning).collect(Collectors.joining()));
    }
    Optional<RaftGroupStatus> ledger = Optional.ofNullable(banks.remove(""));
    return new ClusterStatus(overview(cluster, members, banks), ledger, banks, warnings);
  }

  /** A member that has just come back is still missed until the others' next ping. */
  private static Map<ProcessEntry, MemberReport> reports(
      ClusterFolder cluster, List<ProcessEntry> members) {
    var reports = cluster.askAll(members, StatusService.REPORT, StatusService.NOTHING);
    List<String> answering = reports.keySet().stream().map(ProcessEntry::getName).toList();
    if (reports.values().stream()
        .allMatch(report -> Collections.disjoint(report.getCannotCallList(), answering))) {
      return reports;
    }
    cluster.scheduler().sleep(NEXT_PING);
    return cluster.askAll(
        List.copyOf(reports.keySet()), StatusService.REPORT, StatusService.NOTHING);
  }

  /** All sites are asked side by side, since each silent one costs seconds. */
  private static List<ProcessEntry> members(ClusterFolder cluster) {
    Scheduler scheduler = cluster.scheduler();
    List<String> sites =
        cluster.processes().stream().map(ProcessEntry::getBank).distinct().toList();
    var asked = Maps.toMap(sites, site -> scheduler.fork("seating", () -> cluster.seating(site)));
    List<ProcessEntry> members = new ArrayList<>();
    asked.forEach(
        (site, seating) -> members.addAll(ClusterFolder.members(site, scheduler.join(seating))));
    return members;
  }

  private static Optional<ConsortiumOverview> overview(
      ClusterFolder cluster, List<ProcessEntry> members, Map<String, RaftGroupStatus> banks) {
    Scheduler scheduler = cluster.scheduler();
    if (cluster.hasOperator()) {
      ConsortiumClient client = cluster.consortium().withPatience(StatusService.PATIENCE);
      return answer(scheduler, scheduler.fork("overview", client::overview));
    }
    // A bank's leader holds its link to the coordinators.
    List<String> contacts =
        banks.values().stream().flatMap(bank -> bank.contact().stream()).toList();
    return members.stream()
        .filter(entry -> contacts.contains(entry.getName()))
        .findFirst()
        .flatMap(
            contact ->
                answer(
                    scheduler,
                    cluster
                        .network(contact.getBank())
                        .call(
                            contact.getAddress(),
                            StatusService.OVERVIEW,
                            StatusService.NOTHING,
                            ClusterFolder.CALL_TIMEOUT)));
  }

  private static <T> Optional<T> answer(Scheduler scheduler, CompletableFuture<T> asked) {
    try {
      return Optional.of(scheduler.join(asked));
    } catch (Unavailable | Refusal _) {
      return Optional.empty();
    }
  }
}
