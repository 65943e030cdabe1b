package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.CatalogHead;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.storage.catalog.CatalogView;
import java.time.Duration;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class NightWatchTest {
  private final Simulation sim = new Simulation(1);
  private final SimProcess process = sim.process("node");
  private final CatalogHead.Builder head = CatalogHead.newBuilder().setRevision(1);
  private final Throttle pace = new Throttle(process);
  private boolean hasRuns;
  private final NightWatch night =
      new NightWatch(
          () -> new CatalogView(head.build(), CatalogView.empty().placement(), new TreeMap<>()),
          () -> hasRuns,
          pace,
          process);

  private void load(int bytes) {
    head.setPosition(head.getPosition() + 1);
    head.addBundlesBuilder().setPosition(head.getPosition()).setBytes(bytes);
  }

  private void solve() {
    hasRuns = pace.foreground(() -> true);
  }

  private int secondsOn(int seconds) {
    return secondsOf(night::isOn, seconds);
  }

  private int secondsOf(BooleanSupplier state, int seconds) {
    int on = 0;
    for (int second = 0; second < seconds; second++) {
      on += state.getAsBoolean() ? 1 : 0;
      sim.runFor(Duration.ofSeconds(1));
    }
    return on;
  }

  @Test
  void onlyALargeLoadSinceTheStartBeginsANight() {
    load(50 << 20);
    assertEquals(0, secondsOn(20));
    load(50 << 10);
    assertEquals(0, secondsOn(20));
    load(50 << 20);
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
    solve();
    assertEquals(60, secondsOf(night::holdsScrubs, 600));
    load(50 << 20);
    assertEquals(60, secondsOf(night::holdsScrubs, 600));
  }

  @Test
  void endlessLoadsAreWaitedForOnceUntilTheyRest() {
    int on = secondsOn(1);
    for (int load = 0; load < 100; load++) {
      load(50 << 20);
      on += secondsOn(30);
    }
    assertEquals(15 * 60, on + secondsOn(120));
    load(50 << 20);
    assertEquals(60, secondsOn(100));
  }
}
