package aloof.solve;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.EntryMessage;
import org.jspecify.annotations.Nullable;

/**
 * The strictest cut-off seen in a run. Every cut-off is the last of {@code top} exact scores at the
 * run's snapshot, so a record behind any of them is not in the list.
 */
final class Cutoff {
  private @Nullable Entry entry;

  void raise(Entry other) {
    if (entry == null || other.compareTo(entry) < 0) {
      entry = other;
    }
  }

  /** An absent message has no bank. */
  void raise(EntryMessage other) {
    if (!other.getBank().isEmpty()) {
      raise(Entry.from(other));
    }
  }

  EntryMessage toMessage() {
    return entry == null ? EntryMessage.getDefaultInstance() : entry.toMessage();
  }

  /** Bounds under this are settled whatever their ids. */
  double score() {
    return entry == null ? 0 : entry.score();
  }

  boolean settles(Entry bound) {
    return entry != null && bound.compareTo(entry) > 0;
  }

  /** For a node, which doesn't know its bank's name: a full tie stays open. */
  boolean settles(RecordId id, double bound) {
    return settles(new Entry("", id, bound));
  }
}
