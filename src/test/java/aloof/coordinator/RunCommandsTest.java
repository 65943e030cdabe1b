package aloof.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.ConsortiumClient;
import aloof.gateway.TrafficRecord;
import aloof.ledger.RunResult;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.Crossing;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.ToBank;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The run commands on real processes, with no faults. */
class RunCommandsTest {
  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Line line;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir, 3, 1, "--record-traffic");
    line = new Line(cluster);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void loadTheLine() {
    line.reset(0);
  }

  @Test
  void theLineGivesItsListAndAccountsForItsTraffic() throws IOException {
    JsonNode run = line.run();
    assertEquals(Line.HEAD, Line.head(run, 6));
    assertEquals(101, run.get("outliers").size());
    assertEquals(101, run.get("records").longValue());
    assertEquals(101, run.get("disclosedRecords").longValue());
    assertEquals("bank-02", run.at("/outliers/1/bank").stringValue());
    assertEquals(run, cluster.run("results", "--json").ok().json());

    long id = Long.parseLong(run.get("run").stringValue());
    long bytes = run.get("replicationBytes").longValue();
    assertTrue(bytes > 0);
    for (JsonNode bank : run.get("banks")) {
      String name = bank.get("bank").stringValue();
      long decoded =
          TrafficRecord.read(cluster.dir().resolve("traffic/" + name + "-node-01.log")).stream()
              .map(Crossing::getReceived)
              .filter(message -> message.getSolve().getQuestion().getRun() == id)
              .mapToLong(ToBank::getSerializedSize)
              .sum();
      assertTrue(decoded > 0 && decoded < bank.get("bytesReceived").longValue(), name);
      bytes += bank.get("bytesSent").longValue() + bank.get("bytesReceived").longValue();
    }
    assertEquals(bytes, run.get("crossSiteBytes").longValue());
    JsonNode log =
        cluster.run("disclosures", "--bank", "bank-03", "--run", id, "--json").ok().json();
    assertEquals(33, log.get("disclosures").size());
    assertEquals(33, run.at("/banks/2/disclosedRecords").longValue());
  }

  @Test
  void neitherMethodNorBatchNorOffsetChangesABit() {
    JsonNode digest = line.run("--top", 6).get("digest");
    line.reset(1_000_000);
    for (Object[] options :
        new Object[][] {
          {"--top", 6, "--cold"}, {"--top", 6, "--method", "classic", "--batch", 7}
        }) {
      JsonNode run = line.run(options);
      assertEquals(Line.HEAD, Line.head(run, 6));
      assertEquals(digest, run.get("digest"));
    }
  }

  @Test
  void theTopThreeBreakTheirTiesById() {
    assertEquals("0:1275 100:1275 1:1226", Line.head(line.run("--top", 3), 9));
  }

  @Test
  void aTwinInAnotherBankIsANeighbor() {
    line.put(2, 0, _ -> 0, 101);
    assertEquals("100:1275 99:1226 0:1225 101:1225", Line.head(line.run("--top", 4), 4));
  }

  @Test
  void fiftyCopiesLeadAndFiftyOneHideEachOther() {
    for (int bank = 0; bank < 3; bank++) {
      int own = bank;
      line.put(
          bank, 0, _ -> 10_100, LongStream.range(101, 151).filter(i -> i % 3 == own).toArray());
    }
    String copies =
        LongStream.range(101, 151).mapToObj(id -> id + ":10000").collect(Collectors.joining(" "));
    assertEquals(copies + " 0:1275", Line.head(line.run("--top", 51), 51));
    line.put(0, 0, _ -> 10_100, 151);
    JsonNode run = line.run();
    assertEquals(Line.HEAD, Line.head(run, 6));
    assertTrue(Line.head(run, 152).endsWith("150:0 151:0"));
  }

  @Test
  void aSnapshotKeepsItsListUntilItIsRetired() {
    String snapshot = cluster.run("snapshot").ok().out().strip();
    line.delete(0, 0);
    assertEquals("1:1275 100:1275 2:1226 99:1226", Line.head(line.run("--top", 4), 4));
    JsonNode rerun = line.run("--snapshot", snapshot, "--top", 6);
    assertEquals(Line.HEAD, Line.head(rerun, 6));

    cluster.run("retire", "--snapshot", snapshot).ok();
    assertEquals(
        "Snapshot " + snapshot + " was retired and can't be run again.",
        lastLine(cluster.run("run", "--snapshot", snapshot).exits(2)));
    assertEquals(
        rerun,
        cluster.run("results", "--run", rerun.get("run").stringValue(), "--json").ok().json());
  }

  @Test
  void anAuditRescoresTheListAndLeavesItInPlace() throws IOException {
    JsonNode latest = line.run();
    JsonNode run = line.run("--top", 6);
    // The audit is of the run's snapshot, which lacks this record.
    line.put(0, 0, _ -> 1000, 101);
    Path suspects =
        Files.writeString(dir.resolve("suspects.csv"), "bank,id\nbank-03,50\nbank-01,101\n");
    JsonNode audit =
        cluster.run("audit", "--suspects", suspects, "--sample", 10, "--json").ok().json();
    assertEquals("passed", audit.get("status").stringValue());
    assertEquals(run.get("run"), audit.at("/audit/run"));
    assertTrue(audit.get("disclosedRecords").longValue() >= 6);
    assertFalse(audit.has("outliers"));
    assertEquals(latest, cluster.run("results", "--json").ok().json());
  }

  @Test
  void anAuditDisclosesNoOrdinaryRecordWhileOneBankFillsTheList() {
    line.put(0, 0, id -> 1000.0 * id, LongStream.rangeClosed(101, 130).toArray());
    line.run("--top", 30, "--neighbors", 2);
    JsonNode audit = cluster.run("audit", "--json").ok().json();
    assertEquals(30, audit.at("/banks/0/disclosedRecords").longValue());
    assertEquals(30, audit.get("disclosedRecords").longValue());
  }

  @Test
  void anAuditThatFindsAnotherListFails() {
    ConsortiumClient operator = line.operator();
    RunResult run =
        operator.run(
            Question.newBuilder().setTop(3).setNeighbors(50).build(), Duration.ofMinutes(5));
    // The product commits no wrong list, so the audit is given wrong suspects: id 50 for id 1.
    List<Entry> wrong =
        List.of(run.list().get(0), run.list().get(1), new Entry("bank-03", RecordId.of(50), 0));
    RunRecord audit =
        operator.startAudit(
            new RunResult(run.run(), wrong, false), 0, List.of(), Duration.ofMinutes(5));
    assertEquals(
        "At rank 3 the committed list has id 1 of bank-02 with score 1226.0, but the audit found id 50 of bank-03 with score 650.0.",
        lastLine(cluster.run("results", "--run", audit.getQuestion().getRun(), "--wait").exits(1)));
  }

  @Test
  void aKeyStartsOneRunWhichOutlivesItsClient() {
    String run = cluster.run("run", "--key", "tonight", "--detach").ok().out().strip();
    assertEquals(run, line.run("--key", "tonight").get("run").stringValue());
    assertTrue(
        lastLine(cluster.run("cancel", run).exits(2)).contains("already ended as committed"));
  }

  @Test
  void aBanksCapEndsARunIncomplete() {
    cluster.run("cap", "--bank", "bank-02", 5).ok();
    try {
      JsonNode run = cluster.run("run", "--json").exits(3).json();
      assertTrue(run.get("reason").stringValue().contains("bank-02"), run::toString);
      assertTrue(run.at("/banks/1/disclosedRecords").longValue() <= 5);
      assertFalse(run.has("outliers"));
    } finally {
      cluster.run("cap", "--bank", "bank-02", "--reset").ok();
    }
  }

  @Test
  void badRequestsGetOneSentenceAndExitCodeTwo() {
    Map<String, CompletableFuture<Result>> commands = new TreeMap<>();
    commands.put("102", cluster.begin("run", "--neighbors", 101));
    commands.put("100,000", cluster.begin("run", "--top", 100_001));
    commands.put("no snapshot 9999", cluster.begin("run", "--snapshot", 9999));
    commands.put("ladder or classic", cluster.begin("run", "--method", "audit"));
    commands.put("no run 9999", cluster.begin("results", "--run", 9999));
    commands.put("time zone", cluster.begin("schedule", "--at", "02:00", "--zone", "Mars"));
    commands.forEach(
        (words, command) -> {
          Result result = command.join().exits(2);
          assertEquals("", result.out());
          assertTrue(lastLine(result).contains(words), result.err());
        });
  }

  @Test
  void aRefusedRunPrintsJsonIfAsked() {
    for (String option : List.of("--neighbors=101", "--top=100001", "--snapshot=9999")) {
      Result result = cluster.run("run", option, "--json").exits(2);
      assertEquals("refused", result.json().get("status").stringValue());
      assertEquals(lastLine(result), result.json().get("reason").stringValue());
      assertFalse(result.json().has("outliers"));
    }
  }

  @Test
  void neitherAnotherQuestionNorAnOldSnapshotDisplacesTheLatestList() {
    JsonNode older = line.run();
    JsonNode latest = line.run();
    line.run("--top", 5, "--neighbors", 3);
    line.run("--snapshot", older.get("snapshot").longValue());
    assertEquals(latest, cluster.run("results", "--json").ok().json());
  }

  private static String lastLine(Result result) {
    return result.err().lines().toList().getLast();
  }
}
