package aloof.gateway.privacy;

import aloof.proto.DisclosureBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the whole log has used up: the records that are no longer new, the agreed questions' turns
 * and the allowance. It is all read from the batches, so a successor or a restart finds the same.
 * One task at a time may advance it and ask for turns or sums.
 */
final class Spending {
  private record Taken(long run, long at, long records) {}

  final Departures departures = new Departures();
  final Turns turns = new Turns();

  // The new records that were taken from the allowance.
  private final List<Taken> allowanceByBatch = new ArrayList<>();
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
      archive.read(nextBatch, size, this::add);
    }
    return this;
  }

  long allowanceUsed(Duration span, Clocks.Now now) {
    return allowanceByBatch.stream()
        .filter(taken -> now.within(span, taken.run(), taken.at()))
        .mapToLong(Taken::records)
        .sum();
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
      allowanceByBatch.add(new Taken(batch.getRun(), batch.getAt(), taken));
      allowanceByRun.merge(batch.getRun(), taken, Long::sum);
    }
  }
}
