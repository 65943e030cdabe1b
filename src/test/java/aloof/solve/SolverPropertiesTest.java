package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.TimeWindow;
import aloof.solve.consortium.Outcome;
import aloof.synthetic.Generator;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Both methods and single scores against pooled brute force, bit for bit, on awkward data. */
public class SolverPropertiesTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(3);
  private static final int TIMES = 100;

  record Stored(String bank, RecordId id, double[] point, long time) {}

  @Property(tries = 250, seed = "20270105", shrinking = ShrinkingMode.OFF)
  void equalsThePooledListOnEveryNight(@ForAll long seed) {
    check(seed, () -> Question.newBuilder());
  }

  /** Also windows that are open at one end, hold fewer records than the list, or hold none. */
  @Property(tries = 60, seed = "20270106", shrinking = ShrinkingMode.OFF)
  void aWindowedListEqualsThePooledOne(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    check(
        seed,
        () -> {
          var question = Question.newBuilder();
          int since = random.nextInt(TIMES + 5);
          int open = random.nextInt(6);
          if (open != 0) {
            question.getWindowBuilder().setSince(since);
          }
          if (open != 1) {
            question
                .getWindowBuilder()
                .setUntil(since + new int[] {1, 3, 20, 70}[random.nextInt(4)]);
          }
          return question;
        });
  }

  /** Also for banks that are empty, or hold fewer records than their lists. */
  @Property(tries = 80, seed = "20270108", shrinking = ShrinkingMode.OFF)
  void eachBanksOwnListIsItsPartOfThePooledOrder(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    check(
        seed,
        () -> {
          var question =
              Question.newBuilder().setPerBank(new int[] {1, 4, 30, 250}[random.nextInt(4)]);
          if (seed % 2 == 0) {
            question.getWindowBuilder().setSince(random.nextInt(TIMES));
          }
          return question;
        });
  }

  /** With and without windows and own lists. */
  @Property(tries = 90, seed = "20270110", shrinking = ShrinkingMode.OFF)
  void aListInWavesEqualsThePooledOne(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    check(
        seed,
        true,
        () -> {
          var question =
              Question.newBuilder().setPerBank(new int[] {0, 0, 0, 1, 30, 250}[random.nextInt(6)]);
          if (random.nextInt(3) == 0) {
            question.getWindowBuilder().setSince(random.nextInt(TIMES));
          }
          return question;
        });
  }

  private static void check(long seed, Supplier<Question.Builder> windows) {
    check(seed, false, windows);
  }

  private static void check(long seed, boolean onlyLadder, Supplier<Question.Builder> windows) {
    SplittableRandom random = new SplittableRandom(seed);
    int features = new int[] {1, 2, 3, 7, 17, 40, 40, 67, 131}[random.nextInt(9)];
    boolean scaled = random.nextInt(5) == 0;
    Schema schema =
        new Schema(
            IntStream.range(0, features)
                .mapToObj(f -> new Schema.Feature("f" + f, scaled ? 1 + random.nextDouble(9) : 1))
                .toList(),
            false);
    MemoryConsortium consortium =
        new MemoryConsortium(
            schema, 1 + random.nextInt(4), new int[] {1, 2, 2, 3, 6}[random.nextInt(5)], SCHEDULER);
    consortium.cap = Long.MAX_VALUE;
    VoucherWatch watch = new VoucherWatch(consortium);
    consortium.steerer = watch::sent;
    consortium.listener = watch;
    Supplier<double[]> points = points(random, features);
    int most = random.nextInt(8) == 0 ? 3600 / consortium.data.getFirst().size() : 200;
    int usualK = new int[] {1, 2, 5, 20, 50, 50, 130}[random.nextInt(7)];
    for (int night = 0; night < 3; night++) {
      change(consortium, random, night, night == 0 ? most : most / 10, points);
      // Mostly the same, so that what earlier nights found is used.
      int k = random.nextInt(4) > 0 ? usualK : 1 + random.nextInt(130);
      int top = new int[] {1, 3, 10, 40, 300}[random.nextInt(5)];
      List<Entry> all = pooled(consortium, schema, k);
      for (Question.Method method :
          onlyLadder
              ? List.of(Question.Method.LADDER)
              : List.of(Question.Method.LADDER, Question.Method.CLASSIC)) {
        var question =
            windows
                .get()
                .setTop(top)
                .setNeighbors(k)
                .setMethod(method)
                .setBatch(random.nextInt(3) * 37);
        if (all.size() <= k) {
          assertThrows(Refusal.class, () -> consortium.run(question));
        } else {
          var result = consortium.run(question);
          assertEquals(List.of(), watch.miscounts);
          Set<Entry> inWindow =
              records(consortium, schema).stream()
                  .filter(record -> isIn(question, record.time()))
                  .map(record -> new Entry(record.bank(), record.id(), 0))
                  .collect(Collectors.toSet());
          assertEquals(
              all.stream()
                  .filter(entry -> inWindow.contains(new Entry(entry.bank(), entry.id(), 0)))
                  .limit(top)
                  .toList(),
              result.list(),
              method + " on night " + night);
          for (int bank = 0; question.getPerBank() > 0 && bank < consortium.data.size(); bank++) {
            String name = Generator.bankName(bank);
            assertEquals(
                all.stream()
                    .filter(
                        entry ->
                            entry.bank().equals(name)
                                && inWindow.contains(new Entry(name, entry.id(), 0)))
                    .limit(question.getPerBank())
                    .toList(),
                consortium.ownLists.get(bank).of(question.getRun()).orElseThrow(),
                name + " by " + method + " on night " + night);
          }
          assertEquals(
              all.size(),
              result.progress().getRungsList().stream().mapToLong(RungCount::getSettled).sum());
        }
      }
      if (all.size() > k) {
        checkSingleScores(consortium, all, k);
      }
    }
  }

  /** Of the most isolated record, an ordinary one and the least isolated. */
  private static void checkSingleScores(MemoryConsortium consortium, List<Entry> all, int k) {
    RecordId unknown = RecordId.of(Long.MAX_VALUE);
    for (Entry entry : List.of(all.getFirst(), all.get(all.size() / 2), all.getLast())) {
      List<Entry> batch =
          Stream.concat(
                  Stream.of(entry),
                  all.stream().filter(e -> e.bank().equals(entry.bank())).limit(5))
              .distinct()
              .toList();
      var result =
          consortium.score(
              entry.bank(),
              Stream.concat(Stream.of(unknown), batch.stream().map(Entry::id)).toList(),
              k);
      assertEquals(new Outcome.Scored(batch.stream().map(Entry::score).toList()), result.outcome());
      assertEquals(batch.size(), result.disclosed());
    }
    assertThrows(Refusal.class, () -> consortium.score(all.getFirst().bank(), List.of(unknown), k));
  }

  private static boolean isIn(Question.Builder question, long time) {
    TimeWindow window = question.getWindow();
    return !question.hasWindow()
        || (time != Rows.NO_TIME
            && (!window.hasSince() || time >= window.getSince())
            && (!window.hasUntil() || time < window.getUntil()));
  }

  /** Some records have no time. */
  private static long timeOf(long id) {
    int time = Math.floorMod(Hashing.murmur3_32_fixed().hashLong(id).asInt(), TIMES + 10);
    return time < TIMES ? time : Rows.NO_TIME;
  }

  /** Deletes some records and adds a piece to most nodes. Banks share ids, and some stay empty. */
  static void change(
      MemoryConsortium consortium,
      SplittableRandom random,
      int night,
      int most,
      Supplier<double[]> points) {
    for (List<List<LiveRows>> bank : consortium.data) {
      boolean empty = random.nextInt(6) == 0;
      for (int node = 0; node < bank.size(); node++) {
        bank.get(node)
            .replaceAll(
                piece -> {
                  BitSet dead = new BitSet();
                  random.ints(piece.count() / 5, 0, Math.max(1, piece.count())).forEach(dead::set);
                  return new LiveRows(piece.rows(), dead);
                });
        int count = empty ? 0 : random.nextInt(most);
        long offset = node + (long) bank.size() * night;
        long[] ids =
            LongStream.range(0, count)
                .map(i -> (i * 7919 % 10007 - 5000) * 3 * bank.size() + offset)
                .toArray();
        double[] values =
            Stream.generate(points).limit(count).flatMapToDouble(Arrays::stream).toArray();
        if (count > 0) {
          bank.get(node)
              .add(
                  new LiveRows(
                      MemoryRows.of("night " + night, values.length / count, ids, values)
                          .at(Arrays.stream(ids).map(SolverPropertiesTest::timeOf).toArray()),
                      new BitSet()));
        }
      }
    }
  }

  public static Supplier<double[]> points(SplittableRandom random, int features) {
    int shape = random.nextInt(6);
    double size =
        new double[] {1, 1, 1, 1e-3, 1e-20, 1e-42, 1e-160, 1e-310, 1e12, 1e26}[random.nextInt(10)];
    double offset = new double[] {0, 0, 0, 1e6, 1e13}[random.nextInt(5)] * Math.min(size, 1e12);
    double wild = new double[] {0, 0, 0.002, 0.1}[random.nextInt(4)];
    boolean narrow = random.nextBoolean();
    double coded = random.nextInt(3) == 0 ? 0.4 : 0;
    double[][] centers = new double[1 + random.nextInt(30)][];
    Arrays.setAll(centers, _ -> random.doubles(features, -10, 10).toArray());
    return () -> {
      double[] center = centers[(int) (centers.length * Math.pow(random.nextDouble(), 3))];
      double tail = Math.exp(random.nextGaussian());
      boolean twin = random.nextInt(10) > 0;
      double[] point = new double[features];
      Arrays.setAll(
          point,
          f ->
              offset
                  + size
                      * switch (shape) {
                        case 0 -> random.nextGaussian();
                        case 1 -> center[f] + 0.2 * tail * random.nextGaussian();
                        case 2 -> f < 4 ? random.nextInt(4) : 0;
                        case 3 -> center[f] + (twin ? 0 : tail * random.nextGaussian());
                        case 4 -> center[f] + (twin ? 1e-7 : 1) * random.nextGaussian();
                        default -> f == 0 ? random.nextInt(3000) : 0;
                      });
      if (random.nextDouble() < coded) {
        point[features - 1] = Math.min(size, 1e12) * 999_999_999;
      }
      if (random.nextDouble() < wild) {
        point[random.nextInt(features)] =
            (random.nextBoolean() ? 1 : -1) * Math.pow(10, random.nextInt(30));
      }
      return narrow ? Arrays.stream(point).map(value -> (float) value).toArray() : point;
    };
  }

  static List<Stored> records(MemoryConsortium consortium, Schema schema) {
    List<Stored> all = new ArrayList<>();
    for (int b = 0; b < consortium.data.size(); b++) {
      for (LiveRows piece : consortium.data.get(b).stream().flatMap(List::stream).toList()) {
        for (int row = piece.dead().nextClearBit(0);
            row < piece.rows().count();
            row = piece.dead().nextClearBit(row + 1)) {
          all.add(
              new Stored(
                  Generator.bankName(b),
                  piece.rows().id(row),
                  piece.rows().scaled(row, schema.scales()),
                  piece.rows().time(row)));
        }
      }
    }
    all.removeIf(record -> consortium.absent.contains(record.bank));
    return all;
  }

  static List<Entry> pooled(MemoryConsortium consortium, Schema schema, int k) {
    List<Stored> all = records(consortium, schema);
    return IntStream.range(0, all.size())
        .parallel()
        .mapToObj(
            i -> {
              double[] squares =
                  IntStream.range(0, all.size())
                      .filter(j -> j != i)
                      .mapToDouble(
                          j -> Score.squaredDistance(all.get(i).point(), all.get(j).point()))
                      .toArray();
              Arrays.sort(squares);
              return new Entry(all.get(i).bank(), all.get(i).id(), Score.of(squares, k));
            })
        .sorted()
        .toList();
  }
}
