package aloof.storage.replica;

import aloof.proto.LoadGrounds;
import aloof.proto.RowExpiry;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.Grounds;
import aloof.storage.piece.Piece;
import com.google.common.base.Suppliers;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gathers a load's {@link Grounds} from what compaction keeps of each change for its undo. */
final class GroundsFinder {
  /** An offered row's id, and the position of an expiry. */
  private record Meeting(int offered, long expiry) {}

  /** A version that was stored before that expiry. */
  private record Candidate(long origin, boolean covered) {}

  private static final BinaryOperator<Candidate> NEWER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(Candidate::origin).thenComparing(Candidate::covered));

  private final CatalogView view;
  private final Set<Long> positions = new TreeSet<>();
  private final BitSet rows = new BitSet();

  /** Only an id's last version before an expiry can have fallen to it. */
  private final Map<Meeting, Candidate> last = new HashMap<>();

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
            .filter(expiry -> !piece.stamps())
            .filter(expiry -> Catalog.isUndoable(expiry, view.head()))
            .filter(expiry -> expiry.getPosition() > listed.ref().getPosition())
            .toList();
    ids.in(
        piece,
        (offered, row) -> {
          long origin = origins.get()[row];
          if (origin >= view.undoableFrom() && counts.test(origin)) {
            rows.set(offered);
            positions.add(origin);
          }
          for (RowExpiry expiry : expiries) {
            boolean covered = !piece.tombstones() && expiry.getBeforeMillis() > piece.time(row);
            last.merge(
                new Meeting(offered, expiry.getPosition()), new Candidate(origin, covered), NEWER);
          }
        });
  }

  private Stream<Meeting> expired() {
    return last.entrySet().stream()
        .filter(each -> each.getValue().covered())
        .map(Map.Entry::getKey);
  }

  /** The offered rows that have any grounds. */
  IntStream rows() {
    return IntStream.concat(rows.stream(), expired().mapToInt(Meeting::offered)).distinct();
  }

  LoadGrounds found() {
    return Grounds.of(
        Stream.concat(positions.stream(), expired().map(Meeting::expiry))
            .collect(Collectors.toSet()));
  }
}
