package aloof.server.process;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.rpc.Suspendable;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.testing.Syncs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskWatchTest implements Suspendable {
  private static final String HUNG = "The disk of node has not answered for 10 s.";

  private final Simulation sim = new Simulation(1);
  private final SimProcess process = sim.process("node");
  private final List<String> seen = new ArrayList<>();

  @Override
  public void suspend(String why) {
    seen.add(why);
  }

  @Override
  public void resume() {
    seen.add("resumed");
  }

  private DiskWatch watch(Runnable probe) {
    DiskWatch watch = new DiskWatch("node", probe, List.of(this), process);
    process.start("watch", watch::runForever);
    return watch;
  }

  @Test
  void aProcessIsOffTheNetworkJustWhileItsDiskHangs() {
    var thawed = new CompletableFuture<Void>();
    DiskWatch watch = watch(() -> process.join(thawed));
    sim.runFor(ofSeconds(12));
    assertEquals(List.of(HUNG), seen);
    sim.runFor(ofMinutes(5));
    assertEquals(Optional.of(HUNG), watch.trouble());

    thawed.complete(null);
    sim.runFor(ofMinutes(1));
    assertEquals(List.of(HUNG, "resumed"), seen);
    assertEquals(Optional.empty(), watch.trouble());
  }

  @Test
  void neitherASlowDiskNorAPauseOfTheProcessCounts() {
    watch(() -> process.sleep(Duration.ofMillis(9500)));
    sim.runFor(ofSeconds(25));
    process.pause();
    sim.runFor(ofMinutes(1));
    process.resume();
    sim.runFor(ofMinutes(1));
    assertEquals(List.of(), seen);
  }

  @Test
  void aDiskIsSlowAfterSeveralSlowAnswersUntilItsNextQuickOne() {
    var delay = new AtomicReference<>(ofSeconds(5));
    DiskWatch watch = watch(() -> process.sleep(delay.get()));
    sim.runFor(ofSeconds(8));
    assertFalse(watch.isSlow());
    sim.runFor(ofSeconds(12));
    assertTrue(watch.isSlow());
    delay.set(Duration.ofMillis(1500));
    sim.runFor(ofSeconds(10));
    assertFalse(watch.isSlow());
  }

  @Test
  void theProbeReachesTheDiskAndLeavesNoFile(@TempDir Path folder) throws IOException {
    assertEquals(List.of(folder.resolve("probe")), Syncs.during(new DiskWatch.Probe(folder)::run));
    assertEquals(0, folder.toFile().list().length);
  }
}
