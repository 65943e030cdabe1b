package aloof.web;

import static aloof.web.Browser.alt;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** Keys that are typed blindly, at any pace and delay, do what they would do one at a time. */
@Tag("long")
class KeysPageTest {
  private static final String OPEN = "#record header h2";
  private static final int TOP = 106;
  private static final List<String> KINDS = List.of("fraud", "benign", "bad-data");

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Browser browser;
  private static Http ana;
  private static List<String> ids;

  /** What the keys mean, by index into the list. */
  private static final class Desk {
    record Change(int record, String kind, String note) {}

    final Map<Integer, String> kinds = new HashMap<>();
    final Map<Integer, String> savedNotes = new HashMap<>();
    final Map<Integer, String> notes = new HashMap<>();
    final StringBuilder keys = new StringBuilder();
    int open;
    boolean pastEnd;

    /** What an undo would put back. */
    Change undo;

    void next() {
      keys.append(alt("j"));
      pastEnd = open == TOP - 1;
      open = Math.min(open + 1, TOP - 1);
    }

    void back() {
      keys.append(alt("k"));
      open -= pastEnd ? 0 : 1;
      pastEnd = false;
    }

    void judge(int kind) {
      keys.append(alt("fbx".substring(kind, kind + 1)));
      if (!pastEnd) {
        save(KINDS.get(kind));
      }
    }

    void note(String text) {
      keys.append(text).append('?').append(Keys.BACK_SPACE);
      keys.append(alt("s"));
      if (!pastEnd) {
        notes.merge(open, text, String::concat);
        if (kinds.get(open) != null) {
          save(kinds.get(open));
        }
      }
    }

    void undo() {
      if (undo != null && !pastEnd) {
        keys.append(alt("u"));
        open = undo.record();
        String shown = notes.getOrDefault(open, "");
        boolean draft = !shown.equals(kinds.get(open) == null ? "" : savedNotes.get(open));
        if (undo.kind() != null) {
          notes.put(open, undo.note());
        }
        save(undo.kind());
        if (draft) {
          notes.put(open, shown);
        }
      }
    }

    private void save(String kind) {
      undo = new Change(open, kinds.get(open), savedNotes.get(open));
      kinds.put(open, kind);
      savedNotes.put(open, notes.getOrDefault(open, ""));
    }

