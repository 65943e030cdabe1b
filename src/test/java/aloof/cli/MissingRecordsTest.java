package aloof.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Result;
import aloof.testing.TestCluster;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** No slip at a bank keeps records out of the lists without a word. */
class MissingRecordsTest {
  @TempDir static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 2, 1, "--features", 2);
    for (String bank : new String[] {"bank-01", "bank-02"}) {
      cluster.run("ingest", "--bank", bank, "--time-column", "at", rows(id -> "" + id % 7)).ok();
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static Path rows(IntFunction<String> first) throws IOException {
    return Files.writeString(
        folder.resolve("rows.csv"),
        IntStream.range(0, 100)
            .mapToObj(id -> "%d,%s,%d,2026-05-01\n".formatted(id, first.apply(id), id % 11))
            .collect(Collectors.joining("", "id,f0,f1,at\n", "")));
  }

  private static Result atBank(Object... arguments) {
    return cluster.run(
        ObjectArrays.concat(arguments, new Object[] {"--bank", "bank-01"}, Object.class));
  }

  private static Result complete(Path file, Object... options) {
    Object[] load = {"ingest", file, "--time-column", "at", "--completes", "2026-05-01"};
    Object[] rejects = {"--rejects", folder.resolve("rejects.csv")};
    return atBank(
        ObjectArrays.concat(
            ObjectArrays.concat(load, rejects, Object.class), options, Object.class));
  }

  @Test
  void rejectedRowsCompleteNoDay() throws IOException {
    complete(rows(_ -> "bad"), "--strict").exits(2);
    complete(rows(_ -> "bad")).exits(2);
    assertEquals(101, Files.readAllLines(folder.resolve("rejects.csv")).size());
    Path oneBad = rows(id -> id == 0 ? "bad" : "" + id % 7);
    complete(oneBad, "--strict").exits(2);
    assertEquals("{}", atBank("feed", "--json").ok().json().toString());
    complete(oneBad).ok();
    assertEquals("2026-05-01", atBank("feed", "--json").ok().json().path("complete").asString());
  }

  @Test
  void aLoadWithoutItsTimeColumnDrawsAWarning() throws IOException {
    Path file = rows(id -> "" + id % 7);
    assertTrue(atBank("ingest", file, "--strict").exits(2).err().contains("no time column"));
    assertTrue(atBank("ingest", file, "--dry-run").exits(2).err().contains("no time column"));
    Path newId = Files.writeString(folder.resolve("new.csv"), "id,f0,f1\n500,1,2\n");
    assertTrue(atBank("ingest", newId, "--dry-run").ok().err().contains("no time column"));
  }

  @Test
  void anExpiryIsCountedShowsInTheNextListAndCanBeUndone() {
    JsonNode whole = cluster.run("run", "--top", 5, "--json").ok().json();
    String said = atBank("expire", "--before", "2026-06-01").ok().out();
    Matcher key = Pattern.compile("Expired 100 records .* key (\\S+)\\. ").matcher(said);
    assertTrue(key.find(), said);
    String again = atBank("expire", "--before", "2026-06-01").ok().out();
    assertTrue(again.contains("Expired 0 records") && again.contains(key.group(1)), again);
    assertTrue(cluster.run("run", "--top", 5).ok().out().contains("bank-01 has 0 records"));
    assertEquals(
        "[\"bank-01\"]",
        cluster.run("results", "--json").ok().json().path("shrunkBanks").toString());
    cluster.run("retire", "--snapshot", whole.path("snapshot")).ok();
    atBank("compact").ok();
    atBank("undo", "--key", key.group(1)).ok();
    assertEquals(
        whole.path("digest"), cluster.run("run", "--top", 5, "--json").ok().json().path("digest"));
  }

  @Test
  void aWindowEndsWithTheDayWhoseFeedsTheNightWaitsFor() {
    // A zone in which it is about 06:00, so that no night begins meanwhile.
    int hours = Math.floorMod(18 - LocalTime.now(ZoneOffset.UTC).getHour(), 24) - 12;
    ZoneOffset zone = ZoneOffset.ofHours(hours);
    cluster
        .run(
            "schedule",
            "--at",
            "02:00",
            "--zone",
            zone,
            "--wait-until",
            "03:00",
            "--method",
            "classic",
            "--question",
            "recent:last=24h")
        .ok();
    JsonNode run = cluster.run("run", "--question", "recent", "--json").ok().json();
    cluster.run("schedule", "--off").ok();
    assertEquals("classic", run.path("method").asString(), "another would make no night up");
    Instant until = Instant.parse(run.path("until").asString());
    assertEquals(LocalTime.MIDNIGHT, LocalTime.ofInstant(until, zone));
    assertEquals(until.minus(Duration.ofDays(1)).toString(), run.path("since").asString());
  }

  @Test
  void aRetentionThatMayMeanMonthsIsRefused() {
    String refusal = cluster.run("retention", "3m").exits(2).err();
    assertTrue(refusal.contains("minutes or months"), refusal);
  }
}
