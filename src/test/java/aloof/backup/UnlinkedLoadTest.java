package aloof.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Aloof;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import aloof.web.Http;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every way of changing a bank's records, while the coordinators are away. */
@Tag("long")
class UnlinkedLoadTest {
  private static final String BANK = "bank-01";
  private static final String[] COORDINATORS = {"coordinator-1", "coordinator-2", "coordinator-3"};

  @TempDir Path dir;

  private static void assertUnconfirmed(String said) {
    assertTrue(said.contains("Stored at position") && said.contains("not confirmed"), said);
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text);
  }

  @Test
  void aChangeIsStoredButNotAcknowledgedUntilItIsRepeatedWithALink() throws IOException {
    try (TestCluster cluster = TestCluster.start(dir, 1, 1, "--features", 1)) {
      for (int id = 1; id <= 3; id++) {
        Path rows = file(id + ".csv", "id,f0\n" + id + ",5\n");
        cluster.run("ingest", "--bank", BANK, "--key", "load " + id, rows).ok();
      }
      List<Object[]> commands =
          List.of(
              new Object[] {
                "ingest", "--bank", BANK, "--key", "new", file("4.csv", "id,f0\n4,5\n")
              },
              new Object[] {"delete", "--bank", BANK, "--key", "gone", dir.resolve("1.csv")},
              new Object[] {"undo", "--bank", BANK, "--key", "load 2"},
              new Object[] {"expire", "--bank", BANK, "--before", "2020-01-01"},
              new Object[] {"expire", "--bank", BANK, "--keep", "90d"});
      List<String> requests = List.of("/v1/loads?key=sent", "/v1/undo?key=load%203");
      Http admin = Http.admin(cluster, BANK);
      String etag = admin.etagFor("/v1/loads");

      cluster.kill(COORDINATORS);
      List<CompletableFuture<Result>> begun = commands.stream().map(cluster::begin).toList();
      for (var reply : post(admin, etag, requests)) {
        assertEquals(503, reply.status(), reply.text());
        assertUnconfirmed(reply.text());
      }
      for (var command : begun) {
        assertEquals("", command.join().exits(1).out());
        assertUnconfirmed(command.join().err());
      }

      cluster.up();
      commands.forEach(command -> cluster.run(command).ok());
      post(admin, etag, requests).forEach(reply -> assertEquals(200, reply.status(), reply.text()));
      assertEquals(
          2, cluster.run("counts", "--bank", BANK, "--json").ok().json().get("records").intValue());
    }
  }

  @Test
  void aBankThatHasMetNoLedgerLoadsOnTheWordOfALoaderThatHasMetNone() throws IOException {
    try (TestCluster cluster = TestCluster.start(dir, 1, 1, "--features", 1)) {
      Path rows = file("1.csv", "id,f0\n1,5\n");
      Path job = cluster.issueKey(BANK, "loader", "job", dir.resolve("job"));
      Object[] load = {"ingest", "--cluster", job, "--bank", BANK, rows};
      Object[] asBefore = ObjectArrays.concat(load, "--before-joining");
      assertTrue(Aloof.run(asBefore).exits(2).err().contains("is a member"));
      assertEquals(
          0, cluster.run("counts", "--bank", BANK, "--json").ok().json().get("records").intValue());
      Aloof.run(load).ok();
      // An earlier release's folder has these files, and doesn't say whether it has loaded.
      Path issued = cluster.issueKey(BANK, "loader", "old", dir.resolve("issued"));
      Path old = Files.createDirectory(dir.resolve("old"));
      for (String name : List.of("keys", "config", "cluster.conf")) {
        Files.move(issued.resolve(name), old.resolve(name));
      }

      cluster.kill(COORDINATORS);
      cluster.wipe("bank-01-node-01");
      cluster.local().start("bank-01-node-01");
      cluster.run("ingest", "--bank", BANK, "--before-joining", rows).ok();
      cluster.run("token", "resume", "--bank", BANK).ok();
      assertTrue(Aloof.run(asBefore).exits(1).err().contains("has been a member"));
      asBefore[2] = old;
      assertTrue(Aloof.run(asBefore).exits(1).err().contains("has been a member"));
    }
  }

  private static List<Http.Answer> post(Http admin, String etag, List<String> paths) {
    return paths.stream()
        .map(
            path ->
                CompletableFuture.supplyAsync(
                    () ->
                        admin.send("POST", path, path.contains("undo") ? "" : "id,f0\n5,5\n", etag),
                    Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }
}
