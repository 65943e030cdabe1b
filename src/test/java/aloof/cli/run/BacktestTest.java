package aloof.cli.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.BacktestClient;
import aloof.gateway.TrafficRecord;
import aloof.model.Refusal;
import aloof.proto.BacktestRequest;
import aloof.proto.Crossing;
import aloof.proto.FromBank;
import aloof.server.setup.ClusterFolder;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Doubles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Backtests on real processes, in one of two banks. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BacktestTest {
  private static final String BANK = "bank-01";
  private static final int RECORDS = 6000;
  private static final int TOP = 40;
  private static final List<String> NODES =
      List.of("bank-01-node-01", "bank-01-node-02", "bank-01-node-03");
  private static final String TRIED =
      """
      {"features": [{"name": "f2", "log": true, "scale": 0.3},
                    {"name": "f0", "missing": -25, "clip": [-30, 40], "scale": 7}]}
      """;

  private record Line(long id, double score) {}

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static final Map<Long, double[]> records = new TreeMap<>();
  private static Map<Long, double[]> inSnapshot;
  private static JsonNode night;

  @BeforeAll
  static void start() throws IOException {
    Path schema =
        file("schema.json", "{\"features\": [{\"name\": \"f0\", \"missing\": 0}, \"f1\", \"f2\"]}");
    cluster = TestCluster.start(dir, 2, 3, "--schema", schema, "--record-traffic");
    load(BANK, records, 0, RECORDS);
    // The holders of proofs about a bundle's rows tidy them differently, each in its own time.
    cluster.run("compact", "--bank", BANK).ok();
    load("bank-02", new TreeMap<>(), 100, RECORDS);
    inSnapshot = Map.copyOf(records);
    night = cluster.run("run", "--top", TOP, "--json").ok().json();
    // Replaces some records and adds others, at a position that no snapshot has.
    load(BANK, records, RECORDS - 300, 500);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static void load(String bank, Map<Long, double[]> into, long first, int count)
      throws IOException {
    Random random = new Random(first);
    StringBuilder csv = new StringBuilder("id,f0,f1,f2\n");
    for (long id = first; id < first + count; id++) {
      double[] values = random.doubles(3).map(share -> Math.tan(3.1 * (share - 0.5))).toArray();
      values[0] = id % 100 == 0 ? Double.NaN : values[0];
      into.put(id, values);
      csv.append(id).append(',').append(Doubles.join(",", values).replace("NaN", "")).append('\n');
    }
    cluster.run("ingest", "--bank", bank, file(bank + first + ".csv", csv.toString())).ok();
  }

  private static Path file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text);
  }

  private static Result backtest(Object... options) {
    return cluster.run(
        ObjectArrays.concat(
            new Object[] {"backtest", "--bank", BANK, "--top", TOP}, options, Object.class));
  }

  private static double[] tried(double[] values) {
    double log = Math.copySign(StrictMath.log1p(Math.abs(values[2])), values[2]);
    return new double[] {
      log / 0.3, Math.clamp(Double.isNaN(values[0]) ? -25 : values[0], -30, 40) / 7
    };
  }

  private static double[] inForce(double[] values) {
    return new double[] {Double.isNaN(values[0]) ? 0 : values[0], values[1], values[2]};
  }

  private static List<Line> bruteForce(
      Map<Long, double[]> given, UnaryOperator<double[]> schema, int k) {
    Map<Long, double[]> points = new TreeMap<>(Maps.transformValues(given, schema::apply));
    List<double[]> all = List.copyOf(points.values());
    return points.entrySet().parallelStream()
        .map(record -> new Line(record.getKey(), score(record.getValue(), all, k)))
        .sorted(Comparator.comparingDouble(Line::score).reversed().thenComparingLong(Line::id))
        .limit(TOP)
        .toList();
  }

  private static double score(double[] point, List<double[]> all, int k) {
    double[] squares = new double[all.size()];
    for (int other = 0; other < squares.length; other++) {
      for (int f = 0; f < point.length; f++) {
        double difference = point[f] - all.get(other)[f];
        squares[other] += difference * difference;
      }
    }
    // The first is the record itself.
    return Arrays.stream(squares).sorted().skip(1).limit(k).map(Math::sqrt).reduce(0, Double::sum);
  }

  private static List<Line> list(JsonNode report) {
    return report
        .get("outliers")
        .valueStream()
        .map(
            line ->
                new Line(
                    Long.parseLong(line.get("id").asString()), line.get("score").doubleValue()))
        .toList();
  }

  /** Last, since it leaves the cluster broken. */
  @Test
  @Order(Integer.MAX_VALUE)
  void theListIsBruteForcesWithoutCoordinatorsAndWithANodeDown() throws IOException {
    Path schema = file("tried.json", TRIED);
    List<Line> expected = bruteForce(records, BacktestTest::tried, 7);
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3");
    JsonNode report = backtest("--schema", schema, "--neighbors", 7, "--json").ok().json();
    assertEquals(expected, list(report));
    assertEquals(records.size(), report.get("records").intValue());
    assertEquals(
        bruteForce(inSnapshot, BacktestTest::inForce, 50),
        list(backtest("--snapshot", night.get("snapshot"), "--json").ok().json()));

    cluster.kill(NODES.getFirst());
    assertEquals(
        expected, list(backtest("--schema", schema, "--neighbors", 7, "--json").ok().json()));
  }

  @Test
  void itCountsKnownFraudsAndVerdicts() throws IOException {
    List<Long> listed = Lists.transform(bruteForce(records, BacktestTest::inForce, 50), Line::id);
    long unlisted =
        records.keySet().stream().filter(id -> !listed.contains(id)).findFirst().orElseThrow();
    String token =
        cluster
            .run("token", "create", "--bank", BANK, "--name", "ann", "--role", "analyst")
            .ok()
            .out()
            .strip();
    try (var api = cluster.folder().api(BANK, token)) {
      Map.of(listed.get(0), "fraud", listed.get(1), "benign", unlisted, "fraud")
          .forEach(
              (id, verdict) ->
                  api.call("PUT", "/v1/verdicts?id=" + id, Map.of("verdict", verdict)));
    }
    Path frauds =
        file(
            "frauds.csv",
            "id\n%d\n%d\n%2$d\n%d\n-1\n".formatted(listed.get(2), listed.getLast(), unlisted));
    assertEquals(
        List.of(
            "given stored listed",
            "known frauds 4 3 2",
            "verdict benign 1 1 1",
            "verdict fraud 2 2 1"),
        backtest("--frauds", frauds)
            .ok()
            .out()
            .lines()
            .limit(4)
            .map(line -> line.strip().replaceAll(" +", " "))
            .toList());
  }

  @Test
  void itSendsNothingLogsNothingAndLeavesTheProofs() throws IOException {
    // Any report of the last load is on record before the bank's answer to this.
    cluster.run("snapshot").ok();
    Eventually.holds(
        "every holder to have the night's proofs",
        () -> !proofs().getFirst().isEmpty() && Set.copyOf(proofs()).size() == 1);
    List<Map<Path, ByteString>> proofs = proofs();
    String disclosed = cluster.run("disclosures", "--bank", BANK, "--json").ok().out();
    List<FromBank> sent = sent();
    assertTrue(sent.stream().anyMatch(FromBank::hasSolved));

    backtest().ok();
    backtest("--schema", file("tried.json", TRIED)).ok();

    assertEquals(sent, sent());
    assertEquals(disclosed, cluster.run("disclosures", "--bank", BANK, "--json").ok().out());
    assertEquals(proofs, proofs());
  }

  private static List<Map<Path, ByteString>> proofs() {
    return NODES.stream().map(node -> proofsIn(cluster.dataDir(node).resolve("index"))).toList();
  }

  private static Map<Path, ByteString> proofsIn(Path folder) {
    Map<Path, ByteString> proofs = new TreeMap<>();
    try (var files = Files.newDirectoryStream(folder, "proofs.*[0-9]")) {
      for (Path file : files) {
        proofs.put(file.getFileName(), ByteString.copyFrom(Files.readAllBytes(file)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return proofs;
  }

  private static List<FromBank> sent() throws IOException {
    List<FromBank> sent = new ArrayList<>();
    for (String node : NODES) {
      Path record = cluster.dir().resolve("traffic/" + node + ".log");
      if (Files.exists(record)) {
        TrafficRecord.read(record).stream()
            .filter(Crossing::hasSent)
            .forEach(each -> sent.add(each.getSent()));
      }
    }
    return sent;
  }

  @Test
  void badInputIsRefused() throws IOException {
    assertRefused(
        "loaded without 'age'", "--schema", file("new.json", "{\"features\": [\"f1\", \"age\"]}"));
    assertRefused(
        "past 1e30",
        "--schema",
        file("tiny.json", "{\"features\": [{\"name\": \"f1\", \"scale\": 1e-30}]}"));
    assertRefused(
        "kind of id", "--schema", file("text.json", "{\"ids\": \"text\", \"features\": [\"f0\"]}"));
    assertRefused(
        "62 of the bank's records have an empty value",
        "--schema",
        file("strict.json", "{\"features\": [\"f0\"]}"));
    assertRefused("line 3", "--frauds", file("words.csv", "id\n1\nseven\n"));
    assertRefused("99", "--snapshot", 99);
    assertRefused("1,000", "--neighbors", 1001);
  }

  private static void assertRefused(String words, Object... options) {
    String said = backtest(options).exits(2).err();
    assertTrue(said.contains(words), said);
  }

  @Test
  void aLoadersKeyCantAsk() {
    ClusterFolder folder = cluster.folder();
    var client =
        new BacktestClient(folder.bank(BANK), folder.followGateways(BANK), folder.scheduler());
    assertThrows(
        Refusal.class, () -> client.run(BacktestRequest.newBuilder().setTop(1).setNeighbors(1)));
  }
}
