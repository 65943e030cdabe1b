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
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.OptionalLong;

/**
 * Removes the rows before an event time, once. It holds only at the position where they were
 * counted, so its count is true, and a copy that arrives late removes nothing that came since.
 */
final class Expiry {
  private static final int ATTEMPTS = 20;

  private Expiry() {}

  static LoadReceipt run(Instant before, BankCaller peers, Scheduler scheduler) {
    var records = new StoredRecords(OptionalLong.empty(), peers, scheduler);
    var expiry =
        RowExpiry.newBuilder()
            .setKey("expiry-" + Long.toHexString(scheduler.randomLong()))
            .setBeforeMillis(before.toEpochMilli());
    long ticket = 0;
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      StoredRecords.Days counted = records.countByDay(ZoneOffset.UTC, expiry.getBeforeMillis());
      CatalogResult result =
          command(
              CatalogCommand.newBuilder()
                  .setExpire(expiry.setRecords(counted.records() - counted.withoutTime()))
                  .setIfPosition(counted.position())
                  .setTicket(ticket),
              peers);
      if (!result.getOvertaken()) {
        return result.getReceipt();
      }
      if (ticket == 0) {
        ticket = command(CatalogCommand.newBuilder().setBegin(expiry.getKey()), peers).getTicket();
      }
      peers.tellMembers(BankCalls.HOLD, HoldRequest.newBuilder().setTicket(ticket).build());
    }
    command(CatalogCommand.newBuilder().setAbortTicket(ticket), peers);
    throw new Unavailable("Loads kept overtaking the expiry, which changed nothing. Try again.");
  }

  private static CatalogResult command(CatalogCommand.Builder command, BankCaller peers) {
    return peers.askCatalog(BankCalls.COMMAND, command.build()).getResult();
  }
}
