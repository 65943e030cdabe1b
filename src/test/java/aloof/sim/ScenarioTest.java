package aloof.sim;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ledger.RunResult;
import aloof.model.RecordId;
import aloof.proto.FromBank;
import aloof.proto.Points;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.ToBank;
import aloof.proto.Wave;
import aloof.sim.World.Site;
import aloof.solve.Replies;
import aloof.storage.piece.Batch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Known ways to get a wrong list, each arranged on purpose. All of the simulation's rules apply.
 */
class ScenarioTest {
  private static final Question.Method LADDER = Question.Method.LADDER;

  /** Around each of a bank's replies, delivers that reply and all its earlier ones again. */
  private static final class Echo implements World.Tap {
    final List<FromBank> heard = new ArrayList<>();
    int probesAfterExact;

    @Override
    public void arriving(Site site, FromBank message, Consumer<FromBank> coordinator) {
      if (site.number != 0 || !message.hasSolved()) {
        coordinator.accept(message);
        return;
      }
      heard.forEach(coordinator);
      heard.add(message);
      coordinator.accept(message);
      heard.forEach(coordinator);
      if (Replies.found(message.getSolved()).anyMatch(found -> found.getSquaresCount() > 0)) {
        probesAfterExact += heard.stream().anyMatch(Echo::isProbe) ? 1 : 0;
      }
    }

    private static boolean isProbe(FromBank message) {
      return Replies.found(message.getSolved()).anyMatch(found -> found.getUppersCount() > 0);
    }
  }

  /** Acts once, in place of delivering the first message that matches. */
  private static final class Ambush implements World.Tap {
    private final Predicate<FromBank> trigger;
    private final Runnable action;
    boolean sprung;

    Ambush(Line line, Predicate<FromBank> trigger, Runnable action) {
      this.trigger = trigger;
      this.action = action;
      line.world.taps.add(this);
    }

    @Override
    public void arriving(Site site, FromBank message, Consumer<FromBank> coordinator) {
      if (!sprung && trigger.test(message)) {
        sprung = true;
        action.run();
      } else {
        coordinator.accept(message);
      }
    }
  }

  /** Counts the records that banks were asked for, until they answer. */
  private static final class OpenOrders implements World.Tap {
    final Multiset<String> records = HashMultiset.create();

    /** The leaders' attempts that have asked for more than what banks had logged. */
    final Set<Long> askers = new HashSet<>();

    @Override
    public void entering(Site site, ToBank message) {
      Wave wave = message.getSolve().getAdvance().getWave();
      if (wave.getMost() > 0 && !wave.getReleased()) {
        askers.add(message.getSolve().getAttempt());
        records.setCount(site.name, wave.getMost());
      }
    }

    @Override
    public void leaving(Site site, FromBank message, Points sealed) {
      if (message.getSolved().hasAdvance()) {
        records.setCount(site.name, 0);
      }
    }
  }

  private static boolean isCount(FromBank message) {
    return message.getSolved().getAdvance().getReport().getReady().getBinsCount() > 0;
  }

