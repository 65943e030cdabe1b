package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.Gateway;
import aloof.proto.LoadReceipt;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.TakeOver;
import aloof.sim.World.Site;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Second copies of a bank, each arranged on purpose. All of the simulation's rules apply. */
class FenceTest {
  private final Line line = new Line(1, Question.Method.LADDER);
  private final Disasters disasters = new Disasters(line.trial, line.bank());
  private final CopyKeeper keeper = new CopyKeeper(line.trial, line.bank(), disasters);

  private void assertUnconfirmed(Site copy, LoadReceipt stored, boolean beforeJoining) {
    String said = disasters.confirm(copy, stored, beforeJoining);
    assertTrue(said.startsWith("Stored at position") && said.contains("not confirmed"), said);
  }

  private LoadReceipt storeOutlier() {
    line.perform(line::loadOutlier);
    return line.obtain(line.loader()::newestReceipt);
  }

  private void loadUnseenAndLink(Site copy) {
    disasters.cutOff(copy);
    assertUnconfirmed(copy, disasters.storeALoad(Disasters.started(copy)).orElseThrow(), false);
    line.world.network.heal();
    disasters.awaitTurnedAway(copy);
    // Its first hello was on its way before the load.
    line.sim.runFor(Duration.ofSeconds(2));
    line.trial.referee.books(line.bank()).missLoad();
  }

  private void assertRunsWaitUntilTheLossIsAccepted() {
    RunRecord stopped = line.await(line.start(Analyst.LONG_DEADLINE)).run();
    assertEquals(List.of("bank-1"), stopped.getWaitingForList());
    line.perform(line.trial.analyst.membership::acceptLosses);
    line.sim.runFor(Duration.ofMinutes(1));
    assertEquals(Line.LEADERS, line.list());
  }

  @Test
  void aLoadThatOldMachinesTookOutOfSightStopsRunsOnce() {
    SiteImage image = disasters.takeImage();
    disasters.restore(image);
    loadUnseenAndLink(disasters.copyOf(image, "old machines returned"));
    assertRunsWaitUntilTheLossIsAccepted();
  }

  @Test
  void soDoesOneThatACopyOfTheLiveFoldersTook() {
    loadUnseenAndLink(disasters.copyOf(disasters.takeImage(), "bank cloned"));
    assertRunsWaitUntilTheLossIsAccepted();
  }

  @Test
  void oldMachinesStayOutWhileTheRestoredBankIsDown() {
    SiteImage image = disasters.takeImage();
    disasters.restore(image);
    line.perform(line::loadOutlier);
    line.bank().hosts.forEach(Host::kill);
    line.sim.runFor(Duration.ofMinutes(1));
    disasters.awaitTurnedAway(Disasters.started(disasters.copyOf(image, "old machines returned")));
    Disasters.started(line.bank());
    assertTrue(line.list().startsWith("101:46225"));
  }

  @Test
  void aLoadIsConfirmedOnlyOnceTheLedgerHasItsMark() {
    SiteImage before = disasters.takeImage();
    disasters.cutOff(line.bank());
    LoadReceipt stored = storeOutlier();
    assertUnconfirmed(line.bank(), stored, false);
    assertUnconfirmed(line.bank(), stored, true);

    line.world.network.heal();
    assertEquals("", disasters.confirm(line.bank(), stored, false));
    // The bank is lost in the very moment of its acknowledgement.
    disasters.restore(before);
    assertUnconfirmed(line.bank(), stored, false);
    assertRunsWaitUntilTheLossIsAccepted();
  }

  @Test
  void alsoForALoaderThatCannotReachTheLeadingGateway() {
    LoadReceipt stored = storeOutlier();
    line.world.network.cut(line.bank().clientName(), line.bank().group.leader().orElseThrow());
    assertEquals("", disasters.confirm(line.bank(), stored, false));
    disasters.cutOff(line.bank());
    line.sim.runFor(Duration.ofSeconds(30));
    String said = disasters.confirm(line.bank(), stored, false);
    assertTrue(said.contains("can reach no coordinator"), said);
  }

  @Test
  void aDrillThatIsRestoredWhileTheLiveBankIsAwayWaits() {
    SiteImage image = disasters.takeImage();
    Site drill = Disasters.started(disasters.copyOf(SiteImage.EMPTY, "drill"));
    disasters.awaitTurnedAway(drill);
    disasters.cutOff(line.bank());
    line.sim.runFor(Duration.ofMinutes(1));
    disasters.restoreOn(drill, image);
    disasters.awaitTurnedAway(drill);
    line.world.network.heal();
    assertEquals(Line.LEADERS, line.list());
  }

