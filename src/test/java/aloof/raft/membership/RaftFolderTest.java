package aloof.raft.membership;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Seating;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which logs are kept out of a restored site. OldMemberTest shows why they must be. */
class RaftFolderTest {
  private static final Seating BEFORE = Seating.newBuilder().setFounding(1).build();
  private static final Seating RESTORED = Seating.newBuilder().setFounding(2).build();

  @TempDir Path dir;

  private static Seats knowing(Seating seating) {
    Seats seats = new Seats(List.of(new Member("a", "a")));
    seats.learn(seating);
    return seats;
  }

  @Test
  void aLogFromBeforeTheRestoreIsToldApart() {
    RaftFolder folder = new RaftFolder(dir);
    folder.adopt(BEFORE);
    assertFalse(folder.isOfAnotherFounding(knowing(BEFORE)));
    assertTrue(folder.isOfAnotherFounding(knowing(RESTORED)));
  }
}
