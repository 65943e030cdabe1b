package aloof.web;

import static aloof.web.Cards.FORMULA;
import static aloof.web.Cards.LONG;
import static aloof.web.Cards.MARKUP;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/**
 * A few days at one bank, in Chromium on a real cluster. Screenshots go to target/screenshots;
 * docs/analyst.png is "morning" with {@code -Dbanks=14 -Dtop=1000}.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PageTest {
  private static final int BANKS = Integer.getInteger("banks", 3);
  private static final int TOP = Integer.getInteger("top", 120);
  private static final int ROWS = 5000;
  private static final String IDS = "#rows tbody td:nth-child(3)";
  private static final String NOTE = "<script>alert(1)</script> <b>stolen</b> & \"used\"";

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Browser browser;
  private static Http admin;
  private static Http analyst;
  private static Map<String, double[]> own;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, BANKS, 1, "--schema", Cards.schemaFile(folder));
    browser = new Browser(folder);
    admin = Http.admin(cluster, "bank-01");
    IntStream.rangeClosed(1, BANKS).forEach(b -> Http.admin(cluster, bank(b)).joinAnyRun());
    analyst = admin.issue("analyst", "analyst");
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster;
        var _ = browser) {}
  }

  @AfterEach
  void thePageIsSoundAndEveryControlHasAName() {
    assertEquals(List.of(), browser.errors());
    assertEquals(List.of(), browser.unnamedControls());
    assertEquals(List.of(), browser.texts("main img, main script, main b"), "text became markup");
  }

  private static String bank(int number) {
    return "bank-%02d".formatted(number);
  }

  private static void loadOtherBanks(long seed, int rows) {
    IntStream.rangeClosed(2, BANKS)
        .parallel()
        .forEach(b -> Cards.load(cluster, bank(b), Cards.ordinary(seed + b, rows)));
  }

  private static JsonNode night() {
    JsonNode result = cluster.run("run", "--top", TOP, "--json").ok().json();
    Eventually.holds(
        "the bank's copy", () -> admin.get("/v1/results/latest").json().equals(result));
    return result;
  }

  private static List<String> ids(JsonNode result, Predicate<JsonNode> filter) {
    return result
        .path("outliers")
        .valueStream()
        .filter(filter)
        .map(row -> row.path("id").asString())
        .toList();
  }

  private static List<String> page(List<String> ids, int page) {
    return ids.stream().skip(50L * page).limit(50).toList();
  }

  private static boolean own(JsonNode row) {
    return row.path("bank").asString().equals("bank-01");
  }

  @Test
  @Order(1)
  void signingInTakesAValidTokenAndShowsOnlyThatRolesSections() {
    browser.driver.get(admin.origin());
    browser.type("#token", Tokens.generate(), Keys.ENTER);
    browser.shows("#login-outcome", "valid token");
    browser.screenshot("sign-in");
    browser.type("#token", analyst.token(), Keys.ENTER);
    browser.shows("h1", "No committed list yet");
    browser.lists("nav a", List.of("List", "Runs"));
    assertTrue(
        admin.as("").get("/").header("Content-Security-Policy").contains("default-src 'none'"));
  }

  @Test
  @Order(2)
  void theLoaderUploadsAFile() throws IOException {
    own = Cards.ordinary(1, ROWS);
    own.put("T-refunded", Cards.paying(9000));
    Path file = Files.writeString(folder.resolve("cards.csv"), Cards.csv(own));
    browser.signIn(admin.issue("loader", "loader"), "loader");
    assertEquals(admin.origin() + "/", browser.driver.getCurrentUrl());
    browser.click("nav a", "Loads");
    browser.type("#file", file.toString());
    browser.click("#load");
    browser.shows("#upload-outcome", "Stored 5,001 rows");
    browser.shows("#loads tbody", "5,001");
    browser.screenshot("loads");
  }

  @Test
  @Order(3)
  void theAnalystsMorning() throws IOException {
    loadOtherBanks(100, ROWS);
    JsonNode before = night();
    Map<String, double[]> arrivals = Cards.ordinary(2, ROWS / 10);
    arrivals.put(LONG, new double[] {7450, 3, 4100, 11, 0.85, 12});
    Cards.load(cluster, "bank-01", arrivals);
    admin.send("POST", "/v1/deletions", "id\nT-refunded\n").ok();
    own.putAll(arrivals);
    own.remove("T-refunded");
    loadOtherBanks(200, ROWS / 10);
    JsonNode list = night();

    // Is it last night's, and is it final?
    browser.signIn(analyst, "analyst");
    browser.shows(
        "#headline",
        "Latest list",
        "Final",
        " old",
        BANKS + " of " + BANKS + " banks",
        "Snapshot " + before.path("snapshot"));
    browser.lists(IDS, page(ids(list, _ -> true), 0));
    browser.shows("#plot canvas");
    browser.click("#next");
    browser.lists(IDS, page(ids(list, _ -> true), 1));

    // Another bank's rows show no more than it agreed to share.
    browser.choose("#filter-bank", "bank-02");
    browser.lists(IDS, page(ids(list, row -> row.path("bank").asString().equals("bank-02")), 0));
    assertEquals(List.of(), browser.texts("#rows td button"));
    assertEquals("", String.join("", browser.texts("#rows td:nth-child(n+6)")));

    // She filters to her bank and hides what she saw yesterday.
    browser.choose("#filter-bank", "bank-01");
    List<String> today = ids(list, PageTest::own);
    List<String> yesterday = ids(before, PageTest::own);
    browser.click("#change-dropped");
    browser.lists(IDS, yesterday.stream().filter(id -> !today.contains(id)).toList());
    browser.click("#rows button", "T-refunded");
    browser.shows("#record", "Dropped", "no longer stored");
    browser.click("#change-new");
    List<String> fresh = today.stream().filter(id -> !yesterday.contains(id)).toList();
    browser.lists(IDS, fresh);

    // She opens a record, sees why it stands out, and marks it.
    browser.click("#rows button", LONG);
    String ownScore = String.format(Locale.ROOT, "%,.2f", Cards.score(LONG, own, 50));
    browser.shows("#record", LONG, "Pooled score", ownScore, "amount", "7450", "km_from_home");
    browser.click("#values summary");
    browser.lists("#values tbody td:first-child", Cards.NAMES);
    browser.click("#verdict-fraud");
    browser.type("#note", "Card reported stolen at 06:40. Case 2291.");
    browser.click("#save-verdict");
    browser.shows("#verdict-outcome", "Fraud, saved by analyst");
    browser.choose("#filter-verdict", "none");
    browser.lists(IDS, fresh.stream().filter(id -> !id.equals(LONG)).toList());

    // She exports what she marked.
    browser.choose("#filter-verdict", "fraud");
    browser.lists(IDS, List.of(LONG));
    browser.click("#export-csv");
    browser.click("#export-json");
    String name = "aloof-run-" + list.path("run").asString();
    List<String> csv = browser.downloaded(name + ".csv").lines().toList();
    assertEquals(2, csv.size());
    assertTrue(csv.getLast().contains(",'" + LONG + ",") && csv.getLast().contains("Case 2291"));
    JsonNode exported = Json.MAPPER.readTree(browser.downloaded(name + ".json"));
    assertEquals(LONG, exported.at("/rows/0/id").stringValue());

    // A customer asks why a transaction was not listed.
    browser.type("#find-id", own.keySet().iterator().next(), Keys.ENTER);
    browser.shows("#record", "Not on this list", "pooling can only lower");

    browser.choose("#filter-verdict", "");
    browser.choose("#filter-bank", "");
    browser.click("#change-listed");
    browser.lists(IDS, page(ids(list, _ -> true), 0));
    browser.driver.navigate().refresh();
    browser.click("#rows button", LONG);
    browser.shows("#record", "What drives the score", "Fraud, saved by analyst");
    browser.shows("#rows", ownScore);
    browser.screenshot("morning");
    browser.prefer("dark");
    browser.screenshot("morning-dark");
    browser.prefer("light");
    browser.resize(420, 1000);
    Eventually.holds(
        "a phone needs no sideways scrolling",
        () ->
            (Long) browser.driver.executeScript("return document.documentElement.scrollWidth")
                <= 420);
    browser.screenshot("morning-phone");
    browser.resize(1440, 1000);
  }

  @Test
  @Order(4)
  void markupInIdsNamesAndNotesStaysText() {
    var odd = Map.of(MARKUP, Cards.paying(900_000), FORMULA, Cards.paying(400_000));
    Cards.load(cluster, "bank-01", odd);
    String run = night().path("run").asString();
    browser.shows("#notices", "Run " + run + " is newer than this list");
    browser.signIn(admin.issue("<b>Eve</b>", "analyst"), "<b>Eve</b>");
    browser.click("#rows button", MARKUP);
    browser.shows("#record h2", MARKUP);
    browser.click("#verdict-bad-data");
    browser.type("#note", NOTE);
    browser.click("#save-verdict");
    browser.shows("#verdict-outcome", "Bad data, saved by <b>Eve</b>");
    browser.driver.navigate().refresh();
    browser.click("#rows button", MARKUP);
    browser.shows("#verdict-outcome", "<b>Eve</b>");
    assertEquals(NOTE, browser.driver.findElement(By.id("note")).getDomProperty("value"));
    browser.screenshot("markup");
  }

  @Test
  @Order(5)
  void thePrivacyOfficerAsksWhatLeftAndSetsTheCap() throws IOException {
    browser.signIn(admin.issue("officer", "auditor"), "officer");
    JsonNode log = admin.get("/v1/disclosures").ok();
    browser.shows(
        "#totals", String.format(Locale.ROOT, "%,d", log.path("distinctRecords").asInt()));
    browser.type("#left-id", "never-loaded", Keys.ENTER);
    browser.shows("#left-outcome", "has never left");
    browser.type("#left-id", MARKUP, Keys.ENTER);
    browser.shows("#left-outcome", MARKUP + " left in 1 run", "bank-02");
    browser.type("#cap-records", "4000", Keys.ENTER);
    browser.shows("#totals", "4,000");
    String run = log.at("/runs/0/run").asString();
    browser.click("#export-" + run);
    assertTrue(browser.downloaded("aloof-disclosed-" + run + ".csv").contains("'" + FORMULA));
    browser.screenshot("privacy");
  }

  @Test
  @Order(6)
  void theOperatorIssuesATokenAndItsRevocationSignsItsHolderOut() {
    browser.signIn(admin, "admin");
    browser.click("nav a", "Access");
    browser.type("#holder", "temp", Keys.ENTER);
    browser.shows("#tokens", "temp");
    Http temp = admin.as(browser.texts("#secret").getFirst());
    browser.screenshot("access");
    browser.signIn(temp, "temp");
    admin
        .send("DELETE", "/v1/tokens/" + temp.get("/v1/me").ok().at("/account/id").asString(), "")
        .ok();
    browser.shows("#login-outcome", "revoked");
  }

  @Test
  @Order(7)
  void aNightWithoutOneBankIsWatchedLiveAndThenLabelled() {
    JsonNode last = admin.get("/v1/results/latest").ok();
    browser.signIn(admin, "admin");
    browser.click("nav a", "Runs");
    browser.shows("#run", "Committed", "Still open", bank(BANKS));
    browser.shows("#cutoffs canvas");
    browser.screenshot("run");

    cluster.kill(bank(BANKS) + "-node-01");
    browser.click("#start-run");
    browser.shows("#run", "Running", "Waiting for");
    browser.lists("#run .facts div:nth-child(2) dd", List.of(bank(BANKS)));
    browser.screenshot("run-live");
    browser.click("#cancel");
    browser.driver.switchTo().alert().accept();
    browser.shows("#run", "Cancelled");

    JsonNode night = cluster.run("run", "--deadline", "3s", "--json").exits(3).json();
    browser.signIn(analyst, "analyst");
    browser.shows(
        "#notices",
        "Incomplete",
        (BANKS - 1) + " of " + BANKS + " banks",
        bank(BANKS),
        night.path("reason").asString());
    browser.shows("#headline", "Last committed list", "run " + last.path("run").asString(), " old");
    browser.lists(IDS, page(ids(last, _ -> true), 0));
    browser.screenshot("incomplete");
  }

  @Test
  @Order(8)
  void listsHistoryVerdictsAndTheCapSurviveARestartWithNoCoordinatorUp() {
    JsonNode runs = admin.get("/v1/runs").ok().path("runs");
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3", "bank-01-node-01");
    browser.shows("#trouble", "does not answer");
    cluster.local().start("bank-01-node-01");
    browser.shows("#notices", "No link to the consortium");
    browser.driver.navigate().refresh();
    browser.shows("#rows", MARKUP, "Bad data");
    browser.click("nav a", "Runs");
    browser.lists(
        "#history td:first-child",
        runs.valueStream().map(run -> "Run " + run.path("run").asString()).toList());
    assertEquals(4000, admin.get("/v1/cap").ok().path("records").asInt());
  }
}
