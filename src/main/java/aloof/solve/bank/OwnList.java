package aloof.solve.bank;

import aloof.model.Entry;
import aloof.proto.EntryMessage;
import java.util.List;

/**
 * The first of a bank's own records, as far as they have exact scores. The coordinator knows them
 * only by their tokens, so their ties are broken here.
 *
 * @param length the question's {@code per_bank}, which may be 0
 */
record OwnList(int length, List<Entry> entries) {
  /**
   * The cut-off of a record that could enter this list or the shared one. The result may name a
   * record, so it must stay in the bank.
   */
  EntryMessage cutoff(EntryMessage shared) {
    if (length == 0) {
      return shared;
    }
    if (entries.size() < length) {
      return EntryMessage.getDefaultInstance();
    }
    Entry last = entries.getLast();
    boolean behind =
        shared.getBank().isEmpty()
            ? last.score() < shared.getScore()
            : last.compareTo(Entry.from(shared)) > 0;
    return behind ? last.toMessage() : shared;
  }

  /** Whether a record with this bound can't enter it. */
  boolean excludes(Entry bound) {
    return entries.size() == length && (length == 0 || bound.compareTo(entries.getLast()) > 0);
  }
}
