package aloof.server.process;

import aloof.rpc.Suspendable;
import aloof.task.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Takes a process off the network while its disk hangs. Heartbeats and pings need no disk, so it
 * would otherwise keep its lead and its share of each load, and finish nothing. Its site already
 * copes with a machine that is down.
 */
public final class DiskWatch {
  private static final System.Logger LOG = System.getLogger("aloof.server");
  private static final Duration TICK = Duration.ofSeconds(1);

  /** Counted in ticks of this process, so that a pause of its own is not blamed on the disk. */
  private static final int PATIENCE = 10;

  /** A commit needs its leader's own sync, and is given up after three to five seconds. */
  private static final int SLOW_TICKS = 2;

  private static final int SLOW_PROBES = 3;

  private final String name;
  private final Runnable probe;
  private final List<Suspendable> sockets;
  private final Scheduler scheduler;
  private volatile @Nullable String trouble;
  private volatile boolean failing;
  private volatile int slowProbes;

  /**
   * Watches nothing until it is run.
   *
   * @param probe returns or throws once the disk has answered
   */
  public DiskWatch(String name, Runnable probe, List<Suspendable> sockets, Scheduler scheduler) {
    this.name = name;
    this.probe = probe;
    this.sockets = sockets;
    this.scheduler = scheduler;
  }

  /** Why the process is off the network, if it is. */
  public Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  /**
   * Whether the last probe failed, as on a disk that has become read-only. It can still be read.
   */
  public boolean isFailing() {
    return failing;
  }

  /** Whether the last few probes were all too slow for a leader. */
  public boolean isSlow() {
    return slowProbes >= SLOW_PROBES;
  }

  public void runForever() {
    while (true) {
      scheduler.sleep(TICK);
      CompletableFuture<?> answered = scheduler.fork("probe the disk", Executors.callable(probe));
      int ticks = 0;
      while (!scheduler.await(answered, TICK)) {
        if (++ticks == PATIENCE) {
          String why = "The disk of %s has not answered for %d s.".formatted(name, PATIENCE);
          trouble = why;
          sockets.forEach(socket -> socket.suspend(why));
          LOG.log(Level.ERROR, why + " It acts as down until the disk answers.");
        }
      }
      slowProbes = ticks < SLOW_TICKS ? 0 : Math.min(SLOW_PROBES, slowProbes + 1);
      failing = answered.isCompletedExceptionally();
      if (trouble != null) {
        trouble = null;
        sockets.forEach(Suspendable::resume);
        LOG.log(Level.WARNING, "Its disk answers again.");
      }
    }
  }

  /** Syncs one byte in place, which takes no room and makes the file system sync nothing else. */
  static final class Probe implements Runnable {
    private final Path path;
    private @Nullable FileChannel file;

    Probe(Path folder) {
      path = folder.resolve("probe");
    }

    @Override
    public void run() {
      try {
        if (file == null) {
          file =
              FileChannel.open(
                  path,
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.DELETE_ON_CLOSE);
        }
        file.write(ByteBuffer.allocate(1), 0);
        file.force(false);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
