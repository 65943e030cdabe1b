package aloof.server.setup;

import static aloof.server.setup.ProcessList.GATEWAYS;
import static aloof.server.setup.ProcessList.peers;

import aloof.model.Refusal;
import aloof.proto.ClusterConfig;
import aloof.proto.PeerAddress;
import aloof.proto.ProcessConfig;
import aloof.proto.ProcessEntry;
import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import aloof.raft.membership.Member;
import aloof.raft.membership.SeatingFile;
import aloof.server.process.Configs;
import aloof.server.setup.ConsortiumPlan.Machine;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives a stopped site other hosts, as a new copy. Its machines may start with their data folders,
 * or empty for a restore.
 */
public final class Relocation {
  private final FolderPaths layout;
  private final AddressBook book;
  private final String site;

  /**
   * @param site a bank, or the empty string for the ledger
   */
  public Relocation(Path dir, String site) {
    layout = new FolderPaths(dir);
    book = new AddressBook(dir);
    this.site = site;
    book.requireOwn(site);
  }

  /** Rewrites the folder, and returns the site's processes. Lines of other sites are ignored. */
  @CanIgnoreReturnValue
  public List<ProcessEntry> to(List<Machine> hosts) {
    ClusterConfig before = ClusterFolder.readConfig(layout);
    ClusterConfig planned = plan(before, ProcessList.linesOf(hosts, site));
    List<ProcessEntry> own = ProcessList.entries(planned, site);
    requireRacks(before, own);
    // First, so that no config names a new host under the old copy.
    var _ = new Copies(layout).relocate(site);
    for (ProcessEntry entry : own) {
      if (!ProcessList.names(before, site).contains(entry.getName())) {
        new Setup(layout.dir()).writeJoiner(entry, before);
      }
      book.edit(
          entry.getName(),
          config -> {
            listMachines(config.setRack(entry.getRack()), peers(planned, site));
            book.rehost(entry, config, planned.getLocal());
          });
    }
    for (ProcessEntry entry : planned.getProcessesList()) {
      if (site.isEmpty()
          && !entry.getBank().isEmpty()
          && Files.exists(layout.config(entry.getName()))) {
        book.edit(
            entry.getName(),
            config -> config.clearCoordinators().addAllCoordinators(peers(planned, "")));
      }
    }
    Configs.write(
        layout.cluster(),
        ClusterFolder.readConfig(layout).toBuilder()
            .clearProcesses()
            .addAllProcesses(planned.getProcessesList())
            .build());
    ProcessList.names(before, site).stream()
        .filter(name -> !ProcessList.names(planned, site).contains(name))
        .forEach(layout::forgetConfig);
    return own;
  }

  /** As the machine's config has it, which may have been edited. */
  public static String rackOf(FolderPaths layout, String name) {
    return Configs.read(layout.config(name), ProcessConfig.getDefaultInstance()).getRack();
  }

  /** No hosts file has known of a rack that was set in a config, so its absence means nothing. */
  private void requireRacks(ClusterConfig before, List<ProcessEntry> planned) {
    for (ProcessEntry was : ProcessList.entries(before, site)) {
      if (planned.stream()
          .anyMatch(e -> e.getName().equals(was.getName()) && e.getRack().isEmpty())) {
        String rack = rackOf(layout, was.getName());
        if (!rack.isEmpty() && !rack.equals(was.getRack())) {
          throw new Refusal(
              "The config of %1$s has the rack '%2$s', and its line has none. Give each line its rack, as in rack=%2$s, or delete the configs' racks."
                  .formatted(was.getName(), rack));
        }
      }
    }
  }

  /** Any machine may hold a seat in the data folders, so each config names all. */
  private void listMachines(ProcessConfig.Builder config, List<PeerAddress> all) {
    int seats = site.isEmpty() ? all.size() : Math.max(GATEWAYS, config.getMembersCount());
    config.clearMembers().addAllMembers(all.subList(0, Math.min(seats, all.size())));
    if (!site.isEmpty()) {
      config.clearJoiners().clearFounders().addAllFounders(all);
    }
  }

