package aloof.ledger;

import aloof.model.Pseudonyms;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.RunRecord;
import java.util.function.UnaryOperator;

/**
 * A list may be older than its bank's key for pseudonyms, which would decrypt its ids to others.
 */
public final class ListedIds {
  private ListedIds() {}

  /** Turns the bank's ids on a run's list into those that its schema formats rightly today. */
  public static UnaryOperator<RecordId> today(
      History history, RunRecord run, String bank, Schema schema) {
    boolean older = isOlder(history, run, bank, schema.pseudonyms());
    Schema plain = schema.with(Pseudonyms.NONE);
    return id ->
        older && id.bytes().size() <= Pseudonyms.MAX_TEXT_BYTES
            ? schema.parseId(plain.format(id))
            : id;
  }

  /** Whether the run's records were stored before the bank had this key. */
  public static boolean isOlder(History history, RunRecord run, String bank, Pseudonyms key) {
    return history
        .snapshot(run.getQuestion().getSnapshot())
        .filter(cut -> cut.getPositionsCount() > 0 && cut.getBanksList().contains(bank))
        .map(cut -> cut.getPositions(cut.getBanksList().indexOf(bank)))
        .filter(key::cameAfter)
        .isPresent();
  }
}
