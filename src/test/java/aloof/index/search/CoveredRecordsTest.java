package aloof.index.search;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.solve.MemoryRows;
import aloof.task.ThreadScheduler;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  private Covers withTheFarRecordFound() {
    Covers covers = new Covers(index, 0, K, scheduler);
    var _ = covers.findMembers(List.of(new Search.Query(new double[] {FAR}, 1, HANDLE)), K, 4);
    return covers;
  }

  @Test
  void aRecordWhoseCoverRoundsUpToTheCutoffLeavesFromTheTop() {
    Covers covers = withTheFarRecordFound();
    covers.grant(HANDLE, 500_000, 0);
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

  /** Founds a lease of radius 4, and has a later run with a high cut-off seat one more record. */
  private double radiiAdded(float radius, boolean tends) {
    Covers first = new Covers(index, 0, K, scheduler);
    var _ = first.findMembers(List.of(new Search.Query(new double[] {100}, 16, HANDLE)), 2 * K, 4);
    first.grant(HANDLE, 4 * K, 4);
    first.keep(1, 8, true);
    double before = radii();
    Covers later = new Covers(index, 1, K, scheduler);
    later.confirm(new long[] {HANDLE}, new float[] {4 * (K + 1)});
    later.adopt(RecordId.of(105), new Covers.Seat(HANDLE, 4 * (K + 1), radius));
    later.keep(1000, 8000, tends);
    return radii() - before;
  }

  private double radii() {
    DoubleAdder sum = new DoubleAdder();
    new Covers(index, 1, K, scheduler).count((_, _, radii) -> sum.add(radii));
    return sum.sum();
  }

  @ParameterizedTest
  @CsvSource({"5, true, 5", "500, true, 0", "5, false, 0"})
  void aHighCutOffWidensNoOldLease(float radius, boolean tends, double kept) {
    assertEquals(kept, radiiAdded(radius, tends));
  }

  @Test
  void aRunThatIsSetAsideNeitherAgesNorAddsToTheKeptNeighbors() {
    List<Search.Query> near = List.of(new Search.Query(new double[] {100}, 16, 1));
    var _ = new CachedSearch(index, near, K, scheduler).exact();
    long changes = index.base().neighborChanges();
    for (int run = 2; run < 9; run++) {
      Index aside = index.moveTo(pieces, scheduler).orElseThrow().aside(scheduler);
      var other = new Search.Query(new double[] {200}, 16, run);
      assertEquals(
          K, new CachedSearch(aside, List.of(other), K, scheduler).exact().getFirst().size());
    }
    assertEquals(changes, index.base().neighborChanges());
    assertNotNull(index.memory.get(new NeighborCache.Point(new double[] {100}, 1)));
  }

  @Test
  void aCoverTakesNoMemoryForTheOtherRecords() {
    // Loads the classes.
    withTheFarRecordFound().grant(HANDLE, 1, 0);
    Covers covers = withTheFarRecordFound();
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    covers.grant(HANDLE, 1, 0);
    long bytes = thread.getCurrentThreadAllocatedBytes() - before;
    assertTrue(covers.bound(0) < 2);
    assertTrue(bytes < RECORDS, bytes + " bytes");
  }
}
