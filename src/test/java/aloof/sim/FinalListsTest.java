package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.ConsortiumClient;
import aloof.gateway.Gateway;
import aloof.ledger.Nightly;
import aloof.proto.ChangeSettings;
import aloof.proto.DisclosureQuery;
import aloof.proto.NightlySchedule;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.sim.World.Site;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whenever and however the third bank of the line fails, the night gets its final lists. */
class FinalListsTest {
  private Line line;
  private Site away;
  private ConsortiumClient operator;
  private String feedDay;

  /** The night is at 00:02, and its runs have 20 seconds. */
  private void schedule(int machines, String waitUntil) {
    line = new Line(1, List.of(3, 1, machines));
    away = line.world.sites.getLast();
    operator = line.world.operator(line.sim.process("operator"));
    var schedule =
        NightlySchedule.newBuilder()
            .setTime("00:02")
            .setZone("UTC")
            .setWaitUntil(waitUntil)
            .setDeadlineMillis(20_000)
            .setProvisional(true);
    schedule.getQuestionBuilder().setTop(6).setNeighbors(50);
    schedule.addQuestionsBuilder().setName("full").setTop(6).setNeighbors(50);
    schedule.addQuestionsBuilder().setName("day").setTop(6).setNeighbors(50).setDays(1);
    var set = operator.change(ChangeSettings.newBuilder().setSchedule(schedule).build());
    feedDay = Nightly.next(set.getSettings().getSchedule()).getFeedDay();
  }

  private void completeFeed(Site site) {
    line.perform(() -> line.trial.analyst.completeFeed(site, feedDay));
  }

  private List<RunRecord> runs(Status status) {
    return operator.runs(100).stream().filter(run -> run.getStatus() == status).toList();
  }

  private void runMinutes(double minutes) {
    line.sim.runFor(Duration.ofSeconds((long) (60 * minutes)));
  }

  private void assertFinalLists(List<String> late) {
    assertEquals(
        List.of(late, late),
        runs(Status.COMMITTED).stream().map(run -> run.getFeeds().getLateList()).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theyWaitForTheFeedAsTheNightWouldHave(boolean arrives) {
    schedule(1, "00:04");
    line.world.sites.subList(0, 2).forEach(this::completeFeed);
    away.hosts.forEach(Host::kill);
    runMinutes(8);
    assertEquals(2, runs(Status.PROVISIONAL).size());
    away.hosts.forEach(Host::start);
    runMinutes(1);
    assertEquals(List.of(), runs(Status.COMMITTED));
    if (arrives) {
      completeFeed(away);
    }
    runMinutes(arrives ? 0.2 : 1.5);
    assertFinalLists(arrives ? List.of() : List.of(away.name));
  }

  @Test
  void aBankWhoseGatewaysAloneRunIsNotBack() {
    schedule(8, "");
    List<Host> off = away.hosts.subList(2, 8);
    line.perform(
        () -> {
          Loader loader = line.trial.loaders.getLast();
          loader.bundleChance = 0;
          loader.store(
              loader.change(
                  false, IntStream.range(200, 300).mapToObj(id -> Line.row(id, 50)).toList()));
        });
    off.forEach(Host::kill);
    runMinutes(5);
    assertEquals(2, runs(Status.PROVISIONAL).size());
    assertEquals(4, operator.runs(100).size());
    off.forEach(Host::start);
    runMinutes(1);
    assertFinalLists(List.of());
  }

  @Test
  void theyOutlastASecondOutage() {
    schedule(1, "");
    away.hosts.forEach(Host::kill);
    runMinutes(4);
    away.hosts.forEach(Host::start);
    assertTrue(line.sim.runUntil(() -> knows(line.bank(), 5), Duration.ofMinutes(1)));
    away.hosts.forEach(Host::kill);
    runMinutes(3);
    away.hosts.forEach(Host::start);
    runMinutes(1);
    assertFinalLists(List.of());
  }

  private static boolean knows(Site site, long run) {
    return site.gateways.values().stream().anyMatch(one -> one.history().run(run).isPresent());
  }

  private Gateway awayGateway() {
    return Iterables.getOnlyElement(away.gateways.values());
  }

  private void crashOnceRecordsHaveLeft() {
    assertTrue(
        line.sim.runUntil(
            () -> awayGateway().privacy().limits().count(1) > 0, Duration.ofMinutes(3)));
    away.hosts.forEach(Host::kill);
  }

  @Test
  void afterRecordsHaveLeftTheyRepeatTheNightsSnapshot() {
    schedule(1, "");
    crashOnceRecordsHaveLeft();
    runMinutes(2);
    away.hosts.forEach(Host::start);
    runMinutes(1);
    RunRecord full = operator.latest().orElseThrow().run();
    assertEquals(List.of(1L, 1L), List.of(full.getNight(), full.getQuestion().getSnapshot()));
    assertTrue(full.getTally().getBanksList().stream().noneMatch(bank -> bank.hasFromAllowance()));
  }

  @Test
  void aBankThatIsRemovedMeanwhileStillReportsWhatLeft() {
    schedule(1, "");
    crashOnceRecordsHaveLeft();
    var _ = operator.change(ChangeSettings.newBuilder().setRemove(away.name).build());
    away.hosts.forEach(Host::start);
    runMinutes(0.5);
    var report = awayGateway().disclosures().dated(DisclosureQuery.Period.getDefaultInstance());
    assertEquals(0, report.getRunning());
    assertTrue(report.getPartsCount() > 0);
  }
}
