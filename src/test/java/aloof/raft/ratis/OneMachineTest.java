package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import aloof.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults that leave a majority of sound members. */
@Tag("long")
final class OneMachineTest {
  private static final Duration SEVERAL_ELECTIONS = Duration.ofSeconds(15);

  @TempDir Path root;

  @Test
  @KnownBug("history-unreachable-leader-keeps-the-lead")
  void aLeaderThatNoFollowerCanCallIsReplaced() {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      group.deaf.add(group.leader().name);
      var follower = group.node(group.followers().getFirst());
      assertDoesNotThrow(() -> follower.add("word", SEVERAL_ELECTIONS));
    }
  }

  @Test
  @KnownBug("history-K17-one-down-one-restarts")
  void aMemberThatRestartsVotesWhileAnotherIsDown() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      group.stop("x");
      group.stop("y");
      var restarted = group.start("y");
      assertDoesNotThrow(() -> restarted.add("word", SEVERAL_ELECTIONS));
    }
  }
}
