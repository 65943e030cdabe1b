package aloof.cli.run;

import aloof.cli.common.ClusterOption;
import aloof.cli.common.IdOption;
import aloof.cli.common.Span;
import aloof.cli.common.Text;
import aloof.ledger.RunJson;
import aloof.ledger.RunResult;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.proto.RunRecord;
import aloof.server.setup.ClusterFolder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "score",
    description =
        "Prints the exact pooled score of one of a bank's own records, which discloses it.")
final class ScoreCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Mixin ScoreOptions asked = new ScoreOptions();

  @Mixin IdOption id = new IdOption();

  @Option(
      names = "--neighbors-before",
      paramLabel = "TIME",
      description = "Only records with an earlier event time are neighbors.")
  @Nullable String neighborsBefore;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      converter = Span.class,
      description = "When to end as incomplete. Default: 1m.")
  Duration deadline = Duration.ofMinutes(1);

  @Option(names = "--json", description = "Print the score as JSON.")
  boolean json;

  @Override
  public Integer call() {
    return RunPrinter.starting(json, this::score);
  }

  private int score() {
    Limits.checkQuestion(1, asked.neighbors);
    try (ClusterFolder folder = cluster.open()) {
      // A mistyped id should cost no snapshot and no run.
      String found =
          folder
              .client(asked.bank)
              .records(asked.snapshot())
              .find(id.text())
              .orElseThrow(() -> new Refusal(asked.bank + " holds no record with that id."))
              .id();
      RunRecord run =
          asked
              .client(folder)
              .scores(
                  List.of(found),
                  asked.snapshot().orElse(0),
                  asked.neighbors,
                  neighborsBefore,
                  deadline);
      if (run.getStatus() != RunRecord.Status.SCORED) {
        return RunPrinter.print(new RunResult(run, List.of(), false), json);
      }
      RunJson.SingleScore score = RunJson.score(run, found);
      System.out.println(json ? RunJson.text(score) : describe(score));
      return 0;
    }
  }

  private static String describe(RunJson.SingleScore score) {
    return Text.format(
        "Record %s of %s scores %s with %d neighbors%s, among the %,d records of snapshot %d.%n"
            + "Its values left the bank in run %s, which took %.2f s.",
        Text.printable(score.id()),
        score.bank(),
        score.score(),
        score.neighbors(),
        score.neighborsBefore() == null ? "" : " from before " + score.neighborsBefore(),
        score.records(),
        score.snapshot(),
        score.run(),
        score.seconds());
  }
}
