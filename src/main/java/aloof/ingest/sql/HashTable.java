package aloof.ingest.sql;

import aloof.proto.WatermarkNote.Hashes;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A multiset of hashes, with linear probing: 8 bytes a slot, and zero for an empty one. A slot has
 * its hash's lowest bit set, so that it is never zero.
 */
record HashTable(MemorySegment memory) {
  private static final ValueLayout.OfLong SLOT = ValueLayout.JAVA_LONG;

  /** More slots than members, so that every probe ends. */
  static long bytes(long members) {
    return (members * 4 / 3 + 1) * Long.BYTES;
  }

  static HashTable of(List<Long> hashes) {
    var table =
        new HashTable(MemorySegment.ofArray(new long[(int) (bytes(hashes.size()) / Long.BYTES)]));
    hashes.forEach(table::add);
    return table;
  }

  void add(long hash) {
    memory.setAtIndex(SLOT, probe(hash, _ -> false), hash | 1);
  }

  boolean contains(long hash) {
    return held(probe(hash, at -> held(at) == (hash | 1))) != 0;
  }

  /** Whether a slot that is not {@code used} has the hash. That slot is then used. */
  boolean take(long hash, BitSet used) {
    long slot = probe(hash, at -> held(at) == (hash | 1) && !used.get(Math.toIntExact(at)));
    if (held(slot) == 0) {
      return false;
    }
    used.set(Math.toIntExact(slot));
    return true;
  }

  /**
   * Whether this is the set's table, undamaged.
   *
   * @param merged whether equal hashes may share a slot
   */
  boolean holds(Hashes set, boolean merged) {
    long count = 0;
    long excess = -set.getSum();
    for (long at = 0; at < slots(); at++) {
      count += held(at) == 0 ? 0 : 1;
      excess += held(at);
    }
    // Setting its lowest bit adds 0 or 1 to each hash.
    return count == set.getCount()
        ? excess >= 0 && excess <= count
        : merged && count > 0 && count < set.getCount() && !hasHole(count);
  }

  /**
   * Whether a run of empty slots is too long for chance, as a zeroed page is. All hashes miss a
   * given run with a chance under exp(-members * run / slots), and e^-45 for each of 2^31 runs is
   * under 1e-10 in all.
   */
  private boolean hasHole(long members) {
    long run = 0;
    for (long at = 0; at < slots(); at++) {
      run = held(at) == 0 ? run + 1 : 0;
      if (members * run > 45 * slots()) {
        return true;
      }
    }
    return false;
  }

  /** The first slot on the hash's path that is empty or wanted. */
  private long probe(long hash, LongPredicate wanted) {
    long at = (hash >>> 1) % slots();
    while (held(at) != 0 && !wanted.test(at)) {
      at = (at + 1) % slots();
    }
    return at;
  }

  private long held(long slot) {
    return memory.getAtIndex(SLOT, slot);
  }

  private long slots() {
    return memory.byteSize() / Long.BYTES;
  }
}
