package aloof.solve.protocol;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.EntryMessage;

/**
 * The strictest cut-off seen in a run. Every cut-off is the last of {@code top} exact scores at the
 * run's snapshot, so a record behind any of them is not in the list. One that names no record
 * settles only lower scores. Safe for many threads.
 */
public final class Cutoff {
  private volatile EntryMessage last = EntryMessage.getDefaultInstance();

  public synchronized void raise(EntryMessage other) {
    if (other.getScore() > score()
        || (other.getScore() == score()
            && named(other)
            && (!named(last) || Entry.from(other).compareTo(Entry.from(last)) < 0))) {
      last = other;
    }
  }

  private static boolean named(EntryMessage cutoff) {
    return !cutoff.getBank().isEmpty();
  }

  public EntryMessage toMessage() {
    return last;
  }

  /** Bounds under this are settled whatever their ids. */
  public double score() {
    return last.getScore();
  }

  public boolean settles(Entry bound) {
    EntryMessage cutoff = last;
    return bound.score() == cutoff.getScore()
        ? named(cutoff) && bound.compareTo(Entry.from(cutoff)) > 0
        : bound.score() < cutoff.getScore();
  }

  /** For a node, which doesn't know its bank's name: a full tie stays open. */
  public boolean settles(RecordId id, double bound) {
    return bound <= score() && settles(new Entry("", id, bound));
  }
}
