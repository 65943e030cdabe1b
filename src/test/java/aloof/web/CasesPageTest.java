package aloof.web;

import static aloof.web.Browser.alt;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.KnownBug;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/**
 * A bank with attributes and pseudonyms, and two lists that no schedule asked for. Run 1 lists the
 * records 100 to 139, four for each of the merchants m25 to m34. Run 2 is that of a day, whose
 * records are 0 to 39.
 */
@Tag("long")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CasesPageTest {
  private static final String DAY = "day:since=2027-01-05,until=2027-01-06,top=8,per-bank=20";

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Browser browser;
  private static Http admin;
  private static Http bo;

  @BeforeAll
  static void start() throws IOException {
    Path schema =
        Files.writeString(
            folder.resolve("schema.json"),
            "{\"features\": [\"x\", \"y\"], \"attributes\": [\"card\", \"merchant\", \"channel\"]}");
    cluster = TestCluster.start(folder, 2, 1, "--schema", schema);
    browser = new Browser(folder);
    cluster.run("pseudonyms", "--bank", "bank-01", "--on").ok();
    load("bank-01", 0);
    load("bank-02", 1000);
    cluster.run("run", "--question", "all:top=40", "--question", DAY + ",neighbors-before=0").ok();
    admin = Http.admin(cluster, "bank-01");
    bo = admin.issue("Bo", "analyst");
  }

  private static void load(String bank, int first) throws IOException {
    var csv = new StringBuilder("id,at,x,y,card,merchant,channel\n");
    for (int id = first; id < first + 200; id++) {
      csv.append(
          "%d,%sT10:00:00Z,%d,%d,4000 0000 0000 %04d,m%d,card not present\n"
              .formatted(
                  id,
                  id < 40 ? "2027-01-05" : "2026-12-01",
                  id >= 100 && id < 140 ? 100 * id : id % 23,
                  id % 17,
                  id,
                  id / 4));
    }
    Path file = Files.writeString(folder.resolve(bank + ".csv"), csv);
    cluster.run("ingest", "--bank", bank, "--time-column", "at", file).ok();
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster;
        var _ = browser) {}
  }

  @AfterEach
  void forget() {
    browser.block();
    browser.forget();
    browser.resize(1440, 1000);
  }

  private static void visit(String place) {
    browser.signIn(admin, "admin");
    browser.driver.get(admin.origin() + "/#" + place);
  }

  private static void openCase(int merchant) {
    visit("list/1?attribute=merchant&value=m" + merchant);
    browser.shows("#case", "4 listed records");
  }

  private static JsonNode verdict(Object id) {
    return admin.get("/v1/verdicts/record?id=" + id).ok().path("verdict");
  }

  private static void judge(Object id, String kind, String note) {
    bo.change("PUT", "/v1/verdicts?id=" + id, Map.of("verdict", kind, "note", note)).ok();
  }

  private static List<String> daysOwnList() {
    return admin
        .get("/v1/results/2/review?bank=bank-01")
        .ok()
        .path("rows")
        .valueStream()
        .map(row -> row.path("id").asString())
        .toList();
  }

  @Test
  @Order(1)
  void aCasesNoteAndASearchGoOnAtTheirCursorsAfterAReload() {
    openCase(25);
    browser.click("#rows a", "100");
    browser.type("#case-note", "looks ");
    browser.reload();
    browser.holds("#case-note", "looks ");
    browser.press("fine");
    browser.holds("#case-note", "looks fine");

    browser.driver.get(admin.origin() + "/#list/1?by=merchant&id=100");
    browser.type("#find-case", "the ");
    browser.reload();
    browser.shows("[aria-label=Cases]");
    browser.press("florist");
    browser.holds("#find-case", "the florist");
    assertTrue(verdict(100).isMissingNode());
  }

  @Test
  @Order(1)
  void aSentenceAfterACasesVerdictGoesIntoItsNote() {
    openCase(32);
    browser.click("#rows a", "128");
    browser.click("#case-benign");
    browser.shows("#saved", "m32");
    browser.driver.executeScript("document.getElementById('case-benign').focus()");
    browser.press("but ask him", alt("f"));
    browser.holds("#case-note", "but ask him");
    assertEquals("benign", verdict(128).path("verdict").asString());
  }

  @Test
  @Order(1)
  void aCaseIsJudgedJustAfterOneOfItsRecords() {
    openCase(27);
    browser.click("#rows a", "108");
    // No poll brings the case's news.
    browser.driver.executeScript(
        "for (let timer = setInterval(() => {}); timer > 0; timer--) clearInterval(timer); window.setInterval = () => 0");
    browser.press(alt("b"));
    browser.shows("#case", "Benign 1 of 4");
    browser.click("#case-fraud");
    browser.confirm();
    browser.shows("#saved", "m27");
  }

  @Test
  @Order(1)
  void aHoldersNameKeepsItsLineOnAPhone() {
    admin.issue("Wilhelmina", "analyst");
    browser.resize(400, 800);
    visit("access");
    browser.shows("#tokens", "Wilhelmina");
    String lines =
        "return [...document.querySelectorAll('#tokens td:first-child bdi')].every(e => e.getClientRects().length === 1)";
    assertEquals(true, browser.driver.executeScript(lines));
  }

  @Test
  @Order(1)
  void aCasePastTheSharedListHasOnlyItsOwnRank() {
    visit("list/2?by=card");
    browser.shows("[aria-label=Cases] tbody tr:last-child", "own 20");
    assertFalse(browser.texts("[aria-label=Cases] tbody tr").getFirst().contains("own"));
  }

  @Test
  @Order(1)
  void valuesThatLeftAreToldFromAnIdThatDid() {
    JsonNode left = admin.get("/v1/disclosures/runs/1?format=json").ok().path("disclosures");
    Map<Boolean, List<String>> byIdLeft =
        left.valueStream()
            .collect(
                partitioningBy(
                    each -> each.required("idLeft").asBoolean(),
                    mapping(each -> each.path("id").asString(), toList())));
    List<String> listed =
        admin.get("/v1/results/1/review?bank=bank-01").ok().path("rows").findValuesAsString("id");
    assertTrue(byIdLeft.get(true).containsAll(listed));
    List<String> days = daysOwnList();
    String nameless =
        byIdLeft.get(false).stream().filter(id -> !days.contains(id)).findFirst().orElseThrow();
    String csv = admin.get("/v1/disclosures/runs/1").is(200).text();
    assertTrue(csv.matches("(?s)[^\n]*,idLeft\r?\n.*\\b" + nameless + ",1,[^\n]*,false.*"), csv);
    String printed = cluster.run("disclosures", "--bank", "bank-01", "--id", nameless).ok().out();
    assertTrue(printed.contains("never its id") && printed.contains("values only"), printed);

    visit("privacy");
    browser.type("#left-id", nameless, Keys.ENTER);
    browser.shows("#left-outcome", "Only its values", "pseudonym has never left", "Values only");
    browser.screenshot("values-only");
    browser.type("#left-id", listed.getFirst(), Keys.ENTER);
    browser.shows("#left-outcome", "Yes", "Its pseudonym left too");
  }

  @Test
  @Order(1)
  void aCasesRefusedVerdictStaysInViewAfterSheHasLeft() throws IOException {
    openCase(26);
    browser.stall("cases", "PUT");
    browser.type("#case-note", "mine");
    browser.click("#case-fraud");
    browser.click("#leave-case");
    judge(104, "benign", "");
    browser.unstall();
    browser.shows("#unsaved", "Not saved", "m26");
    browser.click("#unsaved button");
    browser.shows("#case", "Not saved", "not seen");
    browser.holds("#case-note", "mine");
    browser.screenshot("case-not-saved");
    browser.checkSound();
    assertTrue(verdict(105).isMissingNode());
  }

  @Test
  @Order(1)
  void aCasesUnconfirmedVerdictOutlastsAReloadAndIsSentAgain() {
    openCase(28);
    browser.block("*/cases*");
    browser.type("#case-note", "a ring");
    browser.click("#case-fraud");
    browser.shows("#case", "Not confirmed");
    browser.reload();
    browser.shows("#unsaved", "Not confirmed", "m28");
    browser.block();
    browser.shows("#saved", "Fraud", "m28");
    assertEquals("a ring", verdict(115).path("note").asString());
    browser.holds("#case-note", "");
  }

  @Test
  @Order(1)
  void undoAfterACaseLeavesTheRecordBeforeAlone() {
    openCase(29);
    browser.type("#find-id", "139", Keys.ENTER);
    browser.shows("#record h2", "139");
    browser.press(alt("b"));
    browser.shows("#saved", "139");
    browser.click("#case-fraud");
    Eventually.holds("the case's verdict", () -> verdict(116).has("by"));
    browser.press(alt("u"));
    browser.shows("#not-undone", "m29");
    assertEquals("benign", verdict(139).path("verdict").asString());
  }

  @Test
  @Order(1)
  void thePromptNamesTheNotesThatACasesVerdictReplaces() {
    judge(120, "fraud", "stolen");
    judge(121, "fraud", "");
    openCase(30);
    browser.click("#case-benign");
    String prompt = browser.decline();
    assertTrue(prompt.contains("2 records") && prompt.contains("1 note by Bo"), prompt);
    assertEquals("stolen", verdict(120).path("note").asString());
  }

  @Test
  @Order(1)
  void undoPutsNoColleaguesVerdictUnderHerName() {
    judge(124, "fraud", "his words");
    visit("list/1?id=124");
    browser.shows("#verdict", "his words");
    browser.press(alt("br"));
    browser.shows("#saved", "Benign");
    browser.press(alt("u"));
    browser.shows("#not-undone", "124", "Bo");
    assertEquals("benign", verdict(124).path("verdict").asString());
  }

  @Test
  @Order(1)
  void filtersThatNoCaseCanPassShowTheirRows() {
    visit("list/1");
    for (String filter : List.of("bank=bank-02", "change=dropped")) {
      browser.driver.get(admin.origin() + "/#list/1?by=merchant&" + filter);
      browser.shows("#rows", "No record matches");
      browser.choose("#group-by", "merchant");
      browser.shows("[aria-label=Cases]", "m25");
    }
  }

  @Test
  @Order(1)
  void aCardsLastDigitsShowAtEveryWidth() {
    openCase(25);
    String seen =
        """
        const cell = document.querySelector('#rows td.attribute a');
        const text = cell.querySelector('bdi').firstChild;
        const last = new Range();
        last.setStart(text, text.length - 4);
        last.setEnd(text, text.length);
        const [box, digits] = [cell, last].map(each => each.getBoundingClientRect());
        return digits.left >= box.left && digits.right <= box.right + 1;
        """;
    browser.shows("#rows td.attribute", "4000");
    for (int width : new int[] {1280, 1440, 1920, 2560}) {
      browser.resize(width, 900);
      browser.screenshot("cards-" + width);
      assertEquals(true, browser.driver.executeScript(seen), "at " + width);
    }
  }

  @Test
  @Order(1)
  void listsThatWereAskedTogetherHaveTabsAndNameEachOther() {
    visit("list");
    browser.lists(".desk > .tabs a", List.of("full", "day"));
    browser.shows("#headline", "Top 8 of 40");
    browser.driver.get(admin.origin() + "/#runs/1");
    browser.click("#group a", "Run 2");
    browser.click("#run a", "Open its list");
    browser.shows(".desk > .tabs [aria-current]", "day");
    browser.lists("#notices .notice", List.of());
  }

  @Test
  @Order(1)
  void outcomesCountTheOwnListAndAJudgedRecordHasItsPlace() throws IOException {
    List<String> own = daysOwnList();
    for (int place = 0; place < 20; place++) {
      judge(own.get(place), place % 2 == 0 ? "fraud" : "benign", "");
    }
    visit("outcomes/2");
    browser.shows("#outcomes", "Judged\n20", "50% of those judged");
    browser.shows("#by-rank tr:last-child", "Own list", "12");
    browser.click("nav a", "Verdicts");
    browser.click("nav a", "Outcomes");
    browser.shows("#outcomes", "Judged\n20");
    browser.driver.get(admin.origin() + "/#verdicts?id=" + own.get(7));
    browser.shows("#record", "Rank 8", "day");
    browser.lists("#score", List.of());
    browser.screenshot("judged-place");
    browser.checkSound();
  }

  @Test
  @Order(1)
  void aListAgainstOlderRecordsOffersAScoreAgainstTheSameOnes() {
    visit("list/2?id=50");
    browser.click("#score");
    browser.shows("#pooled-score", "against the older records");
    String run =
        browser.texts("#pooled-score").getFirst().replaceAll("(?s).*in run (\\d+).*", "$1");
    assertEquals(
        admin.get("/v1/runs/2").ok().path("neighborsBefore"),
        admin.get("/v1/runs/" + run).ok().path("neighborsBefore"));
  }

  @Test
  @Order(1)
  void aRecordsPanelSaysThatItsAttributesAreStillToCome() {
    visit("runs");
    browser.rewriteAnswers("\"details\":\"ready\"", "\"details\":\"pending\"");
    browser.driver.get(admin.origin() + "/#list/1?id=100");
    browser.shows("#record", "time and attributes are still to come");
    browser.shows("#rows", "attributes are still to come");
  }

  @Test
  @Order(1)
  void aPseudonymThatLeftIsKnownToHaveLeft() {
    JsonNode first = admin.get("/v1/results/1/review").ok().at("/rows/0");
    String pseudonym = first.path("pseudonym").asString();
    String printed =
        cluster.run("disclosures", "--bank", "bank-01", "--id=" + pseudonym).ok().out();
    assertTrue(printed.contains("has left bank-01"), printed);
    visit("privacy");
    browser.type("#left-id", pseudonym, Keys.ENTER);
    browser.shows("#left-outcome", "Yes", first.path("id").asString());
  }

  @Test
  @Order(1)
  void agreeingToFewerForEachBankLowersTheAgreement() {
    visit("privacy");
    browser.shows("#agreed", "100 for each bank");
    browser.type("#agree-hours", "25");
    browser.type("#agree-per-bank", "30", Keys.ENTER);
    assertTrue(browser.decline().contains("100"));
    browser.click("#agree");
    browser.confirm();
    browser.shows("#agreed", "30 for each bank");
    assertFalse(browser.texts("#agreed").getFirst().contains("100 for each bank"));
  }

  @Test
  @Order(2)
  void cancellingOneRunOfAGroupTellsOfTheOthers() {
    admin.joinAnyRun();
    cluster.kill("bank-02-node-01");
    var questions = List.of(Map.of("name", "few", "top", 3), Map.of("name", "many", "top", 9));
    JsonNode run = admin.send("POST", "/v1/runs", Map.of("questions", questions)).is(202).json();
    visit("runs/" + run.path("run").asString());
    browser.click("#cancel");
    browser.confirm();
    browser.shows("#run", "Cancelled", "Run 4", "goes on");
    admin.send("POST", "/v1/runs/4/cancel", "").ok();
  }

  @Test
  @Order(3)
  void aCaseStaysOnItsListThroughAReload() throws IOException {
    cluster.up();
    visit("list?question=full&attribute=merchant&value=m33");
    browser.shows("#case", "4 listed records");
    browser.type("#case-note", "half ");
    String more = "id,x,y,card,merchant,channel\n900,90000,0,c,m33,web\n";
    cluster
        .run("ingest", "--bank", "bank-01", Files.writeString(folder.resolve("m33.csv"), more))
        .ok();
    cluster.run("run", "--top", 40).ok();
    browser.shows("#notices", "The latest list is that of");
    browser.reload();
    browser.shows("#notices", "The latest list is that of");
    browser.press("a note");
    browser.click("#case-fraud");
    browser.shows("#saved", "m33");
    browser.screenshot("case-after-reload");
    assertEquals("half a note", verdict(132).path("note").asString());
    assertTrue(verdict(900).isMissingNode());
    browser.resize(1366, 520);
    browser.press(alt("j"));
    browser.sees("#rows [aria-current]");
    browser.screenshot("case-on-a-low-screen");
    browser.resize(1440, 1000);
    browser.click("#show-latest");
    browser.shows("#case", "5 listed records");
    browser.reload();
    browser.shows("#case", "5 listed records");
  }

  @Test
  @Order(4)
  void aRecordThatDroppedByItsDeletionIsExportedWithItsTimeAndAttributes() throws IOException {
    browser.signIn(admin, "admin");
    Path gone = Files.writeString(folder.resolve("gone.csv"), "id\n139\n");
    cluster.run("delete", "--bank", "bank-01", gone).ok();
    String run = cluster.run("run", "--top", 40, "--json").ok().json().path("run").asString();
    String export =
        "/v1/results/" + run + "/export?bank=bank-01&change=dropped&since=1&format=json";
    JsonNode row = admin.get(export).ok().at("/rows/0");
    assertEquals("139", row.path("id").asString());
    assertEquals("m34", row.at("/attributes/merchant").asString(""));
    assertTrue(row.has("time"));
  }

  @Test
  @Order(5)
  void outcomesNameALostOwnList() {
    cluster.wipe("bank-01-node-01");
    cluster.up();
    admin = Http.admin(cluster, "bank-01");
    Eventually.holds("the history", () -> admin.get("/v1/results/2").status() == 200);
    visit("outcomes/2");
    browser.shows("#outcomes", "lost its own list of run 2");
  }

  @Test
  @Order(6)
  void aLoadStaysConfirmedThroughARestartWithoutTheLink() {
    browser.signIn(admin, "admin");
    Eventually.holds(
        "the mark", () -> Files.exists(cluster.dataDir("bank-02-node-01").resolve("confirmed")));
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3", "bank-02-node-01");
    cluster.local().start("bank-02-node-01");
    JsonNode loads = cluster.run("loads", "--bank", "bank-02", "--json").json().path("loads");
    assertTrue(loads.required(0).required("confirmed").asBoolean());
  }

  @Test
  @Order(7)
  @KnownBug("pages-unconfirmed-revocation-forgotten")
  void everyTabShowsThatARevocationIsNotConfirmed() {
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3");
    String id = admin.issue("Lee", "analyst").get("/v1/me").ok().at("/account/id").asString();
    // It holds at once, but is answered only after half a minute.
    var _ = CompletableFuture.runAsync(() -> admin.send("DELETE", "/v1/tokens/" + id, ""));
    visit("access");
    browser.shows("#tokens tr", "Lee", "Revoked");
    assertTrue(browser.texts("#tokens").getFirst().contains("Not confirmed"), "a plain Revoked");
  }
}
