package aloof.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.SchemaFile;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Schema.Feature;
import aloof.model.Transform;
import aloof.proto.ProcessConfig;
import aloof.server.process.Configs;
import aloof.sim.Pool;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Https;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Changes of schema on real processes. Every list is compared with the pooled one. */
@Tag("long")
class SchemaChangeTest {
  private static final List<String> BANKS = List.of("bank-01", "bank-02");
  private static final int ROWS = 400;

  /** Each bank's records, with the values that it was given. */
  private final Table<String, Long, Map<String, Double>> records = HashBasedTable.create();

  private final Random random = new Random(7);
  @TempDir Path dir;
  private TestCluster cluster;
  private int files;

  /** In loads from now on, the feature "a" is empty where this says. */
  private LongPredicate gaps = _ -> false;

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** Features such as "a" and "b/2.5". */
  private static Schema schema(String... features) {
    return new Schema(
        Stream.of(features)
            .map(
                text ->
                    new Feature(
                        text.substring(0, 1),
                        text.length() > 1 ? Double.parseDouble(text.substring(2)) : 1))
            .toList(),
        false);
  }

  private Path write(String extension, String text) throws IOException {
    return Files.writeString(dir.resolve(++files + extension), text);
  }

  private Path file(Schema schema) throws IOException {
    return write(".json", SchemaFile.format(schema));
  }

  private void start(Schema schema, String nodes) throws IOException {
    Path folder = dir.resolve("cluster");
    Aloof.run("local", "up", folder, "--nodes", nodes, "--schema", file(schema)).ok();
    cluster = new TestCluster(folder);
    for (String bank : BANKS) {
      load(bank, 0, ROWS, String.join("", schema.names())).ok();
    }
  }

  /** Loads new random values for a range of ids, one column for each letter. */
  private Result load(String bank, long from, long to, String columns, Object... options)
      throws IOException {
    List<String> names = Splitter.fixedLength(1).splitToList(columns);
    StringBuilder csv = new StringBuilder("id," + String.join(",", names) + "\n");
    Map<Long, Map<String, Double>> rows = new HashMap<>();
    for (long id = from; id < to; id++) {
      boolean gap = gaps.test(id);
      Map<String, Double> values =
          Maps.toMap(
              names, name -> gap && name.equals("a") ? Double.NaN : (float) random.nextGaussian());
      rows.put(id, values);
      csv.append(id).append(',').append(Joiner.on(',').join(values.values())).append('\n');
    }
    Object[] ingest = {"ingest", "--bank", bank, write(".csv", csv.toString().replace("NaN", ""))};
    Result result = cluster.run(ObjectArrays.concat(ingest, options, Object.class));
    if (result.exit() == 0) {
      records.row(bank).putAll(rows);
    }
    return result;
  }

  private JsonNode run(Object... options) {
    Object[] run = {"run", "--top", 20, "--neighbors", 5, "--json"};
    return cluster.run(ObjectArrays.concat(run, options, Object.class)).ok().json();
  }

  private JsonNode assertPooled(Schema schema) {
    Pool pool = new Pool(schema.scales());
    for (var cell : records.cellSet()) {
      pool.put(
          cell.getRowKey(),
          RecordId.of(cell.getColumnKey()),
          Pool.transform(
              schema, schema.names().stream().mapToDouble(cell.getValue()::get).toArray()));
    }
    JsonNode run = run();
    assertEquals(Entry.digest(pool.list(20, 5)), run.get("digest").stringValue());
    return run;
  }

  private void assertRerun(JsonNode run) {
    assertEquals(run.get("digest"), run("--snapshot", run.get("snapshot")).get("digest"));
  }

  private JsonNode newest() {
    return Iterables.getLast(cluster.run("schema", "--json").ok().json().get("versions"));
  }

  private void awaitInForce() {
    Eventually.holds("in force", () -> newest().get("status").stringValue().equals("in_force"));
  }

