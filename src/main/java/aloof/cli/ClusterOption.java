package aloof.cli;

import aloof.server.ClusterFolder;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --cluster} option, which commands share as a mixin. */
final class ClusterOption {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "A folder with the cluster's addresses and credentials.")
  private Path dir = Path.of("");

  Path dir() {
    return dir;
  }

  ClusterFolder open() {
    return ClusterFolder.open(dir);
  }
}
