package aloof.storage.catalog;

import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.Changes;
import aloof.proto.ChangesQuery;
import aloof.proto.LoadNote;
import aloof.proto.LoadReceipt;
import aloof.proto.RequestArrival;
import aloof.proto.RowExpiry;
import aloof.proto.SavedCatalog;
import aloof.proto.SeenRecords;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** The part of the {@link Catalog} that remembers committed loads: their receipts and notes. */
final class LoadBook {
  /** More are kept while they can be undone. */
  private static final int KEPT_RECEIPTS = 50_000;

  private final Map<String, LoadReceipt> byKey = new HashMap<>();
  private final NavigableMap<Long, LoadReceipt> byPosition = new TreeMap<>();
  private final Map<String, NoteVersions> notes = new TreeMap<>();

  /** By a load's position, the revision at which it or an undo in its chain was last repeated. */
  private final NavigableMap<Long, Long> repeats = new TreeMap<>();

  private long newestRepeat;

  void repeated(LoadReceipt change, long revision) {
    newestRepeat = Math.max(newestRepeat, revision);
    repeats.merge(root(change.getPosition()), revision, Math::max);
  }

  /** Each undo in a chain reverses what a repeat of any link has acknowledged. */
  long lastRepeat(long position) {
    return repeats.getOrDefault(root(position), 0L);
  }

  private long root(long position) {
    long root = position;
    for (long link = position; link > 0; link = undoneBy(link)) {
      root = link;
    }
    return root;
  }

  private long undoneBy(long position) {
    return byPosition.getOrDefault(position, LoadReceipt.getDefaultInstance()).getUndoes();
  }

  Optional<LoadReceipt> receipt(String key) {
    return Optional.ofNullable(byKey.get(key));
  }

  Optional<LoadReceipt> receiptAt(long position) {
    return Optional.ofNullable(byPosition.get(position));
  }

  /** The last load up to this position that brought records. */
  Optional<LoadReceipt> lastWithRecords(long position) {
    return byPosition.headMap(position, true).descendingMap().values().stream()
        .filter(load -> !load.getDeletion() && !load.getExpiry() && load.getUndoes() == 0)
        .filter(load -> load.getRows() > 0)
        .findFirst();
  }

  /** Newest first. */
  List<LoadReceipt> newest(int limit) {
    return byPosition.descendingMap().values().stream().limit(Math.max(0, limit)).toList();
  }

  /** Oldest first. */
  Collection<LoadReceipt> from(long position) {
    return byPosition.tailMap(position, true).values();
  }

  /**
   * Whether the records before an event time are the same at two positions. They are if no load in
   * between adds or hides one. Its check saw all that it hides, but for the rows of changes since
   * that check, so those must have added none either.
   */
  boolean spare(long beforeMillis, long counted, long newest) {
    long checked =
        from(counted + 1).stream()
            .mapToLong(load -> load.getReach().getCheckedPosition())
            .reduce(counted, Math::min);
    return counted <= newest
        && from(checked + 1).stream()
                .filter(load -> load.hasReach() && load.getReach().getFromMillis() >= beforeMillis)
                .count()
            == newest - checked;
  }

  /** As in a {@code LoadsQuery}. The oldest receipt stands in for any that are forgotten. */
  List<LoadReceipt> undosAfter(long position, Set<Integer> orRestamped) {
    boolean forgot =
        !orRestamped.isEmpty() && !byPosition.isEmpty() && byPosition.firstKey() > position + 1;
    return from(position + 1).stream()
        .filter(
            load ->
                load.getUndoes() > 0
                    || load.getRestampedList().stream().anyMatch(orRestamped::contains)
                    || (forgot && load.getPosition() == byPosition.firstKey()))
        .toList();
  }

  /** Newest first, the loads that have one of these positions among their {@link Grounds}. */
  List<LoadReceipt> restingOn(List<Long> positions) {
    long first = Collections.min(positions);
    boolean versioned = receiptAt(first).filter(LoadReceipt::hasPassedOver).isPresent();
    return from(first + 1).stream()
        .filter(
            load ->
                Grounds.includeAny(load.getGrounds(), positions)
                    || (versioned && Grounds.areUnknown(load)))
        .toList()
        .reversed();
  }

  /** As in a {@code LoadsQuery}. */
  List<LoadReceipt> versionedExcept(long query, long undoableFrom) {
    return from(undoableFrom).stream()
        .filter(
            change ->
                receiptAt(root(change.getPosition()))
                    .filter(load -> load.hasPassedOver() && load.getQuery() != query)
                    .isPresent())
        .toList();
  }

  /** Only to replay a commit of release 0.4.0. */
  boolean anyBegunAfter(RequestArrival arrival) {
    return from(arrival.getPosition() + 1).stream()
        .filter(load -> load.getBegunRevision() > arrival.getRevision())
        .anyMatch(load -> !arrival.getAheadList().contains(load.getPosition()));
  }

  /** It stays the same until a change is made or repeated. */
  SeenRecords seen() {
    return byPosition.isEmpty()
        ? SeenRecords.getDefaultInstance()
        : Etags.after(byPosition.lastEntry().getValue(), newestRepeat);
  }

