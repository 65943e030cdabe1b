package aloof.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.model.Schema;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import aloof.synthetic.NamedCards;
import aloof.testing.TestCluster;
import aloof.web.http.Json;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Made-up card transactions with named features and text ids. */
public final class Cards {
  static final List<String> NAMES = NamedCards.FEATURES.stream().map(Schema.Feature::name).toList();
  static final double[] SCALES =
      NamedCards.FEATURES.stream().mapToDouble(Schema.Feature::scale).toArray();

  /** Ids that a page or a spreadsheet would misread. */
  static final String MARKUP = "<img src=x onerror=alert(1)>";

  static final String FORMULA = "=1+2";
  static final String LONG = "9007199254740993";
  public static final String AWKWARD = "a/../[%41] b+c,\"d\"&é";

  private Cards() {}

  public static Path schemaFile(Path folder) throws IOException {
    var features =
        IntStream.range(0, NAMES.size())
            .mapToObj(f -> Map.of("name", NAMES.get(f), "scale", SCALES[f]))
            .toList();
    return Files.writeString(
        folder.resolve("schema.json"),
        Json.MAPPER.writeValueAsString(Map.of("features", features, "ids", "text")));
  }

  public static Map<String, double[]> ordinary(long seed, int rows) {
    Random random = new Random(seed);
    Map<String, double[]> cards = new LinkedHashMap<>();
    while (cards.size() < rows) {
      cards.put("T" + random.nextLong(1_000_000_000L, 10_000_000_000L), NamedCards.draw(random));
    }
    return cards;
  }

  /** A transaction that only its amount sets apart. */
  public static double[] paying(double amount) {
    return new double[] {amount, 14, 12, 2, 0.1, 900};
  }

  public static String csv(Map<String, double[]> cards) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(Stream.concat(Stream.of("id"), NAMES.stream()).toList());
    cards.forEach(
        (id, values) ->
            lines.add(
                Stream.concat(Stream.of(id), DoubleStream.of(values).mapToObj(Double::toString))
                    .toList()));
    var text = new StringWriter();
    try (CsvWriter csv = CsvWriter.builder().build(text)) {
      lines.forEach(csv::writeRecord);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /** Loads as a bank's own program would, which is quicker than an upload. */
  public static void load(TestCluster cluster, String bank, Map<String, double[]> cards) {
    ClusterFolder folder = cluster.folder();
    var client = new BankClient(folder.gateways(bank), folder.bank(bank), folder.scheduler());
    byte[][] ids = cards.keySet().stream().map(id -> id.getBytes(UTF_8)).toArray(byte[][]::new);
    double[] values = cards.values().stream().flatMapToDouble(DoubleStream::of).toArray();
    try (Load load = client.load(UUID.randomUUID().toString())) {
      load.add(new Batch(ids.length, null, ids, null, values, null));
      load.commit();
    }
  }

  /** The contract's score of one record among these, by brute force. */
  public static double score(String id, Map<String, double[]> cards, int neighbors) {
    double[] own = cards.get(id);
    return cards.keySet().stream()
        .filter(other -> !other.equals(id))
        .mapToDouble(other -> distance(own, cards.get(other)))
        .sorted()
        .limit(neighbors)
        .reduce(0, Double::sum);
  }

  private static double distance(double[] p, double[] q) {
    double sum = 0;
    for (int f = 0; f < p.length; f++) {
      double gap = p[f] / SCALES[f] - q[f] / SCALES[f];
      sum += gap * gap;
    }
    return Math.sqrt(sum);
  }
}
