package aloof.index.build;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.sim.Simulation;
import aloof.solve.MemoryRows;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Masks from the places of the oldest records, against a scan of all references. */
class ExpiringTest {
  private static final int FEATURES = 4;
  private static final int DAY = 100;

  private final Scheduler scheduler = new Simulation(1).process("node");
  private final SplittableRandom random = new SplittableRandom(5);
  private final List<LiveRows> pieces = new ArrayList<>();
  private long rows;
  private Revision revision;
  private Expiring expiring;

  /** With twins, each day's first record is the same. Row 5 of day 50 is dead. */
  private void build(boolean twins) {
    for (int day = 0; day < 100; day++) {
      arrive(twins);
    }
    double[] scales = Schema.numbered(FEATURES, false).scales();
    revision = Revision.build(scales, pieces, Workspace.HEAP, scheduler);
    setDead(50, 5, 6);
    follow();
    expiring = new Expiring(revision.base(), revision.pieces(), scheduler);
  }

  private void arrive(boolean twin) {
    float[] values = new float[DAY * FEATURES];
    for (int i = twin ? FEATURES : 0; i < values.length; i++) {
      values[i] = (float) random.nextGaussian();
    }
    long[] ids = LongStream.range(rows, rows + DAY).toArray();
    pieces.add(
        new LiveRows(new MemoryRows("at " + rows, FEATURES, ids, values, null, ids), new BitSet()));
    rows += DAY;
  }

  private void setDead(int day, int from, int to) {
    BitSet dead = new BitSet();
    dead.set(from, to);
    pieces.set(day, new LiveRows(pieces.get(day).rows(), dead));
  }

  private void follow() {
    revision = Revision.of(revision.base(), pieces, Workspace.HEAP, scheduler).orElseThrow();
  }

  private Map<Blocks, Segment.Marks> marks() {
    follow();
    return expiring.marks(revision.base(), revision.pieces().live(), scheduler);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void severalNightsExpiriesAreMaskedAsAScanWould(boolean twins) {
    build(twins);
    for (int night = 0; night < 4; night++) {
      arrive(twins);
      follow();
      assertEquals(night == 0, expiring.isCurrent(revision.pieces().live()));
      pieces.removeFirst();
      setDead(0, 0, DAY / 2);
      Map<Blocks, Segment.Marks> marks = marks();
      RefSet alive = new RefSet(revision.pieces().live());
      for (Segment segment : revision.base().segments()) {
        assertArrayEquals(segment.mark(alive).rows(), marks.get(segment.blocks()).rows());
        assertEquals(segment.mark(alive).records(), marks.get(segment.blocks()).records());
      }
    }
  }

  @Test
  void anotherDeathIsLeftToTheScan() {
    build(false);
    setDead(0, 0, DAY);
    setDead(70, 0, 1);
    assertEquals(Map.of(), marks());
  }

  @Test
  void evenIfARecordThatComesBackKeepsTheCount() {
    build(false);
    setDead(50, 6, 7);
    assertEquals(Map.of(), marks());
  }

  @Test
  void itIsOfNoUseOnceItsSegmentsAreRewritten() {
    build(false);
    assertTrue(expiring.isOf(revision.base()));
    revision.rewrite(revision.base().lasting().getFirst());
    assertFalse(expiring.isOf(revision.base()));
  }
}
