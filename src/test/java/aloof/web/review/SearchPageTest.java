package aloof.web.review;

import static aloof.web.Browser.alt;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.TestCluster;
import aloof.web.Browser;
import aloof.web.Http;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Searches in a bank of three machines, against brute force: commands, the API and Chromium. */
class SearchPageTest {
  private static final String BANK = "bank-01";
  private static final Instant START = Instant.parse("2026-03-01T00:00:00Z");
  private static final String HEADER = "id,x,y,at,card,shop\n";

  /** The record with a float32 whose exact value has many digits. */
  private static final long FINE = 9000;

  /** A negative minute is no time. */
  private record Payment(long id, double x, double y, int minute, String card, String shop) {
    String line() {
      return "%d,%s,%s,%s,%s,%s\n"
          .formatted(id, x, y, minute < 0 ? "" : START.plusSeconds(60L * minute), card, shop);
    }

    double distanceTo(Payment other) {
      double across = x / 3 - other.x / 3;
      double up = StrictMath.log1p(y) - StrictMath.log1p(other.y);
      return Math.sqrt(across * across + up * up);
    }
  }

  private static final Map<Long, Payment> STORED = new TreeMap<>();

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Http admin;

  @BeforeAll
  static void start() throws IOException {
    String schema =
        """
        {"version": 1, "features": [{"name": "x", "scale": 3}, {"name": "y", "log": true}], "attributes": ["card", "shop"]}""";
    cluster =
        TestCluster.start(
            folder, 1, 3, "--schema", Files.writeString(folder.resolve("schema.json"), schema));
    admin = Http.admin(cluster, BANK);
    Random random = new Random(61);
    load(0, 3000, random);
    var fine = new Payment(FINE, -1.2345679e-6f, 20, 0, "", "");
    STORED.put(FINE, fine);
    Path file = Files.writeString(folder.resolve("fine.csv"), HEADER + fine.line());
    cluster.run("ingest", "--bank", BANK, "--time-column", "at", file).ok();
    cluster.run("run", "--top", 20).ok();
    load(2500, 3500, random);
    cluster
        .run(
            "delete",
            "--bank",
            BANK,
            Files.writeString(
                folder.resolve("gone.csv"),
                "id\n"
                    + IntStream.range(100, 400)
                        .mapToObj(id -> id + "\n")
                        .collect(Collectors.joining())))
        .ok();
    STORED.keySet().removeIf(id -> id >= 100 && id < 400);
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster) {}
  }

  /** On a grid and with few times, so that many tie. */
  private static void load(int from, int to, Random random) throws IOException {
    StringBuilder csv = new StringBuilder(HEADER);
    for (int id = from; id < to; id++) {
      var payment =
          new Payment(
              id,
              random.nextInt(40),
              random.nextInt(40),
              random.nextInt(-5, 100),
              List.of("", "card-a", "card-b", "7").get(random.nextInt(4)),
              List.of("", "7", "7.0", "70", "07", "é").get(random.nextInt(6)));
      STORED.put(payment.id, payment);
      csv.append(payment.line());
    }
    Path file = Files.writeString(folder.resolve(from + ".csv"), csv);
    cluster.run("ingest", "--bank", BANK, "--time-column", "at", file).ok();
  }

  private static List<String> ids(JsonNode rows) {
    return rows.valueStream().map(row -> row.path("id").asString()).toList();
  }

  private static List<String> newest(Predicate<Payment> wanted) {
    return STORED.values().stream()
        .filter(wanted)
        .sorted(Comparator.comparingInt((Payment each) -> -Math.max(-1, each.minute)))
        .map(each -> Long.toString(each.id))
        .toList();
  }

  private static List<Payment> nearest(long id, int count) {
    return STORED.values().stream()
        .filter(other -> other.id != id)
        .sorted(Comparator.comparingDouble(STORED.get(id)::distanceTo))
        .limit(count)
        .toList();
  }

  @Test
  void findGivesTheLiveRecordsWithTheValueNewestFirst() {
    List<String> sevens = newest(each -> List.of("7", "7.0").contains(each.shop));
    JsonNode all =
        cluster
            .run("find", "--bank", BANK, "--where", "shop=7", "--limit", 10_000, "--json")
            .ok()
            .json();
    assertEquals(sevens, ids(all.path("records")));
    JsonNode page = admin.get("/v1/find?attribute=shop&value=7.0&offset=30&limit=20").ok();
    assertEquals(sevens.subList(30, 50), ids(page.path("records")));
    assertEquals(sevens.size(), page.path("total").asInt());

    JsonNode hour =
        cluster
            .run(
                "find",
                "--bank",
                BANK,
                "--where",
                "shop=é",
                "--until",
                START.plusSeconds(3600),
                "--json")
            .ok()
            .json();
    assertEquals(
        newest(each -> each.shop.equals("é") && each.minute >= 0 && each.minute < 60),
        ids(hour.path("records")));
    assertTrue(
        cluster
            .run("find", "--bank", BANK, "--where", "card=none")
            .ok()
            .out()
            .contains("0 of 0 records."));
  }

  @Test
  void neighborsAreTheNearestOthersToTheLastBit() {
    for (long id : List.of(0L, 2600L, 3499L)) {
      JsonNode found =
          cluster
              .run("neighbors", "--bank", BANK, "--id", id, "--count", 70, "--json")
              .ok()
              .json()
              .path("neighbors");
      assertEquals(
          nearest(id, 70).stream()
              .map(each -> each.id + " " + each.distanceTo(STORED.get(id)))
              .toList(),
          found
              .valueStream()
              .map(row -> row.path("id").asString() + " " + row.path("distance").asDouble())
              .toList());
    }
    assertEquals(
        51, cluster.run("neighbors", "--bank", BANK, "--id", 0).ok().out().lines().count());
  }

  @Test
  void badSearchesAndOtherKeysAreRefused() {
    for (String where : List.of("shop", "shop=", "town=7")) {
      assertEquals(2, cluster.run("find", "--bank", BANK, "--where", where).exit(), where);
    }
    assertEquals(2, cluster.run("find", "--bank", BANK, "--where", "shop=7", "--limit", 0).exit());
    assertEquals(2, cluster.run("neighbors", "--bank", BANK, "--id", 100).exit());
    admin.get("/v1/neighbors?id=100").error(404);
    admin.get("/v1/find?attribute=shop&value=7&offset=9999&limit=2").error(400);
    admin.issue("feed", "loader").get("/v1/find?attribute=shop&value=7").error(403);
  }

  @Test
  void anAnalystFollowsARecordUpJudgesAndExportsAndTheLogHasEachSearch() throws IOException {
    List<String> cards = newest(each -> each.card.equals("card-a"));
    // It was loaded after the only list.
    String id =
        cards.stream().filter(each -> Long.parseLong(each) >= 3000).findFirst().orElseThrow();
    try (Browser browser = new Browser(folder)) {
      browser.signIn(admin.issue("ann", "analyst"), "ann");
      browser.click("nav a", "Search");
      browser.type("#search-value", "card-a\n");
      browser.shows("#search-title", cards.size() + " records with the card card-a");
      browser.click(
          "#search td.ids a",
          cards.stream().filter(each -> Long.parseLong(each) < 2500).findFirst().orElseThrow());
      browser.click("#record #nearest");
      browser.shows("#search-title", "Nearest to");
      browser.shows("#search thead", "Distance");
      browser.driver.navigate().back();

      browser.click("#search td.ids a", id);
      browser.click("#verdict-fraud");
      browser.shows("#search tbody", "Fraud");
      browser.screenshot("search");
      browser.click("#export-csv");
      String csv = browser.downloaded("aloof-found.csv");
      assertEquals(cards.size() + 1, csv.lines().count());
      assertTrue(csv.lines().anyMatch(line -> line.startsWith(id + ",fraud,")), csv);
      assertTrue(csv.contains("verdict_at,time,card,shop,x,y"), csv);
      browser.checkSound();
    }
    String log = admin.get("/v1/access-log?action=search&who=ann").ok().toString();
    assertTrue(
        log.contains("\"by card\"")
            && log.contains("neighbors of")
            && log.contains("by card, exported"),
        log);
    assertFalse(log.contains("card-a"), log);
  }

  @Test
  void aVerdictAfterAStepNeverReplacesTheOneBefore() throws IOException {
    // No other test judges this card's records.
    List<String> cards = newest(each -> each.card.equals("card-b"));
    try (Browser browser = new Browser(folder)) {
      browser.signIn(admin.issue("bea", "analyst"), "bea");
      browser.click("nav a", "Search");
      browser.type("#search-value", "card-b\n");
      browser.shows("#search-title", cards.size() + " records");
      browser.press(alt("jfjb"));
      browser.shows("#saved", "Benign", cards.get(1));

      // Before the first record, and among the verdicts, there is none to step to.
      browser.press(alt("kkx"));
      browser.shows("#step-message", "Keys judge nothing");
      browser.press(alt("jjjx"));
      browser.shows("#saved", "Bad data", cards.get(2));

      browser.click("nav a", "Verdicts");
      browser.click("#verdicts td.ids a", cards.get(0));
      browser.shows("#verdict .byline", "Fraud");
      browser.press(alt("jb"));
      browser.shows("#step-message", "Keys judge nothing");
      browser.press(alt("k"), "Seen", alt("s"));
      browser.shows("#saved", "Fraud", cards.get(0));
      browser.checkSound();
    }
    assertEquals(List.of("fraud", "fraud"), verdictsOn(cards.get(0)));
    assertEquals(List.of("benign"), verdictsOn(cards.get(1)));
  }

  private static List<String> verdictsOn(String id) {
    return admin
        .get("/v1/verdicts/record?id=" + id)
        .ok()
        .path("history")
        .valueStream()
        .map(event -> event.path("verdict").asString())
        .toList();
  }

  @Test
  void anExactValueLeavesRoomForItsShareOnALaptop() throws IOException {
    try (Browser browser = new Browser(folder)) {
      browser.resize(1366, 768);
      browser.signIn(admin.issue("cem", "analyst"), "cem");
      browser.type("#find-id", FINE + "\n");
      browser.shows("#record .whole", "exactly");
      browser.screenshot("exact-value");
      assertEquals(
          0L,
          browser.driver.executeScript(
              "const table = document.querySelector('#record .scroll');"
                  + " return table.scrollWidth - table.clientWidth"));
    }
  }
}
