package aloof.testing;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.MemberReport;
import aloof.proto.ProcessConfig;
import aloof.proto.ProcessEntry;
import aloof.server.monitoring.ClusterStatus;
import aloof.server.monitoring.RaftGroupStatus;
import aloof.server.process.Configs;
import aloof.server.setup.TestPorts;
import java.nio.file.Path;
import java.util.List;

/** Steps of a cluster's life in which a Raft member's place goes to another machine. */
public record Takeovers(TestCluster cluster) {
  /** Has gateways replaced after ten seconds of silence. Call it before the processes start. */
  public void hasten() {
    for (ProcessEntry entry : cluster.local().processes()) {
      if (!entry.getBank().isEmpty()) {
        Path file = cluster.local().layout().config(entry.getName());
        ProcessConfig config = Configs.read(file, ProcessConfig.getDefaultInstance());
        Configs.write(file, config.toBuilder().setTakeoverSeconds(10).build());
      }
    }
  }

  /** The members that {@code aloof status} would show as voting. */
  public List<String> voters(String bank) {
    return voters(ClusterStatus.ask(cluster.folder()).banks().get(bank));
  }

  private static List<String> voters(RaftGroupStatus group) {
    return group.members().stream()
        .filter(seat -> seat.report().filter(MemberReport::getVoting).isPresent())
        .map(RaftGroupStatus.Seat::name)
        .toList();
  }

  /** Kills a gateway, and waits until another node votes in its place, with no command. */
  public void loseGateway(String bank, String name) {
    cluster.kill(name);
    awaitSuccessor(bank, name);
  }

  /** Retires a machine, be it up or down, and waits until others have its records and its seat. */
  public void retire(String bank, String name) {
    String said = cluster.run("machines", "--bank", bank, "--retire", name).ok().err();
    assertTrue(said.contains(name + " can be switched off"), said);
    awaitSuccessor(bank, name);
  }

  /**
   * Moves a coordinator, running or not, to a free port, and starts it there with an empty disk.
   */
  public void moveCoordinator(String name) {
    cluster.run("coordinators", "--move", name, "--to", TestPorts.freeAddress()).ok();
    cluster.wipe(name);
    cluster.local().start(name);
    Eventually.holds(
        name + " at its new address",
        () -> voters(ClusterStatus.ask(cluster.folder()).ledger().orElseThrow()).size() == 3);
  }

  private void awaitSuccessor(String bank, String name) {
    Eventually.holds(
        "a successor of " + name,
        () -> {
          List<String> voters = voters(bank);
          return voters.size() == 3 && !voters.contains(name);
        });
  }
}
