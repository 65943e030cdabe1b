package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.Gateway;
import aloof.model.Pseudonyms;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.AdmitBank;
import aloof.proto.ChangeSettings;
import aloof.proto.FromBank;
import aloof.proto.LoadReceipt;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.sim.World.Site;
import aloof.testing.KnownBug;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The runbook "Restoring the ledger", when a bank has gone back too. */
class RestoredLedgerTest {
  private final Line line = new Line(1, Question.Method.LADDER);
  private final Site bank = line.bank();
  private final Disasters disasters = new Disasters(line.trial, bank);
  private final CopyKeeper keeper = new CopyKeeper(line.trial, bank, disasters);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aLoadFromAfterThePutBackVouchesForNothing(boolean restartsAgain, boolean unnoted) {
    SiteImage image = disasters.takeImage();
    SimRaft.Saved backup = line.world.ledger.backUp();
    LoadReceipt lost = storeOutlier();
    assertEquals("", disasters.confirm(bank, lost, false));
    if (unnoted) {
      bank.group.hideRestarts();
    }
    putBackUnseen(image);
    LoadReceipt later = storeOutlier();
    if (restartsAgain) {
      bank.hosts.forEach(Host::kill);
      Disasters.started(bank);
    }
    restore(backup);

    assertEquals("", disasters.confirm(bank, later, false));
    assertTrue(keeper.vouch(later).contains("shows nothing"));
    assertTrue(keeper.vouch(lost).contains("has lost data"));
    assertTrue(isBehind());
  }

