package aloof.server.succession;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.server.local.LocalCluster;
import aloof.server.setup.ConsortiumPlan;
import aloof.server.setup.TestPorts;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Https;
import aloof.testing.LoadsAndRuns;
import aloof.testing.Result;
import aloof.testing.Takeovers;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Raft members of real processes are lost and replaced while loads and runs go on. */
@Tag("long")
class TakeoverTest {
  private static final String BANK = "bank-01";
  private static final List<String> FIRST =
      List.of("bank-01-node-01", "bank-01-node-02", "bank-01-node-03");

  @TempDir Path dir;

  private TestCluster create(Integer... bankSizes) {
    LocalCluster.create(
        dir,
        ConsortiumPlan.local(
            Schema.numbered(1, false), List.of(bankSizes), OptionalLong.of(1_000_000), false));
    return new TestCluster(dir);
  }

  /** Asks the API that {@code aloof local status} names, once it listens. */
  private static JsonNode api(
      TestCluster cluster, String method, String path, String token, String body) {
    String origin = cluster.status().get("api").get(BANK).stringValue();
    Eventually.holds("pages at " + origin, () -> serves(cluster, origin));
    HttpResponse<String> reply = Https.send(cluster, method, origin + path, token, body);
    assertEquals(2, reply.statusCode() / 100, reply::body);
    return JsonMapper.shared().readTree(reply.body());
  }

  private static boolean serves(TestCluster cluster, String origin) {
    try {
      return Https.get(cluster, origin + "/", "none").statusCode() == 200;
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  @Test
  void allFirstGatewaysGoOneByOneAndTheBankKeepsItsState() {
    try (TestCluster cluster = create(6, 1)) {
      Takeovers takeovers = new Takeovers(cluster);
      takeovers.hasten();
      cluster.up();
      List<String> firstOrigins = cluster.folder().apis(BANK);
      String admin = cluster.folder().token(BANK).orElseThrow();
      String ann =
          api(cluster, "POST", "/v1/tokens", admin, "{\"name\": \"Ann\", \"roles\": [\"analyst\"]}")
              .get("token")
              .stringValue();
      cluster.run("policy", "--bank", BANK, "--budget", 987_654).ok();

      LoadsAndRuns work = new LoadsAndRuns(cluster);
      String early;
      JsonNode disclosed;
      try (work) {
        work.awaitList();
        api(cluster, "PUT", "/v1/verdicts?id=0", ann, "{\"verdict\": \"fraud\"}");
        early = api(cluster, "GET", "/v1/results/latest", ann, "").get("run").stringValue();
        disclosed =
            api(cluster, "GET", "/v1/disclosures/runs/" + early + "?format=json", admin, "");

        takeovers.loseGateway(BANK, FIRST.get(0));
        takeovers.retire(BANK, FIRST.get(0));
        work.awaitList();
        takeovers.loseGateway(BANK, FIRST.get(1));
        work.awaitList();
        takeovers.retire(BANK, FIRST.get(2));
        Eventually.holds("a closed port", () -> !serves(cluster, firstOrigins.get(2)));
        work.awaitList();
      }

      // One first member comes back with its old disk, and two with none.
      cluster.local().down();
      cluster.wipe(FIRST.get(0));
      cluster.wipe(FIRST.get(2));
      cluster.up();
      work.loadAndRun();
      assertEquals(3, takeovers.voters(BANK).size());
      assertTrue(Collections.disjoint(FIRST, takeovers.voters(BANK)));
      assertFalse(firstOrigins.stream().anyMatch(origin -> serves(cluster, origin)));
      assertTrue(
          api(cluster, "GET", "/v1/verdicts/record?id=0", ann, "").toString().contains("fraud"));
      assertEquals(
          disclosed,
          api(cluster, "GET", "/v1/disclosures/runs/" + early + "?format=json", admin, ""));
      assertTrue(api(cluster, "GET", "/v1/access-log", admin, "").toString().contains("Ann"));
      assertTrue(cluster.run("policy", "--bank", BANK, "--json").ok().out().contains("987654"));
    }
  }

  @Test
  void allCoordinatorsMoveAndNoBankIsEditedOrRestarted() throws IOException {
    try (TestCluster cluster = create(3, 1)) {
      cluster.up();
      Takeovers takeovers = new Takeovers(cluster);
      Path lone = cluster.local().layout().config("bank-02-node-01");
      String config = Files.readString(lone);
      long pid = cluster.pid("bank-02-node-01");
      List<String> first = cluster.folder().coordinators();

      LoadsAndRuns work = new LoadsAndRuns(cluster);
      try (work) {
        cluster
            .run("coordinators", "--move", "coordinator-4", "--to", TestPorts.freeAddress())
            .exits(2);
        cluster.run("coordinators", "--move", "coordinator-1", "--to", first.get(1)).exits(2);
        cluster.kill("coordinator-1");
        Result early =
            cluster.run("coordinators", "--move", "coordinator-2", "--to", TestPorts.freeAddress());
        assertTrue(early.err().contains("only while coordinator-1 votes"), early::err);

        takeovers.moveCoordinator("coordinator-1");
        takeovers.moveCoordinator("coordinator-2");
        work.awaitList();
      }

      takeovers.moveCoordinator("coordinator-3");
      work.loadAndRun();
      assertTrue(Collections.disjoint(first, cluster.folder().coordinators()));
      assertEquals(config, Files.readString(lone));
      assertEquals(pid, cluster.pid("bank-02-node-01"));
      String advice = Aloof.run("doctor", lone).out();
      assertTrue(advice.contains("coordinator-3 answers"), advice);

      cluster.local().down();
      cluster.up();
      work.loadAndRun();
    }
  }

  @Test
  void aSeatGoesBackAndForthWithoutARestart() {
    try (TestCluster cluster = create(4)) {
      cluster.up();
      Takeovers takeovers = new Takeovers(cluster);
      String origin = cluster.folder().apis(BANK).getFirst();
      long pid = cluster.pid(FIRST.get(0));
      try (LoadsAndRuns work = new LoadsAndRuns(cluster)) {
        takeovers.retire(BANK, FIRST.get(0));
        Eventually.holds("a closed port", () -> !serves(cluster, origin));
        cluster.run("machines", "--bank", BANK, "--readmit", FIRST.get(0)).ok();

        // Long before the five minutes are over.
        cluster.kill(FIRST.get(1));
        takeovers.retire(BANK, FIRST.get(1));
        cluster.run("wait", "--seconds", 60).ok();
        assertTrue(takeovers.voters(BANK).contains(FIRST.get(0)));
        Eventually.holds("pages", () -> serves(cluster, origin));

        // The two successors are a quorum, and one of them holds the link.
        cluster.local().start(FIRST.get(1));
        cluster.run("machines", "--bank", BANK, "--readmit", FIRST.get(1)).ok();
        cluster.kill(FIRST.get(2));
        work.awaitList();
      }
      assertEquals(pid, cluster.pid(FIRST.get(0)));
    }
  }
}
