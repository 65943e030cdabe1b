package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.ConsortiumClient;
import aloof.gateway.Gateway;
import aloof.proto.BankPolicy;
import aloof.proto.PolicyEdit;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.proto.StandingQuestion;
import aloof.sim.Change.Row;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Questions that are asked together draw on one cap. */
class SharedCapTest {
  @Test
  void oneThatCanGoOnTomorrowGivesWayToTheDays() {
    Line line = new Line(1, Question.Method.LADDER);
    long day = SimProcess.EPOCH.truncatedTo(ChronoUnit.DAYS).toEpochMilli();
    // The day's records lie in the middle, so the full list needs none of them.
    List<Row> rows =
        IntStream.range(200, 220)
            .mapToObj(id -> Line.row(id, 50))
            .map(row -> new Row(row.id(), row.values(), day))
            .toList();
    line.perform(() -> line.loader().store(line.loader().change(false, rows)));
    var cap = PolicyEdit.newBuilder().setKey(1).setSet(BankPolicy.newBuilder().setCap(22)).build();
    Function<Gateway, Boolean> edit =
        gateway -> {
          gateway.privacy().edit(cap, Analyst.AUDITOR);
          return true;
        };
    assertTrue(line.obtain(() -> line.trial.analyst.atAGateway(line.bank(), edit)).isPresent());

    var full = StandingQuestion.newBuilder().setName("full").setTop(18).setNeighbors(50).build();
    var daily = full.toBuilder().setName("day").setTop(20);
    daily.getWindowBuilder().setSince(day).setUntil(day + Duration.ofDays(1).toMillis());
    ConsortiumClient operator = line.world.operator(line.sim.process("operator"));
    var _ =
        operator.start(
            "both",
            List.of(full, daily.build()),
            Question.getDefaultInstance(),
            Duration.ofHours(1));
    line.sim.runFor(Duration.ofMinutes(1));
    assertEquals(
        List.of(Status.INCOMPLETE, Status.COMMITTED),
        operator.runs(2).reversed().stream().map(RunRecord::getStatus).toList());
  }
}
