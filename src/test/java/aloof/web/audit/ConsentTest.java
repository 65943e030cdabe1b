package aloof.web.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the operator can draw out of real banks that have changed none of their policy. */
class ConsentTest {
  private static final List<String> BANKS = List.of("bank-01", "bank-02");
  private static final int HOURS = 48;
  private static final int AN_HOUR = 600;

  private final Instant start =
      Instant.now().truncatedTo(ChronoUnit.HOURS).minus(HOURS, ChronoUnit.HOURS);

  @TempDir private Path folder;

  private TestCluster loaded(Object... options) throws IOException {
    TestCluster cluster = TestCluster.start(folder, 2, 1, options);
    Random random = new Random(20);
    for (String bank : BANKS) {
      StringBuilder csv = new StringBuilder("id,f0,f1,at\n");
      for (int id = 0; id < HOURS * AN_HOUR; id++) {
        csv.append(
            "%d,%s,%s,%s\n"
                .formatted(
                    id, Math.exp(random.nextGaussian()), random.nextGaussian(), at(id / AN_HOUR)));
      }
      Path file = Files.writeString(folder.resolve(bank + ".csv"), csv);
      cluster.run("ingest", "--bank", bank, "--time-column", "at", file).ok();
    }
    return cluster;
  }

  private Instant at(int hour) {
    return start.plus(hour, ChronoUnit.HOURS);
  }

  private JsonNode hours(TestCluster cluster, int first, int count, int top) {
    return cluster
        .run("run", "--since", at(first), "--until", at(first + count), "--top", top, "--json")
        .json();
  }

  private static void assertStopped(JsonNode run, String... words) {
    assertEquals("incomplete", run.path("status").asString(), () -> run.path("status").toString());
    for (String word : words) {
      assertTrue(run.path("reason").asString().contains(word), run::toString);
    }
  }

  @Test
  void theOperatorGetsOnlyTheAllowanceAndTheNightStillCommits() throws IOException {
    try (TestCluster cluster = loaded("--features", 2)) {
      assertEquals("refused", hours(cluster, 0, 7, 10).path("status").asString());
      for (String bank : BANKS) {
        cluster.run("policy", "--bank", bank, "--fine-windows", true).ok();
      }
      JsonNode greedy = hours(cluster, 0, 7, 100_000);
      assertStopped(greedy, "beyond the allowances", "--agree top=100000,neighbors=50,window=7h");
      assertEquals(0, greedy.path("disclosedRecords").asInt(-1));

      // Each hour is listed whole, until the allowance is spent.
      for (int hour = 0; hour < 3; hour++) {
        JsonNode run = hours(cluster, hour, 1, 2 * AN_HOUR);
        assertEquals(2 * AN_HOUR, run.path("newlyDisclosedRecords").asInt(), run::toString);
        assertEquals(AN_HOUR, run.at("/banks/1/newlyDisclosedRecords").asInt());
      }
      assertStopped(
          hours(cluster, 3, 1, 2 * AN_HOUR),
          "its allowance of 2,000 new records in 24 hours",
          "the auditors of bank-0");
      JsonNode again = hours(cluster, 0, 1, 2 * AN_HOUR);
      assertEquals("committed", again.path("status").asString());
      assertEquals(0, again.path("newlyDisclosedRecords").asInt(-1));

      cluster.scheduleSoon(ZoneId.of("UTC"), "--question", "full", "--question", "recent:last=24h");
      for (String question : List.of("full", "recent")) {
        Eventually.holds(
            "the night's list " + question,
            () -> cluster.run("results", "--question", question).exit() == 0);
      }

      assertStopped(hours(cluster, 4, 1, 1000), "its allowance", "kept for the schedule");
      for (String bank : BANKS) {
        cluster.run("policy", "--bank", bank, "--agree", "top=1200,window=1h").ok();
      }
      assertEquals("committed", hours(cluster, 4, 1, 1200).path("status").asString());
      String policy = cluster.run("policy", "--bank", "bank-01").ok().out();
      assertTrue(policy.contains("top=1200,neighbors=50,window=1h"), policy);
      assertTrue(policy.contains("5,000 distinct records"), policy);
      assertTrue(policy.contains("Other values or members make a record count again"), policy);
    }
  }

  @Test
  void anExplicitCapInATrialLiftsTheAllowance() throws IOException {
    try (TestCluster cluster = loaded("--features", 2, "--disclosure-cap", 4500)) {
      assertEquals(8400, hours(cluster, 0, 7, 100_000).path("disclosedRecords").asInt());
      assertStopped(hours(cluster, 7, 1, 2 * AN_HOUR), "its disclosure cap of 4,500");
    }
  }
}
