package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** The Loads section says no more than is confirmed, and nothing that has ceased to be true. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LoadsPageTest extends OneBankPages {
  private static final String NEWEST = "#loads tbody tr:first-child";
  private static final String LIST = "*/v1/loads?offset=*";

  private static void choose(String id, double amount) throws IOException {
    String text = Cards.csv(Map.of(id, Cards.paying(amount)));
    browser.type("#idPattern", ".+");
    browser.type("#file", Files.writeString(folder.resolve(id + ".csv"), text).toString());
  }

  private static void colleagueUndoesTheNewest() {
    cluster.run("undo", "--bank", "bank-01", "--key", loads().at("/0/key").asString()).ok();
  }

  @Test
  void whatTheCoordinatorsHaveNotConfirmedIsShownSoAndCanBeRepeated() throws IOException {
    long position = load("regretted");
    visit(admin, "admin", "loads");
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3");
    try {
      choose("unconfirmed", 5);
      browser.click("#load");
      browser.shows(NEWEST, "unconfirmed.csv", "Not confirmed");
      browser.shows("#upload-outcome", "Repeat it");
      browser.click("#undo-" + position);
      browser.confirm();
      browser.shows(NEWEST, "position " + position, "Not confirmed");
      browser.shows("#loads tbody tr:nth-child(3)", "Undo not confirmed");
      browser.shows("#loads [role=alert]", "not confirmed");
      browser.shows(".repeat-undo");
      browser.screenshot("loads-unconfirmed");
      browser.checkSound();
      var listed = cluster.run("loads", "--bank", "bank-01", "--json").ok().json().path("loads");
      for (var loads : List.of(loads(), listed)) {
        assertEquals(
            List.of(false, false, true),
            loads.valueStream().limit(3).map(each -> each.get("confirmed").asBoolean()).toList());
      }
    } finally {
      cluster.up();
    }
    browser.shows("#loads tbody tr:nth-child(3)", "Undone");
    browser.shows("#loads tbody tr:nth-child(2)", "Acknowledged");
    assertFalse(browser.texts("#loads").getFirst().contains("ot confirmed"));
    browser.shows("#upload-outcome", "Acknowledged");
    assertFalse(browser.texts("#upload-outcome").getFirst().contains("Repeat it"));
  }

  @Test
  void whatTheBrowserSendsTwiceIsToldAsDoneOnce() throws IOException {
    visit(admin, "admin", "loads");
    choose("resent", 5);
    browser.resendNextChange();
    browser.click("#load");
    browser.shows("#upload-outcome .good", "Stored 1 row");
    assertFalse(browser.texts("#upload-outcome").getFirst().matches("(?s).*(Nothing|again).*"));
    browser.screenshot("upload-resent");

    browser.resendNextChange();
    browser.click("#undo-" + loads().at("/0/position"));
    browser.confirm();
    browser.shows("#loads .notice.good", "Undone");
  }

  @Test
  void anUnansweredUndoCanBeRepeated() {
    long position = load("undone-unheard");
    visit(admin, "admin", "loads");
    browser.shows("#undo-" + position);
    browser.block(LIST);
    browser.loseNextAnswer();
    browser.click("#undo-" + position);
    browser.confirm();
    browser.click(".repeat-undo");
    browser.shows("#loads .notice", "already undone");
  }

  @Test
  void anUnansweredUploadKeepsItsKeyAndItsNoticeThroughOthers() throws IOException {
    long before = load("before");
    visit(admin, "admin", "loads");
    browser.shows("#undo-" + before);
    browser.block(LIST);
    for (String id : List.of("early", "late")) {
      choose(id, 1);
      browser.loseNextAnswer();
      browser.click("#load");
      browser.shows("#upload-outcome .warn", "Not confirmed", id + ".csv");
    }
    browser.click("#check");
    browser.shows("#upload-outcome", "can be loaded", "early.csv may", "late.csv may");
    browser.screenshot("uploads-unconfirmed");
    assertTrue(browser.asksBeforeClosing(), "the keys would end with the tab");
    Cards.load(cluster, "bank-01", Map.of("early", Cards.paying(2)));
    browser.block();
    browser.shows("#undo-" + loads().at("/0/position"));
    choose("early", 1);
    browser.click("#load");
    browser.shows("#upload-outcome", "The earlier attempt had succeeded");
    assertFalse(browser.texts("#upload-outcome").getFirst().contains("Press again"));
    assertEquals(2, admin.get("/v1/record?id=early").ok().at("/features/amount").asDouble());
  }

  @Test
  void whatIsAcceptedForOneFileIsNotForTheNext() throws IOException {
    visit(admin, "admin", "loads");
    browser.click("#acceptDrift");
    choose("drifting", 1);
    browser.click("#acceptStripping");
    browser.click("#strict");
    assertEquals(3, browser.texts("#upload :checked").size());
    choose("steady", 1);
    assertEquals(1, browser.texts("#upload :checked").size());
    assertEquals(1, browser.texts("#strict:checked").size());
  }

  @Test
  void aKeepRuleOffersNoUndo() {
    cluster.run("expire", "--bank", "bank-01", "--keep", "3000d").ok();
    visit(admin, "admin", "loads");
    browser.shows(NEWEST, "keep rule");
    assertEquals(List.of(), browser.texts(NEWEST + " button"));
  }

  @Test
  void aNoticeEndsWhenItsChangeIsTakenBack() throws IOException {
    long position = load("to-and-fro");
    visit(admin, "admin", "loads");
    browser.click("#undo-" + position);
    browser.confirm();
    browser.shows("#loads .notice", "Undone");
    colleagueUndoesTheNewest();
    browser.shows("#loads", "Put back");
    browser.lists("#loads .notice", List.of());
    browser.click("#undo-" + position);
    browser.confirm();
    browser.shows("#loads .notice", "Undone");

    choose("to-and-fro", 6);
    browser.click("#load");
    browser.shows("#upload-outcome", "Stored 1 row");
    browser.lists("#loads .notice", List.of());
  }

  @Test
  void anUploadThatAColleagueTookBackIsNotCalledStored() throws IOException {
    visit(admin, "admin", "loads");
    choose("short-lived", 6);
    browser.click("#load");
    browser.shows("#upload-outcome", "Stored 1 row");
    colleagueUndoesTheNewest();
    browser.lists("#upload-outcome .good", List.of());
  }

  @Test
  void anUploadsOutcomeOutlastsAReload() throws IOException {
    visit(admin, "admin", "loads");
    choose("reloaded", 7);
    browser.stall("loads", "POST");
    browser.click("#load");
    browser.reload();
    browser.shows("#upload-outcome", "reloaded.csv", "Not confirmed");
    browser.type("#file", folder.resolve("reloaded.csv").toString());
    browser.click("#load");
    browser.shows("#upload-outcome", "Stored 1 row");
    browser.reload();
    browser.shows("#upload-outcome", "Stored 1 row");
  }

  @Test
  void anUploadReplacesNothingThatCameAfterThePress() throws IOException {
    long position = load("contested");
    visit(admin, "admin", "loads");
    browser.shows("#undo-" + position);
    choose("contested", 1);
    browser.stall("loads", "POST");
    browser.click("#load");
    Cards.load(cluster, "bank-01", Map.of("contested", Cards.paying(2)));
    browser.unstall();
    browser.shows("#upload-outcome", "Nothing was changed", "See the loads below");
    assertEquals(2, admin.get("/v1/record?id=contested").ok().at("/features/amount").asDouble());
    browser.click("#load");
    browser.shows("#upload-outcome", "1 replaced");
    browser.click("#delete");
    browser.confirm();
    browser.shows("#upload-outcome", "Deleted 1 record");
  }

  @Test
  void aDeletionSendsTheTimeFormatOfItsVersions() throws IOException {
    visit(admin, "admin", "loads");
    var file = Files.writeString(folder.resolve("dated.csv"), "id,v\nD1,01.02.2025\n");
    browser.type("#file", file.toString());
    browser.type("#versionColumn", "v");
    browser.click("#delete");
    browser.confirm();
    browser.shows("#upload-outcome", "order of day and month", "“Time format”");
    browser.type("#timeFormat", "MM.dd.yyyy");
    browser.click("#delete");
    browser.confirm();
    browser.shows("#upload-outcome", "Applied");
    // The browser would remember it for the other tests.
    browser.driver.executeScript("localStorage.removeItem('aloof.timeFormat')");
  }

  @Test
  void anUnansweredUploadIsAppliedOnceThoughAnotherLoadWasUndone() throws IOException {
    long position = load("unrelated");
    visit(admin, "admin", "loads");
    choose("once", 8);
    browser.loseNextAnswer();
    browser.click("#load");
    browser.shows("#upload-outcome", "Acknowledged", "once.csv");
    browser.click("#undo-" + position);
    browser.confirm();
    browser.shows("#loads .notice", "Undone");
    browser.click("#load");
    browser.shows("#upload-outcome", "The earlier attempt had succeeded");
  }

  @Test
  void aCorrectedRecordsValuesDoNotGetItsOldScore() {
    Cards.load(cluster, "bank-01", Map.of("typo", Cards.paying(9_000_000)));
    JsonNode before = cluster.run("run", "--top", 1, "--json").ok().json();
    Cards.load(cluster, "bank-01", Map.of("typo", Cards.paying(9)));
    String run = cluster.run("run", "--top", 1, "--json").ok().json().path("run").asString();
    String export =
        "/v1/results/%s/export?change=dropped&since=%s"
            .formatted(run, before.path("run").asString());

    JsonNode row = admin.get(export + "&format=json").ok().at("/rows/0");
    double score = before.at("/outliers/0/score").asDouble();
    assertEquals(score, row.path("score").asDouble());
    assertEquals(9_000_000, row.at("/values/amount").asDouble());
    List<String> sheet = admin.get(export + "&format=plain-csv").is(200).text().lines().toList();
    List<String> names = List.of(sheet.getFirst().split(",", -1));
    String[] cells = sheet.get(1).split(",", -1);
    assertEquals(score, Double.parseDouble(cells[names.indexOf("score")]));
    assertEquals(9_000_000, Double.parseDouble(cells[names.indexOf("amount")]));
    visit(admin, "admin", "list/" + run + "?change=dropped");
    browser.shows("main", "Last score", "typo");

    cluster.run("retire", "--snapshot", before.path("snapshot").asLong()).ok();
    Eventually.holds(
        "the retired values are gone",
        () -> {
          JsonNode left = admin.get(export + "&format=json").json().at("/rows/0");
          return left.has("score") && !left.has("values");
        });
  }

  /** Last, since it ends the others' undos. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aLoadThatIsTooOldOffersNoUndo() {
    long old = load("old");
    cluster.run("compact", "--bank", "bank-01", "--end-undo").ok();
    long young = load("young");
    visit(admin, "admin", "loads");
    browser.shows("#undo-" + young);
    browser.lists("#undo-" + old, List.of());
  }

  @Test
  void aFloat64ThatFitsAFloat32KeepsItsDigits() {
    Cards.load(cluster, "bank-01", Map.of("double", Cards.paying(12345.015625)));
    visit(admin, "admin", "loads");
    browser.type("#stored-id", "double", Keys.ENTER);
    browser.shows("#stored", "12345.015625");
    String printed = cluster.run("record", "--bank", "bank-01", "--id", "double").ok().out();
    assertTrue(printed.contains(" 12345.015625"), printed);

    String run = cluster.run("run", "--top", 104, "--json").ok().json().path("run").asString();
    browser.driver.get(admin.origin() + "/#list/" + run + "?id=double");
    browser.shows("#record td", "12345.015625");
  }

  @Test
  void aFloat32IsShownWithTheDigitsThatItWasGiven() {
    Cards.load(cluster, "bank-01", Map.of("single", Cards.paying(4363.26f)));
    visit(admin, "admin", "loads");
    browser.type("#stored-id", "single", Keys.ENTER);
    browser.shows("#stored", "amount 4363.26\n");
    String printed = cluster.run("record", "--bank", "bank-01", "--id", "single").ok().out();
    assertTrue(printed.contains(" 4363.26\n"), printed);
    // Programs get the value that distances are computed from.
    assertEquals(
        4363.259765625, admin.get("/v1/record?id=single").ok().at("/features/amount").asDouble());

    String run = cluster.run("run", "--top", 104, "--json").ok().json().path("run").asString();
    browser.driver.get(admin.origin() + "/#list/" + run + "?id=single");
    browser.shows("#record td", "4363.26");
    String export = admin.get("/v1/results/" + run + "/export?format=json").ok().toString();
    assertTrue(export.contains("\"text\":\"4363.26\""));
  }
}
