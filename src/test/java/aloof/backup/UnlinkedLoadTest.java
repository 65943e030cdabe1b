package aloof.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Https;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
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
      String token = cluster.folder().token(BANK).orElseThrow();
      String api = cluster.folder().apis(BANK).getFirst();

      cluster.kill(COORDINATORS);
      List<CompletableFuture<Result>> begun = commands.stream().map(cluster::begin).toList();
      for (var reply : post(cluster, api, token, requests)) {
        assertEquals(503, reply.statusCode(), reply.body());
        assertUnconfirmed(reply.body());
      }
      for (var command : begun) {
        assertEquals("", command.join().exits(1).out());
        assertUnconfirmed(command.join().err());
      }

      cluster.up();
      commands.forEach(command -> cluster.run(command).ok());
      post(cluster, api, token, requests)
          .forEach(reply -> assertEquals(200, reply.statusCode(), reply.body()));
      assertEquals(
          2, cluster.run("counts", "--bank", BANK, "--json").ok().json().get("records").intValue());
    }
  }

  @Test
  void aBankThatHasMetNoLedgerLoadsOnItsOwnWord() throws IOException {
    try (TestCluster cluster = TestCluster.start(dir, 1, 1, "--features", 1)) {
      cluster.kill(COORDINATORS);
      cluster.wipe("bank-01-node-01");
      cluster.local().start("bank-01-node-01");
      cluster.run("ingest", "--bank", BANK, "--before-joining", file("1.csv", "id,f0\n1,5\n")).ok();
    }
  }

  private static List<HttpResponse<String>> post(
      TestCluster cluster, String api, String token, List<String> paths) {
    return paths.stream()
        .map(
            path ->
                CompletableFuture.supplyAsync(
                    () ->
                        Https.send(
                            cluster,
                            "POST",
                            api + path,
                            token,
                            path.contains("undo") ? "" : "id,f0\n5,5\n"),
                    Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }
}
