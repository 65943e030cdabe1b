package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.ConsortiumClient;
import aloof.gateway.Gateway;
import aloof.ledger.RunJson;
import aloof.ledger.RunResult;
import aloof.model.Refusal;
import aloof.proto.AgreedQuestion;
import aloof.proto.BankTally;
import aloof.proto.ChangeSettings;
import aloof.proto.NightlySchedule;
import aloof.proto.PolicyEdit;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.sim.Change.Row;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Nights of a schedule with late=7d. The referee compares each list with brute force, and these
 * tests say which records it must hold. Day 0 is the one that the first night lists.
 */
class LateRecordsTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final Line line = new Line(1, Question.Method.LADDER);
  private final ConsortiumClient operator = line.world.operator(line.sim.process("operator"));
  private int nights;

  @BeforeEach
  void schedule() {
    var schedule =
        NightlySchedule.newBuilder().setTime("00:10").setZone("UTC").setDeadlineMillis(600_000);
    schedule.getQuestionBuilder().setTop(1000).setNeighbors(50);
    schedule
        .addQuestionsBuilder()
        .setName("day")
        .setTop(1000)
        .setNeighbors(50)
        .setDays(1)
        .setPerBank(100)
        .setLateMillis(7 * DAY.toMillis());
    var _ = operator.change(ChangeSettings.newBuilder().setSchedule(schedule).build());
  }

  private static Row row(long id, double place, int day) {
    Row row = Line.row(id, place);
    long noon = SimProcess.EPOCH.truncatedTo(ChronoUnit.DAYS).toEpochMilli() - DAY.toMillis() / 2;
    return new Row(row.id(), row.values(), noon + day * DAY.toMillis());
  }

  private String load(int bank, Row... rows) {
    Loader loader = line.trial.loaders.get(bank);
    Change load = loader.change(false, List.of(rows));
    line.perform(() -> loader.store(load));
    return load.key();
  }

  /** Moves all clocks on to shortly after the next night is due, and waits for its end. */
  private RunResult night() {
    Duration due = Duration.ofMinutes(11).plusDays(nights++);
    line.sim.jumpTo(SimProcess.EPOCH.plus(due));
    line.sim.runFor(Duration.ofSeconds(90));
    return line.await(operator.runs(1).getFirst());
  }

  private static String ids(RunResult result) {
    assertTrue(result.committed(), result.run().getReason());
    return RunJson.of(result).outliers().stream()
        .map(row -> row.id() + (row.late() == null ? "" : " late"))
        .sorted()
        .collect(Collectors.joining(", "));
  }

  private RunResult again(RunResult earlier) {
    Question same = earlier.run().getQuestion().toBuilder().clearRun().build();
    return line.await(operator.start(operator.newKey(), same, Duration.ofMinutes(5)));
  }

  @Test
  void eachRecordIsJudgedOnceThroughCorrectionsUndosAndCompactions() {
    load(0, row(200, 1, 0), row(201, 2, 0), row(202, 3, 0), row(203, 4, 0), row(204, 5, 1));
    assertEquals("200, 201, 202, 203", ids(night()));

    // 200 comes again as it was, 201 with other values and 202 with another time.
    load(0, row(200, 1, 0), row(201, 9, 0), row(202, 3, -1));
    load(1, row(205, 6, -6), row(206, 7, -7));
    String mistake = load(0, row(203, 8, 0), row(207, 8, 0));
    assertTrue(line.obtain(() -> line.loader().tryToUndo(mistake, Loader.PATIENCE)));
    line.perform(line.loader()::compactAll);
    RunResult second = night();
    assertEquals("201 late, 202 late, 204, 205 late", ids(second));
    assertEquals(1, RunJson.of(second).laterRecords());

    load(0, row(208, 1, 1));
    line.perform(line.loader()::compactAll);
    assertEquals("208 late", ids(night()));
    assertEquals(ids(second), ids(again(second)));

    operator.retire(second.run().getQuestion().getWindow().getAfter());
    assertTrue(assertThrows(Refusal.class, () -> again(second)).getMessage().contains("retired"));
  }

  @Test
  void theNightAfterAMissedOneTakesItsHoursIn() {
    load(0, row(200, 1, 0), row(201, 2, 1));
    assertEquals("200", ids(night()));
    Host away = line.world.sites.getLast().hosts.getFirst();
    away.kill();
    line.sim.jumpTo(SimProcess.EPOCH.plus(Duration.ofMinutes(30).plusDays(nights++)));
    line.sim.runFor(Duration.ofSeconds(90));
    assertEquals(Status.INCOMPLETE, operator.runs(1).getFirst().getStatus());
    away.start();

    load(0, row(202, 3, 1), row(203, 4, 2), row(204, 5, -5), row(205, 6, -6));
    RunResult next = night();
    assertEquals("201, 202, 203, 204 late", ids(next));
    assertEquals(null, RunJson.of(next).unlistedSince());
    assertEquals(1, RunJson.of(next).laterRecords());
  }

  @Test
  void aNewMemberHasNoLateRecordsInItsFirstNight() {
    String joins = line.world.sites.getLast().name;
    load(2, row(200, 1, 0), row(201, 2, 1));
    line.perform(() -> line.trial.analyst.membership.change(joins));
    assertEquals("", ids(night()));
    line.perform(() -> line.trial.analyst.membership.change(joins));
    load(0, row(202, 3, 0));
    assertEquals("201, 202 late", ids(night()));
    load(2, row(203, 4, 0));
    assertEquals("203 late", ids(night()));
  }

  @Test
  void aRestoredBankKeepsWhatItsBackupHoldsAndALostSnapshotCostsOneNightsLateRecords() {
    Disasters disasters = new Disasters(line.trial, line.bank());
    load(0, row(200, 1, 0));
    assertEquals("200", ids(night()));
    load(0, row(201, 2, 0));
    SiteImage backup = disasters.takeImage();
    disasters.restore(backup);
    RunResult second = night();
    assertEquals("201 late", ids(second));

    disasters.restore(backup);
    line.sim.runFor(Duration.ofMinutes(1));
    load(1, row(202, 3, 1), row(203, 4, 2));
    RunResult third = night();
    assertEquals("203", ids(third));
    assertTrue(RunJson.of(third).lateSkipped().contains("retired or lost"));
    Question lost = second.run().getQuestion();
    var byHand = lost.toBuilder().clearRun().clearSnapshot();
    byHand.getWindowBuilder().setAfter(lost.getSnapshot());
    RunRecord refused =
        line.await(operator.start("by hand", byHand.build(), Duration.ofMinutes(5))).run();
    assertEquals(Status.REFUSED, refused.getStatus());

    load(0, row(204, 5, 1));
    assertEquals("204 late", ids(night()));
  }

  private void edit(PolicyEdit.Builder edit) {
    edit.setKey(line.sim.random().nextLong());
    Function<Gateway, Boolean> change =
        gateway -> {
          gateway.privacy().edit(edit.build(), Analyst.AUDITOR);
          return true;
        };
    assertTrue(line.obtain(() -> line.trial.analyst.atAGateway(line.bank(), change)).isPresent());
    line.sim.runFor(Duration.ofSeconds(10));
  }

  @Test
  void untilAllHaveAgreedTheDayIsAskedWithoutLateRecords() {
    var day = AgreedQuestion.newBuilder().setTop(1000).setNeighbors(50).setWindowHours(25);
    edit(PolicyEdit.newBuilder().addWithdraw(day).addAgree(day.clone().setPerBank(100)));
    assertTrue(operator.overview().getLateSkippedMap().get("day").contains(line.bank().name));
    assertEquals("", ids(night()));
    load(0, row(200, 1, 0), row(201, 2, 1));
    RunResult without = night();
    assertEquals("201", ids(without));
    assertTrue(RunJson.of(without).lateSkipped().contains(line.bank().name));

    // The own lists stay agreed.
    edit(PolicyEdit.newBuilder().addAgree(day.setLateHours(168)));
    assertEquals(0, operator.overview().getLateSkippedCount());
    load(0, row(202, 3, 0));
    RunResult with = night();
    assertEquals("202 late", ids(with));
    assertEquals(null, RunJson.of(with).lateSkipped());
    assertTrue(
        with.run().getTally().getBanksList().stream().noneMatch(BankTally::hasFromAllowance));
  }
}
