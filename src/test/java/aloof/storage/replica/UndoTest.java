package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.Receipt;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.CatalogCommand;
import aloof.proto.LoadReceipt;
import aloof.rpc.Role;
import aloof.sim.SimProcess;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.load.StoredRecords;
import aloof.storage.load.StoredRecords.Day;
import aloof.storage.load.StoredRecords.Days;
import aloof.storage.load.StoredRecords.Found;
import aloof.storage.piece.Batch;
import aloof.storage.replica.SimBank.Row;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Taking loads back, and reading the stored records. All times are simulated. */
class UndoTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);

  private static String refusal(SimBank bank, String key) {
    return assertThrows(Refusal.class, () -> bank.client.undo(key)).getMessage();
  }

  /** What is known of a load that may be undone. */
  private record Done(
      String key, Set<RecordId> ids, Map<RecordId, Row> before, int undoes, long expires) {
    Done(String key, Set<RecordId> ids, Map<RecordId, Row> before) {
      this(key, ids, before, -1, -1);
    }

    boolean isExpiry() {
      return expires >= 0;
    }
  }

  /** The loads after this one, less each that was taken back since, and its undo. */
  private static List<Done> standingAfter(int index, List<Done> loads) {
    List<Done> standing = new ArrayList<>(loads.subList(index + 1, loads.size()));
    for (Done later : List.copyOf(standing.reversed())) {
      if (later.undoes() > index && standing.remove(later)) {
        standing.remove(loads.get(later.undoes()));
      }
    }
    return standing;
  }

  /** Random changes to a few ids, against a map, with all of compaction at work in between. */
  @Test
  void anUndoGivesEachIdItsRowBackOrIsRefused() {
    Multiset<Boolean> outcomes = HashMultiset.create();
    for (int seed = 0; seed < 40; seed++) {
      SimBank bank =
          new SimBank(seed, seed % 4 == 0 ? 4 : 1, Schema.numbered(2, seed % 2 == 0))
              .bundling(seed % 3 > 0);
      RandomGenerator random = bank.sim.random();
      Map<RecordId, Row> live = new TreeMap<>();
      List<Done> loads = new ArrayList<>();
      Set<String> undone = new HashSet<>();
      Map<Long, Map<RecordId, Row>> snapshots = new TreeMap<>();
      int undoableFrom = 0;
      for (long step = 1; step <= 150; step++) {
        Map<RecordId, Row> rows = new TreeMap<>();
        for (int left = random.nextInt(10); left > 0; left--) {
          rows.put(
              bank.id(random.nextInt(80)),
              new Row(List.of(step + 0.1 * (seed % 2), 0.0), random.nextInt(100)));
        }
        switch (random.nextInt(14)) {
          case 0, 1, 2, 3 -> {
            loads.add(new Done(bank.load(rows).getKey(), rows.keySet(), new TreeMap<>(live)));
            live.putAll(rows);
          }
          case 4 -> {
            loads.add(
                new Done(bank.delete(rows.keySet()).getKey(), rows.keySet(), new TreeMap<>(live)));
            live.keySet().removeAll(rows.keySet());
          }
          case 5 -> {
            long before = random.nextInt(30);
            LoadReceipt receipt = bank.client.expire(Instant.ofEpochMilli(before));
            loads.add(new Done(receipt.getKey(), Set.of(), new TreeMap<>(live), -1, before));
            live.values().removeIf(row -> row.time() < before);
            assertEquals(loads.getLast().before().size() - live.size(), receipt.getRows());
          }
          case 6 -> {
            bank.bank().pin(step, Long.MAX_VALUE);
            snapshots.put(step, new TreeMap<>(live));
            if (snapshots.size() > seed % 3) {
              long retired = bank.sim.pick(List.copyOf(snapshots.keySet()));
              bank.bank().retire(retired);
              snapshots.remove(retired);
            }
          }
          case 7, 8, 9 -> bank.client.compact();
          case 10 -> {
            if (random.nextInt(3) == 0) {
              bank.client.endUndo();
              undoableFrom = loads.size();
            }
          }
          default -> {
            int index = loads.size() - 1 - random.nextInt(5);
            if (index >= 0 && !undone.contains(loads.get(index).key())) {
              Done load = loads.get(index);
              List<Done> standing = standingAfter(index, loads);
              boolean allowed =
                  index >= undoableFrom
                      && standing.stream().noneMatch(later -> hinders(later, load, index))
                      && !repeatsAStaleUndo(load, expiriesUndoneSince(index, loads), loads)
                      && !hasAnotherPast(index, standing, loads);
              outcomes.add(allowed);
              if (allowed) {
                loads.add(
                    undo(bank, load, index, before(index, undoableFrom, loads), standing, live));
                undone.add(load.key());
              } else {
                refusal(bank, load.key());
              }
            }
          }
        }
        bank.sim.runFor(bank.sim.millis(0, 1500));
        bank.assertReads(live, bank.name(0), bank.client.health().getPosition());
      }
      snapshots.forEach(
          (snapshot, held) -> bank.assertReads(held, bank.name(0), bank.bank().position(snapshot)));
    }
    assertTrue(outcomes.count(true) > 200 && outcomes.count(false) > 200, outcomes::toString);
  }

  /** The expiries before this change that were undone after it. */
  private static List<Integer> expiriesUndoneSince(int index, List<Done> loads) {
    return standingAfter(index, loads).stream()
        .map(Done::undoes)
        .filter(undone -> undone >= 0 && undone < index && loads.get(undone).isExpiry())
        .sorted()
        .toList();
  }

  private static boolean repeatsAStaleUndo(Done load, List<Integer> expiries, List<Done> loads) {
    int first = load.undoes() < 0 ? -1 : loads.get(load.undoes()).undoes();
    return first >= 0 && expiries.stream().anyMatch(expiry -> expiry > first);
  }

  /** {@link UndoChainsTest} shows that such an undo would leave the wrong rows. */
  private static boolean hasAnotherPast(int index, List<Done> standing, List<Done> loads) {
    Done load = loads.get(index);
    return load.undoes() >= 0
        && standing.stream()
            .filter(later -> later.undoes() >= 0 && later.undoes() < index)
            .anyMatch(later -> concernsAnExpiry(load, loads) || concernsAnExpiry(later, loads));
  }

  private static boolean concernsAnExpiry(Done change, List<Done> loads) {
    return change.undoes() < 0
        ? change.isExpiry()
        : concernsAnExpiry(loads.get(change.undoes()), loads);
  }

  /** The rows before a change, had the expiries that were undone since never been. */
  private static Map<RecordId, Row> before(int index, int undoableFrom, List<Done> loads) {
    int start =
        expiriesUndoneSince(index, loads).stream()
            .filter(expiry -> expiry >= undoableFrom && !loads.get(index).isExpiry())
            .findFirst()
            .orElse(index);
    List<Done> others = new ArrayList<>(loads);
    others.set(index, new Done("", Set.of(), Map.of()));
    List<Done> standing = standingAfter(start - 1, others);
    Map<RecordId, Row> rows = new TreeMap<>(loads.get(start).before());
    for (int i = start; i < index; i++) {
      Done change = loads.get(i);
      Map<RecordId, Row> after = loads.get(i + 1).before();
      if (standing.contains(change)) {
        change.ids().forEach(id -> rows.compute(id, (_, _) -> after.get(id)));
        rows.values().removeIf(row -> row.time() < change.expires());
      }
    }
    return rows;
  }

  private static boolean hinders(Done later, Done load, int index) {
    return load.isExpiry()
        ? later.isExpiry() || (later.undoes() >= 0 && later.undoes() < index)
        : !Collections.disjoint(later.ids(), load.ids());
  }

  private static Done undo(
      SimBank bank,
      Done load,
      int index,
      Map<RecordId, Row> before,
      List<Done> standing,
      Map<RecordId, Row> live) {
    LoadReceipt receipt = bank.client.undo(load.key()).receipt();
    for (Done later : standing) {
      before.keySet().removeAll(later.ids());
      before.values().removeIf(row -> row.time() < later.expires());
    }
    Set<RecordId> changed =
        Set.copyOf(
            load.isExpiry()
                ? Maps.filterValues(before, row -> row.time() < load.expires()).keySet()
                : Sets.filter(load.ids(), id -> live.containsKey(id) || before.containsKey(id)));
    Set<RecordId> touched = load.isExpiry() ? changed : load.ids();
    Done undo = new Done(receipt.getKey(), touched, new TreeMap<>(live), index, -1);
    changed.forEach(id -> live.compute(id, (_, _) -> before.get(id)));
    assertEquals(changed.size(), receipt.getRows());
    assertEquals(live.size() - undo.before().size(), receipt.getAdded() - receipt.getRemoved());
    return undo;
  }

  @Test
  void aDeletionIsNotPutBackInPartOverAnIdThatWasGoneThenAndIsBackNow() {
    SimBank bank = new SimBank(1, 3, SCHEMA);
    bank.load(bank.rows(0, 3, 1));
    String monday = bank.delete(bank.rows(0, 2, 1).keySet()).getKey();
    String tuesday = bank.delete(bank.rows(1, 3, 1).keySet()).getKey();
    String undone = bank.client.undo(tuesday).receipt().getKey();
    String undoneToo = bank.client.undo(monday).receipt().getKey();
    assertTrue(refusal(bank, undone).contains("1 of its 2 ids"));
    bank.client.undo(undoneToo);
    bank.client.undo(undone);
    bank.assertHolds(Map.of());
  }

  @Test
  void theUndoOfALoadThatItsBankLosesMeanwhileTakesBackNoOther() {
    SimBank bank = new SimBank(1, 3, SCHEMA);
    bank.load(bank.rows(0, 5, 1));
    Runnable putBack = bank.copyMembers();
    long lost = bank.load(bank.client, "lost", bank.rows(0, 5, 2)).getPosition();
    bank.steps.withhold = CatalogCommand::hasBegin;
    SimProcess other = bank.sim.process("other");
    var undo = other.fork("undo", () -> bank.client(other).undo("lost"));
    bank.sim.runUntil(() -> !bank.steps.withheld.isEmpty(), Duration.ofMinutes(1));
    other.pause();
    bank.steps.withhold = _ -> false;
    putBack.run();
    assertEquals(lost, bank.load(bank.rows(0, 5, 3)).getPosition());
    other.resume();
    bank.sim.runUntil(undo::isDone, Duration.ofMinutes(1));
    bank.assertHolds(bank.rows(0, 5, 3));
  }

  @Test
  void itWorksForADayAndThenTheOldRowsAreErased() {
    SimBank bank = new SimBank(1, 3, SCHEMA);
    bank.load(bank.rows(0, 100, 1));
    bank.load(bank.client, "cents", bank.rows(0, 50, 100));
    bank.load(bank.client, "final", bank.rows(50, 100, 2));
    bank.client.compact();
    bank.skip(Duration.ofHours(24));
    bank.client.compact();
    assertEquals(50, bank.client.undo("cents").receipt().getReplaced());
    bank.skip(Duration.ofHours(26));
    assertTrue(refusal(bank, "final").contains("no longer"));
    assertTrue(bank.client.undo("cents").repeated());
    bank.sim.runFor(Duration.ofSeconds(20));
    assertEquals(
        100,
        bank.node(bank.name(0)).sample(100).stream()
            .mapToInt(piece -> piece.count() - piece.erased().cardinality())
            .sum());
    assertEquals(List.of(), bank.node(bank.name(0)).sample(101));
    var rows = bank.rows(0, 50, 1);
    rows.putAll(bank.rows(50, 100, 2));
    bank.assertHolds(rows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatWasLoadedManyTimesIsUndoneNewestFirst(boolean textIds) {
    SimBank bank = new SimBank(7, 3, Schema.numbered(2, textIds));
    bank.load(bank.rows(0, 100, 1));
    for (int copy = 1; copy <= 12; copy++) {
      bank.load(bank.client, "cents " + copy, bank.rows(50, 130, 100));
    }
    assertTrue(refusal(bank, "cents 1").contains("80 of its 80"));
    for (int copy = 12; copy >= 1; copy--) {
      bank.client.compact();
      var receipt = Receipt.of(bank.client.undo("cents " + copy));
      assertTrue(
          receipt
              .sentence()
              .contains(copy > 1 ? "0 rows and removed 0" : "50 rows and removed 30"));
      assertEquals(copy > 1 ? 1 : 0, receipt.warnings().size());
    }
    bank.assertHolds(bank.rows(0, 100, 1));
  }

  @Test
  void aLoadThatWasPutBackIsNotCalledUndone() {
    SimBank bank = new SimBank(8, 1, SCHEMA);
    bank.load(bank.client, "key", bank.rows(0, 10, 1));
    String redo = bank.client.undo(bank.client.undo("key").receipt().getKey()).receipt().getKey();
    bank.client.undo(redo);
    assertTrue(bank.client.undo("key").repeated());
    bank.client.undo(bank.client.loads(1).getFirst().getKey());
    bank.assertHolds(bank.rows(0, 10, 1));
    BankClient.Undone again = bank.client.undo("key");
    assertEquals(List.of(false, 10L), List.of(again.repeated(), again.receipt().getRemoved()));
    assertTrue(bank.client.undo("key").repeated());
    bank.assertHolds(Map.of());
  }

  private static Map<RecordId, Row> timed(SimBank bank, int from, int to, long time) {
    return new TreeMap<>(
        Maps.transformValues(
            bank.rows(from, to, (double) time), row -> new Row(row.values(), time)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadThatWasPutBackToUndoAnExpiryIsUndoneAnew(boolean deletion) {
    SimBank bank = new SimBank(9, 1, SCHEMA);
    Map<RecordId, Row> good = timed(bank, 0, 10, 5);
    good.putAll(timed(bank, 10, 20, 50));
    bank.load(good);
    Map<RecordId, Row> rows = timed(bank, 5, 15, 60);
    rows.putAll(timed(bank, 90, 93, 1));
    String wrong = (deletion ? bank.delete(rows.keySet()) : bank.load(rows)).getKey();
    String expiry = bank.client.expire(Instant.ofEpochMilli(10)).getKey();
    String undo = bank.client.undo(wrong).receipt().getKey();
    assertTrue(refusal(bank, expiry).contains("Undo that first"));
    String putBack = bank.client.undo(undo).receipt().getKey();
    bank.client.undo(expiry);
    bank.client.compact();
    assertTrue(refusal(bank, putBack).contains("position 2 itself"));
    bank.client.undo(wrong);
    bank.assertHolds(good);
  }

  @Test
  void anExpiryAndADeletionOfItsRowsCanBeUndoneOldestFirst() {
    SimBank bank = new SimBank(10, 1, SCHEMA);
    bank.load(timed(bank, 0, 10, 5));
    String expiry = bank.client.expire(Instant.ofEpochMilli(10)).getKey();
    bank.client.undo(bank.load(timed(bank, 0, 3, 50)).getKey());
    String deletion = bank.delete(bank.rows(0, 5, 0).keySet()).getKey();
    bank.client.compact();
    assertEquals(5, bank.client.undo(expiry).receipt().getAdded());
    bank.client.compact();
    assertEquals(5, bank.client.undo(deletion).receipt().getAdded());
    bank.assertHolds(timed(bank, 0, 10, 5));
  }

  @Test
  void aRefusalSaysWhyAndLeavesNothingOpen() {
    SimBank bank = new SimBank(2, 3, SCHEMA);
    bank.load(bank.client, "first", bank.rows(0, 100, 1));
    bank.delete(List.of(bank.id(7), bank.id(8), bank.id(500)));
    assertEquals(
        "The load 'first' can't be undone: later loads have touched 2 of its 100 ids. Undo those first, newest first.",
        refusal(bank, "first"));
    assertEquals("No acknowledged load has the key 'other'.", refusal(bank, "other"));
    assertEquals(List.of(), bank.client.openLoads());
  }

  @Test
  void aDeletionThatNamesAnIdTwiceFarApartCanBeUndone() {
    SimBank bank = new SimBank(3, 1, SCHEMA);
    bank.load(bank.rows(0, 10, 1));
    Load deletion = bank.client.delete("twice");
    deletion.add(
        Batch.ofIds(
            LongStream.concat(LongStream.range(0, 300_000), LongStream.range(0, 5)).toArray()));
    assertEquals(10, deletion.commit().getReplaced());
    assertEquals(10, bank.client.undo("twice").receipt().getAdded());
    bank.assertHolds(bank.rows(0, 10, 1));
  }

  @Test
  void aLoadsNoteGoesBackWithIt() {
    SimBank bank = new SimBank(4, 1, SCHEMA);
    for (String key : List.of("monday", "tuesday")) {
      Load load = bank.client.load(key);
      load.note("watermark", ByteString.copyFromUtf8(key));
      load.note(key, ByteString.EMPTY);
      load.commit();
    }
    bank.client.undo("tuesday");
    assertEquals(Optional.of(ByteString.copyFromUtf8("monday")), bank.client.note("watermark"));
    assertEquals(Optional.empty(), bank.client.note("tuesday"));
    assertTrue(bank.client.note("monday").isPresent());
    String undo = bank.client.undo("monday").receipt().getKey();
    assertEquals(Optional.empty(), bank.client.note("watermark"));
    bank.client.undo(undo);
    assertEquals(Optional.of(ByteString.copyFromUtf8("monday")), bank.client.note("watermark"));
  }

  /** Loads as a feed does, and returns its note once all loads but the first are undone. */
  private static BankClient.Note noteAfterUndoing(int loads, int noteBytes) {
    SimBank bank = new SimBank(4, 1, SCHEMA);
    for (int i = 0; i <= loads; i++) {
      Load load = bank.client.load("load " + i);
      load.add(bank.batch(bank.rows(i, i + 1, 1)));
      load.require(bank.client.readNote("watermark"));
      load.note("watermark", ByteString.copyFrom(new byte[i == 0 ? 1 : noteBytes]));
      load.commit();
    }
    for (int i = loads; i > 0; i--) {
      bank.client.undo("load " + i);
    }
    return bank.client.readNote("watermark");
  }

  @Test
  void aFeedsNoteGoesBackOverManyLoads() {
    assertEquals(Optional.of(1), noteAfterUndoing(40, 100).value().map(ByteString::size));
  }

  @Test
  void aNoteThatIsNoLongerKeptIsNotTakenForNone() {
    assertTrue(noteAfterUndoing(70, 64_000).forgotten());
  }

  /** Whenever the other load comes, its row must stay. */
  @Test
  void aLoadThatRacesAnUndoComesAfterItOrStopsIt() {
    Set<Boolean> refused = new HashSet<>();
    for (int delay = 0; delay < 200; delay += 2) {
      SimBank bank = new SimBank(delay, 3, SCHEMA);
      bank.load(bank.client, "key", bank.rows(0, 20, 1));
      SimProcess other = bank.sim.process("other");
      var undo = other.fork("undo", () -> bank.client(other).undo("key"));
      bank.sim.runFor(Duration.ofMillis(delay));
      bank.load(bank.rows(5, 6, 2));
      bank.sim.runUntil(undo::isDone, Duration.ofMinutes(1));
      var rows = bank.rows(0, undo.isCompletedExceptionally() ? 20 : 0, 1);
      rows.putAll(bank.rows(5, 6, 2));
      bank.assertHolds(rows);
      refused.add(undo.isCompletedExceptionally());
    }
    assertEquals(Set.of(false, true), refused);
  }

  @Test
  void undoAndCountsGetThroughAStreamOfOtherLoads() {
    SimBank bank = new SimBank(5, 4, SCHEMA);
    bank.load(bank.client, "key", bank.rows(-100, 0, 1));
    AtomicInteger next = new AtomicInteger();
    bank.stream(() -> bank.zeros(next.getAndAdd(25), 25));
    bank.sim.runFor(Duration.ofSeconds(1));
    assertEquals(100, bank.client.undo("key").receipt().getRemoved());
    for (int count = 0; count < 10; count++) {
      var days = bank.client.records(OptionalLong.empty()).countByDay(ZoneOffset.UTC);
      assertEquals(25 * (days.position() - 2), days.records());
      bank.sim.runFor(Duration.ofMillis(500));
    }
  }

  /** Each call to a node takes long enough for another snapshot, as in a large undo. */
  @Test
  void anUndoGetsThroughAStreamOfSnapshotsUnderAKeepRule() {
    SimBank bank = new SimBank(5, 1, SCHEMA);
    bank.load(bank.rows(0, 100, 1));
    bank.load(bank.client, "bad", bank.rows(0, 100, 2));
    bank.client.keepFor(Duration.ofDays(90));
    bank.steps.withhold =
        command -> {
          if (command.hasCommit() && bank.steps.calls.setCount(BankCalls.UNDO, 0) > 0) {
            bank.pin();
          }
          return false;
        };
    assertEquals(100, bank.client.undo("bad").receipt().getReplaced());
    bank.assertHolds(bank.rows(0, 100, 1));
  }

  @Test
  void butBringsNoRowBackThatTheRuleHasReachedMeanwhile() {
    SimBank bank = new SimBank(5, 1, SCHEMA);
    bank.load(Map.of(bank.id(1), new Row(List.of(1.0, 1.0), 1)));
    bank.load(bank.client, "bad", bank.rows(1, 2, 2));
    bank.client.keepFor(Duration.ofDays(90));
    bank.steps.beforeNext(CatalogCommand::hasCommit, bank::pin);
    assertEquals(1, bank.client.undo("bad").receipt().getRemoved());
  }

  @Test
  void readsThatBelongTogetherSeeOnePositionWhileARecordIsDeleted() {
    SimBank bank = new SimBank(6, 4, SCHEMA);
    bank.load(Map.of(bank.id(1), Row.of(1, 1), bank.id(2), Row.of(2, 2)));
    List<Long> seen =
        bank.client
            .records(OptionalLong.empty())
            .together(
                stored -> {
                  long counted = stored.countByDay(ZoneOffset.UTC).records();
                  if (counted == 2) {
                    bank.delete(List.of(bank.id(2)));
                  }
                  return List.of(counted, (long) stored.findAll(List.of("1", "2")).size());
                });
    assertEquals(seen.getFirst(), seen.getLast());
  }

  @Test
  void recordsAreCountedByDayAndFoundById() {
    SimBank bank = new SimBank(6, 4, SCHEMA);
    long late = Instant.parse("2027-03-27T23:30:00Z").toEpochMilli();
    bank.load(
        Map.of(
            bank.id(1),
            new Row(List.of(0.1, 2.0), late),
            bank.id(2),
            new Row(List.of(0.0, 0.0), -1),
            bank.id(3),
            Row.of(3, 3),
            bank.id(4),
            new Row(List.of(4.0, 4.0), late)));
    bank.pin();
    bank.delete(List.of(bank.id(4)));
    bank.cutPower(bank.name(3));

    StoredRecords newest =
        bank.client(bank.sim.process("gateway"), Role.GATEWAY).records(OptionalLong.empty());
    StoredRecords first = bank.client.records(OptionalLong.of(1));
    assertEquals(
        new Days(
            2, bank.client.etag(), "Z", 3, 1, List.of(day("1969-12-31", 1), day("2027-03-27", 1))),
        newest.countByDay(ZoneOffset.UTC));
    assertEquals(
        List.of(day("1970-01-01", 1), day("2027-03-28", 2)),
        first.countByDay(ZoneId.of("Europe/Berlin")).days());
    assertEquals(
        Optional.of(
            new Found(
                2,
                bank.client.etag(),
                "1",
                Instant.ofEpochMilli(late),
                Map.of("f0", 0.1, "f1", 2.0),
                Map.of("f0", "0.1", "f1", "2"),
                List.of(),
                Map.of())),
        newest.find("1"));
    assertEquals(Optional.empty(), newest.find("4"));
    assertTrue(first.find("4").isPresent());
    assertThrows(Refusal.class, () -> bank.client.records(OptionalLong.of(2)).find("1"));
  }

  private static Day day(String date, long records) {
    return new Day(LocalDate.parse(date), records);
  }
}
