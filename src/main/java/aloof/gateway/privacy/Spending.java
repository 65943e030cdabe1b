package aloof.gateway.privacy;

import aloof.proto.DisclosureBatch;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the whole log has used up: the records that are no longer new, the agreed questions' turns
 * and the allowance. It is all read from the batches, so a successor or a restart finds the same.
 * One task at a time may advance it and ask for turns or sums.
 */
final class Spending {
  final Departures departures = new Departures();
  final Turns turns = new Turns();

  // The new records that were taken from the allowance.
  private final NavigableMap<Long, Long> allowanceByTime = new TreeMap<>();
  private final Map<Long, Long> allowanceByRun = new ConcurrentHashMap<>();

  private final int edition;
  private long nextBatch;

  Spending(int edition) {
    this.edition = edition;
  }

  /** Takes in the batches that it hasn't seen, or starts again if the log was replaced. */
  Spending advanced(DisclosureArchive archive) {
    int current = archive.edition();
    if (edition != current) {
      return new Spending(current).advanced(archive);
    }
    long size = archive.size();
    if (nextBatch < size) {
      archive.read(nextBatch, size, Long.MIN_VALUE, this::add);
    }
    return this;
  }

  long allowanceUsedAfter(long millis) {
    return allowanceByTime.tailMap(millis, false).values().stream().mapToLong(n -> n).sum();
  }

  /** Any task may ask. */
  long allowanceUsedBy(long run) {
    return allowanceByRun.getOrDefault(run, 0L);
  }

  private void add(DisclosureBatch batch) {
    nextBatch++; // One by one, so that none counts twice if a volume can't be read.
    departures.add(batch);
    turns.add(batch);
    long taken = batch.getNewPlacesCount();
    if (batch.getSource() == DisclosureBatch.Source.ALLOWANCE && taken > 0) {
      allowanceByTime.merge(batch.getAt(), taken, Long::sum);
      allowanceByRun.merge(batch.getRun(), taken, Long::sum);
    }
  }
}
