package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.proto.Seating;
import aloof.raft.membership.Member;
import aloof.raft.ratis.TestRaftGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One machine fails during a handover. Each case begins at the worst moment: an entry and the
 * handover are committed by a bare majority that includes the leaving member.
 */
final class SeatTransferTest {
  private static final String HEIR = "heir";

  @TempDir Path root;
  private TestRaftGroup group;
  private String leader;
  private String leaving;
  private List<String> lagging;
  private Seating next;

  private void handOver(String members, boolean ofTheLeader) {
    group = new TestRaftGroup(root, members.split("")).up();
    Node first = group.leader();
    first.log.found();
    group.names.forEach(name -> group.node(name).read());
    leader = first.name;
    List<String> followers = group.followers();
    leaving = ofTheLeader ? leader : followers.getLast();
    lagging = followers.subList(0, members.length() / 2);
    group.stalled.addAll(lagging);
    group.standBy(HEIR);
    first.add("kept");
    first.log.handOver(leaving, new Member(HEIR, HEIR));
    next = first.seats.current();
    group.names.forEach(name -> group.node(name).seats.learn(next));
    group.unseat(leaving, next);
  }

  @AfterEach
  void close() {
    group.close();
  }

  private void empty(String name) throws IOException {
    group.kill(name);
    group.wipe(name);
    group.start(name, next);
  }

  private void assertGoesOn() {
    group.stalled.clear();
    group.node(HEIR).add("later");
    assertEquals(List.of("kept", "later"), group.node(lagging.getFirst()).read());
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "abcde"})
  void theOtherCopiesAreLostWithTheirDisks(String members) throws IOException {
    handOver(members, false);
    for (String name : group.names) {
      if (!name.equals(leaving) && !lagging.contains(name)) {
        empty(name);
      }
    }
    group.seat(HEIR, next);
    assertGoesOn();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "abcde"})
  void theLeaderStaysDown(String members) throws IOException {
    handOver(members, false);
    group.kill(leader);
    group.seat(HEIR, next);
    assertGoesOn();
  }

  /** A moved member's successor starts only after the old host is off. */
  @ParameterizedTest
  @ValueSource(strings = {"abc", "abcde"})
  void theLeavingMemberIsNeededUntilThoseWhoStayHaveTheLog(String members) throws IOException {
    handOver(members, false);
    RatisLog log = group.node(leader).log;
    assertThrows(Unavailable.class, () -> log.replicate(Duration.ofMillis(500)));
    group.stalled.clear();
    log.replicate(TestRaftGroup.PATIENCE);

    group.deaf.add(leaving);
    empty(leader);
    group.standBy(HEIR);
    group.seat(HEIR, next);
    assertGoesOn();
  }

  @Test
  void theLeaderLeavesAndTheFollowerWithTheOtherCopyStaysDown() throws IOException {
    handOver("abc", true);
    for (String name : group.names) {
      if (!name.equals(leaving) && !lagging.contains(name)) {
        group.kill(name);
      }
    }
    group.seat(HEIR, next);
    assertGoesOn();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "abcde"})
  void theLeavingMemberStaysDown(String members) {
    handOver(members, false);
    group.deaf.add(leaving);
    group.seat(HEIR, next);
    assertGoesOn();
  }

  @Test
  void aSilentLeavingMemberIsAwaitedIfAnotherMayHaveForgotten() throws IOException {
    handOver("abc", false);
    group.deaf.add(leaving);
    empty(leader);
    CompletableFuture<Node> heir = group.scheduler.fork("heir", () -> group.seat(HEIR, next));
    assertFalse(group.scheduler.await(heir, Duration.ofSeconds(2)));
    group.deaf.clear();
    group.scheduler.join(heir);
    assertGoesOn();
  }

  @Test
  void itIsNotAwaitedIfARestartedMemberStillHasTheLog() throws IOException {
    handOver("abc", false);
    group.deaf.add(leaving);
    group.kill(leader);
    group.start(leader, next);
    CompletableFuture<Node> heir = group.scheduler.fork("heir", () -> group.seat(HEIR, next));
    assertTrue(group.scheduler.await(heir, TestRaftGroup.PATIENCE));
    assertGoesOn();
  }

  @Test
  void anEmptiedHeirMayHaveVotedAndSoHearsFromEveryoneFirst() throws IOException {
    handOver("abc", false);
    group.kill(leader);
    group.standBy(HEIR);
    Node heir = group.seat(HEIR, next);
    assertTrue(heir.log.isFounded(), "it has the log");
    assertFalse(heir.log.voting());

    group.wipe(leader);
    group.start(leader, next);
    assertGoesOn();
  }
}
