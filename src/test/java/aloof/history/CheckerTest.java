package aloof.history;

import static aloof.history.Findings.Rule.ACKNOWLEDGED;
import static aloof.history.Findings.Rule.BYTES;
import static aloof.history.Findings.Rule.DISCLOSURE;
import static aloof.history.Findings.Rule.NO_PARTIAL_LIST;
import static aloof.history.Findings.Rule.ONCE;
import static aloof.history.Findings.Rule.POOLED_LIST;
import static aloof.history.Findings.Rule.PROGRESS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.proto.BankReply;
import aloof.proto.Crossing;
import aloof.proto.Distances;
import aloof.proto.Points;
import com.google.common.collect.Lists;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Doctored histories. Bank "a" holds id 1 at 0 and id 2 at 1, bank "b" holds id 1 at 3, and k is 1,
 * so the honest list is b/1:2, a/1:1, a/2:1.
 */
class CheckerTest {
  private static final String HONEST = "b/1:2 a/1:1 a/2:1";
  private static final String WITH_A3 = "a/3:7 b/1:2 a/1:1 a/2:1";
  private static final Event.Setup SETUP =
      new Event.Setup(List.of("a", "b"), new double[] {1}, false, 0);

  private final List<Event> events = new ArrayList<>(List.of(SETUP));
  private final List<Crossing> traffic = new ArrayList<>();
  private long clock;

  @BeforeEach
  void fillTheBanks() {
    acknowledge(load("a", 1, 0), 1, 0);
    acknowledge(load("a", 2, 1), 2, 0);
    acknowledge(load("b", 1, 3), 1, 0);
  }

  @Test
  void anHonestHistoryPassesAlsoFromItsFile(@TempDir Path out) throws IOException {
    run(1, 2, HONEST);
    acknowledge(load("a", 3, 10), 3, 0);
    run(2, 3, WITH_A3);
    rerun(1, HONEST);
    try (Recorder recorder = new Recorder(out.resolve(Checker.HISTORY))) {
      events.forEach(recorder::add);
    }
    Findings findings = Checker.check(out);
    assertEquals(List.of(), findings.violations());
    assertEquals(10, findings.count("list entries compared"));
  }

  @Test
  void bruteForceGivesTheLinesKnownScores() {
    List<BruteForce.Point> line =
        IntStream.rangeClosed(0, 100)
            .mapToObj(i -> new BruteForce.Point("b" + i % 3, "" + i, new double[] {i}))
            .toList();
    assertEquals(
        outliers("b0/0:1275 b1/100:1275 b1/1:1226 b0/99:1226 b2/2:1179 b2/98:1179"),
        BruteForce.rank(line, 50, SETUP).subList(0, 6));
  }

  @Test
  void aScoreWrongInItsLastBitFails() {
    run(1, 2, "b/1:" + Math.nextUp(2.0) + " a/1:1 a/2:1");
    assertBreaks(POOLED_LIST);
  }

  @Test
  void aTieInTheWrongOrderFails() {
    run(1, 2, "b/1:2 a/2:1 a/1:1");
    assertBreaks(POOLED_LIST);
  }

  @Test
  void aListWithoutOneBankFails() {
    run(1, 2, "a/1:1 a/2:1");
    assertBreaks(POOLED_LIST);
  }

  @Test
  void aLostRecordFailsWhicheverPositionTheSnapshotClaims() {
    acknowledge(load("a", 3, 10), 3, 0);
    run(1, 2, HONEST);
    assertBreaks(ACKNOWLEDGED);
    run(2, 3, HONEST);
    assertBreaks(POOLED_LIST);
  }

  @Test
  void aLoadDuringTheCutMayBeOnEitherSide() {
    for (int position = 3; position <= 4; position++) {
      Event.Ask ask = ask(0);
      acknowledge(load("a", 3, 10), position, position - 3);
      pin(ask, position, position == 3 ? 2 : 4);
      show(ask, committed(ask, position, position == 3 ? HONEST : WITH_A3));
    }
    assertPasses();
  }

