package aloof.web.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Score;
import aloof.model.Unavailable;
import aloof.proto.RunRecord;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The records change between the first look and the cut of snapshot 16. An id is its score. */
class BatchScorerTest {
  private int scoresLeft = 100;

  private BatchScorer.Scored score(List<String> before, List<String> atTheCut) {
    return new BatchScorer(
            snapshot -> snapshot.isEmpty() ? before : atTheCut, (ids, _) -> run(ids, atTheCut))
        .score(OptionalLong.empty());
  }

  private RunRecord run(List<String> ids, List<String> held) {
    var run = RunRecord.newBuilder().setStatus(RunRecord.Status.REFUSED);
    run.getQuestionBuilder().setSnapshot(16);
    scoresLeft -= ids.size();
    if (scoresLeft < 0) {
      return run.setReason("No scores are left.").build();
    }
    if (ids.stream().noneMatch(held::contains)) {
      return run.setReason(Score.NO_RECORD).build();
    }
    ids.forEach(id -> run.addScores(held.contains(id) ? Double.parseDouble(id) : Double.NaN));
    return run.setStatus(RunRecord.Status.SCORED).build();
  }

  @Test
  void everyRecordOfTheNamedSnapshotHasItsScore() {
    assertEquals(
        new BatchScorer.Scored(OptionalLong.of(16), Map.of("1", 1.0, "3", 3.0)),
        score(List.of("1", "2"), List.of("1", "3")));
    assertEquals(97, scoresLeft);
  }

  @Test
  void recordsThatWereAllDeletedMeanwhileHaveNone() {
    assertEquals(
        new BatchScorer.Scored(OptionalLong.of(16), Map.of()), score(List.of("1"), List.of()));
  }

  @Test
  void aLimitThatStopsOnlyTheLateRecordsIsNoRefusal() {
    scoresLeft = 1;
    assertThrows(Unavailable.class, () -> score(List.of("1"), List.of("1", "2")));
  }
}
