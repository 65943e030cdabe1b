package aloof.backup;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ledger.Ledger;
import aloof.proto.BackupStamps;
import aloof.proto.LedgerState;
import aloof.proto.RaftSnapshot;
import aloof.proto.SavedCatalog;
import aloof.raft.ratis.BackupService;
import aloof.storage.catalog.Catalog;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which backup a later one may replace. */
class SiteStateTest {
  private static SiteState state(String machine, Message.Builder saved) {
    var snapshot = RaftSnapshot.newBuilder().putMachines(machine, saved.build().toByteString());
    return SiteState.parse(snapshot.build().toByteString());
  }

  private static SiteState ledger(long id) {
    var saved = LedgerState.newBuilder();
    saved.getHistoryBuilder().setLedgerId(id);
    return state(Ledger.NAME, saved);
  }

  private static SiteState bank(long revision, long origin) {
    var saved = SavedCatalog.newBuilder();
    saved.getHeadBuilder().setRevision(revision).setOrigin(origin);
    return state(Catalog.NAME, saved);
  }

  @Test
  void aLedgerGrowsOutOfItsStateBeforeTheFounding() {
    assertTrue(ledger(7).continues(ledger(0)));
    assertFalse(ledger(0).continues(ledger(7)));
    assertFalse(ledger(9).continues(ledger(7)));
  }

  @Test
  void soDoesABank() {
    assertTrue(bank(1, 7).continues(bank(0, 0)));
    assertFalse(bank(0, 0).continues(bank(1, 7)));
    assertFalse(bank(1, 9).continues(bank(1, 7)));
  }

  @Test
  void aBankThatWasFoundedBeforeThereWereOriginsIsNotReplaced() {
    assertFalse(bank(1, 7).continues(bank(1, 0)));
  }

  private static SiteState stamped(long restore, Long... stamps) {
    var all = BackupStamps.newBuilder().addAllStamps(List.of(stamps)).build();
    return SiteState.of(
        ledger(7).snapshot().toBuilder()
            .putMachines(BackupService.STAMPS, all.toByteString())
            .putMachines(BackupService.RESTORER, ByteString.copyFrom(Longs.toByteArray(restore)))
            .build());
  }

  @Test
  void aRestoredSiteGrewOutOfEachBackupUpToTheRestoredOne() {
    SiteState restored = stamped(0, 1L, 2L);
    SiteState now = stamped(restored.restoreKey(5), 1L, 2L, 4L);
    assertTrue(now.continues(stamped(0, 1L)));
    assertTrue(now.continues(restored));
    assertFalse(now.continues(stamped(0, 1L, 2L, 3L)));
    assertFalse(now.continues(stamped(0)));
  }
}
