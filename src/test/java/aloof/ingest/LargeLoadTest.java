package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.server.local.Launcher;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LargeLoadTest {
  private static final int RECORDS = 4_000_000;

  @TempDir Path dir;

  /** The finished pieces on one node, with the times they were written. */
  private static Map<String, Long> pieces(TestCluster cluster) {
    File[] files = cluster.dataDir("bank-01-node-01").resolve("pieces").toFile().listFiles();
    return Arrays.stream(files)
        .filter(file -> !file.getName().endsWith(".tmp"))
        .collect(Collectors.toMap(File::getName, File::lastModified));
  }

  @Test
  void aKilledLoadResumesWithoutRewritingItsPiecesInAHeapSmallerThanTheFile() throws Exception {
    Aloof.run("generate", "uniform", "--records", RECORDS, "--banks", 1, "--out", dir).ok();
    try (TestCluster cluster = TestCluster.start(dir, 1, 3)) {
      ProcessBuilder ingest =
          Launcher.command(
              List.of(
                  "ingest",
                  "--json",
                  "--cluster",
                  cluster.dir().toString(),
                  "--bank",
                  "bank-01",
                  dir.resolve("bank-01.parquet").toString()));
      ingest.environment().put("ALOOF_JAVA_OPTS", "-Xmx640m");
      Process first = ingest.start();
      try {
        Eventually.holds("a third of the pieces are stored", () -> pieces(cluster).size() >= 24);
      } finally {
        first.destroyForcibly().waitFor();
      }
      Map<String, Long> stored = pieces(cluster);
      Result second = Aloof.start(ingest).join().ok();
      assertTrue(second.err().contains("resuming"), second.err());
      assertEquals(RECORDS, second.json().get("new").asInt());
      assertTrue(pieces(cluster).entrySet().containsAll(stored.entrySet()));
    }
  }

  @Test
  void generatedSlicesAndTheirNextNightGiveTheSameListAsTheFiles() {
    try (TestCluster cluster = TestCluster.start(dir, 1, 1)) {
      for (String night : List.of("", " --next-night")) {
        for (String slice : List.of("1/2", "2/2")) {
          String command =
              "ingest --bank bank-01 --generate planted --records 20011 --banks 1 --slice "
                  + slice
                  + night;
          cluster.run((Object[]) command.split(" ")).ok();
        }
      }
      var direct = cluster.run("run", "--top", 100, "--json").ok().json();
      Path out = dir.resolve("files");
      Aloof.run(
              "generate", "planted", "--records", 20011, "--banks", 1, "--next-night", "--out", out)
          .ok();
      var receipt =
          cluster
              .run("ingest", "--bank", "bank-01", out, "--accept-stripping", "--json")
              .ok()
              .json();
      assertEquals(20011, receipt.get("replaced").asInt());
      var fromFiles = cluster.run("run", "--top", 100, "--json").ok().json();
      assertEquals(20011, fromFiles.get("records").asInt());
      assertEquals(direct.get("outliers"), fromFiles.get("outliers"));
    }
  }

  @Test
  void generatedRecordsExpireByTheirTimesWhetherTheyCameFromFilesOrNot() {
    String data = "cards --records 9000 --weights 2,1 --days 10";
    Path out = dir.resolve("files");
    Aloof.run((Object[]) ("generate " + data + " --times --out " + out).split(" ")).ok();
    try (TestCluster cluster = TestCluster.start(dir, 2, 1)) {
      Function<String, Result> run = words -> cluster.run((Object[]) words.split(" "));
      run.apply("ingest --bank bank-01 --generate " + data).ok();
      run.apply("ingest --bank bank-02 --time-column time " + out.resolve("bank-02.parquet")).ok();
      for (String bank : List.of("bank-01", "bank-02")) {
        String night =
            "ingest --json --bank " + bank + " --generate " + data + " --night 2 --only ";
        run.apply(night + "load").ok();
        run.apply("expire --before 2009-12-23 --bank " + bank).ok();
        assertEquals(0, run.apply(night + "delete").ok().json().get("deleted").asInt());
      }
      assertEquals(9000, run.apply("run --top 10 --json").ok().json().get("records").asInt());
      for (String bad :
          List.of("--night 0", "--only load", "--night 2 --only half", "--uneven", "--banks 3")) {
        run.apply("ingest --bank bank-01 --generate " + data + " " + bad).exits(2);
      }
    }
  }
}
