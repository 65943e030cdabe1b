package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Unavailable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What only a majority may do, also where that takes three. */
final class MajorityTest {
  private static final Duration BRIEF = Duration.ofSeconds(1);

  @TempDir Path root;

  @Test
  void fiveMembersOutlastTheLossOfTwo() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c", "d", "e").up()) {
      group.leader().add("before");
      List<String> lost = List.of(group.followers().getFirst(), group.leader().name);
      for (String member : lost) {
        group.kill(member);
        group.wipe(member);
      }
      group.leader().add("after");
      assertEquals(List.of("before", "after"), group.up().node(lost.getLast()).read());
    }
  }

  @Test
  void aSuccessorKnowsTheProcessThatItFollowedAndTheFolderDoesNot() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      TestRaftGroup.Node old = group.leader();
      old.add("word");
      group.names.forEach(name -> group.node(name).read());
      group.kill(old.name);
      assertEquals(old.log.process(), group.leader().log.followedProcess());
      assertNotEquals(old.log.process(), group.up().node(old.name).log.process());
    }
  }

  @Test
  void twoOfFiveConfirmNoRead() {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c", "d", "e").up()) {
      group.names.forEach(name -> group.node(name).read());
      List<String> followers = group.followers();
      List<String> minority = List.of(group.leader().name, followers.getFirst());
      for (String inside : minority) {
        for (String outside : followers.subList(1, 4)) {
          group.cut(inside, outside);
          group.cut(outside, inside);
        }
      }
      minority.forEach(
          name -> assertThrows(Unavailable.class, () -> group.node(name).log.catchUp(BRIEF)));
    }
  }

  @Test
  void oneMemberThatFindsTheLeadersPortClosedDeposesNobody() {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      group.names.forEach(name -> group.node(name).read());
      TestRaftGroup.Node leader = group.leader();
      long term = leader.log.leaderTerm();
      String follower = group.followers().getFirst();
      group.cut(leader.name, follower);
      group.rejected.add(List.of(follower, leader.name));
      group.scheduler.sleep(BRIEF.multipliedBy(2));
      assertEquals(term, leader.log.leaderTerm());
    }
  }

  @Test
  void aFollowerCanStandWhileItStillKnowsALeader() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      TestRaftGroup.Node follower = group.node(group.followers().getFirst());
      follower.add("word");
      long term = follower.log.replica().standing().getTerm();
      follower.log.replica().stand();
      group.eventually("an election", () -> follower.log.replica().standing().getTerm() > term);
    }
  }
}
