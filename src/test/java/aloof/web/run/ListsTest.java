package aloof.web.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.TrafficRecord;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.TimeWindows;
import aloof.proto.Question;
import aloof.sim.Pool;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import aloof.web.Http;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Groups, banks' own lists and older neighbors on real processes, against pooled brute force. */
class ListsTest {
  private static final List<String> BANKS = List.of("bank-01", "bank-02", "bank-03", "bank-04");
  private static final int[] RECORDS = {2400, 400, 12, 0};
  private static final Instant START = Instant.parse("2026-03-01T00:00:00Z");
  private static final String LAST_DAY = "since=2026-03-10,until=2026-03-11";

  /** Ids that no count or score on the wire resembles. */
  private static final long FIRST_ID = 7_700_000_000_000_000L;

  private static final Pool POOL = new Pool();
  private static TestCluster cluster;

  /** Ten days of records, of which every eleventh has no time. */
  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = TestCluster.start(folder, BANKS.size(), 1, "--features", 2, "--record-traffic");
    Random random = new Random(38);
    long id = FIRST_ID;
    for (int b = 0; RECORDS[b] > 0; b++) {
      String bank = BANKS.get(b);
      StringBuilder csv = new StringBuilder("id,f0,f1,at\n");
      for (int row = 0; row < RECORDS[b]; row++, id++) {
        double[] values = {Math.exp(random.nextGaussian()), random.nextGaussian()};
        Instant at = START.plus(Duration.ofDays(row % 10)).plusSeconds(row);
        POOL.put(bank, RecordId.of(id), values);
        if (row % 11 != 0) {
          POOL.date(bank, RecordId.of(id), at.toEpochMilli());
        }
        csv.append("%d,%s,%s,%s\n".formatted(id, values[0], values[1], row % 11 == 0 ? "" : at));
      }
      Path file = Files.writeString(folder.resolve(bank + ".csv"), csv);
      cluster.run("ingest", "--bank", bank, "--time-column", "at", file).ok();
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static Result ask(String key, String... questions) {
    List<String> command = new ArrayList<>(List.of("run", "--json", "--key", key));
    for (String question : questions) {
      command.addAll(List.of("--question", question));
    }
    return cluster.run(command.toArray());
  }

  private static Question question(JsonNode run) {
    var question =
        Question.newBuilder()
            .setTop(run.path("top").asInt())
            .setNeighbors(run.path("neighbors").asInt());
    if (run.has("neighborsBefore")) {
      question.setNeighborsBefore(TimeWindows.edge(run.path("neighborsBefore").asString()));
    }
    return TimeWindows.set(
            question, run.path("since").stringValue(null), run.path("until").stringValue(null))
        .build();
  }

  private static List<Entry> entries(JsonNode run) {
    return run.required("outliers")
        .valueStream()
        .map(
            row ->
                new Entry(
                    row.path("bank").asString(),
                    RecordId.of(Long.parseLong(row.path("id").asString())),
                    row.path("score").asDouble()))
        .toList();
  }

  private static void assertRight(JsonNode run) {
    assertEquals(POOL.list(question(run)), entries(run));
  }

  @Test
  void severalQuestionsShareASnapshotAndARecordCountsOnce() {
    String[] questions = {"full:top=200", "day:top=30," + LAST_DAY, "few:top=20,neighbors=5"};
    JsonNode group = ask("night", questions).ok().json();
    assertEquals("committed", group.path("status").asString());
    assertEquals(List.of("full", "day", "few"), List.copyOf(group.path("lists").propertyNames()));
    assertEquals("2026-03-10T00:00:00Z", group.at("/lists/day/since").asString());
    Set<String> left = new HashSet<>();
    for (JsonNode run : group.path("lists")) {
      assertRight(run);
      assertEquals(group.path("snapshot"), run.path("snapshot"));
      for (String bank : BANKS) {
        String path = "/v1/disclosures/runs/" + run.path("run").asString() + "?format=json";
        left.addAll(Http.admin(cluster, bank).get(path).ok().findValuesAsString("id"));
      }
    }
    assertEquals(left.size(), group.path("disclosedRecords").asInt());
    cluster.run("audit", "--run", group.at("/lists/day/run").asString()).ok();

    assertEquals(group, ask("night", questions).ok().json());
    assertTrue(ask("night", questions[0]).exits(2).err().contains("asked something else"));
  }

  @Test
  void aQuestionBeyondTheAllowancesWithholdsNoOtherList() {
    cluster.run("policy", "--bank", "bank-01", "--allowance", 0).ok();
    try {
      cluster.run("policy", "--bank", "bank-01", "--grant-night").ok();
      JsonNode group = ask("uneven", "long:top=2500", "short:top=10").exits(3).json();
      assertEquals("incomplete", group.path("status").asString());
      assertFalse(group.at("/lists/long").has("outliers"));
      assertRight(group.at("/lists/short"));
    } finally {
      cluster.run("policy", "--bank", "bank-01", "--reset", "allowance").ok();
    }
  }

  @Test
  void onlyOlderRecordsAreNeighborsAlsoInAnAudit() {
    JsonNode lists =
        ask(
                "older",
                "day:top=20,neighbors-before=7d," + LAST_DAY,
                "all:top=20,neighbors-before=2026-03-05")
            .ok()
            .json()
            .path("lists");
    assertEquals("2026-03-03T00:00:00Z", lists.at("/day/neighborsBefore").asString());
    for (JsonNode run : lists) {
      assertRight(run);
      cluster.run("audit", "--run", run.path("run").asString()).ok();
    }
    // Some of them are neighbors themselves, and some are not.
    for (JsonNode row : lists.at("/all/outliers")) {
      var asked =
          Map.of(
              "id",
              row.path("id").asString(),
              "snapshot",
              lists.at("/all/snapshot").asLong(),
              "neighborsBefore",
              "2026-03-05");
      JsonNode scored =
          Http.admin(cluster, row.path("bank").asString()).send("POST", "/v1/scores", asked).ok();
      assertEquals(row.path("score"), scored.path("score"));
    }
    JsonNode first = lists.at("/day/outliers/0");
    Function<String, Result> score =
        before ->
            cluster.run(
                "score",
                "--bank",
                first.path("bank").asString(),
                "--id",
                first.path("id").asString(),
                "--neighbors-before",
                before,
                "--json");
    assertEquals(first.path("score"), score.apply("2026-03-03").ok().json().path("score"));
    assertTrue(score.apply("2026-03-01").exits(2).err().contains("holds 0 records"));
    assertTrue(
        cluster
            .run("run", "--neighbors-before", "2026-03-01")
            .exits(2)
            .err()
            .contains("holds 0 records"));
    assertTrue(
        cluster
            .run("run", "--neighbors-before", "2026-03-05", "--method", "classic")
            .exits(2)
            .err()
            .contains("Use the ladder"));
  }

  @Test
  void aBacktestReplaysNightsWithoutHindsight(@TempDir Path folder) throws IOException {
    for (int kind = 0; kind < 2; kind++) {
      Stream<String> ids =
          LongStream.iterate(FIRST_ID + kind, id -> id + 3)
              .limit(RECORDS[0] / 3)
              .mapToObj(Long::toString);
      Files.write(
          folder.resolve("kind-" + kind + ".csv"), Stream.concat(Stream.of("id"), ids).toList());
    }
    int runs = cluster.folder().consortium().runs(1000).size();
    JsonNode replayed =
        cluster
            .run(
                "backtest",
                "--bank",
                "bank-01",
                "--nights",
                3,
                "--json",
                "--frauds",
                folder.resolve("kind-0.csv"),
                "--frauds",
                folder.resolve("kind-1.csv"),
                "--question",
                "full:top=40",
                "--question",
                "day:days=1,per-bank=40",
                "--question",
                "older:days=1,top=40,neighbors-before=3d")
            .ok()
            .json()
            .path("questions");
    assertEquals(3, replayed.size());
    for (JsonNode question : replayed) {
      Set<Long> listed = new HashSet<>();
      for (int day = 7; day < 10; day++) {
        listed.addAll(listedAtHome(question.path("question").asString(), day));
      }
      listed.removeIf(id -> (id - FIRST_ID) % 10 < 7);
      assertEquals(listed.size(), question.path("listed").asInt());
      assertEquals("kind-1", question.at("/known/1/label").asString());
      assertEquals(
          listed.stream().filter(id -> (id - FIRST_ID) % 3 == 1).count(),
          question.at("/known/1/listed").asLong());
    }
    assertEquals(runs, cluster.folder().consortium().runs(1000).size());
  }

  @Test
  void aBacktestOfMoreNightsThanItHasRecordsForSaysHowManyItCanReplay() {
    String older = "older:days=1,top=5,neighbors-before=7d";
    String err = cluster.run("backtest", "--bank", "bank-01", "--question", older).exits(2).err();
    assertTrue(err.contains("at most --nights 2"), err);
    cluster.run("backtest", "--bank", "bank-01", "--question", older, "--nights", 2).ok();
  }

  /** From only the records that the first bank had at the end of a day. */
  private static List<Long> listedAtHome(String name, int day) {
    long since = START.plus(Duration.ofDays(day)).toEpochMilli();
    var question = Question.newBuilder().setTop(40).setNeighbors(50);
    if (!name.equals("full")) {
      question.getWindowBuilder().setSince(since);
    }
    if (name.equals("older")) {
      question.setNeighborsBefore(since - Duration.ofDays(3).toMillis());
    }
    return POOL
        .asOf("bank-01", since + Duration.ofDays(1).toMillis())
        .list(question.build())
        .stream()
        .map(entry -> entry.id().asLong())
        .toList();
  }

  @Test
  void eachBankHasItsOwnListAndItsIdsStayAtHome() throws IOException {
    JsonNode run =
        cluster
            .run(
                "run",
                "--top",
                3,
                "--neighbors",
                7,
                "--per-bank",
                40,
                "--since",
                "2026-03-02",
                "--json")
            .ok()
            .json();
    assertRight(run);
    String id = run.path("run").asString();
    cluster.run("audit", "--run", id).ok();
    cluster.kill("bank-02-node-01");
    cluster.up();

    List<Entry> ranking = POOL.ranking(question(run));
    String traffic = traffic(Instant.parse(run.path("requestedAt").asString()).toEpochMilli());
    for (String bank : BANKS) {
      List<Entry> own = Pool.own(ranking, bank, 40);
      assertEquals(
          own, entries(cluster.run("results", "--run", id, "--bank", bank, "--json").ok().json()));
      Http http = Http.admin(cluster, bank);
      assertEquals(own, entries(http.get("/v1/results/" + id + "/own").ok()));
      JsonNode rows = http.get("/v1/results/" + id + "/review?bank=" + bank).ok().path("rows");
      assertEquals(own.size(), rows.size());
      for (int i = 0; i < own.size(); i++) {
        boolean shared = entries(run).contains(own.get(i));
        assertEquals(i + 1, rows.path(i).path("bankRank").asInt());
        assertEquals(shared, rows.path(i).has("rank"));
        assertEquals(shared, traffic.contains(own.get(i).id().bytes().toString(ISO_8859_1)));
      }
      assertEquals(3, http.get("/v1/results/" + id + "/review").ok().path("total").asInt());
    }
  }

  @Test
  void withoutAFilterOnlyTheSharedListsAreCompared() {
    JsonNode longer = cluster.run("run", "--top", 6, "--per-bank", 9, "--json").ok().json();
    JsonNode shorter = cluster.run("run", "--top", 2, "--per-bank", 9, "--json").ok().json();
    Entry third = entries(longer).get(2);
    Http http = Http.admin(cluster, third.bank());
    String review = "/v1/results/%s/review?since=%s&change=";
    String down = review.formatted(shorter.path("run").asString(), longer.path("run").asString());
    String up = review.formatted(longer.path("run").asString(), shorter.path("run").asString());
    List<String> between = longer.path("outliers").findValuesAsString("id").subList(2, 6);

    assertEquals(between, http.get(down + "dropped").ok().path("rows").findValuesAsString("id"));
    assertEquals(between, http.get(up + "new").ok().path("rows").findValuesAsString("id"));
    assertEquals(
        between.getFirst(),
        http.get(down.replace("review", "next") + "dropped").ok().at("/row/id").asString());
    assertEquals(0, http.get(down + "dropped&bank=" + third.bank()).ok().path("total").asInt());

    // Its place in the own list is this run's, and the filter gives the score that goes with it.
    JsonNode dropped = http.get(down + "dropped").ok().at("/rows/0");
    JsonNode own = http.get(down + "all&bank=" + third.bank()).ok().path("rows");
    JsonNode kept = own.path(dropped.required("bankRank").asInt() - 1);
    assertEquals(dropped.path("id"), kept.path("id"));
    assertEquals(third.score(), kept.required("score").asDouble());
  }

  @Test
  void theDatedReportHasAllOfAQuestion() {
    String run =
        ask("dated", "day:top=5,per-bank=3,neighbors-before=2026-03-04," + LAST_DAY)
            .ok()
            .json()
            .path("run")
            .asString();
    Eventually.holds(
        "the run's rows",
        () ->
            cluster
                .run("disclosures", "--bank", "bank-01", "--since", "2026-01-01", "--plain")
                .ok()
                .out()
                .lines()
                .anyMatch(
                    row -> row.matches(".*,operator," + run + ",.*,3,2026-03-04T00:00:00Z,.*")));
  }

  @Test
  void anIdMayLookLikeAnOption() {
    for (String id : List.of("-hV", "@@1")) {
      Result asked = cluster.run("pseudonyms", "--bank", "bank-01", "--reveal", id).exits(2);
      assertTrue(asked.err().contains("integer") && !asked.err().contains("Usage"), asked::err);
    }
  }

  @Test
  void aRecordFromTheFutureDoesNotMoveAReplay(@TempDir Path folder) throws IOException {
    Path typo =
        Files.writeString(folder.resolve("a.csv"), "id,f0,f1,at\n1,0,0,2962-03-01T00:00Z\n");
    cluster.run("ingest", "--bank", "bank-01", "--time-column", "at", "--key", "typo", typo).ok();
    try {
      Result replay = cluster.run("backtest", "--bank", "bank-01", "--question", "day:days=1");
      assertTrue(replay.exits(2).err().matches("(?s).*2962-03-01.*--until.*"), replay::err);
    } finally {
      cluster.run("undo", "--bank", "bank-01", "--key", "typo").ok();
    }
  }

  @Test
  void aBackupHoldsTheBanksOwnLists(@TempDir Path folder) {
    JsonNode run = cluster.run("run", "--top", 2, "--per-bank", 9, "--json").ok().json();
    cluster.run("backup", "--bank", "bank-02", "--to", folder.resolve("backup")).ok();
    Aloof.run("drill", folder.resolve("drill"), "--from", folder.resolve("backup")).ok();
    try (var drill = new TestCluster(folder.resolve("drill"))) {
      Result own =
          drill.run("results", "--run", run.path("run").asString(), "--bank", "bank-02", "--json");
      assertEquals(Pool.own(POOL.ranking(question(run)), "bank-02", 9), entries(own.ok().json()));
    }
  }

  /** The bytes of all that has crossed any bank's edge since a time. */
  private static String traffic(long since) throws IOException {
    StringBuilder bytes = new StringBuilder();
    try (Stream<Path> files = Files.list(cluster.dir().resolve("traffic"))) {
      for (Path file : files.toList()) {
        TrafficRecord.read(file).stream()
            .filter(crossing -> crossing.getAt() >= since)
            .forEach(crossing -> bytes.append(crossing.toByteString().toString(ISO_8859_1)));
      }
    }
    return bytes.toString();
  }

  @Test
  void aNewConsortiumsScheduleHasTheDaysListForEachBank() {
    try {
      String shown =
          cluster
              .run(
                  "schedule",
                  "--at",
                  LocalTime.now(ZoneOffset.UTC).minusHours(1).withNano(0),
                  "--zone",
                  "UTC")
              .ok()
              .out();
      assertTrue(
          shown.contains("day: top 1000, 50 neighbors, of the day before, 100 for each bank"),
          shown);
      assertTrue(
          cluster
              .run("policy", "--bank", "bank-03")
              .ok()
              .out()
              .contains("window=25h,per-bank=100"));
    } finally {
      cluster.run("schedule", "--off").ok();
    }
  }

  @Test
  void aMemberAsksSeveralByHttp() {
    BANKS.forEach(bank -> Http.admin(cluster, bank).joinAnyRun());
    Http http = Http.admin(cluster, "bank-02");
    var questions =
        List.of(
            Map.of("name", "all", "top", 15),
            Map.of("name", "late", "top", 5, "since", "2026-03-09"));
    String first =
        http.send("POST", "/v1/runs", Map.of("questions", questions))
            .is(202)
            .json()
            .path("group")
            .asString();
    JsonNode lists = http.get("/v1/runs/" + first + "/group").ok().path("lists");
    assertEquals(2, lists.size());
    for (JsonNode run : lists) {
      assertRight(
          cluster
              .run("results", "--run", run.path("run").asString(), "--wait", "--json")
              .ok()
              .json());
    }
  }

  @Test
  void badQuestionsStartNothing() {
    int before = cluster.folder().consortium().runs(1000).size();
    assertTrue(ask("a", "one:top=5", "one:top=6").exits(2).err().contains("repeats"));
    assertTrue(ask("b", "one", "two:top=0").exits(2).err().contains("top must be"));
    assertTrue(ask("c", "one:days=1,since=2026-03-01").exits(2).err().contains("Its settings"));
    assertTrue(ask("d", "one:neighbors-before=7d").exits(2).err().contains("Give it a window"));
    assertTrue(ask("e", "one:per-bank=0").exits(2).err().contains("per-bank must be"));
    assertEquals(before, cluster.folder().consortium().runs(1000).size());
  }
}
