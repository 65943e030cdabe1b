package aloof.solve.coordinator;

import aloof.proto.SurveyReply;
import aloof.solve.plan.Planner;
import aloof.solve.plan.SearchCosts;
import aloof.solve.plan.Step;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The ladder's last rungs: ever wider searches for the candidates that are still open. */
final class CandidateLadder {
  private static final List<Step> DEPTHS =
      List.of(Step.DEEP_PROBE_OF_ALL, Step.DEEPER_PROBE_OF_ALL);

  /** What waiting for all banks once more costs each of them, in microseconds. */
  private static final double EXCHANGE = 20_000;

  /** One bank in this many is asked first. */
  private static final int BANKS_PER_FIRST = 4;

  private static final int EXACT = SearchCosts.DEEPEST + 1;

  private final Scorer scorer;
  private final Standings standings;
  private final Planner planner;
  private final Phases phases;

  /** The bound under which a candidate of the present batch is left as it is. */
  private double least;

  CandidateLadder(Scorer scorer, Standings standings, Planner planner, Phases phases) {
    this.scorer = scorer;
    this.standings = standings;
    this.planner = planner;
    this.phases = phases;
  }

  /**
   * Leaves each candidate with its score, or with a bound that doesn't pass the cut-off. One with a
   * likely radius needs no probe to find one, unless that guess fails.
   */
  void climb(List<Pending> batch, List<SurveyReply> surveys, double least) {
    this.least = least;
    for (List<Pending> left = open(batch); !left.isEmpty(); left = open(left)) {
      List<Pending> all = left;
      phases.timed(
          "probes",
          () -> probe(all.stream().filter(pending -> !pending.guessed()).toList(), surveys));
      phases.timed("exact scores", () -> scorer.scoreExactly(open(all)));
    }
  }

  private void probe(List<Pending> batch, List<SurveyReply> surveys) {
    probeGroups(batch.stream().filter(pending -> pending.group).toList(), surveys.size());
    if (standings.full() && surveys.size() > BANKS_PER_FIRST) {
      probeFewBanks(open(batch), surveys);
    }
    List<Pending> first = open(batch);
    // This probe also finds the radius for an exact search. For a handful that isn't worth the
    // wait.
    if (first.size() * each(surveys, EXACT) > EXCHANGE * surveys.size()) {
      scorer.probe(first, 0, CandidateLadder::unprobed, pending -> pending.square);
    }
    for (int d = 0; d < DEPTHS.size() && standings.full(); d++) {
      int depth = d + 1;
      List<Pending> left = open(batch);
      double[] costs =
          IntStream.rangeClosed(depth, EXACT)
              .mapToDouble(
                  later -> each(surveys, later) + (later == EXACT ? 0 : delay(surveys, left)))
              .toArray();
      take(
          DEPTHS.get(d),
          left,
          costs,
          chosen -> scorer.probe(chosen, depth, (_, _) -> true, pending -> pending.square));
    }
  }

  /**
   * The rest of a tight group lies far inside the radius from home, which would only fill the
   * answers. Its own bank is asked too, since only a measured probe can show that records are
   * equal.
   */
  private void probeGroups(List<Pending> groups, int banks) {
    double[] inner = groups.stream().mapToDouble(pending -> pending.square / 4).toArray();
    scorer.probe(groups, 0, (_, _) -> true, pending -> pending.square / 4);
    for (int c = 0; c < inner.length; c++) {
      groups.get(c).probed.set(0, banks, groups.get(c).square <= inner[c]);
    }
  }

  /** Where most candidates are near misses, the few banks that follow their own settle them. */
  private void probeFewBanks(List<Pending> batch, List<SurveyReply> surveys) {
    int banks = surveys.size();
    Scorer.Whom few =
        (pending, bank) ->
            unprobed(pending, bank)
                && Math.floorMod(bank - pending.candidate.source(), banks)
                    <= banks / BANKS_PER_FIRST;
    // What these banks have done the next step needn't, so a failure costs only the wait.
    take(
        Step.FEW_BANKS,
        batch,
        new double[] {delay(surveys, batch), each(surveys, 0)},
        chosen -> {
          scorer.probe(chosen, 0, few, pending -> pending.square);
          chosen.forEach(
              pending ->
                  IntStream.range(0, banks)
                      .filter(bank -> few.asks(pending, bank))
                      .forEach(pending.probed::set));
        });
  }

  private static boolean unprobed(Pending pending, int bank) {
    return !pending.probed.get(bank);
  }

  /** What a search of this depth costs for one candidate, in all banks. */
  private static double each(List<SurveyReply> surveys, int depth) {
    return surveys.stream().mapToDouble(survey -> survey.getCosts(depth)).sum();
  }

  /** Each candidate's share of one more exchange. */
  private static double delay(List<SurveyReply> surveys, List<Pending> batch) {
    return EXCHANGE * surveys.size() / Math.max(1, batch.size());
  }

  private void take(Step step, List<Pending> batch, double[] costs, Consumer<List<Pending>> work) {
    double floor = Math.max(least, standings.score());
    List<Pending> chosen =
        batch.stream().filter(pending -> planner.takes(step, pending.bound, floor, costs)).toList();
    double[] before = chosen.stream().mapToDouble(pending -> pending.bound).toArray();
    work.accept(chosen);
    for (int c = 0; c < before.length; c++) {
      planner.observe(step, before[c], chosen.get(c).bound, floor);
    }
  }

  private List<Pending> open(List<Pending> batch) {
    return batch.stream()
        .filter(
            pending ->
                !pending.exact
                    && (pending.twinned
                        || (pending.bound >= least && standings.isOpen(pending.bound))))
        .toList();
  }
}
