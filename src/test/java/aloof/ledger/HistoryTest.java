package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.HistoryPage;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final long NIGHTS = 3650;

  private static List<Entry> list(long night, int top) {
    return IntStream.range(0, top)
        .mapToObj(i -> new Entry("bank-" + i % 14, RecordId.of(night + i), top - i))
        .toList();
  }

  private static void night(History history, long night, int top) {
    var snapshot = SnapshotRecord.newBuilder().setVersion(night);
    var run = RunRecord.newBuilder().setQuestion(Question.newBuilder().setRun(night));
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
    History ledger = new History();
    History copy = new History();
    List<HistoryPage> sent = new ArrayList<>();
    Random random = new Random(1);
    for (long night = 1; night <= 100 || copy.revision() < ledger.revision(); night++) {
      if (night <= 100) {
        night(ledger, night, 20);
      }
      sent.add(ledger.page(copy.revision(), random.nextInt(600)));
      copy.merge(sent.getLast());
      copy.merge(sent.get(random.nextInt(sent.size())));
    }
    assertEquals(ledger.page(0, Long.MAX_VALUE), copy.page(0, Long.MAX_VALUE));
    assertEquals(list(100, 20), copy.list(copy.latestCommitted().orElseThrow()));
    assertEquals(30, copy.kept(SnapshotRecord.State.READY).size());
    assertTrue(copy.isGone(70));
  }

  @Test
  void aPageAfterAGapIsIgnored() {
    History ledger = new History();
    night(ledger, 1, 1);
    long first = ledger.revision();
    night(ledger, 2, 1);
    History copy = new History();
    copy.merge(ledger.page(first, Long.MAX_VALUE));
    assertEquals(0, copy.revision());
  }

  @Test
  void tenYearsOfListsTakeUnderEightyMegabytes() {
    History history = new History();
    LongStream.rangeClosed(1, NIGHTS).forEach(night -> night(history, night, 1000));
    int bytes = history.page(0, Long.MAX_VALUE).getSerializedSize();
    assertTrue(bytes < 80_000_000, bytes + " bytes");
  }
}
