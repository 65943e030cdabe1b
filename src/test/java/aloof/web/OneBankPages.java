package aloof.web;

import static aloof.web.Browser.alt;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A bank of three gateways with one list, and a browser. Each subclass gets its own. */
@Tag("long")
abstract class OneBankPages {
  static final String OPEN = "#record header h2";
  static final String STATUS = "*/v1/status";
  static final String CHANGES = "*replaces=*";

  @TempDir static Path folder;
  static TestCluster cluster;
  static Browser browser;
  static Http admin;
  static Http ana;
  static String otherGateway;

  /** The first list. Each test judges other records. */
  static List<String> ids;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 1, 3, "--schema", Cards.schemaFile(folder));
    browser = new Browser(folder);
    var cards = Cards.ordinary(1, 1000);
    cards.put("quarter", Cards.paying(1048576.25));
    cards.put("narrow", Cards.paying(0.1f));
    Cards.load(cluster, "bank-01", cards);
    var list = cluster.run("run", "--top", 104, "--json").ok().json().path("outliers");
    ids = list.valueStream().map(row -> row.path("id").asString()).toList();
    admin = Http.admin(cluster, "bank-01");
    admin.joinAnyRun();
    ana = admin.issue("Ana", "analyst");
    otherGateway = cluster.folder().apis("bank-01").get(1);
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
    // A tab that a handover opened has another size.
    browser.resize(1440, 1000);
  }

  static void visit(Http person, String name, String place) {
    browser.signIn(person, name);
    browser.driver.get(person.origin() + "/#" + place);
  }

  static void open(Http person, String name, int record) {
    visit(person, name, "list/1");
    browser.click("#rows a", ids.get(record));
    browser.shows(OPEN, ids.get(record));
  }

  static void open(int record) {
    open(ana, "Ana", record);
  }

  static void judgeFraud(String note) {
    browser.press(note, alt("f"));
    browser.shows("#saved", "Fraud");
  }

  static void removeVerdict() {
    browser.click("#remove-verdict");
    browser.shows("#saved", "Removed");
  }

  static JsonNode history(int record) {
    return ana.get("/v1/verdicts/record" + Http.id(ids.get(record))).ok();
  }

  static void becomes(int record, String kind, String note) {
    Eventually.holds(
        kind + " on record " + record,
        () -> {
          JsonNode verdict = history(record).path("verdict");
          return verdict.path("verdict").asString("").equals(kind)
              && verdict.path("note").asString("").equals(note);
        });
  }

  /** The page thinks its gateway lost, and so sends nothing again by itself. */
  static void loseTouch() {
    Eventually.holds(
        "the page knows the others",
        () ->
            String.valueOf(browser.driver.executeScript("return sessionStorage['aloof.gateways']"))
                .contains(otherGateway));
    browser.block(STATUS);
    browser.shows("#trouble");
  }

  /** The page begins anew: in this tab, or at another gateway. */
  static void interrupt(boolean failover) {
    if (failover) {
      loseTouch();
      browser.continueAt(otherGateway);
    } else {
      browser.reload();
    }
  }

  static void revoke(Http person) {
    String id = person.get("/v1/me").ok().at("/account/id").asString();
    admin.send("DELETE", "/v1/tokens/" + id, "").ok();
    browser.shows("#sign-in", "revoked");
  }

  static JsonNode loads() {
    return admin.get("/v1/loads").ok().path("loads");
  }

  static long load(String id) {
    Cards.load(cluster, "bank-01", Map.of(id, Cards.paying(20)));
    return loads().at("/0/position").asLong();
  }
}
