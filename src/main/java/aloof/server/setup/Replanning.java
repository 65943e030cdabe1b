package aloof.server.setup;

import static aloof.server.setup.ProcessList.GATEWAYS;
import static aloof.server.setup.ProcessList.peers;

import aloof.model.Refusal;
import aloof.proto.ClusterConfig;
import aloof.proto.PeerAddress;
import aloof.proto.ProcessConfig;
import aloof.proto.ProcessEntry;
import aloof.server.process.Configs;
import aloof.server.setup.ConsortiumPlan.Machine;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** What a new hosts file means for a folder. A site's lines stand for its machines in order. */
final class Replanning {
  private final FolderPaths layout;
  private final ClusterConfig before;
  private final ConsortiumPlan plan;
  private final List<String> sites;
  private final Set<String> elsewhere = new HashSet<>();

  Replanning(FolderPaths layout, ClusterConfig before, ConsortiumPlan plan) {
    var _ = ProcessList.describe(plan);
    this.layout = layout;
    this.before = before;
    this.plan = plan;
    sites = plan.machines().stream().map(Machine::bank).distinct().toList();
    sites.stream().filter(site -> leaves(site) || outgrowsItsSpare(site)).forEach(elsewhere::add);
  }

  /** Whether the plan is for another copy of the site, which must not mix with the present one. */
  boolean isElsewhere(String site) {
    return elsewhere.contains(site);
  }

  /**
   * A running site moves one machine at a time. A line that stays proves nothing, since it may be a
   * dead machine's.
   */
  private boolean leaves(String site) {
    int moved = moved(site).size();
    int kept = Math.min(lines(site).size(), peers(before, site).size()) - moved;
    return moved > Math.min(1, kept);
  }

  /** A bank that a move has left with a small group gets three members back with further lines. */
  private boolean outgrowsItsSpare(String site) {
    return !site.isEmpty()
        && lines(site).size() > peers(before, site).size()
        && firstConfig(site)
            .filter(config -> config.getPlace() != 0 && config.getMembersCount() < GATEWAYS)
            .isPresent();
  }

  /**
   * The plan's further machines are added. Those that it lacks stay, unless it puts their site
   * elsewhere: they then belong to the other copy.
   */
  ClusterConfig cluster() {
    var cluster = before.toBuilder().clearProcesses().setSchema(plan.schema().toMessage());
    for (ProcessEntry entry : before.getProcessesList()) {
      String site = entry.getBank();
      int line = peers(cluster, site).size();
      boolean listed = line < lines(site).size();
      if (listed || !isElsewhere(site)) {
        ProcessList.append(
            cluster,
            entry.getName(),
            listed ? lines(site).get(line) : ProcessList.machine(entry),
            isElsewhere(site) ? line < GATEWAYS : !entry.getApi().isEmpty());
      }
    }
    for (String site : sites) {
      int known = peers(before, site).size();
      for (Machine further : lines(site).stream().skip(known).toList()) {
        if (isElsewhere(site)) {
          ProcessList.append(cluster, further);
        } else if (site.isEmpty() || known == 0) {
          throw new Refusal(
              ProcessList.append(cluster, further).getName()
                  + " can't be added: only a bank that is set up here can grow.");
        } else {
          ProcessList.appendJoiner(cluster, further, layout);
        }
      }
    }
    return cluster.build();
  }

  /** For the sites whose configs are in the folder. */
  List<String> advice() {
    List<String> advice = new ArrayList<>();
    for (String site : sites) {
      firstConfig(site).ifPresent(config -> advise(site, config.getMembersCount(), advice));
    }
    return advice;
  }

  private void advise(String site, int members, List<String> advice) {
    if (!isElsewhere(site)) {
      moved(site)
          .forEach(
              name ->
                  advice.add(
                      name
                          + " moves within its running site. Stop its old host, and start it before you restart the others."));
      return;
    }
    String subject = site.isEmpty() ? "The ledger" : "Bank " + site;
    advice.add(
        subject + " is now at another place. Start all its machines with their new configs.");
    int seats = Math.min(GATEWAYS, lines(site).size());
    if (seats != members) {
      advice.add(
          "Its Raft group goes from %d to %d members, so start them empty, and restore a backup."
              .formatted(members, seats));
    }
  }

  /** The names of those whose lines have an address that is new to the site. */
  private List<String> moved(String site) {
    List<PeerAddress> known = peers(before, site);
    List<String> addresses = known.stream().map(PeerAddress::getAddress).toList();
    List<Machine> lines = lines(site);
    return IntStream.range(0, Math.min(known.size(), lines.size()))
        .filter(line -> !addresses.contains(lines.get(line).address()))
        .mapToObj(line -> known.get(line).getName())
        .toList();
  }

  private List<Machine> lines(String site) {
    return plan.machines().stream().filter(machine -> machine.bank().equals(site)).toList();
  }

  private Optional<ProcessConfig> firstConfig(String site) {
    return peers(before, site).stream()
        .findFirst()
        .map(first -> layout.config(first.getName()))
        .filter(Files::exists)
        .map(file -> Configs.read(file, ProcessConfig.getDefaultInstance()));
  }
}
