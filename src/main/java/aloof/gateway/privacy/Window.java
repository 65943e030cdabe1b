package aloof.gateway.privacy;

import aloof.proto.DisclosureBatch;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The distinct records that some batches let out in a span of time that ends now. It takes about 90
 * bytes of heap for each. One task at a time may advance it, and any may read.
 */
final class Window {
  private final Duration span;
  private final Predicate<DisclosureBatch> counted;
  private final Map<ByteString, Long> lastLeft = new ConcurrentHashMap<>();
  private long nextBatch;

  /** No time in {@link #lastLeft} is earlier. */
  private long oldest = Long.MAX_VALUE;

  /** Batches before {@code firstBatch} are known not to count. */
  Window(long firstBatch, Duration span, Predicate<DisclosureBatch> counted) {
    this.nextBatch = firstBatch;
    this.span = span;
    this.counted = counted;
  }

  /** Takes in the batches that are new, and drops the records that have aged out. */
  void advance(DisclosureArchive archive, long nowMillis) {
    long start = nowMillis - span.toMillis();
    long size = archive.size();
    if (nextBatch < size) {
      archive.read(
          nextBatch,
          size,
          start,
          batch -> {
            if (counted.test(batch)) {
              Long at = batch.getAt(); // One box for the whole batch.
              batch.getIdsList().forEach(id -> lastLeft.merge(id, at, (a, b) -> a < b ? b : a));
              oldest = Math.min(oldest, at);
            }
          });
      nextBatch = size;
    }
    if (oldest <= start) {
      lastLeft.values().removeIf(at -> at <= start);
      oldest = lastLeft.values().stream().mapToLong(at -> at).min().orElse(Long.MAX_VALUE);
    }
  }

  boolean contains(ByteString id) {
    return lastLeft.containsKey(id);
  }

  long size() {
    return lastLeft.size();
  }
}