  @Test
  void aCopyOfTheFoldersDoesNotTakeTheLinkOfASlowGateway() {
    Site copy = disasters.copyOf(disasters.takeImage(), "bank cloned");
    Host slow = line.world.host(line.bank().group.leader().orElseThrow());
    // The copy gets the higher Raft term.
    disasters.cutOff(copy);
    Disasters.started(copy);
    line.sim.runFor(Duration.ofSeconds(10));
    for (int starts = 0; starts < 3; starts++) {
      copy.hosts.forEach(Host::kill);
      Disasters.started(copy);
      line.sim.runFor(Duration.ofSeconds(10));
    }
    line.world.network.heal();
    for (int stalls = 0; stalls < 20; stalls++) {
      slow.process().pause();
      line.sim.runFor(Duration.ofMillis(900));
      slow.process().resume();
      line.sim.runFor(Duration.ofMillis(10));
    }
    disasters.awaitTurnedAway(copy);
    assertEquals("", disasters.confirm(line.bank(), storeOutlier(), false));
  }

  @Test
  void norThatOfOneThatIsSlowToCatchUp() {
    Site copy = disasters.copyOf(disasters.takeImage(), "bank cloned");
    line.bank().group.delayReads(Duration.ofSeconds(4));
    disasters.awaitTurnedAway(Disasters.started(copy));
    line.bank().group.delayReads(Duration.ZERO);
    assertEquals("", disasters.confirm(line.bank(), storeOutlier(), false));
  }

  @Test
  void norThatOfOneWhoseLinkIsOnlyQuiet() {
    Site copy = disasters.copyOf(disasters.takeImage(), "bank cloned");
    Runnable connectCopy = line.world.network.cut(copy.hosts, line.world.coordinators);
    Disasters.started(copy);
    line.sim.runFor(Duration.ofSeconds(10));
    disasters.cutOff(line.bank());
    line.sim.runFor(Duration.ofMillis(1600));
    connectCopy.run();
    line.sim.runFor(Duration.ofMillis(1900));
    line.world.network.heal();
    disasters.awaitTurnedAway(copy);
    assertEquals("", disasters.confirm(line.bank(), storeOutlier(), false));
  }

  @Test
  void norAfterAFailoverOfItsOwnOutOfTheSameTerm() {
    Site copy = disasters.copyOf(disasters.takeImage(), "bank cloned");
    Runnable connectCopy = line.world.network.cut(copy.hosts, line.world.coordinators);
    Disasters.started(copy);
    line.sim.runFor(Duration.ofSeconds(10));
    String first = copy.group.leader().orElseThrow();
    copy.hosts.stream().filter(host -> host.name.equals(first)).forEach(Host::kill);
    line.sim.runFor(Duration.ofSeconds(10));
    Disasters.started(copy);
    line.sim.runFor(Duration.ofSeconds(10));
    disasters.cutOff(line.bank());
    line.sim.runFor(Duration.ofMillis(1600));
    connectCopy.run();
    line.sim.runFor(Duration.ofMillis(1900));
    line.world.network.heal();
    disasters.awaitTurnedAway(copy);
    assertEquals("", disasters.confirm(line.bank(), storeOutlier(), false));
  }

  @Test
  void aPausedGatewaysSuccessorIsLinkedOnceItIsElectedAndTheOldLinkIsQuiet() {
    for (int pauses = 0; pauses < 10; pauses++) {
      line.sim.runFor(Duration.ofSeconds(20));
      String old = line.bank().group.leader().orElseThrow();
      var others = Maps.filterKeys(line.bank().gateways, name -> !name.equals(old)).values();
      line.world.host(old).process().pause();
      line.sim.runFor(Duration.ofMillis(1500));
      while (others.stream().noneMatch(Gateway::active)) {
        line.sim.runFor(Duration.ofMillis(50));
      }
      line.sim.runFor(Duration.ofMillis(700));
      assertTrue(others.stream().anyMatch(Gateway::linked));
      line.world.host(old).process().resume();
    }
    assertEquals(Line.LEADERS, line.list());
  }

