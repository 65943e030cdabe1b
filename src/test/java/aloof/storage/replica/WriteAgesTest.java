package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.proto.LoadReceipt;
import aloof.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a load can be resumed or undone, whatever the clocks say. */
class WriteAgesTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWrongClockEndsNeitherAnUndoNorAnOpenLoad(boolean slowBefore) {
    SimBank bank = new SimBank(1, 1, SCHEMA);
    SimProcess node = bank.process(bank.name(0));
    node.skew(Duration.ofDays(slowBefore ? -30 : 0));
    bank.load(bank.client, "mistake", bank.rows(0, 9, 1));
    bank.client.load("open").close();
    node.skew(Duration.ofDays(slowBefore ? 0 : 30));
    bank.sim.runFor(Duration.ofSeconds(10));
    assertEquals(List.of("open"), bank.client.openLoads());
    assertEquals(9, bank.client.undo("mistake").receipt().getRemoved());
  }

  @Test
  void restartsDoNotProlongTheDayForEver() {
    SimBank bank = new SimBank(2, 1, SCHEMA);
    bank.load(bank.rows(0, 9, 1));
    bank.client.load("open").close();
    for (int hours = 0; hours < 27; hours += 9) {
      bank.sim.runFor(Duration.ofSeconds(2));
      assertEquals(1, bank.client.undoableFrom());
      assertEquals(List.of("open"), bank.client.openLoads());
      bank.skip(Duration.ofHours(9));
      bank.cutPower(bank.name(0));
      bank.startAll();
      bank.awaitHealthy();
    }
    assertEquals(2, bank.client.undoableFrom());
    assertEquals(List.of(), bank.client.openLoads());
  }

  @Test
  void eachOfAStreamOfLoadsCanBeUndoneFor24To25Hours() {
    SimBank bank = new SimBank(3, 1, SCHEMA);
    for (int load = 1; load <= 170; load++) {
      bank.load(bank.rows(load, load + 1, 1));
      bank.sim.runFor(Duration.ofSeconds(2));
      bank.skip(Duration.ofMinutes(10));
      long now = bank.process(bank.name(0)).now().toEpochMilli();
      long from = bank.client.undoableFrom();
      for (LoadReceipt each : bank.client.loads(load)) {
        long minutes = Duration.ofMillis(now - each.getTimeMillis()).toMinutes();
        assertTrue(
            each.getPosition() >= from ? minutes < 25 * 60 : minutes >= 24 * 60, each::toString);
      }
    }
  }
}
