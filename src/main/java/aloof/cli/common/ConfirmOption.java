package aloof.cli.common;

import aloof.gateway.LoadConfirmer;
import aloof.proto.LoadReceipt;
import aloof.server.setup.ClusterFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
      confirmer(folder, bank).requireOutsider(Files.exists(membersMark(folder, bank)));
    }
  }

  public void confirm(ClusterFolder folder, String bank, LoadReceipt stored) {
    confirmer(folder, bank).confirm(stored.getKey(), stored.getPosition());
    if (!beforeJoining) {
      try {
        Files.createDirectories(membersMark(folder, bank));
      } catch (IOException _) {
        // A loader's folder may be read-only, and the load is acknowledged all the same.
      }
    }
  }

  /** Outlasts the bank's machines, which can't tell that they were a member's once emptied. */
  private static Path membersMark(ClusterFolder folder, String bank) {
    return folder.dir().resolve("joined").resolve(bank);
  }

  public LoadConfirmer confirmer(ClusterFolder folder, String bank) {
    return new LoadConfirmer(
        folder.bank(bank), folder.followGateways(bank), folder.scheduler(), beforeJoining);
  }
}