  @Test
  void aDrillStaysOutWhileTheLiveBankIsDown() {
    disasters.awaitTurnedAway(disasters.drill(disasters.takeImage()));
    line.bank().hosts.forEach(Host::kill);
    line.sim.runFor(Duration.ofMinutes(5));
    Disasters.started(line.bank());
    assertEquals(Line.LEADERS, line.list());
  }

  @Test
  void aTakeOverEndsOnlyOnceTheCopyAnswers() {
    Site copy = line.bank();
    disasters.restore(
        disasters.takeImage(),
        () -> {
          copy.group.delayReads(Duration.ofSeconds(1));
          line.trial.analyst.client().takeOver(TakeOver.newBuilder().setBank(copy.name).build());
          line.sim.check(
              copy.gateways.values().stream().anyMatch(gateway -> gateway.closed().isEmpty()),
              "The copy would still refuse a load");
        });
  }

  @Test
  void aRestoredDrillOfABankThatHasYetToLinkWaits() {
    Trial joining = new Trial(new Simulation(1), line.world.plan);
    Site bank = joining.world.sites.getFirst();
    Disasters early = new Disasters(joining, bank);
    early.cutOff(bank);
    SiteImage image = early.takeImage();
    Site drill = early.copyOf(SiteImage.EMPTY, "drill");
    early.cutOff(drill);
    Disasters.started(drill);
    joining.sim.runFor(Duration.ofSeconds(10));
    early.restoreOn(drill, image);
    bank.hosts.forEach(Host::kill);
    joining.world.network.heal();
    early.awaitTurnedAway(drill);
  }