  @Test
  void whatStepThreeRepeatsAcceptsNoNewLoss() throws IOException {
    SimRaft.Saved backup = line.world.ledger.backUp();
    acceptLoss();
    SiteImage image = disasters.takeImage();
    assertEquals("", disasters.confirm(bank, storeOutlier(), false));
    putBackUnseen(image);
    restore(backup);
    if (repeatedInStepThree().contains("accept-loss")) {
      acceptLoss();
    }

    assertTrue(isBehind(), "Step 4 shows no loss");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBankThatHasMetTheEmptiedCoordinatorsIsBehindAfterTheirRestore(boolean resumedFirst) {
    var _ = disasters.takeImage();
    SimRaft.Saved backup = line.world.ledger.backUp();
    new LostHub(line.trial, disasters).emptyCoordinators();
    disasters.putBack(SiteImage.EMPTY, false);
    assertEquals("", disasters.confirm(bank, storeOutlier(), false));
    line.sim.runFor(Duration.ofSeconds(10));
    line.trial.referee.disregard(line.world.histories.get(line.world.coordinators.getFirst().name));

    disasters.cutOff(bank);
    line.world.ledger.restore(backup);
    line.sim.runFor(Duration.ofSeconds(10));
    if (resumedFirst) {
      change(ChangeSettings.newBuilder().setResume(true));
    }
    line.world.network.heal();
    line.sim.runFor(Duration.ofMinutes(1));
    assertTrue(isBehind());
    acceptLoss();
    assertTrue(line.list().startsWith("101:"));
  }

  private static String repeatedInStepThree() throws IOException {
    String step =
        Files.readAllLines(Path.of("docs/backup.md")).stream()
            .dropWhile(text -> !text.equals("## Restoring the ledger"))
            .filter(text -> text.startsWith("3. Repeat "))
            .findFirst()
            .orElseThrow();
    return step.substring(0, step.indexOf("since the backup"));
  }

  private LoadReceipt storeOutlier() {
    line.perform(line::loadOutlier);
    return line.obtain(line.loader()::newestReceipt);
  }

  private void putBackUnseen(SiteImage image) {
    disasters.cutOff(bank);
    image.putBack(bank, bank.hosts, line.trial.referee.books(bank));
    Disasters.started(bank);
    line.sim.runFor(Duration.ofSeconds(10));
  }

  private void restore(SimRaft.Saved backup) {
    line.world.ledger.restore(backup);
    line.sim.runFor(Duration.ofSeconds(10));
    line.world.network.heal();
    line.sim.runFor(Duration.ofMinutes(1));
  }

  private void acceptLoss() {
    change(ChangeSettings.newBuilder().setAcceptLoss(bank.name));
  }

  private void change(ChangeSettings.Builder word) {
    line.perform(() -> line.trial.analyst.membership.commit(word));
  }

  private boolean isBehind() {
    return line.obtain(line.trial.analyst.client()::overview).getStatus().containsBehind(bank.name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBankKeepsASnapshotThatTheBackupLacksUntilItIsRetired(boolean byRetention) {
    line.list();
    SimRaft.Saved backup = line.world.ledger.backUp();
    Schema later = Schema.numbered(39, false);
    line.perform(() -> new SchemaChanges(line.world, line.trial.analyst).putInForce(later));
    line.sim.runFor(Duration.ofMinutes(1));
    long forgotten = snapshotOfAList();
    new LostHub(line.trial, disasters).loseAndRestore(backup);
    change(ChangeSettings.newBuilder().setResume(true));
    bank.hosts.forEach(Host::kill);
    Disasters.started(bank);
    line.sim.runFor(Duration.ofMinutes(1));

    assertExplains(forgotten);
    bank.gateways.values().forEach(each -> assertEquals(later, each.schemas().of(forgotten)));

    SnapshotRecord listed = line.obtain(() -> line.trial.analyst.client().snapshots(1)).getFirst();
    assertEquals(forgotten, listed.getVersion());
    assertEquals(SnapshotRecord.State.READY, listed.getState());
    if (byRetention) {
      change(ChangeSettings.newBuilder().setRetentionMillis(1000));
    } else {
      line.perform(() -> line.trial.analyst.client().retire(forgotten));
    }
    line.sim.runFor(Duration.ofSeconds(10));
    bank.gateways.values().forEach(each -> assertTrue(each.history().isGone(forgotten)));
  }

  @Test
  void aBankThatHasReturnedSinceTheBackupKeepsItsSnapshots() {
    var admit = ChangeSettings.newBuilder().setAdmit(AdmitBank.newBuilder().setName(bank.name));
    change(ChangeSettings.newBuilder().setRemove(bank.name));
    line.sim.runFor(Duration.ofSeconds(10));
    SimRaft.Saved backup = line.world.ledger.backUp();
    change(admit.clone());
    line.sim.runFor(Duration.ofMinutes(1));
    long snapshot = snapshotOfAList();
    new LostHub(line.trial, disasters).loseAndRestore(backup);
    change(admit.clone());
    change(ChangeSettings.newBuilder().setResume(true));
    line.sim.runFor(Duration.ofMinutes(1));

    assertExplains(snapshot);
  }

  @Test
  void alsoIfTheCoordinatorsFoldersAreFromBeforeItsReturn() {
    change(ChangeSettings.newBuilder().setRemove(bank.name));
    line.sim.runFor(Duration.ofSeconds(10));
    Runnable putBack = line.world.ledger.copyFolders();
    change(ChangeSettings.newBuilder().setAdmit(AdmitBank.newBuilder().setName(bank.name)));
    line.sim.runFor(Duration.ofMinutes(1));
    long snapshot = snapshotOfAList();
    SimRaft.Saved backup = line.world.ledger.backUp();
    // Their later history would close the coordinators.
    List<Host> others =
        line.world.sites.stream()
            .filter(s -> !s.equals(bank))
            .flatMap(s -> s.hosts.stream())
            .toList();
    others.forEach(Host::kill);
    line.world.coordinators.forEach(Host::wipe);
    putBack.run();
    line.world.coordinators.forEach(Host::start);
    line.sim.runFor(Duration.ofMinutes(1));
    assertTrue(bank.gateways.values().stream().anyMatch(Gateway::hasLeft));
    others.forEach(Host::start);
    new LostHub(line.trial, disasters).loseAndRestore(backup);
    change(ChangeSettings.newBuilder().setResume(true));
    line.sim.runFor(Duration.ofMinutes(1));

    assertExplains(snapshot);
  }

  private void assertExplains(long snapshot) {
    var question = Question.newBuilder().setSnapshot(snapshot).setNeighbors(5).build();
    Optional<Integer> explained =
        line.obtain(
            () ->
                line.trial.analyst.atAGateway(
                    bank, gateway -> gateway.explain(question, List.of(RecordId.of(0))).size()));
    assertEquals(Optional.of(1), explained);
  }

  private long snapshotOfAList() {
    RunRecord run = line.start(Analyst.LONG_DEADLINE);
    line.list(run);
    return run.getQuestion().getSnapshot();
  }

  @Test
  void aSnapshotOfTheEmptiedCoordinatorsLocksNoBankOut() {
    meetEmptiedCoordinators(
        () -> line.trial.analyst.client().snapshot("meanwhile", Duration.ofMinutes(1)));
  }

  @Test
  @KnownBug("run-at-emptied-hub-locks-bank-out")
  void aRunOfTheEmptiedCoordinatorsLocksNoBankOut() {
    var question = Question.newBuilder().setTop(1).setNeighbors(1).build();
    meetEmptiedCoordinators(() -> line.trial.analyst.client().run(question, Duration.ofMinutes(1)));
  }

  private void meetEmptiedCoordinators(Runnable meanwhile) {
    var _ = disasters.takeImage();
    SimRaft.Saved backup = line.world.ledger.backUp();
    var hub = new LostHub(line.trial, disasters);
    hub.emptyCoordinators();
    disasters.putBack(SiteImage.EMPTY, false);
    assertEquals("", disasters.confirm(bank, storeOutlier(), false));
    line.world.sites.stream()
        .skip(1)
        .forEach(other -> change(ChangeSettings.newBuilder().setRemove(other.name)));
    // The books know of the loss, which these coordinators don't.
    acceptLoss();
    line.perform(meanwhile);
    line.sim.runFor(Duration.ofSeconds(10));
    line.trial.referee.disregard(line.world.histories.get(line.world.coordinators.getFirst().name));

    hub.loseAndRestore(backup);
    assertTrue(isBehind());
    acceptLoss();
    assertTrue(line.list().startsWith("101:"));
  }

  @Test
  void aRunThatTheRestoreForgetsCanBeAskedAgain() {
    SimRaft.Saved backup = line.world.ledger.backUp();
    disasters.cutOff(bank);
    RunRecord run = line.start(Analyst.LONG_DEADLINE);
    new LostHub(line.trial, disasters).loseAndRestore(backup);
    Unavailable lost =
        line.obtain(
            () ->
                assertThrows(
                    Unavailable.class, () -> line.trial.analyst.client().await(run, _ -> {})));
    assertTrue(lost.getMessage().contains("Ask again"), lost::getMessage);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyOfEmptiedMachinesIsLaterThanTheBanksLists(boolean rebuiltWithoutIt) {
    snapshotOfAList();
    long listed = line.trial.referee.books(bank).position();
    SimRaft.Saved backup = line.world.ledger.backUp();
    var hub = new LostHub(line.trial, disasters);
    hub.emptyCoordinators();
    if (rebuiltWithoutIt) {
      change(ChangeSettings.newBuilder().setRemove(bank.name));
    }
    disasters.putBack(SiteImage.EMPTY, false);
    line.sim.runFor(Duration.ofSeconds(30));
    ByteString key = ByteString.copyFrom(new byte[Pseudonyms.KEY_BYTES]);
    line.perform(() -> bank.client(line.trial.driver).usePseudonyms(key));
    line.trial.referee.disregard(line.world.histories.get(line.world.coordinators.getFirst().name));

    if (rebuiltWithoutIt) {
      hub.rebuild(Duration.ZERO);
      change(ChangeSettings.newBuilder().setAdmit(AdmitBank.newBuilder().setName(bank.name)));
    } else {
      hub.loseAndRestore(backup);
    }
    line.sim.runFor(Duration.ofMinutes(1));
    assertTrue(isBehind());
    bank.gateways
        .values()
        .forEach(each -> assertTrue(each.schema().pseudonyms().cameAfter(listed)));
  }

  @Test
  void aRestoredLedgerCallsNoBankLinkedBeforeItHasJudgedIt() {
    var _ = disasters.takeImage();
    SimRaft.Saved backup = line.world.ledger.backUp();
    line.world.taps.add(
        new World.Tap() {
          @Override
          public void arriving(Site site, FromBank message, Consumer<FromBank> coordinator) {
            if (!site.equals(bank) || !message.hasReport()) {
              coordinator.accept(message);
            }
          }
        });
    restore(backup);
    assertEquals(
        List.of(bank.name),
        line.obtain(line.trial.analyst.client()::overview).getUnreachableList());
  }
}
