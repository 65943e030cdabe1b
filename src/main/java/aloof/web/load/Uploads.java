package aloof.web.load;

import aloof.ingest.Receipt;
import aloof.model.Conflict;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.storage.catalog.Etags;
import aloof.web.http.Call;
import aloof.web.http.HttpLimits;
import aloof.web.http.Problem;
import aloof.web.http.WebConfig;
import aloof.web.load.UploadProcess.Job;
import aloof.web.load.UploadProcess.Options;
import aloof.web.load.UploadProcess.Outcome;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.helidon.http.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Saves an upload and has another process load it. The readers need hundreds of megabytes, and a
 * damaged file can ask for any amount: in the node's heap that would stop a member of the bank.
 */
public final class Uploads {
  private static final Duration QUEUE_TIME = Duration.ofMinutes(1);
  private static final Duration IDLE_TIME = Duration.ofMinutes(10);

  private final WebConfig config;
  private final UploadWorker worker;
  private final Semaphore turn = new Semaphore(1, true);
  private final AtomicLong roomBytes = new AtomicLong(3 * HttpLimits.UPLOAD_BYTES);

  public Uploads(WebConfig config) {
    this.config = config;
    worker = new UploadWorker(config.scratch().resolve("worker"), config.credentials(), IDLE_TIME);
    clear();
  }

  /** Returns the receipt once the bank has acknowledged the load. */
  Receipt.Json load(Call call, Options options) {
    call.checkLength(HttpLimits.UPLOAD_BYTES);
    String etag = call.ifMatch().map(Etags::parse).map(Etags::format).orElse(null);
    try (var folder = new UploadFolder(config.scratch(), roomBytes)) {
      folder.save(call);
      if (!turn.tryAcquire(QUEUE_TIME.toSeconds(), TimeUnit.SECONDS)) {
        throw new Problem(Status.TOO_MANY_REQUESTS_429, "A member loads one upload at a time.");
      }
      try {
        call.checkStillAdmitted();
        return receipt(
            worker.run(
                folder.file(), new Job(config.identity(), config.members().get(), options, etag)));
      } finally {
        turn.release();
      }
    } catch (IOException e) {
      throw new Unavailable("The upload could not be saved: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("This member is stopping.", e);
    }
  }

  private static Receipt.Json receipt(Outcome outcome) {
    if (outcome.receipt() != null) {
      return outcome.receipt();
    }
    if (outcome.conflict()) {
      throw new Conflict(outcome.error());
    }
    throw outcome.refused() ? new Refusal(outcome.error()) : new Unavailable(outcome.error());
  }

  private void clear() {
    try {
      MoreFiles.deleteDirectoryContents(
          Files.createDirectories(config.scratch()), RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
