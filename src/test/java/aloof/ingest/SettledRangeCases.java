package aloof.ingest;

import static aloof.ingest.Scanned.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.storage.replica.TestBank;
import aloof.testing.Relay;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed that skips unchanged ranges takes just what it would take otherwise. */
abstract class SettledRangeCases extends WatermarkCases {
  private static final int ROWS = 3000;

  private void fill() throws SQLException {
    table("int");
    insert("SELECT g, g FROM " + series(ROWS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unchangedRowsDontTravelEvenBesideAnotherFeed(boolean versioned) throws Exception {
    trustsVersions = versioned;
    table("int");
    insert("SELECT g, g FROM " + series(3 * MANY));
    try (var relay = new Relay(database.port)) {
      String url = database.url(relay.address());
      night(url, null);
      long whole = relay.fromTarget.bytes.get();
      for (int mark = 1; mark <= 2; mark++) {
        query = "SELECT -5 AS id, " + mark + " AS mark, 1 AS a, 2 AS b";
        night();
      }
      query = "SELECT * FROM t";
      insert("(-1, 500), (-2, 99999)");
      assertEquals(List.of(-2, -1), night(url, null));
      database.execute("UPDATE t SET mark = 100000 WHERE id = 7000");
      assertEquals(List.of(7000), night(url, null));
      assertEquals(List.of(), night(url, null));
      assertEquals(3 * MANY + 2, receipt.getPassedOver());
      long later = relay.fromTarget.bytes.get() - whole;
      assertTrue(later < whole / 4, later + " bytes after " + whole);
    }
  }

  @Test
  void byDefaultALateRowIsFoundWithoutFetchingTheTable() throws Exception {
    trustsVersions = false;
    table("int");
    insert("SELECT g, g FROM " + series(10 * MANY));
    try (var relay = new Relay(database.port)) {
      night(database.url(relay.address()), null);
      long whole = relay.fromTarget.bytes.getAndSet(0);
      insert("(0, 77777)");
      assertEquals(List.of(0), night(database.url(relay.address()), null));
      assertTrue(
          relay.fromTarget.bytes.get() < whole / 25, relay.fromTarget.bytes + " of " + whole);
    }
  }

  @Test
  void anIdsRowsInSkippedRangesStillCount() throws SQLException {
    fill();
    night();
    database.execute("INSERT INTO t VALUES (1500, 1, 7, 7), (700, 9000, 7, 7)");
    assertEquals(List.of(700), night());
    database.execute("DELETE FROM t WHERE mark = 9000");
    assertEquals(List.of(700), night(), "its older row is the newest again");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRangeThatIsAsItWasIsReadIfAnotherQueryHasTakenOneOfItsIds(boolean changedQuery)
      throws SQLException {
    fill();
    if (changedQuery) {
      query = "SELECT id, mark, a, b FROM t";
      night();
      query = "SELECT * FROM t";
    }
    night();
    database.execute("UPDATE t SET a = 7, mark = 9000 WHERE id = 5");
    query = "SELECT * FROM t WHERE mark > 8000";
    night();
    database.execute("UPDATE t SET a = 1, mark = 5 WHERE id = 5");
    query = "SELECT * FROM t";
    assertRefused("--adopt take", this::night);
  }

  /** The twin's feature is text, so that its source is never summed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTwinThatSurveysAllRowsAgrees(boolean versioned) throws SQLException {
    trustsVersions = versioned;
    fill();
    List<TestBank> banks = List.of(bank, new TestBank(Scanned.AB));
    List<String> queries = List.of(query, "SELECT id, mark, a, CAST(b AS char(9)) AS b FROM t");
    var random = new SplittableRandom(3);
    for (int night = 0; night < 40; night++) {
      int byHand = 100 * random.nextInt(1, 31);
      boolean undo = random.nextInt(10) == 0;
      List<Object> outcomes = new ArrayList<>();
      for (int twin = 0; twin < 2; twin++) {
        bank = banks.get(twin);
        query = queries.get(twin);
        rejects = dir.resolve("rejects-%d-%d.csv".formatted(night, twin));
        outcomes.add(List.of(night(), receipt.getPassedOver(), receipt.getRejected()));
        if (undo && receipt.getRows() > 0) {
          bank.client().undo(receipt.getKey());
        }
        bank.store(byHand, 1 + night % 2, 2);
      }
      assertEquals(outcomes.getLast(), outcomes.getFirst(), "night " + night);
      for (int change = random.nextInt(4); change > 0; change--) {
        database.execute(anyChange(random));
      }
    }
    assertEquals(banks.getLast().records(), banks.getFirst().records());
  }

  /** Of a few ids, so that changes meet and cancel out. */
  private static String anyChange(SplittableRandom random) {
    List<String> changes =
        List.of(
            "UPDATE t SET a = 1 WHERE id = %1$d OR a IS NULL",
            "UPDATE t SET a = 2 WHERE id = %1$d",
            "UPDATE t SET a = NULL, mark = mark + 1 WHERE id = %1$d",
            "UPDATE t SET a = 3, mark = mark + %2$d - 2000 WHERE id = %1$d",
            "DELETE FROM t WHERE id = %1$d OR b = 9",
            "DELETE FROM t WHERE mark > %2$d + 2500 OR b = 9",
            "INSERT INTO t VALUES (-%2$d, %2$d, 1, 2)",
            "INSERT INTO t VALUES (%1$d, %2$d, 1, 9)");
    return changes
        .get(random.nextInt(changes.size()))
        .formatted(100 * random.nextInt(1, 31), random.nextInt(4000));
  }
}
