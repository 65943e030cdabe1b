package aloof.cli.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Aloof;
import aloof.testing.Https;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** On real processes: a CSV file with two readings changes nothing until one is declared. */
class CsvDeclarationsTest {
  private static final String BANK = "bank-01";

  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir, 1, 1, "--features", 2, "--ids", "text");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "in", ".csv"), text);
  }

  private static Result run(Object... arguments) {
    return cluster.run(ObjectArrays.concat(arguments, new Object[] {"--bank", BANK}, Object.class));
  }

  private static void assertAsksFor(String option, Result result) {
    assertTrue(result.exits(2).err().contains(option), result.err());
  }

  private static void assertAsksFor(String parameter, HttpResponse<String> answer) {
    assertEquals(400, answer.statusCode(), answer.body());
    assertTrue(answer.body().contains(" " + parameter), answer.body());
  }

  private static void assertStored(String id, double first) {
    assertEquals(
        first, run("record", "--id", id, "--json").ok().json().at("/features/f0").doubleValue());
  }

  private static void assertAbsent(String id) {
    run("record", "--id", id).exits(2);
  }

  @Test
  void strayQuotesHideNoRow() throws IOException {
    run("ingest", file("id,f0,f1\nA1,1,2\nA2,3,4\n")).ok();
    Path closed = file("id,shop\nA1,\"Joe\nA2, Pipe 5\"\n");
    assertAsksFor("--quote none", run("backtest", "--neighbors", 1, "--frauds", closed));
    run("backtest", "--neighbors", 1, "--frauds", closed, "--quote", "none").ok();
    assertAsksFor("--quote none", run("delete", closed));
    assertStored("A1", 1);
    run("delete", closed, "--quote", "none").ok();
    assertAbsent("A1");
    assertAbsent("A2");
  }

  @Test
  void aNoteThatHoldsARowLoadsAsOneRecord() throws IOException {
    Path notes = file("id,f0,f1,note\nB1,1,2,\"It was\nB2,7,8,x\"\n");
    assertAsksFor("--multiline", run("ingest", notes));
    run("ingest", notes, "--multiline").ok();
    assertStored("B1", 1);
    assertAbsent("B2");
  }

  @Test
  void aRenamedSecondHeaderSwapsNoFeatures() throws IOException {
    Path joined = file("id,f0,f1\nC1,1,200\nkey,y,x\nC2,200,1\n");
    assertAsksFor("--single-header", run("ingest", joined, "--rejects", dir.resolve("bad.csv")));
    assertAbsent("C2");
  }

  @Test
  void totalsAboveAveragesAreNoRecords() throws IOException {
    Path sheet = file("id,f0,f1\nD1,1,2\nD2,3,4\nSumme,4,6\nMittel,2,3\n");
    assertAsksFor("--id-pattern", run("ingest", sheet));
    assertAsksFor("--expect-rows", run("ingest", sheet, "--expect-rows", 2));
    assertAbsent("D1");
    run("ingest", sheet, "--id-pattern", "D\\d+", "--rejects", dir.resolve("totals.csv")).ok();
    assertStored("D2", 3);
    assertAbsent("Summe");
  }

  @Test
  void anUploadTakesTheSameDeclarations() {
    String text = "id,f0,f1,shop\nE%s,1,2,\"Joe\nE9,3,4,Pipe 5\"\n";
    assertAsksFor("multiline", upload("loads?name=a", text.formatted(1)));
    assertRows(1, upload("loads?multiline=true", text.formatted(1)));
    assertRows(2, upload("loads?quote=none", text.formatted(2)));
    assertStored("E9", 3);
    String names = "id,f0,f1\nalice,5,6\n";
    assertAsksFor("idPattern", upload("loads?name=b", names));
    assertAsksFor("expectRows", upload("loads?expectRows=2", names));
    assertRows(1, upload("loads?idPattern=al.*", names));
    assertAsksFor("idPattern", upload("deletions?dryRun=true", names));
    assertRows(1, upload("deletions?dryRun=true&expectRows=1", names));
  }

  @Test
  void rowsThatMayBeginWithNamesLoadOnceDeclared() throws IOException {
    String text = "id,f0,f1,label\nG1,1,2,0,\nG2,3,4,1,\n";
    assertAsksFor("--trailing-separator", run("ingest", file(text)));
    run("ingest", file(text), "--trailing-separator").ok();
    assertStored("G2", 3);
    assertAsksFor("trailingSeparator", upload("deletions?dryRun=true", text));
    assertRows(2, upload("deletions?dryRun=true&trailingSeparator=true", text));
    assertRows(2, upload("loads?trailingSeparator=true", text.replace('G', 'H')));
  }

  @Test
  void aDeletionAsksForTheFormOfDottedVersions() throws IOException {
    Path rows = file("id,f0,f1,v\nF1,1,2,2025-01-15\nF2,3,4,2025-01-15\n");
    run("ingest", rows, "--version-column", "v").ok();
    String older = "id,v\nF1,01.02.2025\nF2,01.02.2025\n";
    assertAsksFor("--time-format", run("delete", file(older), "--version-column", "v"));
    assertAsksFor("timeFormat", upload("deletions?dryRun=true&versionColumn=v", older));
    assertRows(0, upload("deletions?dryRun=true&versionColumn=v&timeFormat=MM.dd.yyyy", older));
    assertRows(2, upload("deletions?dryRun=true&versionColumn=v&timeFormat=dd.MM.yyyy", older));
    Path mixed = file("id,v\nF1,01.02.2025\nF2,02.01.2025\n");
    run("delete", mixed, "--version-column", "v", "--time-format", "MM.dd.yyyy").ok();
    assertStored("F1", 1);
    assertAbsent("F2");
  }

  @Test
  void theDraftOfASchemaNamesTheOptions() throws IOException {
    Path sample = file("id,f0,note\nann,1,\"a\nb\"\nbob,2,\n");
    String notes = Aloof.run("schema", sample).ok().err();
    assertTrue(notes.contains("--multiline") && notes.contains("--id-pattern"), notes);
  }

  private static HttpResponse<String> upload(String path, String text) {
    JsonNode status = cluster.status();
    String url = status.at("/api/" + BANK).asString() + "/v1/" + path;
    return Https.send(cluster, "POST", url, status.at("/tokens/" + BANK).asString(), text);
  }

  private static void assertRows(int rows, HttpResponse<String> answer) {
    assertEquals(200, answer.statusCode(), answer.body());
    assertEquals(rows, JsonMapper.shared().readTree(answer.body()).get("rows").intValue());
  }
}
