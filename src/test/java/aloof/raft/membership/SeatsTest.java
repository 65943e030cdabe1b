package aloof.raft.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Seating;
import aloof.testing.Syncs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeatsTest {
  private static final List<Member> FOUNDERS = List.of(new Member("a", "a"), new Member("b", "b"));
  private static final Seating MOVED =
      Handovers.next(new Seats(FOUNDERS).current(), 0, new Member("c", "c"));

  private static final Place HERE = new Place(0, Map.of("a", "a", "b", "b"));

  @TempDir Path dir;

  @Test
  void aSeatingIsOnDiskBeforeAnyoneHearsOfIt() throws IOException {
    var file = new SeatingFile(dir.resolve("seating"));
    Seats seats = new Seats(FOUNDERS, HERE, file);
    var restarted = seats.nextChange().thenApply(_ -> new Seats(FOUNDERS, HERE, file).current());
    List<Path> synced = Syncs.during(() -> seats.learn(MOVED));
    assertEquals(MOVED, restarted.join());
    assertEquals(dir, synced.getFirst().getParent());
    assertEquals(dir, synced.getLast());
  }

  @Test
  void aDiskFaultOnlyDelaysTheStoring() throws IOException {
    Path blocked = Files.createFile(dir.resolve("data"));
    var file = new SeatingFile(blocked.resolve("seating"));
    Seats seats = new Seats(FOUNDERS, HERE, file);
    seats.learn(MOVED);
    assertEquals(MOVED, seats.current());
    assertFalse(seats.store());
    Files.delete(blocked);
    assertTrue(seats.store());
    assertEquals(MOVED, file.read());
  }

  @Test
  void aCopyOnOtherMachinesHandsOverNoSeatOfTheOriginal() {
    Seats original = new Seats(FOUNDERS, HERE, new SeatingFile(dir.resolve("original")));
    Place there = new Place(7, Map.of("a", "a2", "b", "b2"));
    Seats copy = new Seats(FOUNDERS, there, new SeatingFile(dir.resolve("copy")));
    copy.learn(MOVED);
    assertTrue(original.isOfAnotherPlace(copy.told()));
    original.hear("a2", copy.told());
    assertEquals(List.of("a", "b"), original.addresses());
    Seats command = new Seats(FOUNDERS);
    command.hear("a2", copy.told());
    assertEquals(MOVED, command.current());
  }
}
