package aloof.ledger;

import static aloof.ledger.TestLedger.top;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.LeaderTerm;
import aloof.ledger.RunJson.SnapshotStatus;
import aloof.proto.ChangeSettings;
import aloof.proto.HistoryPage;
import aloof.proto.LedgerCommand;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.proto.SnapshotRecord;
import aloof.raft.MemoryFiles;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A ledger that is restored twice. */
class HistoryGapsTest {
  private final TestLedger test = new TestLedger();
  private final ByteString backup = test.ledger.save();

  private long snapshotOfARun() {
    long run = test.end(test.start(Ledger.OPERATOR, top(2)), Status.CANCELLED);
    return test.ledger.run(run).getQuestion().getSnapshot();
  }

  private void meet(String bank, long aheadAt) {
    test.apply(
        LeaderTerm.command()
            .setMeet(LedgerCommand.Meet.newBuilder().setBank(bank).setAheadAt(aheadAt)));
  }

  @Test
  void moreSnapshotsThanSecondsUseNoNumberTwice() {
    test.restore(backup);
    test.change(ChangeSettings.newBuilder().setResume(true));
    test.crowd();
    long used = snapshotOfARun();
    test.now += 10_000;
    test.restore(backup);
    assertTrue(snapshotOfARun() > used);
  }

  @Test
  void aRestoreSkipsPastOneThatWasMadeByAFasterClock() {
    test.restore(backup);
    long used = snapshotOfARun();
    long revision = test.history.revision();
    test.now -= Duration.ofHours(1).toMillis();
    test.restore(backup);
    long early = test.start(Ledger.OPERATOR, top(2));
    meet("a", revision);
    assertTrue(test.history.revision() > revision);
    assertEquals(0, test.ledger.authorOf(revision));
    assertEquals(Status.INCOMPLETE, test.ledger.run(early).getStatus());
    assertTrue(snapshotOfARun() > used);
  }

  /** In the smallest pages, each on a new link and to a restarted bank. */
  private void feed(History copy) {
    while (copy.revision() < test.history.revision()) {
      long before = copy.revision();
      copy.follow(test.history.page("a", before, 0), Ledger.FORMAT);
      copy.restore(copy.saveRecent(), copy.saveIndex());
      copy.follow(test.history.page("a", copy.wantsAfter(), 0), Ledger.FORMAT);
      assertTrue(copy.revision() >= before);
    }
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void aLaggingBankGetsTheListsOfANewerBackupAfterAnOlderOne(boolean sawStart, boolean archived) {
    long run = test.start(Ledger.OPERATOR, top(2));
    History copy = new History(new MemoryFiles());
    if (sawStart) {
      feed(copy);
    }
    test.commit(run);
    for (ByteString restored : List.of(backup, test.ledger.save())) {
      test.now += 10_000;
      test.restore(restored);
      if (archived && restored.equals(backup)) {
        test.change(ChangeSettings.newBuilder().setResume(true));
        test.crowd();
      }
      feed(copy);
    }
    assertEquals(test.history.run(run), copy.run(run));
    assertEquals(test.history.latest(), copy.latest());
    assertEquals(test.history.list(test.ledger.run(run)), copy.list(test.ledger.run(run)));
    assertEquals(archived ? 206 : 1, copy.runs(Integer.MAX_VALUE).size());
    assertEquals(copy.revision(), copy.wantsAfter());
  }

  @Test
  void aForgottenSnapshotGoesThoughARebuildHasItsRetirementFromAnotherBank() {
    long version =
        test.ledger
            .run(test.commit(test.start(Ledger.OPERATOR, top(2))))
            .getQuestion()
            .getSnapshot();
    History copy = new History(new MemoryFiles());
    feed(copy);
    SnapshotRecord retired = HistoryGaps.retired(test.ledger.snapshot(version));
    test.restore(backup);
    feed(copy);
    assertEquals(1, ForgottenSnapshots.keptIn(copy).size());
    HistoryPage rebuilt = test.history.saveRecent().toBuilder().addSnapshots(retired).build();
    test.history.restore(rebuilt, test.history.saveIndex());

    var holds = LedgerCommand.Holds.newBuilder().setBank("a");
    test.apply(
        LeaderTerm.command().setHolds(holds.addAllForgotten(ForgottenSnapshots.keptIn(copy))));
    feed(copy);
    assertTrue(copy.isGone(version));
  }

  @Test
  void aSnapshotThatTheBackupWasCuttingIsKeptForItsListUntilItIsRetired() {
    long run = test.start(Ledger.OPERATOR, top(2));
    ByteString inMidCut = test.ledger.save();
    History copy = new History(new MemoryFiles());
    History lagging = new History(new MemoryFiles());
    feed(lagging);
    test.commit(run);
    feed(copy);
    SnapshotRecord ready = test.ledger.snapshot(1);

    for (int restores = 0; restores < 2; restores++) {
      test.now += 10_000;
      test.restore(inMidCut);
      feed(copy);
      assertEquals(ready, copy.snapshot(1).orElseThrow());
    }
    feed(lagging);
    assertTrue(lagging.isGone(1));
    assertEquals(SnapshotStatus.UNAVAILABLE, RunJson.of(test.ledger.snapshot(1)).status());

    test.apply(LeaderTerm.command().setRetire(1));
    feed(copy);
    assertTrue(copy.isGone(1));
  }

  @Test
  void aBankCallsNoForgottenSnapshotReady() {
    History copy = new History(new MemoryFiles());
    test.commit(test.start(Ledger.OPERATOR, top(2)));
    feed(copy);
    test.restore(backup);
    test.commit(test.start(Ledger.OPERATOR, top(2)));
    feed(copy);
    assertEquals(
        List.of(SnapshotStatus.READY, SnapshotStatus.UNAVAILABLE),
        ForgottenSnapshots.listedIn(copy, 9).stream()
            .map(cut -> RunJson.of(cut).status())
            .toList());
  }

  @Test
  void aCopyGivesBackWhatItHasArchivedLate() {
    long run = test.commit(test.start(Ledger.OPERATOR, top(2)));
    History copy = new History(new MemoryFiles());
    for (ByteString restored : List.of(backup, test.ledger.save())) {
      test.now += 10_000;
      test.restore(restored);
      test.change(ChangeSettings.newBuilder().setResume(true));
      test.crowd();
      feed(copy);
    }

    Set<RunRecord> given = new HashSet<>();
    HistoryPage page = HistoryPage.getDefaultInstance();
    do {
      page = copy.pageOfCopy("a", page.getRevision(), 2000);
      given.addAll(page.getRunsList());
    } while (page.getRevision() > page.getAfter());
    assertTrue(given.contains(test.ledger.run(run)));
    assertEquals(Set.copyOf(copy.runs(Integer.MAX_VALUE)), given);
  }

  @Test
  void alsoForABankWhoseAdmissionIsRepeated() {
    test.restore(backup);
    long ahead = test.now + Duration.ofHours(1).toMillis();
    test.admit("c");
    meet("c", ahead);
    assertTrue(test.history.revision() > ahead);
  }

  @Test
  void aLedgerThatHasMetTheBankOrCutASnapshotSkipsNoMore() {
    test.restore(backup);
    long ahead = test.now + Duration.ofHours(1).toMillis();
    meet("a", 0);
    meet("a", ahead);
    test.commit(test.start(Ledger.OPERATOR, top(2)));
    meet("b", ahead);
    test.admit("c");
    meet("c", ahead);
    assertTrue(test.history.revision() < ahead);
  }
}
