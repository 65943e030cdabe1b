package aloof.storage.load;

import aloof.proto.StoredId;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Stamp;
import aloof.storage.piece.Version;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One of an update's two rows, whose id lacks the other in this load. Either the update has changed
 * the id, or the other row is in another load.
 *
 * @param first whether it is the row from before the update
 * @param newer the id's rows of higher versions
 * @param older its other rows, newest first
 */
record LoneRow(Offer offer, boolean first, List<Offer> newer, List<Offer> older, StoredId stored) {
  /**
   * Those among one partition's sorted rows.
   *
   * @param before the operation of an update's first row, and {@code after} that of its second
   */
  static List<LoneRow> find(
      List<Offer> sorted,
      Operation before,
      Operation after,
      Predicate<Version> wanted,
      int partition,
      IdLookup lookup) {
    List<LoneRow> found = new ArrayList<>();
    for (int from = 0, to; from < sorted.size(); from = to) {
      to = end(sorted, from, sorted.get(from)::sameId);
      addOfOneId(sorted.subList(from, to), before, after, found);
    }
    found.removeIf(lone -> !wanted.test(lone.offer.version()));
    List<StoredId> stored = lookup.ask(partition, Lists.transform(found, LoneRow::id));
    return IntStream.range(0, found.size())
        .mapToObj(i -> found.get(i).with(stored.get(i)))
        .toList();
  }

  private static void addOfOneId(
      List<Offer> rows, Operation before, Operation after, List<LoneRow> found) {
    for (int from = 0, to; from < rows.size(); from = to) {
      to = end(rows, from, rows.get(from)::sameIdAndVersion);
      List<Operation> said = Lists.transform(rows.subList(from, to), Offer::operation);
      // Any other row of its version overrules the first, even a bad one.
      boolean first = said.stream().allMatch(before::equals);
      if (first || (said.contains(after) && !said.contains(before))) {
        found.add(
            new LoneRow(
                rows.get(from),
                first,
                rows.subList(0, from),
                rows.subList(said.contains(Operation.CLEAR) ? to - 1 : to, rows.size()),
                StoredId.getDefaultInstance()));
      }
    }
  }

  private static int end(List<Offer> rows, int from, Predicate<Offer> same) {
    int to = from + 1;
    while (to < rows.size() && same.test(rows.get(to))) {
      to++;
    }
    return to;
  }

  private IdLookup.Id id() {
    return new IdLookup.Id(offer.key(), offer.text(), offer.version());
  }

  private LoneRow with(StoredId found) {
    return new LoneRow(offer, first, newer, older, found);
  }

  /** The sign of the stored version against this one. */
  private int order(Version version) {
    return stored.hasVersion() ? Version.of(stored.getVersion()).compareTo(version) : -1;
  }

  /** Whether an earlier load had the other row, under this id. */
  boolean isPaired() {
    return order(offer.version()) == 0 && first != (stored.getContent() == Stamp.BEFORE);
  }

  /** Whether an earlier load had this very row. */
  boolean isReplay() {
    return order(offer.version()) == 0 && !isPaired();
  }

  /** For a first row: whether it would be the id's last word, and end a record. */
  boolean wouldDelete() {
    return order(offer.version()) < 0
        && (stored.getRecord() || older.stream().anyMatch(row -> row.operation().stores()))
        && newer.stream()
            .allMatch(row -> !row.operation().isGood() || row.operation() == offer.operation());
  }

  /** For a second row: whether this load has the id's deletion just before it. */
  boolean followsDeletion() {
    return !older.isEmpty()
        && older.getFirst().operation().isGood()
        && !older.getFirst().operation().stores();
  }

  private boolean followsOwnRow() {
    return !older.isEmpty() && order(older.getFirst().version()) < 0;
  }

  /**
   * For a second row that {@link #keptItsId}: whether the record was deleted by hand or has
   * expired. The source may have deleted it too, and given its id to another.
   */
  boolean lostItsRecord() {
    return order(offer.version()) < 0 && !followsOwnRow() && !stored.getRecord();
  }

  /** For a second row: whether its id is known to have been in use just before the update. */
  boolean keptItsId() {
    if (order(offer.version()) >= 0) {
      return isPaired();
    }
    return followsOwnRow()
        ? older.getFirst().operation().stores()
        : stored.getRecord() || stored.getContent() > 0;
  }
}
