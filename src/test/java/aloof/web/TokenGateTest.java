package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.RecordQuery;
import aloof.server.setup.ClusterFolder;
import aloof.storage.catalog.BankCalls;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import aloof.web.http.ApiClient;
import aloof.web.state.Tokens;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real banks that start while the coordinators are down. */
@Tag("long")
class TokenGateTest {
  private static final String BANK = "bank-01";

  /** 0 while the gateway doesn't listen. */
  private static int status(Http caller) {
    try {
      return caller.get("/v1/runs").status();
    } catch (UncheckedIOException _) {
      return 0;
    }
  }

  private static String tokenPath(Http holder) {
    return "/v1/tokens/" + holder.get("/v1/me").ok().at("/account/id").asString();
  }

  private static void awaitTheGate(Http caller) {
    Eventually.holds(
        "a gateway that has caught up", () -> status(caller.as(Tokens.generate())) == 401);
    assertTrue(caller.get("/v1/runs").error(503).contains("aloof token resume"));
    caller.as("").send("POST", "/v1/login", Map.of("token", caller.token())).is(503);
  }

  @Test
  void aBankThatWasPutBackHonorsNoRevokedToken(@TempDir Path folder) {
    String node = BANK + "-node-01";
    try (TestCluster own = TestCluster.start(folder, 1, 1, "--features", 1)) {
      Http admin = Http.admin(own, BANK);
      Http leaver = admin.issue("Leaver", "analyst");
      String path = tokenPath(leaver);
      Path copy = own.backUp(node);
      own.up();
      admin = Http.admin(own, BANK);
      admin.send("DELETE", path, "").ok();
      own.local().down();
      own.putBack(node, copy);
      own.local().start(node);
      awaitTheGate(leaver);

      var linking = CompletableFuture.runAsync(own::up);
      Set<Integer> answers = new HashSet<>();
      Eventually.holds(
          "the revocation", () -> answers.add(status(leaver)) && answers.contains(401));
      linking.join();
      assertFalse(answers.contains(200));
      assertEquals(200, status(admin));
    }
  }

  @Test
  void aRevocationHoldsAtOnceButIsAcknowledgedOnlyByTheLedger(@TempDir Path folder) {
    String node = BANK + "-node-01";
    try (TestCluster own = TestCluster.start(folder, 1, 1, "--features", 1)) {
      Http admin = Http.admin(own, BANK);
      Http leaver = admin.issue("Leaver", "operator");
      String path = tokenPath(leaver);
      Path copy = own.backUp(node);
      own.local().down();
      own.local().start(node);
      awaitTheGate(admin);
      own.run("token", "resume", "--bank", BANK).ok();

      // A command goes on to the next gateway, where the token that revoked itself gets 401.
      List<String> origins = List.of(admin.origin(), admin.origin());
      try (var client = new ApiClient(origins, own.folder().trust(BANK), BANK, leaver.token())) {
        var failure = assertThrows(Unavailable.class, () -> client.call("DELETE", path, Map.of()));
        assertTrue(failure.toString().contains("revoked at this bank"), failure::toString);
        assertTrue(failure.toString().contains("with another token"), failure::toString);
      }
      assertEquals(401, status(leaver));
      assertTrue(admin.send("DELETE", path, "").error(503).contains("Repeat"));

      own.up();
      admin.send("DELETE", path, "").ok();
      own.kill(node);
      own.putBack(node, copy);
      own.up();
      Eventually.holds("the link", () -> status(admin) == 200);
      assertEquals(401, status(leaver));
      admin.send("DELETE", path, "").ok();
    }
  }

  @Test
  void soIsThatOfAKeyAndThatByTheAdministratorsWord(@TempDir Path folder) {
    String node = BANK + "-node-01";
    try (TestCluster own = TestCluster.start(folder, 1, 1, "--features", 1)) {
      Http admin = Http.admin(own, BANK);
      Http leaver = admin.issue("Leaver", "analyst");
      Path key = own.issueKey(BANK, "auditor", "ann", folder.resolve("ann"));
      Path copy = own.backUp(node);
      own.local().down();
      own.local().start(node);
      awaitTheGate(admin);

      Object[] ofKey = {"revoke", "--bank", BANK, "--name", "ann"};
      Object[] ofToken = {"token", "resume", "--bank", BANK, "--revoke", "Leaver"};
      var meanwhile = CompletableFuture.supplyAsync(() -> own.run(ofToken));
      for (Result result : List.of(own.run(ofKey), meanwhile.join())) {
        assertTrue(result.exits(1).err().contains("revoked at this bank"), result::err);
      }
      assertEquals(200, status(admin));
      assertEquals(401, status(leaver));
      assertTrue(with(key, "policy").exits(2).err().contains("is revoked"));

      own.up();
      own.run(ofKey).ok();
      own.run(ofToken).ok();
      own.kill(node);
      own.putBack(node, copy);
      // A command from the bank's own folder would bring the key's revocation along.
      own.local().start(node);
      Eventually.holds("the link", () -> status(admin) == 200);
      assertEquals(401, status(leaver));
      assertTrue(with(key, "policy").exits(2).err().contains("is revoked"));
    }
  }

  private static Result with(Path key, Object... command) {
    return Aloof.run(
        Stream.concat(Stream.of(command), Stream.of("--cluster", key, "--bank", BANK)).toArray());
  }

