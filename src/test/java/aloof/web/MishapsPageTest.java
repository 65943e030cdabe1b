package aloof.web;

import static aloof.web.Browser.alt;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import aloof.testing.Eventually;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;
import tools.jackson.databind.JsonNode;

/** Lost answers, hung requests, double clicks and ended sign-ins lose and misstate no work. */
class MishapsPageTest extends OneBankPages {
  @Test
  void keysThatWaitedForAHungGatewayGoOnAtAnother() {
    open(97);
    loseTouch();
    browser.stall("replaces|next");
    browser.press(alt("f"), "first", alt("sjb"), "second", alt("s"));
    browser.continueAt(otherGateway);
    becomes(97, "fraud", "first");
    becomes(98, "benign", "second");
  }

  @Test
  void keysWhoseRecordNeverCameAreShownAtTheOtherGateway() {
    open(99);
    JsonNode before = history(99);
    loseTouch();
    browser.stall("next");
    browser.press(alt("jx"), "third", alt("s"));
    browser.continueAt(otherGateway);
    browser.shows("#keys-dropped", "7 keys", "‹Alt+X›third‹Alt+S›");
    assertEquals(before, history(99));
  }

  @Test
  void aChangeOfMindAfterALostAnswerIsSavedWithoutAClash() {
    ana.send("PUT", "/v1/verdicts" + Http.id(ids.get(1)), Map.of("verdict", "fraud")).ok();
    open(1);
    browser.shows("#history", "(1)");
    loseTouch();
    browser.block(STATUS, "*/verdicts/record*", "*/review*");
    browser.loseNextAnswer();
    browser.press(alt("b"));
    browser.shows("#verdict", "Not confirmed");
    becomes(1, "benign", "");
    browser.block("*/v1/*");
    browser.press(alt("f"));
    browser.shows("#unsaved", ids.get(1));
    browser.block();
    becomes(1, "fraud", "");
    browser.lists("#unsaved, #clash", List.of());
  }

  @Test
  void aNoteIsContinuedAtItsEnd() {
    open(2);
    browser.press(alt("f"), "old", alt("sjk"), " new", alt("s"));
    becomes(2, "fraud", "old new");
  }

  @Test
  void aNoteIsSavedThoughReadsAreLate() {
    open(99);
    browser.stall("/record|/review");
    browser.press(alt("jf"), "late", alt("sj"));
    becomes(100, "fraud", "late");
  }

  @Test
  void undoBringsNoErasedNoteBack() {
    open(4);
    browser.press("private", alt("f"));
    becomes(4, "fraud", "private");
    removeVerdict();
    admin.issue("Ben", "analyst").change("DELETE", "/v1/verdicts" + Http.id(ids.get(4)), "").ok();
    browser.press(alt("u"));
    browser.shows("#not-undone", ids.get(4));
    browser.holds("#note", "");
    assertFalse(history(4).toString().contains("private"));
  }

  @Test
  void anOlderErasureDoesNotStopTheUndoOfHerRemoval() {
    String verdict = "/v1/verdicts" + Http.id(ids.get(93));
    ana.send("PUT", verdict, Map.of("verdict", "fraud", "note", "private")).ok();
    ana.change("DELETE", verdict, "").ok();
    open(93);
    judgeFraud("anew");
    removeVerdict();
    browser.press(alt("u"));
    becomes(93, "fraud", "anew");
  }

  @Test
  void aDraftNoteOutlastsTheUndoOfAnUnconfirmedRemoval() {
    open(94);
    judgeFraud("why");
    browser.press(" not", Keys.ESCAPE);
    browser.block(CHANGES);
    browser.click("#remove-verdict");
    browser.shows("#verdict", "Not confirmed");
    browser.press(alt("u"));
    browser.block();
    browser.shows("#saved", "Fraud");
    becomes(94, "fraud", "why");
    browser.holds("#note", "why not");
  }

