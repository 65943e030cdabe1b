package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.sql.SqlSource;
import aloof.ingest.table.ReadOptions;
import aloof.proto.LoadReceipt;
import aloof.proto.VersionRules.Adoption.Choice;
import aloof.storage.piece.Version;
import aloof.storage.replica.TestBank;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  /** Enough for several blocks. */
  static final int MANY = 20_000;

  TestDatabase database;
  String query;
  TestBank bank;
  LoadReceipt receipt;
  Path dir;

  /** As under --changes versioned. */
  boolean trustsVersions;

  List<String> notes;

  private String watermark;
  private boolean deleting;
  private boolean completing;
  Choice choice;
  Path rejects;
  ReadOptions reading;

  abstract TestDatabase start(Path folder) throws Exception;

  /** The type of a time without a zone, in microseconds. */
  abstract String localTime();

  /** A table whose column g counts from 1. */
  abstract String series(int count);

  boolean usuallyTrustsVersions() {
    return true;
  }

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
    bank = new TestBank(AB);
    trustsVersions = usuallyTrustsVersions();
    watermark = "mark";
    deleting = false;
    choice = Choice.ASK;
    completing = false;
    rejects = null;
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
    notes = new ArrayList<>();
    var feed = new SqlSource.Feed(watermark, trustsVersions, overlap, false, choice);
    receipt =
        new Loader(bank.client(), LoadKeys.random(), notes::add, completing, _ -> {})
            .query(
                new SqlSource(TestDatabase.at(url), query, feed),
                dir,
                new LoadOptions(reading, deleting, false, false, rejects))
            .stored();
    return bank.idsOf(receipt);
  }

  @Test
  void onlyNewRejectsKeepADayFromBeingComplete() throws SQLException {
    table("int");
    rejects = dir.resolve("rejects.csv");
    completing = true;
    insert("SELECT g, g FROM " + series(20));
    database.execute("UPDATE t SET a = NULL WHERE id = 1", "UPDATE t SET mark = NULL WHERE id = 2");
    assertEquals(18, night().size());
    assertEquals(List.of(), night());
    insert("(21, 21)");
    assertEquals(List.of(21), night());
    assertEquals(2, receipt.getRejected());
    insert("(22, 22), (23, 23)");
    database.execute("UPDATE t SET a = NULL WHERE id > 21");
    assertRefused("not complete", this::night);
    assertRefused("not complete", this::night);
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
  void idsThatAreAllSpelledAnewMakeNoRowNew() throws SQLException {
    table("int");
    insert("(1, 3), (2, 4), (3, 5)");
    assertEquals(List.of(1, 2, 3), night());
    query = "SELECT concat('00', id) AS id, mark, a, b FROM t";
    assertEquals(List.of(), night());
  }

  @Test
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

  @ParameterizedTest
  @CsvSource({"1, false", "3000, false", "3000, true"})
  void theNoteOfAFeedByIdsKeepsNone(int rows, boolean versioned) throws SQLException {
    trustsVersions = versioned;
    watermark = "id";
    table("int");
    // Each id is 3 more than a multiple of 10.
    insert("SELECT 730000003 + 970 * g, 1 FROM " + series(rows));
    assertEquals(rows, night().size());
    insert("(740000003, 1), (13, 1)");
    assertEquals(List.of(13, 740_000_003), night());
    database.execute("UPDATE t SET a = 7 WHERE id = 740000003");
    assertEquals(List.of(740_000_003), night());
    assertEquals(List.of(), night());
    assertNoteIsRound();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void norDoesThatOfAFeedByCopiesOfIds(int rows) throws SQLException {
    table("int");
    insert("SELECT 730000003 + 970 * g, 730000003 + 970 * g FROM " + series(rows));
    assertEquals(rows, night().size());
    assertNoteIsRound();
    insert("(740000003, 740000003)");
    assertEquals(List.of(740_000_003), night());
    assertEquals(List.of(), night());
    assertNoteIsRound();
  }

  private void assertNoteIsRound() {
    var note = SqlFeed.parse(bank.client().readNote(bank.client().noteNames("feed/1/").getFirst()));
    Stream.concat(
            Stream.of(new BigDecimal(note.getHighest())),
            note.getRanges().getEndsList().stream().map(end -> Version.of(end).value()))
        .forEach(kept -> assertEquals(0, kept.remainder(BigDecimal.TEN).signum(), kept::toString));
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
    trustsVersions = true;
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

  /** Some nights a row arrives where another has left, so that no count changes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyMixOfChangesGivesExactlyTheNewAndChangedRows(boolean versioned) throws SQLException {
    trustsVersions = versioned;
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
  void soIsOneFromALogThatCountsAnewOnceTheUserSaysSo() throws SQLException {
    deleting = true;
    table("int");
    insert("(1, 9)");
    night();
    bank.store(1, 1, 2);
    database.execute("UPDATE t SET mark = 1");
    assertRefused("--adopt take", this::night);
    choice = Choice.KEEP;
    assertEquals(List.of(), night());
    assertEquals(Set.of(1), bank.records().keySet());
    choice = Choice.ASK;
    assertRefused("--adopt take", this::night);
    choice = Choice.TAKE;
    assertEquals(List.of(1), night());
    assertEquals(Set.of(), bank.records().keySet());
    choice = Choice.ASK;
    bank.store(1, 1, 2);
    assertEquals(List.of(), night());
    database.execute("UPDATE t SET mark = 2");
    assertEquals(List.of(1), night());
  }

  @Test
  void aFeedTakesNoOtherSourcesDeletionBack() throws Exception {
    table("int");
    insert("(1, 5), (2, 5)");
    night();
    var ids = new InputFiles(List.of(Files.writeString(dir.resolve("ids.csv"), "id,mark\n1,5\n")));
    new Loader(bank.client(), LoadKeys.random(), notes::add)
        .files(ids, dir, LoadOptions.DELETE.with(new Versioning("mark", null, null)));
    assertEquals(List.of(), night());
    database.execute("UPDATE t SET mark = 6 WHERE id = 1");
    assertEquals(List.of(1), night());
  }

  @Test
  void norAnotherQuerysUnlessTheUserSaysSo() throws SQLException {
    table("int");
    insert("(1, 5)");
    night();
    var feed = new SqlSource.Feed("mark", trustsVersions, null, false, choice);
    new Loader(bank.client(), LoadKeys.random(), notes::add)
        .query(
            new SqlSource(TestDatabase.at(database.url()), "SELECT t.*, 1 AS deleted FROM t", feed),
            dir,
            LoadOptions.INGEST.with(new Versioning(null, "deleted", null)));
    assertRefused("--adopt take", this::night);
    choice = Choice.TAKE;
    assertEquals(List.of(1), night());
  }

  @Test
  void aLaggingLogOfDeletionsDeletesNoLaterRecord() throws SQLException {
    deleting = true;
    table("int");
    insert("(1, 1), (1, 3)");
    night();
    database.execute("DELETE FROM t WHERE mark = 3");
    assertEquals(List.of(), night());
    bank.store(1, 1, 2);
    assertRefused("--adopt keep", this::night);
    choice = Choice.KEEP;
    assertEquals(List.of(), night());
    choice = Choice.ASK;
    insert("(1, 3)");
    assertEquals(List.of(), night());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a = NULL, mark = 3", "a = NULL", "mark = NULL"})
  void anOlderRowDoesNotStandInForABadOne(String damage) throws SQLException {
    table("int");
    rejects = dir.resolve("rejects.csv");
    database.execute("INSERT INTO t VALUES (1, 1, 4, 4), (1, 2, 40, 40)");
    night();
    database.execute("UPDATE t SET " + damage + " WHERE mark = 2");
    assertEquals(List.of(), night());
    assertEquals(List.of(40.0, 40.0), bank.records().get(1));
  }

  @Test
  void aRejectedRowIsNotAlsoPassedOver() throws SQLException {
    table("int");
    insert("(1, 1)");
    night();
    database.execute("INSERT INTO t VALUES (2, 2, NULL, 2), (3, 3, 1, 2)");
    rejects = dir.resolve("rejects.csv");
    assertEquals(List.of(3), night());
    assertEquals(List.of(1L, 1L), List.of(receipt.getRejected(), receipt.getPassedOver()));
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
    bank = new TestBank(AB);
    insert("(1, '2024-01-01 10:00:00'), (2, '2024-01-02 10:00:00')");
    night();
    database.execute(retype("mark", "TIMESTAMP(6)"));
    assertEquals(List.of(), night());
  }

  @Test
  void columnsInAnotherOrderMakeNoRowNew() throws SQLException {
    table("int");
    insert("(1, 1), (2, 5), (3, 5)");
    night();
    query = "SELECT b, a, mark, id FROM t";
    assertEquals(List.of(), night());
    database.execute("UPDATE t SET a = 5 WHERE id = 3");
    assertEquals(List.of(3), night());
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
  void aRowThatChangesUnderAnOldValueIsTaken() throws SQLException {
    trustsVersions = SqlSource.Feed.on("mark").trustsVersions();
    table("int");
    insert("(1, 1), (2, 2)");
    night();
    database.execute("UPDATE t SET a = 7 WHERE id = 1");
    assertEquals(List.of(1), night());
  }

  @Test
  void onlyTheOverlapTellsACorrectionFromAFeatureThatMovesByItself() throws SQLException {
    trustsVersions = true;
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
  void eachIdColumnHasItsOwnRowsTaken() throws SQLException {
    table("int");
    insert("(1, 4), (2, 5)");
    query = "SELECT id, id + 10 AS refund, mark, a, b FROM t";
    assertEquals(List.of(1, 2), night());
    reading = Scanned.options("idColumn", "refund");
    assertEquals(List.of(11, 12), night());
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"'1'yyMMdd, 1261130, 1261231, 1271001", "MMddyyyy, 11302026, 12312026, 10012027"})
  void anIntegerMayBeBothWatermarkAndTime(String format, int first, int second, int third)
      throws SQLException {
    table("int");
    reading = Scanned.options("timeColumn", "mark", "timeFormat", format);
    insert("(1, %d), (2, %1$d)".formatted(first));
    assertEquals(List.of(1, 2), night());
    bank.delete(2);
    insert("(3, %d)".formatted(second));
    assertEquals(List.of(3), night());
    database.execute("INSERT INTO t (id, mark, a) VALUES (3, %d, 7)".formatted(third));
    assertEquals(List.of(3), night());
    assertEquals(List.of(), night());
    assertEquals(7.0, bank.records().get(3).getFirst());
  }

  @Test
  void aTableThatIsRefilledInStepsRevivesNothing() throws SQLException {
    table("int");
    insert("(1, 1), (2, 2), (3, 3)");
    night();
    bank.delete(2);
    database.execute("DELETE FROM t WHERE id < 3");
    night();
    insert("(1, 1), (2, 2)");
    night();
    assertEquals(Set.of(1, 3), bank.records().keySet());
  }

  @Test
  void anotherMachineTakesExactlyTheNewRows(@TempDir Path elsewhere) throws SQLException {
    table("int");
    insert("SELECT g, g FROM " + series(MANY));
    night();
    bank.delete(5001);
    bank.endUndoAndCompact();
    dir = elsewhere;
    insert("(-1, 30000), (-2, 5000)");
    assertEquals(List.of(-2, -1), night());
  }

  @Test
  void deletionsAreNotReplayedByAnotherMachineOrQuery(@TempDir Path elsewhere) throws SQLException {
    deleting = true;
    table("int");
    insert("SELECT g, g FROM " + series(6000));
    night();
    bank.store(500, 1, 2);
    dir = elsewhere;
    database.execute("DELETE FROM t WHERE mark <= 100");
    assertEquals(List.of(), night());
    query = "SELECT id, mark FROM t";
    assertEquals(List.of(), night());
  }

  @Test
  void aLogOfDeletionsHasVersionsOfItsOwn() throws SQLException {
    table("int");
    insert("(1, 100), (2, 200)");
    night();
    deleting = true;
    query = "SELECT id, 1 AS mark FROM t WHERE id = 2";
    assertEquals(List.of(2), night());
    deleting = false;
    query = "SELECT * FROM t";
    assertEquals(List.of(), night());
  }

  @Test
  void theRowsOfAnyNumberOfUndoneLoadsAreTakenAgain() throws SQLException {
    table("int");
    insert("SELECT g, g FROM " + series(3000));
    night();
    bank.delete(1);
    List<Integer> since = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    for (int id = -1; id >= -20; id--) {
      insert("(" + id + ", 7)");
      since.addFirst(id);
      night();
      keys.addFirst(receipt.getKey());
    }
    keys.forEach(bank.client()::undo);
    assertEquals(since, night());
  }

  @Test
  void soAreThoseOfALoadThatManyOthersHaveFollowed() throws SQLException {
    table("int");
    insert("SELECT -g, g FROM " + series(3000));
    insert("(1, 1)");
    night();
    database.execute("UPDATE t SET a = 7 WHERE id = 1");
    insert("(2, 1)");
    night();
    String undone = receipt.getKey();
    for (int id = 3; id < 23; id++) {
      insert("(%d, %1$d)".formatted(id));
      night();
    }
    bank.client().undo(undone);
    assertEquals(List.of(1, 2), night());
  }

  @Test
  void aFallingWatermarkIsAChangeUnlessOneByHandStands() throws SQLException {
    table(localTime());
    insert("(1, '2024-10-27 02:50:00'), (2, '2024-10-27 02:50:00')");
    night();
    bank.delete(2);
    database.execute("UPDATE t SET a = 7, mark = '2024-10-27 02:10:00'");
    assertEquals(List.of(1), night());
    assertTrue(notes.toString().contains("a change by hand for 1"), notes.toString());
  }

  @ParameterizedTest
  @CsvSource({", 2099-01-01 00:00:00, 2024-01-02 00:00:00, 2024-01-01 00:00:00", "int, 99, 2, 1"})
  void aWatermarkThatFallsAfterTheQueryHasChangedIsAskedAbout(
      String type, String high, String low, String lower) throws SQLException {
    table(type == null ? localTime() : type);
    insert("(1, '%s'), (2, '%1$s')".formatted(high));
    night();
    bank.delete(2);
    query = "SELECT id, mark, a, b FROM t";
    night();
    database.execute("UPDATE t SET a = 7, mark = '%s'".formatted(low));
    assertRefused("--adopt take", this::night);
    choice = Choice.TAKE;
    assertEquals(List.of(1), night());
    choice = Choice.ASK;
    database.execute("UPDATE t SET a = 8, mark = '%s'".formatted(lower));
    night();
    assertEquals(Map.of(1, List.of(8.0, 2.0)), bank.records());
  }

  @Test
  void anotherSourcesOlderRowIsNotTakenUnasked() throws SQLException {
    table("date");
    insert("(1, '2024-01-02')");
    night();
    query = "SELECT id, DATE '2024-01-01' AS mark, a, b FROM t";
    assertEquals(List.of(), night(), "the same values");
    query = "SELECT id, DATE '2024-01-01' AS mark, 7 AS a, b FROM t";
    choice = Choice.ALL;
    assertRefused("--version-column", this::night);
    choice = Choice.KEEP;
    assertEquals(List.of(), night());
  }

  @Test
  void aTableOfHistoryGivesEachIdsNewestRow() throws SQLException {
    table("int");
    database.execute("INSERT INTO t VALUES (1, 1, 1, 1), (1, 3, 3, 3)");
    night();
    database.execute("INSERT INTO t VALUES (1, 2, 2, 2), (2, 1, 1, 1)");
    assertEquals(List.of(2), night());
    assertEquals(List.of(3.0, 3.0), bank.records().get(1));
  }

  @Test
  void anotherTablesLowerCounterIsNotPassedOverInSilence() throws SQLException {
    table("int");
    insert("(1, 1000)");
    night();
    query = "SELECT id, 5 AS mark, 7 AS a, b FROM t";
    assertRefused("--version-scope", this::night);
  }

  @Test
  void aChangedQueryHidesNoChangeOfTheWatermarksType() throws SQLException {
    table(localTime());
    insert("(1, '2024-01-01 12:00:00')");
    query = "SELECT id, CAST(mark AS date) AS mark, a, b FROM t";
    night();
    bank.delete(1);
    query = "SELECT * FROM t";
    assertRefused("Cast it back", this::night);
    query = "SELECT id, a, b, CAST(mark AS date) AS mark FROM t";
    assertEquals(List.of(), night());
  }

  @Test
  void norAnIdThatALogOfDeletionsNamesAgain() throws SQLException {
    deleting = true;
    table("int");
    insert("(1, 1)");
    night();
    query = "SELECT id, mark FROM t";
    night();
    bank.store(1, 1, 2);
    insert("(1, 1)");
    assertRefused("--adopt take", this::night);
    choice = Choice.TAKE;
    assertEquals(List.of(1), night());
    assertEquals(Map.of(), bank.records());
  }

  @Test
  void aLoadThatFailedBeforeItsCommitHidesNothing() throws SQLException {
    table("int");
    insert("SELECT g, g FROM " + series(MANY));
    night();
    database.execute("INSERT INTO t VALUES (-1, 5000, 1, 2), (-2, 30000, NULL, 2)");
    assertRefused("is empty", this::night);
    database.execute("UPDATE t SET a = 1");
    assertEquals(List.of(-2, -1), night());
  }

  @Test
  void anEmptyWatermarkIsABadRow() throws SQLException {
    table("int");
    insert("(1, 1)");
    night();
    insert("(2, NULL)");
    assertRefused("The query, row 2, column 'mark': the value is empty.", this::night);
  }
}