  private JsonNode get(String path) {
    var answer =
        Https.get(
            cluster,
            cluster.folder().apis("bank-01").getFirst() + path,
            cluster.folder().token("bank-01").orElseThrow());
    assertEquals(200, answer.statusCode(), answer::body);
    return JsonMapper.shared().readTree(answer.body());
  }

  /** Record 399 of the first bank is explained with these features, and its own values of them. */
  private void assertExplained(JsonNode run, Schema schema) {
    String path = "/v1/results/" + run.get("run").stringValue() + "/record?id=399";
    Eventually.holds("an explanation", () -> get(path).has("features"));
    JsonNode features = get(path).get("features");
    assertEquals(schema.names(), features.findValuesAsString("name"));
    assertEquals(
        Lists.transform(schema.names(), records.get("bank-01", 399L)::get),
        features.valueStream().map(each -> each.path("value").doubleValue(Double.NaN)).toList());
  }

  @Test
  void scalesOrderAndDroppedFeaturesChangeWithoutAReload() throws IOException {
    Schema first = schema("a", "b", "c", "d");
    start(first, "3,1");
    JsonNode old = assertPooled(first);

    Schema scaled = schema("a/0.1", "b", "c", "d/3");
    assertTrue(cluster.run("schema", "--set", file(scaled)).ok().out().contains("scale of d"));
    JsonNode second = assertPooled(scaled);
    assertNotEquals(old.get("digest"), second.get("digest"));

    // The same scales in the same places, so only the names tell an old index from a new one.
    Schema swapped = schema("c/0.1", "b", "d", "a/3");
    cluster.run("schema", "--set", file(swapped)).ok();
    assertPooled(swapped);

    Schema narrow = schema("d", "a/2");
    cluster.run("schema", "--set", file(narrow)).ok();
    load("bank-01", 390, 395, "ad").ok();
    load("bank-02", 300, 500, "ad").ok();
    JsonNode last = assertPooled(narrow);
    assertExplained(last, narrow);
    assertExplained(old, first);
    assertEquals(4, get("/v1/schema").get("version").intValue());
    assertEquals(
        List.of("4", "3", "2", "1"),
        cluster.run("snapshots", "--json").ok().json().findValuesAsString("schemaVersion"));
    assertRerun(old);
    cluster.run("audit", "--run", second.get("run").stringValue()).ok();

    // A compaction and an undo rewrite rows of both widths.
    var before = HashBasedTable.create(records);
    load("bank-01", 380, 398, "ad", "--key", "mistake").ok();
    cluster.run("compact", "--bank", "bank-01").ok();
    cluster.run("undo", "--bank", "bank-01", "--key", "mistake").ok();
    records.putAll(before);
    cluster.local().down();
    cluster.up();
    assertEquals(last.get("digest"), assertPooled(narrow).get("digest"));
    assertRerun(second);
  }

  private static Schema withA(Transform a, Transform b) {
    return new Schema(
        List.of(new Feature("a", 0.5, a), new Feature("b", 1, b), new Feature("c", 2)), false);
  }

