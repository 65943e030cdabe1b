package aloof.web.run;

import aloof.model.Score;
import aloof.model.Unavailable;
import aloof.proto.RunRecord;
import aloof.web.http.Problem;
import io.helidon.http.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Scores those of some ids that a snapshot holds. Only stored ids go into a run, since each counts
 * against the day's scores.
 *
 * @param stored the different ids that a snapshot holds, or else the newest records
 * @param runner has ids scored on a snapshot, or else on a new one
 */
record BatchScorer(
    Function<OptionalLong, List<String>> stored,
    BiFunction<List<String>, OptionalLong, RunRecord> runner) {

  /** An id has a score exactly if the snapshot holds it. */
  record Scored(OptionalLong snapshot, Map<String, Double> scores) {}

  Scored score(OptionalLong asked) {
    Map<String, Double> scores = new HashMap<>();
    List<String> first = stored.apply(asked);
    if (first.isEmpty()) {
      return new Scored(asked, scores);
    }
    RunRecord run = runner.apply(first, asked);
    if (!run.getReason().equals(Score.NO_RECORD)) {
      note(first, requireScored(run), scores);
    }
    OptionalLong snapshot = OptionalLong.of(run.getQuestion().getSnapshot());
    // A load may have committed between the look at the newest records and the cut.
    List<String> late =
        asked.isPresent()
            ? List.of()
            : stored.apply(snapshot).stream().filter(id -> !scores.containsKey(id)).toList();
    if (!late.isEmpty()) {
      RunRecord more = runner.apply(late, snapshot);
      if (more.getStatus() != RunRecord.Status.SCORED) {
        // No refusal, which would say that nothing has left.
        throw new Unavailable("Some records were scored, but not all. " + more.getReason());
      }
      note(late, more, scores);
    }
    return new Scored(snapshot, scores);
  }

  private static void note(List<String> ids, RunRecord run, Map<String, Double> scores) {
    for (int i = 0; i < ids.size(); i++) {
      if (!Double.isNaN(run.getScores(i))) {
        scores.put(ids.get(i), run.getScores(i));
      }
    }
  }

  static RunRecord requireScored(RunRecord run) {
    return switch (run.getStatus()) {
      case SCORED -> run;
      case REFUSED -> throw new Problem(Status.CONFLICT_409, run.getReason());
      default -> throw new Unavailable(run.getReason());
    };
  }
}
