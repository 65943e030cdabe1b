package aloof.storage.load;

import aloof.proto.CatalogHead;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.Catalog;
import aloof.task.Scheduler;
import java.time.Instant;
import java.util.OptionalLong;

/**
 * How many records an expiry would remove at a position.
 *
 * @param life see {@link Catalog#life}
 * @param revision the catalog's newest when the count began
 */
public record ExpiryCount(Instant before, long records, long position, long life, long revision) {
  static ExpiryCount of(Instant before, BankCaller peers, Scheduler scheduler) {
    var stored = new StoredRecords(OptionalLong.empty(), peers, scheduler);
    CatalogHead head = stored.state().getHead();
    StoredRecords.Days counted = stored.sumBefore(before.toEpochMilli());
    return new ExpiryCount(
        before,
        counted.records() - counted.withoutTime(),
        counted.position(),
        Catalog.life(head),
        head.getRevision());
  }
}
