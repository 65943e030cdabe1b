package aloof.storage.replica;

import aloof.model.Attributes;
import aloof.model.Rows;
import aloof.proto.RivalQuery;
import aloof.proto.RowExpiry;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.catalog.CatalogView;
import aloof.storage.piece.IdJoin;
import aloof.storage.piece.Piece;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells whether a load that is not committed yet would overrule changes that its sender has not
 * seen, or strip records of what its rows lack. It reads what compaction keeps for their undo:
 * their ids with their positions, and expired rows.
 */
record Rivals(CatalogView view, RivalQuery query) {
  /**
   * @param stored one partition's visible pieces, newest first
   */
  boolean touch(List<Piece> fresh, List<ListedPiece> stored) {
    return (query.hasExpiredBeforeMillis() && fresh.stream().anyMatch(this::hasExpiredRow))
        || (query.hasFromPosition() && changedSince(fresh, stored))
        || ((query.getWithTime() || query.getWithAttributesCount() > 0) && strips(fresh, stored))
        || (query.getAnyTrace() && !shared(fresh, stored).stream().allMatch(BitSet::isEmpty));
  }

  private boolean hasExpiredRow(Piece fresh) {
    return !fresh.tombstones() && !fresh.olderThan(query.getExpiredBeforeMillis()).isEmpty();
  }

  private boolean strips(List<Piece> fresh, List<ListedPiece> stored) {
    List<Piece> all = new ArrayList<>(fresh);
    all.removeIf(each -> each.tombstones() || each.stamps());
    int own = all.size();
    List<ListedPiece> records = stored.stream().filter(each -> !each.piece().stamps()).toList();
    all.addAll(ListedPiece.pieces(records));
    long[] expired = records.stream().mapToLong(each -> expiredBefore(each, Set.of())).toArray();
    var found = new AtomicBoolean();
    IdJoin.run(
        all,
        own,
        (newer, newRow, older, row) -> {
          Piece old = all.get(older);
          if (!found.get()
              && newer < own
              && older >= own
              && !old.tombstones()
              && old.time(row) >= expired[older - own]) {
            found.set(hasMore(records.get(older - own), row, all.get(newer).attributes(newRow)));
          }
        });
    return found.get();
  }

  private boolean hasMore(ListedPiece listed, int row, byte[] newAttributes) {
    Piece piece = listed.piece();
    List<String> names =
        BankSchemas.stored(view.head(), listed.ref().getColumns()).getAttributesList();
    Set<String> lost =
        Sets.difference(
            Attributes.decode(names, piece.attributes(row)).keySet(),
            Attributes.decode(query.getNewAttributesList(), newAttributes).keySet());
    return (query.getWithTime() && piece.time(row) != Rows.NO_TIME)
        || !Collections.disjoint(lost, query.getWithAttributesList());
  }

  /** Also true if the changes' undo has ended, since their traces may be gone. */
  private boolean changedSince(List<Piece> fresh, List<ListedPiece> stored) {
    long first = query.getFromPosition();
    if (first < view.undoableFrom()) {
      return true;
    }
    // The keep rule's expiries are no rivals, since each snapshot repeats them.
    Set<Long> expiries =
        view.head().getExpiriesList().stream()
            .filter(expiry -> expiry.hasRecords() && expiry.getPosition() >= first)
            .map(RowExpiry::getPosition)
            .collect(Collectors.toSet());
    // With all newer pieces, which show the rows that were replaced before they expired.
    List<ListedPiece> suspects =
        stored.stream()
            .sorted(Comparator.comparingLong(each -> each.ref().getPosition()))
            .dropWhile(
                each ->
                    each.ref().getPosition() < first
                        && expiredBefore(each, expiries) == expiredBefore(each, Set.of()))
            .toList()
            .reversed();
    List<BitSet> shared = shared(fresh, suspects);
    return IntStream.range(0, suspects.size())
        .anyMatch(
            i -> !shared.get(i).isEmpty() && changed(suspects.get(i), shared.get(i), expiries));
  }

  private boolean changed(ListedPiece listed, BitSet rows, Set<Long> expiries) {
    long[] origins = listed.origins();
    BitSet expired = listed.piece().olderThan(expiredBefore(listed, Set.of()));
    expired.andNot(listed.piece().olderThan(expiredBefore(listed, expiries)));
    return expired.intersects(rows)
        || rows.stream().anyMatch(row -> origins[row] >= query.getFromPosition());
  }

  private long expiredBefore(ListedPiece listed, Set<Long> except) {
    return view.expiredBefore(listed.ref(), view.head().getPosition(), except);
  }

  /** For each stored piece, its rows that are the newest with a fresh piece's id. */
  private static List<BitSet> shared(List<Piece> fresh, List<ListedPiece> stored) {
    List<Piece> all = new ArrayList<>(fresh);
    all.addAll(ListedPiece.pieces(stored));
    List<BitSet> rows = Stream.generate(BitSet::new).limit(all.size()).toList();
    IdJoin.run(
        all,
        fresh.size(),
        (newer, _, older, row) -> {
          if (newer < fresh.size()) {
            rows.get(older).set(row);
          }
        });
    return rows.subList(fresh.size(), all.size());
  }
}
