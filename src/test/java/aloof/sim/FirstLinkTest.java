package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.sim.World.Site;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Empty machines with a bank's very configs reach the ledger before the bank ever has. */
class FirstLinkTest {
  static void cutOffTheFirstBank(Trial trial) {
    Site bank = trial.world.sites.getFirst();
    new Disasters(trial, bank).cutOff(bank);
  }

  @Test
  void noListCommitsUntilTheBankTakesTheirPlace() {
    Line line = new Line(1, Question.Method.LADDER, FirstLinkTest::cutOffTheFirstBank);
    Disasters disasters = new Disasters(line.trial, line.bank());
    Site empty = disasters.copyOf(SiteImage.EMPTY, "drill");
    empty.mayLink = true;
    Disasters.started(empty);
    line.sim.runFor(Duration.ofMinutes(1));

    RunRecord started = line.start(Duration.ofMinutes(1));
    RunRecord ended = line.obtain(() -> line.trial.analyst.client().await(started, _ -> {})).run();
    assertEquals(RunRecord.Status.INCOMPLETE, ended.getStatus());
    assertEquals(List.of("bank-1"), ended.getWaitingForList());

    line.world.network.heal();
    line.sim.runFor(Duration.ofMinutes(1));
    assertEquals(Line.LEADERS, line.list());
    disasters.awaitTurnedAway(empty);
  }
}
