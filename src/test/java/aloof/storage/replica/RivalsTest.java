package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Conflict;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.LoadReceipt;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.replica.SimBank.Row;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that say what they are based on, beside the changes that they have not seen. */
class RivalsTest {
  private final SimBank bank = new SimBank(4, 3, Schema.numbered(2, false));

  private BankClient request() {
    return bank.request();
  }

  private static void assertOvertaken(Executable request) {
    String said = String.valueOf(assertThrows(Conflict.class, request).getMessage());
    assertTrue(said.contains("same records"), said);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aRequestFailsOnlyIfALaterLoadHasOneOfItsIds(boolean bundling, boolean compacted) {
    bank.bundling(bundling).load(bank.rows(0, 200, 1));
    BankClient late = request();
    bank.load(bank.rows(99, 100, 3));
    bank.delete(List.of(bank.id(500)));
    for (int i = 0; i < 9; i++) {
      bank.load(bank.rows(100, 200, 3));
    }
    if (compacted) {
      bank.client.compact();
    }
    assertOvertaken(() -> bank.load(late, "draft", bank.rows(0, 100, 2)));
    assertOvertaken(() -> bank.load(late, "unknown id", bank.rows(450, 550, 2)));
    assertOvertaken(() -> bank.delete(late, bank.rows(0, 100, 2).keySet()));
    bank.load(late, "others", bank.rows(0, 99, 3));
    bank.assertHolds(bank.rows(0, 200, 3));
    bank.load(request(), "draft", bank.rows(0, 100, 2));
  }

  @Test
  void aCorrectionThatCanNoLongerBeUndoneStillCounts() {
    BankClient late = request();
    bank.delete(List.of(bank.id(1)));
    bank.endUndoAndCompact();
    assertOvertaken(() -> bank.load(late, "draft", bank.rows(0, 9, 2)));
  }

  @Test
  void soDoesOneThatCommitsWhileTheOthersAreChecked() {
    Load correction = bank.client.load("began before");
    BankClient late = request();
    correction.close();
    Load again = bank.client.load("began before");
    again.add(bank.batch(bank.rows(0, 9, 3)));
    bank.load(bank.rows(9, 20, 3));
    var commits = new AtomicInteger();
    bank.steps.withhold =
        command -> {
          if (command.getCommit().hasIfPosition() && commits.incrementAndGet() == 1) {
            again.commit();
          }
          return false;
        };
    assertOvertaken(() -> bank.load(late, "draft", bank.rows(0, 9, 2)));
    bank.assertHolds(bank.rows(0, 20, 3));
  }

  @Test
  void anExpiryCountsForTheRecordsThatItRemoved() {
    Row old = new Row(List.of(1.0, 1.0), 1);
    bank.load(Map.of(bank.id(1), old, bank.id(2), new Row(old.values(), 20)));
    BankClient late = request();
    bank.client.expire(Instant.ofEpochMilli(9));
    bank.client.compact();
    assertOvertaken(() -> bank.load(late, "expired", Map.of(bank.id(1), old)));
    assertOvertaken(() -> bank.load(late, "revived", bank.rows(1, 2, 1)));
    bank.load(late, "kept", bank.rows(2, 3, 1));
  }

  /** No count of touched ids shows that an expiry's first undo stands again. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void anExpiryIsNotUndoneAgainIfItsFirstUndoComesBackMeanwhile(boolean etag, boolean atCommit) {
    var old = Map.of(bank.id(1), new Row(List.of(1.0, 1.0), 1));
    bank.load(old);
    String expiry = bank.client.expire(Instant.ofEpochMilli(9)).getKey();
    String redo = bank.client.undo(bank.client.undo(expiry).receipt().getKey()).receipt().getKey();
    BankClient late = etag ? request() : bank.client;
    bank.steps.withhold =
        command -> {
          if (atCommit ? command.hasCommit() : command.hasBegin()) {
            bank.steps.withhold = _ -> false;
            bank.client.undo(redo);
          }
          return false;
        };
    assertEquals(etag, assertThrows(Refusal.class, () -> late.undo(expiry)) instanceof Conflict);
    bank.assertHolds(old);
    assertTrue(bank.client.undo(expiry).repeated());
  }

  @Test
  void noOldRecordOutlivesALaterExpiryOrItsRepeat() {
    var old = Map.of(bank.id(1), new Row(List.of(1.0, 1.0), 1));
    Instant before = Instant.ofEpochMilli(9);
    BankClient late = request();
    bank.client.expire(before);
    assertOvertaken(() -> bank.load(late, "old", old));
    BankClient later = request();
    Load ofNewIds = bank.client.onlyNew().load("new");
    ofNewIds.add(bank.batch(old));
    assertTrue(bank.client.repeatExpiry(before).isPresent());
    assertOvertaken(() -> bank.load(later, "old", old));
    assertThrows(Conflict.class, ofNewIds::commit);
    bank.assertHolds(Map.of());
    bank.load(request(), "old", old);
    bank.assertHolds(old);
  }

  @Test
  void anExpiryDoesNotCountForARowThatWasReplacedBefore() {
    List<Double> values = List.of(1.0, 1.0);
    bank.load(Map.of(bank.id(1), new Row(values, 1)));
    bank.load(Map.of(bank.id(1), new Row(values, 20)));
    BankClient late = request();
    assertEquals(0, bank.client.expire(Instant.ofEpochMilli(9)).getRows());
    assertEquals(
        1, bank.load(late, "third", Map.of(bank.id(1), new Row(values, 30))).getReplaced());
  }

  @Test
  void norOnceItIsUndoneHoweverOften() {
    String expiry = bank.client.expire(Instant.ofEpochMilli(9)).getKey();
    bank.client.undo(expiry);
    BankClient late = request();
    assertTrue(bank.client.undo(expiry).repeated());
    var old = Map.of(bank.id(1), new Row(List.of(1.0, 1.0), 1));
    bank.load(late, "old", old);
    bank.assertHolds(old);
  }

  @Test
  void forADayAfterAnEarlyErasureNoIdIsKnownToBeNew() {
    BankClient blind = bank.client.onlyNew();
    bank.load(bank.rows(0, 9, 1));
    bank.endUndoAndCompact();
    LoadReceipt first = bank.load(blind, "nothing was removed", bank.rows(9, 20, 1));
    bank.delete(List.of(bank.id(0)));
    bank.endUndoAndCompact();
    assertThrows(Conflict.class, () -> bank.load(blind, "late", bank.rows(0, 1, 1)));
    assertEquals(first, bank.load(blind, first.getKey(), bank.rows(9, 20, 1)));
    bank.load(request(), "with an etag", bank.rows(20, 21, 1));
    bank.sim.runFor(Duration.ofHours(24));
    bank.load(blind, "next day", bank.rows(21, 22, 1));
    bank.assertHolds(bank.rows(1, 22, 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestThatGivesWayLeavesAnotherOfItsKeyAlone(boolean beginsFirst) {
    BankClient late = request();
    bank.load(bank.rows(0, 9, 1));
    Load first = (beginsFirst ? late : request()).load("day");
    Load second = (beginsFirst ? request() : late).load("day");
    List.of(first, second).forEach(load -> load.add(bank.batch(bank.rows(0, 9, 2))));
    Load outdated = beginsFirst ? first : second;
    assertOvertaken(outdated::commit);
    outdated.abort();
    (beginsFirst ? second : first).commit();
    bank.assertHolds(bank.rows(0, 9, 2));
  }

  @Test
  void soDoesAnUndo() {
    BankClient late = request();
    bank.load(bank.client, "day", bank.rows(0, 9, 2));
    var commits = new AtomicInteger();
    bank.steps.withhold =
        command -> {
          if (command.hasCommit() && commits.incrementAndGet() == 1) {
            assertOvertaken(() -> late.undo("day"));
          }
          return false;
        };
    request().undo("day");
    bank.assertHolds(Map.of());
  }

  @Test
  void eachOfTwoRefusedUndosHearsTheReason() {
    bank.load(bank.client, "day", bank.rows(0, 9, 2));
    List<Refusal> refusals = new ArrayList<>();
    Runnable undo = () -> refusals.add(assertThrows(Refusal.class, () -> bank.client.undo("day")));
    bank.steps.beforeNext(
        CatalogCommand::hasCommit,
        () -> {
          bank.load(bank.rows(0, 1, 3));
          undo.run();
        });
    undo.run();
    assertEquals(2, refusals.size());
    refusals.forEach(each -> assertTrue(each.getMessage().contains("touched 1"), each::toString));
    assertEquals(List.of(), bank.client.openLoads());
  }

  @Test
  void anExpiryRemovesNothingThatItsSenderHasNotSeen() {
    var old = Map.of(bank.id(1), new Row(List.of(1.0, 1.0), 1));
    BankClient late = request();
    bank.load(old);
    assertOvertaken(() -> late.expire(Instant.ofEpochMilli(9)));
    assertEquals(1, request().expire(Instant.ofEpochMilli(9)).getRows());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void withoutAnEtagOnlyNewIdsAreTaken(boolean bundling, boolean compacted) {
    BankClient blind = bank.bundling(bundling).client.onlyNew();
    LoadReceipt first = bank.load(blind, "day", bank.rows(0, 100, 1));
    bank.load(Map.of(bank.id(300), new Row(List.of(1.0, 1.0), 1)));
    bank.client.expire(Instant.ofEpochMilli(9));
    bank.delete(List.of(bank.id(99)));
    if (compacted) {
      bank.client.compact();
    }
    assertThrows(Conflict.class, () -> bank.load(blind, "replaces", bank.rows(-99, 1, 2)));
    assertThrows(Conflict.class, () -> bank.load(blind, "deleted", bank.rows(99, 200, 2)));
    assertThrows(Conflict.class, () -> bank.load(blind, "expired", bank.rows(300, 400, 2)));
    assertThrows(Conflict.class, () -> bank.delete(blind, List.of(bank.id(5))));
    bank.load(blind, "new", bank.rows(-99, 0, 1));
    assertThrows(Conflict.class, () -> blind.undo("new"));
    assertEquals(first, bank.load(blind, "day", bank.rows(0, 100, 1)));
    bank.assertHolds(bank.rows(-99, 99, 1));
    assertEquals(List.of(), bank.client.openLoads());
  }

  @Test
  void anEtagShowsThatTheBankHasLostALoadEvenIfAnotherHasItsPosition() {
    bank.load(bank.rows(0, 9, 1));
    BankClient kept = request();
    Runnable putBack = bank.copyMembers();
    bank.load(bank.rows(50, 60, 1));
    BankClient witness = request();
    putBack.run();
    bank.awaitHealthy();
    assertEquals(2, bank.load(kept, "other", bank.rows(9, 20, 1)).getPosition());
    var refusal =
        assertThrows(Conflict.class, () -> bank.load(witness, "next", bank.rows(70, 80, 1)));
    assertTrue(String.valueOf(refusal.getMessage()).contains("lacks the load at position 2"));
    bank.assertHolds(bank.rows(0, 20, 1));
  }

  @Test
  void itsOwnRepeatIsNoRival() {
    Load first = request().load("day");
    first.add(bank.batch(bank.rows(0, 9, 2)));
    LoadReceipt repeat = bank.load(request(), "day", bank.rows(0, 9, 2));
    assertEquals(repeat, first.commit());
  }

  @Test
  void anUndoDoesNotOverruleALaterPutBack() {
    bank.load(bank.client, "day", bank.rows(0, 9, 2));
    bank.load(bank.client, "other", bank.rows(9, 20, 2));
    BankClient late = request();
    bank.client.undo(bank.client.undo("day").receipt().getKey());
    assertOvertaken(() -> late.undo("day"));
    late.undo("other");
    bank.assertHolds(bank.rows(0, 9, 2));
    request().undo("day");
    bank.assertHolds(Map.of());
  }

  @Test
  void anUndoDoesNotTakeBackALoadThatBeganAfterItArrived() {
    BankClient late = request();
    bank.load(bank.client, "day", bank.rows(0, 9, 2));
    assertOvertaken(() -> late.undo("day"));
    bank.assertHolds(bank.rows(0, 9, 2));
  }

  @Test
  void norOneThatARepeatHasAcknowledgedSince() {
    bank.load(bank.client, "day", bank.rows(0, 9, 2));
    BankClient late = request();
    bank.load(bank.client, "day", bank.rows(0, 9, 2));
    assertOvertaken(() -> late.undo("day"));
    bank.assertHolds(bank.rows(0, 9, 2));
    request().undo("day");
    bank.assertHolds(Map.of());
  }

  @Test
  void norARepeatedLoadThatAnEarlierReleaseStored() {
    bank.steps.withhold = CatalogCommand::hasCommit;
    assertThrows(Unavailable.class, () -> bank.load(bank.client, "day", bank.rows(0, 9, 2)));
    bank.steps.withhold = _ -> false;
    CatalogCommand.Builder old = bank.steps.withheld.getFirst().toBuilder();
    old.getCommitBuilder().clearIfLife().clearBegunRevision().clearSeenRevision();
    bank.steps.withheld.addFirst(old.build());
    bank.deliverLate();
    BankClient late = request();
    assertEquals(0, bank.load(bank.client, "day", bank.rows(0, 9, 2)).getBegunRevision());
    assertOvertaken(() -> late.undo("day"));
    bank.assertHolds(bank.rows(0, 9, 2));
  }

  @Test
  void norOneWhoseFirstAttemptCommittedDuringTheRepeat() {
    Load first = bank.client.load("day");
    first.add(bank.batch(bank.rows(0, 9, 2)));
    BankClient late = request();
    Load repeat = bank.client.load("day");
    repeat.add(bank.batch(bank.rows(0, 9, 2)));
    assertEquals(first.commit(), repeat.commit());
    assertOvertaken(() -> late.undo("day"));
    bank.assertHolds(bank.rows(0, 9, 2));
  }

  /** Each key but the first names the undo of the one before. */
  @ParameterizedTest
  @CsvSource({"1,0,1", "2,1,0", "2,1,2", "2,0,2", "3,2,1", "3,0,3"})
  void anUndoDoesNotOverruleARepeatOfAnyLinkInItsChain(int undos, int repeated, int givenUp) {
    List<String> keys = new ArrayList<>(List.of("day"));
    bank.load(bank.client, "day", bank.rows(0, 9, 2));
    for (int i = 0; i < undos; i++) {
      keys.add(bank.client.undo(keys.getLast()).receipt().getKey());
    }
    BankClient late = request();
    boolean stored = undos % 2 == 0;
    if (stored && repeated == 0) {
      bank.load(bank.client, "day", bank.rows(0, 9, 2));
    } else {
      assertTrue(request().undo(keys.get(repeated)).repeated());
    }
    assertOvertaken(() -> late.undo(keys.get(givenUp)));
    bank.assertHolds(stored ? bank.rows(0, 9, 2) : Map.of());
    request().undo(keys.get(givenUp));
    bank.assertHolds(stored ? Map.of() : bank.rows(0, 9, 2));
  }

  @Test
  void anUploadThatReachesTheGatewayAfterItsCorrectionDoesNotOverruleIt() {
    BankClient late = request();
    bank.load(bank.client, "corrected", bank.rows(0, 9, 3));
    assertOvertaken(() -> bank.load(late, "draft", bank.rows(0, 9, 2)));
    assertThrows(
        Conflict.class, () -> bank.load(bank.client.onlyNew(), "draft", bank.rows(0, 9, 2)));
    bank.assertHolds(bank.rows(0, 9, 3));
  }

  @Test
  void aRequestGetsThroughAStreamOfLoadsOfOtherIds() {
    var next = new AtomicInteger(1000);
    bank.stream(() -> bank.zeros(next.getAndIncrement(), 1));
    for (int round = 0; round < 3; round++) {
      BankClient late = request();
      bank.sim.runFor(Duration.ofMillis(500));
      assertEquals(100, bank.load(late, "upload " + round, bank.rows(0, 100, round)).getRows());
    }
  }
}
