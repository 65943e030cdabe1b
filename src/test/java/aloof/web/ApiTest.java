package aloof.web;

import static aloof.web.Cards.AWKWARD;
import static aloof.web.Cards.FORMULA;
import static aloof.web.Cards.LONG;
import static aloof.web.Cards.MARKUP;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import aloof.web.Described.Operation;
import aloof.web.http.HttpLimits;
import aloof.web.http.Json;
import aloof.web.review.OutcomeApi.VerdictCounts;
import aloof.web.state.Tokens;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The API on real processes, after two nights. The tests that cause faults come last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ApiTest {
  private static final int TOP = 20;
  private static final int NEIGHBORS = 5;
  private static final String ALL = "analyst loader operator auditor";

  /** Who may do what, written apart from the routes so that a slip there shows here. */
  private static final Map<String, String> ALLOWED =
      Map.ofEntries(
          Map.entry("GET /v1/me", ALL),
          Map.entry("GET /v1/status", ALL),
          Map.entry("GET /v1/schema", ALL),
          Map.entry("GET /v1/runs", ALL),
          Map.entry("GET /v1/runs/{run}", ALL),
          Map.entry("GET /v1/runs/{run}/group", ALL),
          Map.entry("GET /v1/runs/{run}/timeline", ALL),
          Map.entry("GET /v1/runs/{run}/timeline/machines", ALL),
          Map.entry("GET /v1/snapshots", ALL),
          Map.entry("POST /v1/snapshots", "loader operator"),
          Map.entry("POST /v1/runs", "operator"),
          Map.entry("POST /v1/runs/{run}/cancel", "operator"),
          Map.entry("GET /v1/results/latest", "analyst"),
          Map.entry("GET /v1/results/{run}", "analyst"),
          Map.entry("GET /v1/results/{run}/own", "analyst"),
          Map.entry("GET /v1/results/{run}/review", "analyst"),
          Map.entry("GET /v1/results/{run}/export", "analyst"),
          Map.entry("GET /v1/results/{run}/record", "analyst"),
          Map.entry("POST /v1/scores", "analyst"),
          Map.entry("POST /v1/scores/batch", "analyst"),
          Map.entry("GET /v1/results/{run}/cases", "analyst"),
          Map.entry("PUT /v1/results/{run}/cases", "analyst"),
          Map.entry("GET /v1/verdicts", "analyst"),
          Map.entry("GET /v1/verdicts/record", "analyst"),
          Map.entry("GET /v1/results/{run}/next", "analyst"),
          Map.entry("GET /v1/results/{run}/outcomes", "analyst"),
          Map.entry("GET /v1/listing", "analyst"),
          Map.entry("GET /v1/find", "analyst"),
          Map.entry("GET /v1/find/export", "analyst"),
          Map.entry("GET /v1/neighbors", "analyst"),
          Map.entry("GET /v1/neighbors/export", "analyst"),
          Map.entry("PUT /v1/presence", "analyst"),
          Map.entry("POST /v1/logout", ALL),
          Map.entry("GET /v1/sessions", "operator auditor"),
          Map.entry("DELETE /v1/sessions/{session}", "operator"),
          Map.entry("GET /v1/access-log", "auditor"),
          Map.entry("GET /v1/access-log/export", "auditor"),
          Map.entry("PUT /v1/verdicts", "analyst"),
          Map.entry("DELETE /v1/verdicts", "analyst"),
          Map.entry("GET /v1/loads", "loader operator"),
          Map.entry("POST /v1/loads", "loader"),
          Map.entry("GET /v1/feed", "loader operator"),
          Map.entry("PUT /v1/feed", "loader"),
          Map.entry("POST /v1/undo", "loader"),
          Map.entry("GET /v1/counts", "loader operator"),
          Map.entry("GET /v1/record", "loader"),
          Map.entry("POST /v1/deletions", "loader"),
          Map.entry("GET /v1/disclosures", "auditor"),
          Map.entry("GET /v1/disclosures/record", "auditor"),
          Map.entry("GET /v1/disclosures/runs/{run}", "auditor"),
          Map.entry("GET /v1/disclosures/report", "auditor"),
          Map.entry("GET /v1/cap", "auditor operator"),
          Map.entry("GET /v1/policy", "auditor operator"),
          Map.entry("PATCH /v1/policy", "auditor"),
          Map.entry("GET /v1/policy/changes", "auditor operator"),
          Map.entry("PUT /v1/cap", "auditor"),
          Map.entry("DELETE /v1/cap", "auditor"),
          Map.entry("GET /v1/tokens", "operator auditor"),
          Map.entry("POST /v1/tokens", "operator auditor"),
          Map.entry("DELETE /v1/tokens/{token}", "operator auditor"));

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Http admin;
  private static Http neighbor;
  private static Map<String, double[]> own;
  private static String firstRun;
  private static String secondRun;

  @BeforeAll
  static void twoNights() throws IOException {
    cluster = TestCluster.start(folder, 2, 3, "--schema", Cards.schemaFile(folder));
    admin = Http.admin(cluster, "bank-01");
    neighbor = Http.admin(cluster, "bank-02");
    List.of(admin, neighbor).forEach(Http::joinAnyRun);
    own = Cards.ordinary(1, 2000);
    own.put(MARKUP, Cards.paying(900_000));
    own.put(FORMULA, Cards.paying(500_000));
    own.put(LONG, Cards.paying(300_000));
    own.put("gone", Cards.paying(200_000));
    Map<String, double[]> foreign = Cards.ordinary(2, 2000);
    foreign.put(LONG, Cards.paying(100_000));
    admin.send("POST", "/v1/loads?key=first&idPattern=.*", Cards.csv(own)).ok();
    Cards.load(cluster, "bank-02", foreign);
    // The schedule makes the question a standing one. Its time doesn't come during the test.
    String later =
        LocalTime.now(ZoneOffset.UTC).plusHours(12).truncatedTo(ChronoUnit.MINUTES).toString();
    cluster
        .run("schedule", "--at", later, "--zone", "UTC", "--top", TOP, "--neighbors", NEIGHBORS)
        .ok();
    firstRun = run("committed");
    own.remove("gone");
    own.put(AWKWARD, Cards.paying(700_000));
    admin.change("POST", "/v1/deletions", "id\ngone\n").ok();
    Cards.load(cluster, "bank-01", Map.of(AWKWARD, own.get(AWKWARD)));
    secondRun = run("committed");
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
    }
  }

  private static String start() {
    var question = Map.of("top", TOP, "neighbors", NEIGHBORS);
    return admin.send("POST", "/v1/runs", question).is(202).json().path("run").asString();
  }

  private static String run(String expected) {
    String run = start();
    assertEquals(expected, ended(admin, run).path("status").asString());
    assertEquals(expected, ended(neighbor, run).path("status").asString());
    return run;
  }

  private static JsonNode ended(Http http, String run) {
    Eventually.holds("the run's end", () -> http.get("/v1/runs/" + run).json().has("endedAt"));
    return http.get("/v1/runs/" + run).ok();
  }

  private static JsonNode review(String query) {
    String path = "/v1/results/" + secondRun + "/review" + query;
    Eventually.holds(
        "explanations", () -> admin.get(path).ok().path("explanations").asString().equals("ready"));
    return admin.get(path).ok();
  }

  private static List<String> values(JsonNode rows, String field) {
    return rows.valueStream().map(row -> row.path(field).asString()).toList();
  }

  private static List<Operation> guarded() {
    return admin.described().operations().stream()
        .filter(operation -> !operation.path().equals("/v1/login"))
        .toList();
  }

  /** Asks with a parameter that no operation takes, so that an admitted request changes nothing. */
  private static int probe(Http http, Operation operation) {
    String path = operation.path().replaceAll("\\{\\w+}", "1") + "?unknown=1";
    return http.send(operation.method(), path, "").status();
  }

  @Test
  @Order(1)
  void everyMemberOfEveryBankGivesTheCommandLinesResult() {
    JsonNode expected = cluster.run("results", "--json").ok().json();
    assertEquals(TOP, expected.path("outliers").size());
    for (Http bank : List.of(admin, neighbor)) {
      for (String origin : cluster.folder().apis(bank.get("/v1/me").ok().path("bank").asString())) {
        assertEquals(expected, bank.at(origin).get("/v1/results/latest").ok());
      }
    }
    assertEquals(expected, admin.get("/v1/results/" + secondRun).ok());
    admin.get("/v1/results/999").is(404);
  }

  @Test
  @Order(1)
  void aRecordsNearestAreGivenAndExported() {
    String own =
        admin.get("/v1/results/latest/review?bank=bank-01").ok().at("/rows/0/id").asString();
    assertEquals(50, admin.get("/v1/neighbors" + Http.id(own)).ok().path("neighbors").size());
    assertEquals(
        4,
        admin
            .get("/v1/neighbors/export" + Http.id(own) + "&count=3")
            .is(200)
            .text()
            .lines()
            .count());
  }

  @Test
  @Order(1)
  void strangersAndOtherBanksTokensGet401BeforeAnythingElse() {
    for (String token : List.of("", "nonsense", Tokens.generate(), neighbor.token())) {
      Http stranger = admin.as(token);
      guarded().forEach(each -> assertEquals(401, probe(stranger, each), each::toString));
      assertEquals("Bearer", stranger.get("/v1/no/such/path").is(401).header("WWW-Authenticate"));
      stranger.get("/v1/").is(401);
      stranger.send("PATCH", "/v1/runs", "").is(401);
      stranger.send("POST", "/v1/runs", "{" + "x".repeat(20_000)).is(401);
      stranger.send("POST", "/v1/login", Map.of("token", token)).is(401);
    }
    admin.get("/v1/no/such/path").is(404);
    assertEquals("GET, POST", admin.send("PATCH", "/v1/runs", "").is(405).header("Allow"));
  }

  @Test
  @Order(1)
  void eachRoleIsRefusedWhatItMayNotDo() {
    assertEquals(ALLOWED.keySet(), Set.copyOf(guarded().stream().map(String::valueOf).toList()));
    for (String role : List.of("analyst", "loader", "operator", "auditor")) {
      Http holder = admin.issue("the " + role, role);
      for (Operation operation : guarded()) {
        boolean allowed = ALLOWED.get(operation.toString()).contains(role);
        assertEquals(allowed ? 400 : 403, probe(holder, operation), role + " " + operation);
        assertEquals(allowed, operation.json().path("security").toString().contains(role));
      }
    }
  }

  @Test
  @Order(1)
  void aCompleteFeedIsKnownAtEveryGateway() {
    assertFalse(admin.get("/v1/feed").ok().has("complete"));
    admin.send("PUT", "/v1/feed", Map.of("complete", "2026-02-30")).is(400);
    admin.send("PUT", "/v1/feed", Map.of("complete", "2026-02-03")).ok();
    for (String origin : cluster.folder().apis("bank-01")) {
      assertEquals("2026-02-03", admin.at(origin).get("/v1/feed").ok().path("complete").asString());
    }
  }

  @Test
  @Order(1)
  void aBanksCertificateIsUselessAtAnotherBank() throws Exception {
    assertTrue(Sockets.admitted(cluster, "bank-02", "bank-02"));
    assertFalse(Sockets.admitted(cluster, "bank-01", "bank-02"));
    HttpClient certified =
        HttpClient.newBuilder().sslContext(Sockets.certificateOf(cluster, "bank-01")).build();
    var holder = new Http(certified, neighbor.origin(), "", admin.described());
    holder.get("/v1/results/latest").is(401);
    holder.as(admin.token()).get("/v1/results/latest").is(401);
  }

  @Test
  @Order(1)
  void aTokenWorksOnEveryMemberAtOnceUntilItIsRevokedAndIsNeverStored() throws IOException {
    String[] bank = {"--bank", "bank-01"};
    String token =
        cluster
            .run("token", "create", bank[0], bank[1], "--name", "Ana", "--role", "analyst,auditor")
            .ok()
            .out()
            .strip();
    List<Http> members =
        cluster.folder().apis("bank-01").stream().map(admin.as(token)::at).toList();
    members.forEach(member -> member.get("/v1/results/latest").ok());
    JsonNode account =
        admin.as("").send("POST", "/v1/login", Map.of("token", token)).ok().path("account");
    assertEquals("[\"analyst\",\"auditor\"]", account.path("roles").toString());
    String listed = admin.get("/v1/tokens").is(200).text();
    assertTrue(listed.contains("Ana") && !listed.contains(Tokens.hash(token)));
    try (Stream<Path> files = Files.walk(cluster.dataDir("bank-01-node-01"))) {
      List<String> stored = files.filter(Files::isRegularFile).map(ApiTest::read).toList();
      assertTrue(stored.stream().anyMatch(text -> text.contains(Tokens.hash(token))));
      assertTrue(stored.stream().noneMatch(text -> text.contains(token)));
    }
    cluster.run("token", "revoke", bank[0], bank[1], account.path("id").asString()).ok();
    members.getFirst().get("/v1/me").is(401);
    members.forEach(m -> Eventually.holds("a refusal", () -> m.get("/v1/me").status() == 401));
    assertTrue(cluster.run("token", "list", bank[0], bank[1]).ok().out().contains("revoked"));
    admin.send("DELETE", "/v1/tokens/" + account.path("id").asString(), "").ok();
    String last = neighbor.get("/v1/me").ok().at("/account/id").asString();
    assertTrue(neighbor.send("DELETE", "/v1/tokens/" + last, "").error(409).contains("last"));
  }

  private static String read(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (NoSuchFileException e) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  @Order(1)
  void theReviewMarksChangesAndExplainsOnlyOwnRecords() {
    JsonNode review = review("?change=all");
    assertEquals(firstRun, review.at("/previous/run").asString());
    assertEquals(List.of(AWKWARD), values(review("?change=new").path("rows"), "id"));
    assertEquals(List.of("gone"), values(review("?change=dropped").path("rows"), "id"));
    assertEquals(TOP - 1, review.at("/counts/still").asInt());
    for (JsonNode row : review("").path("rows")) {
      if (row.path("bank").asString().equals("bank-01")) {
        double expected = Cards.score(row.path("id").asString(), own, NEIGHBORS);
        assertEquals(expected, row.path("ownBankScore").asDouble());
        assertTrue(row.path("score").asDouble() <= expected);
      } else {
        assertEquals(
            Set.of("rank", "bank", "id", "score", "change", "previousRank"),
            Set.copyOf(row.propertyNames()));
      }
    }
    assertEquals(
        Set.of("bank-02"), Set.copyOf(values(review("?bank=bank-02").path("rows"), "bank")));
    assertEquals(List.of("4", "5"), values(review("?offset=3&limit=2").path("rows"), "rank"));

    String path = "/v1/results/" + secondRun + "/record";
    JsonNode record = admin.get(path + Http.id(AWKWARD)).ok();
    assertEquals(List.of("amount"), values(record.at("/row/drivers"), "name"));
    assertEquals(700_000, record.at("/features/0/value").asDouble());
    String plain = own.keySet().iterator().next();
    JsonNode unlisted = admin.get(path + Http.id(plain)).ok().path("row");
    assertEquals(Cards.score(plain, own, NEIGHBORS), unlisted.path("ownBankScore").asDouble());
    assertFalse(unlisted.has("rank") || unlisted.has("score"));
    neighbor.get(path + Http.id(AWKWARD)).is(404);
  }

  @Test
  @Order(1)
  void aVerdictStaysWithItsOwnBanksRecordAndNeverAltersTheList() {
    String before = admin.get("/v1/results/latest").text();
    var verdict = Map.of("verdict", "benign", "note", "=cmd|' /C calc'!A0\n<b>\"x\",</b>");
    admin.issue("Bo", "analyst").send("PUT", "/v1/verdicts" + Http.id(LONG), verdict).ok();
    JsonNode marked = review("?verdict=benign").path("rows");
    assertEquals(List.of("bank-01"), values(marked, "bank"));
    assertEquals("Bo", marked.at("/0/verdict/by").asString());
    assertEquals(1, review("").findValues("note").size(), "bank-02 has this id too");
    assertEquals(0, neighbor.get("/v1/verdicts").ok().path("total").asInt());
    assertEquals(before, admin.get("/v1/results/latest").text());
    admin.send("PUT", "/v1/verdicts" + Http.id(LONG) + "&bank=bank-02", verdict).is(400);

    String export = "/v1/results/" + secondRun + "/export?bank=bank-01";
    List<NamedCsvRecord> sheet = csv(admin.get(export).is(200).text().substring(1));
    assertEquals(
        List.of("'" + MARKUP, AWKWARD, "'" + FORMULA, "'" + LONG).stream().sorted().toList(),
        sheet.stream().limit(4).map(row -> row.getField("id")).sorted().toList());
    assertTrue(
        sheet.stream().anyMatch(row -> row.getField("note").equals("'" + verdict.get("note"))));
    List<String> ids = values(admin.get(export + "&format=json").ok().path("rows"), "id");
    assertTrue(ids.containsAll(List.of(MARKUP, AWKWARD, FORMULA, LONG)));
    assertEquals(
        ids,
        csv(admin.get(export + "&format=plain-csv").is(200).text()).stream()
            .map(row -> row.getField("id"))
            .toList());

    assertEquals(List.of(LONG), values(admin.get("/v1/verdicts").ok().path("verdicts"), "id"));
    admin.change("DELETE", "/v1/verdicts" + Http.id(LONG), "").ok();
    assertEquals(0, review("?verdict=benign").path("total").asInt());
  }

  @Test
  @Order(2)
  void ofColleaguesWhoJudgeADeletedRecordAtOnceOneWinsAndAllIsKept() {
    String path = "/v1/verdicts" + Http.id("gone");
    List<Http> colleagues =
        cluster.folder().apis("bank-01").stream()
            .map(origin -> admin.issue(origin, "analyst").at(origin))
            .toList();
    var verdict = Map.of("verdict", "fraud", "note", "case 7");
    List<Integer> answers =
        colleagues.parallelStream().map(each -> each.send("PUT", path, verdict).status()).toList();
    assertEquals(List.of(200, 409, 409), answers.stream().sorted().toList());
    String winner = colleagues.get(answers.indexOf(200)).origin();
    assertTrue(admin.send("DELETE", path, "").error(409).contains(winner));

    String outdated = admin.etagFor(path);
    admin.change("PUT", path, Map.of("verdict", "bad-data")).ok();
    assertEquals(
        List.of("gone"),
        values(admin.get("/v1/verdicts?verdict=bad-data").ok().path("verdicts"), "id"));
    admin.change("DELETE", path + "&keepNotes=true", "").ok();
    admin.send("DELETE", path + "&keepNotes=true", "", outdated).error(412);
    String history = "/v1/verdicts/record" + Http.id("gone");
    JsonNode kept = admin.get(history).ok();
    assertFalse(kept.has("verdict"));
    assertEquals(List.of("admin", "admin", winner), values(kept.path("history"), "by"));
    assertEquals("case 7", kept.at("/history/2/note").asString());
    admin.change("DELETE", path, "").ok();
    assertFalse(admin.get(history).text().contains("case 7"));
  }

  @Test
  @Order(1)
  void stepsAndOutcomesFollowTheVerdicts() {
    String path = "/v1/results/" + secondRun;
    List<String> ids = values(review("?bank=bank-01").path("rows"), "id");
    admin.change("PUT", "/v1/verdicts" + Http.id(AWKWARD), Map.of("verdict", "fraud")).ok();
    assertEquals(List.of(MARKUP, AWKWARD, FORMULA), ids.subList(0, 3));
    for (String from : List.of(MARKUP, AWKWARD)) {
      JsonNode step = admin.get(path + "/next" + Http.id(from) + "&verdict=none").ok();
      assertEquals(FORMULA + " 1", step.at("/row/id").asString() + " " + step.path("offset"));
    }
    assertEquals(
        AWKWARD,
        admin
            .get(path + "/next" + Http.id(FORMULA) + "&backward=true")
            .ok()
            .at("/row/id")
            .asString());
    assertFalse(admin.get(path + "/next" + Http.id(ids.getLast())).ok().has("row"));

    assertEquals(
        secondRun, admin.get("/v1/listing" + Http.id(AWKWARD)).ok().path("run").asString());
    assertFalse(admin.get("/v1/listing?id=unknown").ok().has("run"));

    JsonNode outcomes = admin.get(path + "/outcomes").ok();
    assertEquals(List.of(secondRun, firstRun), values(outcomes.path("nights"), "run"));
    assertEquals(
        Json.MAPPER.valueToTree(new VerdictCounts(1, 1, 0, 0)), outcomes.at("/nights/0/arrived"));
    assertEquals(
        Json.MAPPER.valueToTree(new VerdictCounts(ids.size(), 1, 0, 0)),
        outcomes.at("/nights/0/listed"));
    assertEquals(0, outcomes.at("/nights/1/listed/fraud").asInt());
    // Ranks 1 and 2: FORMULA was second on the first night.
    assertEquals(
        Json.MAPPER.valueToTree(new VerdictCounts(3, 1, 0, 0)), outcomes.at("/ranks/0/counts"));
    assertEquals(
        TOP, admin.get("/v1/results/" + firstRun + "/review").ok().at("/counts/new").asInt());
    admin.change("DELETE", "/v1/verdicts" + Http.id(AWKWARD), "").ok();
  }

  @Test
  @Order(1)
  void gatewaysKnowEachOtherAndWhoHasARecordOpen() {
    List<String> origins = cluster.folder().apis("bank-01");
    Eventually.holds(
        "the others",
        () ->
            admin
                .get("/v1/status")
                .ok()
                .path("gateways")
                .equals(Json.MAPPER.valueToTree(origins.subList(1, 3))));
    Http colleague = admin.issue("Cy", "analyst").at(origins.getLast());
    Supplier<String> seen =
        () ->
            admin
                .send("PUT", "/v1/presence", Map.of("tab", "a", "id", LONG))
                .ok()
                .path("colleagues")
                .toString();
    colleague.send("PUT", "/v1/presence", Map.of("tab", "b", "id", "7")).ok();
    Eventually.holds("Cy's record", () -> seen.get().equals("[{\"id\":\"7\",\"name\":\"Cy\"}]"));
    colleague.send("PUT", "/v1/presence", Map.of("tab", "b")).ok();
    Eventually.holds("nobody", () -> seen.get().equals("[]"));
  }

  @Test
  @Order(1)
  void pollingIsOneViewAndEveryExportIsLogged() {
    Http reader = admin.issue("=Dee", "analyst");
    for (int poll = 0; poll < 20; poll++) {
      reader.get("/v1/results/latest").ok();
      reader.get("/v1/results/" + firstRun + "/review").ok();
    }
    reader.get("/v1/results/latest/export?format=pdf").is(400);
    reader.get("/v1/results/latest/export?bank=bank-01").is(200);
    reader.get("/v1/results/latest/export?format=json").is(200);
    Http auditor = admin.at(cluster.folder().apis("bank-01").getLast());
    assertEquals(
        List.of("format=json", "bank=bank-01"),
        values(auditor.get("/v1/access-log?who=dee&action=export").ok().path("entries"), "query"));
    Eventually.holds(
        "two views",
        () ->
            values(auditor.get("/v1/access-log?who=dee&action=view").json().path("entries"), "run")
                .stream()
                .sorted()
                .toList()
                .equals(List.of(firstRun, secondRun)));
    assertTrue(
        admin
            .get("/v1/access-log/export?who=dee&run=" + firstRun)
            .is(200)
            .text()
            .contains("'=Dee"));
    assertEquals(
        0, admin.get("/v1/access-log?until=2020-01-01T00:00:00Z").ok().path("entries").size());
    assertEquals(0, neighbor.get("/v1/access-log?who=dee").ok().path("entries").size());
    admin.get("/v1/access-log?since=yesterday").is(400);
    // Runs have such numbers after a restore of the ledger.
    assertEquals(0, admin.get("/v1/access-log?run=1799362132255").ok().path("entries").size());
  }

  @Test
  @Order(1)
  void withoutAProviderThereAreOnlyTokens() {
    assertEquals(0, admin.as("").get("/v1/login").ok().size());
    assertEquals(0, admin.get("/v1/sessions").ok().path("total").asInt());
    admin.send("POST", "/v1/logout", "").ok();
    admin
        .send("DELETE", "/v1/sessions/" + admin.get("/v1/me").ok().at("/account/id").asString(), "")
        .is(404);
  }

  private static List<NamedCsvRecord> csv(String text) {
    return CsvReader.builder().ofNamedCsvRecord(text).stream().toList();
  }

  @Test
  @Order(1)
  void theDisclosureLogAgreesWithTheRuns() {
    Set<String> distinct = new HashSet<>();
    for (String run : List.of(firstRun, secondRun)) {
      JsonNode log = admin.get("/v1/disclosures/runs/" + run + "?format=json").ok();
      assertEquals(
          admin.get("/v1/runs/" + run).ok().at("/banks/0/disclosedRecords").asInt(),
          log.path("disclosures").size());
      distinct.addAll(values(log.path("disclosures"), "id"));
    }
    assertEquals(
        distinct.size(), admin.get("/v1/disclosures").ok().path("distinctRecords").asInt());
    JsonNode report = admin.get("/v1/disclosures/report?format=json").ok();
    assertEquals(distinct, Set.copyOf(values(report.path("disclosures"), "id")));
    JsonNode left = admin.get("/v1/disclosures/record" + Http.id(MARKUP)).ok();
    assertEquals(List.of(firstRun, secondRun), values(left.path("disclosures"), "run"));
    assertEquals("[\"bank-02\"]", left.path("to").toString());
    String home =
        own.keySet().stream().filter(id -> !distinct.contains(id)).findAny().orElseThrow();
    assertFalse(admin.get("/v1/disclosures/record" + Http.id(home)).ok().path("left").asBoolean());
  }

  @Test
  @Order(1)
  void anUploadIsAllOrNothingAndCountsOncePerKey() throws IOException {
    JsonNode loads = admin.get("/v1/loads").ok();
    String good = Cards.csv(Map.of("fine-1", Cards.paying(1)));
    String refusal = admin.send("POST", "/v1/loads", good + "bad,NaN,1,1,1,1,1\r\n").error(400);
    assertTrue(refusal.contains("amount") && !refusal.contains(folder.toString()), refusal);
    JsonNode checked = admin.send("POST", "/v1/loads?dryRun=true", good).ok();
    assertEquals("checked", checked.path("status").asString());
    Sockets.raw(admin, "POST /v1/loads", "Content-Length: " + (good.length() + 1), good, true);
    JsonNode repeated = admin.send("POST", "/v1/loads?key=first&idPattern=.*", firstNight()).ok();
    assertEquals(2004, repeated.path("new").asInt());
    assertEquals(loads.path("loads"), admin.get("/v1/loads").ok().path("loads"));
    assertEquals(List.of("1", "1", "2004"), values(loads.path("loads"), "rows"));
  }

  @Test
  @Order(2)
  void aLoadIsFetchedCountedAndUndone() {
    long records = admin.get("/v1/counts").ok().path("records").asLong();
    String cents = Cards.csv(Map.of(MARKUP, Cards.paying(7), "extra", Cards.paying(8)));
    admin.change("POST", "/v1/loads?key=cents&idPattern=.*", cents).ok();
    assertEquals(7, admin.get("/v1/record" + Http.id(MARKUP)).ok().at("/features/amount").asInt());
    JsonNode counts = admin.get("/v1/counts?timeZone=Europe/Berlin").ok();
    assertEquals(records + 1, counts.path("withoutTime").asLong());

    JsonNode undo = admin.change("POST", "/v1/undo?key=cents", "").ok();
    assertEquals(
        List.of(1, 1), List.of(undo.path("replaced").asInt(), undo.path("deleted").asInt()));
    assertEquals(
        900_000, admin.get("/v1/record" + Http.id(MARKUP)).ok().at("/features/amount").asInt());
    admin.get("/v1/record?id=extra").error(404);
    assertTrue(admin.change("POST", "/v1/undo?key=first", "").error(400).contains("later loads"));
    admin.get("/v1/counts?timeZone=Mars").error(400);
  }

  private static String firstNight() {
    Map<String, double[]> first = new LinkedHashMap<>(own);
    first.remove(AWKWARD);
    first.put("gone", Cards.paying(200_000));
    return Cards.csv(first);
  }

  @Test
  @Order(1)
  void aBankMayNotCancelAnothersRun() {
    neighbor.send("POST", "/v1/runs/" + secondRun + "/cancel", "").is(403);
  }

  @Test
  @Order(1)
  void badInputGetsOneSentence() {
    for (String body :
        List.of(
            "{",
            "[]",
            "null",
            "{} {}",
            "{\"top\": 0}",
            "{\"top\": 1.5}",
            "{\"top\": \"5\"}",
            "{\"topp\": 5}",
            "{\"top\": 5, \"top\": 6}",
            "{\"top\": 99999999999}",
            "{\"method\": \"x\"}",
            "{\"method\": \"audit\"}",
            "{\"snapshot\": 999}",
            "{\"deadlineSeconds\": -1}")) {
      String error = admin.send("POST", "/v1/runs", body).error(400);
      assertTrue(error.endsWith(".") && !error.contains("aloof."), error);
    }
    for (String query : List.of("limit=0", "limit=x", "offset=-1", "bank=x", "bank=a&bank=b")) {
      admin.get("/v1/results/latest/review?" + query).is(400);
    }
    admin.get("/v1/disclosures/record").is(400);
    admin.get("/v1/disclosures/record" + Http.id("x".repeat(65))).is(400);
    admin.send("PUT", "/v1/verdicts?id=1", Map.of("verdict", "guilty")).is(400);
    admin
        .send("PUT", "/v1/verdicts?id=1", Map.of("verdict", "fraud", "note", "n".repeat(1001)))
        .is(400);
    admin.send("POST", "/v1/tokens", Map.of("name", "x", "roles", List.of("root"))).is(400);
    admin.send("POST", "/v1/tokens", Map.of("name", "x", "roles", List.of(0))).is(400);
    admin.send("PUT", "/v1/cap", Map.of("records", -1)).is(400);
    assertEquals(2, admin.get("/v1/runs").ok().path("runs").size());
    assertEquals(1, admin.get("/v1/runs/latest/group").ok().path("lists").size());
  }

  @Test
  @Order(1)
  void requestsPastALimitAreRefused() throws IOException {
    byte[] large = new byte[HttpLimits.JSON_BYTES + 1];
    admin.send("POST", "/v1/runs", BodyPublishers.ofByteArray(large)).is(413);
    // Reading this chunk would take 2 GiB, so the server must answer and hang up without trying.
    for (String path : List.of("/v1/login", "/v1/loads", "/nothing")) {
      String answer =
          Sockets.raw(
              admin, "POST " + path, "Transfer-Encoding: chunked", "7ffffff0\r\nabc", false);
      assertTrue(answer.startsWith(path.equals("/nothing") ? "HTTP/1.1 404" : "HTTP/1.1 411"));
    }
    String tooLong = "Content-Length: " + (HttpLimits.UPLOAD_BYTES + 1);
    assertTrue(Sockets.raw(admin, "POST /v1/loads", tooLong, "", false).startsWith("HTTP/1.1 413"));
    String padding = "Padding: " + "x".repeat(HttpLimits.HEADER_BYTES);
    assertTrue(Sockets.raw(admin, "GET /v1/me", padding, "", false).startsWith("HTTP/1.1 4"));
    String longLine = "GET /v1/me?" + "x".repeat(HttpLimits.REQUEST_LINE_BYTES);
    assertTrue(Sockets.raw(admin, longLine, "Accept: */*", "", false).startsWith("HTTP/1.1 4"));

    Http hasty = admin.issue("hasty", "analyst");
    Http.Answer answer;
    int asked = 0;
    do {
      answer = hasty.send("DELETE", "/v1/verdicts", "");
    } while (answer.status() == 400 && ++asked < 20_000);
    assertEquals("1", answer.is(429).header("Retry-After"));
    assertTrue(asked >= 200, "the stated burst");
    hasty.get("/v1/results/latest").ok();
    admin.send("DELETE", "/v1/verdicts", "").is(400);
    assertTrue(
        IntStream.range(0, 2000)
            .anyMatch(_ -> neighbor.send("POST", "/v1/login", "{}").status() == 429));
    neighbor.send("POST", "/v1/login", Map.of("token", neighbor.token())).ok();
  }

  @Test
  @Order(2)
  void aCapEndsTheRunIncompleteAndLeavesTheLastListInPlace() {
    assertEquals(
        4, admin.change("PUT", "/v1/cap", Map.of("records", 4)).ok().path("records").asInt());
    assertFalse(neighbor.get("/v1/cap").ok().has("records"));
    admin.change("PUT", "/v1/cap", Map.of("records", 1)).ok();
    String run = run("incomplete");
    JsonNode result = admin.get("/v1/results/" + run).ok();
    assertTrue(result.has("reason") && !result.has("outliers"));
    admin.get("/v1/results/" + run + "/review").is(409);
    JsonNode status = admin.get("/v1/status").ok();
    assertEquals(run, status.at("/lastEnded/run").asString());
    assertEquals(secondRun, status.at("/latestCommitted/run").asString());
    assertEquals(1, admin.get("/v1/cap").ok().path("records").asInt());
    assertEquals(1, admin.get("/v1/policy").ok().at("/policy/cap").asInt());
    assertEquals(4, admin.get("/v1/policy/changes").ok().at("/changes/0/before/cap").asInt());
    assertFalse(admin.change("DELETE", "/v1/cap", "").ok().has("records"));
  }

  @Test
  @Order(2)
  void aRetiredSnapshotKeepsItsListAndLosesItsValues() {
    String path = "/v1/results/" + firstRun + "/record" + Http.id("gone");
    // Polling may use up a token's allowance.
    Http poller = admin.issue("poller", "analyst");
    Eventually.holds("its values", () -> poller.get(path).json().has("features"));
    cluster
        .run("retire", "--snapshot", admin.get("/v1/runs/" + firstRun).ok().path("snapshot"))
        .ok();
    Eventually.holds("a reason", () -> poller.get(path).json().has("reason"));
    JsonNode record = admin.get(path).ok();
    assertTrue(record.path("reason").asString().contains("retired"));
    assertFalse(record.has("features"));
    assertTrue(record.path("row").has("score") && !record.path("row").has("drivers"));
  }

  @Test
  @Order(3)
  void anOwnRecordIsScoredOnRequest() {
    assertTrue(
        admin.send("POST", "/v1/scores", Map.of("id", LONG)).ok().path("score").asDouble() > 0);
    JsonNode batch =
        admin.send("POST", "/v1/scores/batch", Map.of("ids", List.of("unknown", LONG))).ok();
    assertEquals(
        List.of(false, true),
        batch.path("scores").valueStream().map(each -> each.has("score")).toList());
  }

  @Test
  @Order(4)
  void aKeyCutsOneSnapshotAndARunCanBeCancelled() {
    JsonNode snapshot = admin.send("POST", "/v1/snapshots?key=k", "").is(201).json();
    assertEquals(snapshot, admin.send("POST", "/v1/snapshots?key=k", "").is(201).json());
    assertNotEquals(snapshot, neighbor.send("POST", "/v1/snapshots?key=k", "").is(201).json());
    Eventually.holds(
        "the copy",
        () ->
            admin
                .get("/v1/snapshots")
                .ok()
                .path("snapshots")
                .valueStream()
                .anyMatch(snapshot::equals));
    cluster.kill("bank-02-node-01", "bank-02-node-02", "bank-02-node-03");
    String run = start();
    Eventually.holds(
        "bank-02 is awaited",
        () ->
            admin
                .get("/v1/runs/" + run)
                .json()
                .path("waitingFor")
                .toString()
                .equals("[\"bank-02\"]"));
    admin.send("POST", "/v1/runs/" + run + "/cancel", "").ok();
    assertEquals("cancelled", ended(admin, run).path("status").asString());
  }

  @Test
  @Order(5)
  void twoHundredReadersGetTheListWithAllOtherSitesAndOneMemberDown() throws Exception {
    String list = admin.get("/v1/results/latest").is(200).text();
    admin.change("PUT", "/v1/verdicts" + Http.id(MARKUP), Map.of("verdict", "fraud")).ok();
    for (String origin : cluster.folder().apis("bank-01")) {
      String marked = "/v1/results/latest/review?verdict=fraud";
      Eventually.holds(
          "the verdict", () -> admin.at(origin).get(marked).ok().path("total").asInt() == 1);
    }
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3", "bank-01-node-01");
    List<Callable<String>> readers = new ArrayList<>();
    for (int reader = 0; reader < 200; reader++) {
      Http member = admin.at(cluster.folder().apis("bank-01").get(1 + reader % 2));
      readers.add(() -> member.get("/v1/results/latest").is(200).text());
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var answer : threads.invokeAll(readers)) {
        assertEquals(list, answer.get());
      }
    }
    Http member = admin.at(cluster.folder().apis("bank-01").get(1));
    assertEquals(
        1, member.get("/v1/results/latest/review?verdict=fraud").ok().path("total").asInt());
    Eventually.holds(
        "no link", () -> !member.get("/v1/status").ok().path("linked").asBoolean(true));
  }

  @Test
  @Order(1)
  void aRunsTimelineNamesBanksToAllAndMachinesOnlyToTheirOwnBank() {
    String timeline = "/v1/runs/" + secondRun + "/timeline";
    String byBank = admin.get(timeline).ok().toString();
    assertTrue(byBank.contains("bank-02") && !byBank.contains("-node-"), byBank);
    Eventually.holds(
        "the machines' times", () -> admin.get(timeline + "/machines").json().has("phases"));
    String byMachine = admin.get(timeline + "/machines").ok().toString();
    assertTrue(
        byMachine.contains("bank-01-node-") && !byMachine.contains("bank-02-node-"), byMachine);
  }

  @Test
  @Order(6)
  void everyDescribedOperationHasBeenSeenToWork() {
    assertEquals(
        6,
        admin
            .at(cluster.folder().apis("bank-01").get(1))
            .get("/v1/schema")
            .ok()
            .path("features")
            .size());

    // SignInTest has a provider, and so a session to end. CasesTest and SearchPageTest have
    // attributes.
    assertEquals(
        Set.of(
            "DELETE /v1/sessions/{session}",
            "GET /v1/find",
            "GET /v1/find/export",
            "GET /v1/results/{run}/cases",
            "PUT /v1/results/{run}/cases",
            "GET /v1/results/{run}/own"),
        Set.copyOf(admin.described().neverSucceeded().stream().map(String::valueOf).toList()));
  }
}
