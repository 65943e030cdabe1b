package aloof.storage.replica;

import aloof.storage.piece.IdJoin;
import aloof.storage.piece.SharedIds;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts out a partition's rows that share an id. Undoing the loads from some position on, newest
 * first, needs each id's versions since then, and the last one before.
 */
final class Versions {
  /** A row, in the piece at this index. */
  record Place(int piece, int row) {}

  private final List<ListedPiece> pieces;
  private final long from;
  private final Set<Long> skipped;
  private final Map<Integer, Optional<long[]>> origins = new HashMap<>();
  private final BitSet[] older;

  /** Only for the ids whose newest version is from a position of interest. */
  private final PlaceMap newestOf;

  private final PlaceMap previousOf;

  /**
   * Joins the pieces.
   *
   * @param pieces in {@link CatalogView#READING_ORDER}
   * @param from the first position of interest
   * @param skipped no version from these positions is {@link #previous}
   * @param each is told of every match too
   */
  Versions(
      List<ListedPiece> pieces, long from, Set<Long> skipped, SharedIds ids, IdJoin.Matches each) {
    this.skipped = skipped;
    this.pieces = pieces;
    this.from = from;
    this.older = new BitSet[pieces.size()];
    Arrays.setAll(older, _ -> new BitSet());
    this.newestOf = new PlaceMap();
    this.previousOf = new PlaceMap();
    ids.join(
        ListedPiece.pieces(pieces),
        (newer, newerRow, piece, row) -> {
          link(new Place(newer, newerRow), new Place(piece, row));
          each.found(newer, newerRow, piece, row);
        });
  }

  private void link(Place newer, Place place) {
    older[place.piece].set(place.row);
    Place newest = isNewest(newer) ? newer : newestOf.get(newer);
    if (newest == null
        || pieces.get(newest.piece).ref().getPosition() < from
        || origin(newest) < from) {
      return;
    }
    newestOf.put(place, newest);
    // The history comes last whatever its age, and a deletion may have an id twice.
    Place best = previousOf.get(newest);
    if (origin(place) < from
        && !skipped.contains(origin(place))
        && (best == null || origin(place) > origin(best))) {
      previousOf.put(newest, place);
    }
  }

  /** The newest version of a {@link #recent} row's id. */
  Place newest(Place place) {
    return Objects.requireNonNullElse(newestOf.get(place), place);
  }

  boolean isNewest(Place place) {
    return !older[place.piece].get(place.row);
  }

  /** See {@link ListedPiece#origins}. */
  long origin(Place place) {
    ListedPiece listed = pieces.get(place.piece);
    Optional<long[]> stored = origins.computeIfAbsent(place.piece, _ -> listed.piece().origins());
    return stored.isPresent() ? stored.get()[place.row] : listed.ref().getPosition();
  }

  /** A piece's rows that were written at a position of interest. */
  BitSet recent(int piece) {
    BitSet rows = new BitSet();
    ListedPiece listed = pieces.get(piece);
    if (listed.ref().getPosition() < from) {
      return rows;
    }
    Optional<long[]> stored = listed.piece().origins();
    rows.or(listed.piece().present());
    stored.ifPresent(
        column ->
            IntStream.range(0, column.length)
                .filter(row -> column[row] < from)
                .forEach(rows::clear));
    return rows;
  }

  /** The last version before the positions of interest, of a newest one that is {@link #recent}. */
  @Nullable Place previous(Place newest) {
    return previousOf.get(newest);
  }

  /** A piece's rows that an undo may need: the recent ones, and those {@link #previous} to them. */
  BitSet neededForUndo(int piece) {
    BitSet rows = recent(piece);
    older[piece].stream()
        .forEach(
            row -> {
              Place place = new Place(piece, row);
              Place newest = newestOf.get(place);
              if (newest != null && place.equals(previousOf.get(newest))) {
                rows.set(row);
              }
            });
    return rows;
  }

  /** Eight bytes a row, in the pieces that have any entry: a load may replace millions. */
  private final class PlaceMap {
    private final Map<Integer, long[]> packed = new HashMap<>();

    void put(Place key, Place value) {
      packed
              .computeIfAbsent(key.piece, piece -> new long[pieces.get(piece).piece().count()])[
              key.row] =
          (value.piece + 1L) << 32 | value.row;
    }

    @Nullable Place get(Place key) {
      long[] rows = packed.get(key.piece);
      long value = rows == null ? 0 : rows[key.row];
      return value == 0 ? null : new Place((int) (value >>> 32) - 1, (int) value);
    }
  }
}
