package aloof.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.CatalogHead;
import org.junit.jupiter.api.Test;

class PastLivesTest {
  @Test
  void aLifeThatARepeatedCommandBringsBackEndsWithItsLastLoad() {
    var first = CatalogHead.newBuilder().setRevision(9).setMemberStart(3).setPosition(11).build();
    var between = first.toBuilder().setMemberStart(4).build();
    var again = first.toBuilder().setPosition(34).build();
    var now = again.toBuilder().setMemberStart(5).build();
    PastLives lives = new PastLives();
    lives.note(first, between);
    lives.note(between, first);
    lives.note(again, now);
    assertEquals(34, lives.end(Catalog.life(first), 0, now));
  }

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
