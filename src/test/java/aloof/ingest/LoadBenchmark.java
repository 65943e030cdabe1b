package aloof.ingest;

import static aloof.synthetic.Generator.FEATURES;

import aloof.ingest.table.Listener;
import aloof.ingest.table.Parallel;
import aloof.storage.load.BankClient;
import aloof.synthetic.GeneratedFiles;
import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import aloof.synthetic.Workload;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times loads into a fresh bank of three real nodes: {@code mvn test -Dtest=LoadBenchmark
 * [-Drecords=N]}. The large loads time the whole command, the small ones a running client.
 */
class LoadBenchmark {
  private static final String BANK = "bank-01";
  private static final int RECORDS = Integer.getInteger("records", 20_000_000);
  private static final int WARM_UP_LOADS = 50;
  private static final int SMALL_LOADS = 1000;

  @TempDir Path dir;

  @Test
  void parquet() {
    GeneratedFiles.write(cards(RECORDS), dir);
    time(dir.resolve(BANK + ".parquet"), RECORDS);
  }

  @Test
  void csv() throws IOException {
    time(writeCsv(new Slice(cards(RECORDS / 2), 0, 0, 1)), RECORDS / 2);
  }

  @Test
  void smallLoads() throws IOException {
    int loads = WARM_UP_LOADS + SMALL_LOADS;
    Generator data = cards(100 * loads);
    double[] millis = new double[loads];
    try (TestCluster cluster = TestCluster.start(dir, 1, 3)) {
      var folder = cluster.folder();
      var client = new BankClient(folder.gateways(BANK), folder.bank(BANK), folder.scheduler());
      var loader = new Loader(client, LoadKeys.keptIn(dir, BANK, Listener.SILENT), Listener.SILENT);
      for (int load = 0; load < loads; load++) {
        var input = new InputFiles(List.of(writeCsv(new Slice(data, 0, load, loads))));
        long start = System.nanoTime();
        loader.files(input, LoadOptions.INGEST);
        millis[load] = (System.nanoTime() - start) / 1e6;
      }
    }
    double[] sorted = Arrays.stream(millis).skip(WARM_UP_LOADS).sorted().toArray();
    System.out.printf(
        "100-row loads: median %.0f ms, 99th percentile %.0f ms, worst %.0f ms%n",
        sorted[SMALL_LOADS / 2], sorted[SMALL_LOADS * 99 / 100], sorted[SMALL_LOADS - 1]);
  }

  private static Generator cards(int records) {
    return new Generator(Workload.CARDS, 1, records, 1, false);
  }

  private void time(Path file, int records) {
    try (TestCluster cluster = TestCluster.start(dir, 1, 3)) {
      long start = System.nanoTime();
      cluster.run("ingest", "--bank", BANK, file).ok();
      double seconds = (System.nanoTime() - start) / 1e9;
      System.out.printf(
          "%s: %,d records in %.1f s, %,.0f a second%n",
          file.getFileName(), records, seconds, records / seconds);
    }
  }

  private Path writeCsv(Slice slice) throws IOException {
    String header =
        IntStream.range(0, FEATURES).mapToObj(f -> ",f" + f).collect(Collectors.joining());
    Stream<String> parts =
        Stream.concat(
            Stream.of("id" + header),
            Parallel.map(slice.holdings(1).split(), LoadBenchmark::lines));
    try (var out = Files.newBufferedWriter(dir.resolve(BANK + ".csv"))) {
      for (var part = parts.iterator(); part.hasNext(); ) {
        out.write(part.next());
      }
    }
    return dir.resolve(BANK + ".csv");
  }

  private static String lines(Slice.Span span) {
    var text = new StringBuilder();
    long[] ids = span.ids();
    float[] values = span.values();
    for (int row = 0; row < ids.length; row++) {
      text.append('\n').append(ids[row]);
      for (int f = 0; f < FEATURES; f++) {
        text.append(',').append(values[row * FEATURES + f]);
      }
    }
    return text.toString();
  }
}
