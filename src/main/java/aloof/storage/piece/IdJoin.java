package aloof.storage.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the rows of several pieces that share an id. Nearly all ids occur once, so it first leaves
 * out pieces whose key ranges meet no other, then passes the keys through a filter small enough for
 * the processor's cache, and joins exactly only those that the filter may have seen twice.
 */
public final class IdJoin {
  /** Told of a row and the nearest one in an earlier piece of the list with the same id. */
  public interface Matches {
    void found(int earlierPiece, int earlierRow, int piece, int row);
  }

  private static final long SPREAD = 0x9e3779b97f4a7c15L;

  /** A filter this small stays in the cache, so it may be roomier than it has to be. */
  private static final int CACHED_WORDS = 16 << 10;

  /** The rows of a piece that a filter let through. */
  private record Passed(int piece, long[] keys, int[] rows) {
    void markIn(long[] filter, int shift) {
      for (long key : keys) {
        long hash = key * SPREAD;
        filter[(int) (hash >>> shift)] |= bits(hash);
      }
    }
  }

  private final List<Piece> pieces;
  private long[] tableKeys = new long[64];

  /** A piece's place in the list plus one, above a row; 0 marks a free slot. */
  private long[] tableRows = new long[64];

  private int tableSize;

  private IdJoin(List<Piece> pieces) {
    this.pieces = pieces;
  }

  /**
   * Reports every match of an id that occurs in one of the first {@code leading} pieces, and
   * perhaps matches of other ids.
   */
  public static void run(List<Piece> pieces, int leading, Matches matches) {
    new IdJoin(pieces).join(leading, matches);
  }

  private void join(int leading, Matches matches) {
    List<Integer> involved = overlapping(leading);
    if (involved.isEmpty()) {
      return;
    }
    long[] keys = new long[involved.stream().mapToInt(this::count).max().orElseThrow()];
    long leadingRows = involved.stream().filter(p -> p < leading).mapToLong(this::count).sum();
    long words = Math.max(leadingRows / 5, Math.clamp(leadingRows, 1024, CACHED_WORDS));
    int shift = Long.numberOfLeadingZeros(words);
    long[] seen = new long[1 << (64 - shift)];
    long[] twice = new long[seen.length];
    int[] rows = new int[keys.length];
    List<Passed> later = new ArrayList<>();
    for (int p : involved) {
      pieces.get(p).readKeys(keys);
      if (p < leading) {
        remember(keys, count(p), shift, seen, twice);
      } else {
        Passed passed = pass(p, keys, shift, seen, rows);
        passed.markIn(twice, shift);
        later.add(passed);
      }
    }
    for (int p : involved) {
      if (p < leading) {
        pieces.get(p).readKeys(keys);
        enter(pass(p, keys, shift, twice, rows), matches);
      }
    }
    later.forEach(passed -> enter(passed, matches));
  }

  private int count(int piece) {
    return pieces.get(piece).count();
  }

  private static void remember(long[] keys, int rows, int shift, long[] seen, long[] twice) {
    for (int row = 0; row < rows; row++) {
      long hash = keys[row] * SPREAD;
      int word = (int) (hash >>> shift);
      long bits = bits(hash);
      if ((seen[word] & bits) == bits) {
        twice[word] |= bits;
      }
      seen[word] |= bits;
    }
  }

  /** Uses {@code keys} and {@code rows} as scratch space. */
  private Passed pass(int piece, long[] keys, int shift, long[] filter, int[] rows) {
    int passed = sift(keys, count(piece), shift, filter, rows);
    return new Passed(piece, Arrays.copyOf(keys, passed), Arrays.copyOf(rows, passed));
  }

  private static int sift(long[] keys, int count, int shift, long[] filter, int[] rows) {
    int passed = 0;
    for (int row = 0; row < count; row++) {
      long hash = keys[row] * SPREAD;
      long bits = bits(hash);
      if ((filter[(int) (hash >>> shift)] & bits) == bits) {
        keys[passed] = keys[row];
        rows[passed++] = row;
      }
    }
    return passed;
  }

  private static long bits(long hash) {
    long mixed = (hash ^ (hash >>> 32)) * SPREAD;
    return 1L << (mixed >>> 58) | 1L << ((mixed >>> 52) & 63) | 1L << ((mixed >>> 46) & 63);
  }

  /** The pieces, in list order, whose key range meets another's and that of the leading ones. */
  private List<Integer> overlapping(int leading) {
    List<Piece> first = pieces.subList(0, leading);
    long low = first.stream().mapToLong(Piece::minKey).min().orElse(Long.MAX_VALUE);
    long high = first.stream().mapToLong(Piece::maxKey).max().orElse(Long.MIN_VALUE);
    List<Integer> byKey =
        IntStream.range(0, pieces.size())
            .filter(p -> pieces.get(p).minKey() <= high && pieces.get(p).maxKey() >= low)
            .boxed()
            .sorted(Comparator.comparingLong(p -> pieces.get(p).minKey()))
            .toList();
    List<Integer> involved = new ArrayList<>();
    long reach = Long.MIN_VALUE;
    for (int i = 0; i < byKey.size(); i++) {
      Piece piece = pieces.get(byKey.get(i));
      if ((i > 0 && piece.minKey() <= reach)
          || (i + 1 < byKey.size() && pieces.get(byKey.get(i + 1)).minKey() <= piece.maxKey())) {
        involved.add(byKey.get(i));
      }
      reach = Math.max(reach, piece.maxKey());
    }
    involved.sort(null);
    return involved;
  }

  private void enter(Passed passed, Matches matches) {
    for (int i = 0; i < passed.keys.length; i++) {
      enter(passed.keys[i], passed.piece, passed.rows[i], matches);
    }
  }

  private void enter(long key, int piece, int row, Matches matches) {
    if (2 * tableSize == tableKeys.length) {
      grow();
    }
    int slot = home(key);
    for (; tableRows[slot] != 0; slot = next(slot)) {
      int earlierPiece = (int) (tableRows[slot] >>> 32) - 1;
      int earlierRow = (int) tableRows[slot];
      if (tableKeys[slot] == key
          && (!pieces.get(piece).textIds()
              || pieces.get(piece).id(row).equals(pieces.get(earlierPiece).id(earlierRow)))) {
        matches.found(earlierPiece, earlierRow, piece, row);
        break;
      }
    }
    tableSize += tableRows[slot] == 0 ? 1 : 0;
    tableKeys[slot] = key;
    tableRows[slot] = (piece + 1L) << 32 | row;
  }

  private void grow() {
    long[] keys = tableKeys;
    long[] rows = tableRows;
    tableKeys = new long[2 * keys.length];
    tableRows = new long[2 * keys.length];
    for (int old = 0; old < keys.length; old++) {
      if (rows[old] != 0) {
        int slot = home(keys[old]);
        while (tableRows[slot] != 0) {
          slot = next(slot);
        }
        tableKeys[slot] = keys[old];
        tableRows[slot] = rows[old];
      }
    }
  }

  /** A partition's keys share the high bits of their mix, so this takes the low ones. */
  private int home(long key) {
    return (int) IdKeys.mix(key) & (tableKeys.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (tableKeys.length - 1);
  }
}
