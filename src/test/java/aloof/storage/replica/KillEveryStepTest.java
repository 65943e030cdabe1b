package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.sim.SimProcess;
import aloof.storage.piece.IdKeys;
import aloof.storage.replica.SimBank.Row;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Cuts the power after the first step of a load, an undo or a compaction, then after the second,
 * and so on to the last: either of the process that took the step, or of every process at once.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class KillEveryStepTest {
  @Parameter boolean bundling;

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

  private SimBank bank(long seed, int size, Schema schema) {
    return new SimBank(seed, size, schema).bundling(bundling);
  }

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
      SimBank bank = bank(1, 3, SCHEMA);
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
      SimBank bank = bank(2, 3, SCHEMA);
      bank.load(bank.rows(0, 40, 1));
      bank.pin();
      bank.delete(bank.rows(0, 2, 1).keySet());
      long position = bank.pin();
      bank.client.compact();
      bank.client.endUndo();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergingManyLoadsLosesNoRowAndNoUndo(boolean everyone) {
    Set<String> struck = new HashSet<>();
    // One id in each of four partitions, which two machines lead.
    var rows = bank(3, 3, SCHEMA).rows(0, 100, 0);
    Set<Integer> free = new HashSet<>(List.of(0, 1, 3, 4));
    rows.keySet().removeIf(id -> !free.remove(IdKeys.partition(id.asLong(), 12)));
    // The loads must fall between two of the compactors' turns, so that all merging is still ahead.
    int delay =
        IntStream.range(0, 10)
            .filter(seconds -> !hasBegunToMerge(loaded(rows, seconds)))
            .findFirst()
            .orElseThrow();
    for (int step = 1; ; step++) {
      SimBank bank = loaded(rows, delay);
      strike(bank, step, everyone, bank.sim.process("nobody"));
      bank.sim.runFor(Duration.ofSeconds(20));
      if (!bank.steps.struck()) {
        break;
      }
      struck.add(bank.steps.taken.get(step - 1));
      bank.startAll();
      bank.awaitHealthy();
      bank.assertHolds(version(rows, SpreadTimer.ENOUGH_BUNDLES));
      bank.client.undo("version " + SpreadTimer.ENOUGH_BUNDLES);
      bank.assertHolds(version(rows, SpreadTimer.ENOUGH_BUNDLES - 1));
      bank.client.compact();
      bank.assertTidy();
      assertTrue(bank.copies().keySet().stream().noneMatch(file -> file.endsWith(".bundle")));
    }
    assertTrue(struck.containsAll(STEPS) && struck.contains("delete"), struck::toString);
  }

  private SimBank loaded(Map<RecordId, Row> rows, int delaySeconds) {
    SimBank bank = bank(3, 3, SCHEMA);
    bank.sim.runFor(Duration.ofSeconds(delaySeconds));
    bank.steps.taken.clear();
    for (int load = 1; load <= SpreadTimer.ENOUGH_BUNDLES; load++) {
      bank.load(bank.client, "version " + load, version(rows, load));
    }
    return bank;
  }

  /** Each load takes two commands. */
  private static boolean hasBegunToMerge(SimBank bank) {
    return Collections.frequency(bank.steps.taken, "aloof.Bank/Command")
        > 2 * SpreadTimer.ENOUGH_BUNDLES;
  }

  private static Map<RecordId, Row> version(Map<RecordId, Row> rows, double value) {
    return Maps.transformValues(rows, _ -> Row.of(value, value));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndoIsAppliedWhollyOnceOrNotAtAll(boolean everyone) {
    Set<Boolean> outcomes = new HashSet<>();
    for (int step = 1; ; step++) {
      SimBank bank = bank(4, 3, SCHEMA);
      var before = bank.rows(0, 4, 1);
      var after = bank.rows(0, 2, 1);
      after.putAll(bank.rows(2, 7, 2));
      bank.load(before);
      bank.load(bank.client, "key", bank.rows(2, 7, 2));
      SimProcess loader = bank.sim.process("loader");
      strike(bank, step, everyone, loader);
      var undo = loader.fork("undo", () -> bank.client(loader).undo("key"));
      bank.sim.runUntil(() -> undo.isDone() || loader.crashed(), Duration.ofMinutes(2));
      if (!bank.steps.struck()) {
        break;
      }
      assertTrue(loader.crashed() || undo.join().receipt().getPosition() == 3, "step " + step);
      bank.startAll();
      bank.awaitHealthy();
      boolean applied = bank.client.loads(9).size() == 3;
      assertTrue(applied || !undo.isDone(), "step " + step);
      outcomes.add(applied);
      bank.assertHolds(applied ? before : after);
      assertEquals(applied, bank.client.undo("key").repeated());
      bank.awaitHealthy();
      bank.assertHolds(before);
      bank.client.compact();
      bank.awaitHealthy();
      bank.assertTidy();
    }
    assertEquals(Set.of(false, true), outcomes);
  }
}
