package aloof.raft.membership;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Seating;
import aloof.testing.KnownBug;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which logs are kept out of a restored site. OldMemberTest shows why they must be. */
class RaftFolderTest {
  private static final Seating BEFORE = Seating.newBuilder().setFounding(1).build();
  private static final Seating RESTORED = Seating.newBuilder().setFounding(2).build();

  @TempDir Path dir;

  @Test
  void aLogFromBeforeTheRestoreIsToldApart() {
    RaftFolder folder = new RaftFolder(dir);
    folder.adopt(BEFORE);
    assertFalse(folder.isOfAnotherFounding(BEFORE));
    assertTrue(folder.isOfAnotherFounding(RESTORED));
  }

  @Test
  @KnownBug("copies-replaced-member-stops-restored-bank")
  void alsoOneThatThisReleaseHasNeverOpened() {
    assertTrue(new RaftFolder(dir).isOfAnotherFounding(RESTORED));
  }
}
