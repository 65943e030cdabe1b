package aloof.solve.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.search.Search.Query;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Score;
import aloof.model.Unavailable;
import aloof.solve.MemoryRows;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An audit's scan against a brute force. */
public class CarouselTest {
  private static final int K = 5;

  private final SplittableRandom random = new SplittableRandom(5);
  private final Scheduler scheduler = new ThreadScheduler(2);
  private double[] scales = {};

  /** Does something before each read. */
  private record Watched(Rows inner, Runnable before) implements Rows {
    @Override
    public void read(int from, int rows, double[] into) {
      before.run();
      inner.read(from, rows, into);
    }

    @Override
    public void read(int from, int rows, float[] into) {
      inner.read(from, rows, into);
    }

    @Override
    public String name() {
      return inner.name();
    }

    @Override
    public int count() {
      return inner.count();
    }

    @Override
    public boolean wide() {
      return inner.wide();
    }

    @Override
    public RecordId id(int row) {
      return inner.id(row);
    }

    @Override
    public int find(RecordId id) {
      return inner.find(id);
    }
  }

  private List<LiveRows> pieces(int features, double middle, double spread, int... sizes) {
    scales = random.doubles(features, 0.5, 2).toArray();
    List<LiveRows> pieces = new ArrayList<>();
    for (int size : sizes) {
      double[] values = new double[size * features];
      Arrays.setAll(values, _ -> middle + spread * random.nextGaussian());
      BitSet dead = new BitSet();
      random.ints(size / 4, 0, size).forEach(dead::set);
      pieces.add(new LiveRows(new MemoryRows("", features, new long[size], null, values), dead));
    }
    return pieces;
  }

  private double[] squares(List<LiveRows> pieces, double[] point) {
    return pieces.stream()
        .flatMapToDouble(
            piece ->
                IntStream.range(0, piece.rows().count())
                    .filter(row -> !piece.dead().get(row))
                    .mapToDouble(
                        row -> Score.squaredDistance(piece.rows().scaled(row, scales), point)))
        .sorted()
        .limit(K)
        .toArray();
  }

  /** Most radii end exactly at a record. */
  private List<Query> queries(List<LiveRows> pieces, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            q -> {
              double[] point = pieces.getFirst().rows().scaled(q, scales);
              int place = q % (K + 1);
              return new Query(
                  point, place == K ? Double.POSITIVE_INFINITY : squares(pieces, point)[place]);
            })
        .toList();
  }

  private void assertExact(List<LiveRows> pieces, List<Query> queries, List<double[]> found) {
    assertEquals(queries.size(), found.size());
    for (int q = 0; q < queries.size(); q++) {
      Query query = queries.get(q);
      assertArrayEquals(
          Arrays.stream(squares(pieces, query.point())).filter(s -> s <= query.square()).toArray(),
          found.get(q));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1,0,1",
    "40,0,1",
    "7,1e6,1",
    "7,1e9,1",
    "6,0,1e-21",
    "6,0,1e-170",
    "5,0,1e15",
    "5,0,1e100"
  })
  public void findsWhatABruteForceDoes(int features, double middle, double spread) {
    List<LiveRows> pieces = pieces(features, middle, spread, 1100, 1, 130);
    List<Query> queries = queries(pieces, 70);
    assertExact(pieces, queries, new Carousel(scales, scheduler).search(pieces, queries, K));
  }

  @Test
  void aSearchThatComesLaterSharesTheReadsAndMeetsEachRecordOnce() {
    List<LiveRows> plain = pieces(3, 0, 1, 50, 50, 50, 50, 50, 50);
    List<Query> queries = queries(plain, 12);
    Scheduler oneCore = new ThreadScheduler(1);
    var carousel = new Carousel(scales, oneCore);
    List<LiveRows> pieces = new ArrayList<>();
    var later = new CompletableFuture<List<double[]>>();
    var caller = new Thread(() -> later.complete(carousel.search(pieces, queries, K)));
    var reads = new AtomicInteger();
    Runnable before =
        () -> {
          if (reads.incrementAndGet() == 2) {
            caller.start();
            while (caller.getState() == Thread.State.RUNNABLE) {
              Thread.onSpinWait();
            }
          }
        };
    plain.forEach(
        piece -> pieces.add(new LiveRows(new Watched(piece.rows(), before), piece.dead())));
    assertExact(plain, queries, carousel.search(pieces, queries, K));
    assertExact(plain, queries, later.join());
    assertTrue(reads.get() < 2 * plain.size(), reads + " reads");
  }

  @Test
  void aFailedReadGivesNoAnswerAndTheNextSearchTakesItsOwnPieces() {
    List<LiveRows> sound = pieces(3, 0, 1, 50, 50, 50);
    List<Query> queries = queries(sound, 12);
    Runnable fail =
        () -> {
          throw new Unavailable("Damaged.");
        };
    List<LiveRows> damaged = new ArrayList<>(sound);
    damaged.set(2, new LiveRows(new Watched(sound.get(2).rows(), fail), new BitSet()));
    var carousel = new Carousel(scales, scheduler);
    assertThrows(Unavailable.class, () -> carousel.search(damaged, queries, K));
    assertExact(sound, queries, carousel.search(sound, queries, K));
    assertEquals(
        0, new Carousel(scales, scheduler).search(List.of(), queries, K).getFirst().length);
  }
}
