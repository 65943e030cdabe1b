package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Question;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The protocol's timeouts add up to at most ten seconds for any one machine that is lost for good.
 * The time is virtual, so this says nothing about the speed of real machines.
 */
@Tag("long")
class FailoverTimeTest {
  private static final Duration LIMIT = Duration.ofSeconds(10);
  private static final int SEEDS = 150;

  @ParameterizedTest
  @CsvSource({"run, killed", "run, paused", "load, killed", "load, paused"})
  void aLostMachineCostsAtMostTenSeconds(String work, String fate) {
    Consumer<Line> task =
        work.equals("load")
            ? line -> line.perform(line::loadOutlier)
            : line -> assertTrue(line.list().startsWith(Line.LEADERS));
    Consumer<Host> fault = fate.equals("killed") ? Host::cutPower : host -> host.process().pause();
    IntStream.range(0, SEEDS).parallel().forEach(seed -> check(seed, task, fault));
  }

  private static void check(long seed, Consumer<Line> task, Consumer<Host> fault) {
    Line line = new Line(seed, Question.Method.LADDER);
    line.sim.runFor(Duration.ofSeconds(5));
    long calm = time(line, task);
    Host victim = line.sim.pick(line.sim.chance(0.7) ? line.bank().hosts : line.world.coordinators);
    line.sim.after(line.sim.millis(0, calm / 1e6), () -> fault.accept(victim));
    long added = time(line, task) - calm;
    line.sim.check(added <= LIMIT.toNanos(), "Losing %s added %.1f s", victim.name, added / 1e9);
  }

  private static long time(Line line, Consumer<Line> task) {
    long start = line.sim.nanos();
    task.accept(line);
    return line.sim.nanos() - start;
  }
}
