package aloof.gateway.privacy;

import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureState;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * The distinct records that some batches let out in a span of time that ends now. One that left
 * again as new counts once more, so the size is at least the number of new departures. It takes
 * about 90 bytes of heap for each. One task at a time may advance it, and any may read.
 */
final class Window {
  /** Which of a run's records count. */
  enum Share {
    ALL,
    NEW,
    NONE
  }

  /** A batch. */
  private static final class Stamp {
    final long run;
    final long at;

    /** How many of its records have left again as new. */
    long renewed;

    boolean aged;

    Stamp(DisclosureBatch batch) {
      run = batch.getRun();
      at = batch.getAt();
    }
  }

  private final Duration span;
  private final LongFunction<Share> shares;
  private final Predicate<DisclosureBatch> counted;
  private final Map<ByteString, Stamp> lastLeft = new ConcurrentHashMap<>();
  private final List<Stamp> stamps = new ArrayList<>();
  private volatile long renewed;

  /** Negative before the first advance. */
  private long nextBatch = -1;

  Window(Duration span, LongFunction<Share> shares, Predicate<DisclosureBatch> counted) {
    this.span = span;
    this.shares = shares;
    this.counted = counted;
  }

  /** Takes in the batches that are new, and drops the records that have aged out. */
  Window advance(DisclosureArchive archive, Clocks.Now now) {
    long size = archive.size();
    if (nextBatch < 0) {
      nextBatch =
          archive.runs().stream()
              .filter(run -> now.within(span, run.getRun(), run.getLastAt()))
              .filter(run -> shares.apply(run.getRun()) != Share.NONE)
              .mapToLong(DisclosureState.Run::getFirstBatch)
              .reduce(size, Math::min);
    }
    archive.read(
        nextBatch,
        size,
        batch -> {
          nextBatch++; // One by one, so that none counts twice if a volume can't be read.
          if (now.within(span, batch.getRun(), batch.getAt())
              && shares.apply(batch.getRun()) != Share.NONE
              && counted.test(batch)) {
            add(batch);
          }
        });
    stamps.forEach(stamp -> stamp.aged = !now.within(span, stamp.run, stamp.at));
    if (stamps.removeIf(stamp -> stamp.aged)) {
      lastLeft.values().removeIf(stamp -> stamp.aged);
    }
    renewed = stamps.stream().mapToLong(stamp -> stamp.renewed).sum();
    return this;
  }

  private void add(DisclosureBatch batch) {
    Stamp stamp = new Stamp(batch);
    stamps.add(stamp);
    Set<Integer> newPlaces = Set.copyOf(batch.getNewPlacesList());
    // A batch of 0.2.0 names no recipients, and doesn't say which records were new.
    boolean onlyNew = shares.apply(batch.getRun()) == Share.NEW && batch.getRecipientsCount() > 0;
    for (int place = 0; place < batch.getIdsCount(); place++) {
      if (onlyNew && !newPlaces.contains(place)) {
        continue;
      }
      Stamp earlier = lastLeft.put(batch.getIds(place), stamp);
      if (earlier != null && newPlaces.contains(place)) {
        earlier.renewed++;
      }
    }
  }

  boolean contains(ByteString id) {
    return lastLeft.containsKey(id);
  }

  long size() {
    return lastLeft.size() + renewed;
  }
}
