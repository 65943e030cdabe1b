package aloof.storage.piece;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One filter for all pieces of a partition. A bank of fifty machines checks fifty loads a night in
 * each partition, and without it each would pass over all {@link KeyPrints}. Safe for many threads.
 */
public final class StoredKeys {
  /** Fewer keys are quickly looked up in each piece. */
  private static final int FEWEST_KEYS = 32;

  /** Of more, so many pass the filter that it would not spare the pass. */
  private static final int MOST_KEYS = 64 << 10;

  /** By name, the rows that each piece lacked when it was added. */
  private final Map<String, ErasedRows> added = new HashMap<>();

  private KeyFilter filter = new KeyFilter(1, 1);
  private long room;

  // What sharing was last asked about. Only the pieces that the filter covers have their prints.
  private List<Piece> listed = List.of();
  private @Nullable KeyPrints[] prints = new KeyPrints[0];
  private long[] least = new long[0];
  private long[] most = new long[0];

  /**
   * The places of those pieces that may share an id with a fresh one. A large bank asks hundreds of
   * times a night about the same pieces, and mostly there are none, so only a key that passes the
   * filter touches them.
   */
  public synchronized BitSet sharing(List<Piece> fresh, List<Piece> pieces) {
    BitSet found = new BitSet();
    if (rows(fresh) < FEWEST_KEYS || rows(fresh) > MOST_KEYS) {
      found.set(0, pieces.size());
      return found;
    }
    for (Piece piece : fresh) {
      coverMet(piece.keys().min, piece.keys().max, pieces);
      long[] keys = new long[piece.count()];
      piece.keys().read(keys);
      for (long key : keys) {
        if (filter.mayHave(KeyPrints.of(key))) {
          probe(key, found);
        }
      }
    }
    return found;
  }

  private void probe(long key, BitSet found) {
    for (int p = found.nextClearBit(0); p < prints.length; p = found.nextClearBit(p + 1)) {
      KeyPrints known = prints[p];
      if (known != null && least[p] <= key && key <= most[p] && known.next(key, 0) >= 0) {
        found.set(p);
      }
    }
  }

  /** With rising ids a load meets few pieces' ranges, and the others' keys are never read. */
  private void coverMet(long min, long max, List<Piece> pieces) {
    if (!listed.equals(pieces)) {
      listed = pieces;
      prints = new KeyPrints[pieces.size()];
      least = pieces.stream().mapToLong(piece -> piece.keys().min).toArray();
      most = pieces.stream().mapToLong(piece -> piece.keys().max).toArray();
    }
    BitSet met = new BitSet();
    boolean more = false;
    for (int p = 0; p < prints.length; p++) {
      met.set(p, prints[p] != null || (least[p] <= max && most[p] >= min));
      more |= prints[p] == null && met.get(p);
    }
    if (more) {
      cover(met.stream().mapToObj(pieces::get).toList(), 0);
      met.stream().forEach(p -> prints[p] = pieces.get(p).keys().prints());
    }
  }

  /** Lets go of the pieces that it was last asked about. */
  public synchronized void release() {
    coverMet(0, 0, List.of());
  }

  /** Leaves out most keys that none of the pieces has. */
  synchronized long[] narrow(long[] keys, List<Piece> pieces) {
    if (keys.length < FEWEST_KEYS || keys.length > MOST_KEYS) {
      return keys;
    }
    cover(pieces, 0);
    return Arrays.stream(keys).filter(key -> filter.mayHave(KeyPrints.of(key))).toArray();
  }

  /**
   * Builds the filter ahead of the next night's loads, if they might have to. It takes only the
   * pieces that a join has needed, and so reads nothing.
   */
  public synchronized void prepare(List<Piece> pieces) {
    List<Piece> joined = pieces.stream().filter(piece -> piece.keys().hasPrints()).toList();
    cover(joined, rows(joined) / 20);
  }

  private void cover(List<Piece> pieces, long spareRows) {
    List<Piece> missing = pieces.stream().filter(piece -> !has(piece)).toList();
    if (rows(missing) + spareRows > room) {
      missing = pieces;
      room = rows(pieces) * 5 / 4;
      filter = new KeyFilter(room / 4, 1);
      added.clear();
      Arrays.fill(prints, null);
    }
    for (Piece piece : missing) {
      piece.keys().prints().addTo(filter);
      added.put(piece.name(), piece.erasedRows());
      room -= piece.count();
    }
  }

  private boolean has(Piece piece) {
    ErasedRows lacked = added.get(piece.name());
    return lacked != null && lacked.within(piece.erasedRows());
  }

  private static long rows(List<Piece> pieces) {
    return pieces.stream().mapToLong(Piece::count).sum();
  }
}
