package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.sim.World.Site;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Second copies of a bank, each arranged on purpose. All of the simulation's rules apply. */
class FenceTest {
  private final Line line = new Line(1, Question.Method.LADDER);
  private final Disasters disasters = new Disasters(line.trial, line.bank());

  private void loadUnseenAndLink(Site copy) {
    for (Host host : copy.hosts) {
      line.world.coordinators.forEach(other -> line.world.network.cut(host.name, other.name));
    }
    assertTrue(disasters.acknowledgesALoad(Disasters.started(copy)));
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
  void aDrillStaysOutWhileTheLiveBankIsDown() {
    disasters.awaitTurnedAway(disasters.drill(disasters.takeImage()));
    line.bank().hosts.forEach(Host::kill);
    line.sim.runFor(Duration.ofMinutes(5));
    Disasters.started(line.bank());
    assertEquals(Line.LEADERS, line.list());
  }
}
