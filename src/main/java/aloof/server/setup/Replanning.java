package aloof.server.setup;

import static aloof.server.setup.ProcessList.GATEWAYS;
import static aloof.server.setup.ProcessList.peers;

import aloof.model.Refusal;
import aloof.proto.ClusterConfig;
import aloof.proto.PeerAddress;
import aloof.proto.ProcessEntry;
import aloof.server.setup.ConsortiumPlan.Machine;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** What a new hosts file means for a folder. A site's lines stand for its machines in order. */
final class Replanning {
  private final KeyIssuer keys;
  private final ClusterConfig before;
  private final ConsortiumPlan plan;
  private final List<String> sites;
  private final Set<String> elsewhere = new HashSet<>();

  Replanning(KeyIssuer keys, ClusterConfig before, ConsortiumPlan plan) {
    var _ = ProcessList.describe(plan);
    this.keys = keys;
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
   * A running site moves one machine at a time, and keeps another that it has not given up. More
   * lines that stay prove nothing, since they may be dead machines'.
   */
  private boolean leaves(String site) {
    List<String> givenUp = keys.revoked();
    List<String> listed = addresses(site);
    return moved(site).size() > 1
        || (!peers(before, site).isEmpty()
            && peers(before, site).stream()
                .filter(peer -> !givenUp.contains(peer.getName()))
                .noneMatch(peer -> listed.contains(peer.getAddress())));
  }

  /** A site that a move has left with a small group gets three members back with further lines. */
  private boolean outgrowsItsSpare(String site) {
    return before.containsPlaces(site)
        && lines(site).size() > peers(before, site).size()
        && members(site) < GATEWAYS;
  }

  /**
   * It differs from the old place whenever the hosts do, and a move that is taken back undoes it.
   * The old one is from the file that is written last, so a repeat after a failure gives the same.
   */
  private long newPlace(String site) {
    List<String> left = peers(before, site).stream().map(PeerAddress::getAddress).toList();
    return before.getPlacesOrDefault(site, 0) ^ digest(left) ^ digest(addresses(site));
  }

  private static long digest(List<String> addresses) {
    return Hashing.sha256()
        .hashString(String.join(" ", addresses), StandardCharsets.UTF_8)
        .asLong();
  }

  /**
   * The plan's further machines are added. Those that it lacks stay, unless it puts their site
   * elsewhere: they then belong to the other copy.
   */
  ClusterConfig cluster() {
    var cluster = before.toBuilder().clearProcesses().setSchema(plan.schema().toMessage());
    elsewhere.forEach(site -> cluster.putPlaces(site, newPlace(site)));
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
          ProcessList.appendJoiner(cluster, further, _ -> false);
        }
      }
    }
    return cluster.build();
  }

  /** For the sites whose configs are in the folder. */
  List<String> advice() {
    return sites.stream()
        .filter(keys::holds)
        .flatMap(
            site ->
                isElsewhere(site)
                    ? adviceOnLeaving(site).stream()
                    : moved(site).stream().map(name -> adviceOnMoving(site, name)))
        .toList();
  }

  private static String adviceOnMoving(String site, String name) {
    return site.isEmpty()
        ? name
            + " has a new host. Unless the ledger is to be restored, run aloof coordinators --move before you start it."
        : name
            + " moves within its running site. Stop its old host, and start it before you restart the others.";
  }

  private List<String> adviceOnLeaving(String site) {
    List<String> advice = new ArrayList<>();
    advice.add(
        (site.isEmpty() ? "The ledger" : "Bank " + site)
            + " is now at another place. Stop its old hosts first, unless this is a drill. Then start all its machines with their new configs.");
    int seats = Math.min(GATEWAYS, lines(site).size());
    if (seats != members(site)) {
      advice.add(
          "Its Raft group goes from %d to %d members, so start them empty, and restore a backup."
              .formatted(members(site), seats));
    }
    if (site.isEmpty()) {
      advice.add("Each bank that is to follow it repeats aloof setup site with the new hosts.");
    }
    return advice;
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

  private List<String> addresses(String site) {
    return lines(site).stream().map(Machine::address).toList();
  }

  private int members(String site) {
    return MemberFinder.founders(
            before.getProcessesList().stream()
                .filter(entry -> entry.getBank().equals(site))
                .toList())
        .size();
  }
}
