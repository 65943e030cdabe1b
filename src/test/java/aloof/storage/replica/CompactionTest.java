package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.storage.replica.SimBank.Row;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class CompactionTest {
  @Parameter boolean bundling;

  private static final double SECRET = 1234.56789;

  private SimBank bank(long seed, int size, Schema schema) {
    return new SimBank(seed, size, schema).bundling(bundling);
  }

  private static boolean onDisk(SimBank bank, byte[] bytes) {
    String wanted = new String(bytes, StandardCharsets.ISO_8859_1);
    return bank.disks.values().stream()
        .flatMap(disk -> disk.image().values().stream())
        .anyMatch(file -> file.toString(StandardCharsets.ISO_8859_1).contains(wanted));
  }

  private static boolean secretOnDisk(SimBank bank) {
    return onDisk(
        bank, ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putDouble(SECRET).array());
  }

  /** Random changes to a few ids, against a map, with the background compaction at work. */
  @Test
  void noSnapshotEverChanges() {
    for (int seed = 0; seed < 30; seed++) {
      SimBank bank = bank(seed, seed % 3 == 0 ? 4 : 1, Schema.numbered(2, seed % 2 == 0));
      RandomGenerator random = bank.sim.random();
      NavigableMap<RecordId, Row> live = new TreeMap<>();
      Map<Long, Map<RecordId, Row>> snapshots = new TreeMap<>();
      for (long step = 1; step <= 120; step++) {
        Map<RecordId, Row> rows = new TreeMap<>();
        for (int left = random.nextInt(15); left > 0; left--) {
          double value = random.nextBoolean() ? step : step + 0.1;
          rows.put(bank.id(random.nextInt(60)), new Row(List.of(value, 0.0), random.nextInt(100)));
        }
        switch (random.nextInt(10)) {
          case 0, 1, 2, 3 -> {
            long replaced = rows.keySet().stream().filter(live::containsKey).count();
            assertEquals(replaced, bank.load(rows).getReplaced());
            live.putAll(rows);
          }
          case 4 -> {
            bank.delete(rows.keySet());
            live.keySet().removeAll(rows.keySet());
          }
          case 5 -> {
            long before = random.nextInt(50);
            bank.client.expire(Instant.ofEpochMilli(before));
            live.values().removeIf(row -> row.time() < before);
          }
          case 6, 7 -> {
            bank.bank().pin(step, Long.MAX_VALUE);
            snapshots.put(step, new TreeMap<>(live));
          }
          case 8 -> {
            if (!snapshots.isEmpty()) {
              long snapshot = bank.sim.pick(List.copyOf(snapshots.keySet()));
              bank.bank().retire(snapshot);
              snapshots.remove(snapshot);
            }
          }
          default -> bank.client.compact();
        }
        bank.sim.runFor(bank.sim.millis(0, 1500));
        if (step % 10 == 0) {
          snapshots.forEach(
              (snapshot, held) ->
                  bank.assertReads(held, bank.name(0), bank.bank().position(snapshot)));
        }
      }
      snapshots.keySet().forEach(bank.bank()::retire);
      bank.delete(live.keySet());
      bank.endUndoAndCompact();
      assertEquals(0, bank.client.health().getPieces(), "seed " + seed);
      assertEquals(Map.of(), bank.copies(), "seed " + seed);
    }
  }

  @Test
  void aDeletedRecordIsErasedOnceItsSnapshotsAreRetired() {
    SimBank bank = bank(1, 3, Schema.numbered(2, true));
    var rows = bank.rows(0, 300, 1);
    rows.put(RecordId.of("the customer"), Row.of(SECRET, 1));
    bank.load(rows);
    long first = bank.pin();
    bank.delete(List.of(RecordId.of("the customer")));
    long second = bank.pin();
    // Past the time for an undo, which would keep the record too.
    bank.skip(Duration.ofHours(26));
    bank.sim.runFor(Duration.ofMinutes(bundling ? 70 : 20));
    assertTrue(secretOnDisk(bank));
    bank.assertReads(rows, bank.name(0), first);

    bank.cutPower(bank.name(2));
    bank.sim.runFor(Duration.ofSeconds(10));
    bank.bank().retire(1);
    bank.sim.runFor(Duration.ofSeconds(20));
    bank.start(bank.name(2));
    bank.sim.runFor(Duration.ofSeconds(20));
    assertFalse(secretOnDisk(bank));
    assertFalse(onDisk(bank, "the customer".getBytes(StandardCharsets.UTF_8)));
    bank.assertReads(bank.rows(0, 300, 1), bank.name(2), second);
  }

  @Test
  void rowsThatTheKeepRuleExpiresAreErasedWithinTenMinutes() {
    SimBank bank = bank(1, 3, Schema.numbered(2, false));
    bank.client.keepFor(Duration.ofDays(30));
    var rows = bank.rows(0, 300, 1);
    rows.put(bank.id(300), new Row(List.of(SECRET, 1.0), 0));
    bank.load(rows);
    assertTrue(secretOnDisk(bank));
    bank.pin();
    bank.sim.runFor(Duration.ofMinutes(10));
    assertFalse(secretOnDisk(bank));
    bank.assertHolds(bank.rows(0, 300, 1));
  }

  @Test
  void aFullBankFreesItsExpiredPiecesAndThenHasRoomToRewriteOthers() {
    SimBank bank = bank(1, 3, Schema.numbered(40, false));
    NavigableMap<RecordId, Row> rows = bank.rows(0, 12_000, 0.1);
    rows.replaceAll((id, row) -> new Row(row.values(), id.asLong()));
    for (var part : List.of(rows.headMap(bank.id(10_000)), rows.tailMap(bank.id(10_000)))) {
      bank.load(part);
      bank.client.compact();
    }
    long before = bank.diskBytes();
    bank.disks.values().forEach(disk -> disk.capacity(before / 3 + (63 << 20)));
    bank.sim.runFor(Duration.ofSeconds(5));
    bank.client.expire(Instant.ofEpochMilli(11_000));
    bank.endUndoAndCompact();
    assertTrue(bank.diskBytes() < before / 10);
    bank.assertHolds(rows.tailMap(bank.id(11_000)));
  }

  @Test
  void aFullBankWithoutASpentPieceErasesAndFreesPieceByPiece() {
    SimBank bank = bank(1, 3, Schema.numbered(40, false));
    NavigableMap<RecordId, Row> rows = bank.rows(0, 12_000, 0.1);
    rows.putAll(bank.rows(7, 8, SECRET));
    rows.replaceAll((id, row) -> new Row(row.values(), id.asLong()));
    bank.load(rows);
    bank.client.compact();
    long before = bank.diskBytes();
    bank.disks.values().forEach(disk -> disk.capacity(before / 3 + (63 << 20)));
    bank.sim.runFor(Duration.ofSeconds(5));
    bank.client.expire(Instant.ofEpochMilli(9000));
    assertDoesNotThrow(bank::endUndoAndCompact);
    assertFalse(secretOnDisk(bank));
    assertTrue(bank.diskBytes() < before / 3);
    bank.assertHolds(rows.tailMap(bank.id(9000)));
  }

  @Test
  void largePiecesAreLeftAloneExceptToErase() {
    SimBank bank = bank(2, 1, Schema.numbered(100, false));
    var rows = bank.rows(0, 8000, 0.1);
    rows.putAll(bank.rows(7, 8, SECRET));
    bank.load(rows);
    var large = bank.copies().keySet();
    bank.pin();
    for (int load = 0; load < 30; load++) {
      bank.load(bank.rows(5 * load, 5 * load + 5, 2));
    }
    bank.client.endUndo();
    bank.sim.runFor(Duration.ofMinutes(30));
    assertTrue(bank.copies().keySet().containsAll(large));

    bank.bank().retire(1);
    bank.sim.runFor(Duration.ofMinutes(5));
    assertTrue(bank.copies().keySet().containsAll(large));
    bank.sim.runFor(Duration.ofMinutes(6));
    assertFalse(secretOnDisk(bank));
    rows.putAll(bank.rows(0, 150, 2));
    bank.assertHolds(rows);
  }

  /** A run's time follows the pieces and rows that it reads, so those are what must level off. */
  @Test
  @Tag("long")
  void diskUseAndPieceCountLevelOffOverTenThousandSmallLoads() {
    SimBank bank = bank(3, 3, Schema.numbered(4, false));
    List<Long> bytes = new ArrayList<>();
    List<Long> pieces = new ArrayList<>();
    Map<RecordId, Row> live = new TreeMap<>();
    for (int load = 1; load <= 10_000; load++) {
      int from = 3 * load % 3000;
      var rows = bank.rows(from, from + 3, load);
      bank.load(rows);
      live.putAll(rows);
      if (load % 250 == 0) {
        bank.pin();
        bank.bank().retire(load / 250 - 4);
        bank.client.endUndo();
      }
      if (load % 2500 == 0) {
        bank.sim.runFor(Duration.ofSeconds(30));
        bytes.add(bank.diskBytes());
        pieces.add(bank.client.health().getPieces());
      }
    }
    System.out.println("After each 2,500 loads: " + bytes + " bytes, " + pieces + " pieces");
    assertTrue(bytes.getLast() < 1.2 * bytes.getFirst(), bytes::toString);
    assertTrue(pieces.stream().allMatch(count -> count < 12 * 4 * 10), pieces::toString);
    bank.assertHolds(live);
  }
}
