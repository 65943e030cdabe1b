package aloof.server.setup;

import aloof.model.Refusal;
import aloof.proto.ClusterConfig;
import aloof.proto.ClusterConfigOrBuilder;
import aloof.proto.PeerAddress;
import aloof.proto.ProcessEntry;
import aloof.server.process.Configs;
import aloof.server.setup.ConsortiumPlan.Machine;
import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.function.Predicate;

/** Names the processes of a cluster, and keeps their ports apart. */
final class ProcessList {
  static final int GATEWAYS = 3;

  private ProcessList() {}

  /** Names the plan's processes, or refuses the plan. */
  static ClusterConfig describe(ConsortiumPlan plan) {
    long coordinators = plan.machines().stream().filter(each -> each.bank().isEmpty()).count();
    if (coordinators != 1 && coordinators != 3) {
      throw new Refusal("List 3 coordinators (or 1 for a trial), not " + coordinators + ".");
    }
    var draft =
        ClusterConfig.newBuilder()
            .setVersion(Configs.VERSION)
            .setLocal(plan.local())
            .setSchema(plan.schema().toMessage());
    plan.machines().forEach(machine -> append(draft, machine));
    return draft.build();
  }

  /** For a site that starts empty, whose first machines are its group's members. */
  static ProcessEntry append(ClusterConfig.Builder cluster, Machine machine) {
    boolean member = peers(cluster, machine.bank()).size() < GATEWAYS;
    return append(cluster, freeName(cluster, machine.bank(), _ -> false), machine, member);
  }

  /** For a bank that has its group, under a name that has not been used. */
  static ProcessEntry appendJoiner(
      ClusterConfig.Builder cluster, Machine machine, Predicate<String> used) {
    return append(cluster, freeName(cluster, machine.bank(), used), machine, false);
  }

  static ProcessEntry append(
      ClusterConfig.Builder cluster, String name, Machine machine, boolean member) {
    for (ProcessEntry other : cluster.getProcessesList()) {
      HostAndPort taken = Configs.address(other.getAddress());
      if (taken.getHost().equals(machine.host())
          && Math.abs(taken.getPort() - machine.port()) < Machine.PORTS) {
        throw new Refusal(
            "%s clashes with %s at %s: each process takes three ports in a row."
                .formatted(machine.address(), other.getName(), taken));
      }
    }
    var entry =
        ProcessEntry.newBuilder()
            .setName(name)
            .setBank(machine.bank())
            .setAddress(machine.address());
    if (member && !machine.bank().isEmpty()) {
      entry.setApi(machine.origin());
    }
    cluster.addProcesses(entry);
    return entry.build();
  }

  private static String freeName(
      ClusterConfig.Builder cluster, String site, Predicate<String> used) {
    List<String> names = peers(cluster, site).stream().map(PeerAddress::getName).toList();
    for (int number = names.size() + 1; ; number++) {
      String name =
          site.isEmpty() ? "coordinator-" + number : "%s-node-%02d".formatted(site, number);
      if (!names.contains(name) && !used.test(name)) {
        return name;
      }
    }
  }

  static Machine machine(ProcessEntry entry) {
    return Machine.at(entry.getBank(), entry.getAddress());
  }

  static List<PeerAddress> peers(ClusterConfigOrBuilder cluster, String site) {
    return cluster.getProcessesList().stream()
        .filter(entry -> entry.getBank().equals(site))
        .map(e -> PeerAddress.newBuilder().setName(e.getName()).setAddress(e.getAddress()).build())
        .toList();
  }
}
