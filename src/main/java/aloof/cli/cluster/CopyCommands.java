package aloof.cli.cluster;

import aloof.cli.common.ClusterOption;
import aloof.cli.common.Span;
import aloof.gateway.LoadConfirmer;
import aloof.model.Refusal;
import aloof.model.Spans;
import aloof.rpc.CopyId;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.Copies;
import aloof.server.setup.FolderPaths;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands with which an administrator says which copy of a site is meant, or is whole. */
final class CopyCommands {
  private CopyCommands() {}

  @Command(
      name = "copy",
      description = "Prints or changes the copy of a site that a folder is for.")
  static final class Choose extends BackupCommands.SiteCommand {
    @Option(
        names = "--new",
        description = "Makes the site's folder a new copy's, whose machines start empty.")
    boolean create;

    @Option(names = "--use", paramLabel = "ID", description = "Switches the folder to this copy.")
    @Nullable String use;

    @Option(
        names = "--with-revocations",
        description = "With --use: keys that were revoked from this folder are revoked there too.")
    boolean withRevocations;

    @Override
    void call(ClusterFolder folder, String site) {
      if (create && use != null) {
        throw new Refusal("Give only one of --new and --use.");
      }
      Copies copies = new Copies(new FolderPaths(folder.dir()));
      if (create) {
        var _ = copies.create(site);
      } else if (use != null) {
        if (!withRevocations) {
          copies.requireNoRevocations(site);
        }
        copies.use(site, CopyId.parse(use));
      }
      System.out.println(copies.current(site));
      if (create || use != null) {
        System.err.println("A machine takes this up when it is started with its new config.");
      }
    }
  }

  @Command(
      name = "confirm",
      description = "Tells a restored ledger that a bank has its last acknowledged load.")
  static final class Confirm implements Runnable {
    @Mixin ClusterOption cluster = new ClusterOption();

    @Option(names = "--bank", required = true, paramLabel = "NAME", description = "The bank.")
    String bank = "";

    @Option(
        names = "--key",
        required = true,
        paramLabel = "KEY",
        description = "That load's key, from the receipt that its loader kept.")
    String key = "";

    @Option(names = "--position", required = true, paramLabel = "N", description = "Its position.")
    long position;

    @Option(
        names = "--keep",
        paramLabel = "AGE",
        converter = Span.Age.class,
        description = "The keep rule that was set last, if the bank should have one.")
    Duration keep = Duration.ZERO;

    /** A change of the rule leaves no receipt, and an older rule would erase records for good. */
    private void requireRule(Duration inForce) {
      if (!inForce.equals(keep)) {
        throw new Refusal(
            "The keep rule of %s is %s, and --keep says %s. Give the rule that was set last. If the bank has lost that, first set it again with aloof expire."
                .formatted(bank, describe(inForce), describe(keep)));
      }
    }

    private static String describe(Duration rule) {
      return rule.isZero() ? "none" : Spans.format(rule.toMillis());
    }

    @Override
    public void run() {
      try (ClusterFolder folder = cluster.open()) {
        requireRule(folder.client(bank).keptFor());
        new LoadConfirmer(folder.bank(bank), folder.followGateways(bank), folder.scheduler(), false)
            .confirmAsLast(key, position);
      }
      System.out.println(bank + " has that load, and tells the ledger that it was its last.");
    }
  }
}
