package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import aloof.proto.Seating;
import aloof.raft.ratis.TestRaftGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A group is emptied and founded anew, and something of the one before is still about. */
final class RefoundingTest {
  private static final List<String> NAMES = List.of("a", "b", "c");

  @TempDir Path root;

  private static void found(TestRaftGroup group) {
    group.leader().log.found();
    group.eventually(
        "the founding", () -> NAMES.stream().allMatch(name -> group.node(name).log.isFounded()));
  }

  @Test
  void membersThatHaveHeardOfTheOldFoundingAgreeOnANewOne() {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c")) {
      NAMES.forEach(name -> group.start(name, Seating.newBuilder().setFounding(10).build()));
      found(group);
      long founding = group.node("a").seats.current().getFounding();
      assertNotEquals(10, founding);
      for (String name : NAMES) {
        assertEquals(founding, group.node(name).seats.current().getFounding());
        group.node(name).add(name);
      }
    }
  }

  @Test
  void aLogThatNeverHadAFoundingTakesNoPartButAnEmptyOneDoes() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      group.leader().add("old");
      group.node("a").read();
      Path old = group.backUp("a");
      for (String name : NAMES) {
        group.stop(name);
        group.wipe(name);
      }
      found(group.up());
      group.leader().add("new");

      group.stop("a");
      group.restore("a", old);
      Node returned = group.start("a");
      group.eventually("its log to be given up", () -> returned.log.superseded().isDone());
      assertFalse(returned.log.voting());

      group.stop("a");
      group.wipe("a");
      assertEquals(List.of("new"), group.start("a").read());
      assertFalse(group.node("a").log.superseded().isDone());
    }
  }
}
