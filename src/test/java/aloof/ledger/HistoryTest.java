package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.HistoryPage;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StandingQuestion;
import aloof.raft.MemoryFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistoryTest {

  private static List<Entry> list(long night, int top) {
    return IntStream.range(0, top)
        .mapToObj(i -> new Entry("bank-" + i % 14, RecordId.of(night + i), top - i))
        .toList();
  }

  private static void night(History history, long night, int top) {
    var snapshot = SnapshotRecord.newBuilder().setVersion(night).addBanks("old");
    var run =
        RunRecord.newBuilder()
            .setQuestion(Question.newBuilder().setRun(night).setSnapshot(night).setTop(top));
    run.setRequestedBy(Ledger.OPERATOR).getTallyBuilder().addBanksBuilder().setBank("old");
    if (night > 250) {
      snapshot.addBanks("new");
      run.getTallyBuilder().addBanksBuilder().setBank("new");
    }
    history.change(snapshot);
    history.change(run);
    history.change(snapshot.setState(SnapshotRecord.State.READY));
    List<Entry> list = list(night, top);
    history.commit(
        run.setStatus(RunRecord.Status.COMMITTED).setDigest(Entry.digest(list)), Stored.pack(list));
    history
        .snapshot(night - 30)
        .ifPresent(old -> history.change(old.toBuilder().setState(SnapshotRecord.State.RETIRED)));
  }

  @Test
  void aCopyCatchesUpInPagesThatMayBeRepeatedWhileTheLedgerMovesOn() {
    History ledger = new History(new MemoryFiles());
    History copy = new History(new MemoryFiles());
    List<HistoryPage> sent = new ArrayList<>();
    Random random = new Random(1);
    for (long night = 1; night <= 300 || copy.revision() < ledger.revision(); night++) {
      if (night <= 300) {
        night(ledger, night, 20);
      }
      sent.add(ledger.page("old", copy.revision(), random.nextInt(600)));
      copy.merge(sent.getLast());
      copy.merge(sent.get(random.nextInt(sent.size())));
    }
    assertEquals(ledger.page("old", 0, Long.MAX_VALUE), copy.page("old", 0, Long.MAX_VALUE));
    assertEquals(list(300, 20), copy.list(copy.latest().orElseThrow()));
    assertEquals(30, copy.kept(SnapshotRecord.State.READY).size());
    assertTrue(copy.isGone(70));
  }

  @Test
  void aPageAfterAGapIsIgnored() {
    History ledger = new History(new MemoryFiles());
    night(ledger, 1, 1);
    long first = ledger.revision();
    night(ledger, 2, 1);
    History copy = new History(new MemoryFiles());
    copy.merge(ledger.page("old", first, Long.MAX_VALUE));
    assertEquals(0, copy.revision());
  }

  @Test
  void archivedRecordsAreFoundAfterARestore() {
    MemoryFiles files = new MemoryFiles();
    History written = new History(files);
    LongStream.rangeClosed(1, 300)
        .forEach(night -> night(written, night, night % 100 == 7 ? 3 : 2));
    History history = new History(files);
    history.restore(written.saveRecent(), written.saveIndex());
    assertTrue(history.saveRecent().getRunsCount() < 2 * History.ARCHIVED_AT_ONCE);

    List<Long> nights = LongStream.rangeClosed(1, 300).boxed().toList().reversed();
    assertEquals(
        nights, history.runs(1000).stream().map(run -> run.getQuestion().getRun()).toList());
    assertEquals(nights, history.snapshots(1000).stream().map(SnapshotRecord::getVersion).toList());
    StandingQuestion rare = StandingQuestion.newBuilder().setTop(3).build();
    for (long night : nights) {
      Optional<Long> expected =
          night < 7 ? Optional.empty() : Optional.of((night - 7) / 100 * 100 + 7);
      assertEquals(
          expected.map(n -> list(n, 3)), history.committed(rare, night).map(history::list));
      assertEquals(night <= 270, history.isGone(night));
    }
  }

  @Test
  void aBankThatJoinedLearnsNothingOfEarlierLists() {
    History ledger = new History(new MemoryFiles());
    LongStream.rangeClosed(1, 252).forEach(night -> night(ledger, night, 2));
    HistoryPage page = ledger.page("new", 0, Long.MAX_VALUE);
    assertEquals(ledger.revision(), page.getRevision());
    assertEquals(
        List.of(2, 2, 2),
        List.of(page.getRunsCount(), page.getSnapshotsCount(), page.getListsCount()));
  }
}
