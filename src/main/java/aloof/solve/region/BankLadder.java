package aloof.solve.region;

import aloof.proto.SearchKind;
import aloof.proto.ShardRoster;
import aloof.solve.plan.Planner;
import aloof.solve.plan.SearchCosts;
import aloof.solve.plan.Step;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The rungs that need a bank's other nodes or the candidates, for one step of one region. */
final class BankLadder {
  private static final List<Step> WAVES = List.of(Step.FEW_NODES, Step.MORE_NODES, Step.MANY_NODES);

  /** Of many more records than this, so many take a step first, and show whether it pays. */
  private static final int PILOT = 64;

  /** An exact search for fewer of a bank's records costs nearly as much. */
  private static final int LEAST_SWEEP = 64;

  private final int region;
  private final BankSearch search;
  private final GroupSearch groupSearch;
  private final HomeProofs proofs;
  private final boolean proven;
  private final boolean groupsFirst;
  private final SearchCosts costs;
  private final JudgedCandidates verdicts;
  private final Planner planner;
  private final double floor;
  private final double goal;
  private final Predicate<OpenRecord> open;

  /**
   * @param goal what a step must bring a bound under to be worth its cost. It is at most the floor
   * @param open says whether a record is still over the floor and not settled
   */
  BankLadder(
      int region,
      BankSearch search,
      GroupSearch groupSearch,
      HomeProofs proofs,
      ShardRoster roster,
      int k,
      JudgedCandidates verdicts,
      Planner planner,
      double floor,
      double goal,
      boolean groupsFirst,
      Predicate<OpenRecord> open) {
    this.region = region;
    this.search = search;
    this.proofs = proofs;
    this.groupSearch = groupSearch;
    proven = Peers.groups(roster) > 0;
    costs = Peers.costs(roster, k, search.prices);
    this.verdicts = verdicts;
    this.planner = planner;
    this.floor = floor;
    this.goal = goal;
    this.groupsFirst = groupsFirst;
    this.open = open;
  }

  /** Puts records into groups. The shards' plan learns how many needed no search. */
  void group(List<OpenRecord> records, TightGroups groups) {
    for (OpenRecord record : records) {
      record.placed = true;
      groups.join(record);
      planner.observe(Step.JOIN_GROUP, record.bound, record.held ? 0 : record.bound, goal);
    }
  }

  /** {@link #findGroups} for those of some nominees for which that pays. */
  long tryGroups(List<OpenRecord> nominees) {
    int step = nominees.size() / PILOT;
    long covered = 0;
    for (int every : step > 4 ? List.of(step, 1) : List.of(1)) {
      covered +=
          findGroups(
              Lists.partition(nominees, every).stream()
                  .map(List::getFirst)
                  .filter(record -> !record.sought && open.test(record))
                  .filter(
                      record ->
                          planner.takes(Step.FIND_GROUP, record.bound, floor, costs.groupSearch()))
                  .toList(),
              true);
    }
    return covered;
  }

  /** See {@link GroupSearch}. Returns how many of the records are no longer open. */
  long findGroups(List<OpenRecord> records, boolean founding) {
    double[] before = bounds(records);
    int few = 2 * SearchCosts.WAVE;
    if (proven && costs.sections() > few) {
      groupSearch.searchFew(records, floor, region, few);
    }
    groupSearch.search(
        records.stream().filter(record -> record.rung != Rung.PROOF).toList(),
        floor,
        founding ? proofs : null);
    for (int r = 0; r < before.length; r++) {
      boolean found =
          records.get(r).bound < floor || (groupsFirst && records.get(r).near.length > 0);
      planner.observe(Step.FIND_GROUP, before[r], found ? 0 : before[r], floor);
    }
    return records.stream().filter(open.negate()).count();
  }

  /**
   * Probes the bank in widening waves, until a record is under the floor or has had all sections.
   */
  void probe(List<OpenRecord> records) {
    int all = costs.sections();
    int until = SearchCosts.WAVE;
    for (int w = 0; w < WAVES.size() && until < all; w++, until *= SearchCosts.WAVE) {
      int end = until;
      List<OpenRecord> left =
          records.stream().filter(open).filter(record -> record.probed < end).toList();
      // What a wave has probed, the next needn't. So one that fails has cost only its calls.
      double[] prices = {
        Math.min(end, all) * SearchCosts.call(left.size()), wave(all - end, left.size())
      };
      take(
          WAVES.get(w),
          left,
          wave(end, left.size()),
          prices,
          chosen -> search.widen(chosen, region, end, costs.homeCells(0)));
    }
    List<OpenRecord> left =
        records.stream().filter(open).filter(record -> record.probed < all).toList();
    search.widen(meetIfCheaper(left, wave(all, left.size())), region, all, costs.homeCells(0));
  }

