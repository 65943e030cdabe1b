package aloof.web.review;

import aloof.model.Busy;
import aloof.web.http.Reply;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Keeps the exports that are being made or sent within a part of the heap. The others wait for
 * room, and are turned away if none comes.
 */
final class ExportRoom {
  private final int kibibytes;
  private final Duration patience;
  private final Semaphore free;

  ExportRoom(long bytes, Duration patience) {
    this.kibibytes = (int) Math.min(bytes >> 10, Integer.MAX_VALUE);
    this.patience = patience;
    free = new Semaphore(kibibytes);
  }

  /** Once the file is made, it holds only the room of its own bytes, until it has been sent. */
  Reply make(long rows, int features, Supplier<Reply> export) {
    // A row's objects and text take about 1 KiB, and each value 128 bytes more. The largest export
    // leaves a quarter, so that a slow reader of a small one doesn't shut it out.
    int taken = Math.clamp(rows * (1024 + 128L * features) / 1024, 1, kibibytes - kibibytes / 4);
    acquire(taken);
    int kept = 0;
    try {
      Reply file = export.get();
      int size = Math.min(taken, file.body().length >> 10);
      kept = size;
      return file.afterSending(() -> free.release(size));
    } finally {
      free.release(taken - kept);
    }
  }

  private void acquire(int room) {
    try {
      if (!free.tryAcquire(room, patience.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new Busy("Too many large exports are under way. Ask again later.");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("stopping");
    }
  }
}
