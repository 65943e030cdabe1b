package aloof.storage.piece;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of several pieces that share an id. Nearly all ids occur once, so it first leaves
 * out pieces whose key ranges meet no other, then compares {@link KeyPrints}, and reads from the
 * files only the keys that are left. Those rise in each piece, so it merges them, and holds none.
 */
public final class IdJoin {
  /** Told of a row and the nearest one in an earlier piece of the list with the same id. */
  public interface Matches {
    void found(int earlierPiece, int earlierRow, int piece, int row);
  }

  /** More fresh keys than this are not gathered for a {@link KeySearch}, at 20 bytes each. */
  private static final int MOST_SOUGHT = 1 << 19;

  /** The filters take four bytes a fresh key, and all cores' together an eighth of the heap. */
  private static final long MOST_FILTERED =
      Runtime.getRuntime().maxMemory() / 8 / Runtime.getRuntime().availableProcessors() / 4;

  private record Place(int piece, int row, long key) implements Comparable<Place> {
    @Override
    public int compareTo(Place other) {
      return key != other.key ? Long.compare(key, other.key) : Integer.compare(piece, other.piece);
    }
  }

  private final List<Piece> pieces;
  private final BitSet fresh;
  private final @Nullable StoredKeys stored;

  IdJoin(List<Piece> pieces, BitSet fresh, @Nullable StoredKeys stored) {
    this.pieces = pieces;
    this.fresh = fresh;
    this.stored = stored;
  }

  /**
   * Reports every match of an id that occurs in a fresh piece, and perhaps matches of other ids.
   *
   * @param fresh places in the list
   */
  public static void run(List<Piece> pieces, BitSet fresh, Matches matches) {
    new IdJoin(pieces, fresh, null).run(noRows(pieces), matches);
  }

  /** The same where the first {@code leading} pieces are the fresh ones. */
  public static void run(List<Piece> pieces, int leading, Matches matches) {
    run(pieces, leading, null, matches);
  }

  /** The same with the filter of the pieces' partition. */
  public static void run(
      List<Piece> pieces, int leading, @Nullable StoredKeys stored, Matches matches) {
    BitSet fresh = new BitSet();
    fresh.set(0, leading);
    new IdJoin(pieces, fresh, stored).run(noRows(pieces), matches);
  }

  /** Joins these rows of each piece too. */
  void run(BitSet[] rows, Matches matches) {
    BitSet[] found = candidates();
    for (int p = 0; p < rows.length; p++) {
      rows[p].or(found[p]);
      pieces.get(p).expectKeys(rows[p]);
    }
    PriorityQueue<Place> heads = new PriorityQueue<>();
    for (int p = 0; p < rows.length; p++) {
      offer(heads, p, rows[p].nextSetBit(0));
    }
    List<Place> withKey = new ArrayList<>();
    for (Place place; (place = heads.poll()) != null; ) {
      if (!withKey.isEmpty() && withKey.getFirst().key != place.key) {
        withKey.clear();
      }
      enter(place, withKey, matches);
      offer(heads, place.piece, rows[place.piece].nextSetBit(place.row + 1));
    }
  }

  private void offer(PriorityQueue<Place> heads, int piece, int row) {
    if (row >= 0) {
      heads.add(new Place(piece, row, keys(piece).get(row)));
    }
  }

  /** {@code withKey} has the last row so far of each id with this one's key. */
  private void enter(Place place, List<Place> withKey, Matches matches) {
    for (int i = 0; i < withKey.size(); i++) {
      Place earlier = withKey.get(i);
      if (pieces.get(place.piece).sameId(place.row, pieces.get(earlier.piece), earlier.row)) {
        matches.found(earlier.piece, earlier.row, place.piece, place.row);
        withKey.set(i, place);
        return;
      }
    }
    withKey.add(place);
  }

  private static BitSet[] noRows(List<Piece> pieces) {
    return pieces.stream().map(_ -> new BitSet()).toArray(BitSet[]::new);
  }

  private PieceKeys keys(int piece) {
    return pieces.get(piece).keys();
  }