  @Test
  void norARevokedKey(@TempDir Path folder) {
    String node = BANK + "-node-01";
    try (TestCluster own = TestCluster.start(folder, 1, 1, "--features", 1)) {
      Http admin = Http.admin(own, BANK);
      Path auditor = own.issueKey(BANK, "auditor", "ann", folder.resolve("ann"));
      Path stolen = own.issueKey(BANK, "backup", "stolen", folder.resolve("stolen"));
      Path sound = own.issueKey(BANK, "backup", "sound", folder.resolve("sound"));
      // Its folder never hears of the revocation, and so brings none along.
      Path spare = own.issueKey(BANK, "backup", "stolen", folder.resolve("spare"));
      admin.send("POST", "/v1/loads", "id,f0\n1,1\n").ok();
      Path copy = own.backUp(node);
      own.up();
      own.run("revoke", "--bank", BANK, "--name", "ann").ok();
      own.run("revoke", "--bank", BANK, "--name", "stolen").ok();
      admin.send("POST", "/v1/loads", "id,f0\n2,2\n").ok();
      own.local().down();
      own.putBack(node, copy);
      own.local().start(node);
      awaitTheGate(admin);

      assertNotEquals(0, with(auditor, "policy", "--cap", 99_999).exit());
      assertNotEquals(0, with(stolen, "token", "resume").exit());
      assertNotEquals(0, with(stolen, "backup", "--to", folder.resolve("loot")).exit());
      assertFalse(Files.exists(folder.resolve("loot/manifest")));

      own.up();
      Eventually.holds("the link", () -> status(admin) == 200);
      assertNotEquals(0, with(auditor, "policy", "--cap", 99_999).exit());
      assertTrue(admin.get("/v1/cap").ok().path("records").isMissingNode());
      with(sound, "record", "--id", 1).ok();

      // Emptied machines know of no revocation at all.
      own.local().down();
      own.wipe(node);
      own.local().start(node);
      try (ClusterFolder thief = ClusterFolder.open(spare)) {
        var begin = CatalogCommand.newBuilder().setBeginRestore(1).build();
        Eventually.holds(
            "the gate",
            () ->
                assertThrows(
                        Unavailable.class,
                        () -> thief.askMembers(BANK, thief.backup(BANK), BankCalls.COMMAND, begin))
                    .toString()
                    .contains("honors no token"));
      }
    }
  }

  /** A folder for commands that has one key of the site's own folder, and not its authority. */
  private static Path folderWith(TestCluster own, String key, Path out) throws IOException {
    Files.createDirectories(out.resolve("config"));
    Files.createDirectories(out.resolve("keys"));
    for (String file : List.of("cluster.conf", "config/authorities.pem")) {
      Files.copy(own.dir().resolve(file), out.resolve(file));
    }
    for (String ending : List.of(".crt", ".key")) {
      Files.copy(own.dir().resolve(key + ending), out.resolve("keys/" + BANK + "-client" + ending));
    }
    return out;
  }

  /** Makes the last call of {@code aloof record} once, since the command would try for minutes. */
  private static String refusal(Path key) {
    try (ClusterFolder folder = ClusterFolder.open(key)) {
      var query = RecordQuery.getDefaultInstance();
      return assertThrows(
              RuntimeException.class,
              () -> folder.askMembers(BANK, folder.bank(BANK), BankCalls.FIND, query))
          .toString();
    }
  }

  @ParameterizedTest
  @CsvSource({"keys, bank-01-client", "config, bank-01-node-01"})
  void norARevokedKeyOfItsOwnFolderOrOfAMachine(String place, String name, @TempDir Path folder)
      throws IOException {
    String node = BANK + "-node-01";
    try (TestCluster own = TestCluster.start(folder, 1, 1, "--features", 1)) {
      Http admin = Http.admin(own, BANK);
      admin.send("POST", "/v1/loads", "id,f0\n1,1\n").ok();
      Path stolen = folderWith(own, place + "/" + name, folder.resolve("stolen"));
      with(stolen, "record", "--id", 1).ok();
      Path copy = own.backUp(node);
      own.up();
      // The only gateway can't bring the ledger's word on its own revocation.
      own.run("revoke", "--bank", BANK, "--name", name).exits(name.equals(node) ? 1 : 0);
      Aloof.run("setup", "renew", own.dir(), "--name", name).ok();
      own.local().down();
      own.putBack(node, copy);
      own.local().start(node);
      awaitTheGate(admin);

      assertTrue(refusal(stolen).contains("aloof token resume"));

      // The folder with the authority needs no coordinator, and brings its revocations.
      own.run("counts", "--bank", BANK).ok();
      assertFalse(refusal(stolen).contains("aloof token resume"));
      with(folderWith(own, place + "/" + name, folder.resolve("new")), "record", "--id", 1).ok();
      awaitTheGate(admin);
    }
  }

  @Test
  void theAdministratorsWordHoldsUntilAllGatewaysHaveRestartedAgain(@TempDir Path folder) {
    List<String> nodes = List.of(BANK + "-node-01", BANK + "-node-02", BANK + "-node-03");
    try (TestCluster own = TestCluster.start(folder, 1, 3)) {
      Http admin = Http.admin(own, BANK);
      own.local().down();
      nodes.forEach(own.local()::start);
      awaitTheGate(admin);
      own.run("token", "resume", "--bank", BANK).ok();
      for (String origin : own.folder().apis(BANK)) {
        Eventually.holds("each gateway", () -> status(admin.at(origin)) == 200);
      }

      own.kill(nodes.getFirst());
      own.local().start(nodes.getFirst());
      Eventually.holds("the others' word", () -> status(admin) == 200);

      own.local().down();
      nodes.forEach(own.local()::start);
      awaitTheGate(admin);
    }
  }
}
