package aloof.solve.gateway;

import aloof.model.RecordId;
import aloof.model.Squares;
import aloof.proto.Measure;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.proto.ShardTake;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Candidate;
import aloof.solve.protocol.Tallies;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Ordering;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The bound ladder at a gateway. It works best bound first: only on records that could still be
 * among the bank's {@code wanted} best, with a beam that widens until none is left. So the cut-off
 * rises before the bulk of the records is touched.
 */
final class LadderNominator implements Nominator {
  /** Past this many waiting records, disclosure must make room before more are taken. */
  private static final int MAX_SUSPECT_VALUES = 16 << 20;

  private static final int MAX_BEAM = 1 << 16;

  private static final long FIRST_EFFORT = 16;

  /** Groups that a record is first probed in. */
  private static final int FIRST_WAVE = 4;

  /** This many probes cost less than waiting for the nodes once more. */
  private static final int SMALL_WAVE = 20_000;

  /** With a candidate for this many of a bank's records, learning costs as much as deep probes. */
  private static final int MANY_CANDIDATES = 25;

  /** What a group last said of the records that it still holds. */
  private static final class Source {
    double rest = Double.POSITIVE_INFINITY;
    long beyondReach;
    final Map<Shards.Shard, ShardTake> cursors = new HashMap<>();
  }

  private final BankView view;
  private final int k;
  private final int top;
  private final Forecast forecast;
  private final Depths depths;
  private final Measurer measurer;
  private final List<Source> sources;
  private final Map<RecordId, Suspect> suspects = new LinkedHashMap<>();
  private final Tallies settled = new Tallies();

  /**
   * How wide a survey's beam may grow, as a multiple of its first, once it has something to show.
   */
  private long effort = FIRST_EFFORT;

  private long searchedExactly;

  LadderNominator(BankView view, Forecast forecast, int top) {
    this.top = top;
    this.forecast = forecast;
    this.view = view;
    k = view.k();
    depths = new Depths(view);
    measurer = new Measurer(view, depths, suspects::get);
    sources = Stream.generate(Source::new).limit(view.shards().groups()).toList();
  }

  @Override
  public Nominees nominate(int wanted, double least) {
    boolean early = learnsEarly();
    Suspect.learn(
        suspects.values().stream()
            .filter(suspect -> early ? suspect.home.probed > 0 : suspect.ripe())
            .toList(),
        view);
    // Each pass waits for the bank's slowest node, so a large bank starts wide.
    int firstBeam =
        Math.max(Math.clamp(sources.size(), 4, 64), Math.ceilDiv(2 * wanted, sources.size()));
    for (long width = 1; ; width = Math.min(4 * width, 4L * MAX_BEAM)) {
      int beam = (int) Math.min(MAX_BEAM, firstBeam * width);
      List<Suspect> best = best(sweep(), suspect -> suspect.bound >= least, wanted);
      List<Suspect> leading =
          defersSearches(least) ? best(suspects.values(), Suspect::ripe, wanted) : best;
      Suspect bar = leading.size() == wanted ? leading.getLast() : null;
      double floor = Math.max(view.cutoff().score(), bar == null ? least : bar.bound);
      Predicate<Suspect> unfinished =
          suspect ->
              !suspect.exact
                  && suspect.bound >= least
                  && (bar == null || Suspect.BEST_FIRST.compare(suspect, bar) <= 0)
                  && !view.settled(suspect.id, suspect.bound);
      boolean roomy = (long) suspects.size() * (view.schema().size() + 2 * k) < MAX_SUSPECT_VALUES;
      boolean taking = roomy && sources.stream().anyMatch(source -> source.rest >= floor);
      boolean finished = !taking && suspects.values().stream().noneMatch(unfinished);
      if (finished || (width > effort && !best.isEmpty())) {
        if (!finished && !forecast.crowded()) {
          effort = Math.min(MAX_BEAM, 4 * effort);
        }
        boolean more =
            suspects.size() > best.size()
                || sources.stream().anyMatch(source -> source.rest >= view.cutoff().score());
        return new Nominees(
            best.stream()
                .map(
                    s ->
                        new Nominee(
                            new Bounded(s.id, s.point, s.bound), Squares.radius(s.neighbors(k), k)))
                .toList(),
            more);
      }
      // A likely cut-off limits the work by itself, so the cheaper steps can be wide at once.
      long wide = least > view.cutoff().score() ? Math.max(width, FIRST_EFFORT) : width;
      if (taking) {
        // Peers settle more of a large take, and for less than a probe of many nodes.
        int firstTake = Math.max(firstBeam, 4 * Math.min(sources.size(), 64));
        take(floor, (int) Math.min(MAX_BEAM, firstTake * wide));
      }
      long budget = (long) beam * sources.size();
      Predicate<Suspect> probed = suspect -> view.search().finished(suspect.home);
      List<Suspect> open = suspects.values().stream().filter(unfinished).toList();
      probe(
          best(open, probed.negate(), 2 * Math.min(MAX_BEAM, firstBeam * wide) * sources.size()),
          unfinished,
          floor > 0 ? Integer.MAX_VALUE : 2 * wanted);
      List<Suspect> chosen = best(open, probed.and(unfinished), Math.max(wanted, budget / 4));
      boolean deferring = defersSearches(least);
      // Where far more records get this high than are wanted, most are near misses.
      if (deferring || (searchedExactly + chosen.size() > 4L * wanted && deepProbesPay())) {
        probeDeeply(chosen, unfinished);
      }
      Suspect.learn(chosen.stream().filter(unfinished).toList(), view);
      if (!deferring || !taking || width >= effort) {
        List<Suspect> due = best(chosen, unfinished, deferring ? wanted : chosen.size());
        searchedExactly += due.size();
        Suspect.searchExactly(due, view);
      }
    }
  }

