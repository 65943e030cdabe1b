package aloof.solve;

import static aloof.solve.Orders.inOrders;
import static aloof.solve.Orders.inSeveralOrders;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.proto.BankRequest;
import aloof.proto.Judgments;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.solve.protocol.Codec;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.primitives.Doubles;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What nodes remember between runs, and what a large bank's regions settle by themselves. */
class SolverNightsTest {
  private static final int K = 20;
  private static final int TOP = 30;

  private static MemoryConsortium consortium(String workload, int records, int banks, int nodes) {
    return consortium(workload, records, banks, nodes, new ThreadScheduler(2));
  }

  private static MemoryConsortium consortium(
      String workload, int records, int banks, int nodes, Scheduler scheduler) {
    var consortium = new MemoryConsortium(Generator.SCHEMA, banks, nodes, scheduler);
    consortium.cap = Long.MAX_VALUE;
    consortium.generate(new Generator(Workload.named(workload), 9, records, banks, false));
    return consortium;
  }

  private static MemoryConsortium.Result run(MemoryConsortium consortium) {
    return consortium.run(Question.newBuilder().setTop(TOP).setNeighbors(K));
  }

  private static double[] point(LiveRows piece, int row) {
    return piece.rows().scaled(row, Generator.SCHEMA.scales());
  }

  @Test
  void listsNearMissesWhoseRememberedNeighborsWereDeleted() {
    MemoryConsortium consortium = consortium("gauss", 6000, 1, 2);
    List<List<LiveRows>> bank = consortium.data.getFirst();
    for (int night = 0; night < 4; night++) {
      List<Entry> all = SolverPropertiesTest.pooled(consortium, Generator.SCHEMA, K);
      assertEquals(all.subList(0, TOP), run(consortium).list(), "night " + night);
      // Few enough that spare witnesses remain, and the nearest, so that the scores rise most.
      for (Entry miss : all.subList(TOP, TOP + 40)) {
        double[] point =
            bank.stream()
                .map(List::getFirst)
                .filter(piece -> piece.rows().find(miss.id()) >= 0)
                .map(piece -> point(piece, piece.rows().find(miss.id())))
                .findFirst()
                .orElseThrow();
        for (List<LiveRows> node : bank) {
          LiveRows piece = node.getFirst();
          BitSet dead = (BitSet) piece.dead().clone();
          IntStream.range(0, piece.rows().count())
              .filter(row -> !dead.get(row) && !piece.rows().id(row).equals(miss.id()))
              .boxed()
              .sorted(
                  Comparator.comparingDouble(
                      row -> Score.squaredDistance(point, point(piece, row))))
              .limit(3)
              .toList()
              .forEach(dead::set);
          node.set(0, new LiveRows(piece.rows(), dead));
        }
      }
    }
  }

  @Test
  void beginsWithTheLastCandidatesAndIgnoresThemWhenCold() {
    inSeveralOrders(
        threads -> beginWithTheLastCandidates(consortium("gauss", 6000, 3, 20, threads)));
  }

  private static void beginWithTheLastCandidates(MemoryConsortium consortium) {
    var hinted = new Replies.Recalled();
    consortium.listener = hinted;
    var question = Question.newBuilder().setTop(200).setNeighbors(K);
    var first = consortium.run(question);
    assertEquals(0, hinted.take());

    var next = consortium.run(question);
    assertEquals(first.list(), next.list());
    long recalled = hinted.take();
    assertTrue(recalled >= 0.95 * next.disclosed(), recalled + " of " + next.disclosed());
    assertTrue(next.progress().getRound() <= first.progress().getRound());

    assertEquals(first.list(), consortium.run(question.setCold(true)).list());
    assertEquals(0, hinted.take());
  }

  @Test
  void startsNearTheLastCutoffAndDisclosesNoMoreForIt() {
    inSeveralOrders(threads -> startNearTheLastCutoff(consortium("gauss", 6000, 2, 2, threads)));
  }