  /**
   * Searches as hard as pays before these records leave. They must have been probed for. Each
   * search gains less than the one before, so an exact one is only for a record that would settle
   * if its bound shrank once more as it did in the deep probe.
   */
  void deepen(List<OpenRecord> records) {
    List<OpenRecord> shallow =
        lacking(records.stream().filter(record -> !record.ready).toList(), SearchCosts.DEEPEST);
    double probe = deep(SearchCosts.DEEPEST, shallow.size());
    // The probe spares about two in three their exact search.
    if (3 * probe < 2 * deep(SearchCosts.EXACT, shallow.size())) {
      deepen(Step.DEEP_PROBE, shallow, SearchCosts.DEEPEST);
    }
    List<OpenRecord> hopeful =
        lacking(records, SearchCosts.EXACT).stream()
            .filter(record -> record.hope <= (floor > 0 ? floor : Double.MAX_VALUE))
            .toList();
    // A floor that rises gives new hope to some that are ready.
    if (hopeful.size() * costs.sections() >= LEAST_SWEEP
        || !hopeful.stream().allMatch(record -> record.ready)) {
      deepen(Step.EXACT_AT_HOME, hopeful, SearchCosts.EXACT);
      hopeful.forEach(record -> record.hope = Double.POSITIVE_INFINITY);
    }
  }

  private void deepen(Step step, List<OpenRecord> records, int depth) {
    double cost = deep(depth, records.size());
    take(
        step,
        records,
        cost,
        new double[] {cost, costs.disclosure()},
        chosen -> search(chosen, depth));
  }

  private List<OpenRecord> lacking(List<OpenRecord> records, int depth) {
    return records.stream().filter(open).filter(record -> record.depth < depth).toList();
  }

  /** Searches exactly for these records, whether that pays or not. */
  void exhaust(List<OpenRecord> records) {
    search(lacking(records, SearchCosts.EXACT), SearchCosts.EXACT);
  }

  private void search(List<OpenRecord> records, int depth) {
    SearchKind.Builder kind =
        depth > SearchCosts.DEEPEST
            ? search.exhaustive()
            : search.probing(costs.homeCells(depth)).setMeasured(true);
    double[] before = bounds(records);
    search.deepen(records, kind);
    proofs.proveLone(records, kind.build(), floor);
    for (int r = 0; r < before.length; r++) {
      OpenRecord record = records.get(r);
      record.depth = depth;
      record.hope =
          before[r] < Double.POSITIVE_INFINITY && before[r] > 0
              ? record.bound * (record.bound / before[r])
              : 0;
    }
  }

  private static double[] bounds(List<OpenRecord> records) {
    return records.stream().mapToDouble(OpenRecord::bound).toArray();
  }

  /** Has these records meet all the verdicts so far. */
  void meet(List<OpenRecord> records) {
    List<OpenRecord> behind =
        records.stream().filter(open).filter(record -> record.seen < verdicts.size()).toList();
    observed(Step.MEET_CANDIDATES, behind, chosen -> verdicts.meet(chosen, floor));
  }

  private void take(
      Step step,
      List<OpenRecord> records,
      double cost,
      double[] prices,
      Consumer<List<OpenRecord>> work) {
    List<OpenRecord> chosen =
        records.stream().filter(record -> planner.takes(step, record.bound, goal, prices)).toList();
    observed(step, meetIfCheaper(chosen, cost), work);
  }

  /** Returns those that still need a search of this cost. */
  private List<OpenRecord> meetIfCheaper(List<OpenRecord> records, double cost) {
    List<OpenRecord> chosen =
        records.stream()
            .filter(record -> record.seen < verdicts.size())
            .filter(
                record ->
                    planner.takes(
                        Step.MEET_CANDIDATES,
                        record.bound,
                        goal,
                        new double[] {SearchCosts.scan(verdicts.size() - record.seen), cost}))
            .toList();
    observed(Step.MEET_CANDIDATES, chosen, met -> verdicts.meet(met, floor));
    return records.stream().filter(open).toList();
  }

  private void observed(Step step, List<OpenRecord> records, Consumer<List<OpenRecord>> work) {
    double[] before = bounds(records);
    work.accept(records);
    for (int r = 0; r < before.length; r++) {
      planner.observe(step, before[r], records.get(r).bound, goal);
    }
  }

  private double wave(int sections, int queries) {
    return Math.min(sections, costs.sections())
        * (costs.probe(costs.homeCells(0)) + SearchCosts.call(queries));
  }

  private double deep(int depth, int queries) {
    double each = depth > SearchCosts.DEEPEST ? costs.exact() : costs.probe(costs.homeCells(depth));
    return costs.sections() * (each + SearchCosts.call(queries));
  }
}
