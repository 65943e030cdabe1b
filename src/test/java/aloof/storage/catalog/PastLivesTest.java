package aloof.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.CatalogHead;
import org.junit.jupiter.api.Test;

class PastLivesTest {
  @Test
  void anEarlierReleasesLoadsAreSureOnlyIfItHadLinkedSinceItsLastRestart() {
    var atUpgrade =
        CatalogHead.newBuilder()
            .setRevision(9)
            .setHistory(7)
            .setMemberStart(3)
            .setPosition(5)
            .build();
    var now = atUpgrade.toBuilder().setHistory(8).setPosition(6).build();
    PastLives lives = new PastLives();
    assertEquals(0, lives.end(0, 6, atUpgrade));
    lives.note(atUpgrade, now);
    assertEquals(5, lives.end(0, 7, now));
    assertEquals(0, lives.end(0, 6, now));
  }
}