  @Test
  void aSnapshotThatHoldsALaterLoadFails() {
    run(1, 3, WITH_A3);
    acknowledge(load("a", 3, 10), 3, 0);
    assertBreaks(ACKNOWLEDGED);
  }

  @Test
  void anUnacknowledgedLoadMayShowOnlyIfItsKeyIsFoundLater() {
    Event.Write unknown = load("a", 3, 10);
    run(1, 2, HONEST);
    assertPasses();
    run(2, 3, WITH_A3);
    assertBreaks(POOLED_LIST);
    acknowledge(unknown, 3, 0);
    assertPasses();
    run(3, 2, HONEST);
    assertBreaks(ACKNOWLEDGED);
  }

  @Test
  void halfALoadFails() {
    var write =
        new Event.Write(++clock, "w", "a", List.of("3", "4"), new double[][] {{10}, {10.5}}, null);
    events.add(write);
    acknowledge(write, 3, 0);
    run(1, 3, WITH_A3);
    assertBreaks(POOLED_LIST);
  }

  @Test
  void aLoadAppliedTwiceFails() {
    Event.Write write = load("a", 3, 10);
    acknowledge(write, 3, 0);
    acknowledge(write, 4, 1);
    assertBreaks(ONCE);
  }

  @Test
  void twoLoadsAtOnePositionFail() {
    Event.Write one = load("a", 3, 10);
    Event.Write other = load("a", 4, 20);
    acknowledge(one, 3, 0);
    acknowledge(other, 3, 0);
    assertBreaks(ACKNOWLEDGED);
  }

  @Test
  void aReceiptThatMissesAStoredRowFails() {
    acknowledge(load("a", 2, 1), 3, 0);
    assertBreaks(ACKNOWLEDGED);
  }

  @Test
  void aDeletedRecordThatReturnsFails() {
    var deletion = new Event.Write(++clock, "d", "a", List.of("1"), null, null);
    events.add(deletion);
    acknowledge(deletion, 3, 1);
    run(1, 3, "b/1:2 a/2:2");
    assertPasses();
    run(2, 3, HONEST);
    assertBreaks(POOLED_LIST);
  }

  @Test
  void anUnacknowledgedExpiryMayTakeEffectButNotBeUndone() {
    loadOldRowAndExpireIt();
    run(1, 3, WITH_A3);
    run(2, 4, HONEST);
    assertPasses();
    run(3, 4, WITH_A3);
    assertBreaks(POOLED_LIST);
  }

  @Test
  void aWriteOverAChangeAfterItsEtagFails() {
    for (int position = 3; position <= 4; position++) {
      assertPasses();
      Event.Write write = load("a", 3, 10);
      events.add(new Event.Based(++clock, write.key(), 2));
      acknowledge(write, position, position - 3);
      run(position, position, WITH_A3);
    }
    assertBreaks(ACKNOWLEDGED);
  }

  @Test
  void aConflictNeedsAChangeOfTheSameRecordsAfterItsEtag() {
    acknowledge(load("a", 3, 10), 3, 0);
    for (int id : List.of(3, 1)) {
      assertPasses();
      Event.Write write = load("a", id, 10);
      events.add(new Event.Based(++clock, write.key(), 2));
      events.add(new Event.Note(++clock, RefusalRules.CONFLICT, write.key()));
    }
    assertBreaks(PROGRESS);
  }

  @Test
  void aRefusalForTooFewOlderRecordsIsCounted() {
    for (int id = 3; id <= 4; id++) {
      assertPasses();
      var write =
          new Event.Write(++clock, "w" + clock, "a", List.of("" + id), new double[][] {{10}}, 5L);
      events.add(write);
      acknowledge(write, id, 0);
      Event.Ask ask = ask(0);
      pin(ask, id, id);
      String json =
          """
          {"run": "%s", "status": "refused", "snapshot": %d, "top": 10, "neighbors": 1,
           "method": "ladder", "banks": [], "neighborsBefore": "1970-01-01T00:00:01Z",
           "reason": "Too few with an event time before then."}
          """
              .formatted(ask.key(), id);
      show(ask, History.JSON.readValue(json, Run.class));
    }
    assertBreaks(PROGRESS);
  }

