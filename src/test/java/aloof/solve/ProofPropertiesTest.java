package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.TimeWindow;
import aloof.solve.consortium.Outcome;
import aloof.solve.proof.Pages;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes aimed at the witnesses of proofs. Every list is the pooled one. */
class ProofPropertiesTest {
  private static final int K = 50;
  private static final int TOP = 60;
  private static final int FEATURES = 6;
  private static final int GROUPS = 24;
  private static final int BANKS = 4;

  /** {@code group} is -1 for an ordinary record. */
  private record Row(int bank, long id, int group, double[] values) {}

  /** The pieces of each bank's nodes, and the rows in them. */
  private record State(long position, List<List<List<LiveRows>>> data, Map<Long, Row> rows) {}

  private static final class Consortium {
    final SplittableRandom random;
    final MemoryConsortium solver;
    final double[][] centers = new double[GROUPS][];
    final Map<Long, Row> rows = new LinkedHashMap<>();
    final List<State> past = new ArrayList<>();
    final int nodes;
    long ids;
    int pieces;

    /** Every third group lies in one bank, and so gets a proof of that bank's own. */
    Consortium(long seed, int leastSpare) {
      random = new SplittableRandom(seed);
      nodes = 2 + random.nextInt(3);
      solver =
          new MemoryConsortium(
              Schema.numbered(FEATURES, false), BANKS, nodes, new ThreadScheduler(2));
      solver.cap = Long.MAX_VALUE;
      Arrays.setAll(centers, _ -> random.doubles(FEATURES, -400, 400).toArray());
      List<Row> first = new ArrayList<>();
      for (int group = 0; group < GROUPS; group++) {
        for (int size = K + leastSpare + random.nextInt(6); size > 0; size--) {
          first.add(draw(ids++, bankOf(group), group));
        }
      }
      IntStream.range(0, 600).forEach(_ -> first.add(draw(ids++, random.nextInt(BANKS), -1)));
      load(first);
    }

    int bankOf(int group) {
      return group % 3 == 0 ? group % BANKS : random.nextInt(BANKS);
    }

    Row draw(long id, int bank, int group) {
      double[] values = new double[FEATURES];
      Arrays.setAll(
          values,
          f ->
              group < 0 ? random.nextGaussian() : centers[group][f] + 0.01 * random.nextGaussian());
      return new Row(bank, id, group, values);
    }

    List<LiveRows> node(Row row) {
      return solver.data.get(row.bank).get((int) (row.id % nodes));
    }

    /** Replaces the rows that have these ids. */
    void load(List<Row> added) {
      added.stream()
          .filter(row -> rows.containsKey(row.id))
          .forEach(row -> delete(rows.get(row.id)));
      Map<List<Long>, List<Row>> byNode = new LinkedHashMap<>();
      for (Row row : added) {
        rows.put(row.id, row);
        byNode
            .computeIfAbsent(List.of((long) row.bank, row.id % nodes), _ -> new ArrayList<>())
            .add(row);
      }
      for (List<Row> part : byNode.values()) {
        var piece =
            MemoryRows.of(
                "piece " + pieces++,
                FEATURES,
                part.stream().mapToLong(Row::id).toArray(),
                part.stream().flatMapToDouble(row -> Arrays.stream(row.values)).toArray());
        node(part.getFirst()).add(new LiveRows(piece, new BitSet()));
      }
    }

    void delete(Row row) {
      rows.remove(row.id);
      node(row)
          .replaceAll(
              piece -> {
                BitSet dead = (BitSet) piece.dead().clone();
                int at = piece.rows().find(RecordId.of(row.id));
                if (at >= 0) {
                  dead.set(at);
                }
                return new LiveRows(piece.rows(), dead);
              });
    }

    /** New pieces, in which every row has another number. */
    void compact() {
      List<Row> all = List.copyOf(rows.values()).reversed();
      solver.data.forEach(bank -> bank.forEach(List::clear));
      rows.clear();
      load(all);
    }

    /** The oldest members of a group, which leaves exactly k. */
    List<Row> surplus(int group) {
      List<Row> members = rows.values().stream().filter(row -> row.group == group).toList();
      return members.subList(0, Math.max(0, members.size() - K));
    }

