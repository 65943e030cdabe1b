package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.KnownBug;
import java.io.IOException;
import java.util.List;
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
    browser.press("jn", "card .", Keys.ARROW_LEFT);
    interrupt(failover);
    browser.shows(OPEN, ids.get(record + 1));
    browser.press("used abroad");
    browser.holds("#note", "card used abroad.");
    assertEquals(before, verdicts());
  }

  @Test
  void whatIsTypedWhileTheReloadedPageConnectsJoinsTheNote() {
    open(4);
    browser.press("n", "card ");
    browser.block(STATUS);
    browser.reload();
    browser.shows("main", "Connecting");
    browser.press("used abroad", Keys.ENTER, "f");
    browser.block();
    browser.holds("#note", "card used abroad");
    becomes(4, "fraud", "card used abroad");
  }

  @Test
  void aNoteGoesOnAfterANewSignIn() {
    Http cleo = admin.issue("Cleo", "analyst");
    open(cleo, "Cleo", 5);
    browser.press("n", "card ");
    revoke(cleo);
    browser.type("#token", admin.issue("Cleo", "analyst").token(), Keys.ENTER);
    browser.shows(OPEN, ids.get(5));
    browser.press("used abroad");
    browser.holds("#note", "card used abroad");
  }

  @Test
  void aNoteThatWasEndedDoesNotTakeTheCursorBack() {
    open(6);
    browser.press("n", "ended", Keys.ENTER);
    browser.reload();
    browser.holds("#note", "ended");
    browser.press("b");
    becomes(6, "benign", "ended");
  }

  @Test
  void anIdGoesOnInTheLookupAfterAReload() {
    open(7);
    JsonNode before = verdicts();
    browser.press("/", "q");
    browser.reload();
    browser.shows(OPEN, ids.get(7));
    browser.press("uarter", Keys.ENTER);
    browser.shows(OPEN, "quarter");
    assertEquals(before, verdicts());
  }

  @Test
  void aSentenceOutsideTheNoteJudgesNothing() throws IOException {
    open(8);
    judgeFraud("first");
    JsonNode before = verdicts();
    browser.press("jn", "one line", Keys.ENTER, "card used abroad", Keys.ENTER, "f");
    browser.shows("#keys-dropped", "card used abroad⏎f");
    browser.shows("#keys-paused", "Esc");
    browser.resize(1024, 640);
    browser.sees("#keys-paused");
    browser.sees("#verdict-fraud");
    browser.screenshot("stray-text");
    browser.checkSound();
    assertEquals(before, verdicts());
    browser.press(Keys.ESCAPE, "b");
    becomes(9, "benign", "one line");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aNoteWhoseRecordNeverCameIsKeptWholeUntilItIsDismissed(boolean failover) {
    open(99);
    JsonNode before = verdicts();
    browser.stall("next");
    browser.press("jn", "card ");
    interrupt(failover);
    browser.shows("#keys-dropped", "ncard");
    new Actions(browser.driver).keyDown(Keys.CONTROL).sendKeys("c").keyUp(Keys.CONTROL).perform();
    browser.press("used abroad", Keys.ESCAPE, "k");
    browser.shows("#keys-dropped", "ncard used abroad");
    browser.shows(OPEN, ids.get(98));
    assertEquals(before, verdicts());
    assertTrue(browser.asksBeforeClosing());
    browser.click("#dismiss-keys");
    browser.lists("#keys-dropped", List.of());
    assertFalse(browser.asksBeforeClosing());
  }

  @Test
  void aSentencesFirstLettersAreNamedIfTheyActed() {
    open(12);
    browser.press("j", "doubtful");
    browser.shows("#keys-paused", "D acted");
    browser.press(Keys.ESCAPE, "u");
    browser.shows("#saved", "Removed", ids.get(13));
  }

  @Test
  @KnownBug("pages-word-outside-the-note-acts")
  void aWordThatBeginsWithAShortcutJudgesNothing() {
    open(20);
    browser.press("fine");
    browser.shows("#keys-paused");
    Eventually.holds(
        "no save under way", () -> !browser.texts("#work").toString().contains("Saving"));
    assertEquals(0, history(20).path("revision").asLong());
  }

  @Test
  void discardingANoteAsksFirst() {
    open(10);
    browser.press("n", "a long thought", Keys.ENTER);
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
    browser.press("fjf");
    becomes(103, "fraud", "");
    browser.shows("#rows", ids.get(50));
  }

  @Test
  void aVerdictWithoutAnAnswerIsNotCalledUnsaved() {
    open(11);
    loseTouch();
    browser.loseNextAnswer();
    browser.press("f");
    becomes(11, "fraud", "");
    browser.shows("#unsaved", "Not confirmed");
    browser.shows("#rows [aria-current]", "Not confirmed");
  }
}
