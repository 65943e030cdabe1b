package aloof.web.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import aloof.web.Cards;
import aloof.web.Http;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A bank's policy on real processes, through the API and the command line. */
class PolicyApiTest {
  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Http greedy;
  private static Http careful;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 2, 1, "--schema", Cards.schemaFile(folder));
    greedy = Http.admin(cluster, "bank-01");
    careful = Http.admin(cluster, "bank-02");
    Cards.load(cluster, "bank-01", Cards.ordinary(1, 6000));
    Map<String, double[]> records = Cards.ordinary(2, 6000);
    records.put("007", Cards.paying(900_000));
    Cards.load(cluster, "bank-02", records);
    cluster.run("run", "--top", 20).ok();
    greedy.change("PATCH", "/v1/policy", Map.of("memberRuns", "any")).ok();
  }

  @AfterEach
  void reset() {
    careful
        .change(
            "PATCH",
            "/v1/policy",
            Map.of("reset", List.of("cap", "budget", "points", "memberRuns")))
        .ok();
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
    }
  }

  /** A run of bank-01's staff, as bank-02 shows it once it has ended. */
  private static JsonNode ask(int top, int neighbors) {
    String path =
        "/v1/runs/"
            + greedy
                .send("POST", "/v1/runs", Map.of("top", top, "neighbors", neighbors))
                .is(202)
                .json()
                .path("run")
                .asString();
    Eventually.holds("the run's end", () -> careful.get(path).json().has("endedAt"));
    return careful.get(path).ok();
  }

  private static void assertTookNothing(JsonNode run, String status, String reason) {
    assertEquals(status, run.path("status").asString(), run::toString);
    assertTrue(run.path("reason").asString().contains(reason), run::toString);
    for (Http bank : List.of(greedy, careful)) {
      assertEquals(
          0,
          bank.get("/v1/disclosures/runs/" + run.path("run").asString() + "?format=json")
              .ok()
              .path("disclosures")
              .size());
    }
  }

  private static long used() {
    return careful.get("/v1/policy").ok().path("recordsIn24Hours").asLong();
  }

  @Test
  void aMemberGetsTheStandingQuestionAndNoOtherUntilTheBankOptsIn() {
    assertEquals("committed", ask(20, 50).path("status").asString());
    assertTookNothing(
        ask(21, 3),
        "refused",
        "bank-02 declined the run. By its policy, a member may only ask a standing question: set top to 20 and set neighbors to 50. Or ask the operator to run it, or the auditors of bank-02");

    cluster.run("policy", "--bank", "bank-02", "--member-runs", "any").ok();
    JsonNode joined = ask(21, 3);
    assertEquals("committed", joined.path("status").asString());
    assertEquals("bank-01", careful.get("/v1/disclosures").ok().at("/runs/0/askedBy").asString());
    assertTrue(
        cluster
            .run("disclosures", "--bank", "bank-02", "--run", joined.path("run").asString())
            .ok()
            .out()
            .contains("  bank-01  "));
  }

  @Test
  void aTopBeyondTheAllowancesDisclosesNothing() {
    assertTookNothing(
        cluster.run("run", "--top", 100_000, "--json").exits(3).json(),
        "incomplete",
        "let 4,000 leave in all");
  }

  @Test
  void theCapHoldsOverRunsAndARepeatedRunIsFree() {
    cluster.run("run", "--top", 20, "--cold").ok();
    long cap = used();
    careful.change("PUT", "/v1/cap", Map.of("records", cap)).ok();
    cluster.run("run", "--top", 20, "--cold").ok();

    careful.change("PUT", "/v1/cap", Map.of("records", cap + 3)).ok();
    String reason =
        cluster.run("run", "--top", 600, "--json").exits(3).json().path("reason").asString();
    assertTrue(
        reason.startsWith(
            "bank-02 has reached its disclosure cap of %d records in 24 hours.".formatted(cap + 3)),
        reason);
    assertTrue(used() <= cap + 3);
    assertEquals(used(), careful.get("/v1/disclosures").ok().path("distinctRecords").asLong());
  }

  @Test
  void theLimitOnForeignPointsEndsARunAtOnce() {
    cluster.run("policy", "--bank", "bank-02", "--points", 1).ok();
    String reason =
        cluster.run("run", "--top", 20, "--json").exits(3).json().path("reason").asString();
    assertTrue(
        reason.startsWith("bank-02") && reason.contains("foreign points in 24 hours"), reason);
  }

  private static Result with(Path keys, String command, Object... options) {
    Object[] first = {command, "--cluster", keys, "--bank", "bank-02"};
    return Aloof.run(ObjectArrays.concat(first, options, Object.class));
  }

  private static Path key(String role, String name) {
    return cluster.issueKey("bank-02", role, name, folder.resolve(name));
  }

  @Test
  void onlyAuditorsChangeThePolicyAndEachChangeIsListed() throws IOException {
    Path loader = key("loader", "nightly-feed");
    Path ann = key("auditor", "ann");
    assertTrue(with(loader, "cap", 9_999_999).exits(2).err().contains("Only an auditor's key"));
    with(loader, "policy", "--member-runs", "any").exits(2);
    assertFalse(with(loader, "policy", "--json").ok().json().path("policy").has("cap"));
    careful
        .issue("Olaf", "operator", "loader")
        .send("PATCH", "/v1/policy", Map.of("cap", 9))
        .is(403);
    with(loader, "policy", "--agree", "top=5000").exits(2);
    with(ann, "delete", Files.writeString(folder.resolve("ids.csv"), "id\n007\n")).exits(2);

    with(ann, "policy", "--cap", 4000, "--budget", 9000).ok();
    careful.issue("Bea", "auditor").change("PUT", "/v1/cap", Map.of("records", 4500)).ok();
    JsonNode changes = careful.get("/v1/policy/changes").ok().path("changes");
    assertEquals(
        changes, with(loader, "policy", "--changes", "--json").ok().json().path("changes"));
    assertTrue(changes.at("/0/by").asString().startsWith("Bea (token "));
    assertEquals(
        List.of(4000, 4500),
        List.of(changes.at("/0/before/cap").asInt(), changes.at("/0/after/cap").asInt()));
    assertTrue(
        with(ann, "policy", "--changes")
            .ok()
            .out()
            .contains("ann (key): cap default -> 4000, budget none -> 9000"));

    String shown = with(ann, "policy", "--fine-windows", true, "--spare-night", false).ok().out();
    assertTrue(shown.matches("(?s).*spare-night +false.*fine-windows +true.*"), shown);
    String log = with(ann, "policy", "--changes").ok().out();
    assertTrue(log.contains("spare-night true -> false, fine-windows false -> true"), log);
    with(ann, "policy", "--reset", "fine-windows,spare-night").ok();
  }

  private static Map<String, Object> order(String... roles) {
    return Map.of("name", "Eve", "roles", List.of(roles));
  }

  @Test
  void onlyAuditorsMakeAuditorsAndTheFirstNeedsOnlyAKey() {
    Http operator = careful.issue("Otto", "operator", "loader", "analyst");
    assertTrue(
        operator
            .send("POST", "/v1/tokens", order("auditor"))
            .error(403)
            .contains("Only an auditor"));
    operator.send("POST", "/v1/tokens", order("analyst", "auditor")).is(403);
    String analyst =
        operator
            .send("POST", "/v1/tokens", order("analyst"))
            .is(201)
            .json()
            .at("/account/id")
            .asString();
    Function<Path, Result> create =
        keys ->
            Aloof.run(
                "token",
                "create",
                "--cluster",
                keys,
                "--bank",
                "bank-02",
                "--name",
                "Ida",
                "--role",
                "auditor",
                "--days",
                30);
    create.apply(key("loader", "other-feed")).exits(2);

    Http auditor = careful.as(create.apply(key("auditor", "ida")).ok().out().strip());
    JsonNode account = auditor.get("/v1/me").ok().path("account");
    assertEquals("ida (key)", account.path("createdBy").asString());
    assertTrue(account.has("expiresAt"));
    auditor.change("PATCH", "/v1/policy", Map.of("budget", 90_000)).ok();
    auditor.send("POST", "/v1/tokens", order("auditor", "loader")).is(403);
    auditor.send("DELETE", "/v1/tokens/" + analyst, "").is(403);
    String colleague =
        auditor
            .send("POST", "/v1/tokens", order("auditor"))
            .is(201)
            .json()
            .at("/account/id")
            .asString();
    auditor.send("DELETE", "/v1/tokens/" + colleague, "").ok();
  }

  @Test
  void theReportSaysWhatLeftForWhomAndWhoseIdsAndACursorGoesOn() {
    Result all = with(cluster.dir(), "disclosures", "--since", "2020-01-01").ok();
    assertEquals(careful.get("/v1/disclosures/report?format=csv").is(200).text(), all.out());
    assertEquals(
        careful.get("/v1/disclosures/report?format=plain-csv").is(200).text(),
        with(cluster.dir(), "disclosures", "--since", "2020-01-01", "--plain").ok().out());
    String cursor =
        careful.get("/v1/disclosures/report?format=json").ok().path("cursor").asString();
    assertTrue(all.err().contains("--after " + cursor), all::err);

    JsonNode run = cluster.run("run", "--top", 20, "--json").ok().json();
    Eventually.holds(
        "the run's end at the bank",
        () -> careful.get("/v1/runs/" + run.path("run").asString()).json().has("endedAt"));
    JsonNode rows =
        with(cluster.dir(), "disclosures", "--after", cursor, "--json")
            .ok()
            .json()
            .path("disclosures");
    assertEquals(run.at("/banks/1/disclosedRecords").asInt(), rows.size());
    assertEquals(
        ids(run.path("outliers"), row -> row.path("bank").asString().equals("bank-02")),
        ids(rows, row -> row.path("idLeft").asBoolean()));
    assertEquals(
        "[\"bank-01\"] \"operator\" 20",
        rows.at("/0/to") + " " + rows.at("/0/askedBy") + " " + rows.at("/0/top"));
  }

  private static Set<String> ids(JsonNode rows, Predicate<JsonNode> wanted) {
    return rows.valueStream()
        .filter(wanted)
        .map(row -> row.path("id").asString())
        .collect(Collectors.toSet());
  }

  @Test
  void anOperatorCannotRevokeTheLastAuditor() {
    Http operator = greedy.issue("Otto", "operator");
    String admin = greedy.get("/v1/me").ok().at("/account/id").asString();
    assertTrue(operator.send("DELETE", "/v1/tokens/" + admin, "").error(409).contains("auditor"));
  }

  @Test
  void aLoaderSeesThatARecordIsStoredButNotItsValues() {
    JsonNode byKey = with(key("loader", "reader"), "record", "--id", "007", "--json").ok().json();
    assertEquals("007 {}", byKey.path("id").asString() + " " + byKey.path("features"));
    assertEquals(byKey, careful.issue("Leo", "loader").get("/v1/record?id=007").ok());
    JsonNode whole = with(cluster.dir(), "record", "--id", "007", "--json").ok().json();
    assertEquals(900_000, whole.at("/features/amount").asInt());
  }

  @Test
  void aPastedIdIsFoundAndOneThatTheBankLacksIsToldApart() {
    JsonNode pasted = careful.get("/v1/disclosures/record?id=%27007%20").ok();
    assertEquals("007", pasted.path("id").asString());
    assertTrue(pasted.path("left").asBoolean() && pasted.path("stored").asBoolean());
    assertEquals(
        "false", careful.get("/v1/disclosures/record?id=008").ok().path("stored").toString());
    assertTrue(
        with(cluster.dir(), "disclosures", "--id", "008").ok().out().contains("holds no record"));

    Cards.load(cluster, "bank-02", Map.of("008", Cards.ordinary(3, 1).values().iterator().next()));
    assertTrue(
        with(cluster.dir(), "disclosures", "--id", " 008").ok().out().contains("has never left"));
  }
}