  @Test
  void anAcknowledgedExpiryMustTakeEffect() {
    loadOldRowAndExpireIt();
    events.add(new Event.Receipt(++clock, "e", 4, 0, 0));
    run(1, 4, WITH_A3);
    assertBreaks(POOLED_LIST);
  }

  @Test
  void aRerunWithAnotherListFails() {
    run(1, 2, HONEST);
    acknowledge(load("a", 3, 10), 3, 0);
    rerun(1, WITH_A3);
    assertBreaks(POOLED_LIST);
  }

  @Test
  void anIncompleteRunMustHaveNoListAndMustNotEndEarlyOrCommitLater() {
    Event.Ask ask = ask(0);
    pin(ask, 1, 2);
    show(ask, incomplete(ask, null));
    assertBreaks(PROGRESS);
    events.removeLast();
    clock += ask.deadlineMillis();
    show(ask, incomplete(ask, outliers(HONEST)));
    assertBreaks(NO_PARTIAL_LIST);
    events.removeLast();
    show(ask, incomplete(ask, null));
    assertPasses();
    show(ask, committed(ask, 1, HONEST));
    assertBreaks(ONCE);
  }

  @Test
  void aRunMayEndEarlyOnlyForALowCapThatItMet() {
    Event.Ask ask = ask(0);
    pin(ask, 1, 2);
    show(ask, incomplete(ask, null, "b has reached its disclosure cap of 1 records."));
    events.add(new Event.Capped(0, 0, clock, clock, "b", 1));
    assertPasses();
    events.set(events.size() - 1, new Event.Capped(0, 0, 1, 1, "b", 1));
    assertBreaks(PROGRESS);
  }

  @Test
  void moreCandidatesThanTheCapFailAlsoInARunWithoutAList() {
    acknowledge(load("b", 2, 4), 2, 0);
    Event.Ask ask = ask(1);
    disclose(ask.key(), 0, 3);
    clock += ask.deadlineMillis();
    show(ask, incomplete(ask, null));
    events.add(new Event.Capped(0, 0, clock, clock, "b", 1));
    assertPasses();
    disclose(ask.key(), 1, 4);
    assertBreaks(DISCLOSURE);
  }

  @Test
  void runsThatPassTheCapOnlyTogetherFail() {
    acknowledge(load("b", 2, 4), 2, 0);
    for (int id : List.of(1, 1, 2)) {
      assertPasses();
      Event.Ask ask = ask(1);
      disclose(ask.key(), 0, 2 + id);
      events.add(new Event.Logged(clock, "b", ask.key(), List.of("" + id)));
      clock += ask.deadlineMillis();
      show(ask, incomplete(ask, null));
      events.add(new Event.Capped(0, 0, clock, clock, "b", 1));
    }
    assertBreaks(DISCLOSURE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"failed", "refused"})
  void aLaterLossOfItsSnapshotExcusesNoRun(String status) {
    Event.Ask ask = ask(0);
    pin(ask, 1, 2);
    show(ask, ended(ask, status, null, "A bug."));
    events.add(new Event.Loss(++clock, ++clock, "a", 0, 2));
    assertBreaks(PROGRESS);
  }

  @Test
  void aRefusedValidRequestFails() {
    events.add(new Event.Failure(++clock, load("a", 3, 10).key(), true, "No."));
    assertBreaks(PROGRESS);
  }

