package aloof.raft.bulk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.raft.BulkFiles;
import aloof.raft.Drawer;
import aloof.raft.ratis.TestRaftGroup;
import aloof.raft.ratis.TestRaftGroup.Node;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BulkFilesTest {
  @TempDir Path root;

  private static ByteString noise(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static void put(Node node, String name, ByteString bytes) {
    node.log.submit(node.drawer, Drawer.put(name, bytes), TestRaftGroup.PATIENCE);
  }

  private Path file(TestRaftGroup group, String member, ByteString bytes) {
    return group.folder(member).resolve("files").resolve(BulkFolder.digest(bytes).toString());
  }

  @Test
  void filesTravelWithASnapshotAndDeletedOnesAreErased() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      Node leader = group.leader();
      String emptied = group.followers().getFirst();
      Map<String, ByteString> kept =
          Map.of("a-small", noise(10), "a-whole", noise(2 << 20), "b", noise(3_000_001));
      kept.forEach((name, bytes) -> put(leader, name, bytes));
      put(leader, "gone", noise(77));
      put(leader, "gone", ByteString.EMPTY);
      group.fill(leader);
      group.eventually("a purged log", () -> group.files(leader.name, "log_0-").isEmpty());
      assertFalse(Files.exists(file(group, leader.name, noise(77))));
      assertTrue(Files.size(group.files(leader.name, "snapshot.").getLast()) < 100_000);

      group.kill(emptied);
      group.wipe(emptied);
      group.up();
      group.isolate(emptied);
      group.kill(emptied);
      BulkFiles files = group.start(emptied).drawer.files();
      assertEquals(List.of("a-small", "a-whole"), files.names("a-"));
      kept.forEach((name, bytes) -> assertEquals(Optional.of(bytes), files.read(name)));
      assertEquals(Optional.empty(), files.read("gone"));
    }
  }

  @Test
  void aDamagedFileIsNeverReturnedAndComesBackFromAnotherMember() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y")) {
      group.scrubPause = Duration.ofSeconds(1);
      Node x = group.up().node("x");
      ByteString bytes = noise(1000);
      put(x, "list", bytes);
      group.node("y").read();

      TestRaftGroup.flip(file(group, "x", bytes), 0.5);
      assertEquals(Optional.of(bytes), x.drawer.files().read("list"));

      Files.delete(file(group, "y", bytes));
      group.eventually("the scrub", () -> Files.exists(file(group, "y", bytes)));

      group.kill("y");
      TestRaftGroup.flip(file(group, "x", bytes), 0.5);
      assertThrows(Unavailable.class, () -> x.drawer.files().read("list"));
    }
  }

  @Test
  void aFileThatTheDiskRefusesIsStillReadAndLaterSaved() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "x").up()) {
      Path obstacle = Files.createFile(group.folder("x").resolve("files"));
      put(group.node("x"), "list", noise(1000));
      assertEquals(Optional.of(noise(1000)), group.node("x").drawer.files().read("list"));
      Files.delete(obstacle);
      group.stop("x");
      assertFalse(group.files("x", "snapshot.").isEmpty());
      assertEquals(Optional.of(noise(1000)), group.start("x").drawer.files().read("list"));
    }
  }
}
