package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.AuditPlan;
import aloof.proto.Explanation;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.ShardRequest;
import aloof.proto.ShardSearch;
import aloof.solve.consortium.Outcome;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Inputs that have broken nearest-neighbor systems, and the disclosure that each may cost. */
class SolverCasesTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(2);

  private static Question.Builder question(int top) {
    return Question.newBuilder().setTop(top).setNeighbors(50);
  }

  /** Records whose first feature is given by their id, the others being {@code rest}. */
  private static MemoryConsortium consortium(
      int banks,
      long records,
      java.util.function.LongToIntFunction bankOf,
      java.util.function.LongToDoubleFunction first,
      double rest) {
    MemoryConsortium consortium = new MemoryConsortium(Generator.SCHEMA, banks, 1, SCHEDULER);
    for (int b = 0; b < banks; b++) {
      int bank = b;
      long[] ids =
          LongStream.range(0, records).filter(id -> bankOf.applyAsInt(id) == bank).toArray();
      double[] values = new double[ids.length * 40];
      Arrays.setAll(values, i -> rest + (i % 40 == 0 ? first.applyAsDouble(ids[i / 40]) : 0));
      consortium
          .data
          .get(b)
          .getFirst()
          .add(new LiveRows(MemoryRows.of("all", 40, ids, values), new BitSet()));
    }
    return consortium;
  }

  private static String leaders(MemoryConsortium consortium, Question.Method method, int top) {
    return consortium.run(question(top).setMethod(method)).list().stream()
        .map(entry -> entry.id().asLong() + ":" + entry.score())
        .collect(Collectors.joining(" "))
        .replace(".0", "");
  }

  private static MemoryConsortium line(int extra, double at, double offset) {
    return consortium(3, 101 + extra, id -> (int) (id % 3), id -> id <= 100 ? id : at, offset);
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC"})
  void listsTheLine(Question.Method method) {
    String leaders = "0:1275 100:1275 1:1226 99:1226 2:1179 98:1179";
    assertEquals(leaders, leaders(line(0, 0, 0), method, 6));
    assertEquals(leaders, leaders(line(0, 0, 1e6), method, 6));
    assertEquals("0:1275 100:1275 1:1226", leaders(line(0, 0, 0), method, 3));
    assertEquals("100:1275 99:1226 0:1225 101:1225", leaders(line(1, 0, 0), method, 4));
    assertEquals("101:10000 102:10000 103:10000", leaders(line(50, 10_100, 0), method, 3));
    assertEquals(leaders, leaders(line(51, 10_100, 0), method, 6));
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC"})
  void settlesAMillionEqualRecordsById(Question.Method method) {
    var result =
        consortium(14, 1_000_000, id -> (int) (id % 14), _ -> 7, 0)
            .run(question(1000).setMethod(method));
    assertEquals(
        LongStream.range(0, 1000)
            .mapToObj(id -> new Entry(Generator.bankName((int) (id % 14)), RecordId.of(id), 0))
            .toList(),
        result.list());
    assertTrue(result.disclosed() <= 1250, "disclosed " + result.disclosed());
  }

  private static MemoryConsortium generated(String workload, int records, int banks) {
    Generator data = new Generator(Workload.named(workload), 5, records, banks, true);
    MemoryConsortium consortium = new MemoryConsortium(data.schema(), banks, 2, SCHEDULER);
    consortium.generate(data);
    return consortium;
  }

  @ParameterizedTest
  @EnumSource(Workload.class)
  void listsEachWorkloadAsPoolingWould(Workload workload) {
    MemoryConsortium consortium =
        generated(workload.name().toLowerCase(Locale.ROOT).replace('_', '-'), 9000, 3);
    consortium.cap = Long.MAX_VALUE;
    Schema schema = Schema.numbered(workload.features(), false);
    assertEquals(
        SolverPropertiesTest.pooled(consortium, schema, 50).subList(0, 100),
        consortium.run(question(100).setSchema(schema.toMessage())).list());
  }

  /** Some workloads put all of a record's neighbors into one bank, far beyond its share. */
  @ParameterizedTest
  @CsvSource({"payments, LADDER", "niches, LADDER", "duplicates, LADDER", "niches, CLASSIC"})
  void listsManyBanksAsPoolingWould(String workload, Question.Method method) {
    MemoryConsortium consortium = generated(workload, 9000, 12);
    consortium.cap = Long.MAX_VALUE;
    assertEquals(
        SolverPropertiesTest.pooled(consortium, Generator.SCHEMA, 50).subList(0, 100),
        consortium.run(question(100).setMethod(method)).list());
  }

  /** Each bank holds about 50 records within the radius that a candidate brings from its own. */
  @Test
  void manyBanksGiveLittleMoreThanTheDistancesThatMatter() {
    MemoryConsortium consortium = generated("gauss", 12_000, 30);
    consortium.cap = Long.MAX_VALUE;
    LongAdder distances = new LongAdder();
    consortium.listener =
        (_, reply) ->
            distances.add(
                Replies.found(reply)
                    .mapToLong(found -> (long) found.getSquaresCount() + found.getUppersCount())
                    .sum());
    var result = consortium.run(question(100));
    assertEquals(
        SolverPropertiesTest.pooled(consortium, Generator.SCHEMA, 50).subList(0, 100),
        result.list());
    long each = distances.sum() / result.disclosed();
    assertTrue(each < 8 * 50, each + " distances for each candidate");
  }

  /** Pooling would take too long, so the same records on small nodes give the list. */
  @Test
  void aLargeNodeSearchesExactlyForFewNearMisses() {
    Generator generator = new Generator(Workload.named("gauss"), 5, 700_000, 1, false);
    MemoryConsortium large = new MemoryConsortium(Generator.SCHEMA, 1, 1, SCHEDULER);
    MemoryConsortium small = new MemoryConsortium(Generator.SCHEMA, 1, 3, SCHEDULER);
    large.generate(generator);
    small.generate(generator);
    LongAdder searched = new LongAdder();
    large.watcher = (_, request) -> searched.add(exactSearches(request));
    var result = large.run(question(100));
    assertEquals(small.run(question(100)).list(), result.list());
    // Searching for each pass's leaders at once takes 360.
    assertTrue(searched.sum() < 250, searched + " exact searches");
  }

  /** Those at home and those for proofs. */
  private static long exactSearches(ShardRequest request) {
    ShardSearch search = request.getSearch();
    if (search.getKind().getCells() > 0) {
      return 0;
    }
    // A claim without rings only leaves a hint.
    return search.getSquaresCount()
        - search.getClaimsList().stream().filter(claim -> claim.getRingStepsCount() == 0).count();
  }

  @Test
  void endsAHopelessRunEarlyAndNamesTheFeature() {
    MemoryConsortium consortium = generated("timestamp", 200_000, 4);
    consortium.cap = 2000;
    var result = consortium.run(question(200));
    assertTrue(
        assertInstanceOf(Outcome.OutOfReach.class, result.outcome())
            .reason()
            .contains("'f0' rules the distance"),
        result.outcome().toString());
    assertTrue(result.disclosed() < 2000, "disclosed " + result.disclosed() + " of 8,000 allowed");
  }

  @Test
  void settlesAGroupWithAMissingCodeOnItsNodes() {
    SplittableRandom random = new SplittableRandom(1);
    double[] values = new double[40_000 * 40];
    Arrays.setAll(
        values,
        i -> i % 160 == 7 ? 999_999_999 : random.nextGaussian() * (i / 40 % 101 == 0 ? 5 : 1));
    MemoryConsortium consortium = new MemoryConsortium(Generator.SCHEMA, 1, 1, SCHEDULER);
    consortium
        .data
        .getFirst()
        .getFirst()
        .add(
            new LiveRows(
                MemoryRows.of("all", 40, LongStream.range(0, 40_000).toArray(), values),
                new BitSet()));
    var result = consortium.run(question(100));
    assertTrue(result.list().stream().allMatch(entry -> entry.id().asLong() % 101 == 0));
    long inRegions =
        result.progress().getRungsList().stream()
            .filter(rung -> rung.getName().startsWith("own bank"))
            .mapToLong(RungCount::getSettled)
            .sum();
    assertTrue(inRegions < 1000, inRegions + " of the 10,000 coded records needed their region");
  }

  @Test
  void stopsAtTheCap() {
    MemoryConsortium consortium = generated("cards", 5000, 2);
    consortium.cap = 30;
    var result = consortium.run(question(200));
    assertTrue(
        assertInstanceOf(Outcome.OutOfReach.class, result.outcome())
            .reason()
            .contains("cap of 30"));
    assertTrue(result.disclosed() <= 60);
  }

  @Test
  void anAuditConfirmsARightListAndFindsAMissingRecord() {
    MemoryConsortium consortium = generated("cards", 6000, 3);
    List<Entry> longer = consortium.run(question(21)).list();
    Function<List<Entry>, AuditPlan.Builder> plan =
        list -> AuditPlan.newBuilder().addAllSuspects(Lists.transform(list, Entry::toMessage));
    Function<AuditPlan.Builder, List<Entry>> audit =
        chosen ->
            consortium.run(question(20).setMethod(Question.Method.AUDIT).setAudit(chosen)).list();
    assertEquals(
        longer.subList(0, 20), audit.apply(plan.apply(longer.subList(0, 20)).setSample(50)));
    assertEquals(longer.subList(1, 21), audit.apply(plan.apply(longer.subList(1, 21))));
    assertEquals(
        longer.subList(0, 20), audit.apply(plan.apply(longer.subList(1, 21)).setSample(6000)));
  }

  @Test
  void explainsARecordByItsOwnBank() {
    Explanation explanation =
        line(0, 0, 0)
            .gateways
            .getFirst()
            .explain(
                Question.newBuilder().setSnapshot(1).setNeighbors(2).build(),
                List.of(RecordId.of(0), RecordId.of(1)))
            .getFirst();
    assertEquals(9, explanation.getOwnBankScore());
    assertEquals(1, explanation.getShares(0));
    assertEquals(4.5, explanation.getNeighborMeans(0));
  }

  @Test
  void aBankWithoutRoomForThePointsRefusesScoresBeforeAnyLeaves() {
    MemoryConsortium consortium = line(0, 0, 0);
    consortium.mostPoints = 1;
    List<RecordId> ids = List.of(RecordId.of(0), RecordId.of(1));
    Refusal refusal =
        assertThrows(Refusal.class, () -> consortium.score(consortium.names().getFirst(), ids, 2));
    assertEquals("bank-02 has reached its limit on points.", refusal.getMessage());
    assertTrue(consortium.disclosed.values().stream().allMatch(Set::isEmpty));
  }

  @Test
  void scoresAndExplanationsAskNobodyForProofs() {
    MemoryConsortium consortium = line(0, 0, 0);
    List<RecordId> ids = List.of(RecordId.of(0), RecordId.of(1));
    Question question = Question.newBuilder().setSnapshot(1).setNeighbors(2).build();
    var _ = consortium.gateways.getFirst().explain(question, ids);
    var _ = consortium.score(consortium.names().getFirst(), ids, 2);
    assertEquals(0, consortium.proofHolders.looks.get());
    var _ = consortium.run(question(1).setNeighbors(2));
    assertTrue(consortium.proofHolders.looks.get() > 0);
  }
}
