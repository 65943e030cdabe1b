package aloof.storage.catalog;

import aloof.proto.LoadNote;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * One note's versions, so that an undo can go back to an earlier one. A feed's load without rows
 * leaves an idle version. That tells only of rows that earlier loads took, so it rests on the
 * version that it read, and falls with it.
 */
final class NoteVersions {
  /** Besides as many idle ones. */
  private static final int KEPT = 16;

  /** A feed's note keeps more versions while an undo can bring them back, up to this size. */
  private static final long FEED_BYTES = 4 << 20;

  /** Newest first, but an idle one comes right before the one that it rests on. */
  private final List<LoadNote> versions = new ArrayList<>();

  static NoteVersions restore(LoadNote saved) {
    var note = new NoteVersions();
    note.versions.add(saved.toBuilder().clearEarlier().clearPrevious().build());
    note.versions.addAll(saved.getEarlierList());
    if (saved.hasPrevious()) {
      note.versions.add(
          LoadNote.newBuilder().setName(saved.getName()).setValue(saved.getPrevious()).build());
    }
    return note;
  }

  LoadNote save() {
    return versions.getFirst().toBuilder()
        .addAllEarlier(versions.subList(1, versions.size()))
        .build();
  }

  LoadNote standing() {
    int at = standingAt();
    return at < 0 ? LoadNote.newBuilder().setForgotten(loads() >= KEPT).build() : versions.get(at);
  }

  private int standingAt() {
    int newest = -1;
    for (int at = versions.size() - 1; at >= 0; at--) {
      LoadNote version = versions.get(at);
      if (!version.getUndone() && (!version.getIdle() || newest == at + 1)) {
        newest = at;
      }
    }
    return newest;
  }

  private long loads() {
    return versions.stream().filter(version -> !version.getIdle()).count();
  }

  void mark(long position, boolean undone) {
    versions.replaceAll(
        note -> note.getPosition() == position ? note.toBuilder().setUndone(undone).build() : note);
  }

  /** Before 0.4.0, a poll's version wasn't idle, and so didn't fall or return with its load. */
  void markOldPolls(long load, boolean undone, LongPredicate follows) {
    int under = versions.stream().map(LoadNote::getPosition).toList().indexOf(load);
    for (int at = under - 1; at >= 0; at--) {
      LoadNote version = versions.get(at);
      if (version.getIdle() || (undone && version.getUndone())) {
        continue;
      }
      if (version.getNeverIdle() || !follows.test(version.getPosition())) {
        return;
      }
      mark(version.getPosition(), undone);
    }
  }

  void add(LoadNote version, boolean ofFeed, boolean hasRows, long undoableFrom) {
    int standing = standingAt();
    if (ofFeed && !hasRows && standing >= 0) {
      addIdle(version, standing);
    } else if (ofFeed && !hasRows && loads() < KEPT) {
      // It knows of no row that was taken, so a load that is put back must outrank it.
      versions.addLast(version);
    } else {
      versions.addFirst(version);
    }
    while (loads() > KEPT && !(ofFeed && needsAll(undoableFrom))) {
      do {
        versions.removeLast();
      } while (versions.getLast().getIdle());
    }
  }

  private void addIdle(LoadNote version, int standing) {
    // Those that were undone in this place would seem to rest on the new one.
    int first = standing;
    while (first > 0 && versions.get(first - 1).getIdle()) {
      first--;
    }
    versions.subList(first, standing).clear();
    versions.add(first, version.toBuilder().setIdle(true).build());
    List<LoadNote> idle = versions.stream().filter(LoadNote::getIdle).toList();
    if (idle.size() > KEPT) {
      fold(
          versions.indexOf(Collections.min(idle, Comparator.comparingLong(LoadNote::getPosition))));
    }
  }

  /** Into the version under it. Its own load's undo then no longer takes it back. */
  private void fold(int at) {
    LoadNote idle = versions.remove(at);
    if (!idle.getUndone()) {
      versions.set(at, versions.get(at).toBuilder().setValue(idle.getValue()).build());
      return;
    }
    for (int above = at - 1; above >= 0 && versions.get(above).getIdle(); above--) {
      versions.remove(above);
    }
  }

  /** The oldest can stand again unless a newer one stands for good. */
  private boolean needsAll(long undoableFrom) {
    return versions.stream().mapToLong(LoadNote::getSerializedSize).sum() <= FEED_BYTES
        && versions.subList(0, versions.size() - 1).stream()
            .allMatch(
                note -> note.getIdle() || note.getUndone() || note.getPosition() >= undoableFrom);
  }
}
