package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.raft.ratis.TestRaftGroup.Node;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flipped bits in a member's files. */
final class DamageTest {
  @TempDir Path root;

  @Test
  @Tag("long")
  void aFlippedBitInAnyFileIsMendedFromThePeers() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      String victim = group.followers().getFirst();
      group.fill(group.leader());
      List<String> all = group.node(victim).read();
      group.kill(victim);
      Path sound = group.backUp(victim);
      List<Path> files = group.files(victim, "");
      for (String kind : List.of("snapshot.", "log_inprogress", "raft-meta", "committed")) {
        assertFalse(group.files(victim, kind).isEmpty(), kind);
      }
      for (Path file : files) {
        group.restore(victim, sound);
        TestRaftGroup.flip(file, 0.5);
        assertEquals(all, group.up().node(victim).read(), file.toString());
        group.stop(victim);
      }
    }
  }

  /** A folder in a file's place fails every read, as a bad sector does, also for root. */
  @Test
  @Tag("long")
  void aFileThatCannotBeReadIsMendedFromThePeers() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      String victim = group.followers().getFirst();
      group.leader().add("kept");
      for (String kind : List.of("log_inprogress", "raft-meta", "snapshot.")) {
        group.node(victim).read();
        group.stop(victim);
        Path file = group.files(victim, kind).getFirst();
        Files.delete(file);
        Files.createFile(Files.createDirectory(file).resolve("so that it has a size"));
        assertEquals(List.of("kept"), group.up().node(victim).read(), kind);
      }
    }
  }

  /** A file in the folder's place fails every write, as a full disk does, also for root. */
  @Test
  void aMemberThatCannotOpenItsFolderAtFirstTriesAgain() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x")) {
      Path obstacle = Files.createFile(group.folder("x"));
      assertFalse(group.start("x").log.voting());
      Files.delete(obstacle);
      group.up().node("x").add("word");
      assertEquals(List.of("word"), group.node("x").read());
    }
  }

  @Test
  void aMemberThatLostItsFolderOfSnapshotsTakesThemAgain() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x").up()) {
      group.kill("x");
      Files.delete(group.files("x", "log_").getFirst().getParent().resolveSibling("sm"));
      group.up().node("x").add("word");
      group.stop("x");
      assertEquals(1, group.files("x", "snapshot.").size());
    }
  }

  @Test
  @Tag("long")
  void runningMembersRewriteTheirDamagedFilesBeforeTheyAreNeeded() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z")) {
      group.scrubPause = Duration.ofSeconds(1);
      group.up().node("x").add("kept");
      for (String name : group.names) {
        group.node(name).read();
        TestRaftGroup.flip(group.files(name, "log_").getFirst(), 0.5);
        group.eventually("a new snapshot", () -> !group.files(name, "snapshot.").isEmpty());
        group.up();
      }
      for (String name : group.names) {
        group.kill(name);
      }
      assertEquals(List.of("kept"), group.up().node("y").read());
    }
  }

  @Test
  @Tag("long")
  void aLeaderWithADamagedSnapshotStillRefillsAMember() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      Node leader = group.leader();
      String empty = group.followers().getFirst();
      group.fill(leader);
      group.eventually("a purged log", () -> group.files(leader.name, "log_0-").isEmpty());
      TestRaftGroup.flip(group.files(leader.name, "snapshot.").getLast(), 0.5);
      group.kill(empty);
      group.wipe(empty);
      assertEquals(leader.read(), group.up().node(empty).read());
    }
  }

  @Test
  void aGroupThatHasLostEveryCopyOfAnEntryStaysDown() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y").up()) {
      group.node("x").add("lost " + "padding".repeat(100));
      for (String name : group.names) {
        group.kill(name);
        TestRaftGroup.flip(group.files(name, "log_").getLast(), 0.5);
      }
      Node x = group.start("x");
      group.start("y");
      assertThrows(Unavailable.class, () -> x.log.catchUp(Duration.ofSeconds(3)));
    }
  }

  @Test
  void damageToEntriesThatASnapshotHoldsLosesNothing() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x").up()) {
      group.fill(group.node("x"));
      List<String> all = group.node("x").read();
      group.eventually("a purged log", () -> group.files("x", "log_0-").isEmpty());
      group.kill("x");
      Path oldest =
          group.files("x", "log_").stream()
              .filter(file -> file.toFile().getName().matches("log_[3-5][0-9][0-9]-.*"))
              .findFirst()
              .orElseThrow();
      TestRaftGroup.flip(oldest, 0.5);
      assertEquals(all, group.up().node("x").read());
    }
  }

  @Test
  void aLoneMemberRefusesADamagedLogAndKeepsIt() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x").up()) {
      group.node("x").add("lost " + "padding".repeat(100));
      group.kill("x");
      Path segment = group.files("x", "log_").getLast();
      TestRaftGroup.flip(segment, 0.5);
      byte[] damaged = Files.readAllBytes(segment);
      for (int start = 0; start < 2; start++) {
        assertThrows(Refusal.class, () -> group.start("x"));
        group.stop("x");
      }
      boolean kept = false;
      for (Path copy : MoreFiles.listFiles(group.folder("x").resolve("damaged"))) {
        kept |= Arrays.equals(damaged, Files.readAllBytes(copy));
      }
      assertTrue(kept);
    }
  }
}
