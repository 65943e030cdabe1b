package aloof.gateway.privacy;

import aloof.gateway.privacy.IdIndex.Mark;
import aloof.model.RecordId;
import aloof.model.Unavailable;
import aloof.proto.DisclosureBatch;
import aloof.task.Scheduler;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds an id in the whole disclosure log, and counts its distinct ids. The archive's volumes are
 * indexed on this member's disk, and the batches after them are scanned. The archive is the truth:
 * an index that is damaged, or follows another log, is made again. No run waits for any of this.
 */
final class DisclosureSearch {
  private static final System.Logger LOG = System.getLogger("aloof.gateway");
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration TRUSTED_FOR = Duration.ofDays(1);

  /** The first {@code batches} of the archive hold {@code distinct} ids. */
  private record Count(Mark indexed, long batches, long distinct) {}

  private final DisclosureArchive archive;
  private final IdIndex index;
  private final Scheduler scheduler;
  private volatile Count count = new Count(Mark.EMPTY, 0, 0);
  private volatile long trustedUntil;
  private CompletableFuture<Count> update = CompletableFuture.completedFuture(count);

  DisclosureSearch(DisclosureArchive archive, Path folder, Scheduler scheduler) {
    this.archive = archive;
    this.index = new IdIndex(folder);
    this.scheduler = scheduler;
    trustedUntil = scheduler.nanos();
  }

  /** The batches in which a record left, oldest run first. Don't read their ids. */
  List<DisclosureBatch> find(RecordId id) {
    try {
      return lookUp(id);
    } catch (IOException _) {
      trustedUntil = scheduler.nanos();
    }
    try {
      return lookUp(id);
    } catch (IOException e) {
      throw distrust(e);
    }
  }

  private List<DisclosureBatch> lookUp(RecordId id) throws IOException {
    Count current = current();
    List<DisclosureBatch> found = new ArrayList<>();
    if (current.indexed().batches() > 0) {
      found.addAll(index.find(id.bytes(), current.indexed()));
    }
    archive.read(
        current.indexed().batches(),
        current.batches(),
        batch -> {
          // The index may have moved on meanwhile.
          if (batch.getIdsList().contains(id.bytes())
              && found.stream().noneMatch(other -> other.getRun() == batch.getRun())) {
            found.add(batch);
          }
        });
    found.sort(Comparator.comparingLong(DisclosureBatch::getRun));
    return found;
  }

  /** How many different records have ever left. */
  long distinct() {
    return current().distinct();
  }

  /** The same, or an earlier count if that would take longer than {@code patience}. */
  long distinctWithin(Duration patience) {
    scheduler.await(update(), patience);
    return count.distinct();
  }

  /** Starts to index the volumes that are new, so that a later question needn't wait. */
  void prepare() {
    if (count.indexed().batches() != archive.sealed()) {
      var _ = update();
    }
  }

  private Count current() {
    long wanted = archive.size();
    while (true) {
      CompletableFuture<Count> next = update();
      if (!scheduler.await(next, PATIENCE)) {
        throw new Unavailable("The disclosure log is being indexed. Try again soon.");
      }
      Count reached = scheduler.join(next);
      if (reached.batches() >= wanted) {
        return reached;
      }
    }
  }

  private synchronized CompletableFuture<Count> update() {
    if (update.isDone()) {
      update = scheduler.fork("index disclosures", this::catchUp);
    }
    return update;
  }

  private Count catchUp() {
    try {
      Mark mark = archive.sealed() == 0 ? Mark.EMPTY : trusted();
      while (mark.batches() < archive.sealed()) {
        List<DisclosureBatch> volume =
            archive.between(mark.batches(), archive.endOfVolume(mark.batches()));
        mark =
            new Mark(
                mark.batches() + volume.size(),
                index.distinctWith(mark, volume),
                label(volume.getLast()));
        index.add(volume, mark);
      }
      long size = archive.size();
      if (size != count.batches() || !mark.equals(count.indexed())) {
        List<DisclosureBatch> rest = archive.between(mark.batches(), size);
        count =
            new Count(
                mark,
                size,
                mark.batches() > 0
                    ? index.distinctWith(mark, rest)
                    : rest.stream()
                        .flatMap(batch -> batch.getIdsList().stream())
                        .distinct()
                        .count());
      }
      return count;
    } catch (IOException e) {
      throw distrust(e);
    } catch (RuntimeException e) {
      trustedUntil = scheduler.nanos();
      throw e;
    }
  }

  /** What the index holds, after emptying it if it can't be believed. */
  private Mark trusted() throws IOException {
    if (scheduler.nanos() - trustedUntil < 0) {
      return count.indexed();
    }
    trustedUntil = scheduler.nanos() + TRUSTED_FOR.toNanos();
    if (Files.exists(index.folder())) {
      try {
        Mark mark = index.mark();
        if (archive.between(Math.max(0, mark.batches() - 1), mark.batches()).stream()
            .anyMatch(last -> label(last).equals(mark.label()))) {
          return mark;
        }
      } catch (IOException | IllegalArgumentException e) {
        LOG.log(Level.WARNING, "The index of the disclosure log is made again: " + e);
      }
      MoreFiles.deleteRecursively(index.folder(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    index.add(List.of(), Mark.EMPTY);
    return Mark.EMPTY;
  }

  private Unavailable distrust(IOException cause) {
    trustedUntil = scheduler.nanos();
    return new Unavailable(
        "The index of the disclosure log can't be used: " + cause.getMessage(), cause);
  }

  private static String label(DisclosureBatch batch) {
    return Hashing.sha256().hashBytes(batch.toByteArray()).toString();
  }
}
