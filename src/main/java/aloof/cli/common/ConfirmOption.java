package aloof.cli.common;

import aloof.gateway.LoadConfirmer;
import aloof.proto.LoadReceipt;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.FolderPaths;
import picocli.CommandLine.Option;

/** How a command that changes a bank's records gets its acknowledgement. */
public final class ConfirmOption {
  @Option(
      names = "--before-joining",
      description =
          "Only for a bank that is no member: don't wait for the coordinators to confirm this.")
  boolean beforeJoining;

  /** Comes before anything is stored. */
  public void check(ClusterFolder folder, String bank) {
    if (beforeJoining) {
      confirmer(folder, bank).requireOutsider(!new FolderPaths(folder.dir()).isUnjoined(bank));
    }
  }

  public void confirm(ClusterFolder folder, String bank, LoadReceipt stored) {
    confirmer(folder, bank).confirm(stored.getKey(), stored.getPosition());
    if (!beforeJoining) {
      new FolderPaths(folder.dir()).markJoined(bank);
    }
  }

  public LoadConfirmer confirmer(ClusterFolder folder, String bank) {
    return new LoadConfirmer(
        folder.bank(bank), folder.followGateways(bank), folder.scheduler(), beforeJoining);
  }
}
