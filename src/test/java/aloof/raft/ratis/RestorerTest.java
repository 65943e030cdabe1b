package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.proto.AccountsCommand;
import aloof.proto.BackupPart;
import aloof.proto.HttpsConfig;
import aloof.proto.RaftSnapshot;
import aloof.proto.RestoreCommand;
import aloof.proto.StoredToken;
import aloof.proto.TokenRevocation;
import aloof.raft.Drawer;
import aloof.raft.FeatureLevel;
import aloof.raft.ratis.TestRaftGroup.Node;
import aloof.web.state.Tokens;
import aloof.web.state.WebState;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RestorerTest {
  private static final ByteString FILE = ByteString.copyFromUtf8("the bytes of a file");

  @TempDir Path root;

  private static void send(Node node, RestoreCommand.Builder command) {
    node.log.submit(
        node.log.machines().restorer(),
        FeatureLevel.SECOND,
        command.build().toByteString(),
        TestRaftGroup.PATIENCE);
  }

  private static void stage(Node node, ByteString whole, int from, int to) {
    var part = BackupPart.newBuilder().setDigest(BackupService.digest(whole)).setOffset(from);
    send(node, RestoreCommand.newBuilder().setStage(part.setBytes(whole.substring(from, to))));
  }

  private static void finish(Node node, RaftSnapshot backup) {
    ByteString state = backup.toByteString();
    stage(node, state, 0, state.size());
    var finish = RestoreCommand.Finish.newBuilder().setKey(7).setState(BackupService.digest(state));
    send(node, RestoreCommand.newBuilder().setFinish(finish));
  }

  @Test
  void aTokenThatTheSecondReleaseKeptThroughARestoreOutlastsTheUpgrade() {
    assertTrue(keepsEarlyToken(FeatureLevel.SECOND, FeatureLevel.FOURTH));
  }

  @Test
  void oneThatTheThirdHasDroppedStaysAway() {
    assertFalse(keepsEarlyToken(FeatureLevel.SECOND, FeatureLevel.THIRD, FeatureLevel.FOURTH));
    assertFalse(keepsEarlyToken(FeatureLevel.THIRD, FeatureLevel.FOURTH));
  }

  /** A token is issued before a restore at one level, and the log is replayed at the later ones. */
  private boolean keepsEarlyToken(int first, int... later) {
    String hash = Tokens.hash("early");
    AtomicReference<WebState> web = new AtomicReference<>();
    try (TestRaftGroup group = new TestRaftGroup(root.resolve("from" + first), "a")) {
      group.equip =
          log -> web.set(new WebState(log, group.scheduler, HttpsConfig.getDefaultInstance()));
      group.levels.put("a", first);
      Node node = group.up().leader();
      RaftSnapshot backup = node.log.machines().save();
      var token = StoredToken.newBuilder().setHash(hash).addRoles("analyst");
      node.log.submit(
          web.get().accounts,
          AccountsCommand.newBuilder().setCreate(token).build().toByteString(),
          TestRaftGroup.PATIENCE);
      finish(node, backup);

      for (int level : later) {
        group.stop("a");
        group.levels.put("a", level);
        // Needing the level raises it, and a revocation of nothing changes no token.
        var nothing = AccountsCommand.newBuilder().setRevoke(TokenRevocation.getDefaultInstance());
        RatisLog log = group.up().leader().log;
        log.submit(
            web.get().accounts, level, nothing.build().toByteString(), TestRaftGroup.PATIENCE);
      }
      return web.get().accounts.byHash(hash).isPresent();
    }
  }

  @Test
  void aStagedStateTakesItsOwnSizeOnDisk() throws IOException {
    try (TestRaftGroup group = new TestRaftGroup(root, "a").up()) {
      Node node = group.leader();
      node.add(IntStream.range(0, 5000).boxed().toList().toString().replace(" ", ""));
      List<String> saved = node.read();
      ByteString state = node.log.machines().save().toByteString();
      node.add("later");
      for (int from = 0; from < state.size(); from += 1000) {
        stage(node, state, from, Math.min(from + 1000, state.size()));
      }
      assertEquals(
          state.size(),
          MoreFiles.listFiles(group.folder("a").resolve("files")).stream()
              .mapToLong(file -> file.toFile().length())
              .sum());

      // The parts outlast a snapshot.
      group.stop("a");
      var finish = RestoreCommand.Finish.newBuilder().setState(BackupService.digest(state));
      send(group.up().leader(), RestoreCommand.newBuilder().setFinish(finish.setKey(7)));
      assertEquals(saved, group.leader().read());
    }
  }

  @Test
  void everyMemberGetsAllOfABackupOrNothing() throws IOException {
    RaftSnapshot backup;
    try (TestRaftGroup old = new TestRaftGroup(root.resolve("old"), "a").up()) {
      Node node = old.leader();
      node.add("saved");
      node.log.submit(node.drawer, Drawer.put("file", FILE), TestRaftGroup.PATIENCE);
      backup = node.log.machines().save();
    }
    try (TestRaftGroup group = new TestRaftGroup(root, "x", "y", "z").up()) {
      Node node = group.leader();
      List<String> followers = group.followers();
      node.add("present");
      group.kill(followers.getFirst());
      stage(node, FILE, 0, 5);
      stage(node, FILE, 0, 5);
      assertThrows(Refusal.class, () -> finish(node, backup));
      stage(node, FILE, 5, FILE.size());
      for (var later : Map.of("level", FeatureLevel.encode(99), "unknown", FILE).entrySet()) {
        RaftSnapshot newer =
            backup.toBuilder().putMachines(later.getKey(), later.getValue()).build();
        assertTrue(
            assertThrows(Refusal.class, () -> finish(node, newer))
                .getMessage()
                .contains("Upgrade"));
      }
      assertEquals(List.of("present"), node.read());
      assertEquals(0, node.log.lastRestore());

      finish(node, backup);
      assertEquals(List.of(), node.log.files(Restorer.NAME).names(""));
      node.add("after");
      finish(node, backup);
      group.stop(followers.getLast());
      group.kill(node.name);
      group.up();
      for (String member : group.names) {
        assertEquals(List.of("saved", "after"), group.node(member).read());
        assertEquals(Optional.of(FILE), group.node(member).drawer.files().read("file"));
      }
    }
  }
}
