package aloof.server.process;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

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
  void theProbeReachesTheDiskAndLeavesNoFile(@TempDir Path folder) throws IOException {
    assertEquals(List.of(folder.resolve("probe")), Syncs.during(new DiskWatch.Probe(folder)::run));
    assertEquals(0, folder.toFile().list().length);
  }
}