  @Test
  void aVerdictIsGivenAgainAfterAColleagueRemovedIt() {
    open(12);
    browser.press(alt("f"));
    browser.shows("#saved", "Fraud");
    admin.change("DELETE", "/v1/verdicts" + Http.id(ids.get(12)), "").ok();
    browser.shows("#history", "(2)");
    browser.press(alt("f"));
    becomes(12, "fraud", "");
  }

  @Test
  void issuingAgainAfterALostAnswerLeavesOneToken() {
    visit(admin, "admin", "access");
    browser.type("#holder", "Fay");
    browser.loseNextAnswer();
    browser.click("#issue-token");
    browser.shows("#issuer", "does not answer");
    browser.click("#issue-token");
    browser.shows(".secret");
    var tokens = admin.get("/v1/tokens").ok().path("tokens").valueStream();
    assertEquals(
        1,
        tokens
            .filter(each -> each.path("name").asString().equals("Fay") && !each.has("revokedAt"))
            .count());
  }

  @Test
  void aVerdictAnErasureAndAPolicyThatTheBrowserSendsTwiceAreNotCalledRefused() {
    open(64);
    browser.resendNextChange();
    judgeFraud("once");
    browser.shows("#history", "(1)");
    browser.resendNextChange();
    removeVerdict();
    browser.press(alt("u"));
    browser.shows("#history", "(3)");
    browser.click("#history summary");
    browser.resendNextChange();
    browser.click("#erase");
    browser.confirm();
    browser.shows("#history", "Note erased");
    browser.lists("#saved, #history [role=alert]", List.of());

    visit(admin, "admin", "privacy");
    browser.type("#policy-budget", "800000");
    browser.resendNextChange();
    browser.click("#save-policy");
    browser.shows("#policy-outcome", "Saved.");
  }

  @Test
  void aNamesakesVerdictIsNotReplacedUnasked() {
    var verdict = Map.of("verdict", "fraud", "note", "hers");
    admin.issue("Ana", "analyst").send("PUT", "/v1/verdicts" + Http.id(ids.get(13)), verdict).ok();
    open(13);
    browser.press(alt("b"));
    browser.shows("#clash", "Ana has judged this record Fraud");
    browser.press(alt("r"));
    becomes(13, "benign", "");
  }

  @Test
  void undoKeepsADraftNote() {
    open(5);
    browser.press(alt("fb"), "a thought", Keys.ESCAPE, alt("u"));
    browser.shows("#history", "(3)");
    becomes(5, "fraud", "");
    browser.holds("#note", "a thought");
  }

  @Test
  void undoTakesBackAVerdictThatWasNotConfirmed() {
    open(6);
    loseTouch();
    browser.loseNextAnswer();
    browser.press(alt("f"));
    becomes(6, "fraud", "");
    browser.press(alt("u"));
    becomes(6, "", "");
  }

  @ParameterizedTest
  @CsvSource({
    "80, fbu, '', fraud, ''",
    "81, fb, u, fraud, ''",
    "82, fuu, '', fraud, ''",
    "83, x|why|su, '', bad-data, ''",
    "84, |why|f| not|s, u, fraud, why",
    "85, fbsu, '', fraud, ''"
  })
  void undoTakesBackOnlyTheLastOfUnconfirmedChanges(
      int record, String cutOff, String later, String kind, String note) {
    open(record);
    browser.block(CHANGES);
    // Shortcuts and text take turns.
    String[] parts = cutOff.split("\\|", -1);
    browser.press(
        IntStream.range(0, parts.length)
            .mapToObj(at -> at % 2 == 0 ? alt(parts[at]) : parts[at])
            .toArray(String[]::new));
    browser.lists("#keys-waiting", List.of());
    browser.shows("#verdict", "Not confirmed");
    browser.block();
    browser.shows("#saved");
    if (!later.isEmpty()) {
      browser.press(alt(later));
    }
    becomes(record, kind, note);
  }

