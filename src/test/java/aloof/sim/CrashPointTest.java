package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Question;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Replays one seed once for each step of a task, and cuts the power of the machine that took that
 * step. The task must still take effect wholly and once.
 */
@Tag("long")
class CrashPointTest {
  @Test
  void aLoadSurvivesAPowerLossAfterEachStep() {
    crashAtEachStep(_ -> {}, Line::loadOutlier, "101:46225 0:1275");
  }

  @Test
  void aBundledLoadAndItsUndoSurviveAPowerLossAfterEachStep() {
    Consumer<Line> loadAndUndo =
        line -> {
          String key = line.moveTheFirstRecords();
          while (!line.loader().tryToUndo(key, Duration.ofMinutes(1))) {
            line.sim.mark("undo repeated");
          }
        };
    crashAtEachStep(_ -> {}, loadAndUndo, Line.LEADERS);
  }

  @Test
  void aCompactionSurvivesAPowerLossAfterEachStep() {
    Consumer<Line> compact =
        line -> {
          while (line.loader()
              .attempt(Duration.ofMinutes(1), Loader::endUndoAndCompact)
              .isEmpty()) {
            line.sim.mark("compaction repeated");
          }
          assertTrue(line.sim.marks().containsKey("compaction"));
        };
    crashAtEachStep(Line::deleteFirst, compact, "1:1275 100:1275 2:1226 99:1226");
  }

  @Test
  void aRunAndItsCommitSurviveAPowerLossAfterEachStep() {
    Question question = Question.newBuilder().setTop(2).setNeighbors(50).build();
    Consumer<Line> run =
        line -> {
          Analyst analyst = line.trial.analyst;
          assertEquals(
              2, analyst.await(analyst.start(question, Analyst.LONG_DEADLINE)).list().size());
        };
    crashAtEachStep(_ -> {}, run, Line.LEADERS);
  }

  private static void crashAtEachStep(Consumer<Line> setUp, Consumer<Line> task, String leaders) {
    int steps = crashAt(-1, setUp, task, leaders);
    assertTrue(steps > 20, steps + " steps");
    IntStream.range(0, steps).parallel().forEach(step -> crashAt(step, setUp, task, leaders));
  }

  /** Returns how many steps the machines took during the task. */
  private static int crashAt(int step, Consumer<Line> setUp, Consumer<Line> task, String leaders) {
    Line line = new Line(1, Question.Method.LADDER);
    line.perform(() -> setUp.accept(line));
    List<Host> hosts = line.world.hosts();
    int[] steps = {0};
    line.sim.always(
        () -> {
          for (Host host : hosts) {
            if (host.process() == line.sim.active && steps[0]++ == step) {
              host.cutPower();
              line.sim.after(Duration.ofMillis(500), host::start);
            }
          }
        });
    line.perform(() -> task.accept(line));
    int taken = steps[0];
    String list = line.list();
    assertTrue(list.startsWith(leaders), "After step " + step + ": " + list);
    line.trial.checkRecovered(line.trial.checkRunEnds());
    return taken;
  }
}
