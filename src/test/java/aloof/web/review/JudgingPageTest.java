package aloof.web.review;

import static aloof.web.Browser.alt;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import aloof.web.Browser;
import aloof.web.Cards;
import aloof.web.Http;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;
import tools.jackson.databind.JsonNode;

/** An analyst at a small laptop, with a colleague, a slow link and failing gateways. */
@Tag("long")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class JudgingPageTest {
  private static final String OPEN = "#record header h2";
  private static final String IDS = "#rows td.ids .id";

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Browser browser;
  private static Http ana;
  private static Http bo;
  private static List<String> gateways;

  /** The bank's own records, by rank. Each test judges others. */
  private static List<String> ids;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 2, 3, "--schema", Cards.schemaFile(folder));
    browser = new Browser(folder);
    Cards.load(cluster, "bank-01", Cards.ordinary(1, 3000));
    Cards.load(cluster, "bank-02", Cards.ordinary(2, 3000));
    ids =
        cluster
            .run("run", "--top", 320, "--json")
            .ok()
            .json()
            .path("outliers")
            .valueStream()
            .filter(row -> row.path("bank").asString().equals("bank-01"))
            .map(row -> row.path("id").asString())
            .toList();
    gateways = cluster.folder().apis("bank-01");
    ana = Http.admin(cluster, "bank-01").issue("Ana", "analyst");
    bo = Http.admin(cluster, "bank-01").issue("Bo", "analyst").at(gateways.get(1));
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster;
        var _ = browser) {}
  }

  @BeforeEach
  void signIn() {
    browser.resize(1024, 640);
    browser.signIn(ana, "Ana");
    browser.lists(IDS, ids.subList(0, 100));
  }

  @AfterEach
  void thePageIsSound() throws IOException {
    browser.delay(Duration.ZERO);
    browser.block();
    browser.checkSound();
    browser.forget();
  }

  private static void open(Browser in, int index) {
    in.click("#rows a", ids.get(index));
    in.shows(OPEN, ids.get(index));
  }

  private static JsonNode verdict(int index) {
    return bo.get("/v1/verdicts/record" + Http.id(ids.get(index))).ok().path("verdict");
  }

  private static void becomes(int index, String kind, String note) {
    Eventually.holds(
        kind + " on record " + index,
        () -> {
          JsonNode verdict = verdict(index);
          return verdict.path("verdict").asString("").equals(kind)
              && verdict.path("note").asString("").equals(note);
        });
  }

  @Test
  @Order(1)
  void twentyRecordsAreJudgedByKeyboardAlone() {
    List<String> kinds = List.of("fraud", "benign", "bad-data");
    for (int i = 0; i < 20; i++) {
      // Halfway, she hides what is done, so each record leaves the table as she judges it.
      if (i == 10) {
        browser.driver.findElement(By.id("filter-verdict")).sendKeys(Keys.ARROW_DOWN);
        browser.lists(IDS, ids.subList(10, 110));
      }
      browser.press(alt("j"));
      browser.shows(OPEN, ids.get(i));
      for (String part :
          List.of(
              OPEN, "#record .feature .typed", "#verdict-fraud", "#rows [aria-current] .drivers")) {
        browser.sees(part);
      }
      if (i == 9) {
        browser.screenshot("laptop");
      }
      browser.press("case " + i, alt("fbx".substring(i % 3, i % 3 + 1)));
      browser.shows("#saved", ids.get(i));
    }
    for (int i = 0; i < 20; i++) {
      becomes(i, kinds.get(i % 3), "case " + i);
    }
    browser.shows("#progress", "20 of");
    assertEquals(
        true,
        browser.driver.executeScript(
            "return [...document.querySelectorAll('#rows .scroll, td.drivers')].every(e => e.scrollWidth <= e.clientWidth)"),
        "something is cut off");
    browser.press(alt("u"));
    becomes(19, "", "");
    browser.holds("#note", "case 19");
  }

  @Test
  @Order(2)
  void keysCrossPagesAndARecordHasALink() {
    open(browser, 99);
    browser.press(alt("j"));
    browser.shows("#rows [aria-current]", ids.get(100));
    browser.driver.navigate().refresh();
    browser.shows("#rows [aria-current]", ids.get(100));
    browser.press(alt("k"));
    browser.shows("#rows [aria-current]", ids.get(99));
    browser.driver.get(ana.origin() + "/#list/1" + Http.id(ids.getLast()));
    browser.shows("#record", ids.getLast(), "Rank");
    browser.press(alt("j"));
    browser.shows("#step-message", "No more");
  }

  @Test
  @Order(2)
  void aDraftOutlivesAnotherRecordAndAReloadButNotSigningOut() {
    open(browser, 30);
    browser.press("half a thought", Keys.ESCAPE, alt("j"));
    browser.shows(OPEN, ids.get(31));
    String tooLong = "x".repeat(1001);
    browser.press(tooLong, alt("f"));
    browser.shows("#verdict", "Not saved", "1,001 of 1,000");
    assertTrue(browser.asksBeforeClosing());
    browser.driver.navigate().refresh();
    browser.holds("#note", tooLong);
    assertTrue(verdict(31).isMissingNode());
    browser.click("#unsaved button", ids.get(30));
    browser.holds("#note", "half a thought");

    browser.choose("#filter-bank", "bank-02");
    browser.click("#sign-out");
    browser.confirm();
    browser.type("#token", ana.token(), Keys.ENTER);
    browser.lists(IDS, ids.subList(0, 100));
    browser.lists("#record, #unsaved", List.of());
  }

  @Test
  @Order(2)
  void twoAnalystsAtTwoGatewaysSeeEachOtherAndNeitherOverwritesUnasked() throws IOException {
    try (Browser other = new Browser(folder)) {
      other.signIn(bo, "Bo");
      open(other, 40);
      browser.shows("#rows tr", ids.get(40), "Open: Bo");
      open(browser, 40);
      browser.shows("#colleagues", "Bo");
      other.shows("#colleagues", "Ana");

      // Her page has not heard of his verdict when she gives hers.
      browser.block("*/v1/verdicts/record*", "*/review*");
      browser.press("a known customer", alt("s"));
      other.press("stolen", alt("f"));
      becomes(40, "fraud", "stolen");
      browser.press(alt("b"));
      browser.shows("#verdict", "Not saved", "Bo has judged this record Fraud", "stolen");
      browser.block();
      browser.sees("#replace");
      browser.screenshot("clash");
      assertEquals("Bo", verdict(40).path("by").asString());
      browser.press(alt("r"));
      becomes(40, "benign", "a known customer");

      // His page shows hers, and still asks.
      other.shows("#verdict .byline", "by Ana");
      other.press(alt("x"));
      other.click("#keep");
      other.click("#history summary");
      other.shows("#history", "a known customer", "stolen");
      other.press(Keys.ESCAPE);
      browser.lists("#colleagues", List.of());
      assertEquals(
          2, bo.get("/v1/verdicts/record" + Http.id(ids.get(40))).ok().path("history").size());
    }
  }

  @Test
  @Order(2)
  void aSlowLinkLosesNoKeyAndJamsNoPager() {
    browser.choose("#filter-bank", "*");
    browser.shows("#rows .pager", "1–100 of 320");
    browser.click("#rows .next");
    browser.shows("#rows .pager", "101–200");
    browser.delay(Duration.ofMillis(1500));
    new Actions(browser.driver)
        .doubleClick(browser.driver.findElement(By.cssSelector("#rows .previous")))
        .perform();
    browser.shows("#rows .pager", "1–100 of 320");
    browser.choose("#filter-bank", "bank-01");
    browser.lists(IDS, ids.subList(0, 100));
    open(browser, 50);
    browser.press(alt("fjbjfxj"));
    browser.shows(OPEN, ids.get(53));
    becomes(50, "fraud", "");
    becomes(51, "benign", "");
    becomes(52, "bad-data", "");
    browser.shows("#saved", ids.get(52));
    browser.lists("#unsaved, #trouble", List.of());

    // One record's answer comes while the next one's first is on its way.
    browser.press(alt("fj"));
    browser.shows("#saved", ids.get(53));
    bo.send("PUT", "/v1/verdicts" + Http.id(ids.get(54)), Map.of("verdict", "benign")).ok();
    browser.shows("#history", "(1)");
  }

  @Test
  @Order(2)
  void tryAgainSendsAFailedSave() {
    open(browser, 57);
    // Without its timers, the page resends nothing by itself.
    browser.driver.executeScript(
        "for (let timer = setInterval(() => {}); timer > 0; timer--) clearInterval(timer)");
    browser.block("*replaces=*");
    browser.press(alt("b"));
    browser.shows("#verdict", "Not confirmed", "Try again");
    browser.block();
    assertTrue(verdict(57).isMissingNode());
    browser.click("#save");
    becomes(57, "benign", "");
  }

  @Test
  @Order(2)
  void aFailedRefreshIsNoFailedSaveAndAFailedSaveStaysInSight() {
    open(browser, 60);
    browser.block("*/review*");
    browser.press(alt("f"));
    browser.shows("#saved", ids.get(60));
    browser.shows("#rows", "could not be refreshed");
    browser.shows("#rows [aria-current]", "Fraud");
    browser.block("*replaces=*");
    browser.press(alt("jbj"));
    browser.shows("#unsaved", ids.get(61));
    browser.click("#unsaved button");
    browser.shows("#verdict", "Not confirmed", "Try again");
    assertTrue(verdict(61).isMissingNode());
    browser.block();
    browser.lists("#rows .notice", List.of());
    becomes(61, "benign", "");

    // A save whose answer is lost turns out to be saved. A letter typed in a menu judges nothing.
    open(browser, 62);
    browser.loseNextAnswer();
    browser.press(alt("x"));
    browser.shows("#verdict .byline", "Bad data");
    browser.lists("#unsaved, #clash", List.of());
    browser.driver.findElement(By.id("filter-verdict")).sendKeys("f");
    browser.holds("#filter-verdict", "fraud");
    assertEquals("bad-data", verdict(62).path("verdict").asString());
  }

  @Test
  @Order(5)
  void twoNoticesLeaveTheDriversInSight() {
    cluster.run("run", "--top", 320).ok();
    cluster.kill("bank-02-node-01", "bank-02-node-02", "bank-02-node-03");
    cluster.run("run", "--top", 320, "--deadline", "3s").exits(3);
    browser.shows("#notices", "gave no list", "The latest list is that of run");
    open(browser, 90);
    browser.shows("#record .feature .typed");
    browser.screenshot("two-notices");
    for (String part :
        List.of("#record .scroll tbody tr:last-child", "#verdict-fraud", "#show-latest")) {
      browser.sees(part);
    }
  }

  @Test
  @Order(3)
  void aHungGatewayIsNoticedAndTheWorkGoesOnAtAnother() {
    Eventually.holds(
        "the page knows the others",
        () ->
            String.valueOf(browser.driver.executeScript("return sessionStorage['aloof.gateways']"))
                .contains(gateways.get(1)));
    open(browser, 68);
    browser.block("*replaces=*");
    browser.press(alt("fjbj"), "written before the hang", alt("s"));
    browser.shows("#unsaved", ids.get(68), ids.get(69));
    cluster.pause("bank-01-node-01");
    try {
      browser.shows("#trouble", "does not answer", "how things stood at");
      browser.shows(".stale #headline", "Last known list");
      browser.screenshot("hung");
      browser.continueAt(gateways.get(1));
      browser.holds("#note", "written before the hang");
      becomes(68, "fraud", "");
      becomes(69, "benign", "");
      assertEquals(
          gateways.get(1) + "/#list/1" + Http.id(ids.get(70)) + "&question=full",
          browser.driver.getCurrentUrl());
      browser.press(alt("f"));
      becomes(70, "fraud", "written before the hang");
    } finally {
      cluster.resume("bank-01-node-01");
    }
  }

  @Test
  @Order(4)
  void aGatewayWithoutItsMajoritySignsNobodyOutAndRecoversByItself() {
    open(browser, 80);
    cluster.kill("bank-01-node-02", "bank-01-node-03");
    browser.press(alt("f"));
    browser.shows("#verdict", "Not confirmed");
    Eventually.holds("a 503", () -> ana.get("/v1/me").status() == 503);
    browser.driver.navigate().refresh();
    browser.shows("#trouble", "keeps trying");
    browser.shows("#who", "Ana");
    cluster.up();
    browser.shows(OPEN, ids.get(80));
    browser.lists("#trouble", List.of());
    browser.press(alt("f"));
    becomes(80, "fraud", "");
    browser.shows("#saved", ids.get(80));
  }
}