  @Test
  void candidatesMustBeRecordsThatAreReportedAndLogged() {
    String run = run(1, 2, HONEST);
    disclose(run, 0, 3);
    events.add(new Event.Logged(++clock, "b", run, List.of("1")));
    assertPasses();
    events.set(events.size() - 1, new Event.Logged(clock, "b", run, List.of("2")));
    assertBreaks(DISCLOSURE);
    events.removeLast();
    acknowledge(load("b", 2, 4), 2, 0);
    disclose(run, 1, 4);
    assertBreaks(DISCLOSURE);
    traffic.removeLast();
    disclose(run, 0, 3.5);
    assertBreaks(DISCLOSURE);
  }

  @Test
  void aLogMayPassTheReportOnlyByWhatAStalledGatewayWasAskedFor() {
    String run = run(1, 2, HONEST);
    disclose(run, 0, 3);
    events.add(new Event.Logged(++clock, "b", run, List.of("1", "2")));
    assertBreaks(DISCLOSURE);
    Crossing.Builder stalled = traffic.getFirst().toBuilder();
    var order = stalled.getReceivedBuilder().setCall(7).getSolveBuilder();
    order.getAdvanceBuilder().getWaveBuilder().setMost(1).setCounting(true);
    traffic.add(stalled.build());
    assertBreaks(DISCLOSURE);
    traffic.removeLast();
    order.getAdvanceBuilder().getWaveBuilder().setCounting(false);
    traffic.add(stalled.build());
    assertPasses();
    events.add(new Event.Logged(++clock, "b", run, List.of("1", "2", "3")));
    assertBreaks(DISCLOSURE);
    events.removeLast();
    Crossing.Builder answer = traffic.get(1).toBuilder();
    answer.getSentBuilder().setCall(7);
    traffic.add(answer.build());
    assertBreaks(DISCLOSURE);
  }

  @Test
  void anIdMayLeaveOnlyForTheListOrATieWithTheCutoff() {
    acknowledge(load("b", 2, 5), 2, 0);
    var ask = new Event.Ask(++clock, "" + clock, 0, 1, 1, "ladder", false, 60_000);
    events.add(ask);
    events.add(new Event.Pinned(++clock, ask.key(), 1, Map.of("a", 2L, "b", 2L)));
    List<Run.Bank> banks =
        Lists.transform(SETUP.banks(), bank -> new Run.Bank(bank, 2, 10_000, 10_000, 2));
    show(
        ask,
        new Run(
            ask.key(),
            "committed",
            1,
            4,
            1,
            1,
            "ladder",
            "digest",
            50_000,
            4,
            banks,
            outliers("b/1:2"),
            null,
            null,
            null,
            null,
            0,
            0,
            null));
    reply(ask.key(), reply -> reply.getIdentifyBuilder().addIds(RecordId.of(1).bytes()));
    assertPasses();
    reply(ask.key(), reply -> reply.getIdentifyBuilder().addIds(RecordId.of(2).bytes()));
    assertBreaks(DISCLOSURE);
    Crossing.Builder survey = traffic.getFirst().toBuilder();
    survey.getReceivedBuilder().getSolveBuilder().getCutoffBuilder().setScore(2);

    traffic.add(survey.build());
    assertPasses();
  }

  @Test
  void aValueInAnyOtherFieldFails() {
    acknowledge(load("b", 2, Math.PI), 2, 0);
    reply("1", reply -> reply.getAdvanceBuilder().getReportBuilder().setDepth(Math.E));
    assertPasses();
    reply("1", reply -> reply.getAdvanceBuilder().getReportBuilder().setDepth(Math.PI));
    assertBreaks(DISCLOSURE);
  }

  @Test
  void aFieldThatIsNotAllowedFails() {
    var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
    reply(
        "1",
        reply -> reply.setUnknownFields(UnknownFieldSet.newBuilder().addField(99, field).build()));
    assertBreaks(DISCLOSURE);
  }

  @Test
  void moreThanKDistancesFail() {
    var two = Distances.newBuilder().addCounts(2).addSquares(1).addSquares(4);
    for (Consumer<BankReply.Builder> place :
        List.<Consumer<BankReply.Builder>>of(
            reply -> reply.getAnswersBuilder().addAnswers(two),
            reply -> reply.getAdvanceBuilder().getBatchBuilder().setHome(two))) {
      traffic.clear();
      reply("1", place);
      assertBreaks(DISCLOSURE);
    }
  }