  @ParameterizedTest
  @CsvSource({"91, f, fraud", "92, fb, benign"})
  void aDraftNoteOutlastsTwoUnconfirmedUndos(int record, String keys, String kind) {
    open(record);
    browser.block(CHANGES);
    browser.press(alt(keys), "why", Keys.ESCAPE, alt("uu"));
    browser.lists("#keys-waiting", List.of());
    browser.shows("#verdict", "Not confirmed");
    browser.block();
    browser.shows("#saved");
    becomes(record, kind, "");
    browser.holds("#note", "why");
  }

  @Test
  void aFailedSaveIsSentAgainAfterSheTookBackAVerdictThatNeverArrived() {
    ana.send("DELETE", "/v1/verdicts" + Http.id(ids.get(87)) + "&replaces=0", "").ok();
    open(87);
    browser.block(CHANGES);
    browser.press(alt("f"));
    browser.shows("#verdict", "Not confirmed");
    browser.block();
    becomes(87, "fraud", "");
  }

  @Test
  void anUnconfirmedNoteThatWasUndoneDoesNotStayAsADraft() {
    open(86);
    browser.press("why", alt("f"));
    browser.shows("#saved");
    browser.block(CHANGES);
    browser.press(" not", alt("s"));
    browser.shows("#verdict", "Not confirmed");
    browser.press(alt("u"));
    browser.holds("#note", "why");
  }

  @Test
  void aFailedSaveIsSentAgain() {
    open(7);
    browser.block(CHANGES);
    browser.press(alt("f"));
    browser.shows("#verdict", "Not confirmed");
    browser.block();
    becomes(7, "fraud", "");
  }

  @Test
  void aDraftOutlivesANewLoginLinkButNotAnotherPersons() {
    Http cleo = admin.issue("Cleo", "analyst");
    open(cleo, "Cleo", 8);
    browser.press("half");
    revoke(cleo);
    browser.signIn(admin.issue("Cleo", "analyst"), "Cleo");
    browser.click("#unsaved button", ids.get(8));
    browser.holds("#note", "half");
    open(8);
    browser.holds("#note", "");
  }

  @Test
  void valuesAreShownAsLoaded() {
    visit(admin, "admin", "loads");
    browser.type("#stored-id", "quarter", Keys.ENTER);
    browser.shows("#stored", "amount 1048576.25\n");
    browser.type("#stored-id", "narrow", Keys.ENTER);
    browser.shows("#stored", "amount 0.1\n");
  }

  @Test
  void aRecordIsNotCalledGoneBeforeItIsLookedUp() {
    visit(ana, "Ana", "list/1");
    browser.shows("#rows td.drivers", "amount");
    // As on a long list, whose later rows have no drivers.
    browser.rewriteAnswers("\"drivers\":", "\"omitted\":");
    Eventually.holds("rows without", () -> !browser.texts("#rows").getFirst().contains("amount"));
    browser.stall("results/1/record");
    browser.click("#rows a", ids.get(9));
    browser.shows("#record", ids.get(9), "Measuring it");
  }

  @Test
  void keysActAfterLookingUpTheOpenRecord() {
    open(10);
    browser.press(alt("l"), ids.get(10), Keys.ENTER, alt("f"));
    becomes(10, "fraud", "");
  }

  @Test
  void aSecondExportFollowsOneThatIsUnderWay() throws IOException {
    open(11);
    browser.stall("export");
    browser.click("#export-csv");
    browser.click("#export-json");
    browser.unstall();
    browser.downloaded("aloof-run-1.csv");
    browser.downloaded("aloof-run-1.json");
  }

