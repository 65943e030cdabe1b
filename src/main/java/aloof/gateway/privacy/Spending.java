package aloof.gateway.privacy;

import aloof.proto.DisclosureBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the whole log has used up: the records that are no longer new, the agreed questions' turns
 * and the allowance. It is all read from the batches, so a successor or a restart finds the same.
 * One task at a time may advance it and ask for turns or sums.
 */
final class Spending {
  private record Taken(long run, long at, long records) {
    Taken and(Taken later) {
      return new Taken(run, later.at, records + later.records);
    }
  }

  final Departures departures = new Departures();
  final Turns turns = new Turns();

  // The new records that were taken from the allowance.
  private final List<Taken> allowanceByBatch = new ArrayList<>();
  private final Map<Long, Long> allowanceByRun = new ConcurrentHashMap<>();

  /** The new records of the runs that had turns. */
  private final Map<Long, Taken> capByRun = new HashMap<>();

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

  /** The new records that these runs took from the cap. */
  long capUsedBy(List<Long> runs) {
    return runs.stream()
        .map(capByRun::get)
        .filter(Objects::nonNull)
        .mapToLong(Taken::records)
        .sum();
  }

  private void add(DisclosureBatch batch) {
    nextBatch++; // One by one, so that none counts twice if a volume can't be read.
    departures.add(batch);
    turns.add(batch);
    batch.getDisplacedList().stream()
        .map(capByRun::remove)
        .filter(Objects::nonNull)
        .forEach(allowanceByBatch::add);
    var taken = new Taken(batch.getRun(), batch.getAt(), batch.getNewPlacesCount());
    if (batch.hasAgreed()) {
      capByRun.merge(batch.getRun(), taken, Taken::and);
    } else if (batch.getSource() == DisclosureBatch.Source.ALLOWANCE && taken.records() > 0) {
      allowanceByBatch.add(taken);
      allowanceByRun.merge(batch.getRun(), taken.records(), Long::sum);
    }
  }
}