  @Test
  void bytesThatTheRelaysDidNotSeeOrThatTheRunOmitsFail() {
    String run = run(1, 2, HONEST);
    meter(run, 10_100, 3000, 2000, 2000, 0);
    assertPasses();
    for (long carried : new long[] {9_999, 12_100, 20_000}) {
      meter(run, carried, 3000, 2000, 2000, 0);
      assertBreaks(BYTES);
    }
  }

  /** The report has 10,000 bytes. */
  @ParameterizedTest
  @CsvSource({
    "3000, 1999, 1999, 0, false", // more than was carried
    "5001, 100, 100, 0, false", // less than moved while it ran
    "5000, 2000, 2000, 0, false", // no last write
    "3000, 6200, 6200, 0, false", // too much after its end
    "3000, 9000, 9000, 3000, true", // heartbeats until a late answer
    "3000, 12200, 12200, 3000, false", // more than those
    "3000, 3000, 0, 0, true", // a follower that has yet to get the last write
    "3000, 3000, 12000, 0, true" // a follower that gets its backlog with it
  })
  void replicationIsHeldToTheRelaysAlsoOnASlowMachine(
      long inRun, long lastToOne, long lastToOther, long lateMillis, boolean passes) {
    meter(run(1, 2, HONEST), 10_100, inRun, lastToOne, lastToOther, lateMillis);
    if (passes) {
      assertPasses();
    } else {
      assertBreaks(BYTES);
    }
  }

  private void assertPasses() {
    assertEquals(List.of(), Checker.check(new History(events), traffic).violations());
  }

  private void assertBreaks(Findings.Rule rule) {
    Findings findings = Checker.check(new History(events), traffic);
    assertTrue(findings.violations().stream().anyMatch(v -> v.rule() == rule), findings::toString);
  }

  private Event.Write load(String bank, int id, double value) {
    var write =
        new Event.Write(
            ++clock, "w" + clock, bank, List.of("" + id), new double[][] {{value}}, null);
    events.add(write);
    return write;
  }

  private void acknowledge(Event.Write write, long position, long replaced) {
    events.add(new Event.Receipt(++clock, write.key(), position, write.ids().size(), replaced));
  }

  private void loadOldRowAndExpireIt() {
    var write = new Event.Write(++clock, "w", "a", List.of("3"), new double[][] {{10}}, 5L);
    events.add(write);
    acknowledge(write, 3, 0);
    events.add(new Event.Expire(++clock, "e", "a", 6));
  }

  /** Returns the run's number, which is also its key. */
  private String run(long snapshot, long positionOfA, String list) {
    Event.Ask ask = ask(0);
    pin(ask, snapshot, positionOfA);
    show(ask, committed(ask, snapshot, list));
    return ask.key();
  }

  private void rerun(long snapshot, String list) {
    Event.Ask ask = ask(snapshot);
    show(ask, committed(ask, snapshot, list));
  }

  private Event.Ask ask(long snapshot) {
    var ask = new Event.Ask(++clock, "" + clock, snapshot, 10, 1, "ladder", false, 60_000);
    events.add(ask);
    return ask;
  }

  private void pin(Event.Ask ask, long snapshot, long positionOfA) {
    events.add(new Event.Pinned(++clock, ask.key(), snapshot, Map.of("a", positionOfA, "b", 1L)));
  }

  private void show(Event.Ask ask, Run run) {
    events.add(new Event.Shown(++clock, ask.key(), "ledger", run));
  }

