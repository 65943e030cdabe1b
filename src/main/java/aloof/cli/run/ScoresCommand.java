package aloof.cli.run;

import aloof.cli.common.ClusterOption;
import aloof.cli.common.Span;
import aloof.cli.common.Text;
import aloof.cli.load.ReadFlags;
import aloof.gateway.ScoreClient;
import aloof.ingest.IdList;
import aloof.ingest.ScoresFile;
import aloof.ledger.RunResult;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.RunRecord;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "scores",
    description =
        "Writes the exact pooled scores of many of a bank's own records, which discloses each.")
final class ScoresCommand implements Callable<Integer> {
  private static final int MOST_IDS = 100_000;

  @Mixin ClusterOption cluster = new ClusterOption();

  @Mixin ScoreOptions asked = new ScoreOptions();

  @Option(
      names = "--ids",
      required = true,
      paramLabel = "FILE",
      description = "Parquet or CSV, with a column of ids.")
  Path idFile = Path.of("");

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE.parquet",
      description = "Gets the columns id and score.")
  Path out = Path.of("");

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      converter = Span.class,
      description = "For each 1,000 ids. Default: 5m.")
  Duration deadline = Duration.ofMinutes(5);

  @Mixin ReadFlags read = new ReadFlags();

  @Override
  public Integer call() {
    Limits.checkQuestion(1, asked.neighbors);
    if (!Ascii.toLowerCase(out.toString()).endsWith(".parquet")
        || Files.isDirectory(out)
        || out.toAbsolutePath().normalize().equals(idFile.toAbsolutePath().normalize())) {
      throw new Refusal("--out takes a file whose name ends in .parquet, and not that of the ids.");
    }
    try (ClusterFolder folder = cluster.open()) {
      Schema schema = folder.client(asked.bank).schema();
      List<String> ids = storedIds(folder.client(asked.bank), schema);
      try (var file = new ScoresFile(out, schema.textIds())) {
        return score(asked.client(folder), ids, file);
      }
    }
  }

  /** A wrong file should disclose nothing. */
  private List<String> storedIds(BankClient client, Schema schema) {
    List<String> ids =
        IdList.read(
                idFile,
                schema,
                read.options(new ReadFlags.Contents()),
                MOST_IDS,
                System.err::println)
            .stream()
            .map(schema::format)
            .toList();
    Set<String> unknown = new LinkedHashSet<>(ids);
    client.records(asked.snapshot()).findAll(ids).forEach(found -> unknown.remove(found.id()));
    if (!unknown.isEmpty()) {
      throw new Refusal(
          Text.format(
              "%s holds no record for %,d of the %,d ids, such as %s. None was scored.",
              asked.bank, unknown.size(), ids.size(), Text.printable(unknown.iterator().next())));
    }
    return ids;
  }

  private int score(ScoreClient client, List<String> ids, ScoresFile file) {
    long version = asked.snapshot().orElse(0);
    int done = 0;
    try {
      for (List<String> batch : Lists.partition(ids, Limits.MAX_SCORES)) {
        RunRecord run = client.scores(batch, version, asked.neighbors, deadline);
        if (run.getStatus() != RunRecord.Status.SCORED) {
          return RunPrinter.print(new RunResult(run, List.of(), false), false);
        }
        if (run.getScoresList().stream().anyMatch(score -> score.isNaN())) {
          throw new Unavailable(
              "A record was deleted before the snapshot was cut. Name a --snapshot.");
        }
        version = run.getQuestion().getSnapshot();
        file.add(batch, run.getScoresList());
        done += batch.size();
      }
    } finally {
      if (done > 0 && done < ids.size()) {
        System.err.println(
            Text.format("The first %,d scores are in %s.", done, file.publish(false)));
      }
    }
    System.out.println(
        Text.format(
            "Wrote %,d scores%s to %s.",
            done, done == 0 ? "" : " of snapshot " + version, file.publish(true)));
    return 0;
  }
}
