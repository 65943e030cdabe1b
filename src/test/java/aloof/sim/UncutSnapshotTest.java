package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Question;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UncutSnapshotTest {
  /** The positions of an uncut snapshot are only in the leader's memory, so the next asks again. */
  @Test
  void runsGoOnAfterARestoreHasDroppedAPinThatANewLeaderAsksFor() {
    Line line = new Line(1, Question.Method.LADDER);
    Disasters disasters = new Disasters(line.trial, line.bank());
    SiteImage image = disasters.takeImage();
    // The emptied machines link, and pin the snapshot once their loss is accepted.
    disasters.putBack(SiteImage.EMPTY, false);
    line.sim.runFor(Duration.ofMinutes(1));
    line.perform(line.trial.analyst.membership::acceptLosses);
    line.sim.runFor(Duration.ofMinutes(1));
    Runnable mend = disasters.cutOff(line.world.sites.getLast());
    var operator = line.trial.analyst.client();
    var cut = line.trial.fork(() -> operator.snapshot(operator.newKey(), Duration.ofHours(1)));
    line.sim.runFor(Duration.ofSeconds(10));
    disasters.restoreEmptied(image);
    line.killCoordinator();
    line.sim.runFor(Duration.ofSeconds(30));
    mend.run();
    line.trial.finish("the cut", List.of(cut));
    assertEquals(Line.LEADERS, line.list());
  }
}