  @Test
  void aLoadWhoseAnswerWasLostIsRepeatedAsItWasAtAnotherGateway() throws IOException {
    String text =
        "id,at," + String.join(",", Cards.NAMES) + "\ntimed,2027-01-05T23:30:00Z,9,1,1,1,1,1\n";
    Path file = folder.resolve("timed.csv");
    Files.writeString(file, text);
    visit(admin, "admin", "loads");
    browser.type("#file", file.toString());
    browser.type("#timeColumn", "at");
    browser.click("#verbatimIds");
    browser.loseNextAnswer();
    browser.click("#load");
    browser.shows("#upload-outcome", "Acknowledged");
    loseTouch();
    browser.continueAt(otherGateway);
    browser.type("#file", file.toString());
    browser.click("#load");
    browser.shows("#upload-outcome", "The earlier attempt had succeeded");
    browser.driver.navigate().refresh();
    browser.holds("#timeColumn", "at");
  }

  @Test
  void anUndoThatIsConfirmedDuringAnotherIsSent() {
    long first = load("first");
    long second = load("second");
    visit(admin, "admin", "loads");
    browser.stall("undo");
    for (long position : List.of(second, first)) {
      browser.click("#undo-" + position);
      browser.confirm();
    }
    browser.unstall();
    browser.shows("#loads", "Took back position " + first, "Took back position " + second);
  }

  @Test
  void aLoadIsShownUndoneWhenItsUndoIsOnAnotherPage() {
    load("undone");
    String key = loads().at("/0/key").asString();
    admin.change("POST", "/v1/undo?key=" + key, "").ok();
    visit(admin, "admin", "loads?offset=1");
    browser.shows("#loads tbody tr:first-child", key, "Undone");
  }

  @Test
  void aLoadThatWasPutBackAndUndoneAnewIsShownUndone() {
    load("undone-anew");
    String key = loads().at("/0/key").asString();
    String undo = admin.change("POST", "/v1/undo?key=" + key, "").ok().path("key").asString();
    admin.change("POST", "/v1/undo?key=" + undo.replace(" ", "%20"), "").ok();
    admin.change("POST", "/v1/undo?key=" + key, "").ok();
    visit(admin, "admin", "loads?offset=3");
    browser.shows("#loads tbody tr:first-child", key, "Undone");
  }

  @ParameterizedTest
  @CsvSource({"70, true", "72, false"})
  void anErasedNoteDoesNotReturnWithHerNextVerdict(int record, boolean byHerself) {
    open(record);
    browser.press("a secret", alt("f"));
    browser.shows("#history", "(1)");
    if (byHerself) {
      browser.click("#history summary");
      browser.stall("/review");
      browser.click("#erase");
      browser.confirm();
      browser.shows("#verdict .byline", "No verdict yet");
      browser.press(alt("j"));
    } else {
      browser.press(alt("j"));
      admin.change("DELETE", "/v1/verdicts" + Http.id(ids.get(record)), "").ok();
      Eventually.holds(
          "the list shows the erasure",
          () -> !browser.texts("#rows tbody tr").get(record).contains("Fraud"));
    }
    browser.shows(OPEN, ids.get(record + 1));
    browser.stall("/review|verdicts/record");
    browser.press(alt("k"));
    browser.shows(OPEN, ids.get(record));
    browser.shows("#verdict .byline", "No verdict yet");
    browser.holds("#note", "");
    browser.unstall();
  }

  @Test
  void aLostVerdictIsSentAgainAfterHerErasureButNotOverOne() {
    open(90);
    browser.press("a secret", alt("f"));
    browser.shows("#history", "(1)");
    browser.click("#history summary");
    browser.block("*/verdicts/record*");
    browser.click("#erase");
    browser.confirm();
    browser.shows("#verdict .byline", "No verdict yet");
    browser.block(CHANGES, "*/verdicts/record*");
    browser.press("anew", alt("f"));
    browser.shows("#verdict", "Not confirmed");
    browser.block();
    becomes(90, "fraud", "anew");

    removeVerdict();
    browser.block(CHANGES);
    browser.press("private", alt("f"));
    browser.shows("#verdict", "Not confirmed");
    ana.change("DELETE", "/v1/verdicts" + Http.id(ids.get(90)), "").ok();
    browser.block();
    browser.shows("#verdict", "Not saved", "erased");
    assertFalse(history(90).toString().contains("private"));
    browser.click("#save");
    becomes(90, "fraud", "private");
  }

