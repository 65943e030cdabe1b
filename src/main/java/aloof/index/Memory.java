package aloof.index;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What searches of one index found for the bank's own records. The next snapshot's index inherits
 * the witnesses that are still alive, and so bounds most records without a search. No bound is
 * inherited, since a deletion raises scores. Nothing about another bank's candidates is kept.
 */
final class Memory {
  /** What was searched for. */
  sealed interface Key {}

  /** A record of this index. */
  record Ref(int ref) implements Key {}

  /**
   * A record that the gateway asked about, by a digest of its values, which is a tenth of their
   * size.
   */
  record Point(HashCode digest) implements Key {
    Point(double[] values) {
      this(Hashing.sha256().hashBytes(bytes(values)));
    }

    private static byte[] bytes(double[] values) {
      ByteBuffer bytes =
          ByteBuffer.allocate(Double.BYTES * values.length).order(ByteOrder.LITTLE_ENDIAN);
      bytes.asDoubleBuffer().put(values);
      return bytes.array();
    }
  }

  /**
   * @param wanted how many neighbors the search was for
   * @param cells how many cells it looked at
   * @param idle how many runs have not used it
   */
  record Entry(Witnesses witnesses, int wanted, int cells, int idle) {}

  private static final int MAX_IDLE = 3;

  /** The best bounds climb first, so a full memory holds the records that cost the most. */
  private static final long MAX_BYTES = 48 << 20;

  private final Map<Key, Entry> entries = new HashMap<>();
  private long bytes;
  private boolean used;
  private boolean inherited;

  /** How many witnesses to look for, so that enough outlive several nights' deletions. */
  static int withSpare(int wanted) {
    return wanted + wanted / 6 + 1;
  }

  /** The memory for an index that has all of this one's references, some of them dead. */
  synchronized Memory without(BitSet dead) {
    Memory next = new Memory();
    entries.forEach(
        (key, old) -> {
          Witnesses alive = old.witnesses.without(dead);
          boolean spent = alive.size() < old.wanted && old.witnesses.size() >= old.wanted;
          int idle = old.idle + (used ? 1 : 0);
          if (!spent && idle <= MAX_IDLE) {
            next.put(key, new Entry(alive, old.wanted, old.cells, idle));
          }
        });
    next.inherited = !next.entries.isEmpty();
    return next;
  }

  /** Whether an earlier run left anything. */
  synchronized boolean inherited() {
    return inherited;
  }

  /** What a search at least this thorough found, if there was one. */
  synchronized @Nullable Entry recall(Key key, int wanted, int cells) {
    Entry entry = entries.get(key);
    if (entry == null || entry.wanted < wanted || entry.cells < cells) {
      return null;
    }
    used = true;
    if (entry.idle > 0) {
      entries.put(key, new Entry(entry.witnesses, entry.wanted, entry.cells, 0));
    }
    return entry;
  }

  /** Adds a search's findings, and returns all that is now known. */
  synchronized Witnesses add(Key key, Witnesses found, int wanted, int cells) {
    used = true;
    Entry old = entries.get(key);
    Witnesses all = old == null ? found : found.union(old.witnesses, withSpare(wanted));
    if (old != null || bytes < MAX_BYTES) {
      put(key, new Entry(all, wanted, cells, 0));
    }
    return all;
  }

  private void put(Key key, Entry entry) {
    Entry old = entries.put(key, entry);
    bytes += size(entry) - (old == null ? 0 : size(old));
  }

  private static long size(Entry entry) {
    return 160 + (long) Long.BYTES * entry.witnesses.size();
  }
}
