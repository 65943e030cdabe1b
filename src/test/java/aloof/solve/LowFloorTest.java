package aloof.solve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.task.ThreadScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The last list ended under nearly all scores, with as many records and the same schema. */
@Tag("long")
class LowFloorTest {
  /** A run's limits come from the JVM's heap, so each case has its own. */
  @ParameterizedTest
  @CsvSource({"4, 600000", "16, 400000"})
  void theNightCommitsOnASmallHeap(String features, String records)
      throws IOException, InterruptedException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                LowFloorTest.class.getName(),
                features,
                records)
            .redirectErrorStream(true)
            .start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, jvm.waitFor(), output);
  }

  static void main(String[] arguments) {
    int features = Integer.parseInt(arguments[0]);
    int records = Integer.parseInt(arguments[1]);
    try (var threads = new ThreadScheduler(2)) {
      var consortium = new MemoryConsortium(Schema.numbered(features, false), 1, 1, threads);
      var question = Question.newBuilder().setTop(100).setNeighbors(50);
      fill(consortium, records, 1);
      var _ = consortium.run(question).list();
      fill(consortium, records, 64);
      List<Entry> list = consortium.run(question).list();
      assertEquals(consortium.run(question.setCold(true)).list(), list);
    }
  }

  private static void fill(MemoryConsortium consortium, int records, int scale) {
    int features = consortium.schema.size();
    SplittableRandom random = new SplittableRandom(scale);
    float[] values = new float[records * features];
    for (int i = 0; i < values.length; i++) {
      values[i] = (float) (scale * random.nextGaussian());
    }
    long[] ids = LongStream.range(0, records).map(row -> 100 * row + scale).toArray();
    List<LiveRows> pieces = consortium.data.getFirst().getFirst();
    pieces.clear();
    pieces.add(
        new LiveRows(new MemoryRows("times " + scale, features, ids, values, null), new BitSet()));
  }
}
