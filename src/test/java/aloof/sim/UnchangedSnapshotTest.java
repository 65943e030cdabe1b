package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.RunRecord;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scores cut a snapshot only if the newest may lack something. */
class UnchangedSnapshotTest {
  private final Line line = new Line(1, List.of(1, 1, 1));

  /** Scores id 0, and returns the snapshot. */
  private long score(double expected) {
    SimProcess analyst = line.trial.analyst.process();
    RunRecord run =
        line.obtain(
            () -> line.bank().scores(analyst).scores(List.of("0"), 0, 50, Duration.ofMinutes(10)));
    assertEquals(List.of(expected), run.getScoresList(), run::getReason);
    return run.getQuestion().getSnapshot();
  }

  @Test
  void anyBanksChangeBringsOneNewSnapshot() {
    long first = score(1275);
    line.sim.runFor(Duration.ofMinutes(11));
    assertEquals(first, score(1275));

    Loader other = line.trial.loaders.getLast();
    line.perform(() -> other.store(other.change(false, List.of(Line.row(200, 0)))));
    assertEquals(first + 1, score(1225));
    assertEquals(first + 1, score(1225));
  }

  @Test
  void soDoesANewLinkOrLeader() {
    long first = score(1275);
    line.restart(line.world.sites.getLast().hosts.getFirst());
    line.sim.runFor(Duration.ofMinutes(1));
    assertEquals(first + 1, score(1275));
    line.killCoordinator();
    assertEquals(first + 2, score(1275));
    assertEquals(first + 2, score(1275));
  }

  @Test
  void aKeepRuleBringsOneEveryTenMinutes() {
    line.perform(() -> line.trial.loaders.getLast().keepFor(Duration.ofDays(1), Loader.PATIENCE));
    long first = score(1275);
    assertEquals(first, score(1275));
    line.sim.runFor(Duration.ofMinutes(11));
    assertEquals(first + 1, score(1275));
  }
}
