package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CompactRequest;
import aloof.sim.SimDisk;
import aloof.storage.catalog.BankCalls;
import aloof.storage.piece.Batch;
import aloof.storage.replica.SimBank.Row;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasure in place and sorting by time, in a bank. */
class ErasureTest {
  private static final double SECRET = 1234.56789;
  private static final long DAY = Duration.ofDays(1).toMillis();

  private SimBank bank;
  private NavigableMap<RecordId, Row> rows;
  private Set<String> files;

  private void load(long seed, int machines) {
    bank = new SimBank(seed, machines, Schema.numbered(2, seed % 2 == 0)).bundling(false);
    rows = bank.rows(0, 400, 0.1);
    rows.putAll(bank.rows(7, 9, SECRET));
    bank.load(rows);
    files = bank.copies().keySet();
  }

  private void deleteSecrets() {
    bank.delete(bank.rows(7, 9, 0).keySet());
    rows.keySet().removeAll(bank.rows(7, 9, 0).keySet());
  }

  private boolean hasSecret(String node) {
    byte[] bytes = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putDouble(SECRET).array();
    String wanted = new String(bytes, StandardCharsets.ISO_8859_1);
    return bank.disks.get(node).image().values().stream()
        .anyMatch(file -> file.toString(StandardCharsets.ISO_8859_1).contains(wanted));
  }

  private void assertErasedInPlace() {
    assertFalse(bank.disks.keySet().stream().anyMatch(this::hasSecret));
    assertEquals(files, bank.copies().keySet());
    bank.assertHolds(rows);
  }

  /** With one machine, no other copy can make up for a torn page. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aPowerLossAfterAnyStepHarmsNoOtherRow(int machines) {
    Set<String> struck = new HashSet<>();
    for (int step = 1; ; step++) {
      load(machines / 2, machines);
      deleteSecrets();
      bank.client.endUndo();
      bank.steps.strikeAfter(step, _ -> bank.disks.keySet().forEach(bank::cutPower));
      bank.sim.runFor(Duration.ofSeconds(20));
      if (!bank.steps.struck()) {
        break;
      }
      struck.add(bank.steps.taken.get(step - 1));
      bank.startAll();
      bank.awaitHealthy();
      bank.sim.runFor(Duration.ofSeconds(15));
      assertErasedInPlace();
      bank.client.scrub();
      bank.disks.keySet().forEach(node -> assertEquals(0, bank.node(node).report().getRepaired()));
    }
    assertTrue(
        struck.containsAll(Set.of("write", "sync", "overwrite", "delete")), struck::toString);
  }

  @Test
  void aHolderThatWasAwayWipesTheRowsAndPassesNoneOn() {
    load(1, 3);
    String away = bank.name(2);
    deleteSecrets();
    bank.cutPower(away);
    bank.sim.runFor(Duration.ofSeconds(10));
    bank.endUndoAndCompact();
    assertEquals(List.of(away), bank.disks.keySet().stream().filter(this::hasSecret).toList());

    // Its disk takes no writes, so what it passes on still has the rows.
    bank.disks.get(away).failWrites();
    bank.start(away);
    files.forEach(bank.disks.get(bank.name(0))::flipBit);
    files.forEach(bank.disks.get(bank.name(1))::flipBit);
    bank.sim.runFor(Duration.ofMinutes(1));
    assertEquals(files.size(), bank.node(bank.name(0)).report().getRepaired());
    assertEquals(List.of(away), bank.disks.keySet().stream().filter(this::hasSecret).toList());
    bank.assertHolds(rows);

    bank.disks.get(away).full(false);
    bank.sim.runFor(Duration.ofMinutes(1));
    assertErasedInPlace();
  }

  @Test
  void aCompactionFailsWhileADamagedCopyWithErasedRowsCannotBeReplaced() {
    load(1, 3);
    SimDisk full = bank.disks.get(bank.name(2));
    deleteSecrets();
    full.capacity(0);
    files.forEach(full::flipBit);
    String failure = assertThrows(Unavailable.class, bank.client::scrub).getMessage();
    assertTrue(failure.startsWith("It failed on " + bank.name(2)), failure);
    bank.sim.runFor(Duration.ofSeconds(5));
    String said = assertThrows(Unavailable.class, bank::endUndoAndCompact).getMessage();
    assertTrue(said.contains("may still hold erased rows"), said);

    full.capacity(1L << 39);
    bank.client.compact();
    assertFalse(bank.disks.keySet().stream().anyMatch(this::hasSecret));
    // The repair of the other damaged files may be writing a draft just now.
    bank.sim.runUntil(() -> files.equals(bank.copies().keySet()), Duration.ofSeconds(1));
    assertErasedInPlace();
  }

  /** As if the asked member had missed its heartbeats, and the other nodes had not. */
  @Test
  void aMachineThatACompactionLeavesOutKeepsNoOtherFromErasing() {
    load(1, 3);
    bank.delete(bank.rows(0, 400, 0).keySet());
    bank.client.endUndo();
    var request = CompactRequest.newBuilder().addLeftOut(bank.name(2)).build();
    for (int node : List.of(0, 1, 0, 1)) {
      bank.call(bank.name(node), BankCalls.COMPACT, request);
    }
    assertEquals(0, bank.client.health().getPieces());

    bank.cutPower(bank.name(2));
    bank.sim.runFor(Duration.ofSeconds(10));
    assertEquals(Set.of(bank.name(2)), bank.client.compact());
  }

  @Test
  void whenTheCatalogGoesBackWipedCopiesAreReplaced() {
    load(1, 4);
    bank.load(bank.rows(400, 800, 0.1));
    var before = new TreeMap<>(rows);
    before.putAll(bank.rows(400, 800, 0.1));
    Runnable putBack = bank.copyMembers();
    bank.delete(bank.rows(0, 30, 0).keySet());
    bank.endUndoAndCompact();
    putBack.run();
    bank.awaitHealthy();
    bank.bank().skipTo(1000);
    bank.sim.runFor(Duration.ofMinutes(1));
    Map<String, ByteString> all = new HashMap<>();
    for (SimDisk disk : bank.disks.values()) {
      disk.image()
          .forEach((name, file) -> assertEquals(all.computeIfAbsent(name, _ -> file), file));
    }
    bank.assertHolds(before);
  }

  @Test
  void shuffledHistoryIsSortedOnceAndThenExpiresInWholePieces() {
    bank = new SimBank(1, 1, Schema.numbered(250, false));
    int count = 6 * 6000;
    long[] ids = LongStream.range(0, count).toArray();
    long[] times = Arrays.stream(ids).map(id -> id % 6 * DAY + id).toArray();
    bank.load(bank.client, new Batch(count, ids, null, new float[250 * count], null, times));
    long position = bank.pin();
    assertEquals(6000, bank.client.expire(Instant.ofEpochMilli(DAY)).getRows());
    bank.sim.runFor(Duration.ofMinutes(11));
    assertEquals(count, bank.read(bank.name(0), position).size());

    files = bank.copies().keySet();
    bank.bank().retire(1);
    for (int day = 2; day <= 4; day++) {
      assertEquals(6000, bank.client.expire(Instant.ofEpochMilli(day * DAY)).getRows());
      bank.endUndoAndCompact();
      assertTrue(files.containsAll(bank.copies().keySet()));
      assertEquals(4 * (6 - day), bank.copies().size());
    }
  }
}
