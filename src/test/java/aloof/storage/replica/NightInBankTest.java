package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.chore.Stage;
import aloof.model.Schema;
import aloof.proto.CatalogCommand;
import aloof.storage.catalog.BankCalls;
import aloof.storage.replica.SimBank.Row;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** How a bank's nodes hear of a night, and what their compactions do then. */
class NightInBankTest {
  private static Set<Stage> stages(SimBank bank) {
    return bank.disks.keySet().stream()
        .map(node -> bank.node(node).stage())
        .collect(Collectors.toSet());
  }

  @Test
  void aLargeLoadBeginsANightAndItsCompactionDoesNot() {
    SimBank bank = new SimBank(1, 3, Schema.numbered(40, false));
    bank.load(bank.rows(0, 100, 0.1));
    assertEquals(Set.of(Stage.REST), stages(bank));
    bank.load(bank.rows(100, 30_000, 0.1));
    assertEquals(Set.of(Stage.LOADING), stages(bank));
    bank.sim.runFor(Duration.ofSeconds(62));
    bank.delete(bank.rows(100, 10_000, 0).keySet());
    List<CatalogCommand> log = bank.catalogEntries();
    bank.endUndoAndCompact();
    assertTrue(log.stream().anyMatch(CatalogCommand::hasSwaps));
    assertEquals(Set.of(Stage.REST), stages(bank));
  }

  @Test
  void aDeliveryEndsACompactionWhichEndlessOnesDelayByFiveMinutes() {
    SimBank bank = new SimBank(1, 1, Schema.numbered(2, false)).bundling(false);
    bank.client.keepFor(Duration.ofDays(30));
    var rows = bank.rows(0, 300, 1);
    rows.put(bank.id(300), new Row(List.of(7.0, 1.0), 0));
    bank.load(rows);
    Runnable deliver =
        () -> {
          while (true) {
            bank.call(bank.name(0), BankCalls.DELIVERED, BankCalls.VOID);
            bank.process(bank.name(0)).sleep(Duration.ofSeconds(30));
          }
        };
    bank.steps.beforeNext(
        CatalogCommand::hasBeginCompactions,
        () -> bank.steps.strikeAfter(1, node -> node.start("deliveries", deliver)));
    List<CatalogCommand> log = bank.catalogEntries();
    bank.pin();
    bank.sim.runFor(Duration.ofSeconds(295));
    assertTrue(log.stream().anyMatch(CatalogCommand::hasAbortTicket));
    assertFalse(log.stream().anyMatch(CatalogCommand::hasSwaps));
    bank.sim.runFor(Duration.ofSeconds(20));
    assertTrue(log.stream().anyMatch(CatalogCommand::hasSwaps));
    assertTrue(bank.node(bank.name(0)).stage().isNight());
    bank.assertHolds(bank.rows(0, 300, 1));
  }
}