  private ClusterConfig plan(ClusterConfig before, List<Machine> lines) {
    if (site.isEmpty()) {
      ProcessList.checkCoordinators(lines.size());
    } else if (lines.isEmpty()) {
      throw new Refusal("The hosts file has no line of the bank '" + site + "'.");
    }
    List<Machine> further = new ArrayList<>(lines);
    Map<String, Machine> kept = match(peers(before, site), further);
    requireAMember(before, kept.keySet());
    var cluster = ProcessList.without(before, site);
    kept.forEach(
        (name, line) ->
            ProcessList.append(cluster, name, line, peers(cluster, site).size() < GATEWAYS));
    for (Machine line : further) {
      ProcessList.appendNew(
          cluster, line, layout::hasIssued, peers(cluster, site).size() < GATEWAYS);
    }
    return ProcessList.inOrderOf(before, cluster);
  }

  /** Folders that came without any Raft log would found an empty site, and erase their records. */
  private void requireAMember(ClusterConfig before, Set<String> kept) {
    Seating known = new SeatingFile(layout.seating(site)).read();
    List<String> members =
        known.getHoldersCount() > 0
            ? known.getHoldersList().stream().map(SeatHolder::getName).toList()
            : MemberFinder.founders(ProcessList.entries(before, site)).stream()
                .map(Member::name)
                .toList();
    if (Collections.disjoint(members, kept)) {
      throw new Refusal(
          "The hosts file lacks all of the site's Raft members. Keep one at least, as with name=%s."
              .formatted(members.getFirst()));
    }
  }

  /**
   * Takes out the lines that stand for known machines: by their names, else by their addresses,
   * else in order. A machine whose key is revoked needs no line.
   */
  private Map<String, Machine> match(List<PeerAddress> known, List<Machine> lines) {
    List<String> revoked = new KeyIssuer(layout).revoked();
    List<String> order =
        Stream.concat(known.stream().map(PeerAddress::getName), lines.stream().map(Machine::name))
            .toList();
    Map<String, Machine> kept = new TreeMap<>(Comparator.comparingInt(order::indexOf));
    for (Machine line : lines) {
      if (!line.name().isEmpty()
          && (!layout.hasIssued(line.name())
              || !ProcessList.isNameOf(site, line.name())
              || kept.put(line.name(), line) != null)) {
        throw new Refusal(
            "'%s' is named twice, or was never a machine of this site.".formatted(line.name()));
      }
    }
    lines.removeAll(kept.values());
    List<String> open = new ArrayList<>();
    for (PeerAddress peer : known) {
      if (!kept.containsKey(peer.getName()) && !revoked.contains(peer.getName())) {
        lines.stream()
            .filter(line -> line.address().equals(peer.getAddress()))
            .findFirst()
            .ifPresentOrElse(
                line -> {
                  kept.put(peer.getName(), line);
                  lines.remove(line);
                },
                () -> open.add(peer.getName()));
      }
    }
    if (!lines.isEmpty() && lines.size() < open.size()) {
      throw new Refusal(
          "The hosts file has too few new hosts for %s. End each of those lines with its machine, as in name=%s."
              .formatted(String.join(", ", open), open.getFirst()));
    }
    if (!lines.isEmpty() && open.size() > 1 && mayBeReordered(known)) {
      throw new Refusal(
          "Setup may have reordered this bank's lines by their racks, so end each line with its machine: %s."
              .formatted(
                  known.stream()
                      .filter(peer -> open.contains(peer.getName()))
                      .map(peer -> "name=%s for %s".formatted(peer.getName(), peer.getAddress()))
                      .collect(Collectors.joining(", "))));
    }
    open.stream().limit(lines.size()).forEach(name -> kept.put(name, lines.removeFirst()));
    return kept;
  }

  /** {@link ProcessList#gatewaysFirst} swaps no lines if all racks are the same, or all differ. */
  private static boolean mayBeReordered(List<PeerAddress> known) {
    long racks = known.stream().map(PeerAddress::getRack).distinct().count();
    return racks > 1 && racks < known.size();
  }
}
