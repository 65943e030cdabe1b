package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.CatalogCommand;
import aloof.proto.LoadReceipt;
import aloof.proto.PositionMark;
import aloof.storage.replica.SimBank.Row;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the keep rule expires, and what a bank reports of it. */
class KeepRuleTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneFastClockExpiresNothingEarly(boolean atTheBank) {
    SimBank bank = new SimBank(1, 1, SCHEMA);
    Instant now = bank.process(bank.name(0)).now();
    Row young = new Row(List.of(1.0, 1.0), now.minus(Duration.ofHours(160)).toEpochMilli());
    Row old = new Row(List.of(2.0, 2.0), now.minus(Duration.ofHours(170)).toEpochMilli());
    bank.load(Map.of(bank.id(1), young, bank.id(2), old));
    bank.client.keepFor(Duration.ofDays(7));
    Duration ahead = Duration.ofDays(30);
    bank.process(bank.name(0)).skew(atTheBank ? ahead : Duration.ZERO);
    long position = bank.bank().pin(1, (atTheBank ? now : now.plus(ahead)).toEpochMilli());
    bank.assertReads(Map.of(bank.id(1), young), bank.name(0), position);
  }

  @Test
  void itsExpiriesHaveStampsButAreNotTheLastMark() {
    SimBank bank = new SimBank(2, 1, SCHEMA);
    bank.load(bank.rows(0, 9, 1));
    bank.client.keepFor(Duration.ofDays(90));
    PositionMark loaded = bank.bank().lastMark();
    assertNotEquals(0, bank.bank().mark(bank.pin()).getStamp());
    assertEquals(loaded, bank.bank().lastMark());
    long expiry = bank.client.expire(Instant.EPOCH).getPosition();
    bank.pin();
    assertEquals(expiry, bank.bank().lastMark().getPosition());
  }

  @Test
  void aChangeThatAnEarlierReleaseMadeIsAMark() {
    SimBank bank = new SimBank(3, 1, SCHEMA);
    bank.load(bank.rows(0, 9, 1));
    PositionMark backedUp = bank.bank().lastMark();
    bank.steps.withheld.add(
        CatalogCommand.newBuilder().setKeepMillis(Duration.ofDays(90).toMillis()).build());
    bank.deliverLate();
    bank.pin();
    assertNotEquals(backedUp, bank.bank().lastMark());
    assertFalse(bank.bank().has(backedUp));

    PositionMark reported = bank.bank().lastMark();
    bank.load(bank.rows(10, 19, 1));
    assertTrue(bank.bank().has(reported));
    assertFalse(bank.bank().has(backedUp));
    bank.client.keepFor(Duration.ofDays(30));
    assertTrue(bank.bank().has(reported));
  }

  /** So a bank that is restored from before it is behind, and pins nothing by the old rule. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30, 91})
  void everyChangeOfItIsAMark(int days) {
    SimBank bank = new SimBank(3, 1, SCHEMA);
    bank.load(bank.rows(0, 9, 1));
    bank.client.keepFor(Duration.ofDays(90));
    assertEquals(2, bank.bank().lastMark().getPosition());
    bank.client.keepFor(Duration.ofDays(days));
    assertEquals(3, bank.bank().lastMark().getPosition());
    assertNotEquals(0, bank.bank().lastMark().getStamp());
    bank.client.keepFor(Duration.ofDays(days));
    LoadReceipt receipt = bank.client.keepReceipt().orElseThrow();
    assertEquals(List.of(receipt), bank.client.loads(1));
    assertThrows(Refusal.class, () -> bank.client.undo(receipt.getKey()));
    bank.assertHolds(bank.rows(0, 9, 1));
  }
}
