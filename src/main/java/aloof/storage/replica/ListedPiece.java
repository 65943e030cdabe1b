package aloof.storage.replica;

import aloof.proto.PieceRef;
import aloof.storage.piece.Piece;
import java.util.Arrays;
import java.util.List;

/**
 * An open piece and its entry in the catalog.
 *
 * @param slice whether it is still in a bundle, whose position it then has
 */
record ListedPiece(PieceRef ref, Piece piece, boolean slice) {
  static List<Piece> pieces(List<ListedPiece> listed) {
    return listed.stream().map(ListedPiece::piece).toList();
  }

  /**
   * Orders each row among its id's versions. If that is the position of a load that can be undone,
   * that load wrote the row: a compaction's output has origins unless it lies before all such
   * loads.
   */
  long[] origins() {
    return piece
        .origins()
        .orElseGet(
            () -> {
              long[] same = new long[piece.count()];
              Arrays.fill(same, ref.getPosition());
              return same;
            });
  }
}
