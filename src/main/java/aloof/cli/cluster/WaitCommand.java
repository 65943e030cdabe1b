package aloof.cli.cluster;

import aloof.cli.common.ClusterOption;
import aloof.server.monitoring.Readiness;
import aloof.server.setup.ClusterFolder;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "wait",
    description = "Waits until every process that the folder has keys for is ready or retired.")
final class WaitCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--seconds", description = "How long to wait (default: ${DEFAULT-VALUE}).")
  private int seconds = 300;

  @Override
  public void run() {
    try (ClusterFolder folder = cluster.open()) {
      int ready = Readiness.awaitUnretired(folder, Duration.ofSeconds(seconds));
      System.out.println("All " + ready + " processes are ready.");
    }
  }
}
