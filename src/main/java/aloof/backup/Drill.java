package aloof.backup;

import aloof.gateway.ConsortiumClient;
import aloof.gateway.CoordinatorAddresses;
import aloof.link.TrustLog;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.BackupManifest;
import aloof.proto.ChangeSettings;
import aloof.proto.TakeOver;
import aloof.raft.ratis.BackupService;
import aloof.server.local.LocalCluster;
import aloof.server.monitoring.Readiness;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.ConsortiumPlan;
import aloof.server.setup.ConsortiumPlan.Machine;
import aloof.server.setup.Copies;
import aloof.server.setup.FolderPaths;
import aloof.server.setup.FreePorts;
import aloof.server.setup.Setup;
import aloof.web.state.Accounts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Restores a bank's backup into a consortium of its own. That has new authorities, so production
 * completes no handshake with it, and honors none of its revocations.
 */
public final class Drill {
  private static final Duration START_HERE = Duration.ofMinutes(2);
  private static final Duration START_BY_HAND = Duration.ofHours(6);

  private final BackupFolder backup;
  private final BackupManifest manifest;
  private final String bank;
  private final SiteState state;

  public Drill(Path from) {
    backup = new BackupFolder(from);
    manifest = backup.manifest();
    bank = manifest.getSite();
    if (bank.isEmpty()) {
      throw new Refusal(from + " holds a backup of the ledger, and a drill takes a bank's.");
    }
    // Revocations go by names, which the drill's machines share with production's. And
    // production may have revoked any of the tokens since. With the stamps, a backup of the drill
    // would pass for this one's successor, and replace it.
    state =
        SiteState.of(
            SiteState.parse(backup.file(manifest.getState())).snapshot().toBuilder()
                .removeMachines(TrustLog.NAME)
                .removeMachines(Accounts.NAME)
                .removeMachines(BackupService.STAMPS)
                .removeMachines(CoordinatorAddresses.NAME)
                .build());
  }

  /** Leaves a running local cluster of one coordinator and one node in a new folder. */
  public Summary runHere(Path dir) {
    ConsortiumPlan plan = plan(dir, FreePorts.place(List.of("", bank)), true);
    long bytes = backup.check(state);
    LocalCluster cluster = LocalCluster.create(dir, plan);
    declareCopies(dir);
    try {
      cluster.processes().forEach(entry -> cluster.start(entry.getName()));
      restore(dir, START_HERE);
      cluster.up();
    } catch (RuntimeException e) {
      cluster.down();
      throw e;
    }
    return Summary.of(manifest, state, bytes);
  }

  /** Writes a new folder for these machines, and waits for someone to start them. */
  public Summary runOn(List<Machine> machines, Path dir, Consumer<String> notices) {
    if (!machines.stream()
        .map(Machine::bank)
        .collect(Collectors.toSet())
        .equals(Set.of("", bank))) {
      throw new Refusal("A drill's hosts file lists a coordinator and machines of " + bank + ".");
    }
    ConsortiumPlan plan = plan(dir, machines, false);
    long bytes = backup.check(state);
    new Setup(dir).writeAllSites(plan);
    declareCopies(dir);
    notices.accept(
        "Start each machine with its files from %s, on an empty data folder. This waits for them."
            .formatted(dir.resolve("config")));
    restore(dir, START_BY_HAND);
    return Summary.of(manifest, state, bytes);
  }

  private ConsortiumPlan plan(Path dir, List<Machine> machines, boolean local) {
    if (Files.exists(dir)) {
      throw new Refusal(dir + " exists, and a drill needs a new folder.");
    }
    Schema founding = Schema.from(state.catalog().getHead().getSchema());
    return new ConsortiumPlan(founding, machines, local, OptionalLong.empty(), false);
  }

  /** Its machines have production's names, so only the copy tells their data folders apart. */
  private void declareCopies(Path dir) {
    List.of("", bank).forEach(new Copies(new FolderPaths(dir))::create);
  }

  private void restore(Path dir, Duration start) {
    try (ClusterFolder folder = ClusterFolder.open(dir)) {
      Readiness.awaitStart(folder, start);
      Site ledger = new Site(folder, "");
      DrillLedger.continuing(state, ledger.save().ledger())
          .ifPresent(continued -> ledger.put(continued, backup));
      Site site = new Site(folder, bank);
      Restore.put(state, backup, site, bank);
      // Until the restored bank has dialed, the one that waits to take over is the empty one.
      var _ = site.awaitAdmission();
      ConsortiumClient operator = folder.consortium();
      operator.takeOver(TakeOver.newBuilder().setBank(bank).build());
      operator.change(ChangeSettings.newBuilder().setAcceptLoss(bank).build());
      operator.change(ChangeSettings.newBuilder().setResume(true).build());
    }
  }
}
