package aloof.cli.cluster;

import aloof.ingest.SchemaFile;
import aloof.model.Refusal;
import aloof.model.Schema;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new cluster, local or not. */
final class PlanOptions {
  private static final int DEFAULT_FEATURES = 40;

  @Option(
      names = "--features",
      paramLabel = "N",
      description = "Uses the unscaled features f0, f1, ... (default: 40).")
  private @Nullable Integer features;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "The features' names, transforms and scales.")
  private @Nullable Path schemaFile;

  @Option(names = "--ids", paramLabel = "integer|text", description = "The kind of id.")
  private @Nullable String ids;

  @Option(
      names = "--disclosure-cap",
      paramLabel = "R",
      description =
          "The most records that a bank discloses for a night. In a local cluster or a trial, any question may use them.")
  private @Nullable Long disclosureCap;

  @Option(
      names = "--record-traffic",
      description =
          "Gateways keep a copy of every cross-site message, in traffic.log of their data folders. A local cluster has them in DIR/traffic.")
  boolean recordTraffic;

  @Option(
      names = "--gateways",
      paramLabel = "3|5",
      description = "The Raft members of each new bank (default: 3). Five outlast the loss of two.")
  int gateways = 3;

  boolean namesSchema() {
    return features != null || schemaFile != null || ids != null;
  }

  Schema schema() {
    if (features != null && schemaFile != null) {
      throw new Refusal("Give --features or --schema, not both.");
    }
    boolean textIds = "text".equals(ids);
    if (ids != null && !textIds && !ids.equals("integer")) {
      throw new Refusal("--ids is 'integer' or 'text', not '" + ids + "'.");
    }
    return schemaFile != null
        ? SchemaFile.read(schemaFile, textIds)
        : Schema.numbered(features == null ? DEFAULT_FEATURES : features, textIds);
  }

  OptionalLong disclosureCap() {
    return disclosureCap == null ? OptionalLong.empty() : OptionalLong.of(disclosureCap);
  }
}
