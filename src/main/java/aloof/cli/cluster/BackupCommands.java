package aloof.cli.cluster;

import aloof.backup.Backup;
import aloof.backup.Drill;
import aloof.backup.FromBanks;
import aloof.backup.Restore;
import aloof.backup.Summary;
import aloof.cli.common.ClusterOption;
import aloof.cli.privacy.PolicyCommands;
import aloof.model.Refusal;
import aloof.rpc.Subject;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.HostsFile;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that save a site to a folder and put it back. */
final class BackupCommands {
  private BackupCommands() {}

  abstract static class SiteCommand implements Callable<Integer> {
    @Mixin ClusterOption cluster = new ClusterOption();

    @ArgGroup(multiplicity = "1")
    Which which = new Which();

    static final class Which {
      @Option(names = "--bank", paramLabel = "NAME", description = "A bank.")
      String bank = "";

      @Option(names = "--ledger", description = "The coordinators' ledger.")
      boolean ledger;
    }

    abstract void call(ClusterFolder folder, String site);

    @Override
    public Integer call() {
      try (ClusterFolder folder = cluster.open()) {
        call(folder, which.ledger ? "" : Subject.checkName(which.bank));
      }
      return 0;
    }
  }

  private static void print(String done, Summary backup, boolean ledger) {
    System.out.printf(
        Locale.ROOT,
        "%s %s as of %s, at %s %d: %,d files, %,d bytes copied.%n",
        done,
        backup.site(),
        backup.takenAt(),
        ledger ? "revision" : "position",
        backup.position(),
        backup.files(),
        backup.copiedBytes());
  }

  @Command(
      name = "drill",
      description = "Restores a bank's backup into a new consortium that can't touch the real one.")
  static final class Rehearse implements Runnable {
    @Parameters(paramLabel = "DIR", description = "A new folder, and then the drill's --cluster.")
    Path dir = Path.of("");

    @Option(names = "--from", required = true, paramLabel = "FOLDER", description = "The backup.")
    Path from = Path.of("");

    @Option(
        names = "--hosts",
        paramLabel = "FILE",
        description = "A coordinator and the bank's machines. Without it, all runs on this one.")
    @Nullable Path hosts;

    @Override
    public void run() {
      Drill drill = new Drill(from);
      if (hosts == null) {
        print("Restored", drill.runHere(dir), false);
        System.err.println("The drill runs until aloof local down " + dir);
      } else {
        print("Restored", drill.runOn(HostsFile.read(hosts), dir, System.err::println), false);
      }
      // The backup may hold a night that has used its cap.
      try (ClusterFolder folder = ClusterFolder.open(dir)) {
        PolicyCommands.grantNight(folder, folder.banks().getFirst());
      }
    }
  }

  @Command(
      name = "backup",
      description =
          "Saves all that a running bank or the ledger stores. It copies only what is new.")
  static final class Save extends SiteCommand {
    @Option(
        names = "--to",
        required = true,
        paramLabel = "FOLDER",
        description = "A new folder, or that of the last backup, which this one replaces.")
    Path to = Path.of("");

    @Override
    void call(ClusterFolder folder, String site) {
      print("Backed up", Backup.take(folder, site, to), which.ledger);
    }
  }

  @Command(name = "restore", description = "Puts a backup on emptied, running machines.")
  static final class PutBack extends SiteCommand {
    @ArgGroup(multiplicity = "1")
    Source source = new Source();

    static final class Source {
      @Option(names = "--from", paramLabel = "FOLDER", description = "The backup.")
      Path backup = Path.of("");

      @Option(
          names = "--from-banks",
          description = "Rebuilds the ledger from the banks' copies of its history.")
      boolean banks;
    }

    @Override
    void call(ClusterFolder folder, String site) {
      if (source.banks && !which.ledger) {
        throw new Refusal("No other site holds a bank's records, so a bank needs --from a backup.");
      }
      Summary backup =
          source.banks
              ? FromBanks.restore(folder, System.err::println)
              : Restore.run(folder, site, source.backup, System.err::println);
      print("Restored", backup, which.ledger);
      if (which.ledger) {
        System.out.println(
            "Its members are "
                + String.join(", ", backup.members())
                + (source.banks
                    ? ". Set the schedule and the retention again."
                    : ". Repeat any later change of members, schema, schedule or retention.")
                + " The nights and the banks' runs then wait for aloof schedule --resume.");
      }
    }
  }
}
