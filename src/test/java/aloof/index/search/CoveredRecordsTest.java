package aloof.index.search;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.solve.MemoryRows;
import aloof.task.ThreadScheduler;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Records on a line, and one far from them that a nominee's verdict covers. */
class CoveredRecordsTest {
  private static final int RECORDS = 200_000;
  private static final int K = 5;
  private static final double FAR = -1e6;
  private static final long HANDLE = 1;

  @AutoClose private final ThreadScheduler scheduler = new ThreadScheduler(2);

  private final List<LiveRows> pieces =
      List.of(
          new LiveRows(
              MemoryRows.of(
                  "all",
                  1,
                  LongStream.range(0, RECORDS).toArray(),
                  IntStream.range(0, RECORDS).mapToDouble(i -> i == 0 ? FAR : i).toArray()),
              new BitSet()));

  private final Index index = Index.build(Schema.numbered(1, false).scales(), pieces, scheduler);

  @Test
  void aRecordWhoseCoverRoundsUpToTheCutoffLeavesFromTheTop() {
    Covers covers = new Covers(index, K, (_, _) -> {});
    covers.seat(0, new Covers.Seat(HANDLE, 500_000, 500_000, 0));
    double cutoff = Math.nextUp(covers.bound(0));
    assertTrue(cutoff < 500_001 && Ranked.bound(Ranked.item(covers.bound(0), 0)) >= cutoff);
    var climber = new Climber(Selection.all(index), covers, K, Climber.Plan.EVERY_PROBE, scheduler);
    int left = 0;
    for (int climb = 0; climb < 20; climb++) {
      for (long item : climber.climb(cutoff, cutoff, 1000)) {
        left += index.ref(Ranked.number(item)) == 0 ? 1 : 0;
      }
    }
    assertEquals(1, left);
    assertEquals(-1, climber.rest());
  }

  /** It scores just over five million, and four with itself for a neighbor. */
  @Test
  void aRecordThatTakesASeatBesideANeighborIsNotItsOwnWitness() {
    Covers covers = new Covers(index, K, (_, _) -> {});
    covers.seat(1, new Covers.Seat(HANDLE, 15, K, 0));
    var climber = new Climber(Selection.all(index), covers, K, Climber.Plan.EVERY_PROBE, scheduler);
    long[] open = climber.climb(4.5e6, 4.5e6, 1000);
    assertEquals(1, open.length);
    assertTrue(Ranked.bound(open[0]) > 5e6);
  }

  @Test
  void aCoverTakesNoMemoryForTheOtherRecords() {
    // Loads the classes.
    new Covers(index, K, (_, _) -> {}).seat(0, new Covers.Seat(HANDLE, 1, 1, 0));
    Covers covers = new Covers(index, K, (_, _) -> {});
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    covers.seat(0, new Covers.Seat(HANDLE, 1, 1, 0));
    long bytes = thread.getCurrentThreadAllocatedBytes() - before;
    assertTrue(covers.bound(0) < 2);
    assertTrue(bytes < RECORDS, bytes + " bytes");
  }
}
