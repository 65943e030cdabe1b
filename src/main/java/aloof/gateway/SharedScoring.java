package aloof.gateway;

import aloof.model.Score;
import aloof.proto.RunRecord;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Answers several requests for scores by one run, and refuses none for another's sake. */
final class SharedScoring {
  private SharedScoring() {}

  /**
   * A limit that stops the batch may have room for some of its requests, which then go one by one.
   * A refusal of one answers only for those that are at least as large.
   */
  static <T> void answer(
      List<T> batch,
      ToLongFunction<T> records,
      Function<List<T>, RunRecord> runner,
      BiConsumer<T, RunRecord> answers) {
    RunRecord shared = runner.apply(batch);
    long sharedFrom = batch.size() == 1 || isScored(shared) || waited(shared) ? 0 : Long.MAX_VALUE;
    for (T request : batch) {
      long size = records.applyAsLong(request);
      if (size >= sharedFrom) {
        answers.accept(request, shared);
        continue;
      }
      RunRecord own = runner.apply(List.of(request));
      if (!isScored(own) && !own.getReason().equals(Score.NO_RECORD)) {
        shared = own;
        sharedFrom = waited(own) ? 0 : size;
      }
      answers.accept(request, own);
    }
  }

  static boolean isScored(RunRecord run) {
    return run.getStatus() == RunRecord.Status.SCORED;
  }

  /** For a bank, which no smaller request could do without. */
  private static boolean waited(RunRecord run) {
    return run.getWaitingForCount() > 0;
  }
}