  private static void startNearTheLastCutoff(MemoryConsortium consortium) {
    var question = Question.newBuilder().setTop(200).setNeighbors(K);
    var first = consortium.run(question);
    Set<Double> floors = ConcurrentHashMap.newKeySet();
    consortium.watcher =
        (_, request) -> {
          if (request.getLift().getBeam() > 0) {
            floors.add(request.getLift().getFloor());
          }
        };
    var next = consortium.run(question);
    assertTrue(Collections.min(floors) > 0.9 * first.list().getLast().score(), floors.toString());
    assertTrue(
        next.progress().getRound() <= first.progress().getRound(),
        next.progress().getRound() + " rounds after " + first.progress().getRound());
    assertTrue(
        next.disclosed() <= 1.02 * first.disclosed(),
        next.disclosed() + " after " + first.disclosed());
  }

  @Test
  void aNightDoesWithoutAFloorFromFarFewerRecords() {
    inOrders(
        1,
        threads -> {
          var consortium = consortium("cards", 200, 2, 2, threads);
          var question = Question.newBuilder().setTop(200).setNeighbors(K);
          var _ = consortium.run(question);
          consortium.data.forEach(bank -> bank.forEach(List::clear));
          consortium.generate(new Generator(Workload.named("cards"), 9, 100_000, 2, false));
          consortium.nodeBytes.reset();
          var _ = consortium.run(question);
          long warm = consortium.nodeBytes.sumThenReset();
          var _ = consortium.run(question.setCold(true));
          long cold = consortium.nodeBytes.sum();
          assertTrue(warm < 1.5 * cold, warm + " bytes within the banks, and cold " + cold);
        });
  }

  @Test
  void aWarmRunTakesHalfTheRounds() {
    inSeveralOrders(
        threads -> {
          var question = Question.newBuilder().setTop(200).setNeighbors(K);
          for (var consortium :
              List.of(
                  consortium("gauss", 6000, 2, 2, threads),
                  consortium("gauss", 6000, 3, 20, threads))) {
            int first = consortium.run(question).progress().getRound();
            int next = consortium.run(question).progress().getRound();
            assertTrue(2 * next <= first, next + " rounds after " + first);
          }
        });
  }

  @Test
  void aNightAfterABurstOfFarRecordsDisclosesLittleMore() {
    inSeveralOrders(threads -> followABurst(consortium("planted", 42_000, 14, 1, threads)));
  }

  private static void followABurst(MemoryConsortium consortium) {
    var question = Question.newBuilder().setTop(300).setNeighbors(K);
    List<Entry> list = consortium.run(question).list();
    int first = consortium.mostDisclosed();
    // One night's burst of far records leaves a floor that nothing reaches on the next.
    float[] far = new float[300 * Generator.FEATURES];
    new Generator(Workload.named("gauss"), 9, 300, 1, false).fill(0, 0, 300, far);
    IntStream.range(0, far.length).forEach(i -> far[i] *= 1000);
    long[] ids = LongStream.range(-300, 0).toArray();
    List<LiveRows> node = consortium.data.getLast().getFirst();
    node.add(new LiveRows(new MemoryRows("far", Generator.FEATURES, ids, far, null), new BitSet()));
    consortium.run(question);
    node.removeLast();
    assertEquals(list, consortium.run(question).list());
    assertTrue(
        consortium.mostDisclosed() < 1.5 * first, consortium.mostDisclosed() + " after " + first);
  }

