package aloof.cli.common;

import aloof.server.setup.ClusterFolder;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --cluster} option, which commands share as a mixin. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "A folder with the cluster's addresses and credentials.")
  private Path dir = Path.of("");

  public Path dir() {
    return dir;
  }

  public ClusterFolder open() {
    return ClusterFolder.open(dir);
  }
}
