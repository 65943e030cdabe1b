package aloof.storage.catalog;

import aloof.proto.LoadNote;
import aloof.proto.LoadReceipt;
import aloof.proto.SavedCatalog;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** The part of the {@link Catalog} that remembers committed loads: their receipts and notes. */
final class LoadBook {
  /** More are kept while they can be undone. */
  private static final int KEPT_RECEIPTS = 50_000;

  private final Map<String, LoadReceipt> byKey = new HashMap<>();
  private final NavigableMap<Long, LoadReceipt> byPosition = new TreeMap<>();
  private final Map<String, LoadNote> notes = new TreeMap<>();

  Optional<LoadReceipt> receipt(String key) {
    return Optional.ofNullable(byKey.get(key));
  }

  /** Newest first. */
  List<LoadReceipt> newest(int limit) {
    return byPosition.descendingMap().values().stream().limit(Math.max(0, limit)).toList();
  }

  /** Oldest first. */
  Collection<LoadReceipt> from(long position) {
    return byPosition.tailMap(position, true).values();
  }

  LoadNote note(String name) {
    return notes.getOrDefault(name, LoadNote.getDefaultInstance()).toBuilder()
        .clearPrevious()
        .build();
  }

  void add(LoadReceipt receipt, List<LoadNote> left, long undoableFrom) {
    if (receipt.getUndoes() > 0) {
      restoreNotes(receipt);
    }
    for (LoadNote note : left) {
      if (receipt.hasIds()) {
        replaceNote(note.getName(), note.getValue(), receipt.getPosition());
      } else {
        notes.put(note.getName(), note);
      }
    }
    remember(receipt);
    while (byKey.size() > KEPT_RECEIPTS && byPosition.firstKey() < undoableFrom) {
      byKey.remove(Objects.requireNonNull(byPosition.pollFirstEntry()).getValue().getKey());
    }
  }

  /** So that a query's watermark goes back with its rows, unless a later load has moved it. */
  private void restoreNotes(LoadReceipt undo) {
    for (LoadNote note : List.copyOf(notes.values())) {
      if (note.getPosition() == undo.getUndoes() && note.hasPrevious()) {
        replaceNote(note.getName(), note.getPrevious(), undo.getPosition());
      } else if (note.getPosition() == undo.getUndoes()) {
        notes.remove(note.getName());
      }
    }
  }

  private void replaceNote(String name, ByteString value, long position) {
    var note = LoadNote.newBuilder().setName(name).setValue(value).setPosition(position);
    Optional.ofNullable(notes.get(name)).ifPresent(old -> note.setPrevious(old.getValue()));
    notes.put(name, note.build());
  }

  private void remember(LoadReceipt receipt) {
    byKey.put(receipt.getKey(), receipt);
    byPosition.put(receipt.getPosition(), receipt);
  }

  void save(SavedCatalog.Builder saved) {
    saved.addAllReceipts(byPosition.values()).addAllNotes(notes.values());
  }

  void restore(SavedCatalog saved) {
    byKey.clear();
    byPosition.clear();
    saved.getReceiptsList().forEach(this::remember);
    notes.clear();
    saved.getNotesList().forEach(note -> notes.put(note.getName(), note));
  }
}
