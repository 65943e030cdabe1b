package aloof.chore;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class NightTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Simulation sim = new Simulation(1);
  private final SimProcess process = sim.process("node");
  private boolean hasRuns;
  private final Night night = new Night(() -> hasRuns, process);

  private void load(int bytes) {
    assertTrue(night.duringLoad(bytes, () -> true));
  }

  private void solve() {
    hasRuns = night.duringRun(() -> true);
  }

  private int secondsOn(int seconds) {
    return secondsOf(() -> night.stage().isNight(), seconds);
  }

  private int secondsOf(BooleanSupplier state, int seconds) {
    int on = 0;
    for (int second = 0; second < seconds; second++) {
      on += state.getAsBoolean() ? 1 : 0;
      sim.runFor(SECOND);
    }
    return on;
  }

  @Test
  void itGoesFromTheDeliveryToTheEndOfTheLists() {
    List<Stage> stages = new ArrayList<>(List.of(night.stage()));
    List<Runnable> events =
        List.of(night::announce, () -> load(100), this::solve, () -> hasRuns = false);
    for (Runnable event : events) {
      event.run();
      stages.add(night.stage());
      sim.runFor(SECOND);
      stages.add(night.stage());
    }
    assertEquals(
        "[REST, LOADING, AWAITING_RUN, LOADING, AWAITING_RUN, SOLVING, PAUSED, REST, REST]",
        stages.toString());
  }

  @Test
  void onlyALargeLoadBeginsANight() {
    assertEquals(0, secondsOn(20));
    load(50 << 10);
    assertEquals(0, secondsOn(20));
    load(50 << 20);
    assertEquals(60, secondsOn(100));
  }

  @Test
  void aLargeLoadDuringARunAwaitsTheNextOne() {
    solve();
    load(50 << 20);
    solve();
    hasRuns = false;
    assertEquals(60, secondsOn(100));
  }

  @Test
  void itLastsThroughALongPauseInARun() {
    solve();
    assertEquals(100, secondsOn(100));
    hasRuns = false;
    assertEquals(0, secondsOn(100));
  }

  @Test
  void aRunThatNobodyEndsIsGivenUp() {
    solve();
    assertEquals(180, secondsOn(600));
  }

  @Test
  void scrubsWaitOnlyAMinuteForASilentRunOrAfterALoad() {
    BooleanSupplier holdsScrubs = () -> night.stage(Duration.ofMinutes(1)).isNight();
    solve();
    assertEquals(60, secondsOf(holdsScrubs, 600));
    load(50 << 20);
    assertEquals(60, secondsOf(holdsScrubs, 600));
  }

  @Test
  void endlessLoadsAreWaitedForOnceUntilTheyRest() {
    Deadline deadline = night.deadline(Duration.ofMinutes(15));
    BooleanSupplier waits =
        () -> {
          deadline.caughtUp();
          return !deadline.admits();
        };
    int on = 0;
    for (int load = 0; load < 100; load++) {
      load(50 << 20);
      on += secondsOf(waits, 30);
    }
    assertEquals(15 * 60, on + secondsOf(waits, 120));
    load(50 << 20);
    assertEquals(60, secondsOf(waits, 100));
  }

  @Test
  void aLongChoreGivesWayAtOnceYetEndsThoughNoRestIsLongEnough() {
    List<Long> ends = new ArrayList<>();
    List<Long> stepsAtNight = new ArrayList<>();
    Chores chores = new Chores(night, process);
    chores.betweenNights(
        "chore",
        Duration.ofDays(1),
        Duration.ofMinutes(5),
        deadline -> {
          for (int step = 0; step < 200; step++) {
            deadline.check();
            if (night.stage().isNight()) {
              stepsAtNight.add(process.nanos());
            }
            process.sleep(Duration.ofMillis(100));
          }
          ends.add(process.nanos());
        });
    long start = process.nanos();
    chores.start();
    for (int run = 0; run < 40; run++) {
      sim.runFor(Duration.ofSeconds(5));
      solve();
      sim.runFor(Duration.ofSeconds(5));
      hasRuns = false;
    }
    assertTrue(stepsAtNight.getFirst() - start >= Duration.ofMinutes(5).toNanos());
    assertEquals(1, ends.size());
    assertTrue(ends.getFirst() - start <= Duration.ofSeconds(330).toNanos());
  }
}
