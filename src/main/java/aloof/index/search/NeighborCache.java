package aloof.index.search;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What searches have found, for all snapshots whose records share a {@link
 * aloof.index.build.RowNumbering}. With it the next run bounds and scores most records without a
 * search. It holds no bound on a score, since a deletion raises scores: a reader drops the records
 * that its snapshot lacks. Only the bank's own records have their distances kept. Safe for many
 * threads.
 */
final class NeighborCache {
  /** What was searched for. */
  sealed interface Key {}

  /** A record of this index. */
  record Ref(int ref) implements Key {}

  /** A point that was asked about, by a digest of its values and its query's salt. */
  record Point(HashCode digest, boolean salted) implements Key {
    /** One of the bank's own records. */
    Point(double[] values) {
      this(values, 0);
    }

    Point(double[] values, long salt) {
      this(Hashing.sha256().hashBytes(bytes(values, salt)), salt != 0);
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
   * What an exact search proved: every record in {@code seen} that isn't among its entry's
   * witnesses has a defining squared distance of at least {@code edge}. Stored records never
   * change, so that stays true.
   */
  record Proof(BitSet seen, double edge) {}

  /**
   * @param wanted how many neighbors the search was for
   * @param cells how many cells it looked at
   */
  record Entry(Witnesses witnesses, int wanted, int cells, @Nullable Proof proof) {}

  /** The cells of an exact search. */
  static final int ALL_CELLS = Integer.MAX_VALUE;

  /** How many runs may pass an entry over. */
  private static final int MAX_IDLE = 3;

  /** What an entry takes besides its witnesses. */
  private static final int ENTRY_BYTES = 160;

  /** In a file, stands for a candidate's key. Lower numbers also say what its proof has seen. */
  private static final int NOTE = -1;

  private static final int DIGEST_WORDS = 4;

  private static final class Item {
    final Entry entry;
    int usedIn;

    Item(Entry entry, int usedIn) {
      this.entry = entry;
      this.usedIn = usedIn;
    }

    long bytes() {
      return ENTRY_BYTES + (long) Long.BYTES * entry.witnesses.size();
    }
  }

  private final long maxBytes;
  private final Map<Key, Item> items = new HashMap<>();

  /** What it reads in place of its own entries, of which it then has none. */
  private @Nullable NeighborCache viewed;

  /** What records and what points take. Records come first in a run, and must leave room. */
  private final long[] bytes = new long[2];

  private int run;
  private boolean used;
  private long changes;

  NeighborCache() {
    this(Math.min(40 << 20, Runtime.getRuntime().maxMemory() / 32));
  }

  /** With this much room for records, and again for points. */
  NeighborCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Reads these entries, and neither adds to them, renews them nor has them age. */
  NeighborCache readOnly() {
    NeighborCache view = new NeighborCache(0);
    view.viewed = this;
    return view;
  }

  /** How many witnesses to look for, so that enough outlive several nights' deletions. */
  static int withSpare(int wanted) {
    return wanted + wanted / 6 + 1;
  }

  /** Ages the entries, if any has been asked for since the last call. */
  synchronized void nextRun() {
    if (used) {
      used = false;
      run++;
      items.values().removeIf(item -> run - item.usedIn > MAX_IDLE);
      Arrays.fill(bytes, 0);
      items.forEach((key, item) -> bytes[kind(key)] += item.bytes());
    }
  }

  synchronized boolean hasRecords() {
    return viewed != null ? viewed.hasRecords() : bytes[0] > 0;
  }

  /** Rises whenever {@link #write} would write something new. */
  synchronized long changes() {
    return changes;
  }

  /** The entry as it was put, with records of any snapshot. */
  synchronized @Nullable Entry get(Key key) {
    if (viewed != null) {
      return viewed.peek(key);
    }
    used = true;
    Item item = items.get(key);
    // A proof keeps its snapshot's references in memory, so only renewing it keeps it.
    if (item != null && item.entry.proof == null) {
      item.usedIn = run;
    }
    return item == null ? null : item.entry;
  }

  private synchronized @Nullable Entry peek(Key key) {
    Item item = items.get(key);
    return item == null ? null : item.entry;
  }

  /** A full cache doesn't grow. The best bounds come first, so it holds the dearest work. */
  synchronized void put(Key key, Entry entry) {
    used = true;
    Item item = new Item(entry, run);
    Item old = items.get(key);
    long growth = item.bytes() - (old == null ? 0 : old.bytes());
    if (bytes[kind(key)] < maxBytes || growth <= 0) {
      items.put(key, item);
      bytes[kind(key)] += growth;
      changes += key instanceof Point(var _, boolean salted) && !salted ? 0 : 1;
    }
  }

  private static int kind(Key key) {
    return key instanceof Ref ? 0 : 1;
  }

  /**
   * The live part of what a search at least this thorough found. Null if there was none, or if it
   * has lost too many records.
   */
  @Nullable Entry recall(Key key, int wanted, int cells, BitSet live) {
    Entry entry = get(key);
    if (entry == null || entry.wanted < wanted || entry.cells < cells) {
      return null;
    }
    Witnesses alive = entry.witnesses.among(live);
    return isSpent(entry, alive, wanted) ? null : new Entry(alive, entry.wanted, entry.cells, null);
  }

  private static boolean isSpent(Entry entry, Witnesses alive, int wanted) {
    int found = entry.witnesses.size();
    return alive.size() < wanted && (found >= wanted || withSpare(alive.size()) < found);
  }

  /** Adds the findings for one of the bank's own records, and returns all that is now known. */
  Witnesses add(Key key, Witnesses found, int wanted, int cells, BitSet live) {
    Entry old = get(key);
    Witnesses all = old == null ? found : found.union(old.witnesses.among(live), withSpare(wanted));
    // More witnesses leave a proof true, but it must keep all of its own.
    put(
        key,
        old == null || old.proof == null || old.wanted < wanted
            ? new Entry(all, wanted, cells, null)
            : new Entry(
                all.union(old.witnesses, Integer.MAX_VALUE), old.wanted, old.cells, old.proof));
    return all;
  }

  /**
   * Writes what is known among some of the index's records. The entries of the bank's own points
   * stay in memory, since their digests could be tested against a guess after the record is erased.
   */
  synchronized void write(ArrayWriter out, BitSet refs) {
    List<BitSet> seens = new ArrayList<>();
    IntStream.Builder heads = IntStream.builder();
    LongStream.Builder body = LongStream.builder();
    items.forEach(
        (key, item) -> {
          Entry entry = item.entry;
          Witnesses kept = entry.witnesses.among(refs);
          if (key instanceof Ref(int ref) && refs.get(ref) && !isSpent(entry, kept, entry.wanted)) {
            heads.add(ref);
          } else if (key instanceof Point(HashCode digest, boolean salted) && salted) {
            Proof proof = entry.proof;
            heads.add(proof == null ? NOTE : NOTE - 1 - placeOf(proof.seen, seens));
            LongBuffer words = ByteBuffer.wrap(digest.asBytes()).asLongBuffer();
            Stream.generate(words::get).limit(DIGEST_WORDS).forEach(body::add);
            // Rounded down, which keeps the proof true and leaves no exact distance.
            body.add(proof == null ? 0 : Double.doubleToRawLongBits(proof.edge) & -1L << 42);
          } else {
            return;
          }
          heads.add(entry.wanted).add(entry.cells).add(kept.size()).add(run - item.usedIn);
          Arrays.stream(kept.items).forEach(body::add);
        });
    out.number(seens.size());
    for (BitSet seen : seens) {
      BitSet among = (BitSet) seen.clone();
      among.and(refs);
      out.longs(among.toLongArray());
    }
    out.ints(heads.build().toArray()).longs(body.build().toArray());
  }

  @SuppressWarnings("ReferenceEquality")
  private static int placeOf(BitSet seen, List<BitSet> seens) {
    if (seens.stream().noneMatch(other -> other == seen)) {
      seens.add(seen);
    }
    return Iterables.indexOf(seens, other -> other == seen);
  }

  synchronized void read(ArrayReader in) {
    List<BitSet> seens =
        Stream.generate(() -> BitSet.valueOf(in.longs())).limit(in.number()).toList();
    int[] heads = in.ints();
    LongBuffer body = LongBuffer.wrap(in.longs());
    for (int at = 0; at < heads.length; at += 5) {
      Key key = new Ref(heads[at]);
      Proof proof = null;
      if (heads[at] <= NOTE) {
        ByteBuffer digest = ByteBuffer.allocate(DIGEST_WORDS * Long.BYTES);
        Stream.generate(body::get).limit(DIGEST_WORDS).forEach(digest::putLong);
        key = new Point(HashCode.fromBytes(digest.array()), true);
        double edge = Double.longBitsToDouble(body.get());
        proof = heads[at] == NOTE ? null : new Proof(seens.get(NOTE - 1 - heads[at]), edge);
      }
      long[] witnesses = new long[heads[at + 3]];
      body.get(witnesses);
      put(key, new Entry(new Witnesses(witnesses), heads[at + 1], heads[at + 2], proof));
      Item item = items.get(key);
      if (item != null) {
        item.usedIn = run - heads[at + 4];
      }
    }
    used = false;
  }
}
