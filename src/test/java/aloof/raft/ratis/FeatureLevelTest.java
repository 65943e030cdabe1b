package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.proto.RaftCommand;
import aloof.raft.FeatureLevel;
import aloof.raft.Words;
import aloof.raft.ratis.TestRaftGroup.Node;
import aloof.testing.Aloof;
import aloof.testing.TestCluster;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Members of different releases, and entries that one can't apply. */
final class FeatureLevelTest {
  private static final int NEXT = FeatureLevel.SUPPORTED + 1;

  @TempDir Path root;

  private static void addAtNextLevel(Node node, Duration timeout) {
    node.log.submit(node.words, NEXT, ByteString.copyFromUtf8("new"), timeout);
  }

  @Test
  void aNewCommandWaitsForTheLastUpgradeAndADowngradedMemberStops() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c")) {
      group.levels.putAll(Map.of("a", NEXT, "b", NEXT));
      Node a = group.up().node("a");
      a.add("old");
      String why =
          assertThrows(Unavailable.class, () -> addAtNextLevel(a, Duration.ofSeconds(2)))
              .getMessage();
      assertTrue(why.contains("waits for c to be running and upgraded"), why);
      assertEquals(List.of("old"), group.node("c").read());

      group.kill("c");
      group.levels.put("c", NEXT);
      group.up();
      addAtNextLevel(a, TestRaftGroup.PATIENCE);
      assertEquals(List.of("old", "new"), group.node("c").read());

      group.kill("c");
      group.wipe("c");
      group.levels.remove("c");
      Node downgraded = group.start("c");
      group.eventually("a stop", downgraded.stopped::isDone);
      assertTrue(downgraded.stopped.join().contains("Upgrade this member"));
      a.add("later");
      assertEquals(List.of("old"), downgraded.words.all());
    }
  }

  @Test
  void aMemberStopsAtAnEntryThatItCannotApply() {
    try (TestRaftGroup group = new TestRaftGroup(root, "a", "b", "c").up()) {
      Node broken = group.node(group.followers().getFirst());
      broken.words.failing = "second";
      for (String word : List.of("first", "second", "third")) {
        group.leader().add(word);
      }
      group.eventually("a stop", broken.stopped::isDone);
      assertTrue(broken.stopped.join().contains("a command for the words"), broken.stopped.join());
      assertThrows(Unavailable.class, () -> broken.log.catchUp(Duration.ofSeconds(2)));
      assertFalse(broken.log.voting());
      assertEquals(List.of("first"), broken.words.all());

      // Nothing was passed over, or saved by the clean stop.
      group.stop(broken.name);
      assertEquals(List.of("first", "second", "third"), group.up().node(broken.name).read());
    }
  }

  @Test
  void anEntryThatTheFirstReleasePassedOverStillReplays() {
    Words words = new Words("words");
    words.failing = "bad";
    StateMachines machines = new StateMachines(null, _ -> {});
    machines.register(words);
    var command = RaftCommand.newBuilder().setMachine("words");
    machines.apply(
        new LogPosition(1, 1), command.setCommand(ByteString.copyFromUtf8("bad")).build());
    machines.apply(
        new LogPosition(1, 2), command.setCommand(ByteString.copyFromUtf8("good")).build());
    assertEquals(List.of("good"), words.all());
    assertFalse(machines.stopped());
  }

  @Test
  @Tag("long")
  void aProcessThatMeetsAnUnknownEntrySaysWhyAndExits() throws IOException {
    try (TestRaftGroup newer = new TestRaftGroup(root, "a").up();
        TestCluster cluster = TestCluster.start(root, 1, 1)) {
      newer.node("a").add("unknown");
      newer.kill("a");
      cluster.wipe("bank-01-node-01");
      Files.move(
          newer.folder("a"),
          Files.createDirectories(cluster.dataDir("bank-01-node-01")).resolve("raft"));
      String said = Aloof.run("local", "up", cluster.dir()).exits(1).err();
      assertTrue(
          said.matches("(?s).*stopped with code 1.*can't apply entry.*no state machine words.*"),
          said);
    }
  }
}
