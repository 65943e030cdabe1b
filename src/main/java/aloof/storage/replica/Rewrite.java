package aloof.storage.replica;

import aloof.proto.PieceRef;
import aloof.storage.replica.CompactionPlan.Input;
import aloof.storage.replica.CompactionPlan.Kind;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes what some pieces keep into new ones. Rows go in the order of their days, and a large piece
 * ends with a day, so that an expiry finds whole pieces to delete.
 */
final class Rewrite {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  // A row's place in the order is its day, above its input, above its number.
  private static final int ROW_BITS = 16;
  private static final int INPUT_BITS = 23;
  private static final int MOST_DAYS = 1 << 23;
  private static final int ROWS_AT_ONCE = 8192;

  private final List<Input> inputs;
  private final Kind kind;
  private final long[][] times;
  private final long[][] origins;
  private final boolean withOrigins;
  private final Runnable giveWay;

  /** {@code giveWay} is run every few milliseconds, and may throw. */
  Rewrite(List<Input> inputs, Kind kind, boolean withOrigins, Runnable giveWay) {
    this.giveWay = giveWay;
    this.inputs = inputs;
    this.kind = kind;
    this.withOrigins = withOrigins;
    times = new long[inputs.size()][];
    origins = new long[inputs.size()][];
  }

  List<PieceRef> into(PieceWriter writer) {
    long[] order = IntStream.range(0, inputs.size()).boxed().flatMapToLong(this::places).toArray();
    Arrays.sort(order);
    for (int i = 0; i < order.length; i++) {
      if (i > 0 && (order[i] ^ order[i - 1]) >> (INPUT_BITS + ROW_BITS) != 0) {
        writer.endLargePieces();
      }
      if (i % ROWS_AT_ONCE == 0) {
        giveWay.run();
      }
      int input = (int) (order[i] >> ROW_BITS) & ((1 << INPUT_BITS) - 1);
      int row = (int) order[i] & ((1 << ROW_BITS) - 1);
      writer.add(
          inputs.get(input).listed(),
          row,
          times[input][row],
          withOrigins ? origins[input][row] : PieceWriter.NO_ORIGIN);
    }
    return writer.finish();
  }

  private LongStream places(int input) {
    BitSet rows = inputs.get(input).kept(kind);
    if (rows.isEmpty()) {
      return LongStream.empty();
    }
    giveWay.run();
    ListedPiece listed = inputs.get(input).listed();
    if (!kind.tombstones) {
      listed.piece().preload();
    }
    listed.piece().expectIds();
    times[input] = listed.piece().times();
    if (withOrigins) {
      origins[input] = listed.origins();
    }
    return rows.stream()
        .mapToLong(
            row -> {
              long day =
                  Math.clamp(Math.floorDiv(times[input][row], DAY_MILLIS), -MOST_DAYS, MOST_DAYS);
              return (day << INPUT_BITS | input) << ROW_BITS | row;
            });
  }
}
