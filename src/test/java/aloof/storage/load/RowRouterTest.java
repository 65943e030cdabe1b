package aloof.storage.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.storage.piece.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowRouterTest {
  private static final int ROWS = 3_000_000;

  /** Each piece's partition and rows, for a bank of 60 machines. */
  private static List<List<Integer>> pieces(int batchRows) {
    List<List<Integer>> pieces = new ArrayList<>();
    AtomicLong sent = new AtomicLong();
    RowRouter router =
        new RowRouter(
            Schema.numbered(40, false),
            240,
            false,
            draft -> {
              pieces.add(List.of(draft.partition(), draft.rows().rows()));
              sent.addAndGet(draft.rows().rows());
            });
    router.neverSpool();
    float[] values = new float[40 * batchRows];
    for (int from = 0; from < ROWS; from += batchRows) {
      router.add(Batch.of(LongStream.range(from, from + batchRows).toArray(), values));
      assertTrue(176 * (router.takeCount() - sent.get()) < 256 << 20);
    }
    assertEquals(ROWS, sent.get() + router.drain().stream().mapToInt(d -> d.rows().rows()).sum());
    return pieces;
  }

  @Test
  void buffersABoundedAmountAndCutsTheSamePiecesWhateverTheBatches() {
    List<List<Integer>> pieces = pieces(1000);
    assertEquals(pieces, pieces(6000));
    assertTrue(pieces.stream().allMatch(piece -> 176 * piece.get(1) > 1_000_000));
  }
}