  @Test
  void aLoadIsMissedIfBothItsBankAndTheLedgerGoBack() {
    SiteImage image = disasters.takeImage();
    SimRaft.Saved backup = line.world.ledger.backUp();
    assertEquals("", disasters.confirm(line.bank(), storeOutlier(), false));
    image.putBack(line.bank(), line.bank().hosts, line.trial.referee.books(line.bank()));
    line.world.ledger.restore(backup);
    line.sim.runFor(Duration.ofSeconds(10));
    Disasters.started(line.bank());
    line.sim.runFor(Duration.ofMinutes(1));
    assertTrue(
        line.obtain(line.trial.analyst.client()::overview).getStatus().containsBehind("bank-1"),
        "The loss is unnoticed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsLastReceiptTellsThatFromAMereRestart(boolean putBack) {
    SiteImage image = disasters.takeImage();
    SimRaft.Saved backup = line.world.ledger.backUp();
    LoadReceipt last = storeOutlier();
    assertEquals("", disasters.confirm(line.bank(), last, false));
    line.bank().hosts.forEach(Host::kill);
    if (putBack) {
      image.putBack(line.bank(), line.bank().hosts, line.trial.referee.books(line.bank()));
    }
    line.world.ledger.restore(backup);
    line.sim.runFor(Duration.ofSeconds(10));
    // Neither a link to the restored ledger nor another restart ends the doubt.
    for (int starts = 0; starts < 2; starts++) {
      line.bank().hosts.forEach(Host::kill);
      Disasters.started(line.bank());
      line.sim.runFor(Duration.ofMinutes(1));
      assertTrue(whyBehind().contains("aloof confirm"), whyBehind());
    }

    LoadReceipt later = storeOutlier();
    assertTrue(keeper.vouch(later).contains("after the gateways' restart"));
    assertEquals(putBack, keeper.vouch(last).contains("has lost data"));
    assertEquals(!putBack, whyBehind().isEmpty());
    if (!putBack) {
      assertTrue(line.list().startsWith("101:46225"));
    }
  }

  private String whyBehind() {
    return line.obtain(line.trial.analyst.client()::overview)
        .getStatus()
        .getBehindOrDefault("bank-1", "");
  }

  @Test
  void aCopyThatLacksTheLastLoadDoesNotTakeOver() {
    keeper.relocateTooEarly();
    assertEquals("", disasters.confirm(line.bank(), storeOutlier(), false));
    assertEquals("", whyBehind());
  }

  @Test
  void aRelocatedBankGivesTheSameList() {
    keeper.relocate();
    assertEquals(Line.LEADERS, line.list());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void copiesAreMadeAndNamedInAnyOrder(long seed) {
    Line other = new Line(seed, Question.Method.LADDER);
    Disasters copies = new Disasters(other.trial, other.bank());
    new CopyKeeper(other.trial, other.bank(), copies).actInRandomOrder(8);
    assertTrue(other.await(other.start(Analyst.LONG_DEADLINE)).committed());
    copies.checkAndStopCopies();
  }

  @Test
  void aBankThatLostNothingGoesOnAtARestoredLedger() {
    SimRaft.Saved backup = line.world.ledger.backUp();
    assertEquals("", disasters.confirm(line.bank(), storeOutlier(), false));
    line.world.ledger.restore(backup);
    line.sim.runFor(Duration.ofMinutes(1));
    assertTrue(line.list().startsWith("101:46225"));
  }

  @Test
  void aBankThatWasToldOfItsLossStaysBehindAtARestoredLedger() {
    SiteImage image = disasters.takeImage();
    SimRaft.Saved backup = line.world.ledger.backUp();
    assertEquals("", disasters.confirm(line.bank(), storeOutlier(), false));
    assertTheLossOutlastsTwoRestores(line.trial, image, backup);
  }

  @Test
  void soDoEmptiedMachinesIfTheBackupIsFromBeforeTheBanksFirstLink() {
    Trial joining = new Trial(new Simulation(1), line.world.plan);
    Site bank = joining.world.sites.getFirst();
    Disasters early = new Disasters(joining, bank);
    early.cutOff(bank);
    joining.sim.runFor(Duration.ofSeconds(30));
    SimRaft.Saved backup = joining.world.ledger.backUp();
    joining.world.network.heal();
    joining.sim.runFor(Duration.ofSeconds(30));
    Loader loader = joining.loaders.getFirst();
    Change load = loader.change(false, List.of(Line.row(0, 0)));
    joining.finish("the load", List.of(joining.fork(() -> loader.store(load))));
    assertTheLossOutlastsTwoRestores(joining, SiteImage.EMPTY, backup);
  }

  private static void assertTheLossOutlastsTwoRestores(
      Trial trial, SiteImage image, SimRaft.Saved backup) {
    Site bank = trial.world.sites.getFirst();
    image.putBack(bank, bank.hosts, trial.referee.books(bank));
    Disasters.started(bank);
    trial.sim.runFor(Duration.ofMinutes(1));
    for (int restores = 0; restores < 2; restores++) {
      trial.world.ledger.restore(backup);
      trial.sim.runFor(Duration.ofMinutes(1));
      assertTrue(
          trial.analyst.client().overview().getStatus().containsBehind(bank.name),
          "The loss is forgotten");
    }
  }

  @Test
  void machinesWhoseRestoreHasBegunPinNoSnapshot() {
    Trial joining = new Trial(new Simulation(1), line.world.plan);
    Site bank = joining.world.sites.getFirst();
    SimProcess process = joining.sim.process(bank.clientName());
    joining.sim.runFor(Duration.ofSeconds(30));
    var begun = process.fork("restore", () -> bank.copier(process).beginRestore(4));
    joining.finish("the restore's start", List.of(begun));
    var operator = joining.analyst.client();
    SnapshotRecord cut = operator.snapshot(operator.newKey(), Duration.ofMinutes(1));
    assertEquals(List.of(bank.name), cut.getWaitingForList());
  }

  @Test
  void anEmptyDrillDoesNotSpeakForABankThatHasYetToLink() {
    Trial joining = new Trial(new Simulation(1), line.world.plan);
    Site bank = joining.world.sites.getFirst();
    Disasters early = new Disasters(joining, bank);
    early.cutOff(bank);
    Disasters.started(new CopyKeeper(joining, bank, early).newCopy(SiteImage.EMPTY, "drill"));
    // One of the simulation's rules is that no second copy reports.
    assertDoesNotThrow(() -> joining.sim.runFor(Duration.ofMinutes(1)));
  }

  @Test
  void aPinThatARestoreHasDroppedShowsOnceItsSnapshotIsCut() {
    SiteImage image = disasters.takeImage();
    Runnable mend = disasters.cutOff(line.world.sites.getLast());
    var operator = line.trial.analyst.client();
    var cut = line.trial.fork(() -> operator.snapshot(operator.newKey(), Duration.ofHours(1)));
    line.sim.runFor(Duration.ofSeconds(10));
    disasters.restore(image);
    mend.run();
    line.trial.finish("the cut", List.of(cut));
    line.sim.runFor(Duration.ofSeconds(5));
    assertEquals(
        List.of("bank-1"), line.obtain(() -> operator.snapshots(1)).getFirst().getLackedByList());
  }
}
