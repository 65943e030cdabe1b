package aloof.solve.protocol;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.EntryMessage;
import org.jspecify.annotations.Nullable;

/**
 * The strictest cut-off seen in a run. Every cut-off is the last of {@code top} exact scores at the
 * run's snapshot, so a record behind any of them is not in the list.
 */
public final class Cutoff {
  private @Nullable Entry entry;

  public void raise(Entry other) {
    if (entry == null || other.compareTo(entry) < 0) {
      entry = other;
    }
  }

  /** An absent message has no bank. */
  public void raise(EntryMessage other) {
    if (!other.getBank().isEmpty()) {
      raise(Entry.from(other));
    }
  }

  public EntryMessage toMessage() {
    return entry == null ? EntryMessage.getDefaultInstance() : entry.toMessage();
  }

  /** Bounds under this are settled whatever their ids. */
  public double score() {
    return entry == null ? 0 : entry.score();
  }

  public boolean settles(Entry bound) {
    return entry != null && bound.compareTo(entry) > 0;
  }

  /** For a node, which doesn't know its bank's name: a full tie stays open. */
  public boolean settles(RecordId id, double bound) {
    return settles(new Entry("", id, bound));
  }
}
