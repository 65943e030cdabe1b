package aloof.index.search;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What searches of one index found. The next snapshot's index inherits the records that are still
 * alive, and so bounds and scores most records without a search. No bound is inherited, since a
 * deletion raises scores. Only the bank's own records have their distances kept.
 */
final class NeighborCache {
  /** What was searched for. */
  sealed interface Key {}

  /** A record of this index. */
  record Ref(int ref) implements Key {}

  /** A point that the gateway asked about, by a digest of its values and its query's salt. */
  record Point(HashCode digest) implements Key {
    /** One of the bank's own records. */
    Point(double[] values) {
      this(values, 0);
    }

    Point(double[] values, long salt) {
      this(Hashing.sha256().hashBytes(bytes(values, salt)));
    }

    private static byte[] bytes(double[] values, long salt) {
      ByteBuffer bytes =
          ByteBuffer.allocate(Double.BYTES * values.length + Long.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN);
      bytes.putLong(salt).asDoubleBuffer().put(values);
      return bytes.array();
    }
  }

  /**
   * @param wanted how many neighbors the search was for
   * @param cells how many cells it looked at
   */
  record Entry(Witnesses witnesses, int wanted, int cells) {}

  private static final long WITNESS_BYTES = 48 << 20;
  private static final long BALL_BYTES = 24 << 20;

  final AgingCache<Point, Ball> balls;
  private final AgingCache<Key, Entry> entries;
  private final BitSet dead;
  private final boolean inherited;

  NeighborCache() {
    this(
        new AgingCache<>(BALL_BYTES, ball -> Integer.BYTES * ball.refs().length),
        new AgingCache<>(WITNESS_BYTES, entry -> Long.BYTES * entry.witnesses.size()),
        new BitSet());
  }

  private NeighborCache(
      AgingCache<Point, Ball> balls, AgingCache<Key, Entry> entries, BitSet dead) {
    this.balls = balls;
    this.entries = entries;
    this.dead = dead;
    inherited = !entries.isEmpty();
  }

  /** How many witnesses to look for, so that enough outlive several nights' deletions. */
  static int withSpare(int wanted) {
    return wanted + wanted / 6 + 1;
  }

  /** The memory for an index that has all of this one's references, some of them dead. */
  NeighborCache without(BitSet dead) {
    // In an earlier snapshot, records are alive that no ball has accounted for.
    BitSet revived = (BitSet) this.dead.clone();
    revived.andNot(dead);
    return new NeighborCache(
        balls.next(ball -> revived.isEmpty() ? ball.without(dead) : null),
        entries.next(
            old -> {
              Witnesses alive = old.witnesses.without(dead);
              boolean spent = alive.size() < old.wanted && old.witnesses.size() >= old.wanted;
              return spent ? null : new Entry(alive, old.wanted, old.cells);
            }),
        dead);
  }

  /** Whether an earlier run left any witnesses. */
  boolean inherited() {
    return inherited;
  }

  /** What a search at least this thorough found, if there was one. */
  @Nullable Entry recall(Key key, int wanted, int cells) {
    Entry entry = entries.get(key);
    return entry == null || entry.wanted < wanted || entry.cells < cells ? null : entry;
  }

  /** Adds a search's findings, and returns all that is now known. */
  Witnesses add(Key key, Witnesses found, int wanted, int cells) {
    Entry old = entries.get(key);
    Witnesses all = old == null ? found : found.union(old.witnesses, withSpare(wanted));
    entries.put(key, new Entry(all, wanted, cells));
    return all;
  }
}
