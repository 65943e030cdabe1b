package aloof.web.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import aloof.web.Browser;
import aloof.web.Cards;
import aloof.web.Http;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * A night with several questions and a late feed: real processes, the API, commands and Chromium.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SchedulePageTest {
  private static final int TOP = 30;

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Http prompt;
  private static Http slow;
  private static ZonedDateTime due;
  private static String day;
  private static final Map<String, double[]> ALL = new HashMap<>();
  private static final Set<String> RECENT = new HashSet<>();

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 2, 1, "--schema", Cards.schemaFile(folder));
    prompt = Http.admin(cluster, "bank-01");
    slow = Http.admin(cluster, "bank-02");
    for (int bank = 1; bank <= 2; bank++) {
      Map<String, double[]> untimed = Cards.ordinary(bank, 1000);
      Cards.load(cluster, "bank-0" + bank, untimed);
      ALL.putAll(untimed);
    }
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster) {}
  }

  /** The night's window ends at its time, or earlier with the day whose feeds it waits for. */
  private static Instant until() {
    return Comparators.min(due, LocalDate.parse(day).plusDays(1).atStartOfDay(ZoneOffset.UTC))
        .toInstant();
  }

  /** A file of records from the window's last hour. */
  private static String recent(long seed) {
    Map<String, double[]> cards = Cards.ordinary(seed, 100);
    ALL.putAll(cards);
    RECENT.addAll(cards.keySet());
    String time = "," + until().minusSeconds(3600);
    return Cards.csv(cards)
        .lines()
        .map(line -> line + (line.startsWith("id,") ? ",at" : time))
        .collect(Collectors.joining("\n"));
  }

  private static String schedule(ZonedDateTime at, Duration wait) {
    return cluster
        .run(
            "schedule",
            "--at",
            at.toLocalTime(),
            "--zone",
            "UTC",
            "--wait-until",
            at.plus(wait).toLocalTime(),
            "--top",
            TOP,
            "--neighbors",
            5,
            "--question",
            "recent:last=24h,top=10,per-bank=15",
            "--question",
            "all")
        .ok()
        .out();
  }

  /** Waits for both lists of the snapshot after this one, and returns the windowed one. */
  private static JsonNode listsAfter(long snapshot) {
    for (String name : List.of("all", "recent")) {
      Eventually.holds(
          name,
          () -> prompt.get("/v1/results/" + name).json().path("snapshot").asLong(0) > snapshot);
    }
    return prompt.get("/v1/results/recent").ok();
  }

  private static List<String> ids(JsonNode run) {
    return run.path("outliers").valueStream().map(row -> row.path("id").asString()).toList();
  }

  private static List<String> bruteForce() {
    Map<String, Double> scores = Maps.toMap(RECENT, id -> Cards.score(id, ALL, 5));
    return Ordering.natural().onResultOf(scores::get).greatestOf(RECENT, 10);
  }

  private static JsonNode ask(Instant until, Duration length) {
    Map<String, Object> body =
        Map.of(
            "top",
            10,
            "neighbors",
            5,
            "since",
            until.minus(length).toString(),
            "until",
            until.toString());
    String path =
        "/v1/runs/" + slow.send("POST", "/v1/runs", body).is(202).json().path("run").asString();
    Eventually.holds("the run's end", () -> prompt.get(path).json().has("endedAt"));
    return prompt.get(path).ok();
  }

  @Test
  @Order(1)
  void aNightWaitsForFeedsAndNamesTheLateOnes() throws IOException {
    // However slow the command is, a later try finds a time that it sets before it has passed.
    String described;
    int lead = 2;
    do {
      due =
          ZonedDateTime.now(ZoneOffset.UTC).plusSeconds(lead *= 2).truncatedTo(ChronoUnit.SECONDS);
      described = schedule(due, Duration.ofHours(2));
    } while (!described.contains(due.toInstant().toString()));
    day = due.minusHours(12).toLocalDate().toString();
    assertTrue(described.contains(day + ". Not yet complete: bank-01, bank-02."), described);

    Path file = Files.writeString(folder.resolve("day.csv"), recent(3));
    cluster.run("ingest", "--bank", "bank-01", "--completes", "2999-01-01", file).exits(2);
    slow.send("POST", "/v1/loads?dryRun=true&completes=" + day, Files.readString(file)).ok();
    cluster
        .run("ingest", "--bank", "bank-01", "--time-column", "at", "--completes", day, file)
        .ok();
    assertEquals(
        day,
        prompt
            .send("PUT", "/v1/feed", Map.of("complete", "2020-01-01"))
            .ok()
            .path("complete")
            .asString());
    assertFalse(cluster.run("feed", "--bank", "bank-02", "--json").ok().json().has("complete"));
    Eventually.holds("its time", () -> due.toInstant().isBefore(Instant.now()));
    Eventually.holds(
        "the report", () -> cluster.run("schedule").ok().out().contains("complete: bank-02."));
    assertEquals(0, prompt.get("/v1/runs").ok().path("runs").size());

    schedule(due, Duration.ZERO);
    JsonNode recent = listsAfter(0);
    assertEquals(bruteForce(), ids(recent));
    assertEquals(until().toString(), recent.path("until").asString());
    assertEquals("[\"bank-02\"]", recent.path("lateFeeds").toString());
    JsonNode all = prompt.get("/v1/results/latest").ok();
    assertEquals(
        List.of("all", recent.path("snapshot").asString()),
        List.of(all.path("question").asString(), all.path("snapshot").asString()));
    assertEquals(recent, cluster.run("results", "--question", "recent", "--json").ok().json());
    assertTrue(
        cluster.run("results").ok().out().contains("Late with the feed of " + day + ": bank-02"));
    assertTrue(cluster.run("results", "--question", "none").exits(2).err().contains("recent, all"));
    prompt.get("/v1/results/none").is(404);
  }

  @Test
  @Order(2)
  void thePageHasATabForEachQuestionAndStartsOne() throws IOException {
    try (Browser browser = new Browser(folder)) {
      browser.signIn(prompt, "admin");
      browser.lists(".desk > .tabs a", List.of("all", "recent"));
      browser.shows("#notices", "The feed of bank-02 was late");
      browser.shows(".desk > .tabs [aria-current]", "recent");
      browser.shows("#headline", "Latest list", "Top 10 of 100 records", "since", "before");
      browser.shows("#rows", "own 11", "own 15");
      browser.click("#rows tbody tr", "own 15");
      browser.shows(".standing", "Rank 15 in this bank’s own list");
      browser.resize(1024, 640);
      browser.screenshot("questions");

      slow.send("POST", "/v1/loads?timeColumn=at&completes=" + day, recent(4)).ok();
      assertTrue(cluster.run("feed", "--bank", "bank-02").ok().out().contains(day));
      long snapshot = listsAfter(0).path("snapshot").asLong();
      browser.click("nav a", "Runs");
      browser.choose("#question", "all");
      browser.holds("#until", "");
      browser.choose("#question", "recent");
      browser.click("#start-run");
      Eventually.holds(
          "its list",
          () -> prompt.get("/v1/results/recent").ok().path("snapshot").asLong() > snapshot);
      assertEquals(bruteForce(), ids(prompt.get("/v1/results/recent").ok()));
      browser.shows("#run", "Committed", "asked for by bank-01", "recent");
      browser.screenshot("window-run");
      browser.click("#run a", "Open its list");
      browser.shows("#headline", "Latest list", "Top 10 of 200 records");
      browser.click("nav a", "Outcomes");
      browser.click(".view > .tabs a", "recent");
      browser.shows(".view > .tabs [aria-current]", "recent");
      browser.shows("#by-rank", "10");
      browser.screenshot("question-outcomes");
      browser.checkSound();
    }
  }

  @Test
  @Order(3)
  void banksJoinNoRollingWindowAtAMembersOwnEdgeOrOfThePast() {
    // An odd millisecond is never midnight, nor the schedule's time.
    Instant edge = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusMillis(1);
    assertEquals("refused", ask(edge, Duration.ofHours(24)).path("status").asString());
    assertEquals(
        "refused",
        ask(due.minusDays(3).toInstant(), Duration.ofHours(24)).path("status").asString());
    assertEquals("refused", ask(until(), Duration.ofHours(25)).path("status").asString());
    assertEquals(
        "recent",
        cluster
            .run("run", "--question", "recent", "--json")
            .ok()
            .json()
            .path("question")
            .asString());
    cluster.run("run", "--question", "recent", "--top", 3).exits(2);
  }
}
