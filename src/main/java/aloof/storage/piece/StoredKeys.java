package aloof.storage.piece;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One filter for all pieces of a partition. A bank of fifty machines checks fifty loads a night in
 * each partition, and without it each would pass over all {@link KeyPrints}. Safe for many threads.
 */
public final class StoredKeys {
  /** Fewer keys are quickly looked up in each piece. */
  private static final int FEWEST_KEYS = 32;

  /** Of more, so many pass the filter that it would not spare the pass. */
  private static final int MOST_KEYS = 16 << 10;

  /** By name, the rows that each piece lacked when it was added. */
  private final Map<String, ErasedRows> added = new HashMap<>();

  private KeyFilter filter = new KeyFilter(1, 1);
  private long room;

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