  /**
   * Whether records take in the candidates after their first probe. Otherwise that waits until deep
   * probes, which then cost less, have failed to settle them.
   */
  private boolean learnsEarly() {
    return !view.shards().counted()
        || view.judged().candidates.size() <= view.shards().records() / MANY_CANDIDATES
        || !deepProbesPay();
  }

  /**
   * Whether exact searches wait until the nodes have nothing more over the bar, which deep probes
   * set meanwhile. That takes further passes, and pays only while the cut-off is far from final.
   */
  private boolean defersSearches(double least) {
    return least == 0
        && view.judged().candidates.size() <= 2L * top
        && view.shards().counted()
        && deepProbesPay()
        && depths.large();
  }

  private boolean deepProbesPay() {
    return depths.pay(sources.stream().mapToLong(source -> source.beyondReach).sum());
  }

  private static List<Suspect> best(
      Collection<Suspect> among, Predicate<Suspect> chosen, long most) {
    return Ordering.from(Suspect.BEST_FIRST)
        .leastOf(among.stream().filter(chosen).toList(), Ints.saturatedCast(most));
  }

  /** Drops the records that are settled, and returns those left that were searched exactly. */
  private List<Suspect> sweep() {
    List<Suspect> exact = new ArrayList<>();
    for (Iterator<Suspect> each = suspects.values().iterator(); each.hasNext(); ) {
      Suspect suspect = each.next();
      if (view.settled(suspect.id, suspect.bound)) {
        settled.add(suspect.rung.label, view.judged().own.containsKey(suspect.id) ? 0 : 1, 0, 0);
        each.remove();
      } else if (suspect.exact) {
        exact.add(suspect);
      }
    }
    return exact;
  }

  private void take(double floor, int beam) {
    List<List<Shards.Reply>> replies =
        view.shards()
            .ask(
                group -> sources.get(group).rest >= floor,
                (group, shard) ->
                    ShardRequest.newBuilder()
                        .setTake(
                            sources
                                .get(group)
                                .cursors
                                .getOrDefault(shard, ShardTake.getDefaultInstance())
                                .toBuilder()
                                .setFloor(floor)
                                .setBeam(beam)));
    List<Suspect> fresh = new ArrayList<>();
    for (int group = 0; group < replies.size(); group++) {
      Source source = sources.get(group);
      for (Shards.Reply reply : replies.get(group)) {
        ShardReply message = reply.message();
        for (Bounded record : Bounded.from(message.getItems())) {
          Suspect suspect = new Suspect(record, group);
          if (suspects.putIfAbsent(record.id(), suspect) == null) {
            fresh.add(suspect);
          }
        }
        source.cursors.put(
            reply.shard(),
            ShardTake.newBuilder()
                .setIncarnation(message.getIncarnation())
                .setReceived(message.getHanded())
                .build());
      }
      // An earlier answer for the group stays true, whoever gave it.
      replies.get(group).stream()
          .mapToDouble(reply -> reply.message().getRest())
          .max()
          .ifPresent(rest -> source.rest = Math.min(source.rest, rest));
      if (!replies.get(group).isEmpty()) {
        source.beyondReach =
            replies.get(group).stream().mapToLong(reply -> reply.message().getBeyondReach()).sum();
      }
    }
    if (sources.size() > FIRST_WAVE) {
      PeerBounds.bound(fresh, view);
    }
  }

  /** A deep probe settles a near miss for a fraction of an exact search. */
  private void probeDeeply(List<Suspect> chosen, Predicate<Suspect> unfinished) {
    for (int depth = 1; depth <= Depths.DEEPEST; depth++) {
      int level = depth;
      List<Suspect> open =
          chosen.stream().filter(suspect -> suspect.depth < level).filter(unfinished).toList();
      view.search()
          .probeAgain(Lists.transform(open, suspect -> suspect.home), k + 1, depths.home(depth));
      for (Suspect suspect : open) {
        suspect.depth = depth;
        suspect.rescore(k);
      }
    }
  }

  /** While there is no floor to stop any, only a wave's best quarter, or {@code kept}, go on. */
  private void probe(List<Suspect> chosen, Predicate<Suspect> unfinished, int kept) {
    for (List<Suspect> open = chosen; !open.isEmpty(); ) {
      view.search()
          .probe(
              Lists.transform(open, suspect -> suspect.home),
              k + 1,
              Math.max(FIRST_WAVE, SMALL_WAVE / open.size()),
              depths.home(0));
      open.forEach(suspect -> suspect.rescore(k));
      if (learnsEarly()) {
        Suspect.learn(open.stream().filter(unfinished).toList(), view);
      }
      open =
          open.stream()
              .filter(unfinished)
              .filter(suspect -> !view.search().finished(suspect.home))
              .sorted(Suspect.BEST_FIRST)
              .limit(Math.max(kept, open.size() / 4))
              .toList();
    }
  }

  @Override
  public List<double[]> measure(List<Candidate> candidates, Measure measure) {
    return measurer.measure(candidates, measure);
  }

  @Override
  public void tally(Tallies tallies) {
    Multiset<Suspect.Rung> open = EnumMultiset.create(Suspect.Rung.class);
    suspects.values().forEach(suspect -> open.add(suspect.rung));
    for (Suspect.Rung rung : Suspect.Rung.values()) {
      tallies.add(rung.label, 0, open.count(rung), 0);
    }
    tallies.addAll(settled.list());
  }
}
