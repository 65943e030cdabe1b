package aloof.web.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import aloof.web.Browser;
import aloof.web.Http;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Late records under a default schedule: real processes, commands, the API and Chromium. */
class LatePageTest {
  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Http analyst;
  private static Instant midnight;
  private static JsonNode first;
  private static JsonNode second;

  @BeforeAll
  static void twoNights() throws IOException {
    cluster = TestCluster.start(folder, 2, 1, "--features", 1);
    analyst = Http.admin(cluster, "bank-01");
    // Days begin half a day away from now, so that none ends during the test.
    ZoneOffset zone = ZoneOffset.ofHours(12 - Instant.now().atOffset(ZoneOffset.UTC).getHour());
    midnight = Instant.now().atZone(zone).truncatedTo(ChronoUnit.DAYS).toInstant();
    load(
        "bank-01",
        IntStream.range(100, 160).mapToObj(id -> row(id, id % 7, 20)).collect(Collectors.joining())
            + row(1, 10, 1)
            + row(2, 20, 3));
    first = night(zone, 1);
    load("bank-01", row(2, 20, 3) + row(3, 30, 2) + row(4, 40, 8) + row(5, 50, 9));
    load("bank-02", row(6, 60, 5));
    second = night(zone, 2);
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster) {}
  }

  private static String row(int id, int value, int daysAgo) {
    return "%d,%d,%s\n".formatted(id, value, midnight.minus(Duration.ofDays(daysAgo)));
  }

  private static void load(String bank, String rows) throws IOException {
    Path file = Files.writeString(Files.createTempFile(folder, "", ".csv"), "id,f0,at\n" + rows);
    cluster.run("ingest", "--bank", bank, "--time-column", "at", "--accept-drift", file).ok();
  }

  private static JsonNode night(ZoneOffset zone, int number) {
    cluster.scheduleSoon(zone);
    String day = Integer.toString(2 * number);
    Eventually.holds(
        "the night has ended",
        () ->
            analyst.get("/v1/results/" + day).json().path("status").asString().equals("committed"));
    return analyst.get("/v1/results/" + day).ok();
  }

  private static List<String> marked(JsonNode rows) {
    return rows.valueStream()
        .map(row -> row.path("id").asString() + (row.path("late").asBoolean(false) ? " late" : ""))
        .toList();
  }

  private static String question(String more) {
    return "again:since=%s,until=%s%s".formatted(second.path("since").asString(), midnight, more);
  }

  @Test
  void theSecondNightTakesInWhatCameSinceTheFirst() {
    assertEquals(List.of("1"), marked(first.path("outliers")));
    assertEquals(List.of("6 late", "4 late", "3 late", "1"), marked(second.path("outliers")));
    assertEquals("7d", second.path("late").asString());
    assertEquals(first.path("snapshot"), second.path("after"));
    assertEquals(3, second.path("lateRecords").asInt());
    assertEquals(1, second.path("laterRecords").asInt());
    List<String> own = List.of("4 late", "3 late", "1");
    assertEquals(own, marked(analyst.get("/v1/results/4/own").ok().path("outliers")));
    assertEquals(
        own,
        marked(
            cluster
                .run("results", "--bank", "bank-01", "--run", 4, "--json")
                .ok()
                .json()
                .path("outliers")));
    String text = cluster.run("results", "--question", "day").ok().out();
    assertEquals(3, text.lines().filter(line -> line.endsWith("  late")).count(), text);
    assertTrue(text.contains("Late: 3 of those records. Another 1 came later still"), text);
    assertTrue(cluster.run("schedule").ok().out().contains("with records up to 7d late"));
  }

  @Test
  void aRerunAndAnAuditGiveTheSameList() {
    String late = question(",late=7d,after=" + first.path("snapshot"));
    for (String method : List.of("ladder", "classic")) {
      JsonNode again =
          cluster
              .run(
                  "run",
                  "--snapshot",
                  second.path("snapshot"),
                  "--question",
                  late,
                  "--method",
                  method,
                  "--json")
              .ok()
              .json();
      assertEquals(second.path("outliers"), again.path("outliers"));
    }
    cluster.run("audit", "--run", 4).ok();
  }

  @Test
  void aQuestionNeedsLateSinceAndAnAfterThatExists() {
    for (String bad :
        List.of(
            question(",late=7d"),
            question(",after=1"),
            "open:late=7d,after=1",
            "rolls:days=1,late=7d",
            question(",late=7d,after=99"),
            question(",late=3651d,after=1"))) {
      assertEquals(2, cluster.run("run", "--question", bad).exit(), bad);
    }
    assertEquals(
        2, cluster.run("run", "--snapshot", 1, "--question", question(",late=7d,after=2")).exit());
    String error =
        analyst
            .send("POST", "/v1/runs?key=a", Map.of("since", "2027-01-05", "late", "7d"))
            .error(400);
    assertTrue(error.contains("needs late, since and after"), error);
  }

  @Test
  void thePageAndItsExportMarkThem() throws IOException {
    List<String> csv =
        analyst.get("/v1/results/4/export?format=plain-csv").is(200).text().lines().toList();
    int column = List.of(csv.getFirst().split(",", -1)).indexOf("late");
    assertEquals(
        List.of("true", "true", "true", ""),
        csv.stream().skip(1).map(line -> line.split(",", -1)[column]).toList());
    try (Browser browser = new Browser(folder)) {
      browser.signIn(analyst, "admin");
      browser.shows("#headline", "3 of them late");
      browser.shows(
          "#notices", "Too late for this list: 1 of the records loaded since snapshot 1.");
      browser.shows("tbody tr", "Late");
      browser.screenshot("late");
      browser.checkSound();
    }
  }
}