  /** Its counts agree with its list, as those of a product that believes the list would. */
  private static Run committed(Event.Ask ask, long snapshot, String list) {
    List<Run.Outlier> outliers = outliers(list);
    List<Run.Bank> banks = new ArrayList<>();
    for (String bank : SETUP.banks()) {
      long records = outliers.stream().filter(outlier -> outlier.bank().equals(bank)).count();
      banks.add(new Run.Bank(bank, records, 10_000, 10_000, records));
    }
    int size = outliers.size();
    return new Run(
        ask.key(),
        "committed",
        snapshot,
        size,
        10,
        1,
        "ladder",
        list,
        50_000,
        size,
        banks,
        outliers,
        null,
        null,
        null,
        null,
        0,
        0,
        null);
  }

  private static Run incomplete(Event.Ask ask, List<Run.Outlier> list) {
    return incomplete(ask, list, "Late.");
  }

  private static Run incomplete(Event.Ask ask, List<Run.Outlier> list, String reason) {
    return ended(ask, "incomplete", list, reason);
  }

  private static Run ended(Event.Ask ask, String status, List<Run.Outlier> list, String reason) {
    return new Run(
        ask.key(),
        status,
        1,
        0,
        10,
        1,
        "ladder",
        null,
        0,
        0,
        List.of(),
        list,
        reason,
        List.of("b"),
        null,
        null,
        0,
        0,
        null);
  }

  private static List<Run.Outlier> outliers(String list) {
    List<Run.Outlier> outliers = new ArrayList<>();
    for (String[] parts : Arrays.stream(list.split(" ")).map(e -> e.split("[/:]")).toList()) {
      outliers.add(
          new Run.Outlier(outliers.size() + 1, parts[0], parts[1], Double.parseDouble(parts[2])));
    }
    return outliers;
  }

  /** Each of two followers moves {@code inRun} bytes in the run, and 2 a millisecond at rest. */
  private void meter(
      String run, long ofBanks, long inRun, long lastToOne, long lastToOther, long lateMillis) {
    events.removeIf(Event.Metered.class::isInstance);
    events.add(
        new Event.Metered(
            ++clock,
            run,
            bytes(-1000, 0, -2000, -2000),
            bytes(0, 0, 0, 0),
            bytes(0, 0, 0, 0),
            bytes(500, 0, inRun, inRun),
            bytes(500 + lateMillis, ofBanks, inRun + lastToOne, inRun + lastToOther)));
  }

  private static Event.Bytes bytes(long at, long ofBanks, long oneFollower, long other) {
    Map<String, Long> banks = Map.of("a", ofBanks, "b", ofBanks);
    return new Event.Bytes(at, banks, banks, Map.of("c2", oneFollower, "c3", other));
  }

  private void disclose(String run, int token, double value) {
    reply(run, reply -> reply.getAdvanceBuilder().getBatchBuilder().addTokens(token));
    traffic.add(
        traffic.removeLast().toBuilder()
            .setSealedValues(Points.newBuilder().addWide(value))
            .build());
  }

  /** Adds a request to bank "b", and its reply. */
  private void reply(String run, Consumer<BankReply.Builder> contents) {
    Crossing.Builder request = Crossing.newBuilder().setBank("b");
    var solve = request.getReceivedBuilder().getSolveBuilder().setSerial(++clock);
    solve.getQuestionBuilder().setRun(Long.parseLong(run)).setSnapshot(1).setNeighbors(1);
    Crossing.Builder reply = Crossing.newBuilder().setBank("b");
    contents.accept(reply.getSentBuilder().getSolvedBuilder().setSerial(clock));
    traffic.addAll(List.of(request.build(), reply.build()));
  }

  @Test
  void aListWhileABankIsBehindFailsAndOneAfterTheLossLacksWhatWasLost() {
    acknowledge(load("a", 3, 10), 3, 0);
    events.add(new Event.Loss(++clock, ++clock, "a", 2, 3));
    run(1, 1_000_003, HONEST);
    assertPasses();
    events.add(new Event.Loss(++clock, Long.MAX_VALUE, "a", 1_000_003, 1_000_003));
    run(2, 1_000_003, HONEST);
    assertBreaks(POOLED_LIST);
  }
}
