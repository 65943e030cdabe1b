package aloof.storage.replica;

import aloof.storage.catalog.CatalogView;
import aloof.storage.piece.IdJoin;
import aloof.storage.piece.Piece;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells whether some committed changes touched the ids of a load that is not committed yet. It
 * reads what compaction keeps for their undo: their ids with their positions, and expired rows.
 */
record Rivals(CatalogView view, Set<Long> positions) {
  /**
   * Also true if their undo has been ended, since their traces may be gone.
   *
   * @param stored one partition's visible pieces, newest first
   */
  boolean touch(List<Piece> fresh, List<ListedPiece> stored) {
    long first = Collections.min(positions);
    if (first < view.undoableFrom()) {
      return true;
    }
    List<ListedPiece> suspects =
        stored.stream()
            .filter(
                each ->
                    each.ref().getPosition() >= first
                        || expiredBefore(each, positions) < expiredBefore(each, Set.of()))
            .toList();
    List<BitSet> shared = shared(fresh, suspects);
    return IntStream.range(0, suspects.size())
        .anyMatch(i -> !shared.get(i).isEmpty() && touch(suspects.get(i), shared.get(i)));
  }

  private boolean touch(ListedPiece listed, BitSet rows) {
    long[] origins = listed.origins();
    BitSet expired = listed.piece().olderThan(expiredBefore(listed, Set.of()));
    expired.andNot(listed.piece().olderThan(expiredBefore(listed, positions)));
    return expired.intersects(rows)
        || rows.stream().anyMatch(row -> positions.contains(origins[row]));
  }

  private long expiredBefore(ListedPiece listed, Set<Long> except) {
    return view.expiredBefore(listed.ref(), view.head().getPosition(), except);
  }

  /** For each stored piece, its rows whose id a fresh piece has too. */
  private static List<BitSet> shared(List<Piece> fresh, List<ListedPiece> stored) {
    List<Piece> all = new ArrayList<>(fresh);
    all.addAll(ListedPiece.pieces(stored));
    List<BitSet> rows = Stream.generate(BitSet::new).limit(all.size()).toList();
    IdJoin.run(
        all,
        fresh.size(),
        (newer, newerRow, older, row) -> {
          if (newer < fresh.size() || rows.get(newer).get(newerRow)) {
            rows.get(older).set(row);
          }
        });
    return rows.subList(fresh.size(), all.size());
  }
}
