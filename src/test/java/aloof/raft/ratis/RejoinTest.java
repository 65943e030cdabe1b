package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.raft.ratis.TestRaftGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that come back with an empty or an old disk. */
final class RejoinTest {
  /** Long enough for a few elections. */
  private static final Duration ELECTIONS = Duration.ofSeconds(6);

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aForgetfulMemberCannotElectALaggingOne(boolean wiped) throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      Node a = group.leader();
      String b = group.followers().get(0);
      Node c = group.node(group.followers().get(1));
      a.add("early");
      group.names.forEach(name -> group.node(name).read());
      Path oldDisk = group.backUp(b);
      group.isolate(c.name);
      a.add("acknowledged");

      group.kill(b);
      group.heal(() -> group.isolate(a.name));
      if (wiped) {
        group.wipe(b);
      } else {
        group.restore(b, oldDisk);
      }
      group.start(b);
      assertThrows(Unavailable.class, () -> c.log.catchUp(ELECTIONS));
      assertFalse(group.node(b).log.health().voting());

      group.heal();
      assertEquals(List.of("early", "acknowledged"), c.read());
      assertEquals(List.of("early", "acknowledged"), group.node(b).read());
    }
  }

  @Test
  @Tag("long")
  void aMemberThatComparedButHasNotCaughtUpCannotElectALaggingOne() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      Node a = group.leader();
      String b = group.followers().get(0);
      Node c = group.node(group.followers().get(1));
      Path oldDisk = group.backUp(b);
      group.isolate(c.name);
      a.add("acknowledged");

      group.kill(b);
      group.restore(b, oldDisk);
      // A still answers, but none of its own requests gets through.
      group.heal(() -> group.mute(a.name));
      group.start(b);
      assertThrows(Unavailable.class, () -> c.log.catchUp(ELECTIONS));

      group.heal();
      assertEquals(List.of("acknowledged"), c.read());
    }
  }

  @Test
  @Tag("long")
  void aMemberThatForgotItsVoteDoesNotFollowTheDeposedLeader() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      Node a = group.leader();
      List<String> others = group.followers();
      var oldDisks = List.of(group.backUp(others.get(0)), group.backUp(others.get(1)));
      long oldTerm = a.log.leaderTerm();
      group.isolate(a.name);
      group.node(others.get(0)).add("acknowledged");
      int voter = group.node(others.get(0)).log.leaderTerm() > 0 ? 1 : 0;
      String b = others.get(voter);
      String c = others.get(1 - voter);

      group.kill(b);
      group.restore(b, oldDisks.get(voter));
      group.heal(
          () -> {
            group.mute(c);
            group.cut(a.name, c);
          });
      group.start(b);
      assertThrows(Unavailable.class, () -> a.log.catchUp(ELECTIONS));

      group.heal();
      assertEquals(List.of("acknowledged"), a.read());
      assertTrue(group.leader().log.leaderTerm() > oldTerm);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMemberIsRefilledByTheSameLeaderAndThenCounts(boolean wiped) throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      Node a = group.leader();
      String b = group.followers().get(0);
      String c = group.followers().get(1);
      Path oldDisk = group.backUp(b);
      group.fill(a);
      List<String> all = group.node(b).read();
      group.eventually("a purged log", () -> group.files(a.name, "log_0-").isEmpty());

      group.kill(b);
      if (wiped) {
        group.wipe(b);
      } else {
        group.restore(b, oldDisk);
      }
      assertEquals(all, group.up().node(b).read());
      assertFalse(group.node(b).log.mayHaveGoneBack());

      group.stop(c);
      group.node(b).add("with-b-alone");
      assertEquals(all.size() + 1, a.read().size());
    }
  }

  @Test
  void wipedMembersDoNotFoundASecondGroup() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      group.node("z").add("kept");
      for (String name : group.names) {
        group.kill(name);
      }
      group.wipe("x");
      group.wipe("y");
      Node x = group.start("x");
      group.start("y");
      assertThrows(Unavailable.class, () -> x.add("usurper", Duration.ofSeconds(3)));
      assertEquals(List.of("kept"), group.up().node("x").read());
      assertTrue(group.names.stream().anyMatch(name -> group.node(name).log.mayHaveGoneBack()));
    }
  }

  @Test
  @Tag("long")
  void anotherMachineTakesAMembersSeat() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      group.node("x").add("kept");
      group.names = List.of("x", "y", "new");
      Node replacement = group.start("new");
      group.stop("x");
      group.start("x");
      // Until every member has the new list, the old group goes on and the new one waits.
      group.node("y").add("meanwhile");
      assertThrows(Unavailable.class, () -> replacement.add("early", Duration.ofSeconds(3)));

      group.stop("y");
      group.up();
      replacement.add("after");
      assertEquals(List.of("kept", "meanwhile", "after"), group.node("x").read());
      assertThrows(Unavailable.class, () -> group.node("z").add("stale", Duration.ofSeconds(3)));
    }
  }
}