  Changes changes(ChangesQuery query, CatalogHead head, Instant now) {
    SeenRecords seen = query.getSince();
    var changes = Changes.newBuilder();
    from(seen.getPosition() + 1).stream()
        .filter(change -> !change.getKeepRule())
        .findFirst()
        .ifPresent(first -> changes.getRivalsBuilder().setFromPosition(first.getPosition()));
    // Nothing tells which ids such a load has passed over, but the bank knew each of them.
    if (from(seen.getPosition() + 1).stream().anyMatch(LoadReceipt::hasGrounds)) {
      changes.getRivalsBuilder().setAnyTrace(true);
    }
    head.getExpiriesList().stream()
        .filter(RowExpiry::hasRecords)
        .filter(
            expiry ->
                expiry.getPosition() > seen.getPosition()
                    || (lastRepeat(expiry.getPosition()) > seen.getRevision()
                        && !isUndone(expiry.getPosition())))
        .mapToLong(RowExpiry::getBeforeMillis)
        .max()
        .ifPresent(millis -> changes.getRivalsBuilder().setExpiredBeforeMillis(millis));
    return changes
        .setUnknown(!has(seen))
        .setErasedEarly(erasedEarly(head, now))
        .setRepeated(lastRepeat(query.getLoad()) > seen.getRevision())
        .setPosition(head.getPosition())
        .build();
  }

  /** Whether a change of the last day has removed ids whose traces may be gone already. */
  private boolean erasedEarly(CatalogHead head, Instant now) {
    long since = now.minus(CatalogLeader.UNDO_TIME).toEpochMilli();
    return byPosition.headMap(head.getUndoableFrom(), false).descendingMap().values().stream()
        .takeWhile(change -> change.getTimeMillis() > since)
        .anyMatch(
            change ->
                change.getRows()
                    > (change.getDeletion() ? 0 : change.getAdded() + change.getReplaced()));
  }

  private boolean has(SeenRecords seen) {
    LoadReceipt last = byPosition.get(seen.getPosition());
    return last == null ? seen.getPosition() == 0 : Catalog.stamp(last) == seen.getStamp();
  }

  /** That of the newest load which stands, so that a query's watermark goes back with its rows. */
  LoadNote note(String name) {
    return notes.getOrDefault(name, new NoteVersions()).standing();
  }

  List<String> noteNames(String prefix) {
    return notes.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  /** Whether {@link #note} still gives the one that a loader has read. */
  boolean stands(LoadNote read) {
    return version(note(read.getName())) == read.getPosition();
  }

  /** A note of release 0.1.0 has position 0, so having none needs another number. */
  static long version(LoadNote note) {
    return note.getName().isEmpty() ? -1 : note.getPosition();
  }

  void add(LoadReceipt receipt, CatalogCommand.Commit commit, long undoableFrom) {
    // Undoing an undo puts its load back, and so on down the chain.
    boolean undone = true;
    for (long load = receipt.getUndoes(); load > 0; undone = !undone) {
      // An undo of an earlier release has no such condition, and keeps its meaning on replay.
      if (commit.hasUnrepeatedSince()) {
        markOldPolls(load, undone);
      }
      markNotes(load, undone);
      load = undoneBy(load);
    }
    for (LoadNote note : commit.getNotesList()) {
      boolean ofFeed =
          commit.getIfNotesList().stream().anyMatch(read -> read.getName().equals(note.getName()));
      LoadNote version = note.toBuilder().clearIdle().setPosition(receipt.getPosition()).build();
      notes
          .computeIfAbsent(note.getName(), _ -> new NoteVersions())
          .add(version, ofFeed, receipt.getRows() > 0 || note.getNeverIdle(), undoableFrom);
    }
    remember(receipt);
    while (byKey.size() > KEPT_RECEIPTS && byPosition.firstKey() < undoableFrom) {
      byKey.remove(Objects.requireNonNull(byPosition.pollFirstEntry()).getValue().getKey());
    }
    repeats.headMap(byPosition.firstKey()).clear();
  }

  private void markOldPolls(long load, boolean undone) {
    // One whose own undo stands doesn't come back with the load.
    LongPredicate follows = poll -> tookNoRow(poll) && (undone || !isUndone(poll));
    notes.values().forEach(versions -> versions.markOldPolls(load, undone, follows));
  }

  private boolean isUndone(long position) {
    return from(position + 1).stream()
        .anyMatch(later -> later.getUndoes() == position && !isUndone(later.getPosition()));
  }

  private boolean tookNoRow(long position) {
    LoadReceipt load = byPosition.get(position);
    return load != null && load.getRows() == 0;
  }

  private void markNotes(long load, boolean undone) {
    notes.values().forEach(versions -> versions.mark(load, undone));
  }

  private void remember(LoadReceipt receipt) {
    byKey.put(receipt.getKey(), receipt);
    byPosition.put(receipt.getPosition(), receipt);
  }

  void save(SavedCatalog.Builder saved) {
    saved.addAllReceipts(byPosition.values()).putAllRepeats(repeats);
    notes.values().forEach(versions -> saved.addNotes(versions.save()));
  }

  void restore(SavedCatalog saved) {
    byKey.clear();
    byPosition.clear();
    saved.getReceiptsList().forEach(this::remember);
    repeats.clear();
    repeats.putAll(saved.getRepeatsMap());
    newestRepeat = repeats.values().stream().reduce(0L, Math::max);
    notes.clear();
    saved.getNotesList().forEach(note -> notes.put(note.getName(), NoteVersions.restore(note)));
  }
}