  @Test
  void norIsItRefusedForAnOldErasureThatThePageCouldNotRead() {
    String verdict = "/v1/verdicts" + Http.id(ids.get(95));
    ana.send("PUT", verdict, Map.of("verdict", "fraud", "note", "private")).ok();
    ana.change("DELETE", verdict, "").ok();
    browser.block(CHANGES, "*/verdicts/record*");
    open(95);
    browser.press("anew", alt("f"));
    browser.shows("#verdict", "Not confirmed");
    browser.block();
    Eventually.holds(
        "an answer",
        () ->
            !browser.texts("#saved").isEmpty()
                || browser.texts("#verdict").toString().contains("Not saved"));
    assertEquals("anew", history(95).at("/verdict/note").asString(""));
  }

  @Test
  void aRefusalBlamesNoColleagueForHerOwnChangeThoughNothingCanBeRead() {
    open(60);
    judgeFraud("private");
    browser.block("*/verdicts/record*", "*/review*");
    ana.change("DELETE", "/v1/verdicts" + Http.id(ids.get(60)), "").ok();
    browser.press(alt("b"));
    browser.shows("#verdict", "Not saved: you removed", "No verdict yet");
    assertFalse(history(60).toString().contains("private"));
    browser.click("#save");
    becomes(60, "benign", "private");
  }

  @Test
  void aVerdictOnARecordWithAnOldErasureIsSavedThoughItsHistoryCannotBeRead() {
    String verdict = "/v1/verdicts" + Http.id(ids.get(61));
    ana.send("PUT", verdict, Map.of("verdict", "fraud", "note", "private")).ok();
    ana.change("DELETE", verdict, "").ok();
    browser.block("*/verdicts/record*");
    open(61);
    judgeFraud("anew");
    becomes(61, "fraud", "anew");
  }

  @Test
  void aRefusedNoteThatSheIsMendingIsNotSavedByAReload() {
    open(62);
    browser.press("x".repeat(1001), alt("f"));
    browser.shows("#verdict", "too long");
    browser.type("#note", "half rewri", Keys.ESCAPE);
    browser.reload();
    browser.shows(OPEN, ids.get(62));
    browser.press(alt("jb"));
    becomes(63, "benign", "");
    assertEquals(0, history(62).path("revision").asInt());
  }

  @Test
  void anUnconfirmedVerdictIsSentAgainThoughSheTypedInItsNote() {
    open(74);
    browser.block(CHANGES);
    browser.press(alt("f"));
    browser.shows("#verdict", "Not confirmed");
    browser.press("why", Keys.ESCAPE, alt("j"));
    browser.shows(OPEN, ids.get(75));
    browser.block();
    becomes(74, "fraud", "");
    browser.press(alt("k"));
    browser.shows("#verdict", "A draft");
    browser.holds("#note", "why");
  }

  @Test
  void aDoubleClickWithdrawsOneQuestion() {
    var questions = List.of(Map.of("top", 7, "neighbors", 3), Map.of("top", 8, "neighbors", 2));
    admin.change("PATCH", "/v1/policy", Map.of("agree", questions)).ok();
    int agreed = admin.get("/v1/policy").ok().at("/policy/agreed").size();
    visit(admin, "admin", "privacy");
    browser.shows("#agreed", "The top 7 ");
    var button = By.cssSelector("#agreed tr:nth-last-child(2) .withdraw");
    new Actions(browser.driver).click(browser.driver.findElement(button)).perform();
    browser.confirm();
    Eventually.holds("one row less", () -> browser.texts(".withdraw").size() == agreed - 1);
    browser.driver.executeScript(
        "arguments[0].dispatchEvent(new MouseEvent('click', {bubbles: true, detail: 2}))",
        browser.driver.findElement(By.cssSelector("#agreed tr:last-child .withdraw")));
    browser.type("#agree-hours", "171", Keys.ENTER);
    browser.shows("#agreed", "171 hours");
    assertEquals(agreed, admin.get("/v1/policy").ok().at("/policy/agreed").size());
  }