    void putBack(State state, int bank) {
      for (int n = 0; n < nodes; n++) {
        solver.data.get(bank).get(n).clear();
        solver.data.get(bank).get(n).addAll(state.data.get(bank).get(n));
      }
      rows.values().removeIf(row -> row.bank == bank);
      state.rows.values().stream()
          .filter(row -> row.bank == bank)
          .forEach(row -> rows.put(row.id, row));
    }

    State state() {
      return new State(
          past.size() + 1,
          solver.data.stream().map(bank -> bank.stream().map(List::copyOf).toList()).toList(),
          new LinkedHashMap<>(rows));
    }

    MemoryConsortium.Result night() {
      past.add(state());
      return run(past.size());
    }

    MemoryConsortium.Result run(long position) {
      solver.positions = _ -> position;
      var result = solver.run(Question.newBuilder().setTop(TOP).setNeighbors(K));
      assertEquals(
          SolverPropertiesTest.pooled(solver, solver.schema, K).subList(0, TOP), result.list());
      return result;
    }

    boolean listsAGroup(List<Entry> list) {
      return list.stream().anyMatch(entry -> rows.get(entry.id().asLong()).group >= 0);
    }
  }

  private enum Change {
    DELETE,
    REPLACE,
    UNDO,
    JOIN,
    COMPACT,
    RESCALE,
    REMOVE_A_BANK,
    RESTORE_A_BANK,
    OLD_SNAPSHOT
  }

  private static long proven(MemoryConsortium.Result result) {
    return result.progress().getRungsList().stream()
        .filter(rung -> rung.getName().equals("proof"))
        .mapToLong(RungCount::getSettled)
        .sum();
  }

  @Test
  void groupsThatFallToFiftyRiseIntoTheList() {
    Set<Change> listed = new HashSet<>();
    for (long seed = 0; seed < 12; seed++) {
      Consortium banks = new Consortium(seed, 1);
      banks.night();
      assertTrue(proven(banks.night()) > GROUPS * K / 2, "seed " + seed);
      for (int night = 0; night < 8; night++) {
        Change change = Change.values()[banks.random.nextInt(Change.values().length)];
        int group = banks.random.nextInt(GROUPS);
        List<Row> surplus = banks.surplus(group);
        apply(banks, change, group);
        if (banks.listsAGroup(banks.night().list())) {
          listed.add(change);
        }
        // Otherwise the cut-off would soon be so high that no group needs a proof.
        banks.solver.absent.clear();
        banks.load(surplus);
        banks.night();
      }
    }
    assertTrue(
        listed.containsAll(
            Set.of(
                Change.DELETE, Change.REPLACE, Change.UNDO, Change.COMPACT, Change.REMOVE_A_BANK)),
        listed::toString);
  }

