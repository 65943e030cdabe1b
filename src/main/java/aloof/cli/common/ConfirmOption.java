package aloof.cli.common;

import aloof.gateway.LoadConfirmer;
import aloof.proto.LoadReceipt;
import aloof.server.setup.ClusterFolder;
import picocli.CommandLine.Option;

/** How a command that changes a bank's records gets its acknowledgement. */
public final class ConfirmOption {
  @Option(
      names = "--before-joining",
      description =
          "If the bank has not joined the consortium, don't wait for the coordinators to confirm this.")
  boolean beforeJoining;

  public void confirm(ClusterFolder folder, String bank, LoadReceipt stored) {
    confirmer(folder, bank).confirm(stored.getKey(), stored.getPosition());
  }

  public LoadConfirmer confirmer(ClusterFolder folder, String bank) {
    return new LoadConfirmer(
        folder.bank(bank), folder.followGateways(bank), folder.scheduler(), beforeJoining);
  }
}
