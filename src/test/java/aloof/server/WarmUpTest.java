package aloof.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class WarmUpTest {
  @Test
  void aNodeWithEnoughRecordsWarmsUpAndDisclosesNothing(@TempDir Path folder) {
    try (TestCluster cluster = TestCluster.start(folder, 1, 1)) {
      var before = cluster.run("disclosures", "--bank", "bank-01", "--json").ok().json();
      cluster
          .run("ingest", "--bank=bank-01", "--generate=cards", "--records=450000", "--banks=1")
          .ok();
      Path log = cluster.local().layout().log("bank-01-node-01");
      Eventually.holds("a warm-up", () -> read(log).contains("Warmed up"));
      assertEquals(before, cluster.run("disclosures", "--bank", "bank-01", "--json").ok().json());
      assertEquals("1", cluster.run("run", "--json").ok().json().path("run").asString());
    }
  }

  private static String read(Path log) {
    try {
      return Files.readString(log);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
