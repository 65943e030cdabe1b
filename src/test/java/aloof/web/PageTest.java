package aloof.web;

import static aloof.web.Cards.FORMULA;
import static aloof.web.Cards.LONG;
import static aloof.web.Cards.MARKUP;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import aloof.web.http.Json;
import aloof.web.state.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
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
import org.openqa.selenium.WebElement;
import tools.jackson.databind.JsonNode;

/**
 * A few days at one bank, in Chromium on a real cluster. Screenshots go to target/screenshots;
 * docs/analyst.png is "morning".
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PageTest {
  private static final int BANKS = Integer.getInteger("banks", 3);
  private static final int TOP = Integer.getInteger("top", 120);
  private static final int ROWS = 5000;
  private static final String IDS = "#rows td.ids .id";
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
  void thePageIsSound() throws IOException {
    browser.checkSound();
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
    return ids.stream().skip(100L * page).limit(100).toList();
  }

  private static boolean own(JsonNode row) {
    return row.path("bank").asString().equals("bank-01");
  }

  @Test
  @Order(1)
  void signingInTakesAValidTokenAndShowsOnlyThatRolesSections() {
    browser.driver.get(admin.origin());
    browser.type("#token", Tokens.generate(), Keys.ENTER);
    browser.shows("#sign-in", "valid token");
    browser.screenshot("sign-in");
    browser.type("#token", analyst.token(), Keys.ENTER);
    browser.shows("h1", "No committed list yet");
    browser.lists("nav a", List.of("List", "Search", "Verdicts", "Outcomes", "Runs"));
    assertTrue(
        admin.as("").get("/").header("Content-Security-Policy").contains("default-src 'none'"));
  }

  @Test
  @Order(2)
  void theLoaderUploadsAFile() throws IOException {
    own = Cards.ordinary(1, ROWS);
    own.put("T-refunded", Cards.paying(9000));
    Path file = Files.writeString(folder.resolve("cards.csv"), "id\n");
    browser.signIn(admin.issue("loader", "loader", "analyst"), "loader");
    assertFalse(browser.driver.getCurrentUrl().contains("aloof_"));
    browser.click("nav a", "Loads");
    browser.type("#file", file.toString());
    browser.type("#timeFormat", "epoch-seconds");
    browser.click("#load");
    browser.shows("#upload-outcome", "“Time format”", "need “Time column”");
    browser.type("#timeFormat", "");

    // The file is mended after it was chosen.
    Files.writeString(file, Cards.csv(own));
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    browser.click("#load");
    browser.shows("#upload-outcome", "has changed since you chose it");
    browser.type("#file", file.toString());
    browser.click("#load");
    browser.shows("#upload-outcome", "line of totals", "“Id pattern”");
    browser.type("#idPattern", "T.+");
    browser.delay(Duration.ofSeconds(2));
    browser.click("#load");
    browser.lists("#upload :disabled #check", List.of("Check only"));
    browser.delay(Duration.ZERO);
    browser.click("nav a", "Runs");
    browser.click("nav a", "Loads");
    browser.shows("#upload-outcome", "cards.csv: Stored 5,001 rows");
    browser.shows("#loads tbody", "5,001");
    browser.type("#stored-id", " T-refunded ", Keys.ENTER);
    browser.shows("#stored", "amount 9000");

    // A feed with times arrives in cents, and is taken back.
    String header = "id,at," + String.join(",", Cards.NAMES) + ",note";
    browser.type(
        "#file",
        Files.writeString(
                folder.resolve("cents.csv"),
                header + "\nT-refunded,2027-01-05T23:30:00Z,900000,1,1,1,1,1,\"a\nb\"\n")
            .toString());
    browser.type("#timeColumn", "at", Keys.ENTER);
    browser.shows("#upload-outcome", "“Multiline fields”", "“Quote”=none");
    browser.click("#multiline");
    browser.click("#load");
    browser.shows("#upload-outcome", "cents.csv", "1 replaced");
    browser.shows("#stored", "ask again");
    browser.type("#zone", "Europe/Berlin", Keys.ENTER);
    browser.shows("#counts", "5,001 records", "2027-01-06 1");
    browser.shows("#loads tbody tr:first-child", "cents.csv", "loader");

    // On her next visit she loads it again, and the answer is lost.
    browser.driver.navigate().refresh();
    browser.holds("#timeColumn", "at");
    browser.type("#file", folder.resolve("cents.csv").toString());
    browser.click("#multiline");
    browser.loseNextAnswer();
    browser.click("#load");
    browser.shows("#upload-outcome", "Acknowledged");
    browser.click("#load");
    browser.shows("#upload-outcome .warn", "Nothing changed now", "position 3");
    browser.loseNextAnswer();
    browser.click("#load");
    browser.shows("#upload-outcome", "Acknowledged");
    browser.click("#undo-4");
    browser.confirm();
    browser.shows("#loads .warn", "0 rows restored", "undo that load too");
    browser.click("#load");
    browser.shows("#upload-outcome .good", "Stored 1 row at position 6");
    for (int position : List.of(6, 3, 2)) {
      browser.click("#undo-" + position);
      browser.confirm();
      browser.shows("#loads", "Took back position " + position);
    }
    browser.shows("#loads .good", "1 row restored");
    browser.type("#stored-id", "T-refunded", Keys.ENTER);
    browser.shows("#stored", "amount 9000\n");
    browser.screenshot("loads");
  }

  @Test
  @Order(3)
  void theAnalystsMorning() throws IOException {
    loadOtherBanks(100, ROWS);
    JsonNode before = night();
    browser.signIn(analyst, "analyst");
    browser.click("#change-new");
    browser.lists(IDS, page(ids(before, PageTest::own), 0));
    browser.type("#find-id", " 'T-refunded ", Keys.ENTER);
    browser.click("#verdict-benign");
    browser.shows("#saved", "Benign", "T-refunded");

    Map<String, double[]> arrivals = Cards.ordinary(2, ROWS / 10);
    arrivals.put(LONG, new double[] {7450, 3, 4100, 11, 0.85, 12});
    Cards.load(cluster, "bank-01", arrivals);
    admin.change("POST", "/v1/deletions", "id\nT-refunded\n").ok();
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
    browser.lists(IDS, page(ids(list, PageTest::own), 0));
    browser.shows(".plot canvas");
    browser.screenshot("list");
    browser.choose("#filter-bank", "*");
    browser.lists(IDS, page(ids(list, _ -> true), 0));
    browser.screenshot("all-banks");
    browser.click("#rows .next");
    browser.lists(IDS, page(ids(list, _ -> true), 1));

    // Another bank's rows show no more than it agreed to share.
    browser.choose("#filter-bank", "bank-02");
    browser.lists(IDS, page(ids(list, row -> row.path("bank").asString().equals("bank-02")), 0));
    assertEquals(List.of(), browser.texts("#rows td a"));
    browser.lists("#rows th", List.of("Rank", "Id", "Score", "Change"));

    // She filters to her bank and hides what she saw yesterday.
    browser.choose("#filter-bank", "bank-01");
    List<String> today = ids(list, PageTest::own);
    List<String> yesterday = ids(before, PageTest::own);
    browser.click("#change-dropped");
    browser.lists(IDS, yesterday.stream().filter(id -> !today.contains(id)).toList());
    browser.click("#rows a", "T-refunded");
    browser.shows("#record", "Dropped", "no longer stored");
    browser.click("#change-new");
    List<String> fresh = today.stream().filter(id -> !yesterday.contains(id)).toList();
    browser.lists(IDS, fresh);

    // She opens a record, sees why it stands out, and marks it.
    browser.click("#rows a", LONG);
    String ownScore = String.format(Locale.ROOT, "%,.2f", Cards.score(LONG, own, 50));
    browser.shows("#record", LONG, "Pooled score", ownScore, "amount", "7450", "km_from_home");
    browser.click("#values summary");
    browser.lists("#values tbody td:first-child", Cards.NAMES);
    browser.type("#note", "Card reported stolen at 06:40. Case 2291.");
    browser.click("#verdict-fraud");
    browser.shows("#verdict .byline", "Fraud", "by analyst");
    browser.choose("#filter-verdict", "none");
    browser.lists(IDS, fresh.stream().filter(id -> !id.equals(LONG)).toList());

    // She exports what she marked.
    browser.choose("#filter-verdict", "fraud");
    browser.lists(IDS, List.of(LONG));
    browser.click("#export-csv");
    browser.click("#export-json");
    String name = "aloof-run-" + list.path("run").asString() + "-new-fraud";
    List<String> csv = browser.downloaded(name + ".csv").lines().toList();
    assertEquals(2, csv.size());
    assertTrue(csv.getLast().contains(",'" + LONG + ",") && csv.getLast().contains("Case 2291"));
    JsonNode exported = Json.MAPPER.readTree(browser.downloaded(name + ".json"));
    assertEquals(LONG, exported.at("/rows/0/id").stringValue());

    // A customer asks why a transaction was not listed.
    browser.type("#find-id", own.keySet().iterator().next(), Keys.ENTER);
    browser.shows("#record", "Not on this list", "pooling can only lower");
    browser.click("#score");
    browser.shows("#pooled-score", "Pooled score", "Logged as a disclosure");
    browser.screenshot("score");

    browser.choose("#filter-verdict", "");
    browser.click("#change-listed");
    for (int judged = 1; judged < Math.min(9, today.size()); judged++) {
      analyst
          .send(
              "PUT",
              "/v1/verdicts" + Http.id(today.get(judged)),
              Map.of("verdict", judged % 3 == 0 ? "fraud" : "benign"))
          .ok();
    }
    browser.click("#rows a", LONG);
    browser.driver.navigate().refresh();
    browser.shows("#record", "Driven by", "by analyst", "All 6 values", "History");
    browser.shows("#rows", ownScore);
    browser.resize(1440, 860);
    browser.screenshot("morning");
    browser.checkSound();
    browser.prefer("dark");
    browser.screenshot("morning-dark");
    browser.checkSound();
    browser.prefer("light");
    for (int width : List.of(1100, 900, 700, 400)) {
      browser.resize(width, 700);
      browser.sees("#record h2");
      browser.sees("#verdict-fraud");
      browser.screenshot("morning-" + width);
      browser.checkSound();
    }
    browser.click("#close");
    browser.screenshot("list-400");
    browser.checkSound();
    browser.resize(1440, 1000);

    browser.click("nav a", "Outcomes");
    browser.shows("#outcomes", "Over the last 2 nights", "30% of those judged");
    browser.shows("#by-night tbody tr:first-child", "33%");
    browser.shows("#by-rank tbody tr:first-child", "1–" + TOP / 10, "%");
    browser.screenshot("outcomes");
  }

  @Test
  @Order(4)
  void markupInIdsNamesAndNotesStaysText() {
    browser.click("nav a", "List");
    browser.shows("#headline", "Latest list");
    var odd = Map.of(MARKUP, Cards.paying(900_000), FORMULA, Cards.paying(400_000));
    Cards.load(cluster, "bank-01", odd);
    String run = night().path("run").asString();
    browser.shows("#notices", "The latest list is that of run " + run);
    browser.signIn(admin.issue("<b>Eve</b>", "analyst"), "<b>Eve</b>");
    browser.click("#rows a", MARKUP);
    browser.shows("#record h2", MARKUP);
    browser.type("#note", NOTE);
    browser.click("#verdict-bad-data");
    browser.shows("#verdict .byline", "Bad data", "by <b>Eve</b>");
    browser.driver.navigate().refresh();
    browser.shows("#verdict .byline", "<b>Eve</b>");
    browser.holds("#note", NOTE);
    browser.screenshot("markup");
  }

  @Test
  @Order(5)
  void aDeletedRecordsVerdictIsFoundRemovedRestoredAndErased() {
    browser.signIn(analyst, "analyst");
    browser.type("#find-id", "never-loaded", Keys.ENTER);
    browser.shows("#find", "had no record with this id");
    browser.type("#find-id", "T-refunded ", Keys.ENTER);
    browser.shows("#record", "had no record with this id", "Benign");
    browser.click("nav a", "Verdicts");
    browser.click("#verdicts a", "T-refunded");
    browser.shows("#verdict .byline", "Benign");
    browser.type("#note", "Refund of a sofa", Browser.alt("s"));
    browser.shows("#verdicts", "Refund of a sofa");
    browser.click("#remove-verdict");
    browser.shows("#verdict .byline", "No verdict");
    browser.click("#undo");
    browser.shows("#verdicts", "Refund of a sofa");
    browser.click("#history summary");
    browser.lists("#history .chip", List.of("Benign", "Removed", "Benign", "Benign"));
    browser.screenshot("verdicts");
    browser.click("#erase");
    browser.confirm();
    browser.shows("#history", "Note erased");
    assertFalse(analyst.get("/v1/verdicts/record?id=T-refunded").text().contains("sofa"));
  }

  @Test
  @Order(6)
  void thePrivacyOfficerAsksWhatLeftAndSetsTheCap() throws IOException {
    browser.signIn(admin.issue("officer", "auditor"), "officer");
    JsonNode log = admin.get("/v1/disclosures").ok();
    browser.shows(
        "#totals", String.format(Locale.ROOT, "%,d", log.path("distinctRecords").asInt()));
    browser.type("#left-id", "never-loaded", Keys.ENTER);
    browser.shows("#left-outcome", "Unknown id");
    String home =
        own.keySet().stream()
            .filter(
                id ->
                    !admin
                        .get("/v1/disclosures/record" + Http.id(id))
                        .ok()
                        .path("left")
                        .asBoolean())
            .findFirst()
            .orElseThrow();
    browser.type("#left-id", home, Keys.ENTER);
    browser.shows("#left-outcome", "has never left");
    browser.type("#left-id", " '" + MARKUP + " ", Keys.ENTER);
    browser.shows("#left-outcome", MARKUP + " left in 1 run", "bank-02", "Its id left too");
    browser.block("*/v1/policy/changes*");
    browser.type("#policy-cap", "2.000", Keys.ENTER);
    browser.shows("#policy-outcome", "Not saved yet");
    browser.lists("#policy-cap:invalid", List.of(""));
    browser.type("#policy-cap", "4000", Keys.ENTER);
    browser.shows("#policy-outcome", "Saved.");
    browser.shows("#policy-changes", "could not be refreshed");
    browser.block();
    browser.shows("#policy-changes", "officer", "→ 4,000");
    browser.shows("#totals", "4,000");
    browser.type("#agree-hours", "169", Keys.ENTER);
    browser.shows("#agreed", "The top 1,000 of a window of 169 hours");
    browser.click("#agreed tbody tr:last-child .withdraw");
    browser.confirm();
    browser.shows("#policy-changes", "Withdrawn: The top 1,000 of a window of 169 hours");
    browser.click("#grant-night");
    browser.confirm();
    browser.shows("#night-state", "It is granted");
    browser.click("#grant-night");
    browser.shows("#policy-changes", "Granted a night", "Took a grant back");
    String run = log.at("/runs/0/run").asString();
    browser.click("#export-" + run);
    assertTrue(browser.downloaded("aloof-disclosed-" + run + ".csv").contains("'" + FORMULA));
    browser.click("#save-report");
    assertTrue(browser.downloaded("aloof-disclosure-report.csv").contains("'" + FORMULA));
    browser.screenshot("privacy");
    browser.checkSound();

    browser.click("nav a", "Readers");
    browser.shows("#readers tbody tr", "<b>Eve</b>", "View");
    browser.screenshot("readers");
    browser.type("#reader", "analyst", Keys.ENTER);
    browser.shows("#readers tbody tr", "analyst", "Export", "verdict=fraud");
    browser.click("#export-log");
    assertTrue(browser.downloaded("aloof-access-log.csv").contains(",export,"));
  }

  @Test
  @Order(7)
  void theOperatorIssuesATokenAndItsRevocationSignsItsHolderOut() {
    browser.signIn(admin, "admin");
    browser.click("nav a", "Access");
    browser.resize(1024, 400);
    browser.click("#revoke-" + admin.get("/v1/me").ok().at("/account/id").asString());
    browser.confirm();
    browser.shows("#tokens [role=alert]", "last operator token");
    browser.sees("#tokens [role=alert]");
    browser.type("#holder", "temp", Keys.ENTER);
    browser.shows("#tokens", "temp");
    browser.sees(".secret");
    browser.holds("#holder", ""); // So a second click issues nothing.
    browser.shows("#tokens [role=alert]", "last operator token");
    browser.resize(1440, 1000);
    Http temp = admin.as(browser.texts(".secret").getFirst());
    browser.screenshot("access");
    admin
        .send(
            "POST",
            "/v1/tokens",
            Map.of("name", "brief", "roles", List.of("analyst"), "expiresInDays", 1))
        .is(201);
    browser.shows("#tokens tr", "brief", "Valid");
    browser.skipToYear(2999);
    browser.shows("#tokens tr", "brief", "Expired");
    browser.click("nav a", "List");
    browser.shows("#notices", "This is not last night’s data");
    browser.driver.navigate().refresh();
    browser.signIn(temp, "temp");
    admin
        .send("DELETE", "/v1/tokens/" + temp.get("/v1/me").ok().at("/account/id").asString(), "")
        .ok();
    browser.shows("#sign-in", "revoked");
  }

  @Test
  @Order(8)
  void aNightWithoutOneBankIsWatchedLiveAndThenLabelled() {
    JsonNode last = admin.get("/v1/results/latest").ok();
    browser.signIn(admin, "admin");
    browser.click("nav a", "Runs");
    browser.shows("main", "Committed", "Still open", bank(BANKS));
    browser.shows("#cutoffs canvas");
    browser.screenshot("run");

    cluster.kill(bank(BANKS) + "-node-01");
    int runs = admin.get("/v1/runs").ok().path("runs").size();
    browser.type("#top", "1.000", Keys.ENTER);
    browser.lists("#starter input:invalid", List.of(""));
    browser.type("#top", "" + TOP);
    browser.loseNextAnswer();
    browser.click("#start-run");
    browser.shows("#starter", "does not answer");
    browser.click("#start-run");
    browser.lists("#starter [role=alert]", List.of());
    browser.shows("#starter .warn", "repeated the unanswered one");
    browser.lists("#awaited", List.of(bank(BANKS)));
    assertEquals(runs + 1, admin.get("/v1/runs").ok().path("runs").size());
    browser.lists("#history tr:first-child td:nth-child(6)", List.of("–"));
    browser.shows("#run", "None reported");
    browser.screenshot("run-live");
    WebElement cancel = browser.driver.findElement(By.id("cancel"));
    List<String> facts = browser.texts("#run .facts");
    Eventually.holds("a redraw", () -> !browser.texts("#run .facts").equals(facts));
    cancel.click();
    browser.confirm();
    browser.shows("#run", "Cancelled");

    JsonNode night = cluster.run("run", "--deadline", "3s", "--json").exits(3).json();
    browser.signIn(analyst, "analyst");
    browser.shows(
        "#notices",
        "Incomplete",
        (BANKS - 1) + " of " + BANKS + " banks",
        bank(BANKS),
        night.path("reason").asString());
    browser.shows("#headline", "Last committed list", "Snapshot " + last.path("snapshot"), " old");
    browser.lists(IDS, page(ids(last, PageTest::own), 0));
    browser.screenshot("incomplete");

    cluster.run("banks", "--remove", bank(BANKS)).ok();
    night();
    browser.click("#show-latest");
    browser.shows("#notices", bank(BANKS) + " has left");
    browser.shows(
        "#headline",
        "Latest list",
        "Without " + bank(BANKS),
        (BANKS - 1) + " of " + BANKS + " banks");
  }

  @Test
  @Order(9)
  void listsHistoryVerdictsAndTheCapSurviveARestartWithNoCoordinatorUp() {
    JsonNode runs = admin.get("/v1/runs").ok().path("runs");
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3", "bank-01-node-01");
    browser.shows("#trouble", "does not answer");
    cluster.local().start("bank-01-node-01");
    browser.shows("#trouble", "aloof token resume");
    cluster.run("token", "resume", "--bank", "bank-01").ok();
    browser.shows("#notices", "No link to the consortium");
    browser.driver.navigate().refresh();
    browser.shows("#rows", MARKUP, "Bad data");
    browser.shows("#headline", "Last known list");
    browser.click("nav a", "Runs");
    browser.lists(
        "#history td:first-child",
        runs.valueStream().map(run -> "Run " + run.path("run").asString()).toList());
    assertEquals(4000, admin.get("/v1/cap").ok().path("records").asInt());
  }
}
