package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.sql.SqlSource;
import aloof.ingest.sql.SqlTable;
import aloof.ingest.sql.Watermark;
import aloof.ingest.table.Listener;
import aloof.ingest.table.ReadOptions;
import aloof.model.Schema;
import aloof.proto.WatermarkNote;
import aloof.storage.piece.Batch;
import aloof.testing.KnownBug;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a watermark must do on every database. Table t has the columns id, mark, a and b. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class WatermarkCases {
  /** Enough for several ranges, and too many to list in a note. */
  static final int MANY = 20_000;

  TestDatabase database;
  String query;
  ByteString note;
  Path marks;
  private Path dir;
  List<String> notes;
  private Schema schema;
  private boolean deleting;
  ReadOptions reading;

  abstract TestDatabase start(Path folder) throws Exception;

  /** The type of a time without a zone, in microseconds. */
  abstract String localTime();

  /** A table whose column g counts from 1. */
  abstract String series(int count);

  @BeforeAll
  void startDatabase(@TempDir Path folder) throws Exception {
    database = start(folder);
  }

  @AfterAll
  void stopDatabase() throws Exception {
    database.stop();
  }

  @BeforeEach
  void forget(@TempDir Path folder) {
    dir = folder;
    marks = folder.resolve("marks");
    note = null;
    schema = AB;
    deleting = false;
    reading = ReadOptions.DEFAULT;
    query = "SELECT * FROM t";
  }

  void table(String markType) throws SQLException {
    database.execute(
        "DROP TABLE IF EXISTS t",
        "CREATE TABLE t (id int, mark " + markType + " NULL, a real DEFAULT 1, b real DEFAULT 2)");
  }

  void insert(String rows) throws SQLException {
    database.execute("INSERT INTO t (id, mark) " + (rows.startsWith("(") ? "VALUES " : "") + rows);
  }

  List<Integer> night() {
    return night(database.url(), null);
  }

  /** The ids that a load takes. */
  List<Integer> night(String url, String overlap) {
    List<Integer> ids = new ArrayList<>();
    notes = new ArrayList<>();
    var source = new SqlSource(TestDatabase.at(url), query, "mark", overlap, false);
    try (var watermark = new Watermark(source, note, marks, false, notes::add);
        var scan = new Scan(schema, deleting, reading, null, Listener.SILENT);
        var table = new SqlTable(source, reading.idColumn(), watermark)) {
      scan.read(table, batch -> ids.addAll(ids(batch)));
      note = watermark.toNote();
    }
    return ids.stream().sorted().toList();
  }

  private static List<Integer> ids(Batch batch) {
    return Arrays.stream(batch.ids(), 0, batch.rows()).mapToObj(id -> (int) id).toList();
  }

  private List<Path> hashFiles() throws IOException {
    try (Stream<Path> files = Files.list(marks)) {
      return files.toList();
    }
  }

  /** A night long after the one before. */
  private List<Integer> laterNight() throws IOException {
    for (Path file : hashFiles()) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    }
    return night();
  }

  /** Gives a column of t another type. */
  String retype(String column, String type) {
    return "ALTER TABLE t ALTER COLUMN " + column + " SET DATA TYPE " + type;
  }

  void takesExactlyTheNewRows(String type, String low, String high) throws SQLException {
    table(type);
    assertEquals(List.of(), night());
    insert("(1, '%s'), (2, '%s')".formatted(low, low));
    assertEquals(List.of(1, 2), night());
    assertEquals(List.of(), night());
    insert("(3, '%s')".formatted(low));
    database.execute("UPDATE t SET a = 5 WHERE id = 1");
    assertEquals(List.of(1, 3), night(), "rows that share the watermark's value");
    insert("(4, '%s'), (5, '%s')".formatted(high, low));
    assertEquals(List.of(4, 5), night());
    assertEquals(List.of(), night());
    insert("(6, '%s')".formatted(low));
    assertEquals(List.of(6), night(), "a row behind the watermark");
  }

  @ParameterizedTest
  @CsvSource({
    "bigint, 9007199254740992, 9007199254740993",
    "'decimal(20, 6)', 1.25, 1.250001",
    "date, 2024-02-28, 2024-02-29",
    ", 2024-03-31 02:30:00.000001, 2024-03-31 02:30:00.000002"
  })
  void eachNightTakesExactlyTheNewRows(String type, String low, String high) throws SQLException {
    takesExactlyTheNewRows(type == null ? localTime() : type, low, high);
  }

  @Test
  void anotherIdColumnDoesNotShareTheWatermark() throws SQLException {
    table("int");
    insert("(1, 4), (2, 5)");
    query = "SELECT id, id + 10 AS refund, mark, a, b FROM t";
    assertEquals(List.of(1, 2), night());
    reading = Scanned.options("idColumn", "refund");
    assertRefused("another column of ids", this::night);
  }

  @Test
  void idsThatAreAllSpelledAnewMakeNoRowNew() throws SQLException {
    table("int");
    insert("(1, 3), (2, 4), (3, 5)");
    assertEquals(List.of(1, 2, 3), night());
    query = "SELECT concat('00', id) AS id, mark, a, b FROM t";
    assertRefused("as many others", this::night);
  }

  @Test
  @KnownBug("clients-widened-id-revives-records")
  void norDoSomeThatAre() throws SQLException {
    table("int");
    insert("(1, 3), (2, 4), (3, 5)");
    assertEquals(List.of(1, 2, 3), night());
    query = "SELECT concat(CASE id WHEN 1 THEN '0' ELSE '' END, id) AS id, mark, a, b FROM t";
    assertEquals(List.of(), night());
  }

  @Test
  void aRowThatCommitsLateIsTakenOnceItHas() throws SQLException {
    table(localTime());
    try (var slow = database.connect();
        var statement = slow.createStatement()) {
      slow.setAutoCommit(false);
      statement.execute("INSERT INTO t (id, mark) VALUES (1, '2024-01-01 11:50:00')");
      insert("(2, '2024-01-01 12:00:00'), (3, '2024-01-01 09:00:00')");
      assertEquals(List.of(2, 3), night());
      slow.commit();
    }
    assertEquals(List.of(1), night());
  }

  @Test
  void rowsFromTheFutureHideNoLaterOnes() throws SQLException {
    table(localTime());
    LocalDateTime now =
        LocalDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MILLIS).withNano(1000);
    insert("(1, '%s'), (2, '%s'), (3, '9999-12-31 23:59:59')".formatted(now, now.plusHours(7)));
    assertEquals(List.of(1, 2, 3), night());
    insert("(4, '%s')".formatted(now.plusSeconds(1)));
    assertEquals(List.of(4), night());
  }

  @Test
  void theRepeatedHourOfAutumnIsNotLost() throws SQLException {
    table(localTime());
    insert("(1, '2024-10-27 02:50:00')");
    night();
    insert("(2, '2024-10-27 02:10:00')");
    assertEquals(List.of(2), night());
  }

  @Test
  void anOverlapTakesRowsThatChangedWithoutANewValue() throws SQLException {
    table("int");
    insert("(1, 10), (2, 95), (3, 96), (4, 100)");
    night(database.url(), "10");
    database.execute("UPDATE t SET a = 7 WHERE id < 3");
    assertEquals(List.of(2), night(database.url(), "10"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"20240101", "'2024-01-01 12:00:00'"})
  void aCrowdAtOneValueIsTakenOnce(String value) throws SQLException {
    table(value.startsWith("'") ? localTime() : "int");
    insert(
        "SELECT g, %s%s FROM %s"
            .formatted(value.startsWith("'") ? "TIMESTAMP " : "", value, series(MANY)));
    assertEquals(MANY, night().size());
    insert("(0, %s)".formatted(value));
    assertEquals(List.of(0), night());
    assertEquals(List.of(), night());
    database.execute("UPDATE t SET a = 7 WHERE id = 1");
    assertEquals(List.of(1), night());
  }

  @Test
  void aSourceThatIsEmptyForAMomentIsNotTakenAgain() throws SQLException {
    table("int");
    insert("(1, 1), (2, 2)");
    night();
    database.execute("DELETE FROM t");
    assertEquals(List.of(), night());
    insert("(1, 1), (2, 2), (3, 1)");
    assertEquals(List.of(3), night());
  }

  @Test
  void aRowThatIsPutBackIsTakenAgain() throws SQLException {
    table("int");
    insert("(1, 1), (2, 2)");
    night();
    database.execute("DELETE FROM t WHERE id = 1");
    night();
    insert("(1, 1)");
    assertEquals(List.of(1), night());
  }

  /** Some nights a row arrives where another has left, so that no count changes. */
  @Test
  void anyMixOfChangesGivesExactlyTheNewAndChangedRows() throws SQLException {
    table("bigint");
    insert("SELECT g, g FROM " + series(MANY));
    assertEquals(MANY, night().size());
    var random = new SplittableRandom(12);
    int next = MANY + 1;
    for (int night = 0; night < 12; night++) {
      Set<Integer> expected = new TreeSet<>();
      for (int change = random.nextInt(6); change > 0; change--) {
        int old = 1 + random.nextInt(MANY / 20) * 20 + night;
        database.execute("DELETE FROM t WHERE id = " + old);
        expected.remove(old);
        int id = random.nextBoolean() ? old : next++;
        long[] values = {id == old ? -old : old, next++, night > 8 ? Long.MAX_VALUE : 0};
        insert("(%d, %d)".formatted(id, values[random.nextInt(values.length)]));
        expected.add(id);
      }
      if (night % 4 == 1) {
        database.execute(
            "DELETE FROM t WHERE mark BETWEEN 1 AND " + 700 * night + " AND id <= " + MANY);
        insert("SELECT g + %d, g + %1$d FROM %s".formatted(next, series(3000)));
        IntStream.rangeClosed(next + 1, next + 3000).forEach(expected::add);
        next += 3001;
      }
      assertEquals(List.copyOf(expected), night(), "night " + night);
    }
  }

  @Test
  void anotherMachineTakesExactlyTheNewRowsOrRefuses() throws SQLException {
    table("int");
    insert("SELECT g, g FROM " + series(MANY));
    night();
    marks = dir.resolve("elsewhere");
    insert("(-1, 30000)");
    assertEquals(List.of(-1), night());
    marks = dir.resolve("a third machine");
    insert("(-2, 5000)");
    assertRefused("missing or damaged", this::night);
    marks = dir.resolve("elsewhere");
    assertEquals(List.of(-2), night());
  }

  @Test
  void deletionsAreNotReplayedWithoutTheirFiles() throws SQLException {
    deleting = true;
    table("int");
    insert("SELECT g, g FROM " + series(6000));
    night();
    marks = dir.resolve("elsewhere");
    database.execute("DELETE FROM t WHERE mark <= 100");
    assertRefused("missing or damaged", this::night);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDamagedFileIsNotTrusted(int mark) throws Exception {
    table("int");
    insert("SELECT g, MOD(g, 2) FROM " + series(6000));
    night();
    zeroHashFiles();
    assertEquals(List.of(), night());
    zeroHashFiles();
    insert("(0, " + mark + ")");
    assertRefused("missing or damaged", this::night);
  }

  private void zeroHashFiles() throws IOException {
    for (Path file : hashFiles()) {
      Files.write(file, new byte[(int) Files.size(file)]);
    }
  }

  @Test
  void aLoadThatCannotKeepItsFilesIsRefused() throws Exception {
    table("int");
    insert("SELECT g, g FROM " + series(6000));
    Files.createFile(marks);
    assertRefused("Cannot write", this::night);
  }

  @Test
  void filesAreKeptThroughAnyNumberOfLoadsInADay() throws Exception {
    table("int");
    insert("SELECT g, g FROM " + series(3000));
    night();
    ByteString first = note;
    List<Integer> since = new ArrayList<>();
    for (int id = -1; id >= -20; id--) {
      insert("(" + id + ", 7)");
      since.addFirst(id);
      List<Integer> _ = id == -1 ? laterNight() : night();
    }
    note = first;
    assertEquals(since, night(), "after 20 undos");
  }

  @Test
  void filesAreKeptAsLongAsTheirLoadsCanBeUndoneAndNoLonger() throws Exception {
    table("int");
    insert("SELECT g, g FROM " + series(3000));
    night();
    ByteString first = note;
    List<Path> firstFiles = hashFiles();
    List<Integer> since = new ArrayList<>();
    for (int id = -1; id >= -15; id--) {
      insert("(" + id + ", 7)");
      since.addFirst(id);
      laterNight();
    }
    ByteString newest = note;
    laterNight();
    note = first;
    assertEquals(since, laterNight(), "after 15 undos");
    note = newest;
    for (int night = 0; night < 5; night++) {
      assertEquals(List.of(), laterNight());
    }
    assertTrue(firstFiles.stream().noneMatch(Files::exists));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 6000})
  void aSecondDeletionOfAnIdUnderOneValueIsTaken(int others) throws SQLException {
    deleting = true;
    table("int");
    insert("SELECT g, 1 FROM " + series(others));
    night();
    insert("(1, 1)");
    assertEquals(List.of(1), night());
    insert("(2, 2)");
    assertEquals(List.of(2), night());
    insert("(1, 1)");
    assertEquals(List.of(1), night(), "behind the watermark");
    assertEquals(List.of(), night());
  }

  @Test
  void widerTypesMakeNoRowNew() throws SQLException {
    table("int");
    insert("(1, 10), (2, 20), (3, 30)");
    night();
    for (String type : List.of("decimal(12, 2)", "decimal(20, 6)")) {
      database.execute(retype("mark", type), retype("id", type), retype("a", type));
      assertEquals(List.of(), night());
    }
    table("TIMESTAMP(0)");
    note = null;
    insert("(1, '2024-01-01 10:00:00'), (2, '2024-01-02 10:00:00')");
    night();
    database.execute(retype("mark", "TIMESTAMP(6)"));
    assertEquals(List.of(), night());
  }

  @Test
  void otherFeaturesMakeNoRowNew() throws SQLException {
    table("int");
    insert("(1, 1), (2, 5), (3, 5)");
    night();
    schema = Scanned.schema(false, "a");
    assertEquals(List.of(), night());
    schema = AB;
    database.execute("UPDATE t SET a = 5 WHERE id = 3");
    assertEquals(List.of(3), night());
    query = "SELECT b, a, mark, id FROM t";
    assertEquals(List.of(), night());
    schema = Scanned.schema(false, "a");
    database.execute("ALTER TABLE t DROP COLUMN b");
    query = "SELECT * FROM t";
    assertRefused("lacks a column", this::night);
  }

  @Test
  void anOverlapThatIsAddedLaterCoversItsWholeSpan() throws SQLException {
    table("int");
    insert("SELECT g, g FROM " + series(MANY));
    night();
    insert("(-1, 16000)");
    assertEquals(List.of(-1), night(database.url(), "5000"));
    database.execute("UPDATE t SET a = 7 WHERE id = 15001");
    insert("(-2, 14999)");
    assertEquals(List.of(-2, 15001), night(database.url(), "5000"));
    assertEquals(List.of(), night());
  }

  @Test
  void theNewestValueIsOpenAgainOnceAStrayRowIsGone() throws SQLException {
    table("int");
    insert("(1, 1), (2, 2), (3, 999999)");
    night();
    database.execute("DELETE FROM t WHERE id = 3");
    assertEquals(List.of(), night());
    database.execute("UPDATE t SET a = 7 WHERE id = 2");
    assertEquals(List.of(2), night());
  }

  @Test
  @KnownBug("loaders-K4-watermark-misses-and-revives")
  void aRowThatChangesUnderAnOldValueIsTaken() throws SQLException {
    table("int");
    insert("(1, 1), (2, 2)");
    night();
    database.execute("UPDATE t SET a = 7 WHERE id = 1");
    assertEquals(List.of(1), night());
  }

  @Test
  void onlyTheOverlapTellsACorrectionFromAFeatureThatMovesByItself() throws SQLException {
    table("int");
    insert("(1, 1), (2, 2), (3, 3)");
    night();
    database.execute("UPDATE t SET a = a + 1");
    assertEquals(List.of(3), night());
    night(database.url(), "999999");
    database.execute("UPDATE t SET a = a + 1");
    assertEquals(List.of(1, 2, 3), night(database.url(), "999999"));
  }

  @Test
  void aLoadThatFailedBeforeItsCommitHidesNothing() throws SQLException {
    table("int");
    insert("SELECT g, g FROM " + series(MANY));
    night();
    ByteString committed = note;
    insert("(-1, 5000), (-2, 30000)");
    night();
    note = committed;
    assertEquals(List.of(-2, -1), night());
  }

  @Test
  void aNoteOfTheFirstVersionGoesOn() throws SQLException {
    table("int");
    insert("(1, 1), (2, 5), (3, 5), (4, 6)");
    long second = Hashing.sha256().hashString("[2, 5, 1.0, 2.0]", UTF_8).asLong();
    note =
        WatermarkNote.newBuilder()
            .setKind("NUMBER")
            .setValue("5")
            .addTaken(second)
            .build()
            .toByteString();
    assertEquals(List.of(3, 4), night());
    insert("(5, 2)");
    assertEquals(List.of(5), night());
  }

  @Test
  void anEmptyWatermarkIsABadRow() throws SQLException {
    table("int");
    insert("(1, 1)");
    night();
    insert("(2, NULL)");
    assertRefused("The query, row 1, column 'mark': the watermark is empty.", this::night);
  }
}