  @Test
  void commitsUnderACapThatAColdRunJustMeets() {
    for (int seed = 1; seed <= 6; seed++) {
      MemoryConsortium consortium =
          new MemoryConsortium(Generator.SCHEMA, 2, 1, new ThreadScheduler(1));
      consortium.generate(new Generator(Workload.named("planted"), seed, 24_000, 2, true));
      var question = Question.newBuilder().setTop(200).setNeighbors(K);
      List<Entry> list = consortium.run(question).list();
      long cap = consortium.mostDisclosed() * 21L / 20;
      for (var bank : consortium.data) {
        IntStream.range(0, bank.getFirst().getFirst().count() / 10)
            .forEach(row -> bank.getFirst().getFirst().dead().set(10 * row));
      }
      consortium.run(question);
      consortium.data.forEach(
          bank ->
              bank.getFirst()
                  .set(0, new LiveRows(bank.getFirst().getFirst().rows(), new BitSet())));
      consortium.cap = cap;
      assertEquals(list, consortium.run(question).list(), "seed " + seed);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"planted", "cards", "uniform", "plans", "copies"})
  void aRerunLetsOutNoNewRecordAndSoCommitsAtTheCap(String workload) {
    inSeveralOrders(threads -> rerun(consortium(workload, 6000, 3, 2, threads)));
  }

  private static void rerun(MemoryConsortium consortium) {
    var question = Question.newBuilder().setTop(200).setNeighbors(K);
    List<Entry> list = consortium.run(question).list();
    long left = consortium.everDisclosed();
    int most = consortium.mostDisclosed();
    for (int rerun = 0; rerun < 4; rerun++) {
      consortium.cap = rerun < 2 ? Long.MAX_VALUE : most;
      assertEquals(list, consortium.rerun(question.setCold(rerun % 2 == 1)).list());
      assertEquals(left, consortium.everDisclosed(), "rerun " + rerun);
    }
  }

