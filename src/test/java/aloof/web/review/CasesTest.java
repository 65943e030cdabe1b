package aloof.web.review;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.parquet.ParquetTable;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Table;
import aloof.model.RecordId;
import aloof.storage.load.BankClient;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.KnownBug;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import aloof.web.Browser;
import aloof.web.Http;
import com.google.common.collect.ObjectArrays;
import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** A bank whose ids are card numbers, and one of whose merchants has a ring of odd payments. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CasesTest {
  private static final String HEADER = "id,time,amount,hour,card,merchant,version\n";
  private static final String RING = "=<b>Secret</b> & Co";
  private static final String CASE = "attribute=merchant&value=" + URLEncoder.encode(RING, UTF_8);
  private static final String LIST = "/v1/results/1";
  private static final int RING_ROWS = 12;

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Http ana;
  private static String withOwnList;

  /** With a right check digit. */
  private static String id(int row) {
    String digits = Long.toString(411_111_111_100_000L + row);
    int sum =
        IntStream.range(0, digits.length())
            .map(at -> (digits.charAt(at) - '0') * (2 - at % 2))
            .map(value -> value / 10 + value % 10)
            .sum();
    return digits + (10 - sum % 10) % 10;
  }

  private static String row(int row, int hour, String merchant, int version) {
    return "%s,2027-01-05T10:00:00Z,%d,%d,Secret card %d.,%s,%d\n"
        .formatted(id(row), row % 23, hour, row, merchant, version);
  }

  private static Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "rows", ".csv"), HEADER + text);
  }

  private static Path payments(int first) throws IOException {
    return file(
        IntStream.range(first, first + 600)
            .mapToObj(
                row ->
                    row < RING_ROWS
                        ? row(row, 500 - row, RING, 1)
                        : row(row, row % 24, "Secret " + row % 90, 1))
            .collect(Collectors.joining()));
  }

  private static Result home(Object... words) {
    return cluster.run(
        ObjectArrays.concat(words, new Object[] {"--bank", "bank-01"}, Object.class));
  }

  private static JsonNode change(String rows) throws IOException {
    return home(
            "ingest", file(rows), "--time-column", "time", "--version-column", "version", "--json")
        .ok()
        .json();
  }

  private static String merchant(int row) {
    return ana.get("/v1/record" + Http.id(id(row))).ok().at("/attributes/merchant").asString();
  }

  private static JsonNode ring() {
    return ana.get(LIST + "/cases?by=merchant").ok().at("/cases/0");
  }

  private static boolean anyFileHolds(Path folder, String text) {
    return Aloof.start(new ProcessBuilder("grep", "-rqsF", text, folder.toString())).join().exit()
        == 0;
  }

  @BeforeAll
  static void start() throws IOException {
    Path payments = payments(0);
    Path schema =
        Files.writeString(
            dir.resolve("schema.json"),
            "{\"features\": [\"amount\", \"hour\"], \"attributes\": [\"card\", \"merchant\"]}");
    cluster = TestCluster.start(dir, 2, 1, "--schema", schema, "--record-traffic");
    assertTrue(home("ingest", payments).exits(2).err().contains("card numbers"));
    home("pseudonyms", "--on").ok();
    home("ingest", payments, "--time-column", "time").ok();
    Http.admin(cluster, "bank-02")
        .send("POST", "/v1/loads?acceptCardIds=true", Files.readString(payments(1000)))
        .ok();
    cluster.run("run", "--top", 40).ok();
    ana = Http.admin(cluster, "bank-01");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  @Order(1)
  void atHomeARecordHasItsOwnIdAndItsAttributes() {
    JsonNode first = ana.get(LIST + "/review?" + CASE).ok().at("/rows/0");
    assertEquals(id(0), first.path("id").asString());
    assertEquals("Secret card 0.", first.at("/attributes/card").asString());
    assertEquals(id(0), ana.get(LIST).ok().at("/outliers/0/id").asString());
    assertEquals(
        first.path("attributes"),
        home("record", "--id", id(0), "--json").ok().json().path("attributes"));
    assertEquals(
        id(0),
        home("pseudonyms", "--reveal=" + first.path("pseudonym").asString()).ok().out().strip());
    assertTrue(ana.get("/v1/disclosures/runs/1?format=plain-csv").is(200).text().contains(id(0)));
    assertEquals(
        id(0), home("backtest", "--top", 1, "--json").ok().json().at("/outliers/0/id").asString());

    List<String> sheet = ana.get(LIST + "/export?" + CASE).is(200).text().lines().toList();
    assertEquals(1 + RING_ROWS, sheet.size());
    assertTrue(sheet.getFirst().endsWith(",time,card,merchant,amount,hour"), sheet.getFirst());
    assertTrue(
        sheet.get(1).endsWith(",2027-01-05T10:00:00Z,Secret card 0.,'" + RING + ",0.0,500.0"),
        sheet.get(1));
    assertFalse(ana.get("/v1/access-log").is(200).text().contains("Secret"));
    assertFalse(
        ana.issue("feed", "loader")
            .get("/v1/record" + Http.id(id(0)))
            .is(200)
            .text()
            .contains("Secret"));
    ana.get(LIST + "/cases?by=shop").is(400);
  }

  @Test
  @Order(1)
  void neitherAnAttributeNorAnOwnIdLeaves() {
    String pseudonym = ana.get(LIST + "/review").ok().at("/rows/0/pseudonym").asString();
    JsonNode abroad =
        Http.admin(cluster, "bank-02").get(LIST + "/export?bank=bank-01&format=json").ok();
    assertEquals(pseudonym, abroad.at("/rows/0/id").asString());
    assertFalse(abroad.toString().contains("Secret") || abroad.toString().contains(id(0)));

    String traffic =
        Aloof.run("traffic", cluster.dir().resolve("traffic/bank-01-node-01.log")).ok().out();
    UnaryOperator<String> printed =
        id -> TextFormat.escapeBytes(RecordId.of(Long.parseLong(id)).bytes());
    assertTrue(traffic.contains(printed.apply(pseudonym)));
    assertFalse(traffic.contains("Secret"));
    assertTrue(IntStream.range(0, 600).noneMatch(row -> traffic.contains(printed.apply(id(row)))));
    assertTrue(anyFileHolds(cluster.dataDir("bank-01-node-01"), RING));
    for (String other : List.of("bank-02-node-01", "coordinator-1", "coordinator-2")) {
      assertFalse(anyFileHolds(cluster.dataDir(other), RING));
    }
    assertTrue(
        cluster
            .run("pseudonyms", "--on", "--bank", "bank-02")
            .exits(2)
            .err()
            .contains("first load"));
  }

  @Test
  @Order(1)
  void noSpellingOfAFilterPutsItsValueIntoTheAccessLog() {
    ana.get(LIST + "/export?attribute=card&v%61lue=Secret").is(200);
    assertFalse(ana.get("/v1/access-log?action=export").ok().toString().contains("Secret"));
  }

  @Test
  @Order(2)
  void scoresInBulkAreThoseOfTheListUnderOwnIds() throws IOException {
    Path ids =
        file(
            IntStream.range(0, RING_ROWS)
                .mapToObj(row -> row(row, 0, "", 1))
                .collect(Collectors.joining()));
    Path out = dir.resolve("scores.parquet");
    assertTrue(
        home("scores", "--ids", file(row(5000, 0, "", 1)), "--out", out)
            .exits(2)
            .err()
            .contains(id(5000)));
    assertTrue(
        home("scores", "--ids", payments(0), "--out", out).exits(2).err().contains("scores"));
    assertFalse(Files.exists(out));
    home("scores", "--ids", ids, "--out", out, "--snapshot", 1).ok();
    JsonNode listed = ana.get(LIST).ok().path("outliers");
    try (Table table = new ParquetTable(out)) {
      RowBlock block = table.read(new TreeSet<>(List.of(0, 1))).toList().getFirst();
      assertEquals(RING_ROWS, block.rows());
      for (int row = 0; row < RING_ROWS; row++) {
        assertEquals(listed.get(row).path("id").asString(), block.cells(0).get(row).toString());
        assertEquals(listed.get(row).path("score").asDouble(), block.cells(1).get(row));
      }
    }
  }

  @Test
  @Order(2)
  void aCaseGetsOneVerdictOrNone() {
    JsonNode seen = ring();
    assertEquals(RING_ROWS, seen.path("records").asInt());
    ana.issue("Ben", "analyst")
        .send("PUT", "/v1/verdicts" + Http.id(id(7)), Map.of("verdict", "benign"))
        .ok();
    var fraud = Map.of("verdict", "fraud");
    ana.send("PUT", LIST + "/cases?" + CASE, fraud).is(428);
    ana.send("PUT", LIST + "/cases?" + CASE, fraud, seen.path("etag").asString()).is(412);
    assertEquals("{\"benign\":1}", ring().path("verdicts").toString());

    String etag = ring().path("etag").asString();
    JsonNode judged = ana.send("PUT", LIST + "/cases?" + CASE, fraud, etag).ok();
    assertEquals("{\"fraud\":12}", judged.path("verdicts").toString());
    assertEquals(judged, ana.send("PUT", LIST + "/cases?" + CASE, fraud, etag).ok());
    ana.change("PUT", "/v1/verdicts" + Http.id(id(3)), Map.of("verdict", "benign")).ok();
    ana.send("PUT", LIST + "/cases?" + CASE, fraud, etag).is(412);
  }

  @Test
  @Order(3)
  @Tag("long")
  void anAnalystJudgesACaseInHerBrowser() throws IOException {
    try (var browser = new Browser(dir)) {
      browser.signIn(ana, "admin");
      browser.click("#rows a", id(0));
      browser.shows("#attributes", RING, "Secret card 0.", "Id at other banks");
      browser.screenshot("attributes");
      browser.checkSound();
      browser.choose("#group-by", "merchant");
      browser.shows("[aria-label=Cases] tbody tr", RING, "12");
      browser.screenshot("cases");
      browser.checkSound();
      browser.click("[aria-label=Cases] a", RING);
      browser.shows("#case", "12 listed records");
      browser.type("#case-note", "A test terminal");
      browser.click("#case-bad-data");
      browser.confirm();
      browser.lists("#rows td.verdicts .chip", Collections.nCopies(RING_ROWS, "Bad data"));
      browser.screenshot("case");
      browser.checkSound();
      browser.click("#export-csv");
      assertEquals(
          RING_ROWS,
          browser
              .downloaded("aloof-run-1-case.csv")
              .lines()
              .filter(line -> line.contains("A test terminal"))
              .count());
      browser.click("#leave-case");
      browser.choose("#group-by", "card");
      browser.type("#find-case", "Secret card 5.", Keys.ENTER);
      browser.lists("#rows td.ids", List.of(id(5)));
    }
  }

  @Test
  @Order(4)
  void attributesFollowChangesUndosCompactionErasureAndBackups() throws IOException {
    change(row(100, 4, "Moved", 2));
    assertEquals(0, change(row(100, 4, "Moved", 2)).path("rows").asInt());
    JsonNode corrected = change(row(100, 4, "Corrected", 2));
    assertEquals("Corrected", merchant(100));
    home("undo", "--key", corrected.path("key").asString()).ok();
    assertEquals("Moved", merchant(100));

    home("delete", file(row(200, 0, "", 1))).ok();
    long newest = Long.parseLong(cluster.run("snapshot").ok().out().strip());
    LongStream.range(1, newest).forEach(old -> cluster.run("retire", "--snapshot", old).ok());
    BankClient bank = cluster.folder().client("bank-01");
    bank.endUndo();
    Eventually.holds(
        "the erasure",
        () -> {
          bank.compact();
          return !anyFileHolds(cluster.dataDir("bank-01-node-01"), "Secret card 200.");
        });
    assertEquals(List.of(RING, "Moved"), List.of(merchant(0), merchant(100)));

    home("backup", "--to", dir.resolve("backup")).ok();
    Result drilled = Aloof.run("drill", dir.resolve("drill"), "--from", dir.resolve("backup"));
    try (var drill = new TestCluster(dir.resolve("drill"))) {
      drilled.ok();
      JsonNode restored =
          drill.run("record", "--bank", "bank-01", "--id", id(0), "--json").ok().json();
      assertEquals(RING, restored.at("/attributes/merchant").asString());
    }
  }

  @Test
  @Order(5)
  void aChangeOfAttributesNeedsNoReload() throws IOException {
    Path schema =
        Files.writeString(
            dir.resolve("next.json"),
            "{\"features\": [\"amount\", \"hour\"], \"attributes\": [\"version\", \"merchant\"]}");
    assertEquals(
        "in_force",
        cluster
            .run("schema", "--set", schema, "--json")
            .ok()
            .json()
            .at("/versions/1/status")
            .asString());
    Eventually.holds(
        "the bank to follow",
        () -> cluster.folder().client("bank-01").schema().attributes().contains("version"));
    change(row(101, 5, "New", 3));
    assertEquals(
        "{\"version\":\"3\",\"merchant\":\"New\"}",
        ana.get("/v1/record" + Http.id(id(101))).ok().path("attributes").toString());
    assertEquals(RING, merchant(0));
  }

  @Test
  @Order(6)
  void aListSaysWhenOneBanksShareHasJumped() throws IOException {
    assertFalse(cluster.run("run", "--top", 40, "--json").ok().json().has("surgedBanks"));
    Path minutes =
        file(
            IntStream.range(2000, 2040)
                .mapToObj(row -> row(row, 60 * row, "", 1))
                .collect(Collectors.joining()));
    cluster.run("ingest", "--bank", "bank-02", minutes, "--accept-card-ids").ok();
    assertTrue(cluster.run("run", "--top", 40).ok().out().contains("share of bank-02 has jumped"));
    assertEquals(
        "[\"bank-02\"]",
        cluster.run("results", "--json").ok().json().path("surgedBanks").toString());
  }

  @Test
  @Order(6)
  void casesCoverTheBanksOwnList() {
    JsonNode run = cluster.run("run", "--top", 1, "--per-bank", 30, "--json").ok().json();
    withOwnList = "/v1/results/" + run.path("run").asString();
    JsonNode cases = ana.get(withOwnList + "/cases?by=merchant").ok();
    assertEquals(
        30 - cases.path("withoutValue").asInt(),
        cases.findValues("records").stream().mapToInt(JsonNode::asInt).sum());
    assertFalse(cases.has("lacks"));
  }

  @Test
  @Order(6)
  void anExportWaitsForValuesAlsoWithoutAttributes(@TempDir Path folder) throws IOException {
    try (TestCluster plain = TestCluster.start(folder, 1, 1, "--features", 1)) {
      Http admin = Http.admin(plain, "bank-01");
      admin.send("POST", "/v1/loads", "id,f0\n1,1\n2,2\n3,9\n").ok();
      plain.run("run", "--top", 1, "--neighbors", 1).ok();
      plain.kill("bank-01-node-01");
      Files.move(plain.dataDir("bank-01-node-01").resolve("pieces"), folder.resolve("away"));
      plain.local().start("bank-01-node-01");
      Eventually.holds("the list", () -> servesTheList(admin));
      admin.get(LIST + "/export").is(503);
    }
  }

  @Test
  @Order(6)
  void aFilteredExportHasTheValuesOfALongListsLastRecord(@TempDir Path folder) {
    try (TestCluster plain = TestCluster.start(folder, 1, 1, "--features", 1)) {
      Http admin = Http.admin(plain, "bank-01");
      // The gaps grow with the id, so the low ids come last.
      var rows = new StringBuilder("id,f0\n");
      IntStream.range(0, 2010).forEach(id -> rows.append(id + "," + id * id + "\n"));
      admin.send("POST", "/v1/loads", rows.toString()).ok();
      plain.run("policy", "--bank", "bank-01", "--agree", "top=1,neighbors=1,per-bank=2010").ok();
      plain.run("run", "--top", 1, "--neighbors", 1, "--per-bank", 2010).ok();
      admin.send("PUT", "/v1/verdicts?id=2", Map.of("verdict", "fraud")).ok();
      JsonNode row = admin.get(LIST + "/export?format=json&verdict=fraud").ok().at("/rows/0");
      assertTrue(row.path("bankRank").asInt() > Explanations.PER_LIST);
      assertEquals(4, row.path("values").path("f0").asInt());
    }
  }

  private static boolean servesTheList(Http http) {
    try {
      return http.get(LIST).status() == 200;
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  @Test
  @Order(7)
  void anEmptiedBankDoesNotGoOnWithItsOwnIds() throws IOException {
    cluster.wipe("bank-01-node-01");
    cluster.up();
    Eventually.holds("the bank to be behind", () -> cluster.run("status").out().contains("BEHIND"));
    Http admin = Http.admin(cluster, "bank-01");
    // Under this revision it saves nothing, also before the gateway knows.
    String verdict = "/v1/verdicts" + Http.id(id(0)) + "&replaces=7";
    Eventually.holds(
        "verdicts to wait for a restore",
        () -> admin.send("PUT", verdict, Map.of("verdict", "benign")).text().contains("restored"));
    Path one = file(row(1, 1, "", 1));
    assertTrue(home("ingest", one).exits(2).err().contains("lost the key"));
    Eventually.holds("the history", () -> admin.get(LIST).status() == 200);
    assertTrue(admin.get(LIST + "/export").is(200).text().contains("not its own"));
    assertTrue(admin.get(LIST).ok().path("lacks").asString().contains("not its own"));
  }

  @Test
  @Order(8)
  @KnownBug("emptied-bank-shows-pseudonyms-as-ids")
  void norDoesItGivePseudonymsInTheirPlace() {
    JsonNode abroad = cluster.run("results", "--run", 1, "--json").ok().json().path("outliers");
    assertNotEquals(abroad, Http.admin(cluster, "bank-01").get(LIST).json().path("outliers"));
  }

  @Test
  @Order(9)
  void aNewKeyDoesNotBringThemBack() throws IOException {
    home("pseudonyms", "--on").ok();
    home("ingest", file(row(1, 1, "", 1))).ok();
    Http admin = Http.admin(cluster, "bank-01");
    assertTrue(admin.get(LIST + "/export").is(200).text().contains("not its own"));
    assertTrue(admin.get(LIST).ok().path("lacks").asString().contains("not its own"));
  }

  @Test
  @Order(10)
  void aListWhoseSnapshotIsLostCanStillBeExported() {
    Http admin = Http.admin(cluster, "bank-01");
    assertFalse(admin.get(LIST + "/export?format=json").ok().path("rows").isEmpty());
    admin.get(LIST + "/cases?by=merchant").is(409);
    assertTrue(admin.get(withOwnList + "/review").ok().path("lacks").asString("").contains("lost"));
    assertTrue(admin.get(withOwnList + "/export").is(200).text().contains("lost its own list"));
  }

  @Test
  @Order(11)
  void aNewKeyLeavesTheIdsOfEarlierListsAlone() {
    cluster.wipe("bank-02-node-01");
    cluster.up();
    Eventually.holds(
        "a look before the key",
        () -> Http.admin(cluster, "bank-02").get(LIST + "/review").status() == 200);
    cluster.run("pseudonyms", "--bank", "bank-02", "--on").ok();

    JsonNode listed = cluster.run("results", "--run", 1, "--json").ok().json().path("outliers");
    for (String bank : List.of("bank-01", "bank-02")) {
      List<String> own =
          listed
              .valueStream()
              .filter(row -> row.path("bank").asString().equals(bank))
              .map(row -> row.path("id").asString())
              .toList();
      Http admin = Http.admin(cluster, bank);
      Eventually.holds("the history", () -> admin.get(LIST).status() == 200);
      assertEquals(listed, admin.get(LIST).ok().path("outliers"));
      assertEquals(
          own,
          admin
              .get(LIST + "/review?bank=" + bank)
              .ok()
              .path("rows")
              .valueStream()
              .map(row -> row.path("id").asString())
              .toList());
      String log = cluster.run("disclosures", "--bank", bank, "--run", 1, "--json").ok().out();
      assertTrue(own.stream().allMatch(log::contains), log);
    }
  }
}
