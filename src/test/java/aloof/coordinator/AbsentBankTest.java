package aloof.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.server.monitoring.Monitors;
import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import aloof.web.Browser;
import aloof.web.Http;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What real processes report of runs and snapshots while a bank is down, removed or back. */
@Tag("long")
class AbsentBankTest {
  private static final String BANK = "bank-03";
  private static final String NODE = "bank-03-node-01";
  private static final String NAMED = "[\"bank-03\"]";

  @TempDir Path dir;
  private TestCluster cluster;
  private Line line;
  private Http api;
  private JsonNode first;

  @BeforeEach
  void aFirstNight() {
    cluster = TestCluster.start(dir, 3, 1);
    line = new Line(cluster);
    line.reset(0);
    first = line.run();
    api = Http.admin(cluster, "bank-01");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private JsonNode provisional(Object... options) {
    Object[] run = {"run", "--json", "--without", BANK};
    JsonNode result = cluster.run(ObjectArrays.concat(run, options, Object.class)).exits(3).json();
    assertEquals("provisional", result.path("status").asString(), result::toString);
    return result;
  }

  /** Compares a list with brute force over these records of the line. */
  private static void assertList(IntPredicate present, JsonNode result) {
    List<Integer> ids = IntStream.rangeClosed(0, 100).filter(present).boxed().toList();
    ToDoubleFunction<Integer> score =
        id -> ids.stream().mapToInt(other -> Math.abs(other - id)).sorted().limit(51).sum();
    assertEquals(
        ids.stream()
            .sorted(Comparator.comparingDouble(score).reversed())
            .map(id -> id + ":" + score.applyAsDouble(id))
            .toList(),
        result
            .get("outliers")
            .valueStream()
            .map(row -> row.get("id").asString() + ":" + row.get("score").doubleValue())
            .toList());
  }

  private static void assertHas(String text, String part) {
    assertTrue(text.contains(part), text);
  }

  private static String path(JsonNode run) {
    return "/v1/results/" + run.get("run").asString();
  }

  private void assertEveryViewNamesTheBank(JsonNode run) {
    String id = run.get("run").asString();
    Eventually.holds("the bank's copy", () -> api.get(path(run)).json().has("outliers"));
    for (JsonNode view :
        List.of(
            cluster.run("results", "--run", id, "--json").json(),
            api.get("/v1/runs/" + id).ok(),
            api.get(path(run)).ok(),
            api.get(path(run) + "/review").ok().get("run"),
            api.get(path(run) + "/next").ok(),
            api.get(path(run) + "/record?id=0").ok(),
            api.get(path(run) + "/export?format=json").ok().get("run"))) {
      assertEquals(NAMED, view.path("absentBanks").toString(), view::toString);
    }
    assertHas(cluster.run("results", "--run", id).out(), "Without " + BANK);
    assertHas(cluster.run("runs").out(), "Without " + BANK);
    Http.Answer csv = api.get(path(run) + "/export?change=all").is(200);
    assertHas(
        csv.response().headers().firstValue("Content-Disposition").orElseThrow(),
        "without-" + BANK);
    List<List<String>> rows = csv.text().lines().map(row -> List.of(row.split(",", -1))).toList();
    int absent = rows.getFirst().indexOf("absent_banks");
    assertEquals(68, rows.stream().filter(row -> row.get(absent).equals(BANK)).count());
    assertFalse(csv.text().contains("dropped"), csv::text);
  }

  private String firstSnapshot() {
    return cluster.run("snapshots", "--json").ok().json().findValuesAsString("status").getLast();
  }

  private void readmit() {
    cluster.run("banks", "--add", cluster.dir().resolve("authority/" + BANK + ".crt")).ok();
  }

  @Test
  void theOthersGetTheirExactListWhileABankIsDownAndItIsNeverTheLatest() {
    cluster.kill(NODE);
    line.delete(0, 99);
    Line.incomplete(cluster.run("run", "--deadline", "2s", "--json"), BANK);

    JsonNode fresh = provisional();
    assertEquals(NAMED, fresh.get("without").toString());
    assertList(id -> id % 3 != 2 && id != 99, fresh);
    JsonNode named = provisional("--snapshot", first.get("snapshot"), "--method", "classic");
    assertList(id -> id % 3 != 2, named);
    assertEveryViewNamesTheBank(named);
    for (String view : List.of("/next", "/record?id=0")) {
      assertTrue(api.get(path(named) + view).ok().path("provisional").asBoolean(false), view);
      assertFalse(api.get(path(first) + view).ok().has("provisional"), view);
    }
    String exported = api.get(path(named) + "/export").is(200).text();
    assertTrue(exported.lines().skip(1).allMatch(row -> row.contains(",provisional")), exported);
    JsonNode alone = provisional("--without", "bank-02", "--neighbors", 5);
    assertEquals("[\"bank-02\",\"bank-03\"]", alone.get("without").toString());

    JsonNode dropped = api.get(path(fresh) + "/review?change=dropped").ok().get("rows");
    assertEquals(List.of("99"), dropped.findValuesAsString("id"));
    assertHas(api.get(path(fresh) + "/outcomes").error(409), BANK);
    var score = Map.of("id", "0", "snapshot", fresh.get("snapshot").longValue());
    assertHas(api.send("POST", "/v1/scores", score).error(400), BANK);
    JsonNode audit =
        cluster.run("audit", "--run", fresh.get("run").asString(), "--json").ok().json();
    assertEquals(NAMED, audit.get("without").toString());

    assertEquals(first, cluster.run("results", "--json").ok().json());
    assertEquals(first, api.get("/v1/results/latest").ok());
    String metrics = Monitors.text(cluster, "bank-01-node-01", "/metrics");
    assertHas(metrics, "aloof_list_records 101.0");
    assertHas(metrics, "aloof_questions_failed 1.0");

    cluster.up();
    JsonNode rerun =
        cluster.run("run", "--snapshot", fresh.get("snapshot"), "--json").exits(3).json();
    assertEquals(NAMED, rerun.get("without").toString());
    assertEquals(fresh.get("digest"), rerun.get("digest"));
    JsonNode last = line.run();
    assertList(id -> id != 99, last);
    assertFalse(last.has("absentBanks"));
    Eventually.holds("the bank's copy", () -> api.get(path(last)).json().has("outliers"));
    assertEquals(first.get("run"), api.get(path(last) + "/review").ok().at("/previous/run"));
    Http.admin(cluster, BANK).get(path(named)).is(404);
  }

  @Test
  void aProvisionalRunDrawsOnlyOnTheAllowanceAndIsLoggedWithItsRecipients() {
    line.put(0, 0, id -> 5 * id, 102);
    String snapshot = cluster.run("snapshot").ok().out().strip();
    provisional("--snapshot", snapshot);
    assertEquals(
        "[\"bank-02\"]", api.get("/v1/disclosures/record?id=102").ok().get("to").toString());

    cluster.run("policy", "--bank", "bank-01", "--allowance", 3).ok();
    line.put(0, 0, id -> 5 * id, 105, 108, 111, 114, 117);
    JsonNode held = cluster.run("run", "--without", BANK, "--top", 10, "--json").exits(3).json();
    assertEquals("incomplete", held.get("status").asString());
    assertHas(held.get("reason").asString(), "never draws on the disclosure cap");
    assertTrue(held.at("/banks/0/newlyDisclosedRecords").longValue() <= 2, held::toString);
  }

  @Test
  void aListThatWasMadeWhileABankWasRemovedNamesIt() {
    cluster.run("banks", "--remove", BANK).ok();
    JsonNode between = line.run();
    assertEveryViewNamesTheBank(between);

    cluster.run("retire", "--snapshot", first.get("snapshot")).ok();
    Eventually.holds("no mention", () -> !api.get(path(between)).ok().has("absentBanks"));
    readmit();
    Eventually.holds("a mention", () -> api.get("/v1/results/latest").ok().has("absentBanks"));
    assertEveryViewNamesTheBank(between);
    assertHas(Monitors.text(cluster, "bank-01-node-01", "/metrics"), "list_absent_banks 1.0");
  }

  @Test
  void aSnapshotCanBeRunAgainWhenItsBankReturnsWithIt() {
    cluster.kill(NODE);
    cluster.run("banks", "--remove", BANK).ok();
    assertEquals("unavailable", firstSnapshot());
    assertList(id -> id % 3 != 2, provisional("--snapshot", first.get("snapshot")));

    readmit();
    cluster.up();
    Eventually.holds("a ready snapshot", () -> firstSnapshot().equals("ready"));
    assertEquals(first.get("digest"), line.run("--snapshot", first.get("snapshot")).get("digest"));
    cluster.run("audit", "--run", first.get("run").asString()).ok();
  }

  @Test
  void aSnapshotThatItsBankReleasedOnLeavingIsNotReady() {
    cluster.run("banks", "--remove", BANK).ok();
    Eventually.holds("the news", () -> cluster.run("status").out().contains("It was removed"));
    readmit();
    assertTheFirstSnapshotIsGone();
  }

  @Test
  void norIsOneThatItsBankLost() {
    cluster.wipe(NODE);
    cluster.up();
    Line.incomplete(cluster.run("run", "--json"), BANK);
    assertList(id -> id % 3 != 2, provisional());
    cluster.run("accept-loss", "--bank", BANK).ok();
    assertTheFirstSnapshotIsGone();
  }

  @Test
  void aRestoreMakesItReadyAgain() {
    Path backup = dir.resolve("backup");
    cluster.run("backup", "--bank", BANK, "--to", backup).ok();
    cluster.wipe(NODE);
    cluster.up();
    Eventually.holds("a lost snapshot", () -> firstSnapshot().equals("unavailable"));
    cluster.run("restore", "--bank", BANK, "--from", backup).ok();
    cluster.takeOver(BANK);
    Eventually.holds("a ready snapshot", () -> firstSnapshot().equals("ready"));
  }

  private void assertTheFirstSnapshotIsGone() {
    line.run();
    assertEquals("unavailable", firstSnapshot());
    JsonNode shown =
        api.get("/v1/snapshots").ok().get("snapshots").valueStream().toList().getLast();
    assertEquals("unavailable", shown.get("status").asString());
    assertHas(shown.get("reason").asString(), BANK);
    assertHas(cluster.run("run", "--snapshot", first.get("snapshot")).exits(2).err(), BANK);
  }

  @Test
  void thePagesShowAProvisionalListAsSuchAndARunsBytesAfterARestartAsAFloor() throws IOException {
    assertFalse(first.has("bytesAtLeast"));
    // Without the absent bank, the first bank's records rank better.
    provisional("--snapshot", first.get("snapshot"));
    Eventually.holds("the bank's copy", () -> api.get("/v1/results/2").json().has("outliers"));
    assertEquals(first.get("run"), api.get("/v1/listing?id=30").ok().get("run"));
    cluster.kill(NODE);
    String night = cluster.run("run", "--detach").ok().out().strip();
    String partial = provisional().get("run").asString();
    try (Browser browser = new Browser(dir)) {
      browser.signIn(api.issue("analyst", "analyst"), "analyst");
      browser.shows("#headline", "Latest list", "Final", "3 of 3 banks");
      browser.shows("#notices", "There is a provisional list without " + BANK);
      browser.click("#show-provisional");
      browser.shows("#headline", "Provisional list of run " + partial, "Without " + BANK, "2 of 3");
      browser.shows("#notices", "This list is provisional: it leaves out " + BANK);
      browser.screenshot("provisional");
      browser.checkSound();
      browser.press(Browser.alt("jf"));
      browser.shows("#saved", "Fraud");
      browser.shows("#record", "Provisional, without " + BANK);
      browser.click("nav a", "Verdicts");
      browser.click("#verdicts a");
      browser.shows(
          "#record",
          "the provisional list of run " + partial,
          "Provisional, without " + BANK,
          "Provisional score");
      browser.screenshot("provisional-verdict");
      browser.checkSound();

      cluster.kill("coordinator-1", "coordinator-2", "coordinator-3");
      cluster.up();
      assertHas(cluster.run("results", "--run", night, "--wait").ok().out(), "At least ");
      assertTrue(cluster.run("results", "--json").ok().json().get("bytesAtLeast").asBoolean());
      assertHas(cluster.run("runs").ok().out(), ">=");
      browser.click("nav a", "Runs");
      browser.shows("#history", "Provisional", "without " + BANK, "≥");
      browser.click("#history a", "Run " + night);
      browser.shows("#run", "Committed", "at least");
      browser.checkSound();
    }
  }
}
