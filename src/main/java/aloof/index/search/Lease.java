package aloof.index.search;

import static aloof.index.search.Ranked.number;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One shard's part of a lease: different records, its witnesses, each within a radius of one point,
 * the center. The center itself is not kept. Immutable.
 */
final class Lease {
  static final Lease NONE = new Lease(new long[0], new long[0], 0);

  /** {@link Ranked} items of a radius and a reference. */
  final long[] witnesses;

  /** For each witness, its {@link #idPrint} and its {@link #versionPrint}. */
  final long[] prints;

  /** For how many positions in a row it has had too few witnesses. */
  final int idle;

  Lease(long[] witnesses, long[] prints, int idle) {
    this.witnesses = witnesses;
    this.prints = prints;
    this.idle = idle;
  }

  static long idPrint(Index index, int ref) {
    return Hashing.farmHashFingerprint64()
        .hashBytes(index.id(ref).bytes().asReadOnlyByteBuffer())
        .asLong();
  }

  /** References don't outlast a compaction, and an id may come back with other values. */
  static long versionPrint(Index index, int ref, long idPrint) {
    double[] point = index.point(ref);
    ByteBuffer bytes =
        ByteBuffer.allocate(Long.BYTES * (point.length + 1)).order(ByteOrder.LITTLE_ENDIAN);
    bytes.putLong(idPrint).asDoubleBuffer().put(point);
    return Hashing.farmHashFingerprint64().hashBytes(bytes.array()).asLong();
  }

  /** Of some {@link Ranked} items about an index's live records. */
  static Lease of(Index index, long... witnesses) {
    long[] prints = new long[2 * witnesses.length];
    for (int w = 0; w < witnesses.length; w++) {
      prints[2 * w] = idPrint(index, number(witnesses[w]));
      prints[2 * w + 1] = versionPrint(index, number(witnesses[w]), prints[2 * w]);
    }
    return new Lease(witnesses, prints, 0);
  }

  int size() {
    return witnesses.length;
  }

  /**
   * With another's witnesses too. No record counts twice: one that both have keeps its smaller
   * radius. They are matched by version, since one may have its reference from an old piece, and a
   * live reference is preferred.
   */
  Lease with(Lease more, BitSet live) {
    long[] all = Longs.concat(witnesses, more.witnesses);
    long[] allPrints = Longs.concat(prints, more.prints);
    int count = size();
    for (int m = size(); m < all.length; m++) {
      int at = 0;
      while (at < count && allPrints[2 * at + 1] != allPrints[2 * m + 1]) {
        at++;
      }
      if (at < count) {
        int ref = number(live.get(number(all[at])) ? all[at] : all[m]);
        all[at] = Ranked.item(Ranked.bound(Math.min(all[at], all[m])), ref);
      } else {
        all[at] = all[m];
      }
      System.arraycopy(allPrints, 2 * m, allPrints, 2 * at, 2);
      count = Math.max(count, at + 1);
    }
    return new Lease(Arrays.copyOf(all, count), Arrays.copyOf(allPrints, 2 * count), idle);
  }

  /** Gives a witness's reference now, or -1 if it is gone. */
  interface Locator {
    int find(int ref, long idPrint, long versionPrint);
  }

  Lease among(BitSet refs) {
    return located((ref, _, _) -> refs.get(ref) ? ref : -1);
  }

  Lease located(Locator locator) {
    int same = 0;
    while (same < size() && find(locator, same) == number(witnesses[same])) {
      same++;
    }
    if (same == size()) {
      return this;
    }
    long[] kept = witnesses.clone();
    long[] keptPrints = prints.clone();
    int count = same;
    for (int w = same; w < size(); w++) {
      int ref = find(locator, w);
      if (ref >= 0) {
        kept[count] = Ranked.item(Ranked.bound(witnesses[w]), ref);
        System.arraycopy(prints, 2 * w, keptPrints, 2 * count++, 2);
      }
    }
    return new Lease(Arrays.copyOf(kept, count), Arrays.copyOf(keptPrints, 2 * count), idle);
  }

  private int find(Locator locator, int w) {
    return locator.find(number(witnesses[w]), prints[2 * w], prints[2 * w + 1]);
  }

  Lease idleFor(int positions) {
    return positions == idle ? this : new Lease(witnesses, prints, positions);
  }
}