    Map<String, String> verdicts() {
      Map<String, String> verdicts = new TreeMap<>();
      kinds.forEach(
          (record, kind) -> {
            if (kind != null) {
              verdicts.put(ids.get(record), kind + " " + savedNotes.get(record));
            }
          });
      return verdicts;
    }
  }

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 1, 1, "--schema", Cards.schemaFile(folder));
    browser = new Browser(folder);
    Cards.load(cluster, "bank-01", Cards.ordinary(1, 1000));
    var list = cluster.run("run", "--top", TOP, "--json").ok().json().path("outliers");
    ids = list.valueStream().map(row -> row.path("id").asString()).toList();
    ana = Http.admin(cluster, "bank-01").issue("Ana", "analyst");
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster;
        var _ = browser) {}
  }

  @AfterEach
  void forgetAll() throws IOException {
    // A page of rows that is on its way is dimmed, which would count as poor contrast.
    browser.lists("[aria-busy=true]", List.of());
    browser.checkSound();
    browser.forget();
    stored().keySet().forEach(id -> ana.change("DELETE", "/v1/verdicts" + Http.id(id), "").ok());
  }

  private static Map<String, String> stored() {
    Map<String, String> verdicts = new TreeMap<>();
    for (var each : ana.get("/v1/verdicts?limit=1000").ok().path("verdicts")) {
      verdicts.put(
          each.path("id").asString(),
          each.at("/verdict/verdict").asString() + " " + each.at("/verdict/note").asString(""));
    }
    return verdicts;
  }

  private static Desk open(int record, String filter) {
    browser.signIn(ana, "Ana");
    browser.choose("#filter-verdict", filter);
    browser.click("#rows a", ids.get(record));
    browser.shows(OPEN, ids.get(record));
    var desk = new Desk();
    desk.open = record;
    return desk;
  }

  private static void type(Desk desk, Random random, int slowestMillis) {
    browser.press(() -> Duration.ofMillis(random.nextInt(slowestMillis + 1)), desk.keys);
    desk.keys.setLength(0);
  }

  private static void assertDone(Desk desk) {
    Eventually.holds(
        "all keys have acted",
        () ->
            browser.texts("#keys-waiting").isEmpty()
                && !browser.texts("#work").getFirst().contains("Saving"));
    browser.shows(OPEN, ids.get(desk.open));
    assertEquals(desk.verdicts(), stored());
    assertEquals(List.of(), browser.texts("#clash, #unsaved.error, #keys-dropped"));
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 1", "2, 0, 300", "3, 70, 20", "4, 70, 300", "5, 20, 150", "6, 150, 150"})
  void randomKeysAroundTheEndsOfAPageAndOfTheList(int seed, int keyMillis, int delayMillis) {
    var random = new Random(seed);
    Desk desk = open(98, "");
    browser.jitter(seed, delayMillis);
    for (int step = 0; step < 90; step++) {
      switch (random.nextInt(13)) {
        case 0, 1, 2, 3 -> desk.next();
        case 4, 5, 6 -> desk.back();
        case 7, 8, 9 -> desk.judge(random.nextInt(3));
        case 10, 11 -> desk.note("Kfuj/".substring(random.nextInt(5)));
        default -> desk.undo();
      }
    }
    type(desk, random, keyMillis);
    assertDone(desk);
  }

  /** Each verdict takes a row off the first page, which moves the start of the second. */
  @ParameterizedTest
  @CsvSource({"1, 0, 400", "2, 70, 400", "3, 70, 1"})
  void noRecordIsSkippedWhileJudgedOnesAreHidden(int seed, int keyMillis, int delayMillis) {
    var random = new Random(seed);
    Desk desk = open(96, "none");
    browser.jitter(seed, delayMillis);
    for (int record = 96; record < TOP + 2; record++) {
      desk.judge(record % 3);
      desk.note("bad " + record);
      desk.next();
    }
    type(desk, random, keyMillis);
    assertDone(desk);
    browser.shows("#step-message", "No more");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keysAfterAClickJudgeItsRecordThoughALookupOrAnUndoWaited(boolean lookup) {
    Desk desk = open(3, "");
    browser.stall("replaces=|results/.*record.id=" + ids.get(7) + "$");
    browser.press(lookup ? alt("l") + ids.get(7) + Keys.ENTER : alt("fu"));
    browser.click("#rows a", ids.get(5));
    browser.shows(OPEN, ids.get(5));
    desk.open = 5;
    desk.judge(1);
    desk.note("meant");
    type(desk, new Random(0), 0);
    browser.unstall();
    assertDone(desk);
  }

  @Test
  void keysAfterAFailedLookupJudgeNothing() {
    Desk desk = open(3, "");
    browser.stall("record.id=mistyped");
    browser.type("#find-id", "mistyped");
    browser.click("#find button");
    browser.press(alt("f"));
    browser.unstall();
    assertDone(desk);
  }

  @Test
  void keysWaitForARecordThatIsNotAmongTheRowsAndCannotBeRead() {
    Desk desk = open(99, "");
    desk.judge(0);
    desk.next();
    type(desk, new Random(0), 0);
    assertDone(desk);
    browser.block("*/record?*");
    desk.undo();
    desk.judge(1);
    desk.note("jet fuel card");
    type(desk, new Random(0), 0);
    browser.shows("#record", "does not answer");
    browser.block();
    assertDone(desk);
  }

  @Test
  void aNoteOnAnUnknownRecordIsNotTakenForKeys() {
    Desk desk = open(99, "");
    browser.driver.get(ana.origin() + "/#list/1?id=never-loaded");
    browser.shows("#record", "had no record with this id");
    browser.press(alt("f"), "jet fuel card", alt("s"));
    browser.shows(OPEN, "never-loaded");
    browser.click("#rows a", ids.get(desk.open));
    desk.judge(1);
    type(desk, new Random(0), 0);
    assertDone(desk);
  }

  @Test
  void keysOutlastAFailedStepAndAClickGivesThemUpOpenly() {
    Desk desk = open(99, "");
    browser.block("*/next*");
    desk.next();
    desk.judge(0);
    type(desk, new Random(0), 0);
    browser.shows("#step-message", "keeps trying");
    assertTrue(browser.asksBeforeClosing());
    browser.block();
    assertDone(desk);
    assertFalse(browser.asksBeforeClosing());

    browser.block("*/next*");
    browser.press(alt("kb"));
    browser.click("#rows a", ids.get(103));
    browser.shows("#keys-dropped", "1 key");
    browser.click("#dismiss-keys");
    browser.block();
    desk.open = 103;
    desk.judge(2);
    type(desk, new Random(0), 0);
    assertDone(desk);
  }
}
