package aloof.ingest;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Result;
import aloof.testing.TestCluster;
import aloof.web.Http;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Files of changes go to a bank of real processes. Each test has ids of its own. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ChangeFileTest {
  private static final String BANK = "bank-01";
  private static final String HEADER = "id,a,b,__op,lsn\n";
  private static TestCluster cluster;

  @TempDir Path dir;

  @BeforeAll
  static void start(@TempDir Path parent) throws IOException {
    Path schema = Files.writeString(parent.resolve("schema.json"), SchemaFile.format(Scanned.AB));
    cluster = TestCluster.start(parent, 1, 1, "--schema", schema);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static Result run(String command, Object... more) {
    return cluster.run(
        ObjectArrays.concat(new Object[] {command, "--bank", BANK}, more, Object.class));
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "changes", ".csv"), text);
  }

  private static Result apply(Path file, Object... more) {
    Object[] usual = {file, "--op-column", "__op", "--version-column", "lsn", "--json"};
    return run("ingest", ObjectArrays.concat(usual, more, Object.class));
  }

  private static List<Integer> counts(JsonNode receipt) {
    return Stream.of("read", "new", "replaced", "deleted", "passedOver")
        .map(field -> receipt.get(field).asInt())
        .toList();
  }

  /** The first feature of each id's record, or "none". */
  private static List<String> stored(Integer... ids) {
    return Stream.of(ids)
        .map(id -> Http.admin(cluster, BANK).get("/v1/record?id=" + id))
        .map(answer -> answer.status() == 404 ? "none" : answer.ok().at("/features/a").toString())
        .toList();
  }

  private static void assertRefused(String cause, Result result) {
    assertTrue(result.exits(2).err().contains(cause), result.err());
  }

  @Test
  void eachIdsLastChangeIsAppliedAndAReplayChangesNothing() throws IOException {
    Path changes =
        file(HEADER + "1,5,5,u,12\n1,1,1,c,10\n2,2,2,c,11\n2,,,D,13\n3,3,3,r,9\n4,4,4,c,9\n");
    JsonNode checked = apply(changes, "--dry-run").ok().json();
    assertEquals(
        List.of(4, 2), List.of(checked.get("rows").asInt(), checked.get("passedOver").asInt()));
    assertEquals(List.of(6, 3, 0, 0, 2), counts(apply(changes).ok().json()));
    run("delete", file("id\n3\n")).ok();
    assertEquals(
        List.of(1, 0, 0, 1, 0), counts(apply(file(HEADER + "4,,,Delete,14\n")).ok().json()));
    assertEquals(List.of(6, 0, 0, 0, 6), counts(apply(changes).ok().json()));
    assertEquals(List.of("5.0", "none", "none", "none"), stored(1, 2, 3, 4));
  }

  /** By pyarrow: 21 and 22 are inserted, 21 is updated with both its images, and 22 is deleted. */
  @Test
  void aChangeFeedOfDeltaLakeIsAppliedOnlyAsSuch() throws IOException {
    Path changes = dir.resolve("changes.parquet");
    Files.copy(getClass().getResourceAsStream("delta-changes.parquet"), changes);
    assertRefused("--op-column _change_type", run("ingest", changes));
    Result done =
        run(
            "ingest",
            changes,
            "--op-column=_change_type",
            "--version-column=_commit_version",
            "--json");
    assertEquals(List.of(5, 1, 0, 0, 3), counts(done.ok().json()));
    assertEquals(List.of("5.0", "none"), stored(21, 22));
  }

  @ParameterizedTest
  @CsvSource({
    "30, Op, I, D",
    "32, _fivetran_deleted, false, TRUE",
    "34, _ab_cdc_deleted_at, '', 2027-01-01",
    "36, __$operation, 4, 1",
    "140, _sdc_deleted_at, 0000-00-00 00:00:00, 1798761600000",
    "142, _metadata_change_type, UPDATE-INSERT, UPDATE-DELETE"
  })
  void soAreThoseOfOtherTools(int id, String column, String stores, String deletes)
      throws IOException {
    Path changes =
        file(
            "id,a,b,at,%s\n%d,1,1,2027-01-01 10:00:00.5,%s\n%d,1,1,2027-01-01T09:00:00Z,%s\n"
                .formatted(column, id, stores, id + 1, deletes));
    assertRefused("--op-column " + column, run("ingest", changes, "--version-column", "at"));
    run("ingest", changes, "--version-column", "at", "--op-column", column).ok();
    assertEquals(List.of("1.0", "none"), stored(id, id + 1));
  }

  @Test
  void anUpdateOfTheIdEndsTheOldRecord() throws IOException {
    apply(file(HEADER + "90,1,1,insert,1\n90,1,1,update_preimage,2\n91,1,1,update_postimage,2\n"))
        .ok();
    assertEquals(List.of("none", "1.0"), stored(90, 91));
  }

  @Test
  void storedRecordsSwapAndChangeTheirIdsOnce() throws IOException {
    Path first = file(HEADER + "100,1,1,+I,1\n101,2,2,+I,1\n102,3,3,+I,1\n");
    Path moves =
        file(
            HEADER
                + "100,,,-U,2\n101,1,1,+U,2\n101,,,-U,2\n100,2,2,+U,2\n102,,,-U,2\n103,3,3,+U,2\n");
    apply(first).ok();
    assertEquals(List.of(6, 1, 2, 1, 2), counts(apply(moves).ok().json()));
    assertEquals(List.of(3, 0, 0, 0, 3), counts(apply(first).ok().json()));
    assertEquals(List.of(6, 0, 0, 0, 6), counts(apply(moves).ok().json()));
    assertEquals(List.of("2.0", "1.0", "none", "3.0"), stored(100, 101, 102, 103));
  }

  @Test
  void anUpdatesImagesMayComeInTwoFilesButNeverEndItsRecord() throws IOException {
    apply(file(HEADER + "110,1,1,+I,1\n111,1,1,+I,1\n")).ok();
    Path cut = file(HEADER + "110,1,1,-U,2\n111,2,2,+U,2\n");
    Path rest = file(HEADER + "110,2,2,+U,2\n111,1,1,-U,2\n");
    assertRefused("110 has an image from before", apply(cut));
    assertRefused("111 has an image from before", apply(rest));
    assertEquals(List.of("1.0", "1.0"), stored(110, 111));
    apply(file(HEADER + "111,2,2,+U,2\n")).ok();
    apply(file(HEADER + "111,1,1,-U,2\n")).ok();
    assertEquals(List.of("1.0", "2.0"), stored(110, 111));
    apply(cut, rest).ok();
    assertEquals(List.of("2.0", "2.0"), stored(110, 111));
  }

  @Test
  void aRejectedUpdateLeavesItsRecord() throws IOException {
    Path rejects = dir.resolve("rejects.csv");
    apply(file(HEADER + "120,1,1,+I,1\n")).ok();
    Path changes =
        file(HEADER + "120,1,1,-U,2\n120,BAD,1,+U,2\n121,1,1,+I,1\n121,1,1,-U,2\n121,BAD,1,+U,2\n");
    assertEquals(List.of(5, 1, 0, 0, 2), counts(apply(changes, "--rejects", rejects).ok().json()));
    assertEquals(List.of("1.0", "1.0"), stored(120, 121));
    apply(file(Files.readString(rejects).replace("BAD", "7"))).ok();
    assertEquals(List.of("7.0", "7.0"), stored(120, 121));
  }

  @Test
  void soDoesOneWhoseOperationIsUnknown() throws IOException {
    apply(file(HEADER + "130,1,1,+I,1\n")).ok();
    Path changes = file(HEADER + "130,1,1,-U,2\n130,2,2,afterwards,2\n");
    apply(changes, "--rejects", dir.resolve("unknown.csv")).ok();
    assertEquals(List.of("1.0"), stored(130));
  }

  @ParameterizedTest
  @ValueSource(strings = {"150,2,2,+U,2,too many", "x150,2,2,+U,2", "150,2,2,+U,", "151,2,2,+I,2"})
  void anImageFromBeforeDeletesNothingWithoutOneFromAfter(String rest) throws IOException {
    apply(file(HEADER + "150,1,1,+I,1\n")).ok();
    Path changes = file(HEADER + "152,1,1,-U,2\n152,2,2,+U,2\n150,1,1,-U,2\n" + rest + "\n");
    assertRefused(
        "150 has an image from before", apply(changes, "--rejects", dir.resolve("bad.csv")));
    assertEquals(List.of("1.0"), stored(150));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "160 | batch | METADATA$ACTION | METADATA$ISUPDATE",
        "170 | _commit_version | _change_type | other"
      })
  void aDeletionAndAnInsertAreAnUpdateOfSnowflakeOrDelta(
      int id, String version, String op, String flag) throws IOException {
    String header = "id,a,b,%s,%s,%s\n".formatted(version, op, flag);
    IntFunction<String> first = n -> (id + n) + ",1,1,1,INSERT,false\n";
    IntFunction<String> before = n -> (id + n) + ",1,1,2,DELETE,true\n";
    IntFunction<String> after = n -> (id + n) + ",2,2,2,INSERT,true\n";
    Object[] options = {
      "--version-column", version, "--op-column", op, "--rejects", dir.resolve("bad.csv")
    };
    for (String rows :
        List.of(
            IntStream.range(0, 5).mapToObj(first).collect(joining()),
            before.apply(0) + after.apply(0) + before.apply(1) + after.apply(2),
            after.apply(1) + before.apply(2) + (id + 3) + ",1,1,2,DELETE,false\n")) {
      run("ingest", ObjectArrays.concat(options, file(header + rows))).ok();
    }
    Path misshapen = file(header + before.apply(4) + after.apply(4).replace("\n", ",more\n"));
    assertRefused("a bad row", run("ingest", ObjectArrays.concat(options, misshapen)));
    assertEquals(
        List.of("2.0", "2.0", "2.0", "none", "1.0"), stored(id, id + 1, id + 2, id + 3, id + 4));
  }

  @Test
  void theRecordStaysBetweenTheLoadsOfSuchAnUpdatesHalves() throws IOException {
    String header = "id,a,b,at,METADATA$ACTION,METADATA$ISUPDATE\n";
    for (String row : List.of("190,1,1,1,INSERT,false\n", "190,1,1,2,DELETE,true\n")) {
      run("ingest", file(header + row), "--version-column=at", "--op-column=METADATA$ACTION").ok();
    }
    assertEquals(List.of("1.0"), stored(190));
  }

  @Test
  void theirDeletionsMayStillRepeatARowsOwnVersion() throws IOException {
    String header = "id,a,b,at,METADATA$ACTION,METADATA$ISUPDATE\n";
    for (String row : List.of("180,1,1,1,INSERT,false\n", "180,1,1,1,DELETE,false\n")) {
      run("ingest", file(header + row), "--version-column=at", "--op-column=METADATA$ACTION").ok();
    }
    assertEquals(List.of("none"), stored(180));
  }

  @Test
  void refusalsShowOnlyTheEndOfACardNumber() throws IOException {
    Path twice = file(HEADER + "4012888888881881,1,1,c,1\n4012888888881881,2,1,u,1\n");
    String masked = "The id ************1881 ";
    assertRefused(masked + "appears twice", run("ingest", twice, "--op-column", "none"));
    assertRefused(
        masked + "appears twice", run("ingest", twice, "--op-column", "none", "--dry-run"));
    assertRefused(masked + "has two different rows", apply(twice));
    apply(file(HEADER + "4012888888881881,1,1,c,1\n")).ok();
    assertRefused(
        masked + "has the version", apply(file(HEADER + "4012888888881881,1,1,u,2027-01-01\n")));
  }

  @Test
  void unclearChangesAreRefused() throws IOException {
    Path one = file(HEADER + "40,1,1,c,1\n");
    assertRefused("--op-column __op", run("ingest", one));
    assertRefused("--op-column __op", run("delete", one));
    assertRefused("needs --version-column", run("ingest", one, "--op-column", "__op"));
    assertRefused("40 has two different rows", apply(file(HEADER + "40,1,1,c,1\n40,2,1,u,1\n")));
    assertRefused("no known operation", apply(file(HEADER + "40,1,1,remove,1\n")));
    assertRefused("lost digits", apply(file(HEADER + "40,1,1,c,1.7E+12\n")));
    assertRefused("are times", apply(file(HEADER + "40,1,1,c,1\n41,1,1,c,2027-01-01\n")));
    assertEquals(List.of("none"), stored(40));
    run("ingest", one, "--op-column", "none").ok();
  }

  @Test
  void versionsOfAnotherKindNeedAScopeOfTheirOwn() throws IOException {
    apply(file(HEADER + "50,1,1,c,16/B374D848\n")).ok();
    Path timed = file(HEADER + "50,2,2,u,2027-01-01\n");
    assertRefused("--version-scope", apply(timed));
    apply(timed, "--version-scope", "warehouse").ok();
    assertEquals(List.of("2.0"), stored(50));
  }

  @Test
  void aMendedRejectsFileHasItsRowsVersions() throws IOException {
    Path rejects = dir.resolve("rejects.csv");
    apply(
            file(HEADER + "60,BAD,1,c,1\n60,2,2,u,2\n61,BAD,1,+I,1\n62,1,1,c,1\n"),
            "--rejects",
            rejects)
        .ok();
    apply(file(Files.readString(rejects).replace("BAD", "7"))).ok();
    assertEquals(List.of("2.0", "7.0"), stored(60, 61));
  }

  /** It has no etag, which every upload needs once another test has erased a record early. */
  @Test
  @Order(1)
  void changesAreUploaded() {
    Http api = Http.admin(cluster, BANK);
    String changes = HEADER + "70,1,1,c,1\n70,2,2,u,2\n71,1,1,c,1\n71,,,d,2\n";
    assertTrue(api.send("POST", "/v1/loads", changes).error(400).contains("opColumn __op"));
    assertEquals(
        List.of(4, 1, 0, 0, 2),
        counts(api.send("POST", "/v1/loads?opColumn=__op&versionColumn=lsn", changes).ok()));
    assertEquals(List.of("2.0", "none"), stored(70, 71));
  }

  @Test
  void deletedRecordsStayGoneThroughABackupAndItsRestore() throws IOException {
    Path changes = file(HEADER + "80,1,1,c,1\n81,1,1,c,1\n82,1,1,c,1\n");
    apply(changes).ok();
    apply(file(HEADER + "81,,,d,2\n")).ok();
    run("delete", file("id\n82\n")).ok();
    run("compact", "--end-undo").ok();
    run("backup", "--to", dir.resolve("saved")).ok();
    cluster.wipe(BANK + "-node-01");
    cluster.up();
    run("restore", "--from", dir.resolve("saved")).ok();
    cluster.takeOver(BANK);
    assertEquals(List.of(3, 0, 0, 0, 3), counts(apply(changes).ok().json()));
    assertEquals(List.of("1.0", "none", "none"), stored(80, 81, 82));
  }
}
