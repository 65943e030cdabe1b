package aloof.gateway;

import static aloof.proto.RunRecord.Status.INCOMPLETE;
import static aloof.proto.RunRecord.Status.REFUSED;
import static aloof.proto.RunRecord.Status.SCORED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.RunRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A request is its number of records. */
class SharedScoringTest {
  private final List<List<Integer>> runs = new ArrayList<>();
  private int left = 100;

  private RunRecord withinTheLimit(List<Integer> requests) {
    int records = requests.stream().mapToInt(Integer::intValue).sum();
    boolean fits = records <= left;
    left -= fits ? records : 0;
    return RunRecord.newBuilder().setStatus(fits ? SCORED : REFUSED).build();
  }

  private List<RunRecord.Status> answers(
      Function<List<Integer>, RunRecord> runner, Integer... batch) {
    List<RunRecord.Status> answers = new ArrayList<>();
    SharedScoring.answer(
        List.of(batch),
        records -> records,
        requests -> {
          runs.add(requests);
          return runner.apply(requests);
        },
        (_, run) -> answers.add(run.getStatus()));
    return answers;
  }

  @Test
  void aColleaguesLargeRequestSpoilsNoSmallerOne() {
    assertEquals(
        List.of(REFUSED, SCORED, REFUSED, SCORED, REFUSED, REFUSED),
        answers(this::withinTheLimit, 200, 1, 300, 99, 1, 1));
    assertEquals(
        List.of(List.of(200), List.of(1), List.of(99), List.of(1)), runs.subList(1, runs.size()));
  }

  @Test
  void aBatchThatFitsIsOneRun() {
    assertEquals(List.of(SCORED, SCORED), answers(this::withinTheLimit, 60, 40));
    assertEquals(1, runs.size());
  }

  @Test
  void aMissingBankIsWaitedForOnce() {
    var waited = RunRecord.newBuilder().setStatus(INCOMPLETE).addWaitingFor("south").build();
    assertEquals(List.of(INCOMPLETE, INCOMPLETE), answers(_ -> waited, 2, 1));
    assertEquals(1, runs.size());
  }
}
