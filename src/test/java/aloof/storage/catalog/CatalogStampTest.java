package aloof.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.proto.CatalogCommand;
import aloof.proto.PositionMark;
import aloof.proto.RowExpiry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogStampTest {
  private final Catalog catalog = new Catalog();

  private void apply(CatalogCommand.Builder command) {
    catalog.apply(0, command.build().toByteString());
  }

  private void load(String key) {
    apply(CatalogCommand.newBuilder().setBegin(key));
    var commit = CatalogCommand.newBuilder();
    commit.getCommitBuilder().getReceiptBuilder().setKey(key);
    commit.getCommitBuilder().getWrittenBuilder().setTicket(catalog.head().getLastTicket());
    apply(commit);
  }

  /** A run takes another stamp for another history, and with none it can't tell. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSnapshotKeepsItsStampWhenItsReceiptHasAgedOut(boolean expiry) {
    var found = CatalogCommand.Found.newBuilder().setSchema(Schema.numbered(1, false).toMessage());
    found.addMachinesBuilder().setName("a");
    apply(CatalogCommand.newBuilder().setFound(found));
    if (expiry) {
      apply(
          CatalogCommand.newBuilder()
              .setExpire(RowExpiry.newBuilder().setKey("first").setRecords(1)));
    } else {
      load("first");
    }
    apply(CatalogCommand.newBuilder().setPinSnapshot(1));
    PositionMark pinned = catalog.mark(1);
    assertNotEquals(0, pinned.getStamp());

    apply(CatalogCommand.newBuilder().setEndUndo(2));
    for (int i = 0; i < 50_000; i++) {
      load("load " + i);
    }
    assertTrue(catalog.receipt("first").isEmpty());
    assertEquals(pinned, catalog.mark(1));
  }
}
