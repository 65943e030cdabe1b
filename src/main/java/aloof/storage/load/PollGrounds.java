package aloof.storage.load;

import aloof.model.Unavailable;
import aloof.proto.JudgeRequest;
import aloof.proto.LoadGrounds;
import aloof.proto.LoadReceipt;
import aloof.proto.LoadsQuery;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Grounds;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The {@link Grounds} of one poll of a query. A poll reads the whole source, but stands only for
 * what is new in it. So the query's own earlier polls are no grounds for the rows that they took,
 * and a poll that passes over just what the last one did names none. Otherwise an undo would need
 * that of every poll since.
 */
public final class PollGrounds {
  /**
   * What the nodes have found in one hearing.
   *
   * @param rows the sum of the hashes of the rows that have these grounds
   */
  record Found(LoadGrounds grounds, long rows) {
    static final Found NOTHING = new Found(LoadGrounds.getDefaultInstance(), 0);

    Found and(Found other) {
      return new Found(Grounds.union(grounds, other.grounds), rows + other.rows);
    }
  }

  private final long query;
  private final long lastHash;
  private Found surveyed = Found.NOTHING;
  private long surveyedAt;
  private Found all = Found.NOTHING;

  /**
   * @param query as in a receipt
   * @param lastHash the last poll's {@link #hash}, or 0 if an undo has come since
   */
  public PollGrounds(long query, long lastHash) {
    this.query = query;
    this.lastHash = lastHash;
  }

  JudgeRequest.Poll question(BankCaller peers) {
    var others = LoadsQuery.newBuilder().setVersionedExcept(query).build();
    List<LoadReceipt> changes = peers.awaitCatalog(BankCalls.LOADS, others).getReceiptsList();
    var chains = new UndoChains(changes.stream().filter(change -> change.getUndoes() > 0).toList());
    Set<Long> cancelled = chains.cancelledAfter(0);
    var poll = JudgeRequest.Poll.newBuilder();
    changes.stream()
        .map(LoadReceipt::getPosition)
        .filter(position -> !cancelled.contains(chains.root(position)))
        .forEach(poll::addOthers);
    return poll.build();
  }

  void setSurveyed(Found found, long position) {
    surveyed = found;
    surveyedAt = position;
  }

  /** Rows that the survey has passed over were not fetched, so the bank can't rule on them anew. */
  void setFetched(Found found, BankCaller peers) {
    if (surveyed.grounds.getEndsCount() > 0
        && UndoChains.read(peers).touch(surveyed.grounds, surveyedAt)) {
      throw new Unavailable(
          "A change was undone while the query was being read. Nothing was stored: load again.");
    }
    all = surveyed.and(found);
  }

  /** For the next poll, once the rulings are heard. It is 0 without grounds. */
  public long hash() {
    return all.grounds.getEndsCount() == 0
        ? 0
        : all.rows + Hashing.farmHashFingerprint64().hashBytes(all.grounds.toByteArray()).asLong();
  }

  /** Those for the receipt. */
  Optional<LoadGrounds> news() {
    return hash() == 0 || hash() == lastHash ? Optional.empty() : Optional.of(all.grounds);
  }
}
