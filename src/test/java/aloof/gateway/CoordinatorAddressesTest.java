package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Seating;
import aloof.raft.MemoryLog;
import aloof.raft.membership.Handovers;
import aloof.raft.membership.Member;
import aloof.raft.membership.Seats;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CoordinatorAddressesTest {
  private static CoordinatorAddresses bank(String configured) {
    return new CoordinatorAddresses(new MemoryLog(), List.of(configured));
  }

  private static Seating foundedAt(String... addresses) {
    return new Seats(Stream.of(addresses).map(at -> new Member(at, at)).toList()).current();
  }

  private static Seating move(Seating from, int seat, String to) {
    return Handovers.next(from, seat, new Member(to, to));
  }

  private static CoordinatorAddresses bankThatFollowedAMove() {
    CoordinatorAddresses bank = bank("old:1");
    bank.note(move(foundedAt("old:1", "old:2"), 0, "new:1"), true);
    return bank;
  }

  @Test
  void aMoveAmongFiveIsFollowed() {
    CoordinatorAddresses bank = bank("old:1");
    bank.note(move(foundedAt("old:1", "old:2", "old:3", "old:4", "old:5"), 4, "new:5"), true);
    assertEquals(List.of("new:5", "old:1"), bank.addresses());
  }

  @Test
  void aMoveOutlastsTheLedgersRestore() {
    CoordinatorAddresses bank = bankThatFollowedAMove();
    Seating restored = foundedAt("new:1", "old:2");
    bank.note(restored, true);
    bank.note(move(restored, 1, "new:2"), true);
    assertEquals(List.of("new:1", "new:2", "old:1"), bank.addresses());
  }

  @Test
  void aCoordinatorFromBeforeTheRestoreUndoesNoMove() {
    CoordinatorAddresses bank = bank("old:1");
    Seating first = foundedAt("old:1", "old:2");
    bank.note(move(first.toBuilder().setFounding(22).build(), 0, "new:1"), true);
    Seating earlier = first.toBuilder().setFounding(11).build();
    bank.note(move(move(earlier, 0, "gone:1"), 1, "gone:2"), false);
    assertEquals(List.of("new:1", "old:1"), bank.addresses());
  }

  @Test
  void aDrillWithItsOwnLedgerDoesNotDialTheBackupsCoordinators() {
    CoordinatorAddresses drill = bank("drill:1");
    drill.note(foundedAt("drill:1"), true);
    drill.restore(drill.merge(bankThatFollowedAMove().save()));
    assertEquals(List.of("drill:1"), drill.addresses());
  }

  @Test
  void machinesThatReachedNoCoordinatorLearnTheMovesFromTheBackup() {
    CoordinatorAddresses emptied = bank("old:1");
    emptied.restore(emptied.merge(bankThatFollowedAMove().save()));
    assertEquals(List.of("new:1", "old:1"), emptied.addresses());
  }
}
