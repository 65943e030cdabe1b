package aloof.storage.load;

import aloof.model.Conflict;
import aloof.proto.CatalogCommand;
import aloof.proto.Changes;
import aloof.proto.ChangesQuery;
import aloof.proto.LoadsQuery;
import aloof.proto.RivalQuery;
import aloof.proto.SeenRecords;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;

/**
 * What a write is based on. However late the write comes, it overrules no change that its sender
 * had not seen.
 *
 * @param onlyNew the sender has seen nothing, and so may touch no id that the bank knows
 */
record Precondition(SeenRecords seen, boolean onlyNew) {
  static final Precondition ONLY_NEW = new Precondition(SeenRecords.getDefaultInstance(), true);

  /** A load of new ids also gives way to what happens while it runs. */
  Precondition begunAt(SeenRecords now) {
    return onlyNew ? new Precondition(now, true) : this;
  }

  /** Refuses an etag that the bank's history lacks. */
  Changes changes(BankCaller peers) {
    return changes(0, peers);
  }

  /** The same for the undo of the load at this position. */
  Changes changes(long load, BankCaller peers) {
    var query = ChangesQuery.newBuilder().setSince(seen).setLoad(load).build();
    Changes changes = peers.awaitCatalog(BankCalls.CHANGES, query);
    if (changes.getUnknown()) {
      throw new Conflict(
          ("Nothing was changed, since this bank lacks the load at position %s that the etag names."
                  + " Unless the etag is another bank's or over 50,000 loads old, the bank has lost"
                  + " loads: compare its list of loads with your receipts, and repeat those that"
                  + " are missing.")
              .formatted(seen.getPosition()));
    }
    return changes;
  }

  /** Refuses a load that has a rival, and otherwise binds its commit to what was checked. */
  void guard(CatalogCommand.Commit.Builder commit, Fanout fanout) {
    // The nodes are asked about this history, so the commit must not pass in another.
    commit.setIfHistory(fanout.target().get().history());
    Changes changes = changes(fanout.peers());
    if (onlyNew
        && changes.getErasedEarly()
        && !commit.getReceipt().getDeletion()
        && !isCommitted(commit.getReceipt().getKey(), fanout.peers())) {
      throw new Conflict(
          "Nothing was changed, since this could revive records that were erased in the last day."
              + " Name the etag that it is based on, from a receipt or the list of loads.");
    }
    RivalQuery rivals =
        onlyNew ? changes.getRivals().toBuilder().setAnyTrace(true).build() : changes.getRivals();
    if ((onlyNew || changes.hasRivals())
        && new LoadReview(commit.getWritten(), fanout).isContested(rivals, changes.getPosition())
        // The rival may be this same load, sent twice. The catalog then answers with its receipt.
        && !isCommitted(commit.getReceipt().getKey(), fanout.peers())) {
      throw onlyNew
          ? new Conflict(
              "Nothing was changed, since this would replace, delete or revive records. Name the"
                  + " etag that it is based on, from a receipt or the list of loads.")
          : new Conflict(
              "Nothing was changed, since some of the same records have changed after that etag,"
                  + " or it is too old to tell. If this is still wanted, repeat it with a new one.");
    }
    commit.setIfPosition(changes.getPosition());
  }

  private static boolean isCommitted(String key, BankCaller peers) {
    var query = LoadsQuery.newBuilder().setKey(key).build();
    return peers.awaitCatalog(BankCalls.LOADS, query).getReceiptsCount() > 0;
  }

  /** For an undo or an expiry. */
  Conflict unmet() {
    return new Conflict(
        onlyNew
            ? "Nothing was changed. Name the etag that this is based on, from a receipt or the list"
                + " of loads."
            : "Nothing was changed, since the same records may have changed after that etag. If"
                + " this is still wanted, repeat it with a new one.");
  }
}