  @Test
  void transformsChangeWithoutAReloadAndEmptyValuesStayEmpty() throws IOException {
    Schema first = withA(new Transform(3.0, null, false), Transform.NONE);
    gaps = id -> id % 7 == 0;
    start(first, "3,1");
    JsonNode old = assertPooled(first);

    Schema second =
        withA(new Transform(-9.0, List.of(-2.0, 1.0), true), new Transform(null, null, true));
    String changes = cluster.run("schema", "--set", file(second)).ok().out();
    assertTrue(
        changes.contains("missing of a 3.0 -> -9.0, clip of a none -> [-2.0, 1.0]"), changes);
    JsonNode run = assertPooled(second);
    assertTrue(run.get("newlyDisclosedRecords").intValue() >= 20, "other values leave anew");
    assertEquals(0, run("--snapshot", run.get("snapshot")).get("newlyDisclosedRecords").intValue());
    assertExplained(run, second);
    assertRerun(old);
    cluster.run("audit", "--run", run.get("run").stringValue()).ok();
    assertEquals(
        "{\"name\":\"b\",\"log\":true,\"scale\":1.0}",
        get("/v1/schema").at("/features/1").toString());
    cluster.run("compact", "--bank", "bank-01").ok();
    assertEquals("[\"a\"]", get("/v1/record?id=399").get("empty").toString());

    // Without a stand-in, the version waits for the last empty value, and no other may come.
    Schema third = withA(Transform.NONE, Transform.NONE);
    assertTrue(
        cluster
            .run("schema", "--set", file(third))
            .ok()
            .err()
            .contains("58 records with an empty"));
    assertTrue(load("bank-01", 0, 5, "abc").exits(2).err().contains("no 'missing' value"));
    assertTrue(
        cluster
            .run("backtest", "--bank", "bank-01", "--schema", file(third))
            .exits(2)
            .err()
            .contains("an empty value"));
    assertPooled(second);
    gaps = _ -> false;
    load("bank-01", 0, ROWS, "abc", "--key", "mended").ok();
    load("bank-02", 0, 7, "abc").ok();
    for (long id = 7; id < ROWS; id += 7) {
      records.remove("bank-02", id);
    }
    String ids = LongStream.range(1, 58).mapToObj(i -> 7 * i + "\n").collect(Collectors.joining());
    cluster.run("delete", "--bank", "bank-02", write(".csv", "id\n" + ids)).ok();
    awaitInForce();
    assertTrue(
        cluster
            .run("undo", "--bank", "bank-01", "--key", "mended")
            .exits(2)
            .err()
            .contains("an empty 'a'"));
    var before = HashBasedTable.create(records);
    load("bank-02", 8, 12, "abc", "--key", "mistake").ok();
    cluster.run("undo", "--bank", "bank-02", "--key", "mistake").ok();
    records.putAll(before);
    assertPooled(third);
    assertRerun(run);
  }

  @Test
  void aNewFeatureTakesEffectOnceNoRecordLacksIt() throws IOException {
    Schema first = schema("a", "b", "c");
    start(first, "1,1");
    JsonNode old = assertPooled(first);
    Schema wider = schema("e/0.5", "a", "b");
    assertTrue(cluster.run("schema", "--set", file(wider)).ok().err().contains("400 records"));
    assertEquals("[\"bank-01\",\"bank-02\"]", newest().get("toLoad").toString());

    assertTrue(load("bank-01", 0, 5, "abe").exits(2).err().contains("'c'"));
    load("bank-01", 0, ROWS, "abce").ok();
    Eventually.holds("one is left", () -> newest().get("toLoad").size() == 1);
    assertTrue(load("bank-01", 0, 5, "abc").exits(2).err().contains("'e'"));
    load("bank-02", 1, ROWS, "abce", "--key", "reload").ok();
    assertTrue(load("bank-02", 500, 503, "abc").ok().err().contains("without the announced 'e'"));
    assertPooled(first);
    assertTrue(cluster.run("schema", "--bank", "bank-02").ok().err().contains("has 4 records"));

    cluster.run("delete", "--bank", "bank-02", write(".csv", "id\n0\n500\n501\n502\n")).ok();
    records.row("bank-02").keySet().removeAll(Set.of(0L, 500L, 501L, 502L));
    awaitInForce();
    assertPooled(wider);
    assertTrue(
        cluster
            .run("undo", "--bank", "bank-02", "--key", "reload")
            .exits(2)
            .err()
            .contains("without 'e'"));
    assertRerun(old);

    // The dropped feature comes back, and only the bank that has loaded without it is awaited.
    cluster.run("schema", "--bank", "bank-01").ok();
    load("bank-01", 0, 7, "abe").ok();
    cluster.run("schema", "--set", file(first)).ok();
    Eventually.holds(
        "one is left", () -> newest().get("toLoad").toString().equals("[\"bank-01\"]"));
    load("bank-01", 0, 7, "abce").ok();
    awaitInForce();
    assertPooled(first);
  }

