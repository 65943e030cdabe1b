package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.raft.membership.Handovers;
import aloof.raft.membership.Member;
import aloof.raft.membership.RaftFolder;
import aloof.raft.membership.Seats;
import aloof.raft.ratis.TestRaftGroup.Node;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seats go to other processes, and nothing that was acknowledged is lost on the way. */
final class HandoverTest {
  private static final Duration BRIEF = Duration.ofSeconds(2);

  @TempDir Path root;

  /** Hands a seat over, tells the members who stay, and starts the successor. */
  private static Node replace(TestRaftGroup group, String member, String successor, Node by) {
    // Whoever leads knows it first, and then takes no call until the others have asked.
    CompletableFuture<Void> learned = by.seats.nextChange();
    group.scheduler.start("hand over", () -> handOver(by, member, successor, learned));
    group.eventually(
        "a handover",
        () -> {
          var _ = by.gossip.exchangeAll(by.seats.addresses());
          return learned.isDone();
        });
    var _ = by.gossip.exchangeAll(by.seats.addresses());
    return group.start(successor, by.seats.current());
  }

  private static void handOver(Node by, String member, String successor, Future<?> learned) {
    while (!learned.isDone()) {
      try {
        by.log.handOver(member, new Member(successor, successor));
      } catch (Unavailable _) {
        // The others are electing a leader.
      }
    }
  }

  @Test
  void allMembersAreReplacedOneByOneAndTheStateStays() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      group.fill(group.leader());
      List<String> words = group.node("a").read();
      Node last = group.node("c");
      for (String member : group.names) {
        group.kill(member);
        last = replace(group, member, member + "2", last);
        assertEquals(words, last.read());
      }
      last.add("new");
      assertEquals(List.of("a2", "b2", "c2"), last.seats.addresses());
      assertEquals("new", group.node("a2").read().getLast());
    }
  }

  @Test
  void aReplacedLeaderThatNeverHeardOfItCommitsNothing() {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      Node old = group.leader();
      List<String> stay = group.followers();
      group.isolate(old.name);
      Node successor = replace(group, old.name, "d", group.node(stay.getFirst()));
      successor.add("kept");

      // With one of the others, it would be a majority of the seating that it knows.
      group.heal(
          () -> {
            group.isolate(stay.getFirst());
            group.cut("d", stay.getLast());
            group.cut(stay.getLast(), "d");
          });
      assertThrows(Unavailable.class, () -> old.add("forged", BRIEF.multipliedBy(4)));
      assertThrows(Unavailable.class, () -> old.log.catchUp(BRIEF));
      group.heal();
      assertEquals(List.of("kept"), successor.read());
    }
  }

  @Test
  void anOldDiskDoesNotBringBackTheOldSeating() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      Path before = group.backUp("b");
      group.kill("a");
      Node successor = replace(group, "a", "d", group.node("c"));
      successor.add("kept");

      group.kill("b");
      group.restore("b", before);
      Node a = group.start("a");
      Node b = group.start("b");
      assertThrows(Unavailable.class, () -> b.add("forged", BRIEF.multipliedBy(3)));
      assertFalse(a.log.voting() || b.log.voting());

      b.gossip.exchange("c").join();
      assertEquals(List.of("kept"), b.read());
      assertFalse(a.log.voting());
    }
  }

  @Test
  void aSeatMovesOnlyWhileTheOthersVoteAndOnlyToAnOutsider() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      RatisLog log = group.node("a").log;
      assertThrows(Refusal.class, () -> log.handOver("b", new Member("c", "c")));
      assertThrows(Refusal.class, () -> log.handOver("x", new Member("d", "d")));
      group.kill("c");
      assertThrows(Unavailable.class, () -> log.handOver("b", new Member("d", "d")));
      assertEquals(0, group.node("a").seats.current().getVersion());
    }
  }

  @Test
  void ofTwoProposalsForOneVersionTheFirstWins() {
    Seats seats = new Seats(List.of(new Member("a", "a"), new Member("b", "b")));
    Handovers handovers = new Handovers(seats, new RaftFolder(root));
    ByteString first = Handovers.next(seats.current(), 0, new Member("c", "c")).toByteString();
    ByteString second = Handovers.next(seats.current(), 1, new Member("d", "d")).toByteString();
    handovers.apply(1, first);
    assertThrows(Refusal.class, () -> handovers.apply(2, second));
    handovers.apply(3, first);
    assertEquals(List.of("c", "b"), seats.addresses());
  }
}
