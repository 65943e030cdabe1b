package aloof.storage.load;

import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogResult;
import aloof.proto.HoldRequest;
import aloof.proto.LoadReceipt;
import aloof.proto.RowExpiry;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Catalog;
import aloof.task.Scheduler;
import com.google.common.hash.Hashing;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Removes the rows before an event time, once. It holds only at the position, and in the catalog's
 * life, where they were counted, so its count is true, and a copy that arrives late removes nothing
 * that came since.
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

  static LoadReceipt run(
      String key,
      Instant before,
      Optional<Precondition> precondition,
      BankCaller peers,
      Scheduler scheduler) {
    var records = new StoredRecords(OptionalLong.empty(), peers, scheduler);
    var expiry = RowExpiry.newBuilder().setKey(key).setBeforeMillis(before.toEpochMilli());
    long ticket = 0;
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      long life = Catalog.life(records.state().getHead());
      StoredRecords.Days counted = records.sumBefore(expiry.getBeforeMillis());
      if (precondition.isPresent()
          && precondition.get().changes(peers).getRivals().hasFromPosition()) {
        abort(ticket, peers);
        throw precondition.get().unmet();
      }
      CatalogResult result =
          command(
              CatalogCommand.newBuilder()
                  .setExpire(expiry.setRecords(counted.records() - counted.withoutTime()))
                  .setIfPosition(counted.position())
                  .setIfLife(life)
                  .setTicket(ticket),
              peers);
      if (!result.getOvertaken()) {
        return result.getReceipt();
      }
      ticket = command(CatalogCommand.newBuilder().setBegin(expiry.getKey()), peers).getTicket();
      peers.tellMembers(BankCalls.HOLD, HoldRequest.newBuilder().setTicket(ticket).build());
    }
    abort(ticket, peers);
    throw new Unavailable("Loads kept overtaking the expiry, which changed nothing. Try again.");
  }

  private static void abort(long ticket, BankCaller peers) {
    command(CatalogCommand.newBuilder().setAbortTicket(ticket), peers);
  }

  private static CatalogResult command(CatalogCommand.Builder command, BankCaller peers) {
    return peers.askCatalog(BankCalls.COMMAND, command.build()).getResult();
  }
}
