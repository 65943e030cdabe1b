package aloof.storage.replica;

import aloof.proto.LoadGrounds;
import aloof.proto.RowExpiry;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.Grounds;
import aloof.storage.piece.Piece;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;

/** Gathers a load's {@link Grounds} from what compaction keeps of each change for its undo. */
final class GroundsFinder {
  private final CatalogView view;
  private final Set<Long> positions = new TreeSet<>();

  GroundsFinder(CatalogView view) {
    this.view = view;
  }

  /** Adds the changes that have written this piece's rows with these ids, or expired them. */
  void add(ListedPiece listed, OfferedIds ids) {
    Piece piece = listed.piece();
    BitSet rows = new BitSet();
    ids.in(piece, (_, row) -> rows.set(row));
    if (rows.isEmpty()) {
      return;
    }
    long[] origins = listed.origins();
    rows.stream()
        .mapToLong(row -> origins[row])
        .filter(origin -> origin >= view.undoableFrom())
        .forEach(positions::add);
    if (piece.stamps() || piece.tombstones()) {
      return;
    }
    long earliest = rows.stream().mapToLong(piece::time).min().orElseThrow();
    for (RowExpiry expiry : view.head().getExpiriesList()) {
      if (Catalog.isUndoable(expiry, view.head())
          && expiry.getPosition() > listed.ref().getPosition()
          && expiry.getBeforeMillis() > earliest) {
        positions.add(expiry.getPosition());
      }
    }
  }

  LoadGrounds found() {
    return Grounds.of(positions);
  }
}
