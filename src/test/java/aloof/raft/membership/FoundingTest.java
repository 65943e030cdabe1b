package aloof.raft.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Refusal;
import aloof.proto.Seating;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bank whose seats had moved from 1, 2, 3 to 4, 5, 6 is emptied and founded anew. */
class FoundingTest {
  private static final List<String> FIRST = List.of("1", "2", "3");
  private static final List<String> LATER = List.of("4", "5", "6");

  @TempDir Path dir;

  private static Seats configured() {
    return new Seats(FIRST.stream().map(name -> new Member(name, name)).toList());
  }

  private static Seating founded(long founding) {
    return configured().current().toBuilder().setFounding(founding).build();
  }

  private static Seating handedOver(long founding) {
    Seating seating = founded(founding);
    for (int seat = 0; seat < 3; seat++) {
      seating = Handovers.next(seating, seat, new Member(LATER.get(seat), LATER.get(seat)));
    }
    return seating;
  }

  @Test
  void aNodeFromBeforeTheRestoreMovesNoSeat() {
    Seats restored = configured();
    restored.learn(founded(22));
    Stream.of(handedOver(11), handedOver(0)).forEach(old -> restored.hear("7", old));
    assertEquals(FIRST, restored.addresses());
    restored.learn(handedOver(22));
    assertEquals(LATER, restored.addresses());
  }

  @Test
  void thatNodeJoinsOnceMostOfItsMembersHaveGoneOver() {
    Seats old = configured();
    old.learn(handedOver(11));
    Stream.of("1", "2", "4").forEach(address -> old.hear(address, founded(22)));
    assertEquals(LATER, old.addresses());
    old.hear("5", founded(22));
    assertEquals(founded(22), old.current());
  }

  @Test
  void emptiedFirstMachinesGiveWayToTheBank() {
    Seats emptied = configured();
    emptied.learn(handedOver(11));
    assertEquals(LATER, emptied.addresses());
  }

  @Test
  void anEmptiedGroupFoundsAnewThoughAnOldNodeStillRuns() {
    Seats emptied = configured();
    emptied.hear("4", founded(11));
    new Handovers(emptied, new RaftFolder(dir)).apply(1, founded(22).toByteString());
    // The other members have yet to apply it.
    Seating heard = founded(11).toBuilder().setHearsay(true).build();
    Stream.of("2", "3").forEach(address -> emptied.hear(address, heard));
    assertEquals(22, emptied.current().getFounding());
    assertEquals(22, new RaftFolder(dir).origin().getFounding());
  }

  @Test
  void aHandoverThatWasProposedBeforeTheFoundingDoesNotUndoIt() {
    Handovers log = new Handovers(configured(), new RaftFolder(dir));
    log.apply(1, founded(11).toByteString());
    assertThrows(Refusal.class, () -> log.apply(2, founded(22).toByteString()));
    assertThrows(Refusal.class, () -> log.apply(3, handedOver(0).toByteString()));
    assertThrows(Refusal.class, () -> log.apply(3, handedOver(22).toByteString()));
    log.apply(4, handedOver(11).toByteString());
    assertEquals(handedOver(11).toByteString(), log.save());
  }
}
