package aloof.cli.run;

import aloof.cli.common.Span;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.proto.Question;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a run asks, and by when. */
final class QuestionOptions {
  @Option(names = "--top", paramLabel = "N", description = "The list's length. Default: 1000.")
  int top = 1000;

  @Option(
      names = "--neighbors",
      paramLabel = "K",
      description = "How many nearest neighbors make a score. Default: 50.")
  int neighbors = 50;

  @Option(
      names = "--per-bank",
      paramLabel = "N",
      description = "Also give each bank the first N of its own records. Only it learns their ids.")
  @Nullable Integer perBank;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      converter = Span.class,
      description = "When to end as incomplete, such as 20s, 5m or 6h. Default: 6h.")
  Duration deadline = Duration.ofHours(6);

  @Option(names = "--method", paramLabel = "NAME", description = "ladder (default) or classic.")
  @Nullable String method;

  @Option(names = "--cold", description = "Use no index and no hint from earlier work.")
  boolean cold;

  @Option(
      names = "--batch",
      paramLabel = "M",
      description = "Candidates in a round of the classic method. It never changes the list.")
  @Nullable Integer batch;

  Question.Builder question() {
    Limits.checkQuestion(top, neighbors);
    if (batch != null && batch < 1) {
      throw new Refusal("batch must be between 1 and 100,000, not " + batch + ".");
    }
    return Question.newBuilder()
        .setTop(top)
        .setNeighbors(neighbors)
        .setPerBank(perBank == null ? 0 : Limits.perBank(perBank))
        .setCold(cold)
        .setBatch(batch == null ? 0 : batch)
        .setMethod(method == null ? Question.Method.LADDER : Limits.method(method));
  }
}
