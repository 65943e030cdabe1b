package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.index.search.Index;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.base.VerifyException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index against brute force, where the dead rows around the live ones hold anything. */
public class DeadRowsTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(1);
  private static final float[] ANYTHING = {
    Float.NaN, Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY, Float.MAX_VALUE, Float.MIN_VALUE, 0
  };

  /** What a third of the records have in one feature: nothing odd, an anchor's, and a wild one. */
  private static final float[] CODES = {0, 999_999_999, 1e15f};

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 6, 7, 16, 17, 39})
  public void boundsHoldAndSearchesAreExact(int features) {
    SplittableRandom random = new SplittableRandom(features);
    double[] scales = Schema.numbered(features, false).scales();
    for (float code : CODES) {
      List<LiveRows> pieces = new ArrayList<>();
      pieces.add(piece(0, 2500, features, code, false, random));
      pieces.add(piece(1, 500, features, code, true, random));
      Index index = Index.build(scales, pieces, SCHEDULER);
      pieces.add(piece(2, 100, features, code, false, random));
      IndexPropertiesTest.check(
          index.moveTo(pieces, SCHEDULER).orElseThrow(),
          IndexPropertiesTest.live(pieces, scales),
          1 + random.nextInt(20),
          random);
    }
  }

  @Test
  void aLiveRecordThatIsNeitherEncodedNorFarFailsTheIndex() {
    float[] values = {1, 2, 3, Float.NaN, 5};
    var rows = new MemoryRows("all", 1, LongStream.range(0, 5).toArray(), values, null);
    assertThrows(
        VerifyException.class,
        () -> Index.build(new double[] {1}, List.of(new LiveRows(rows, new BitSet())), SCHEDULER));
  }

  private static LiveRows piece(
      int number, int rows, int features, float code, boolean wide, SplittableRandom random) {
    BitSet dead = new BitSet();
    random.ints(rows / 5, 0, rows).forEach(dead::set);
    float[] floats = new float[rows * features];
    double[] doubles = new double[floats.length];
    for (int i = 0; i < floats.length; i++) {
      float live = i % (3 * features) == 0 ? code : (float) random.nextGaussian();
      floats[i] = dead.get(i / features) ? ANYTHING[random.nextInt(ANYTHING.length)] : live;
      doubles[i] = floats[i];
    }
    long[] ids = LongStream.range(0, rows).map(row -> 10 * row + number).toArray();
    return new LiveRows(
        new MemoryRows("piece " + number, features, ids, wide ? null : floats, doubles), dead);
  }
}
