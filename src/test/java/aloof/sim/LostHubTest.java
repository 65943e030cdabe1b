package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.Strangers;
import aloof.gateway.TokenGate;
import aloof.model.Unavailable;
import aloof.proto.CopyQuery;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.TokenResumption;
import aloof.sim.World.Site;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds of the ledger, each arranged on purpose. All of the simulation's rules apply. */
class LostHubTest {
  private final Line line = new Line(1, Question.Method.LADDER);
  private final Disasters disasters = new Disasters(line.trial, line.bank());
  private final LostHub hub = new LostHub(line.trial, disasters);

  @Test
  void aBankThatWasOnceRestoredStaysTheLiveCopy() {
    disasters.restore(disasters.takeImage());
    assertEquals(Line.LEADERS, line.list());
    hub.emptyCoordinators();
    hub.rebuild(Duration.ZERO);
    line.sim.runFor(Duration.ofSeconds(30));
    assertEquals(Line.LEADERS, line.list());
  }

  @Test
  void oldMachinesThatReturnMeanwhileAreNotTakenForTheirBank() {
    Site old = disasters.copyOf(disasters.takeImage(), "old machines returned");
    new CopyKeeper(line.trial, line.bank(), disasters).relocate();
    RunRecord run = listThatOnlyTheFirstBankGets();
    Disasters.started(old);
    line.sim.runFor(Duration.ofSeconds(10));

    // Both dial every three seconds, and this makes the old ones the first.
    line.bank().hosts.forEach(host -> host.process().pause());
    hub.rebuild(Duration.ofMillis(3300));
    var _ = hub.resume(true);
    assertEquals(Line.LEADERS, line.list(run));
  }

  @Test
  void aDeposedGatewaysCopyIsNotTakenForItsBanks() {
    assertEquals(Line.LEADERS, line.list());
    Host deposed = depose();

    RunRecord run = listThatOnlyTheFirstBankGets();
    line.world.network.cut(peersOf(deposed), line.world.coordinators);
    deposed.process().resume();

    hub.rebuild(Duration.ofSeconds(30));
    assertEquals(Line.LEADERS, line.list(run));
  }

  @Test
  void aDeposedGatewayThatDialsOnceDoesNotHideItsSuccessor() {
    assertEquals(Line.LEADERS, line.list());
    line.sim.runFor(Duration.ofSeconds(5));
    hub.emptyCoordinators();
    Host deposed = depose();
    line.sim.runFor(Duration.ofSeconds(10));
    assertTrue(isCopyRead());

    deposed.process().resume();
    line.sim.runFor(Duration.ofSeconds(5));
    deposed.kill();
    line.sim.runFor(Duration.ofSeconds(1));
    assertTrue(isCopyRead());
  }

  private boolean isCopyRead() {
    var query = CopyQuery.newBuilder().setBank(line.bank().name).build();
    return line.obtain(
            () ->
                line.trial.analyst.persist(
                    () ->
                        line.world.askCoordinators(line.trial.driver, Strangers.READ_COPY, query)))
        .hasPage();
  }

  /** Pauses the leading gateway, which won't hear of its successor. */
  private Host depose() {
    Host deposed = line.world.host(line.bank().group.leader().orElseThrow());
    deposed.process().pause();
    line.world.network.cut(peersOf(deposed), List.of(deposed));
    line.bank().group.keepDeposedLeaders();
    return deposed;
  }

  private List<Host> peersOf(Host member) {
    return line.bank().hosts.stream().filter(host -> host != member).toList();
  }

  @Test
  void replacedMachinesAloneFeedNoRebuild() {
    Site old = disasters.copyOf(disasters.takeImage(), "old machines returned");
    new CopyKeeper(line.trial, line.bank(), disasters).relocate();
    Runnable mend = disasters.cutOff(line.bank());
    hub.emptyCoordinators();
    Disasters.started(old);
    line.sim.runFor(Duration.ofSeconds(10));

    String said = line.obtain(() -> assertThrows(Unavailable.class, hub::readCopies).getMessage());
    assertTrue(said.contains("Only replaced machines of bank-1"), said);
    mend.run();
    line.sim.runFor(Duration.ofSeconds(30));
    hub.rebuild(Duration.ZERO);
    var _ = hub.resume(false);
  }

  /** The last member to start finds the others voting, and leaves it to them to note a restart. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBankThatWentBackIsInDoubtThoughNoMemberHasNotedItsRestart(boolean tokensResumed) {
    Site bank = line.bank();
    SiteImage image = disasters.takeImage();
    line.perform(line::loadOutlier);
    hub.emptyCoordinators();
    bank.group.hideRestarts();
    disasters.putBack(image, false);
    line.sim.runFor(Duration.ofSeconds(10));
    if (tokensResumed) {
      var _ =
          line.obtain(
              () ->
                  bank.askGateways(
                      line.trial.driver, TokenGate.VOUCH, TokenResumption.getDefaultInstance()));
    }
    hub.rebuild(Duration.ZERO);
    line.sim.runFor(Duration.ofSeconds(30));
    assertTrue(
        line.obtain(line.trial.analyst.client()::overview).getStatus().containsBehind(bank.name));
  }

  /** The hub is lost right after it. */
  private RunRecord listThatOnlyTheFirstBankGets() {
    RunRecord run = line.start(Analyst.LONG_DEADLINE);
    line.trial.expect(
        "the list", () -> line.trial.referee.ended(run.getQuestion().getRun()) != null);
    List<Site> others = line.world.sites.subList(1, 3);
    others.forEach(site -> site.hosts.forEach(Host::kill));
    line.sim.runFor(Duration.ofSeconds(5));
    hub.emptyCoordinators();
    others.forEach(Disasters::started);
    return run;
  }
}
