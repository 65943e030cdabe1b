package aloof.ingest;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Tells a feed's new bad rows from those that its last load set aside. It keeps the lowest hashes
 * of their ids, so that two loads sample the same rows. Up to {@link #KEPT} rows it has them all.
 */
final class RejectSample {
  private static final int KEPT = 1024;

  private final PriorityQueue<Integer> lowest = new PriorityQueue<>(Comparator.reverseOrder());
  private long rows;

  void add(String id) {
    rows++;
    lowest.add(Hashing.murmur3_32_fixed().hashUnencodedChars(id).asInt());
    if (lowest.size() > KEPT) {
      lowest.remove();
    }
  }

  long rows() {
    return rows;
  }

  /** Rising. */
  List<Integer> hashes() {
    return lowest.stream().sorted().toList();
  }

  /** How many of the rows an earlier sample stands for too. */
  long among(List<Integer> earlier) {
    // Above its last hash, a full sample says nothing.
    int end = earlier.size() < KEPT ? Integer.MAX_VALUE : earlier.getLast();
    var own = HashMultiset.create(lowest.stream().filter(hash -> hash <= end).toList());
    int shared = Multisets.intersection(own, HashMultiset.create(earlier)).size();
    return own.isEmpty() ? 0 : rows * shared / own.size();
  }
}
