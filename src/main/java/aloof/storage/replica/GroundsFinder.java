package aloof.storage.replica;

import aloof.proto.LoadGrounds;
import aloof.proto.RowExpiry;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.Grounds;
import aloof.storage.piece.Piece;
import com.google.common.base.Suppliers;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Gathers a load's {@link Grounds} from what compaction keeps of each change for its undo. */
final class GroundsFinder {
  private final CatalogView view;
  private final Set<Long> positions = new TreeSet<>();
  private final BitSet rows = new BitSet();

  GroundsFinder(CatalogView view) {
    this.view = view;
  }

  /**
   * Adds the changes that have written this piece's rows with these ids, or expired them.
   *
   * @param counts which of the former, by position
   */
  void add(ListedPiece listed, OfferedIds ids, LongPredicate counts) {
    Piece piece = listed.piece();
    Supplier<long[]> origins = Suppliers.memoize(listed::origins);
    List<RowExpiry> expiries =
        view.head().getExpiriesList().stream()
            .filter(expiry -> !piece.stamps() && !piece.tombstones())
            .filter(expiry -> Catalog.isUndoable(expiry, view.head()))
            .filter(expiry -> expiry.getPosition() > listed.ref().getPosition())
            .toList();
    ids.in(
        piece,
        (offered, row) -> {
          long origin = origins.get()[row];
          if (origin >= view.undoableFrom() && counts.test(origin)) {
            add(offered, origin);
          }
          for (RowExpiry expiry : expiries) {
            if (expiry.getBeforeMillis() > piece.time(row)) {
              add(offered, expiry.getPosition());
            }
          }
        });
  }

  private void add(int offered, long position) {
    rows.set(offered);
    positions.add(position);
  }

  /** The offered rows that have any grounds. */
  IntStream rows() {
    return rows.stream();
  }

  LoadGrounds found() {
    return Grounds.of(positions);
  }
}
