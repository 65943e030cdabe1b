package aloof.storage.load;

import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogResult;
import aloof.proto.HoldRequest;
import aloof.proto.LoadReceipt;
import aloof.proto.RowExpiry;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.task.Scheduler;
import com.google.common.hash.Hashing;
import java.time.Instant;
import java.util.Optional;

/**
 * Removes the rows before an event time, once. It holds only in the catalog's life where they were
 * counted, and while no change has touched a row so old. So its count is true, a day's loads don't
 * hinder it, and a copy that arrives late removes nothing that came since.
 */
final class Expiry {
  private static final int ATTEMPTS = 20;

  private Expiry() {}

  static String key(long number) {
    return "expiry-" + Long.toHexString(number);
  }

  /** The same for each repeat of the load, and another if its key is forgotten and used again. */
  static String keyAfter(LoadReceipt load) {
    String identity = load.getPosition() + " " + load.getKey();
    return key(Hashing.sha256().hashUnencodedChars(identity).asLong());
  }

  static boolean isReceiptOf(Instant before, LoadReceipt change) {
    return change.getExpiry()
        && change.getSource().equals("before " + Instant.ofEpochMilli(before.toEpochMilli()));
  }

  /**
   * @param ahead a count from before, to try first
   */
  static LoadReceipt run(
      String key,
      Instant before,
      Optional<ExpiryCount> ahead,
      Optional<Precondition> precondition,
      BankCaller peers,
      Scheduler scheduler) {
    Optional<LoadReceipt> quick =
        ahead
            .filter(count -> count.before().equals(before))
            .flatMap(count -> attempt(key, count, 0, precondition, peers));
    if (quick.isPresent()) {
      return quick.get();
    }
    long ticket = 0;
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Optional<LoadReceipt> receipt =
          attempt(key, ExpiryCount.of(before, peers, scheduler), ticket, precondition, peers);
      if (receipt.isPresent()) {
        return receipt.get();
      }
      ticket = command(CatalogCommand.newBuilder().setBegin(key), peers).getTicket();
      peers.tellMembers(BankCalls.HOLD, HoldRequest.newBuilder().setTicket(ticket).build());
    }
    abort(ticket, peers);
    throw new Unavailable("Loads kept overtaking the expiry, which changed nothing. Try again.");
  }

  /** Empty if it was overtaken. */
  private static Optional<LoadReceipt> attempt(
      String key,
      ExpiryCount count,
      long ticket,
      Optional<Precondition> precondition,
      BankCaller peers) {
    var expiry =
        CatalogCommand.newBuilder()
            .setExpire(
                RowExpiry.newBuilder()
                    .setKey(key)
                    .setBeforeMillis(count.before().toEpochMilli())
                    .setRecords(count.records()))
            .setIfPosition(count.position())
            .setIfLife(count.life())
            .setBegunRevision(count.revision() + 1)
            .setTicket(ticket);
    if (precondition.isEmpty()) {
      expiry.setSeenRevision(peers.revisionIn(count.life()));
    } else if (precondition.get().changes(peers).getRivals().hasFromPosition()) {
      abort(ticket, peers);
      throw precondition.get().unmet();
    }
    CatalogResult result = command(expiry, peers);
    return result.getOvertaken() ? Optional.empty() : Optional.of(result.getReceipt());
  }

  private static void abort(long ticket, BankCaller peers) {
    command(CatalogCommand.newBuilder().setAbortTicket(ticket), peers);
  }

  private static CatalogResult command(CatalogCommand.Builder command, BankCaller peers) {
    return peers.askCatalog(BankCalls.COMMAND, command.build()).getResult();
  }
}
