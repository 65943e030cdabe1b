package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Question;
import aloof.solve.SolverPropertiesTest.Stored;
import aloof.task.ThreadScheduler;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

/** A node with so many records that several workers encode it and exact searches are deferred. */
class SolverLargeNodeTest {
  private static final int FEATURES = 12;

  @Test
  void equalsThePooledListOnTwoNights() {
    SplittableRandom random = new SplittableRandom(3);
    double[][] last = {random.doubles(FEATURES).toArray()};
    Supplier<double[]> points = () -> last[0] = random.nextInt(20) == 0 ? last[0] : draw(random);
    MemoryConsortium consortium =
        new MemoryConsortium(Schema.numbered(FEATURES, false), 2, 1, new ThreadScheduler(4));
    consortium.cap = Long.MAX_VALUE;
    for (int night = 0; night < 2; night++) {
      for (int bank = 0; bank < 2; bank++) {
        List<LiveRows> node = consortium.data.get(bank).getFirst();
        node.add(IndexPropertiesTest.piece(night, night + bank == 0 ? 800_000 : 20_000, points));
        node.replaceAll(piece -> IndexPropertiesTest.thinned(piece, random));
      }
      check(consortium, 30, 10);
    }
  }

  static void check(MemoryConsortium consortium, int top, int k) {
    List<Entry> list =
        consortium
            .run(
                Question.newBuilder().setMethod(Question.Method.LADDER).setTop(top).setNeighbors(k))
            .list();
    List<Stored> all = SolverPropertiesTest.records(consortium, consortium.schema);
    double cutoff = list.getLast().score();
    assertEquals(
        all.parallelStream()
            .map(own -> new Entry(own.bank(), own.id(), score(own, all, k, cutoff)))
            .filter(entry -> entry.score() >= cutoff)
            .sorted()
            .limit(top)
            .toList(),
        list);
  }

  /** By brute force, which stops with a bound once that is under the cut-off. */
  private static double score(Stored own, List<Stored> all, int k, double cutoff) {
    var nearest = new Squares.Smallest(k + 1, Squares.NONE);
    double bound = Double.POSITIVE_INFINITY;
    for (int i = 0; i < all.size() && bound >= cutoff; i++) {
      nearest.add(Score.squaredDistance(own.point(), all.get(i).point()));
      if (i % 64 == 63 || i == all.size() - 1) {
        bound = Score.of(Squares.withoutSelf(nearest.list()), k);
      }
    }
    return bound;
  }

  private static double[] draw(SplittableRandom random) {
    return DoubleStream.generate(random::nextGaussian).limit(FEATURES).toArray();
  }
}
