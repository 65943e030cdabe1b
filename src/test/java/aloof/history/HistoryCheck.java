package aloof.history;

import aloof.model.Schema;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.ConsortiumPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The history check as a program. It exits with 0 if every promise held.
 *
 * <p>Two faults are under way at a time: kills, pauses, partitions, reset connections, wiped, old
 * or damaged disks, indexes and proofs, and retirements. Lasting ones follow, such as a hung disk,
 * a starved leader, a dead rack and a lost bank.
 *
 * <p>Besides the promises, it checks that no write overrules one newer than its etag, and that
 * candidates are logged first, within the cap, and in no other site's files. Within three minutes
 * of the faults, all copies must be back and a run must commit.
 */
@Command(
    name = "history-check",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class HistoryCheck {
  private HistoryCheck() {}

  public static void main(String[] args) {
    System.exit(new CommandLine(new HistoryCheck()).execute(args));
  }

  @Command(description = "Starts a local cluster, records a history under faults and checks it.")
  int local(
      @Parameters(paramLabel = "OUT", description = "A new folder.") Path out,
      @Option(names = "--faults", defaultValue = "210") int faults,
      @Option(names = "--long-pauses", defaultValue = "2") int longPauses,
      @Option(names = "--lasting-waves", defaultValue = "3") int lastingWaves,
      @Option(names = "--banks", defaultValue = "3") int banks,
      @Option(names = "--nodes", defaultValue = "5") int nodes,
      @Option(names = "--features", defaultValue = "8") int features,
      @Option(names = "--text-ids") boolean textIds,
      @Option(names = "--records", defaultValue = "3000") int records,
      @Option(names = "--seed", defaultValue = "1") long seed)
      throws Exception {
    Schema schema = Schema.numbered(features, textIds);
    ConsortiumPlan plan =
        ConsortiumPlan.local(schema, banks, nodes, OptionalLong.empty(), true).withRacks(3);
    new LocalTrial(
            Files.createDirectory(out),
            plan,
            faults,
            longPauses,
            lastingWaves,
            records,
            List.of(KeptHarm.values()),
            seed)
        .record();
    return check(out);
  }

  @Command(
      description =
          "Records a history on a running cluster while you cause the faults, and checks it."
              + " The banks must be empty, or hold only an earlier check's records.")
  int outside(
      @Parameters(paramLabel = "OUT", description = "A new folder.") Path out,
      @Option(names = "--cluster", required = true) Path dir,
      @Option(
              names = "--seconds",
              defaultValue = "600",
              description = "How long the clients work, unless OUT/stop appears first.")
          int seconds,
      @Option(names = "--records", defaultValue = "3000") int records,
      @Option(names = "--seed", defaultValue = "1") long seed)
      throws Exception {
    try (ClusterFolder cluster = ClusterFolder.open(dir);
        Recorder history = new Recorder(Files.createDirectory(out).resolve(Checker.HISTORY));
        Workload workload = new Workload(new Session(cluster, history), records, seed, out)) {
      workload.fill();
      workload.start();
      System.err.println("The clients are at work: begin the faults.");
      Waits.until(Duration.ofSeconds(seconds), () -> Files.exists(out.resolve("stop")));
      System.err.println("The clients are stopping: all faults must have ended.");
      workload.stop();
      workload.finish();
    }
    return check(out);
  }

  @Command(description = "Checks a recorded history again.")
  int check(@Parameters(paramLabel = "OUT") Path out) throws IOException {
    Findings findings = Checker.check(out);
    System.out.println(findings);
    return findings.violations().isEmpty() ? 0 : 1;
  }
}
