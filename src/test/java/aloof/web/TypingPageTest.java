package aloof.web;

import static aloof.web.Browser.alt;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;
import tools.jackson.databind.JsonNode;

/** Text is never taken for shortcuts, and stays until its author gives it up. */
class TypingPageTest extends OneBankPages {
  private static JsonNode verdicts() {
    return ana.get("/v1/verdicts").ok();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, true"})
  void aNoteGoesOnAtItsCursorAfterAReloadOrAFailover(int record, boolean failover) {
    open(record);
    judgeFraud("first");
    JsonNode before = verdicts();
    browser.press(alt("j"), "card .", Keys.ARROW_LEFT);
    interrupt(failover);
    browser.shows(OPEN, ids.get(record + 1));
    browser.press("used abroad");
    browser.holds("#note", "card used abroad.");
    assertEquals(before, verdicts());
  }

  @Test
  void whatIsTypedWhileTheReloadedPageConnectsJoinsTheNote() {
    open(4);
    browser.press("card ");
    browser.block(STATUS);
    browser.reload();
    browser.shows("main", "Connecting");
    browser.press("used abroad", alt("f"));
    browser.block();
    browser.holds("#note", "card used abroad");
    becomes(4, "fraud", "card used abroad");
  }

  @Test
  void aNoteGoesOnAfterANewSignIn() {
    Http cleo = admin.issue("Cleo", "analyst");
    open(cleo, "Cleo", 5);
    browser.press("card ");
    revoke(cleo);
    browser.type("#token", admin.issue("Cleo", "analyst").token(), Keys.ENTER);
    browser.shows(OPEN, ids.get(5));
    browser.press("used abroad");
    browser.holds("#note", "card used abroad");
  }

  @Test
  void aNoteThatWasEndedDoesNotTakeTheCursorBack() {
    open(6);
    browser.press("ended", Keys.ESCAPE);
    browser.reload();
    browser.holds("#note", "ended");
    assertEquals(List.of(), browser.texts("#note:focus"));
    browser.press(alt("b"));
    becomes(6, "benign", "ended");
  }

  @Test
  void anIdGoesOnInTheLookupAfterAReload() {
    open(7);
    JsonNode before = verdicts();
    browser.press(alt("l"), "q");
    browser.reload();
    browser.shows(OPEN, ids.get(7));
    browser.press("uarter", Keys.ENTER);
    browser.shows(OPEN, "quarter");
    assertEquals(before, verdicts());
  }

  @Test
  void aSentenceReplacesNoColleaguesVerdict() throws IOException {
    var his = Map.of("verdict", "benign", "note", "a known customer");
    admin.issue("Bo", "analyst").send("PUT", "/v1/verdicts" + Http.id(ids.get(14)), his).ok();
    open(14);
    JsonNode before = verdicts();
    browser.press("fraud? ask him", Keys.ENTER, "r");
    browser.holds("#note", "fraud? ask him\nr");
    browser.press(alt("f"));
    browser.shows("#clash", "Bo has judged");
    browser.press("eally");
    browser.holds("#note", "fraud? ask him\nreally");
    browser.resize(1024, 640);
    browser.sees("#replace");
    browser.screenshot("typed-sentence");
    browser.checkSound();
    assertEquals(before, verdicts());
  }

  @Test
  void aSentenceLeavesTheRecordBeforeAlone() {
    open(8);
    judgeFraud("first");
    JsonNode before = history(8);
    browser.press(alt("j"), "unusual amount", alt("b"));
    becomes(9, "benign", "unusual amount");
    assertEquals(before, history(8));
  }

  @Test
  void noKeyThatWritesActsWhereverItBeginsAText() {
    open(20);
    judgeFraud("first");
    JsonNode before = verdicts();
    String all = "abcdefghijklmnopqrstuvwxyzFJU/1?";
    for (String key : all.split("", 0)) {
      browser.press(Keys.ESCAPE, key);
    }
    browser.press(Keys.ENTER, Keys.ESCAPE, Keys.ENTER, " .");
    browser.holds("#note", "first" + all + "\n .");
    browser.shows(OPEN, ids.get(20));
    assertEquals(before, verdicts());

    // Without a record, text is an id to look up.
    browser.press(Keys.ESCAPE, Keys.ESCAPE, "quarter", Keys.ENTER);
    browser.shows(OPEN, "quarter");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aNoteWhoseRecordNeverCameIsKeptWholeUntilItIsDismissed(boolean failover) throws IOException {
    open(99);
    JsonNode before = verdicts();
    browser.stall("next");
    // The cursor comes back to this record's note, for which the rest is not meant.
    browser.press("?", Keys.BACK_SPACE, alt("j"), "card ");
    interrupt(failover);
    browser.shows("#keys-dropped", "card");
    new Actions(browser.driver).keyDown(Keys.CONTROL).sendKeys("c").keyUp(Keys.CONTROL).perform();
    browser.press("used abroad", alt("f"));
    browser.resize(1024, 640);
    browser.sees("#keys-paused");
    browser.sees("#verdict-fraud");
    browser.screenshot("stray-text");
    browser.checkSound();
    browser.press(Keys.ESCAPE, alt("k"));
    browser.shows("#keys-dropped", "card used abroad‹Alt+F›");
    browser.shows(OPEN, ids.get(98));
    assertEquals(before, verdicts());
    assertTrue(browser.asksBeforeClosing());
    browser.click("#dismiss-keys");
    browser.lists("#keys-dropped", List.of());
    assertFalse(browser.asksBeforeClosing());
  }

  @Test
  void keysPastTheListsStartJudgeNothingAfterAReloadEither() {
    open(0);
    judgeFraud("hers");
    JsonNode before = history(0);
    browser.press(alt("k"), "meant for ");
    browser.shows("#step-message", "No more");
    browser.reload();
    browser.shows("#step-message", "No more");
    browser.press("another", alt("bjj"));
    browser.shows(OPEN, ids.get(1));
    assertEquals(before, history(0));
  }

  @Test
  void discardingANoteAsksFirst() {
    open(10);
    browser.press("a long thought", alt("s"));
    browser.click("#discard");
    assertTrue(browser.decline().contains("note"));
    browser.holds("#note", "a long thought");
    browser.click("#discard");
    browser.confirm();
    browser.holds("#note", "");
  }

  @Test
  void judgingAllOfTheLastPageLeadsToTheOneBefore() {
    visit(ana, "Ana", "list/1?verdict=none");
    int waiting = ana.get("/v1/results/1/review?verdict=none").ok().path("total").asInt();
    browser.driver.get(ana.origin() + "/#list/1?verdict=none&offset=" + (waiting - 2));
    browser.click("#rows a", ids.get(102));
    browser.shows(OPEN, ids.get(102));
    browser.press(alt("fjf"));
    becomes(103, "fraud", "");
    browser.shows("#rows", ids.get(50));
  }

  @Test
  void aVerdictWithoutAnAnswerIsNotCalledUnsaved() {
    open(11);
    loseTouch();
    browser.loseNextAnswer();
    browser.press(alt("f"));
    becomes(11, "fraud", "");
    browser.shows("#unsaved", "Not confirmed");
    browser.shows("#rows [aria-current]", "Not confirmed");
  }
}
