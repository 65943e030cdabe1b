package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.LoadReceipt;
import aloof.sim.SimProcess;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.BankClient;
import aloof.storage.replica.SimBank.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large bank's loads, whose slices pass through relays. All times are simulated. */
class RelayTest {
  private static final int ROWS = 1000;
  private static final int MEMBERS = 3;

  private final Map<RecordId, Row> stored = new TreeMap<>();

  /** Load i will replace i rows, so no load's receipt can pass for another's. */
  private SimBank bank(int side, int loads) {
    SimBank bank = new SimBank(side, MEMBERS + side * side, Schema.numbered(2, false));
    for (int i = 0; i < loads; i++) {
      stored.putAll(bank.rows(ROWS * i, ROWS * i + i, 0));
    }
    bank.load(stored);
    bank.sim.runFor(Duration.ofSeconds(10));
    bank.served.clear();
    bank.steps.calls.clear();
    return bank;
  }

  /** They begin evenly over a second. The slowest must end within the limit. */
  private void loadAll(SimBank bank, int count, Runnable halfway, Duration limit) {
    List<CompletableFuture<LoadReceipt>> loads = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      SimProcess loader = bank.sim.process("loader-" + i);
      BankClient client = bank.client(loader);
      var rows = bank.rows(ROWS * i, ROWS * (i + 1), 1);
      stored.putAll(rows);
      loads.add(loader.fork("day", () -> bank.load(client, loader.name(), rows)));
      bank.sim.runFor(Duration.ofSeconds(1).dividedBy(count));
      if (i == count / 2) {
        halfway.run();
      }
    }
    assertTrue(bank.sim.runUntil(() -> loads.stream().allMatch(CompletableFuture::isDone), limit));
    for (int i = 0; i < count; i++) {
      assertEquals(i, loads.get(i).join().getReplaced());
      assertEquals(ROWS - i, loads.get(i).join().getAdded());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 12})
  void aMachinesCallsGrowWithTheRootOfItsBank(int side) {
    SimBank bank = bank(side, side * side);
    loadAll(bank, side * side, () -> {}, Duration.ofSeconds(1));
    for (String machine : bank.disks.keySet()) {
      ServedCalls.Tally tally = bank.served.of(machine);
      assertTrue(tally.calls.count(BankCalls.PASS_SLICES) <= side + 1, machine);
      // Loads reach a relay within 1.5 s. It sends a batch at once, and then two a second.
      assertTrue(tally.calls.count(BankCalls.CHECK_SLICES) <= 4 * side, machine);
      assertTrue(tally.mostAtOnce <= (bank.members().contains(machine) ? 3 : 2) * side, machine);
    }
    assertTrue(bank.steps.calls.count(BankCalls.PASS_SLICES) >= side * side * (side - 1));
  }

  @Test
  void aLoneLoadWaitsForNoOther() {
    SimBank bank = bank(8, 2);
    long start = bank.sim.nanos();
    assertEquals(1, bank.load(bank.rows(ROWS, 2 * ROWS, 1)).getReplaced());
    assertEquals(8, bank.steps.calls.count(BankCalls.PASS_SLICES));
    assertTrue(bank.sim.nanos() - start < Duration.ofMillis(250).toNanos());
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow", "paused", "killed"})
  void aRelayThatFailsInMidLoadCostsOnlyTime(String fault) {
    SimBank bank = bank(8, 24);
    // It keeps none of the bundles, but relays for three loads and checks all.
    String relay = bank.name(MEMBERS + 57);
    Runnable strike =
        () -> {
          switch (fault) {
            case "slow" -> bank.steps.slow.add(relay);
            case "paused" -> bank.process(relay).pause();
            default -> bank.cutPower(relay);
          }
        };
    loadAll(bank, 24, strike, Duration.ofSeconds(10));
    bank.assertReads(stored, bank.name(MEMBERS), bank.pin());
  }
}
