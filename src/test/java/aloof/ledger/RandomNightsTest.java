package aloof.ledger;

import static aloof.ledger.TestLedger.top;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.LeaderTerm;
import aloof.proto.ChangeSettings;
import aloof.proto.LedgerCommand;
import aloof.proto.NightlySchedule;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.proto.RunTally;
import aloof.proto.TimeWindow;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Forty days, through a change of the clocks, in which the schedule changes and banks go away at
 * random. The test is the leader. Every hour is in a day's list or is named by one, and each list
 * names the banks whose feeds it lacks.
 */
class RandomNightsTest {
  private static final List<String> BANKS = List.of("a", "b");
  private static final long HOUR = Duration.ofHours(1).toMillis();

  private final TestLedger test = new TestLedger();
  private SplittableRandom random;

  /** The banks that are up, and since when. */
  private final Map<String, Long> up = new TreeMap<>(Map.of("a", 0L, "b", 0L));

  private final Map<String, String> feedDays = new HashMap<>(Map.of("a", "", "b", ""));
  private final Map<Long, List<String>> lateInSnapshot = new HashMap<>();
  private final RangeSet<Long> listedOrNamed = TreeRangeSet.create();
  private final RangeSet<Long> listed = TreeRangeSet.create();
  private String awaitedDay = "";
  private boolean wasOff;
  private long askedUntil = Long.MAX_VALUE;
  private int lists;

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noHourAndNoFeedIsMissingWithoutASign(long seed) {
    random = new SplittableRandom(seed);
    setSchedule();
    for (int hour = 0; hour < 40 * 24; hour++) {
      test.now += HOUR;
      if (random.nextInt(60) == 0) {
        setSchedule();
      } else if (random.nextInt(500) == 0) {
        test.change(ChangeSettings.newBuilder().setNoSchedule(true));
        wasOff = true;
      }
      BANKS.forEach(this::live);
      fire();
      followUp();
      test.history.running().forEach(this::drive);
    }
    assertTrue(lists > 15, lists + " lists");
    assertEquals(1, listedOrNamed.asRanges().size(), listedOrNamed::toString);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private NightlySchedule current() {
    return test.ledger.settings().getSchedule();
  }

  private void setSchedule() {
    LocalTime time = LocalTime.of(random.nextInt(24), 0);
    var schedule =
        NightlySchedule.newBuilder()
            .setTime(time.toString())
            .setZone(pick(List.of("UTC", "Europe/Berlin", "America/New_York", "Asia/Tokyo")))
            .setWaitUntil(pick(List.of("", time.plusHours(random.nextInt(6)).toString())))
            .setDeadlineMillis(2 * HOUR)
            .setProvisional(random.nextInt(4) > 0)
            .setQuestion(top(2));
    schedule.addQuestionsBuilder().setName("full").setTop(2).setNeighbors(50);
    var day = schedule.addQuestionsBuilder().setName(pick(List.of("day", "recent")));
    day.setTop(random.nextInt(2, 4)).setNeighbors(50);
    if (random.nextBoolean()) {
      day.setDays(1);
    } else {
      day.setLastMillis(24 * HOUR);
    }
    test.change(
        ChangeSettings.newBuilder()
            .setSchedule(Nightly.planned(schedule.build(), current(), test.history, test.now)));
  }

  private void live(String bank) {
    if (!up.containsKey(bank)) {
      if (random.nextInt(10) == 0) {
        up.put(bank, test.now);
      }
    } else if (random.nextInt(70) == 0) {
      up.remove(bank);
    } else if (random.nextInt(5) == 0) {
      Instant loadedUpTo = Instant.ofEpochMilli(test.now - 20 * HOUR);
      feedDays.put(bank, LocalDate.ofInstant(loadedUpTo, ZoneOffset.UTC).toString());
      var report = LedgerCommand.Report.newBuilder().setBank(bank);
      report.getReportBuilder().setFeedDay(feedDays.get(bank));
      test.apply(LeaderTerm.command().setReport(report));
    }
  }

  private List<String> late(String day) {
    return BANKS.stream().filter(bank -> feedDays.get(bank).compareTo(day) < 0).toList();
  }

  private void fire() {
    if (test.ledger.settings().hasSchedule()) {
      LedgerCommand.Fire fire = Nightly.next(current());
      if (test.now
          >= (late(fire.getFeedDay()).isEmpty() ? fire.getDueAt() : fire.getWaitsUntil())) {
        TimeWindow window = fire.getQuestions(1).getWindow();
        assertTrue(wasOff || window.getSince() <= askedUntil, fire::toString);
        wasOff = false;
        askedUntil = window.getUntil();
        awaitedDay = fire.getFeedDay();
        cutting(LeaderTerm.command().setFire(fire));
      }
    }
  }

  private void followUp() {
    FollowUps followUps = new FollowUps(test.ledger, test.now);
    Map<String, Long> back = new TreeMap<>(up);
    back.keySet().retainAll(followUps.away());
    followUps
        .due(Coverage.less(BANKS, List.copyOf(up.keySet())), back)
        .ifPresent(start -> cutting(LeaderTerm.command().setStart(start)));
  }

  private void cutting(LedgerCommand.Builder command) {
    test.apply(command);
    lateInSnapshot.putIfAbsent(test.history.snapshots(1).getFirst().getVersion(), late(awaitedDay));
  }

  private void drive(RunRecord run) {
    long id = run.getQuestion().getRun();
    List<String> away = Coverage.less(Coverage.banks(run), List.copyOf(up.keySet()));
    if (away.isEmpty()) {
      RunTally tally = RunResult.compared(run, run.getTally(), List.of(), test.history);
      test.commit(id);
      check(test.ledger.run(id).toBuilder().setTally(tally).build());
    } else if (test.now >= run.getDeadline()) {
      var end = LedgerCommand.End.newBuilder().setRun(id).setStatus(Status.INCOMPLETE);
      test.apply(LeaderTerm.command().setEnd(end.addAllWaitingFor(away)));
    }
  }

  private void check(RunRecord run) {
    RunJson.Run shown = RunJson.summary(run);
    List<String> late =
        Coverage.less(lateInSnapshot.get(shown.snapshot()), run.getQuestion().getWithoutList());
    assertEquals(late, shown.lateFeeds() == null ? List.of() : shown.lateFeeds(), run::toString);
    TimeWindow window = run.getQuestion().getWindow();
    if (run.getStatus() == Status.COMMITTED && window.hasSince()) {
      lists++;
      Instant unlisted = shown.unlistedSince();
      long since = unlisted == null ? window.getSince() : unlisted.toEpochMilli();
      listedOrNamed.add(Range.closedOpen(since, window.getUntil()));
      assertFalse(listed.intersects(Range.closedOpen(since, window.getSince())), run::toString);
      listed.add(Range.closedOpen(window.getSince(), window.getUntil()));
    }
  }
}
