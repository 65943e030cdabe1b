package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.solve.protocol.Codec;
import aloof.solve.shard.Spread;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bank's new records differ slightly in three features, and only older ones are neighbors. */
class BurstTest {
  private static final int FEATURES = 12;
  private static final int BURST = 20_000;

  /** The second heap has room for about a tenth of the burst. */
  @ParameterizedTest
  @ValueSource(longs = {1 << 30, 2 << 20})
  void onlyANetOfItIsSearchedForAndLeaves(long heapBytes) {
    Orders.inOrders(
        1,
        clock -> {
          var consortium = new MemoryConsortium(Schema.numbered(FEATURES, false), 2, 1, clock);
          consortium.heapBytes = heapBytes;
          add(consortium, 0, 300, false);
          add(consortium, 1, 600, false);
          add(consortium, 0, BURST, true);
          LongAdder searches = new LongAdder();
          consortium.watcher =
              (bank, request) ->
                  searches.add(
                      bank == 0 && Spread.isExact(request)
                          ? Codec.queries(request.getSearch()).size()
                          : 0);
          var question = Question.newBuilder().setTop(50).setNeighbors(5).setNeighborsBefore(1);
          question.getWindowBuilder().setSince(1);

          var result = consortium.run(question);
          assertEquals(OlderNeighborsTest.pool(consortium).list(question.build()), result.list());
          assertTrue(result.disclosed() < BURST / 10, result.disclosed() + " left");
          assertTrue(searches.sum() < BURST / 5, searches + " exact searches");

          assertEquals(result.list(), consortium.rerun(question).list());
          // Its own net is another, which may leave a few more open.
          assertTrue(consortium.everDisclosed() <= 1.01 * result.disclosed());
        });
  }

  private static void add(MemoryConsortium consortium, int bank, int rows, boolean burst) {
    SplittableRandom random = new SplittableRandom(rows);
    double[] values = new double[rows * FEATURES];
    Arrays.setAll(
        values,
        at ->
            !burst
                ? random.nextGaussian()
                : at % FEATURES < 3 ? 2 + 0.02 * random.nextGaussian() : 3);
    long[] times = new long[rows];
    Arrays.fill(times, burst ? 1 : 0);
    long[] ids = LongStream.range(rows, 2L * rows).toArray();
    var piece = new MemoryRows("rows " + rows, FEATURES, ids, null, values, times);
    consortium.data.get(bank).getFirst().add(new LiveRows(piece, new BitSet()));
  }
}
