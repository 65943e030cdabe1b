package aloof.storage.replica;

import aloof.proto.PutOutcome;
import aloof.proto.PutReply;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.Stragglers;
import aloof.task.Scheduler;
import aloof.task.Signal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Lets a node answer a loader once two machines have synced each file. The third copy goes on in
 * the background. If that fails, its holder fetches the file, since the catalog lists it. A machine
 * that is silent, and not only slow, is waited for until it is given up, so that the loader finds
 * the copy another place.
 */
final class TrailingCopies {
  /** A large copy that comes so soon after the second spares the catalog a detour. */
  private static final Duration GRACE = Duration.ofMillis(100);

  /** Of requests that are held in memory for a slow machine. Further ones wait for it. */
  private static final int MOST_BYTES = 64 << 20;

  /**
   * One machine's part of a request.
   *
   * @param files indexes into the request's
   * @param first whether it is the first holder of one, and so would check the load
   */
  record Copy(
      String machine, List<Integer> files, boolean first, CompletableFuture<PutReply> reply) {
    boolean isStored() {
      return reply.state() == Future.State.SUCCESS
          && reply.resultNow().getOutcome() == PutOutcome.PUT_STORED;
    }

    boolean hasFailed() {
      return reply.isDone() && !isStored();
    }

    boolean has(int file) {
      return isStored() && files.contains(file);
    }
  }

  private final Function<String, CompletableFuture<?>> ping;
  private final Scheduler scheduler;
  private final Semaphore room = new Semaphore(MOST_BYTES);

  TrailingCopies(Function<String, CompletableFuture<?>> ping, Scheduler scheduler) {
    this.ping = ping;
    this.scheduler = scheduler;
  }

  /** Whether all are stored, and none long after the first. Otherwise the spares are needed. */
  boolean areAllInTime(List<Copy> copies) {
    long start = scheduler.nanos();
    var changed = new Signal(scheduler);
    for (Copy copy : copies) {
      var _ = copy.reply().whenComplete((_, _) -> changed.fire());
    }
    changed.until(
        () -> copies.stream().anyMatch(copy -> copy.reply().isDone()), BankCalls.TRANSFER_TIMEOUT);
    changed.until(
        () -> haveEnded(copies) || copies.stream().anyMatch(Copy::hasFailed),
        Stragglers.patience(scheduler.nanos() - start));
    return copies.stream().allMatch(Copy::isStored);
  }

  /** Waits for enough of the copies, and says whether the rest may trail. */
  boolean awaitEnough(List<Copy> copies, int files, int bytes) {
    long start = scheduler.nanos();
    var changed = new Signal(scheduler);
    var all =
        CompletableFuture.allOf(
            copies.stream()
                .map(copy -> copy.reply().whenComplete((_, _) -> changed.fire()))
                .toArray(CompletableFuture<?>[]::new));
    changed.until(() -> haveEnded(copies) || areEnough(copies, files), BankCalls.TRANSFER_TIMEOUT);
    // A small copy is late only by a disk's hiccup, and a stream of them would be all detours.
    List<Copy> wanted =
        copies.stream().filter(copy -> copy.first() || bytes < BankCaller.LARGE_PUT_BYTES).toList();
    changed.until(() -> haveEnded(wanted), Stragglers.patience(scheduler.nanos() - start));
    if (scheduler.await(all, GRACE) || !areOnlySlow(copies, all) || !room.tryAcquire(bytes)) {
      return false;
    }
    var _ = all.whenComplete((_, _) -> room.release(bytes));
    return true;
  }

  private boolean areOnlySlow(List<Copy> copies, CompletableFuture<?> all) {
    var pings =
        CompletableFuture.allOf(
            copies.stream()
                .filter(copy -> !copy.reply().isDone())
                .map(copy -> ping.apply(copy.machine()))
                .toArray(CompletableFuture<?>[]::new));
    scheduler.await(CompletableFuture.anyOf(pings, all), BankCalls.TRANSFER_TIMEOUT);
    return pings.state() == Future.State.SUCCESS;
  }

  private static boolean haveEnded(List<Copy> copies) {
    return copies.stream().allMatch(copy -> copy.reply().isDone());
  }

  private static boolean areEnough(List<Copy> copies, int files) {
    return IntStream.range(0, files)
        .allMatch(file -> copies.stream().filter(copy -> copy.has(file)).count() >= 2);
  }
}
