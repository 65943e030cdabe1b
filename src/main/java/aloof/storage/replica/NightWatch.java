package aloof.storage.replica;

import aloof.proto.PieceRef;
import aloof.storage.catalog.CatalogView;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Tells when somebody waits for lists: from a large load until the end of the runs that follow it.
 * A node idles for much of that, but work that it began then would still be going on when it is
 * needed, and would push the index out of memory. Safe for many threads.
 */
public final class NightWatch {
  /** Loads are large if they bring each machine this much within this time. */
  private static final long LOAD_BYTES = 4 << 20;

  private static final Duration LOAD_TIME = Duration.ofSeconds(10);

  /** The run waits for the slowest bank's load. */
  private static final Duration UNTIL_RUN = Duration.ofMinutes(1);

  /** A gateway that dies can't say that its run has ended. */
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(3);

  /** Shorter, since damage stays hidden meanwhile, and a scrub can stop after any file. */
  private static final Duration LONGEST_PAUSE_FOR_SCRUBS = Duration.ofMinutes(1);

  /** Loads and runs that go on for this long, without such a rest, are no longer waited for. */
  private static final Duration LONGEST = Duration.ofMinutes(15);

  private static final Duration REST = Duration.ofMinutes(1);

  private final Supplier<CatalogView> views;
  private final BooleanSupplier hasRuns;
  private final Throttle pace;
  private final Scheduler scheduler;
  private long position = Long.MAX_VALUE;
  private long countedBytes;
  private long countedAt;
  private long loadedAt;
  private long busySince;
  private long busyAt;

  /** Neither supplier may block. The second says whether the node holds any run's state. */
  public NightWatch(
      Supplier<CatalogView> views, BooleanSupplier hasRuns, Throttle pace, Scheduler scheduler) {
    this.views = views;
    this.hasRuns = hasRuns;
    this.pace = pace;
    this.scheduler = scheduler;
    countedAt = scheduler.nanos();
    loadedAt = countedAt - UNTIL_RUN.toNanos();
    busyAt = countedAt - REST.toNanos();
  }

  /** It must be asked every few seconds. */
  boolean isOn() {
    return note(views.get(), inRun());
  }

  boolean holdsScrubs() {
    return isOn() && (pace.sinceRun().compareTo(LONGEST_PAUSE_FOR_SCRUBS) < 0 || awaitsRun());
  }

  private synchronized boolean awaitsRun() {
    return scheduler.nanos() - loadedAt < UNTIL_RUN.toNanos();
  }

  /** Also while a run waits long for other machines. */
  boolean inRun() {
    return pace.inRun() || (pace.sinceRun().compareTo(LONGEST_PAUSE) < 0 && hasRuns.getAsBoolean());
  }

  private synchronized boolean note(CatalogView view, boolean inRun) {
    long now = scheduler.nanos();
    if (now - countedAt > LOAD_TIME.toNanos()) {
      countedBytes = 0;
      countedAt = now;
    }
    if (view.head().getRevision() > 0 && view.head().getPosition() != position) {
      countedBytes += arrivedBytes(view);
      position = view.head().getPosition();
      loadedAt = countedBytes >= LOAD_BYTES ? now : loadedAt;
    }
    if (!inRun && !awaitsRun()) {
      return false;
    }
    busySince = now - busyAt >= REST.toNanos() ? now : busySince;
    busyAt = now;
    return now - busySince < LONGEST.toNanos();
  }

  /** For each machine, judging by the partitions in the view. */
  private long arrivedBytes(CatalogView view) {
    long seen =
        view.partitions().values().stream().mapToLong(p -> newBytes(p.getPiecesList())).sum();
    long all = seen * view.placement().partitions() / Math.max(1, view.partitions().size());
    return (all + newBytes(view.head().getBundlesList()))
        / Math.max(1, view.head().getLayout().getMachinesCount());
  }

  private long newBytes(List<PieceRef> pieces) {
    return pieces.stream()
        .filter(piece -> piece.getPosition() > position)
        .mapToLong(PieceRef::getBytes)
        .sum();
  }
}
