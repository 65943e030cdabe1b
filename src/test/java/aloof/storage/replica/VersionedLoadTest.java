package aloof.storage.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Conflict;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.LoadReceipt;
import aloof.proto.VersionRules;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.load.Offer;
import aloof.storage.load.Ruling;
import aloof.storage.load.VersionedLoad;
import aloof.storage.piece.Batch;
import aloof.storage.piece.IdKeys;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Version;
import aloof.storage.replica.SimBank.Row;
import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who wins between a versioned row and what a bank has. A row's event time is its id. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class VersionedLoadTest {
  /** Without a value, it deletes. */
  private record Change(int id, int version, Integer value) {}

  @Parameter boolean textIds;
  @TempDir Path folder;
  private SimBank bank;
  private int keys;
  private Runnable beforeFirstCommit = () -> {};

  @BeforeEach
  void start() {
    bank = new SimBank(1, 3, Schema.numbered(1, textIds));
  }

  private static Change put(int id, int version, int value) {
    return new Change(id, version, value);
  }

  private static Change delete(int id, int version) {
    return new Change(id, version, null);
  }

  private LoadReceipt feed(Change... changes) {
    return feed("feed " + ++keys, List.of(changes));
  }

  private LoadReceipt feed(String key, List<Change> changes) {
    try (Load load = bank.client.load(key);
        VersionedLoad rows =
            bank.client.versioned(VersionRules.getDefaultInstance(), bank.schema, true, folder)) {
      rows.add(batch(changes));
      return rows.commit(
          load,
          0,
          new VersionedLoad.Hearer() {
            @Override
            public void hear(Offer offer, Ruling ruling) {}

            @Override
            public void end() {
              Runnable step = beforeFirstCommit;
              beforeFirstCommit = () -> {};
              step.run();
            }
          });
    }
  }

  private Batch batch(List<Change> changes) {
    Batch ids = bank.batchOfIds(changes.stream().map(each -> bank.id(each.id)).toList());
    return new Batch(
        ids.rows(),
        ids.ids(),
        ids.textIds(),
        null,
        changes.stream().mapToDouble(each -> each.value == null ? 0 : each.value).toArray(),
        changes.stream().mapToLong(Change::id).toArray(),
        changes.stream().map(each -> Version.of(each.version)).toArray(Version[]::new),
        changes.stream()
            .map(each -> each.value == null ? Operation.DELETE : Operation.STORE)
            .toArray(Operation[]::new),
        null);
  }

  private LoadReceipt correct(int id, int value) {
    return bank.load(Map.of(bank.id(id), Row.of(value)));
  }

  private LoadReceipt erase(int id) {
    return bank.delete(List.of(bank.id(id)));
  }

  private void assertHolds(Map<Integer, Integer> values) {
    Map<RecordId, Row> rows = new TreeMap<>();
    values.forEach((id, value) -> rows.put(bank.id(id), Row.of(value)));
    bank.assertHolds(rows);
  }

  private static List<Long> counts(LoadReceipt load) {
    return List.of(load.getAdded(), load.getReplaced(), load.getRemoved(), load.getPassedOver());
  }

  @Test
  void theHighestVersionWinsWithinALoadAndBetweenLoads() {
    assertEquals(
        List.of(3L, 0L, 0L, 3L),
        counts(
            feed(
                put(1, 7, 17),
                put(1, 5, 15),
                put(2, 5, 25),
                put(2, 5, 25),
                delete(3, 5),
                put(3, 4, 34),
                put(4, 5, 45))));
    bank.endUndoAndCompact();
    assertEquals(
        List.of(0L, 1L, 1L, 2L),
        counts(feed(delete(1, 6), put(2, 6, 26), put(3, 4, 34), delete(4, 6))));
    assertHolds(Map.of(1, 17, 2, 26));
  }

  @Test
  void theSameVersionWinsUnlessTheRecordWasChangedByHand() {
    feed(put(1, 5, 0), put(2, 5, 0), put(3, 5, 0), delete(4, 5));
    correct(2, 9);
    erase(3);
    correct(4, 9);
    for (int value = 1; value <= 2; value++) {
      feed(put(1, 5, value), put(2, 5, value), put(3, 5, value), delete(4, 5));
      bank.endUndoAndCompact();
    }
    assertHolds(Map.of(1, 2, 2, 9, 4, 9));
    feed(put(2, 6, 3), put(3, 6, 3), delete(4, 6));
    assertHolds(Map.of(1, 2, 2, 3, 3, 3));
  }

  @Test
  void twoDifferentRowsOfOneIdAndVersionAreRefused() {
    assertThrows(Refusal.class, () -> feed(put(1, 5, 0), put(2, 5, 0), put(1, 5, 1)));
    assertThrows(Refusal.class, () -> feed(delete(1, 5), put(1, 5, 1), put(1, 6, 1)));
    assertThrows(Refusal.class, () -> feed(put(1, 5, 1), delete(1, 5)));
    assertHolds(Map.of());
  }

  @Test
  void aNewFeatureIsFilledInExceptOverAChangeByHand() {
    List<Change> changes = List.of(put(1, 5, 0), put(2, 5, 0), put(3, 5, 0));
    feed("narrow", changes);
    correct(2, 9);
    erase(3);
    Batch old = batch(changes);
    Schema wider = Schema.numbered(2, textIds);
    try (Load load = bank.client.load("wide", wider);
        VersionedLoad rows =
            bank.client.versioned(VersionRules.getDefaultInstance(), wider, true, folder)) {
      rows.add(
          new Batch(
              3,
              old.ids(),
              old.textIds(),
              null,
              new double[6],
              old.times(),
              old.versions(),
              old.operations(),
              null));
      assertEquals(List.of(0L, 1L, 0L, 2L), counts(rows.commit(load, 0, (_, _) -> {})));
    }
    assertHolds(Map.of(1, 0, 2, 9));
  }

  @Test
  void soIsOneWithTheValuesOfADroppedFeature() {
    List<Change> changes = List.of(put(1, 5, 0));
    feed("before", changes);
    Schema other = Schema.from(bank.schema.toMessage().toBuilder().setNames(0, "other").build());
    try (Load load = bank.client.load("after", other);
        VersionedLoad rows =
            bank.client.versioned(VersionRules.getDefaultInstance(), other, true, folder)) {
      rows.add(batch(changes));
      assertEquals(List.of(0L, 1L, 0L, 0L), counts(rows.commit(load, 0, (_, _) -> {})));
    }
  }

  /** A deletion often carries the updated_at of the row that it deletes. */
  @Test
  void aDeletionOutlastsTheRowOfItsVersionInAnyOrder() {
    feed(put(1, 5, 0));
    feed(delete(1, 5), delete(2, 5));
    feed(put(1, 5, 0), put(2, 5, 0));
    assertHolds(Map.of());
  }

  @Test
  void expiredRowsStayGone() {
    feed(put(1, 5, 0), put(2, 5, 0));
    bank.client.expire(Instant.ofEpochMilli(2));
    feed(put(1, 5, 1), put(2, 5, 1));
    assertHolds(Map.of(2, 1));
    bank.client.keepFor(Duration.ofDays(1));
    bank.pin();
    bank.client.keepFor(Duration.ZERO);
    List.of(1L, 2L).forEach(bank.bank()::retire);
    bank.endUndoAndCompact();
    feed(put(1, 5, 0), put(2, 5, 2));
    assertHolds(Map.of());
  }

  @Test
  void anErasedIdIsOnNoDiskAndStaysGone() {
    int byHand = 0x51ec4e71;
    int byFeed = 0x61ec4e72;
    feed(put(1, 5, 0), put(byHand, 5, 0), put(byFeed, 5, 0));
    assertTrue(isOnDisk(byHand) && isOnDisk(byFeed));
    erase(byHand);
    feed(delete(byFeed, 6));
    bank.endUndoAndCompact();
    assertFalse(isOnDisk(byHand) || isOnDisk(byFeed));
    feed(put(byHand, 5, 0), put(byFeed, 5, 0));
    assertHolds(Map.of(1, 0));
  }

  private boolean isOnDisk(int id) {
    long key = IdKeys.of(bank.id(id), textIds);
    String stored = new String(Longs.toByteArray(Long.reverseBytes(key)), ISO_8859_1);
    String given = bank.id(id).bytes().toString(ISO_8859_1);
    return bank.disks.values().stream()
        .flatMap(disk -> disk.image().values().stream())
        .map(file -> file.toString(ISO_8859_1))
        .anyMatch(file -> file.contains(stored) || file.contains(given));
  }

  @Test
  void anUndoLetsTheRowsBeTakenAgainAndKeepsEarlierDeletions() {
    feed(put(1, 5, 0), put(2, 5, 0));
    erase(2);
    LoadReceipt wrong = feed(put(1, 9, 1), put(2, 9, 1), put(3, 9, 1));
    bank.client.compact();
    assertEquals(3, bank.client.undo(wrong.getKey()).receipt().getRows());
    bank.endUndoAndCompact();
    feed(put(1, 4, 2), put(2, 5, 2));
    assertHolds(Map.of(1, 0));
    feed(put(1, 6, 3), put(3, 1, 3));
    assertHolds(Map.of(1, 3, 3, 3));
  }

  @Test
  void aLoadThatIsPutBackHasItsVersionsAgain() {
    LoadReceipt load = feed(put(1, 9, 1));
    bank.client.undo(bank.client.undo(load.getKey()).receipt().getKey());
    feed(put(1, 8, 2));
    assertHolds(Map.of(1, 1));
  }

  @Test
  void anUndoneLoadLeavesNoFile() {
    bank.client.undo(feed(put(1, 9, 1), delete(2, 9)).getKey());
    bank.endUndoAndCompact();
    assertEquals(0, bank.diskBytes());
  }

  @Test
  void aChangeByHandThatIsUndoneHoldsNothingBack() {
    feed(put(1, 5, 0));
    bank.client.undo(correct(1, 9).getKey());
    feed(put(1, 5, 1));
    assertHolds(Map.of(1, 1));
  }

  @Test
  void changesBetweenTheRulingAndTheCommitStand() {
    feed(put(1, 5, 0), put(2, 5, 0), put(3, 5, 0));
    beforeFirstCommit = () -> erase(2);
    feed(put(2, 5, 1), put(5, 5, 1));
    beforeFirstCommit = () -> bank.client.expire(Instant.ofEpochMilli(2));
    feed(put(1, 5, 1));
    beforeFirstCommit = () -> feed(put(3, 7, 7));
    assertEquals(List.of(1L, 0L, 0L, 1L), counts(feed(put(3, 6, 1), put(4, 6, 1))));
    assertHolds(Map.of(3, 7, 4, 1, 5, 1));
    bank.client.compact();
    bank.assertTidy();
  }

  private LoadReceipt undo(LoadReceipt change) {
    return bank.client.undo(change.getKey()).receipt();
  }

  private void assertHinders(LoadReceipt later, LoadReceipt change) {
    String refusal = assertThrows(Refusal.class, () -> undo(change)).getMessage();
    assertTrue(refusal.contains("'" + later.getKey() + "'"), refusal);
  }

  @Test
  void aLoadIsNotUndoneWhileALaterOneHasPassedOverRowsForIt() {
    LoadReceipt other = feed(put(9, 1, 0));
    LoadReceipt mistake = feed(put(1, 5, 1), put(2, 9, 1), delete(3, 9));
    bank.client.compact();
    for (Change loser : List.of(put(1, 5, 1), put(2, 5, 2), put(3, 5, 2), delete(2, 5))) {
      LoadReceipt later = feed(loser);
      assertHinders(later, mistake);
      undo(later);
    }
    feed(put(1, 5, 1));
    undo(other);
    assertHolds(Map.of(1, 1, 2, 1));
  }

  @Test
  void norOnceAnUndoHasWrittenItsVersionsAgain() {
    LoadReceipt first = feed(put(1, 5, 1), put(2, 5, 1));
    undo(feed(put(1, 9, 2)));
    bank.client.compact();
    LoadReceipt later = feed(put(1, 4, 3));
    assertHinders(later, first);
    LoadReceipt withoutLater = undo(later);
    LoadReceipt withoutFirst = undo(first);
    assertHinders(withoutFirst, withoutLater);
    LoadReceipt firstAgain = undo(withoutFirst);
    undo(withoutLater);
    assertHinders(later, firstAgain);
    assertHolds(Map.of(1, 1, 2, 1));
  }

  @Test
  void norIsAChangeByHandOrAnExpiry() {
    feed(put(1, 5, 0), put(2, 5, 0), put(3, 5, 0));
    LoadReceipt correction = correct(2, 9);
    LoadReceipt erasure = erase(3);
    bank.client.expire(Instant.ofEpochMilli(2));
    LoadReceipt expiry = bank.client.loads(1).getFirst();
    bank.client.compact();
    LoadReceipt later = feed(delete(1, 5), put(2, 5, 1), delete(3, 5));
    List<LoadReceipt> byHand = List.of(expiry, erasure, correction);
    byHand.forEach(change -> assertHinders(later, change));
    undo(later);
    byHand.forEach(this::undo);
    assertHolds(Map.of(1, 0, 2, 0, 3, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butAnExpiryIsUndoneIfTheRowWasReplacedBeforeIt(boolean compacts) {
    feed(put(1, 5, 0), put(2, 5, 0), put(3, 5, 0));
    LoadReceipt correction = correct(1, 9);
    erase(3);
    LoadReceipt expiry = bank.client.expire(Instant.ofEpochMilli(4));
    if (compacts) {
      bank.client.compact();
    }
    LoadReceipt later = feed(put(1, 5, 1), put(3, 5, 1));
    undo(expiry);
    assertHinders(later, correction);
    assertHolds(Map.of(1, 9, 2, 0));
  }

  @Test
  void unlessThatReplacementWasUndone() {
    feed(put(1, 5, 0), put(2, 5, 0));
    LoadReceipt correction = correct(1, 9);
    LoadReceipt expiry = bank.client.expire(Instant.ofEpochMilli(4));
    LoadReceipt undo = undo(correction);
    LoadReceipt later = feed(put(1, 5, 1));
    assertThrows(Refusal.class, () -> undo(expiry));
    assertHinders(later, undo);
    assertHolds(Map.of());
  }

  @Test
  void aLoadThatLostToManyHindersEvenTheOldest() {
    List<Change> changes = IntStream.range(0, 40).mapToObj(id -> put(id, 5, 0)).toList();
    List<LoadReceipt> loads = changes.stream().map(this::feed).toList();
    LoadReceipt replay = feed("replay", changes);
    assertHinders(replay, loads.getFirst());
    assertHinders(replay, loads.getLast());
  }

  @Test
  void butNoneThatItDidNotLoseTo() {
    LoadReceipt oldest = correct(100, 0);
    List<Change> changes = IntStream.range(0, 40).mapToObj(id -> put(id, 5, 0)).toList();
    changes.subList(0, 5).forEach(this::feed);
    LoadReceipt between = correct(101, 0);
    changes.subList(5, 40).forEach(this::feed);
    feed("replay", changes);
    List.of(oldest, between).forEach(this::undo);
  }

  @Test
  void soDoesOneOfAnEarlierReleaseThatPassedOverAnyRow() {
    LoadReceipt first = feed(put(1, 9, 0));
    bank.steps.withhold = CatalogCommand::hasCommit;
    assertThrows(Unavailable.class, () -> feed(put(1, 5, 1)));
    bank.steps.withhold = _ -> false;
    CatalogCommand.Builder old = bank.steps.withheld.getFirst().toBuilder();
    old.getCommitBuilder().clearIfLife().getReceiptBuilder().clearGrounds().setPieceFormat(2);
    bank.steps.withheld.addFirst(old.build());
    bank.deliverLate();
    LoadReceipt later = bank.client.loads(1).getFirst();
    assertEquals(1, later.getPassedOver());
    assertHinders(later, first);
  }

  @Test
  void rowsThatLostToALoadAreTakenIfThatIsUndoneBeforeTheCommit() {
    LoadReceipt first = feed(put(1, 9, 0));
    beforeFirstCommit = () -> undo(first);
    feed(put(1, 5, 1));
    LoadReceipt second = feed(put(2, 9, 0));
    beforeFirstCommit = () -> undo(second);
    assertEquals(List.of(2L, 0L, 0L, 0L), counts(feed(put(2, 5, 1), put(3, 5, 1))));
    assertHolds(Map.of(1, 1, 2, 1, 3, 1));
  }

  @Test
  void aLateWriteGivesWayToALoadThatPassedOverItsRows() {
    feed(put(1, 5, 0));
    BankClient late = bank.request();
    assertEquals(0, feed(put(1, 5, 0)).getRows());
    assertThrows(Conflict.class, () -> bank.delete(late, List.of(bank.id(1))));
    bank.load(late, "new", Map.of(bank.id(2), Row.of(2)));
    assertHolds(Map.of(1, 0, 2, 2));
  }

  @Test
  void aRecordThatEqualsItsSourcesRowIsNoChangeByHand() {
    feed(put(1, 5, 0));
    LoadReceipt reload = bank.load(Map.of(bank.id(1), new Row(List.of(1.0), 1)));
    assertHinders(feed(put(1, 5, 1)), reload);
    feed(put(1, 5, 2));
    assertHolds(Map.of(1, 2));
  }

  private long taken(Schema columns, double... values) {
    Batch one = batch(List.of(put(1, 5, 0)));
    try (Load load = bank.client.load("feed " + ++keys, columns);
        VersionedLoad rows =
            bank.client.versioned(VersionRules.getDefaultInstance(), columns, true, folder)) {
      rows.add(
          new Batch(
              1,
              one.ids(),
              one.textIds(),
              null,
              values,
              one.times(),
              one.versions(),
              one.operations(),
              null));
      return rows.commit(load, 0, (_, _) -> {}).getRows();
    }
  }

  @Test
  void featuresInAnotherOrderMakeNoOtherRow() {
    Schema wider = Schema.numbered(2, textIds);
    Schema reversed =
        Schema.from(
            wider.toMessage().toBuilder()
                .clearNames()
                .addAllNames(wider.names().reversed())
                .build());
    assertEquals(1, taken(wider, 1, 2));
    assertEquals(0, taken(reversed, 2, 1));
    assertEquals(1, taken(reversed, 1, 2));
    assertEquals(0, taken(wider, 2, 1));
  }

  @Test
  void aKeyIsRepeatedWithTheSameRowsWhateverHasWon() {
    feed(put(1, 9, 0));
    List<Change> changes = List.of(put(1, 5, 1), put(2, 5, 1));
    LoadReceipt first = feed("monday", changes);
    assertEquals(first, feed("monday", changes));
    assertThrows(Refusal.class, () -> feed("monday", List.of(put(1, 6, 1), put(2, 5, 1))));
  }

  @Test
  void theStampsOfManySmallLoadsAreMerged() {
    IntStream.range(0, 100).forEach(i -> feed(put(i % 10, i, i)));
    bank.endUndoAndCompact();
    assertTrue(bank.client.health().getPieces() <= 20);
    assertEquals(1, feed(put(0, 89, 0), put(1, 92, 0)).getRows());
  }

  @Test
  void anIdsRowsMeetThroughTheSpoolFile() {
    // One bucket has room for about 600 rows.
    List<Change> changes = new ArrayList<>();
    IntStream.range(0, 9000).forEach(i -> changes.add(put(i % 3, i * 7 % 9000, i * 7 % 9000)));
    assertEquals(8997, feed("hot", changes).getPassedOver());
    assertHolds(Map.of(0, 8997, 1, 8998, 2, 8999));
    assertEquals(0, folder.toFile().list().length);
  }
}
