package aloof.cli.run;

import aloof.gateway.ScoreClient;
import aloof.model.Limits;
import aloof.server.setup.ClusterFolder;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whose records get single scores, and against what. */
final class ScoreOptions {
  @Option(names = "--bank", required = true, paramLabel = "NAME", description = "Your bank.")
  String bank = "";

  @Option(
      names = "--snapshot",
      paramLabel = "V",
      description = "Default: one with the newest records.")
  private @Nullable Long snapshot;

  @Option(
      names = "--neighbors",
      paramLabel = "K",
      description = "How many nearest neighbors make a score. Default: 50.")
  int neighbors = Limits.USUAL_NEIGHBORS;

  OptionalLong snapshot() {
    return snapshot == null ? OptionalLong.empty() : OptionalLong.of(snapshot);
  }

  ScoreClient client(ClusterFolder folder) {
    return new ScoreClient(folder.bank(bank), folder.followGateways(bank), folder.scheduler());
  }
}
