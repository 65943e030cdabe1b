package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.sim.SimProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Cuts the power after the first step of a load or a compaction, then after the second, and so on
 * to the last: either of the process that took the step, or of every process at once.
 */
class KillEveryStepTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);
  private static final List<String> STEPS =
      List.of(
          "aloof.Bank/Command",
          "aloof.Bank/Put",
          "write",
          "sync",
          "rename",
          "syncFolder",
          "handle");

  private static void strike(SimBank bank, int step, boolean everyone, SimProcess loader) {
    bank.steps.strikeAfter(
        step,
        actor -> {
          actor.crash();
          bank.disks.keySet().stream()
              .filter(node -> everyone || node.equals(actor.name()))
              .forEach(bank::cutPower);
          if (everyone) {
            loader.crash();
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadIsAppliedWhollyOnceOrNotAtAll(boolean everyone) {
    Set<String> struck = new HashSet<>();
    Set<Boolean> outcomes = new HashSet<>();
    for (int step = 1; ; step++) {
      SimBank bank = new SimBank(1, 3, SCHEMA);
      var before = bank.rows(0, 4, 1);
      var rows = bank.rows(2, 6, 2);
      var after = bank.rows(0, 2, 1);
      after.putAll(rows);
      bank.load(before);
      bank.pin();
      SimProcess loader = bank.sim.process("loader");
      strike(bank, step, everyone, loader);
      var load = loader.fork("load", () -> bank.load(bank.client(loader), "key", rows));
      bank.sim.runUntil(() -> load.isDone() || loader.crashed(), Duration.ofMinutes(2));
      if (!bank.steps.struck()) {
        break;
      }
      struck.add(bank.steps.taken.get(step - 1));
      assertTrue(loader.crashed() || load.join().getPosition() == 2, "step " + step);
      bank.startAll();
      bank.awaitHealthy();
      boolean applied = bank.client.loads(9).size() == 2;
      assertTrue(applied || !load.isDone(), "step " + step);
      outcomes.add(applied);
      bank.assertHolds(applied ? after : before);

      var receipt = bank.load(bank.client, "key", rows);
      assertEquals(List.of(2L, 2L), List.of(receipt.getPosition(), receipt.getReplaced()));
      bank.awaitHealthy();
      bank.assertHolds(after);
      bank.assertTidy();
    }
    assertTrue(struck.containsAll(STEPS), struck::toString);
    assertEquals(Set.of(false, true), outcomes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCompactionChangesNoSnapshot(boolean everyone) {
    Set<String> struck = new HashSet<>();
    for (int step = 1; ; step++) {
      SimBank bank = new SimBank(2, 3, SCHEMA);
      bank.load(bank.rows(0, 40, 1));
      bank.pin();
      bank.delete(bank.rows(0, 2, 1).keySet());
      long position = bank.pin();
      long pieces = bank.client.health().getPieces();
      strike(bank, step, everyone, bank.sim.process("nobody"));
      bank.bank().retire(1);
      bank.sim.runFor(Duration.ofSeconds(20));
      if (!bank.steps.struck()) {
        break;
      }
      struck.add(bank.steps.taken.get(step - 1));
      bank.startAll();
      bank.awaitHealthy();
      bank.assertReads(bank.rows(2, 40, 1), bank.name(step % 3), position);
      bank.sim.runFor(Duration.ofSeconds(15));
      bank.assertTidy();
      assertTrue(bank.client.health().getPieces() < pieces);
      bank.assertHolds(bank.rows(2, 40, 1));
    }
    assertTrue(struck.containsAll(STEPS) && struck.contains("delete"), struck::toString);
  }
}
