package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.proto.Question;
import aloof.solve.SolverPropertiesTest.Stored;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * One question, night after night, against pooled brute force. The changes aim at the last list's
 * records, since those are what nodes and the coordinator remember.
 */
class SolverHistoryTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(2);

  private record Row(long id, double[] point) {}

  @Property(tries = 60, seed = "20270106", shrinking = ShrinkingMode.OFF)
  void listsDoNotDependOnEarlierRuns(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    History history = new History(random);
    MemoryConsortium consortium = history.consortium;
    int usualK = new int[] {1, 2, 5, 20}[random.nextInt(4)];
    int top = new int[] {1, 4, 20, 60}[random.nextInt(4)];
    for (int night = 0; night < 10; night++) {
      int k = random.nextInt(6) > 0 ? usualK : 1 + random.nextInt(25);
      int nodes = consortium.data.getFirst().size();
      consortium.down.clear();
      if (nodes > 1 && random.nextInt(5) == 0) {
        consortium.down.add(Integer.toString(random.nextInt(nodes)));
      }
      Collection<CreditWatch> credits = watchCredit(consortium);
      List<Entry> all = SolverPropertiesTest.pooled(consortium, consortium.schema, k);
      var result = consortium.run(Question.newBuilder().setTop(top).setNeighbors(k));
      assertEquals(all.subList(0, top), result.list(), "night " + night + " of seed " + seed);
      assertEquals(result.disclosed(), credits.stream().mapToInt(CreditWatch::sent).sum());
      history.change(all.subList(0, 2 * top), k);
    }
  }

  /** Holds each bank to its credit in the next run. */
  private static Collection<CreditWatch> watchCredit(MemoryConsortium consortium) {
    Map<String, CreditWatch> credits = Maps.toMap(consortium.names(), _ -> new CreditWatch());
    List<Stored> all = SolverPropertiesTest.records(consortium, consortium.schema);
    consortium.listener =
        (request, reply) -> {
          String bank = reply.getBank();
          CreditWatch credit = credits.get(bank);
          credit.entering(request);
          if (reply.getAdvance().hasBatch()) {
            double share =
                (double) all.stream().filter(one -> one.bank().equals(bank)).count() / all.size();
            assertEquals(
                Optional.empty(),
                credit.leaving(
                    reply.getAdvance().getBatch(),
                    request.getQuestion(),
                    share,
                    token -> consortium.isNew(bank, token)));
          }
        };
    return credits.values();
  }

  /** A consortium's data and all its earlier snapshots. */
  private static final class History {
    final MemoryConsortium consortium;
    private final SplittableRandom random;
    private final Supplier<double[]> points;

    /** Each node's pieces, of all banks. */
    private final List<List<LiveRows>> nodes;

    private final List<List<List<LiveRows>>> snapshots = new ArrayList<>();

    /** Numbers both records and pieces. */
    private long serial;

    History(SplittableRandom random) {
      this.random = random;
      int features = new int[] {1, 2, 3, 7, 40}[random.nextInt(5)];
      points = SolverPropertiesTest.points(random, features);
      consortium =
          new MemoryConsortium(
              Schema.numbered(features, false),
              1 + random.nextInt(3),
              1 + random.nextInt(3),
              SCHEDULER);
      consortium.cap = Long.MAX_VALUE;
      nodes = consortium.data.stream().flatMap(List::stream).toList();
      for (List<LiveRows> node : nodes) {
        arrive(node, Stream.generate(points).limit(700 / nodes.size()).toList());
        arrive(node, Stream.generate(points).limit(100 / nodes.size()).toList());
      }
    }

    void change(List<Entry> leaders, int k) {
      snapshots.add(nodes.stream().map(List::copyOf).toList());
      List<double[]> aims =
          Stream.generate(() -> point(pick(leaders))).limit(1 + random.nextInt(6)).toList();
      if (random.nextInt(5) == 0) {
        var earlier = pick(snapshots).iterator();
        for (List<LiveRows> node : nodes) {
          node.clear();
          node.addAll(earlier.next());
        }
        return;
      }
      for (List<LiveRows> node : nodes) {
        switch (random.nextInt(7)) {
          case 0 -> aims.forEach(aim -> deleteNeighbors(node, aim, k));
          case 1 -> arrive(node, aims.stream().flatMap(aim -> crowd(aim, k)).toList());
          case 2 -> {
            // Ids get new values, or the same ones again.
            boolean same = random.nextBoolean();
            add(
                node,
                delete(node, _ -> random.nextInt(15) == 0).stream()
                    .map(row -> same ? row : new Row(row.id, points.get()))
                    .toList());
          }
          case 3 -> {
            // Compaction.
            List<LiveRows> small = node.subList(1, node.size());
            List<Row> rows = rows(small).toList();
            small.clear();
            add(node, rows);
          }
          case 4 -> {
            var _ = delete(node, _ -> random.nextInt(12) == 0);
            arrive(node, Stream.generate(points).limit(random.nextInt(20)).toList());
          }
          default -> {}
        }
      }
    }

    /** Widens a radius past any guess, but leaves a node most of its records. */
    private void deleteNeighbors(List<LiveRows> node, double[] aim, int k) {
      List<Long> near =
          rows(node)
              .filter(row -> !Arrays.equals(row.point, aim))
              .sorted(Comparator.comparingDouble(row -> Score.squaredDistance(row.point, aim)))
              .limit(Math.min(1 + random.nextInt(2 * k), rows(node).count() / 20))
              .map(Row::id)
              .toList();
      var _ = delete(node, row -> near.contains(row.id));
    }

    /** Copies of a point, or points on the way to others: at times more than a ball holds. */
    private Stream<double[]> crowd(double[] aim, int k) {
      double way = random.nextInt(3) == 0 ? 0 : random.nextDouble();
      return Stream.generate(points)
          .limit(1 + random.nextInt(k + 4))
          .map(
              other ->
                  IntStream.range(0, aim.length)
                      .mapToDouble(f -> aim[f] + way * (other[f] - aim[f]))
                      .toArray());
    }

    private void arrive(List<LiveRows> node, List<double[]> arrivals) {
      add(node, arrivals.stream().map(point -> new Row(serial++, point)).toList());
    }

    private void add(List<LiveRows> node, List<Row> rows) {
      if (!rows.isEmpty()) {
        node.add(
            new LiveRows(
                MemoryRows.of(
                    "piece " + serial++,
                    consortium.schema.size(),
                    rows.stream().mapToLong(Row::id).toArray(),
                    rows.stream().flatMapToDouble(row -> Arrays.stream(row.point)).toArray()),
                new BitSet()));
      }
    }

    private List<Row> delete(List<LiveRows> node, Predicate<Row> chosen) {
      List<Row> deleted = new ArrayList<>();
      node.replaceAll(
          piece -> {
            BitSet dead = (BitSet) piece.dead().clone();
            for (int at : live(piece).toArray()) {
              if (chosen.test(row(piece, at))) {
                dead.set(at);
                deleted.add(row(piece, at));
              }
            }
            return new LiveRows(piece.rows(), dead);
          });
      return deleted;
    }

    private double[] point(Entry entry) {
      return nodes.stream()
          .flatMap(this::rows)
          .filter(row -> row.id == entry.id().asLong())
          .findFirst()
          .orElseThrow()
          .point;
    }

    private Stream<Row> rows(List<LiveRows> pieces) {
      return pieces.stream().flatMap(piece -> live(piece).mapToObj(at -> row(piece, at)));
    }

    private static IntStream live(LiveRows piece) {
      return IntStream.range(0, piece.rows().count()).filter(at -> !piece.dead().get(at));
    }

    private Row row(LiveRows piece, int at) {
      return new Row(
          piece.rows().id(at).asLong(), piece.rows().scaled(at, consortium.schema.scales()));
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