  /** Some banks have sent fewer records than a first wave asks of them. */
  @Test
  void aRerunTakesNoMoreRecordsUpTheRungsThanItsFirstRun() {
    inOrders(
        1,
        threads -> {
          MemoryConsortium consortium = consortium("cards", 40_000, 4, 1, threads);
          LongAdder handed = new LongAdder();
          consortium.garbler =
              reply -> {
                handed.add(reply.getLifted().getSquaresCount());
                return reply;
              };
          var question = Question.newBuilder().setTop(200).setNeighbors(K).setCold(true);
          List<Entry> list = consortium.run(question).list();
          long first = handed.sumThenReset();
          assertEquals(list, consortium.rerun(question).list());
          assertTrue(handed.sum() <= 1.5 * first, handed + " after " + first);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRerunSpendsNoRoomOnAnotherRunsRecords(boolean cold) {
    inSeveralOrders(
        threads -> {
          MemoryConsortium consortium = consortium("cards", 4000, 2, 1, threads);
          consortium.capsOwn = true;
          consortium.run(Question.newBuilder().setTop(1000).setNeighbors(K));
          var question = Question.newBuilder().setTop(200).setNeighbors(K);
          consortium.rerun(question);
          // A cold rerun lacks the proofs that a warm first run has.
          List<Entry> list = consortium.run(question.setCold(cold)).list();
          Set<RecordId> first = Set.copyOf(consortium.disclosedIds());
          consortium.cap = consortium.mostDisclosed();
          assertEquals(list, consortium.rerun(question.setCold(cold)).list());
          assertTrue(first.containsAll(consortium.disclosedIds()));
        });
  }

  @Test
  void aCapThatIsRaisedAfterItHasForbiddenAnOfferHolds() {
    inSeveralOrders(
        threads -> {
          MemoryConsortium consortium = consortium("cards", 4000, 2, 1, threads);
          consortium.cap = 1;
          consortium.listener =
              (_, reply) -> {
                if (reply.getAdvance().getReport().hasWithheld()) {
                  consortium.cap = Long.MAX_VALUE;
                }
              };
          assertEquals(TOP, run(consortium).list().size());
          assertEquals(Long.MAX_VALUE, consortium.cap);
        });
  }

  @Test
  void aLongerListLeavesNoHintsThatTheNightWouldSpendItsCapOn() {
    MemoryConsortium consortium = consortium("cards", 4000, 2, 1);
    run(consortium).list();
    consortium.run(Question.newBuilder().setTop(20 * TOP).setNeighbors(K).setAside(true)).list();
    var hinted = new Replies.Recalled();
    consortium.listener = hinted;
    run(consortium).list();
    assertEquals(TOP, hinted.take(), 0.1 * TOP);
  }

  /** A cap of 1 lets out only what it already counts, at every bank. */
  private static void rerunWithNoRoom(MemoryConsortium consortium, Question.Builder question) {
    consortium.cap = Long.MAX_VALUE;
    UnaryOperator<BankRequest> inRerun = consortium.steerer;
    consortium.steerer = request -> request;
    List<Entry> list = consortium.run(question).list();
    consortium.cap = 1;
    consortium.steerer = inRerun;
    assertEquals(list, consortium.rerun(question).list());
  }

  @ParameterizedTest
  @CsvSource({"plans, 6", "cards, 3"})
  void aRerunOnALaterDayNeedsNoAllowanceAndFewBatches(String workload, int banks) {
    inSeveralOrders(
        threads -> {
          MemoryConsortium consortium = consortium(workload, 6000, banks, 1, threads);
          var question = Question.newBuilder().setTop(200).setNeighbors(K).setCold(true);
          List<Entry> list = consortium.run(question).list();
          consortium.nextDay();
          consortium.allowsNew = false;
          LongAdder batches = new LongAdder();
          consortium.listener = (_, reply) -> batches.add(reply.getAdvance().hasBatch() ? 1 : 0);
          assertEquals(list, consortium.rerun(question).list());
          assertTrue(2 * batches.sum() < consortium.disclosedIds().size(), batches::toString);
        });
  }

  /** In one, a neighbor leaves as a nominee only in the rerun. The other alarms the forecast. */
  @ParameterizedTest
  @CsvSource({"plans, 6", "copies, 3"})
  void aColdRerunNeedsNoRoom(String workload, int banks) {
    inSeveralOrders(
        threads ->
            rerunWithNoRoom(
                consortium(workload, 6000, banks, 1, threads),
                Question.newBuilder().setTop(200).setNeighbors(K).setCold(true)));
  }

  /**
   * Two records lie 10 apart, 20 from another bank's cloud and 70 from their own. One's score of
   * 400 settles the other under a cut-off of 950. A probe's verdict of 850 won't.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRerunWithALooserVerdictNeedsNoRoom(boolean cold) {
    inSeveralOrders(
        threads -> {
          var consortium = new MemoryConsortium(Schema.numbered(2, false), 2, 1, threads);
          consortium.data.get(0).getFirst().add(cloudAnd(-70, 0, -5, 0, 5, -117.5, 0));
          consortium.data.get(1).getFirst().add(cloudAnd(20));
          LongAdder loosened = new LongAdder();
          consortium.steerer =
              request -> {
                BankRequest.Builder looser = request.toBuilder();
                Judgments verdicts = request.getAdvance().getVerdicts();
                for (int v = 0; v < verdicts.getTokensCount(); v++) {
                  if (!verdicts.getExact(v) && verdicts.getBounds(v) < 850) {
                    looser.getAdvanceBuilder().getVerdictsBuilder().setBounds(v, 850);
                    loosened.increment();
                  }
                }
                return looser.build();
              };
          rerunWithNoRoom(
              consortium, Question.newBuilder().setTop(1).setNeighbors(K).setCold(cold));
          // Otherwise the first run's proof settles both.
          assertTrue(!cold || loosened.sum() > 0);
        });
  }

  static LiveRows cloudAnd(double x, double... others) {
    DoubleStream cloud =
        IntStream.range(0, 2 * K).boxed().flatMapToDouble(i -> DoubleStream.of(x, i * 1e-3));
    double[] values = DoubleStream.concat(cloud, DoubleStream.of(others)).toArray();
    long[] ids = LongStream.range(0, values.length / 2).toArray();
    return new LiveRows(MemoryRows.of("rows", 2, ids, values), new BitSet());
  }

  @Test
  void listsExactlyWhenThePrecedentMisleads() {
    MemoryConsortium consortium = consortium("planted", 6000, 3, 2);
    List<LiveRows> whole =
        consortium.data.stream().flatMap(List::stream).map(List::getFirst).toList();
    // Thinning raises all scores and radii past their guesses, and the return lowers them again.
    for (int keptOneIn : new int[] {1, 4, 1, 2, 1}) {
      var pieces = whole.iterator();
      for (List<List<LiveRows>> bank : consortium.data) {
        for (List<LiveRows> node : bank) {
          var rows = pieces.next().rows();
          BitSet dead = new BitSet();
          IntStream.range(0, rows.count()).filter(row -> row % keptOneIn > 0).forEach(dead::set);
          node.set(0, new LiveRows(rows, dead));
        }
      }
      assertEquals(
          SolverPropertiesTest.pooled(consortium, Generator.SCHEMA, K).subList(0, TOP),
          run(consortium).list(),
          "one in " + keptOneIn);
    }
  }

  @Test
  void onlyABanksOwnRecordsMayJoinAProofByTheirDistances() {
    MemoryConsortium consortium = consortium("gauss", 6000, 3, 2);
    Set<List<Double>> own = ConcurrentHashMap.newKeySet();
    Set<List<Double>> remembered = ConcurrentHashMap.newKeySet();
    for (List<LiveRows> node : consortium.data.getFirst()) {
      for (int row = 0; row < node.getFirst().count(); row++) {
        own.add(Doubles.asList(point(node.getFirst(), row)));
      }
    }
    consortium.watcher =
        (bank, request) -> {
          if (bank == 0 && request.getSearch().getKind().getOwn()) {
            Codec.queries(request.getSearch())
                .forEach(query -> remembered.add(Doubles.asList(query.point())));
          }
        };
    run(consortium);
    assertFalse(remembered.isEmpty());
    assertTrue(own.containsAll(remembered));
  }

  @Test
  void settlesTiesAroundEqualRecordsAlsoAfterTheirNomineeIsDeleted() {
    inSeveralOrders(threads -> settleTies(consortium("copies", 40_000, 4, 2, threads)));
  }

  private static void settleTies(MemoryConsortium consortium) {
    var question = Question.newBuilder().setTop(400).setNeighbors(50);
    var first = consortium.run(question);
    long before = consortium.everDisclosed();
    assertEquals(first.list(), consortium.run(question).list());
    assertTrue(
        consortium.everDisclosed() <= 1.1 * before,
        consortium.everDisclosed() + " after " + before);

    Set<RecordId> gone = new HashSet<>(consortium.disclosedIds());
    first.list().forEach(entry -> gone.remove(entry.id()));
    for (List<List<LiveRows>> bank : consortium.data) {
      for (List<LiveRows> node : bank) {
        node.replaceAll(
            piece -> {
              BitSet dead = (BitSet) piece.dead().clone();
              gone.stream().mapToInt(piece.rows()::find).filter(row -> row >= 0).forEach(dead::set);
              return new LiveRows(piece.rows(), dead);
            });
      }
    }
    long left = consortium.everDisclosed();
    consortium.run(question);
    // 2,000 records tie the cut-off, and all would leave without a new nominee of their group.
    assertTrue(
        consortium.everDisclosed() < left + 800, consortium.everDisclosed() + " after " + left);
  }

  @Test
  void settlesThinlySpreadRecordsInTheirRegions() {
    MemoryConsortium consortium = consortium("planted", 9000, 1, 40);
    var result = run(consortium);
    assertEquals(
        SolverPropertiesTest.pooled(consortium, Generator.SCHEMA, K).subList(0, TOP),
        result.list());
    assertTrue(
        result.progress().getRungsList().stream()
                .filter(rung -> rung.getName().equals("own bank"))
                .mapToLong(RungCount::getSettled)
                .sum()
            > 0);
  }
}