  private void restoreTheLedger() {
    List<String> coordinators = List.of("coordinator-1", "coordinator-2", "coordinator-3");
    coordinators.forEach(cluster::wipe);
    coordinators.forEach(cluster.local()::start);
    cluster.run("restore", "--ledger", "--from", dir.resolve("backup")).ok();
  }

  @Test
  void aBankThatJoinedWithAForgottenVersionAgreesToItAgain() throws IOException {
    start(schema("a", "b"), "1,1");
    cluster.run("backup", "--ledger", "--to", dir.resolve("backup")).ok();
    Schema later = schema("a/2");
    cluster.run("schema", "--set", file(later)).ok();
    awaitInForce();
    Path authority = cluster.local().addBank("east", 1);
    Path config = cluster.local().layout().config("east-node-01");
    var founded = Configs.read(config, ProcessConfig.getDefaultInstance()).toBuilder();
    Configs.write(config, founded.setSchema(later.toMessage()).build());
    cluster.run("banks", "--add", authority).ok();
    cluster.up();
    load("east", 0, ROWS, "a").ok();
    assertPooled(later);

    restoreTheLedger();
    cluster.run("banks", "--add", authority).ok();
    cluster.run("schema", "--set", file(later)).ok();
    awaitInForce();
    assertPooled(later);
  }

  @Test
  void aLedgerFromBeforeAChangeUsesItsNumberAgain() throws IOException {
    Schema first = schema("a", "b");
    start(first, "1,1");
    assertPooled(first);
    cluster.run("backup", "--ledger", "--to", dir.resolve("backup")).ok();
    cluster.run("schema", "--set", file(schema("a"))).ok();
    restoreTheLedger();
    cluster.up();

    Schema other = schema("b/3", "a");
    cluster.run("schema", "--set", file(other)).ok();
    assertEquals(2, newest().get("version").intValue());
    assertPooled(other);
    load("bank-01", 0, 5, "a").exits(2);
  }

  @Test
  void eachBankAgreesByCommandOrPolicyAndBadSchemasChangeNothing() throws IOException {
    Schema first = schema("a", "b");
    start(first, "1,1");
    Path key = cluster.dir().resolve("keys/bank-02-auditor.key");
    Path away = Files.move(key, dir.resolve("auditor.key"));
    Schema scaled = schema("a/4", "b");
    assertTrue(cluster.run("schema", "--set", file(scaled)).ok().out().contains("agree: bank-02"));
    assertTrue(
        cluster
            .run("schema", "--bank", "bank-02", "--agree", 2)
            .exits(2)
            .err()
            .contains("auditor"));
    assertPooled(first);
    Files.move(away, key);
    cluster.run("schema", "--bank", "bank-02", "--agree", 3).exits(2);
    cluster.run("schema", "--bank", "bank-02", "--agree", 2).ok();
    awaitInForce();
    assertEquals(SchemaFile.format(scaled), cluster.run("schema", "--show", 2).ok().out());

    cluster.run("policy", "--bank", "bank-02", "--any-schema", true).ok();
    Files.move(key, away);
    Schema third = schema("b/7", "a");
    cluster.run("schema", "--set", file(third)).ok();
    awaitInForce();

    Path text = file(new Schema(third.features(), true));
    assertTrue(cluster.run("schema", "--set", text).exits(2).err().contains("kind of id"));
    assertTrue(
        cluster.run("schema", "--set", file(schema("a/1e-200"))).ok().err().contains("1e30"));
    assertPooled(third);
    cluster.run("schema", "--set", file(third)).ok();
    assertEquals("withdrawn", newest().get("status").stringValue());
  }
}
