package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import aloof.testing.TestCluster;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LargeNodeTest {
  private static final int BATCH = 10_000;
  private static final int ROWS = 7_000_000;
  private static final long OUTLIER = (1L << 33) + 1;

  /** The rows are float64, so their values alone pass 2 GiB before the outlier is stored. */
  @Test
  void findsAnOutlierStoredPastTwoGibibytesOfOneNode(@TempDir Path dir) {
    double[] outlier = new double[40];
    Arrays.fill(outlier, 1000.1);
    double[] distances = new double[ROWS];
    try (TestCluster cluster = TestCluster.start(dir, 1, 1, "--features", "40")) {
      BankClient client = StoreCommandsTest.client(cluster, "bank-01");
      SplittableRandom random = new SplittableRandom(2);
      Load load = client.load("all");
      for (int from = 0; from < ROWS; from += BATCH) {
        double[] values = random.doubles(40L * BATCH).toArray();
        for (int i = 0; i < values.length; i++) {
          distances[from + i / 40] += (outlier[0] - values[i]) * (outlier[0] - values[i]);
        }
        load.add(Batch.of(LongStream.range(from, from + BATCH).toArray(), values));
      }
      load.add(Batch.of(new long[] {OUTLIER}, outlier));
      assertEquals(ROWS + 1, load.commit().getAdded());
      assertTrue(client.health().getBytes() > (1L << 31) + (100 << 20));

      var run = cluster.run("run", "--top", 1, "--json").ok().json();
      assertEquals(ROWS + 1, run.get("records").asLong());
      assertEquals(Long.toString(OUTLIER), run.get("outliers").get(0).get("id").asString());
      Arrays.sort(distances);
      double score = 0;
      for (int i = 0; i < 50; i++) {
        score += Math.sqrt(distances[i]);
      }
      assertEquals(score, run.get("outliers").get(0).get("score").asDouble());
    }
  }
}
