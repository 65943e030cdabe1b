package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.proto.Question;
import aloof.proto.TakeOver;
import aloof.sim.World.Site;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TakeOverTest {
  private final Line line = new Line(1, Question.Method.LADDER);
  private final Disasters disasters = new Disasters(line.trial, line.bank());

  @Test
  void anEmptyCloneDoesNotReplaceABankThatIsAway() {
    disasters.awaitTurnedAway(Disasters.started(disasters.copyOf(SiteImage.EMPTY, "drill")));
    disasters.cutOff(line.bank());
    line.sim.runFor(Duration.ofSeconds(30));

    TakeOver word = TakeOver.newBuilder().setBank(line.bank().name).build();
    String said =
        assertThrows(Refusal.class, () -> line.trial.analyst.client().takeOver(word)).getMessage();
    assertTrue(said.contains("--give-up"), said);
    line.world.network.heal();
    assertEquals(Line.LEADERS, line.list());
  }

  @Test
  void aDrillIsNotTakenForACopyThatHasOnlyJustBeenToldToWait() {
    SiteImage image = disasters.takeImage();
    waitingCopy(image);
    line.sim.runFor(Duration.ofSeconds(10));
    waitingCopy(image);
    assertOneMustBeNamed();
  }

  @Test
  void norForOneThatHasYetToDialANewLeader() {
    SiteImage image = disasters.takeImage();
    waitingCopy(image);
    Site later = waitingCopy(image);
    line.sim.runFor(Duration.ofSeconds(10));
    Runnable mend = disasters.cutOff(later);
    line.killCoordinator();
    line.trial.expect("a new leader", line.world.ledger::canCommit);
    line.sim.after(Duration.ofMillis(1500), mend);
    assertOneMustBeNamed();
  }

  @Test
  void aHelloFromBeforeARestoreDoesNotCountAsASecondCopy() {
    SiteImage image = disasters.takeImage();
    Site drill = Disasters.started(disasters.copyOf(SiteImage.EMPTY, "drill"));
    disasters.awaitTurnedAway(drill);
    line.world.ledger.delayReads(Duration.ofSeconds(4));
    line.sim.runFor(Duration.ofSeconds(1));
    line.world.ledger.delayReads(Duration.ZERO);
    disasters.restoreOn(drill, image);
    line.sim.runFor(Duration.ofSeconds(10));

    drill.mayLink = true;
    line.trial.analyst.client().takeOver(TakeOver.newBuilder().setBank(drill.name).build());
    disasters.awaitTurnedAway(line.bank());
  }

  @Test
  void aCopyWhoseRecordsStayedOnOtherMachinesDoesNotTakeOver() {
    Site moved =
        new CopyKeeper(line.trial, line.bank(), disasters).newCopy(disasters.takeImage(), "drill");
    Map<Host, Map<String, ByteString>> pieces = Maps.toMap(moved.hosts, host -> host.disk.image());
    moved.hosts.forEach(host -> host.disk.restore(Map.of()));
    disasters.awaitTurnedAway(Disasters.started(moved));

    TakeOver word = TakeOver.newBuilder().setBank(moved.name).build();
    String said =
        assertThrows(Refusal.class, () -> line.trial.analyst.client().takeOver(word)).getMessage();
    assertTrue(said.contains("on no running machine"), said);
    assertEquals(Line.LEADERS, line.list());

    Host late = moved.hosts.getLast();
    late.kill();
    late.disk.restore(pieces.get(late));
    late.start();
    line.sim.runFor(Duration.ofSeconds(20));
    moved.mayLink = true;
    line.trial.analyst.client().takeOver(word);
    disasters.awaitTurnedAway(line.bank());
  }

  @Test
  void norDoesOneOfABankWhoseLoadsTheLedgerHasNeverHeardOf() {
    Line early = new Line(1, Question.Method.LADDER, FirstLinkTest::cutOffTheFirstBank);
    Disasters its = new Disasters(early.trial, early.bank());
    Site moved = new CopyKeeper(early.trial, early.bank(), its).newCopy(its.takeImage(), "drill");
    moved.hosts.forEach(host -> host.disk.restore(Map.of()));
    its.awaitTurnedAway(Disasters.started(moved));

    TakeOver word = TakeOver.newBuilder().setBank(moved.name).build();
    String said =
        assertThrows(Refusal.class, () -> early.trial.analyst.client().takeOver(word)).getMessage();
    assertTrue(said.contains("on no running machine"), said);
  }

  @CanIgnoreReturnValue
  private Site waitingCopy(SiteImage image) {
    Site copy = new CopyKeeper(line.trial, line.bank(), disasters).newCopy(image, "drill");
    disasters.awaitTurnedAway(Disasters.started(copy));
    return copy;
  }

  private void assertOneMustBeNamed() {
    TakeOver word = TakeOver.newBuilder().setBank(line.bank().name).build();
    String said =
        assertThrows(Refusal.class, () -> line.trial.analyst.client().takeOver(word)).getMessage();
    assertTrue(said.startsWith("2 copies"), said);
  }
}