  private static boolean disclosesFirstRecord(Line line, FromBank message) {
    return message.getSolved().getBank().equals(line.bank().name)
        && line.trial.border.records(line.bank(), message.getSolved()).contains(RecordId.of(0));
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC"})
  void aReplyCountsOnceAtOnceARoundLaterAfterARestartAndInTheNextRun(Question.Method method) {
    Line line = new Line(1, method);
    Echo echo = new Echo();
    line.world.taps.add(echo);
    Ambush restart = new Ambush(line, m -> m.getSolved().hasCertify(), line::killCoordinator);
    assertEquals(Line.LEADERS, line.list());
    assertTrue(restart.sprung);
    assertEquals(Line.LEADERS, line.list());
    line.killCoordinator();
    line.perform(line::deleteFirst);
    assertTrue(line.list().startsWith("1:1275 100:1275 2:1226 99:1226"));
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC"})
  void aNewGatewayKnowsRecordsThatDifferOnlyInTheSignsOfZeros(Question.Method method) {
    Line line = new Line(1, method);
    List<Change.Row> twins = new ArrayList<>();
    for (int twin = 0; twin < 8; twin++) {
      double[] values = new double[40];
      values[0] = 1000;
      values[1 + twin] = -0.0;
      twins.add(new Change.Row(RecordId.of(101 + twin), values, Batch.NO_TIME));
    }
    line.perform(() -> line.loader().store(line.loader().change(false, twins)));
    Runnable restartGateway =
        () -> line.restart(line.world.host(line.bank().group.leader().orElseThrow()));
    Ambush restart =
        new Ambush(
            line,
            m -> m.getSolved().hasCertify() && m.getSolved().getBank().equals(line.bank().name),
            restartGateway);
    assertTrue(line.list().startsWith("101:"));
    assertTrue(restart.sprung);
  }

  @Test
  void theExactAnswerStandsWhenAProbeArrivesAfterIt() {
    Line line = new Line(2, LADDER);
    Echo echo = new Echo();
    line.world.taps.add(echo);
    assertEquals(Line.LEADERS, line.list());
    assertTrue(echo.probesAfterExact > 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC"})
  void aRecordIsListedThoughTheCoordinatorDiesAfterItsNomination(Question.Method method) {
    Line line = new Line(3, method);
    Ambush death = new Ambush(line, m -> disclosesFirstRecord(line, m), line::killCoordinator);
    assertEquals(Line.LEADERS, line.list());
    assertTrue(death.sprung);
  }

  @ParameterizedTest
  @CsvSource({"LADDER,9,false", "LADDER,9,true", "CLASSIC,55,false", "CLASSIC,55,true"})
  void leadersThatDieInMidRoundShareOneBatch(
      Question.Method method, int after, boolean gatewaysToo) {
    Line line = new Line(8, method);
    OpenOrders orders = new OpenOrders();
    line.world.taps.add(orders);
    int batch = 0;
    RunRecord run = line.start(Analyst.LONG_DEADLINE);
    long id = run.getQuestion().getRun();
    for (int deaths = 0; deaths < 4; deaths++) {
      Ambush death =
          new Ambush(
              line,
              m -> m.getSolved().hasAnswers() && line.trial.border.disclosed(id) > after,
              () -> {
                line.killCoordinator();
                if (gatewaysToo) {
                  line.world.sites.forEach(site -> site.hosts.forEach(line::restart));
                }
              });
      while (!death.sprung) {
        assertNull(line.trial.referee.ended(id));
        line.sim.runFor(Duration.ofMillis(1));
      }
      line.sim.runFor(Duration.ofMillis(500));
      if (deaths == 0) {
        // By now the first leader's requests have arrived, and nobody else has sent any.
        assertTrue(line.world.ledger.leader().isEmpty());
        batch = line.trial.border.disclosed(id) + orders.records.size();
      }
    }
    int disclosed = line.trial.border.disclosed(id);
    assertTrue(disclosed <= batch, disclosed + " left, of a batch of " + batch);
    assertEquals(1, orders.askers.size(), "leaders that asked for further records");
    assertEquals(Line.LEADERS, line.list(run));
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC"})
  void aRunOutlastsAllGatewaysThatHadItsKey(Question.Method method) {
    Line line = new Line(10, method);
    Ambush death =
        new Ambush(
            line,
            m -> m.getSolved().hasAnswers(),
            () -> line.world.sites.forEach(site -> site.hosts.forEach(line::restart)));
    assertEquals(Line.LEADERS, line.list());
    assertTrue(death.sprung);
  }

  @Test
  void aReplacedGatewaySendsNothingToAReplacedCoordinator() {
    Line line = new Line(9, LADDER);
    List<Host> stalled = new ArrayList<>();
    line.world.taps.add(
        new World.Tap() {
          @Override
          public void arriving(Site site, FromBank message, Consumer<FromBank> coordinator) {
            if (stalled.isEmpty() && site.equals(line.bank()) && isCount(message)) {
              stalled.add(line.world.host(site.group.leader().orElseThrow()));
              stalled.getFirst().process().pause();
            }
            coordinator.accept(message);
          }
        });
    RunRecord run = line.start(Analyst.LONG_DEADLINE);
    while (line.trial.border.disclosed(run.getQuestion().getRun()) == 0) {
      line.sim.runFor(Duration.ofMillis(1));
    }
    // The request to disclose now waits at the gateway, and the next coordinator gets no further
    // than the snapshot.
    stalled.add(line.world.host(line.world.ledger.leader().orElseThrow()));
    stalled.getLast().process().pause();
    line.sim.runFor(Duration.ofMillis(200));
    line.world.network.isolate("bank-2-node-1");
    line.sim.runFor(ofSeconds(4));
    int disclosed = line.trial.border.disclosed(run.getQuestion().getRun());
    stalled.forEach(host -> host.process().resume());
    line.sim.runFor(ofSeconds(1));
    assertEquals(disclosed, line.trial.border.disclosed(run.getQuestion().getRun()));
    line.world.network.heal();
    assertEquals(Line.LEADERS, line.list(run));
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC"})
  void aBankCutOffInMidRunIsNamedAndCausesNoMassDisclosure(Question.Method method) {
    Line line = new Line(4, method);
    new Ambush(
        line,
        m -> m.getSolved().getAdvance().hasBatch(),
        () -> line.world.network.isolate("bank-2-node-1"));
    RunResult result = line.await(line.start(ofSeconds(100)));
    assertEquals(RunRecord.Status.INCOMPLETE, result.run().getStatus());
    assertEquals(List.of("bank-2"), result.run().getWaitingForList());
    assertEquals(List.of(), result.list());
    int disclosed = line.trial.border.disclosed(result.run().getQuestion().getRun());
    assertTrue(disclosed <= 6 * 5 / 4, disclosed + " records left for a top 6");
    line.world.network.heal();
    assertEquals(Line.LEADERS, line.list());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunWaitsForTheOnlyCopyOfAnAcknowledgedRecord(boolean oldDisk) {
    Line line = new Line(5, LADDER);
    Host a = line.bank().hosts.get(0);
    Host b = line.bank().hosts.get(1);
    Host c = line.bank().hosts.get(2);
    Host.Backup before = b.backup();
    c.kill();
    line.perform(line::loadOutlier);
    a.process().pause();
    line.bank().harmed = true;
    if (oldDisk) {
      b.rollBack(before);
    } else {
      b.wipe();
    }
    b.start();
    c.start();
    RunRecord run = line.start(Analyst.LONG_DEADLINE);
    line.sim.runFor(ofSeconds(90));
    assertNull(line.trial.referee.ended(run.getQuestion().getRun()));
    a.process().resume();
    assertTrue(line.list(run).startsWith("101:46225"));
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC"})
  void aRunEndsAndSaysWhyIfAPieceHasNoSoundCopy(Question.Method method) {
    Line line = new Line(5, method);
    line.sim.runFor(Duration.ofMinutes(2));
    List<Host> hosts = line.bank().hosts;
    String file = hosts.getFirst().disk.names().getFirst();
    var sound = hosts.getFirst().disk.image();
    hosts.forEach(Host::cutPower);
    hosts.forEach(host -> host.disk.flipBit(file));
    hosts.forEach(Host::start);
    line.sim.runFor(ofSeconds(30));
    RunRecord run = line.start(Analyst.LONG_DEADLINE);
    RunRecord ended = line.obtain(() -> line.trial.analyst.client().await(run, _ -> {})).run();
    assertEquals(RunRecord.Status.INCOMPLETE, ended.getStatus());
    assertTrue(ended.getReason().startsWith("bank-1 has no sound copy"), ended.getReason());

    hosts.getFirst().cutPower();
    hosts.getFirst().disk.restore(sound);
    hosts.getFirst().start();
    assertEquals(Line.LEADERS, line.list());
  }

  @Test
  void aDeletedRecordStaysDeletedWhenACopyThatMissedItServes() {
    Line line = new Line(6, LADDER);
    for (Host late : line.bank().hosts) {
      late.kill();
      line.perform(line::deleteFirst);
      late.start();
      assertTrue(line.list().startsWith("1:1275 100:1275 2:1226 99:1226"));
    }
  }

  @Test
  void aRecordSurvivesAPowerLossAndAFlippedBitAndTheCopyIsRepaired() {
    Line line = new Line(7, LADDER);
    Host damaged = line.bank().hosts.getFirst();
    line.loader().onAcknowledgement = () -> line.bank().hosts.forEach(Host::cutPower);
    line.perform(line::loadOutlier);
    damaged.disk.names().forEach(damaged.disk::flipBit);
    line.bank().hosts.forEach(Host::start);
    assertTrue(line.list().startsWith("101:46225"));
    line.trial.checkRecovered(line.trial.checkRunEnds());
    assertTrue(damaged.disk.names().stream().noneMatch(damaged.disk::damaged));
  }
}
