package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.LeaderTerm;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.ChangeSettings;
import aloof.proto.ForgottenSnapshot;
import aloof.proto.HistoryPage;
import aloof.proto.LedgerCommand;
import aloof.proto.LedgerState;
import aloof.proto.LinkHello;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.raft.MemoryFiles;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildTest {
  private final Rebuild rebuild = new Rebuild();
  private final MemoryFiles files = new MemoryFiles();

  /**
   * A copy with snapshot 1 of the banks a and b, and run 1 on it, which has a list unless the score
   * is 0.
   */
  private static HistoryPage.Builder copy(double score) {
    var page = HistoryPage.newBuilder().setLedgerId(7).setRevision(score == 0 ? 2 : 3);
    page.addSnapshotsBuilder().setVersion(1).setRevision(1).addBanks("a").addBanks("b");
    var run = page.addRunsBuilder().setRevision(page.getRevision());
    run.getQuestionBuilder().setRun(1).setSnapshot(1);
    if (score > 0) {
      List<Entry> list = List.of(new Entry("a", RecordId.of(1), score));
      run.setStatus(RunRecord.Status.COMMITTED).setDigest(Entry.digest(list));
      page.addListsBuilder().setDigest(run.getDigest()).setPacked(Stored.pack(list).toByteString());
    }
    return page;
  }

  private void add(String bank, HistoryPage.Builder page) {
    rebuild.add(bank, LinkHello.getDefaultInstance(), page.build());
  }

  private Ledger finish(String... known) {
    var emptied = LedgerState.newBuilder();
    Stream.of(known).forEach(bank -> emptied.addMembersBuilder().setName(bank));
    return finish(emptied.build());
  }

  private Ledger finish(LedgerState emptied) {
    Ledger ledger = new Ledger(files, () -> {});
    ledger.restore(rebuild.finish(emptied, files).toByteString());
    return ledger;
  }

  private static void refused(String words, Executable step) {
    String message = assertThrows(Refusal.class, step).getMessage();
    assertTrue(message.contains(words), message);
  }

  @Test
  void aListThatOnlyOneBankHasReceivedIsKept() {
    add("a", copy(2.5));
    add("b", copy(0));
    Ledger ledger = finish("a", "b");
    assertEquals(2.5, ledger.history().list(ledger.run(1)).getFirst().score());
  }

  @Test
  void aSnapshotThatAnEarlierRestoreForgotIsKeptAndCannotBeRun() {
    var page = copy(2.5).setRevision(100);
    page.getSnapshotsBuilder(0).setState(SnapshotRecord.State.READY);
    page.getSnapshotsBuilder(0).addPositions(4).addPositions(5);
    page.getStatusBuilder().setRevision(100).addGapsBuilder().setResumedAt(99);
    add("a", page);
    SnapshotRecord kept = finish("a", "b").snapshot(1);
    assertEquals(SnapshotRecord.State.READY, kept.getState());
    assertTrue(kept.getReason().contains("only for their lists"), kept::getReason);
  }

  /** Rebuilds from a bank that has seen what a ledger did after its backup, and its restore. */
  private Ledger rebuiltAfterRestore(Consumer<TestLedger> forgotten) {
    TestLedger lost = new TestLedger();
    ByteString backup = lost.ledger.save();
    History copy = new History(new MemoryFiles());
    forgotten.accept(lost);
    copy.follow(lost.history.page("a", 0, Long.MAX_VALUE), Ledger.FORMAT);
    lost.restore(backup);
    copy.follow(lost.history.page("a", copy.revision(), Long.MAX_VALUE), Ledger.FORMAT);
    add("a", copy.pageOfCopy("a", 0, Long.MAX_VALUE).toBuilder());
    TestLedger rebuilt = new TestLedger(files);
    rebuilt.restore(finish("a", "b").save());
    return rebuilt.ledger;
  }

  @Test
  void theUsualListThatARestoreForgotIsTheLatestAgain() {
    Ledger ledger =
        rebuiltAfterRestore(
            lost -> {
              lost.commit(lost.start(Ledger.OPERATOR, TestLedger.top(1000)));
              lost.commit(lost.start(Ledger.OPERATOR, TestLedger.top(2000)));
            });
    assertEquals(1000, ledger.history().latest().orElseThrow().getQuestion().getTop());
  }

  @Test
  void aSchemaThatARestoreForgotComesBackOnlyWithItsSnapshots() {
    Ledger ledger =
        rebuiltAfterRestore(
            lost -> {
              lost.rescale();
              lost.commit(lost.start(Ledger.OPERATOR, TestLedger.top(2)));
            });
    assertEquals(List.of(), ledger.history().status().getSchemasList());
    assertEquals(0.5, ledger.snapshot(1).getForgottenSchema().getSchema().getScales(0));
  }

  @Test
  void aSnapshotThatOnlyABankHasWhichWasLeftOutCanBeRetired() {
    TestLedger lost = new TestLedger();
    lost.commit(lost.start(Ledger.OPERATOR, TestLedger.top(2)));
    lost.admit("west");
    lost.commit(lost.start(Ledger.OPERATOR, TestLedger.top(2)));
    History leftOut = new History(new MemoryFiles());
    leftOut.follow(lost.history.page("a", 0, Long.MAX_VALUE), Ledger.FORMAT);
    add("west", lost.history.page("west", 0, Long.MAX_VALUE).toBuilder());
    TestLedger rebuilt = new TestLedger(files);
    rebuilt.restore(finish("a", "b", "west").save());
    Runnable feed =
        () ->
            leftOut.follow(
                rebuilt.history.page("a", leftOut.revision(), Long.MAX_VALUE), Ledger.FORMAT);

    feed.run();
    var kept = ForgottenSnapshots.keptIn(leftOut);
    assertEquals(List.of(1L), kept.stream().map(ForgottenSnapshot::getVersion).toList());
    var holds = LedgerCommand.Holds.newBuilder().setBank("a").addAllForgotten(kept);
    rebuilt.apply(LeaderTerm.command().setHolds(holds));
    rebuilt.apply(LeaderTerm.command().setRetire(1));
    feed.run();
    assertTrue(leftOut.isGone(1));
  }

  @Test
  void noLedgerIsMadeOfNoCopy() {
    assertThrows(Unavailable.class, this::finish);
  }

  @Test
  void configsAloneNeitherAdmitABankNorDropOne() {
    add("a", copy(2.5));
    refused("configs name removed", () -> finish("a", "b", "removed"));
    refused("also holds b", () -> finish("a"));
  }

  @Test
  void theOperatorsWordOnMembersStands() {
    add("a", copy(2.5));
    TestLedger emptied = new TestLedger();
    emptied.admit("west");
    emptied.change(ChangeSettings.newBuilder().setRemove("b"));
    var state = Stored.parse(LedgerState.parser(), emptied.ledger.save());
    assertEquals(List.of("a", "west"), finish(state).members().names());
  }

  @Test
  void aBankThatJoinedAfterTheLastSnapshotIsAMember() {
    TestLedger lost = new TestLedger();
    lost.commit(lost.start(Ledger.OPERATOR, TestLedger.top(2)));
    lost.admit("west");
    add("a", lost.history.page("a", 0, Long.MAX_VALUE).toBuilder());
    assertEquals(List.of("a", "b", "west"), finish("a", "b", "west").members().names());
    refused("also holds west", () -> finish("a", "b"));
  }

  @Test
  void aBankMustHaveWhatItPinnedLast() {
    var page = copy(2.5);
    page.getSnapshotsBuilder(0)
        .setState(SnapshotRecord.State.READY)
        .addAllPositions(List.of(4L, 5L))
        .addAllStamps(List.of(41L, 51L))
        .addLackedBy("a");
    add("a", page);
    add("b", HistoryPage.newBuilder().setLedgerId(7));
    Members members = finish("a", "b").members();
    assertEquals(51, members.member("b").getProgress().getMark().getStamp());
    assertEquals(0, Members.marks(members.member("a").getProgress()).count());
  }

  @Test
  void copiesThatContradictEachOtherOrThemselvesAreRefused() {
    add("a", copy(2.5));
    refused("another list for run 1", () -> add("b", copy(3)));
    refused("another ledger", () -> add("b", copy(2.5).setLedgerId(8)));
    var forged = copy(2.5);
    forged.getListsBuilder(0).setPacked(copy(3).getLists(0).getPacked());
    refused("doesn't match its digest", () -> add("b", forged));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedAdmissionBringsNoRemovedBankBack(boolean beforeFormatSix) {
    TestLedger lost = new TestLedger();
    lost.admit("west");
    lost.commit(lost.start(Ledger.OPERATOR, TestLedger.top(2)));
    lost.change(ChangeSettings.newBuilder().setRemove("west"));
    lost.commit(lost.start(Ledger.OPERATOR, TestLedger.top(2)));
    var page = lost.history.page("a", 0, Long.MAX_VALUE).toBuilder();
    if (beforeFormatSix) {
      page.getStatusBuilder().clearMembers();
    }
    add("a", page);
    TestLedger emptied = new TestLedger();
    emptied.admit("west");
    refused(
        "west was removed from the lost ledger, or a restore",
        () -> finish(Stored.parse(LedgerState.parser(), emptied.ledger.save())));
  }
}
