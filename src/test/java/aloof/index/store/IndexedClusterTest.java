package aloof.index.store;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.server.local.Launcher;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stored indexes in real processes. */
@Tag("long")
class IndexedClusterTest {
  private static final String NODE = "bank-01-node-01";

  private static List<String> files(TestCluster cluster, String suffix) {
    return Stream.of(folder(cluster).toFile().list())
        .filter(name -> name.endsWith(suffix))
        .toList();
  }

  private static Path folder(TestCluster cluster) {
    return cluster.dataDir(NODE).resolve("index");
  }

  private static boolean isSettled(TestCluster cluster) {
    return IndexFiles.areSettled(
        files(cluster, ""),
        name -> assertDoesNotThrow(() -> Files.readAllBytes(folder(cluster).resolve(name))));
  }

  private static void load(TestCluster cluster, int records, String... more) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "ingest",
                "--bank=bank-01",
                "--generate=cards",
                "--banks=1",
                "--records=" + records));
    arguments.addAll(List.of(more));
    cluster.run(arguments.toArray()).ok();
  }

  private static String digest(Result run) {
    return run.ok().json().path("digest").asString();
  }

  /** The index takes 270 MB. */
  @Test
  void aNodeWhoseIndexExceedsItsHeapWorksFromDisk(@TempDir Path folder) {
    Path dir = folder.resolve("cluster");
    ProcessBuilder up =
        Launcher.command(
            List.of("local", "up", dir.toString(), "--banks=1", "--nodes=1", "--features=40"));
    up.environment().put("ALOOF_JAVA_OPTS", "-Xmx256m");
    Aloof.start(up).join().ok();
    try (TestCluster cluster = new TestCluster(dir)) {
      long pid = cluster.pid(NODE);
      load(cluster, 5_000_000);
      String cold = digest(cluster.run("run", "--top=100", "--cold", "--json", "--deadline=10m"));
      Eventually.holds("the run's index, stored", () -> isSettled(cluster));
      assertEquals(pid, cluster.pid(NODE));
      Set<String> stored = Set.copyOf(files(cluster, ".blocks"));
      cluster.kill(NODE);
      Aloof.start(up).join().ok();
      assertEquals(cold, digest(cluster.run("run", "--top=100", "--json", "--deadline=10m")));
      assertEquals(stored, Set.copyOf(files(cluster, ".blocks")));
    }
  }

  @Test
  void aNodeIndexesForItselfAndAsAStandInAndCompactionErasesBoth(@TempDir Path folder) {
    try (TestCluster cluster = TestCluster.start(folder, 1, 3)) {
      load(cluster, 60_000);
      Eventually.holds("its own index and two more", () -> files(cluster, ".index").size() == 3);
      List<String> before = files(cluster, ".blocks");
      load(cluster, 60_000, "--night=2", "--only=delete");
      cluster.run("compact", "--bank=bank-01").ok();
      assertTrue(Collections.disjoint(before, files(cluster, ".blocks")));
    }
  }
}
