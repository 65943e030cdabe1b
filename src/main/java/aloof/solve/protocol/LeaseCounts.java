package aloof.solve.protocol;

import aloof.index.search.Covers;
import aloof.proto.Confirm;
import aloof.proto.Vouchers;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Adds up the live witnesses of leases, over shards and then over banks, and says what they prove.
 * Handles are negative for a bank's own leases, which never leave it.
 */
public final class LeaseCounts implements Covers.Counter {
  /** More wouldn't fit a message. A lease that is left out only settles nothing. */
  private static final int MOST = 1 << 21;

  private final Vouchers.Builder message = Vouchers.newBuilder();
  private long last;

  /** Handles must rise. */
  @Override
  public void accept(long handle, int witnesses, double radii) {
    if (message.getHandlesCount() < MOST) {
      message.addHandles(handle - last).addWitnesses(witnesses).addRadii(Covers.up(radii));
      last = handle;
    }
  }

  public Vouchers toMessage() {
    return message.build();
  }

  private static final class Reader {
    final Vouchers message;
    int at = -1;
    long handle;

    Reader(Vouchers message) {
      this.message = message;
      next();
    }

    void next() {
      handle = ++at < message.getHandlesCount() ? handle + message.getHandles(at) : Long.MAX_VALUE;
    }

    boolean isDone() {
      return at >= message.getHandlesCount();
    }
  }

  /** The parts must be about different records. */
  public static Vouchers sum(List<Vouchers> parts) {
    return parts.size() == 1 ? parts.getFirst() : sum(parts, _ -> true);
  }

  /** The same, of only some leases. */
  public static Vouchers sum(List<Vouchers> parts, LongPredicate chosen) {
    Reader[] readers = parts.stream().map(Reader::new).toArray(Reader[]::new);
    LeaseCounts all = new LeaseCounts();
    while (true) {
      long least = Long.MAX_VALUE;
      for (Reader reader : readers) {
        least = Math.min(least, reader.handle);
      }
      if (least == Long.MAX_VALUE) {
        return all.toMessage();
      }
      int witnesses = 0;
      double radii = 0;
      for (Reader reader : readers) {
        if (reader.handle == least) {
          witnesses += reader.message.getWitnesses(reader.at);
          radii += reader.message.getRadii(reader.at);
          reader.next();
        }
      }
      if (chosen.test(least)) {
        all.accept(least, witnesses, radii);
      }
    }
  }

  /**
   * Those of the asked leases that have more than k witnesses in all. Of n witnesses with radii
   * that add up to s, the k + 1 smallest add up to at most (k + 1) s / n. At least k of those are
   * others than any one record, so that bounds what it pays from the center on. It tells a bank the
   * mean radius, but not n.
   */
  public static Confirm confirm(Vouchers all, Vouchers asked, int k) {
    var confirm = Confirm.newBuilder();
    long last = 0;
    Reader sums = new Reader(all);
    for (Reader own = new Reader(asked); !own.isDone(); own.next()) {
      while (sums.handle < own.handle) {
        sums.next();
      }
      int witnesses = sums.handle == own.handle ? all.getWitnesses(sums.at) : 0;
      if (witnesses > k) {
        confirm
            .addHandles(own.handle - last)
            .addBounds(Covers.coarse(Covers.up((k + 1.0) * all.getRadii(sums.at) / witnesses)));
        last = own.handle;
      }
    }
    return confirm.build();
  }

  /** Hands some confirmations to a shard. Each one's handles are all under the next one's. */
  public static void apply(List<Confirm> parts, Covers covers) {
    int count = parts.stream().mapToInt(Confirm::getHandlesCount).sum();
    long[] handles = new long[count];
    float[] bounds = new float[count];
    int at = 0;
    for (Confirm part : parts) {
      for (int i = 0; i < part.getHandlesCount(); i++, at++) {
        handles[at] = part.getHandles(i) + (i == 0 ? 0 : handles[at - 1]);
        bounds[at] = part.getBounds(i);
      }
    }
    covers.confirm(handles, bounds);
  }
}
