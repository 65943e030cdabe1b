package aloof.web.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.RunRecord;
import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import aloof.web.Browser;
import aloof.web.Cards;
import aloof.web.Http;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Timelines on real processes, through the command, the API and Chromium. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TimelinePageTest {
  private static final String[] SLOW_BANK = {"bank-02-node-01", "bank-02-node-02"};

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static long night;
  private static long held;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 2, 2, "--schema", Cards.schemaFile(folder));
    Cards.load(cluster, "bank-01", Cards.ordinary(1, 1000));
    Cards.load(cluster, "bank-02", Cards.ordinary(2, 1000));
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster) {}
  }

  private static JsonNode timeline(long run) {
    return cluster.run("timeline", "--run", run, "--json").ok().json();
  }

  private static JsonNode machines(long run, String bank) {
    return cluster.run("timeline", "--run", run, "--bank", bank, "--json").ok().json();
  }

  private static List<String> names(JsonNode list) {
    return list.valueStream().map(each -> each.path("name").asString()).toList();
  }

  private static JsonNode named(JsonNode list, String name) {
    return list.get(names(list).indexOf(name));
  }

  private static void assertAddsUp(JsonNode run) {
    assertEquals(
        run.path("seconds").asDouble(),
        run.path("phases").valueStream().mapToDouble(p -> p.path("seconds").asDouble()).sum(),
        0.25,
        run.path("phases").toString());
  }

  private static void awaitSeconds(long run, double seconds) {
    Eventually.holds(
        "the run has waited for bank-02",
        () ->
            named(timeline(run).path("lanes"), "bank-02").path("awaitedSeconds").asDouble()
                > seconds);
  }

  private static JsonNode result(long run) {
    return cluster.run("results", "--run", run, "--wait", "--json").ok().json();
  }

  @Test
  @Order(1)
  void aScheduledNightBeginsWithItsLoads() {
    cluster.scheduleSoon(ZoneOffset.UTC, "--question", "full", "--question", "short:top=10");
    Eventually.holds("the night begins", () -> !cluster.folder().consortium().runs(2).isEmpty());
    for (RunRecord run : cluster.folder().consortium().runs(2)) {
      night = run.getQuestion().getRun();
      assertAddsUp(result(night));
    }
    for (JsonNode timeline : List.of(timeline(night), machines(night, "bank-01"))) {
      JsonNode phases = timeline.path("phases");
      assertTrue(named(phases, "load: storing").path("last").asDouble() < 0, phases.toString());
      assertTrue(phases.get(0).path("name").asString().startsWith("load"));
      for (JsonNode phase : phases) {
        assertTrue(phase.path("half").asDouble() <= phase.path("ninety").asDouble());
        assertTrue(phase.path("ninety").asDouble() <= phase.path("last").asDouble());
        assertTrue(phase.path("last").asDouble() <= timeline.path("seconds").asDouble());
        assertTrue(names(timeline.path("lanes")).contains(phase.path("lastOne").asString()));
      }
      assertTrue(timeline.at("/shares/computing").asDouble() > 0);
      assertTrue(timeline.at("/shares/sending").asDouble() > 0);
    }
    assertEquals(
        "bank-02",
        named(timeline(night).path("phases"), "load: committing").path("lastOne").asString());
    assertFalse(timeline(night).toString().contains("node"), "a machine's name left its bank");
  }

  @Test
  @Order(2)
  void aPausedBankIsNamedAlsoAfterAFailover() {
    List.of(SLOW_BANK).forEach(cluster::pause);
    held = cluster.run("run", "--detach", "--json").ok().json().path("run").asLong();
    awaitSeconds(held, 4);
    cluster.kill(cluster.folder().consortium().overview().getLeader());
    awaitSeconds(held, 8);
    List.of(SLOW_BANK).forEach(cluster::resume);

    JsonNode run = result(held);
    assertAddsUp(run);
    assertTrue(names(run.path("phases")).containsAll(List.of("snapshot", "failover")));
    assertTrue(run.at("/banks/1/awaitedSeconds").asDouble() > 8);
    JsonNode timeline = timeline(held);
    assertTrue(named(timeline.path("stragglers"), "bank-02").toString().contains("to its host"));
    assertEquals("bank-02", named(timeline.path("phases"), "failover").path("lastOne").asString());
    assertFalse(timeline.path("phases").toString().contains("load:"));
  }

  @Test
  @Order(3)
  void itOutlastsARestartAndShowsOnThePage() throws IOException {
    List<JsonNode> before = List.of(timeline(held), machines(held, "bank-02"), timeline(night));
    cluster.local().down();
    cluster.up();
    assertEquals(before, List.of(timeline(held), machines(held, "bank-02"), timeline(night)));
    assertTrue(
        cluster.run("timeline", "--run", held).ok().out().contains("bank-02: The run waited"));
    cluster.run("timeline", "--run", 999).exits(2);

    Http staff = Http.admin(cluster, "bank-01");
    assertEquals(before.getFirst(), staff.get("/v1/runs/" + held + "/timeline").ok());
    assertEquals(
        List.of("bank-01-node-01", "bank-01-node-02"),
        names(staff.get("/v1/runs/" + held + "/timeline/machines").ok().path("lanes")));
    staff.get("/v1/runs/999/timeline").is(404);
    try (Browser browser = new Browser(folder)) {
      browser.signIn(staff.issue("olga", "operator"), "olga");
      browser.driver.get(staff.origin() + "/#runs/" + held);
      browser.shows("#stragglers", "bank-02", "for it alone");
      browser.checkSound();
      browser.driver.get(staff.origin() + "/#runs/" + night);
      browser.click("#timeline a", "By machine of bank-01");
      browser.shows("#timeline", "Load: storing", "The loads", "bank-01-node-02");
      browser.checkSound();
      browser.screenshot("timeline");
    }
  }
}
