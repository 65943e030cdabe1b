package aloof.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.CatalogHead;
import aloof.proto.SavedCatalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogRestoreTest {
  private static final long BACKED_UP = 25;

  /** A node that still knew the bank as empty would answer for the same position with no rows. */
  @ParameterizedTest
  @ValueSource(longs = {0, BACKED_UP, BACKED_UP + 3})
  void theRestoredPositionIsNoneThatTheEmptyBankHad(long reported) {
    long skippedTo = reported + Bank.SKIPPED_POSITIONS;
    var empty = CatalogHead.newBuilder().setRestoring(true).setPosition(skippedTo);
    var backup = SavedCatalog.newBuilder();
    backup.getHeadBuilder().setPosition(BACKED_UP);

    long restored = CatalogRestore.finish(empty.build(), backup.build()).getHead().getPosition();

    assertTrue(restored > skippedTo, "It is at " + restored);
    assertTrue(restored >= BACKED_UP + Bank.SKIPPED_POSITIONS, "It is at " + restored);
  }

  /** No load could ever confirm its pieces under a layout that is as new as the backup's. */
  @Test
  void theBackupsRetirementsDoNotApplyToTheNewLayout() {
    var empty = CatalogHead.newBuilder().setRestoring(true).setRetiredEpoch(2);
    empty.getLayoutBuilder().setEpoch(3);
    var backup = SavedCatalog.newBuilder();
    backup.getHeadBuilder().setRetiredEpoch(9).getLayoutBuilder().setEpoch(9);

    CatalogHead restored = CatalogRestore.finish(empty.build(), backup.build()).getHead();

    assertEquals(3, restored.getLayout().getEpoch());
    assertEquals(2, restored.getRetiredEpoch());
  }
}
