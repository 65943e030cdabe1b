package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.server.Launcher;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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
      var receipt = cluster.run("ingest", "--bank", "bank-01", out, "--json").ok().json();
      assertEquals(20011, receipt.get("replaced").asInt());
      var fromFiles = cluster.run("run", "--top", 100, "--json").ok().json();
      assertEquals(20011, fromFiles.get("records").asInt());
      assertEquals(direct.get("outliers"), fromFiles.get("outliers"));
    }
  }
}
