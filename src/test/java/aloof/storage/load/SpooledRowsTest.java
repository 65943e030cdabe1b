package aloof.storage.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Attributes;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.PieceRef;
import aloof.storage.piece.Batch;
import aloof.storage.piece.PieceName;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A router with little memory and many partitions, beside one with all the memory it needs. */
class SpooledRowsTest {
  private static final int FEATURES = 40;
  private static final int BATCH_ROWS = 1000;
  private static final long LITTLE = 4 << 20;
  private static final Schema PLAIN = Schema.numbered(FEATURES, false);

  @TempDir Path folder;
  private int partitions = 200;

  private List<PieceRef> pieces(
      Schema schema, boolean deletion, long memory, Consumer<RowRouter> load) {
    List<PieceRef> pieces = new ArrayList<>();
    Consumer<RowRouter.Draft> encode =
        draft -> pieces.add(draft.rows().encode(draft.partition(), 1, 0).getRef());
    try (var router = new RowRouter(schema, partitions, deletion, memory, encode)) {
      router.spoolIn(folder);
      load.accept(router);
      router.finishSpooled(() -> memory);
      router.drain().forEach(encode);
    }
    pieces.sort(Comparator.comparing(PieceName::of));
    return pieces;
  }

  private static Consumer<RowRouter> batches(int count, IntFunction<Batch> batch) {
    return router -> {
      for (int number = 0; number < count; number++) {
        router.add(batch.apply(number));
      }
    };
  }

  /** Only every seventh batch has times, and only the given one needs float64. */
  private static Batch batch(Schema schema, int number, int wideBatch) {
    long[] ids = LongStream.range(0, BATCH_ROWS).map(row -> row + 1000L * number).toArray();
    byte[][] texts =
        LongStream.of(ids).mapToObj(id -> ("id " + id).getBytes(UTF_8)).toArray(byte[][]::new);
    double[] values =
        new SplittableRandom(number)
            .doubles(FEATURES * BATCH_ROWS)
            .map(value -> number == wideBatch ? value : (float) value)
            .toArray();
    return new Batch(
        BATCH_ROWS,
        ids,
        texts,
        null,
        values,
        number % 7 == 3 ? ids : null,
        null,
        null,
        schema.attributes().isEmpty()
            ? null
            : List.of(texts).stream().map(Attributes::encode).toArray(byte[][]::new));
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, false, -1",
    "false, false, false, 0",
    "false, false, false, 50",
    "true, true, false, 99",
    "true, true, true, -1"
  })
  void eachPartitionGetsOnePieceWithTheSameBytes(
      boolean textIds, boolean attributes, boolean deletion, int wideBatch) {
    Schema schema = new Schema(PLAIN.features(), textIds, attributes ? List.of("a") : List.of());
    Consumer<RowRouter> rows = batches(100, number -> batch(schema, number, wideBatch));
    List<PieceRef> spooled =
        pieces(schema, deletion, LITTLE, rows.andThen(router -> assertTrue(router.hasSpooled())));
    assertEquals(partitions, spooled.size());
    assertEquals(pieces(schema, deletion, 1 << 30, rows), spooled);
    assertEquals(List.of(), List.of(new File(folder.toString()).list()));
  }

  @ParameterizedTest
  @ValueSource(ints = {259, 876})
  void aLoadGivesTheCatalogOneEntryForEachPartition(int count) {
    partitions = count;
    assertEquals(
        count, pieces(PLAIN, false, LITTLE, batches(200, n -> batch(PLAIN, n, -1))).size());
  }

  @Test
  void aFullPieceLeavesTheSpoolInMidLoad() {
    IntFunction<Batch> ids =
        number ->
            Batch.ofIds(LongStream.range(100_000L * number, 100_000L * (number + 1)).toArray());
    List<PieceRef> spooled = pieces(PLAIN, true, LITTLE, batches(140, ids));
    assertEquals(2 * partitions, spooled.size());
    assertEquals(partitions, spooled.stream().filter(piece -> piece.getRows() == 65_536).count());
    assertEquals(14_000_000, spooled.stream().mapToInt(PieceRef::getRows).sum());
  }

  @Test
  void theRepeatOfAnEarlierReleasesLoadIsCutAsThatWas() {
    Consumer<RowRouter> never = RowRouter::neverSpool;
    Consumer<RowRouter> load =
        never
            .andThen(batches(100, number -> batch(PLAIN, number, -1)))
            .andThen(router -> assertFalse(router.hasSpooled()));
    assertTrue(pieces(PLAIN, false, LITTLE, load).size() > 2 * partitions);
  }

  @Test
  void aFolderThatTakesNothingIsNamed() {
    folder = folder.resolve("missing");
    Consumer<RowRouter> load = batches(100, number -> batch(PLAIN, number, -1));
    var failure = assertThrows(Unavailable.class, () -> pieces(PLAIN, false, LITTLE, load));
    assertTrue(failure.getMessage().contains(folder + ", which failed"), failure::getMessage);
  }
}