  @Test
  void aPolicyWhoseAnswerWasLostIsNotCalledUnsaved() {
    visit(admin, "admin", "privacy");
    browser.type("#policy-budget", "900000");
    browser.loseNextAnswer();
    browser.click("#save-policy");
    browser.shows("#policy-outcome", "Not confirmed");
  }

  @Test
  void exportsOfALogWithLostEntriesSaySo() {
    visit(admin, "admin", "runs");
    browser.rewriteAnswers("\"totalRuns\":", "\"lostEntries\":12,$&");
    browser.click("nav a", "Privacy");
    browser.shows("#report", "lost 12 entries");
    browser.shows("#by-run", "lost 12 entries");
  }

  @Test
  void theReadersExportAndTableFollowTheForm() throws IOException {
    ana.get("/v1/results/1/export").is(200);
    visit(admin, "admin", "readers");
    browser.shows("#readers tbody", "Ana");
    browser.type("#reader", "nobody");
    browser.click("#export-log");
    assertEquals(1, browser.downloaded("aloof-access-log.csv").lines().count());
    browser.click("nav a", "Readers");
    browser.holds("#reader", "");
  }

  @Test
  void aSecretIsNotShownToTheNextTokenOfThatName() {
    Http issuer = admin.issue("Dag", "auditor");
    visit(issuer, "Dag", "access");
    browser.type("#holder", "Eli", Keys.ENTER);
    browser.shows(".secret");
    revoke(issuer);
    browser.type("#token", admin.issue("Dag", "operator").token(), Keys.ENTER);
    browser.shows("#tokens", "Eli");
    assertEquals(List.of(), browser.texts(".secret"));
  }

  @Test
  void aSingleScoreIsNoComingList() {
    visit(ana, "Ana", "list/1");
    browser.rewriteAnswers(
        "\"running\":\\[.*?],\"gateways\"",
        """
        "running":[{"run":"98","method":"score"},{"run":"99","method":"ladder"}],"gateways"
        """);
    browser.shows("#notices", "Run 99 is under way");
    assertFalse(browser.texts("#notices").getFirst().contains("Run 98"));
  }

  @Test
  void anEmptiedAllowanceIsShownAsItsDefault() {
    admin.change("PATCH", "/v1/policy", Map.of("allowance", 9)).ok();
    visit(admin, "admin", "privacy");
    browser.holds("#policy-allowance", "9");
    browser.driver.findElement(By.id("policy-allowance")).sendKeys(Keys.BACK_SPACE);
    browser.lists("#policy-allowance[placeholder=Default]", List.of(""));
    admin.change("PATCH", "/v1/policy", Map.of("reset", List.of("allowance"))).ok();
  }

  @Test
  void anOpenStartFormFollowsItsQuestion() {
    visit(admin, "admin", "runs");
    browser.shows("#starter");
    browser.rewriteAnswers("\"top\":[0-9]+", "\"top\":77");
    browser.holds("#top", "77");
  }

  @Test
  void aStartWhoseAnswerWasLostIsRepeatedAfterAReloadAndAnHour() {
    visit(admin, "admin", "runs");
    browser.type("#top", "7");
    browser.loseNextAnswer();
    browser.click("#start-run");
    browser.shows("#starter", "does not answer");
    browser.driver.navigate().refresh();
    browser.holds("#top", "7");
    browser.driver.executeScript(
        "const [later, now] = [arguments[0], Date.now]; Date.now = () => now() + later",
        Duration.ofHours(1).toMillis());
    browser.click("#start-run");
    browser.shows("#starter .warn", "repeated the unanswered one");
    // Or a second Enter would start another.
    assertEquals(List.of(), browser.texts("#starter :focus"));
  }
}
