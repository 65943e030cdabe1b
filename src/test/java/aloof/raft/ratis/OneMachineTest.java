package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.raft.membership.Member;
import aloof.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults that leave a majority of sound members. */
@Tag("long")
final class OneMachineTest {
  private static final Duration SEVERAL_ELECTIONS = Duration.ofSeconds(15);

  @TempDir Path root;

  @Test
  void aLeaderThatNoFollowerCanCallIsReplaced() {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      group.deaf.add(group.leader().name);
      var follower = group.node(group.followers().getFirst());
      assertDoesNotThrow(() -> follower.add("word", SEVERAL_ELECTIONS));
    }
  }

  @Test
  void aLeaderOfFiveGivesWayWhileAnotherMemberIsDown() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "v", "w", "x", "y", "z").up()) {
      List<String> followers = group.followers();
      var leader = group.leader();
      group.kill(followers.getLast());
      group.deaf.add(leader.name);
      assertDoesNotThrow(() -> group.node(followers.getFirst()).add("word"));

      group.deaf.clear();
      var slow = group.leader();
      slow.log.watchDisk(() -> true);
      group.eventually("another leader", () -> !group.leader().equals(slow));
    }
  }

  @Test
  void aLeaderWithASlowDiskGivesWayOnlyToFasterOnes() {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      var leader = group.leader();
      long term = leader.log.leaderTerm();
      group.followers().forEach(name -> group.node(name).log.watchDisk(() -> true));
      leader.log.watchDisk(() -> true);
      group.scheduler.sleep(Duration.ofSeconds(6));
      assertEquals(term, leader.log.leaderTerm());
      group.followers().forEach(name -> group.node(name).log.watchDisk(() -> false));
      group.eventually("another leader", () -> !group.leader().equals(leader));
    }
  }

  @Test
  void aFollowerThatTakesNoCallsIsNamedAndCostsNoElection() {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      var leader = group.leader();
      long term = leader.log.leaderTerm();
      String one = group.followers().getFirst();
      String other = group.followers().getLast();
      group.deaf.add(other);
      group.eventually(
          "the loss is noticed",
          () -> group.node(one).log.health().cannotCall().equals(List.of(other)));
      group.deaf.clear();
      group.eventually(
          "the return is noticed", () -> group.node(one).log.health().cannotCall().isEmpty());
      assertEquals(term, leader.log.leaderTerm());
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

  @Test
  @KnownBug("raft-two-lost-of-five-keep-their-seats")
  void theSeatOfALostMemberIsHandedOverWhileAnotherOfFiveIsLost() {
    try (TestRaftGroup group = new TestRaftGroup(root, "v", "w", "x", "y", "z").up()) {
      RatisLog log = group.leader().log;
      List<String> lost = group.followers().subList(0, 2);
      lost.forEach(group::stop);
      assertDoesNotThrow(() -> log.handOver(lost.getFirst(), new Member("heir", "heir")));
    }
  }
}