  /** For each piece, the rows that may share a fresh row's key. */
  private BitSet[] candidates() {
    BitSet[] rows = noRows(pieces);
    List<Integer> involved = overlapping();
    List<Integer> own = involved.stream().filter(fresh::get).toList();
    List<Integer> others = involved.stream().filter(p -> !fresh.get(p)).toList();
    own.forEach(p -> rows[p] = pieces.get(p).present());
    if (others.isEmpty() || count(own, rows) > MOST_SOUGHT) {
      others.forEach(p -> rows[p] = pieces.get(p).present());
    } else {
      long[] keys = own.stream().flatMapToLong(this::allKeys).toArray();
      var search =
          new KeySearch(
              stored == null ? keys : stored.narrow(keys, Lists.transform(others, pieces::get)));
      others.forEach(p -> rows[p] = search.candidates(pieces.get(p)));
    }
    List<Integer> left = others.stream().filter(p -> !rows[p].isEmpty()).toList();
    // Each round's filters have few keys left to tell apart, and so make fewer mistakes.
    for (int round = 1; round <= 2 && count(own, rows) <= MOST_FILTERED; round++) {
      narrow(own, left, rows, round);
    }
    return rows;
  }

  private LongStream allKeys(int piece) {
    long[] keys = new long[pieces.get(piece).count()];
    keys(piece).read(keys);
    return pieces.get(piece).present().stream().mapToLong(row -> keys[row]);
  }

  private static long count(List<Integer> some, BitSet[] rows) {
    return some.stream().mapToLong(p -> rows[p].cardinality()).sum();
  }

  /** Drops most of the rows whose print no fresh row has, and of the fresh ones that are alone. */
  private void narrow(List<Integer> own, List<Integer> others, BitSet[] rows, int seed) {
    long count = count(own, rows);
    KeyFilter seen = KeyFilter.forKeys(count, seed);
    KeyFilter twice = KeyFilter.forKeys(count, seed);
    own.forEach(p -> remember(p, rows[p], seen, twice));
    for (int p : others) {
      rows[p] = passing(p, rows[p], seen);
      remember(p, rows[p], seen, twice);
    }
    own.forEach(p -> rows[p] = passing(p, rows[p], twice));
  }

  private void remember(int piece, BitSet rows, KeyFilter seen, KeyFilter twice) {
    for (int from = rows.nextSetBit(0), to; from >= 0; from = rows.nextSetBit(to)) {
      to = rows.nextClearBit(from);
      keys(piece).prints().noteRepeats(from, to, seen, twice);
    }
  }

  private BitSet passing(int piece, BitSet rows, KeyFilter filter) {
    BitSet passed = new BitSet();
    for (int from = rows.nextSetBit(0), to; from >= 0; from = rows.nextSetBit(to)) {
      to = rows.nextClearBit(from);
      keys(piece).prints().sift(filter, from, to, passed);
    }
    return passed;
  }

  /** The pieces, in list order, whose key range meets another's and that of the fresh ones. */
  private List<Integer> overlapping() {
    long low = fresh.stream().mapToLong(p -> keys(p).min).min().orElse(Long.MAX_VALUE);
    long high = fresh.stream().mapToLong(p -> keys(p).max).max().orElse(Long.MIN_VALUE);
    List<Integer> byKey =
        IntStream.range(0, pieces.size())
            .filter(p -> keys(p).min <= high && keys(p).max >= low)
            .boxed()
            .sorted(Comparator.comparingLong(p -> keys(p).min))
            .toList();
    List<Integer> involved = new ArrayList<>();
    long reach = Long.MIN_VALUE;
    for (int i = 0; i < byKey.size(); i++) {
      PieceKeys keys = keys(byKey.get(i));
      if ((i > 0 && keys.min <= reach)
          || (i + 1 < byKey.size() && keys(byKey.get(i + 1)).min <= keys.max)) {
        involved.add(byKey.get(i));
      }
      reach = Math.max(reach, keys.max);
    }
    involved.sort(null);
    return involved;
  }
}
