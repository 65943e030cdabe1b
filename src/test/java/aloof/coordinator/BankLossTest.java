package aloof.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Https;
import aloof.testing.TestCluster;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A bank whose folders are emptied or put back from older copies, on real processes. */
@Tag("long")
class BankLossTest {
  private static final String BANK = "bank-02";
  private static final String NODE = "bank-02-node-01";
  private static final String[] COORDINATORS = {"coordinator-1", "coordinator-2", "coordinator-3"};

  @TempDir Path dir;
  private TestCluster cluster;
  private Line line;
  private JsonNode first;

  @BeforeEach
  void aFirstNight() {
    cluster = TestCluster.start(dir, 3, 1);
    line = new Line(cluster);
    line.reset(0);
    first = line.run();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private HttpResponse<String> ask(String method, String path, String token, String body) {
    return Https.send(cluster, method, cluster.folder().apis(BANK).getFirst() + path, token, body);
  }

  private void assertBehind() {
    JsonNode run = Line.incomplete(cluster.run("run", "--json"), BANK);
    assertTrue(run.get("reason").stringValue().contains("accept-loss"), run::toString);
    assertEquals(0, run.at("/banks/1/disclosedRecords").longValue());
    assertTrue(cluster.run("status").ok().out().matches("(?s).*bank-02 +BEHIND.*"));
    assertFalse(cluster.run("status", "--json").ok().json().at("/banks/1/ready").booleanValue());
  }

  @Test
  void anEmptiedBankStopsRunsUntilItsLossIsAcceptedAndKeepsItsSafeguards() {
    String admin = cluster.folder().token(BANK).orElseThrow();
    String issued =
        ask(
                "POST",
                "/v1/tokens",
                admin,
                "{\"name\": \"b\", \"roles\": [\"operator\", \"auditor\"]}")
            .body();
    String other = JsonMapper.shared().readTree(issued).get("token").stringValue();
    String adminId =
        JsonMapper.shared()
            .readTree(ask("GET", "/v1/tokens", admin, "").body())
            .at("/tokens/0/id")
            .stringValue();
    assertEquals(200, ask("DELETE", "/v1/tokens/" + adminId, other, "").statusCode());
    cluster.run("cap", "--bank", BANK, 40).ok();
    long before = cluster.lastPosition(BANK);

    cluster.wipe(NODE);
    cluster.up();
    assertBehind();
    assertTrue(cluster.run("snapshot").exits(3).err().contains("lost acknowledged data"));
    assertEquals(401, ask("GET", "/v1/me", admin, "").statusCode());
    assertEquals(first, cluster.run("results", "--json").ok().json());
    JsonNode log = cluster.run("disclosures", "--bank", BANK, "--json").ok().json();
    assertEquals(34, log.get("lostEntries").longValue());

    // Loading the same rows again is no proof that they are all there.
    line.reset(0);
    assertTrue(cluster.lastPosition(BANK) > before + 2);
    assertBehind();

    cluster.run("accept-loss", "--bank", BANK).ok();
    JsonNode gone =
        cluster.run("run", "--snapshot", first.get("snapshot"), "--json").exits(2).json();
    assertTrue(gone.get("reason").stringValue().contains("no longer has snapshot"), gone::toString);

    // Its cap is 40 still, and 34 records have left today.
    JsonNode capped = cluster.run("run", "--json").exits(3).json();
    assertTrue(capped.get("reason").stringValue().contains("cap"), capped::toString);
    assertTrue(capped.at("/banks/1/disclosedRecords").longValue() <= 6);
    cluster.run("cap", "--bank", BANK, "--reset").ok();
    assertEquals(first.get("digest"), line.run().get("digest"));
  }

  @Test
  void olderFoldersAreNoticedAlsoAfterNewLoadsAndTheRightOnesEndTheWait() {
    Path older = cluster.backUp(NODE);
    cluster.up();
    line.put(1, 0, _ -> 500, 101);
    JsonNode second = line.run();
    Path right = cluster.backUp(NODE);

    cluster.putBack(NODE, older);
    cluster.up();
    assertBehind();
    cluster.putBack(NODE, right);
    cluster.up();
    assertEquals(second.get("digest"), line.run().get("digest"));
    assertEquals(first.get("digest"), line.run("--snapshot", first.get("snapshot")).get("digest"));

    // Out of the coordinators' sight, the older bank gets past the position that it had reported.
    cluster.kill(COORDINATORS);
    cluster.putBack(NODE, older);
    cluster.local().start(NODE);
    line.put(1, 0, _ -> 700, 102);
    line.put(1, 0, _ -> 900, 103);
    cluster.up();
    assertBehind();

    cluster.run("accept-loss", "--bank", BANK).ok();
    assertEquals(103, line.run().get("records").longValue());
    assertEquals(first.get("digest"), line.run("--snapshot", first.get("snapshot")).get("digest"));
    cluster.run("run", "--snapshot", second.get("snapshot")).exits(2);
  }

  @Test
  void aLoadIsReportedWithoutAnyRunOrSnapshot() {
    Path older = cluster.backUp(NODE);
    cluster.up();
    line.put(1, 0, _ -> 500, 101);
    assertTrue(cluster.run("accept-loss", "--bank", BANK).ok().out().contains("has all the data"));
    cluster.putBack(NODE, older);
    cluster.run("accept-loss", "--bank", BANK).exits(1);
    cluster.up();
    assertBehind();
  }
}