  @Test
  void aColdRunThatIsSetAsideAndEndsAtTheCapLeavesTheProofs() {
    Consortium banks = new Consortium(1, 1);
    banks.night();
    banks.solver.cap = 1;
    var cold = Question.newBuilder().setTop(TOP).setNeighbors(K).setCold(true).setAside(true);
    assertInstanceOf(Outcome.OutOfReach.class, banks.solver.run(cold).outcome());
    banks.solver.cap = Long.MAX_VALUE;
    assertTrue(hasItsProofs(banks));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nineRunsOfAWindowLeaveTheProofs(boolean aside) {
    Consortium banks = new Consortium(1, 1);
    // The window holds only these, so every group's proof is too wide for its cut-off.
    long[] ids = LongStream.range(-2L * K, 0).toArray();
    double[] tight = banks.random.doubles((long) ids.length * FEATURES, 0, 1e-5).toArray();
    var dated = MemoryRows.of("dated", FEATURES, ids, tight).at(new long[ids.length]);
    banks.solver.data.getFirst().getFirst().add(new LiveRows(dated, new BitSet()));
    var window = TimeWindow.newBuilder().setSince(0).setUntil(1);
    banks.night();
    for (int run = 0; run < 9; run++) {
      banks.past.add(banks.state());
      banks.solver.positions = _ -> banks.past.size();
      banks.solver.run(
          Question.newBuilder().setTop(1).setNeighbors(K).setWindow(window).setAside(aside));
    }
    assertTrue(hasItsProofs(banks));
  }

  @Test
  void aDayChecksOnlyTheGroupsAndItsRunLeavesTheOtherProofsToBeFollowed() {
    Consortium banks = new Consortium(1, 30);
    banks.night();
    Set<Long> all = vouchedFor(banks, banks::night);
    double[] values = banks.random.doubles(FEATURES).toArray();
    var dated = MemoryRows.of("dated", FEATURES, new long[] {-1}, values).at(new long[1]);
    banks.solver.data.getFirst().getFirst().add(new LiveRows(dated, new BitSet()));
    banks.past.add(banks.state());
    banks.solver.positions = _ -> banks.past.size();
    var window = TimeWindow.newBuilder().setSince(0).setUntil(1);
    var day = Question.newBuilder().setTop(1).setNeighbors(K).setWindow(window);
    Set<Long> groups = vouchedFor(banks, () -> banks.solver.run(day).list());
    assertTrue(groups.size() >= GROUPS && groups.size() + TOP <= all.size(), groups + " of " + all);
    banks.compact();
    assertEquals(Set.of(), Sets.difference(all, vouchedFor(banks, banks::night)));
  }

  /** The proofs that any bank has witnesses of in a run. */
  private static Set<Long> vouchedFor(Consortium banks, Runnable run) {
    Set<Long> handles = ConcurrentHashMap.newKeySet();
    banks.solver.listener =
        (_, reply) ->
            Pages.proofs(reply.getVouchers()).stream()
                .filter(proof -> !proof.rings().isEmpty())
                .forEach(proof -> handles.add(proof.handle()));
    run.run();
    return Set.copyOf(handles);
  }

  @Test
  void aRunThatIsSetAsideFoundsProofsForTheNight() {
    Consortium banks = new Consortium(1, 30);
    banks.solver.run(Question.newBuilder().setTop(TOP).setNeighbors(K).setAside(true)).list();
    assertTrue(hasItsProofs(banks));
  }

  @Test
  void aRerunOfAnOldSchemaThatIsSetAsideLeavesTheProofs() {
    Consortium banks = new Consortium(1, 1);
    banks.night();
    Schema newest = banks.solver.schema;
    banks.solver.schema = scaled(1e-3);
    banks.solver.run(Question.newBuilder().setTop(TOP).setNeighbors(K).setAside(true)).list();
    banks.solver.schema = newest;
    assertTrue(hasItsProofs(banks));
  }

  private static Schema scaled(double first) {
    return new Schema(
        IntStream.range(0, FEATURES)
            .mapToObj(f -> new Schema.Feature("f" + f, f == 0 ? first : 1))
            .toList(),
        false);
  }

  private static boolean hasItsProofs(Consortium banks) {
    // Lone records' proofs don't count.
    LongAdder groups = new LongAdder();
    banks.solver.listener =
        (_, reply) ->
            groups.add(
                Pages.proofs(reply.getVouchers()).stream().filter(Pages.Proof::members).count());
    banks.night();
    return groups.sum() >= GROUPS;
  }

  private static void apply(Consortium banks, Change change, int group) {
    List<Row> surplus = banks.surplus(group);
    List<Row> newcomers =
        IntStream.range(0, 4)
            .mapToObj(_ -> banks.draw(banks.ids++, banks.bankOf(group), group))
            .toList();
    List<Row> elsewhere = surplus.stream().map(row -> banks.draw(row.id, row.bank, -1)).toList();
    switch (change) {
      case DELETE -> surplus.forEach(banks::delete);
      case REPLACE -> banks.load(elsewhere);
      case JOIN -> banks.load(newcomers);
      case UNDO -> {
        // The newcomers become witnesses, and are all that keeps the group above k.
        banks.load(newcomers);
        banks.night();
        surplus.forEach(banks::delete);
        banks.night();
        newcomers.forEach(banks::delete);
      }
      case COMPACT -> {
        // No run sees the replacement before the rows have moved.
        banks.load(elsewhere);
        banks.compact();
      }
      case RESCALE -> banks.solver.schema = scaled(banks.random.nextBoolean() ? 1e-3 : 1);
      case REMOVE_A_BANK ->
          banks.solver.absent.add(Generator.bankName(banks.random.nextInt(BANKS)));
      case RESTORE_A_BANK ->
          banks.putBack(
              banks.past.get(banks.random.nextInt(banks.past.size())), banks.random.nextInt(BANKS));
      case OLD_SNAPSHOT -> rerun(banks, banks.past.get(banks.random.nextInt(banks.past.size())));
    }
  }

  private static void rerun(Consortium banks, State old) {
    State now = banks.state();
    IntStream.range(0, BANKS).forEach(bank -> banks.putBack(old, bank));
    banks.run(old.position);
    IntStream.range(0, BANKS).forEach(bank -> banks.putBack(now, bank));
  }

  private static void assertNoMemberLeaves(Consortium banks, String when) {
    banks.night();
    assertEquals(
        List.of(),
        banks.solver.disclosedIds().stream()
            .map(id -> banks.rows.get(id.asLong()).group)
            .filter(group -> group >= 0)
            .toList(),
        when);
  }

  @Test
  void aRerunNeedsNoNomineeThatItsFirstRunDidWithout() {
    Consortium banks = new Consortium(1, 30);
    banks.night();
    assertNoMemberLeaves(banks, "the first run");
    State first = banks.past.getLast();
    var question = Question.newBuilder().setTop(TOP).setNeighbors(K);
    var firstRun = banks.solver.last(question);
    IntStream.range(0, GROUPS).forEach(group -> banks.surplus(group).forEach(banks::delete));
    banks.night();
    IntStream.range(0, BANKS).forEach(bank -> banks.putBack(first, bank));
    banks.solver.positions = _ -> first.position;
    assertEquals(firstRun.list(), banks.solver.rerun(question, firstRun).list());
    assertTrue(
        banks.solver.disclosedIds().stream().allMatch(id -> first.rows.get(id.asLong()).group < 0),
        "a member left in the rerun");
  }

  @Test
  void aProvenGroupSendsNothingWhileAllOfItsMembersAreReplaced() {
    Consortium banks = new Consortium(1, 30);
    banks.night();
    State first = banks.state();
    assertNoMemberLeaves(banks, "unchanged");
    for (int night = 0; night < 10; night++) {
      for (int group = 0; group < GROUPS; group++) {
        for (Row old : banks.surplus(group).subList(0, 9)) {
          banks.delete(old);
          banks.load(List.of(banks.draw(banks.ids++, old.bank, group)));
        }
      }
      if (night % 3 == 1) {
        banks.compact();
      }
      assertNoMemberLeaves(banks, "night " + night);
    }
    rerun(banks, first);
    assertNoMemberLeaves(banks, "after an old snapshot");
  }

  @Test
  void aRerunOfAnOldSnapshotKeepsLaterRecordsProofsThroughACompaction() {
    Consortium banks = new Consortium(1, 1);
    List<Row> members = banks.rows.values().stream().filter(row -> row.group >= 0).toList();
    members.forEach(banks::delete);
    banks.night();
    State first = banks.past.getLast();
    var question = Question.newBuilder().setTop(TOP).setNeighbors(K);
    var firstRun = banks.solver.last(question);
    banks.load(members);
    banks.night();
    State now = banks.state();
    IntStream.range(0, BANKS).forEach(bank -> banks.putBack(first, bank));
    banks.solver.positions = _ -> first.position;
    assertEquals(firstRun.list(), banks.solver.rerun(question, firstRun).list());
    IntStream.range(0, BANKS).forEach(bank -> banks.putBack(now, bank));
    banks.compact();
    assertNoMemberLeaves(banks, "after the compaction");
  }

  /** A bank reports its witnesses' radii as it has stored them. */
  @ParameterizedTest
  @ValueSource(strings = {"gauss", "copies"})
  void noWitnessKeepsAFineDistanceOrOneOfZero(String workload) {
    var consortium = new MemoryConsortium(Generator.SCHEMA, 3, 1, new ThreadScheduler(2));
    consortium.cap = Long.MAX_VALUE;
    consortium.generate(new Generator(Workload.named(workload), 9, 12_000, 3, false));
    Set<Long> kept = ConcurrentHashMap.newKeySet();
    consortium.listener =
        (_, reply) ->
            Pages.rings(reply.getVouchers())
                .forEach(ring -> kept.add(Long.reverse(Double.doubleToLongBits(ring.square()))));
    for (int night = 0; night < 2; night++) {
      consortium.run(Question.newBuilder().setTop(400).setNeighbors(K)).list();
    }
    assertFalse(kept.isEmpty());
    // Their bits are reversed, so this leaves the sign, the exponent and eight more.
    assertEquals(Set.of(), Sets.filter(kept, square -> square <= 0 || square >= 1 << 20));
  }
}
