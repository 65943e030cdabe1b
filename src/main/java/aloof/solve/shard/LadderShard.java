package aloof.solve.shard;

import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.index.search.Selection;
import aloof.model.RecordId;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.ShardClimb;
import aloof.proto.ShardPull;
import aloof.proto.ShardReply;
import aloof.proto.ShardStand;
import aloof.solve.plan.Planner;
import aloof.solve.plan.Prices;
import aloof.solve.plan.SearchCosts;
import aloof.solve.plan.Step;
import aloof.solve.proof.ShardProofs;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.Tallies;
import aloof.solve.region.RegionMap;
import aloof.task.Scheduler;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sets a shard's open records aside for their regions as they leave the top of its {@link Climber}.
 * They go into logs that only grow, and each region's owner reads its own from a cursor. So a lost
 * reply, a lost owner or a new gateway loses no record.
 */
final class LadderShard implements Climber.Plan {
  private record Handed(int ref, double bound) {
    /** With its place in a log. */
    static final int BYTES = 28;
  }

  private final int top;
  final int section;
  private final Index index;
  private final Selection listable;
  private final ShardProofs proofs;
  private final Cutoff cutoff;
  private final Planner planner;
  private final Climber climber;
  private final long incarnation;

  private final int k;

  /** Of a region's first probe for a record. */
  private final double waveCost;

  // Guarded by this, since owners read while the shard climbs.
  private final List<List<Handed>> logs;
  private ShardStand stand;
  private List<RungCount> tallies = List.of();

  private volatile long bytes;

  private long settledById;

  /** What a probe must bring a bound under to be worth its cost, if that is under the floor. */
  private double level;

  private double floor;

  LadderShard(
      Question question,
      ShardClimb order,
      Index index,
      Selection listable,
      ShardProofs proofs,
      Cutoff cutoff,
      Planner planner,
      Scheduler scheduler) {
    this.index = index;
    this.listable = listable;
    this.proofs = proofs;
    this.cutoff = cutoff;
    this.planner = planner;
    top = Math.max(question.getTop(), question.getPerBank());
    section = order.getSection();
    k = question.getNeighbors();
    climber = new Climber(listable, proofs.covers(), k, this, scheduler);
    incarnation = scheduler.randomLong();
    logs = Stream.<List<Handed>>generate(ArrayList::new).limit(order.getSections()).toList();
    SearchCosts bank = new SearchCosts(index.records() * logs.size(), logs.size(), k, new Prices());
    waveCost =
        (1 + Math.min(SearchCosts.WAVE, logs.size())) * SearchCosts.usualProbe(bank.homeCells(0));
    stand = note();
  }

  boolean serves(ShardClimb order) {
    return order.getSection() == section && order.getSections() == logs.size();
  }

  @Override
  public boolean takes(int probe, double bound, double floor) {
    double goal = goal(floor);
    // A record that joins a group in its region needs no search there.
    double aside =
        SearchCosts.scan(0) + (1 - planner.settles(Step.JOIN_GROUP, bound, goal)) * waveCost;
    double own = SearchCosts.usualProbe(Climber.probeCells(probe, k));
    return planner.takes(
        step(probe),
        bound,
        goal,
        probe == 0
            ? new double[] {own, SearchCosts.usualProbe(Climber.probeCells(1, k)), aside}
            : new double[] {own, aside});
  }

  @Override
  public void observe(int probe, double before, double after, double floor) {
    planner.observe(step(probe), before, after, goal(floor));
  }

  private double goal(double floor) {
    return Math.min(floor, Math.max(level, cutoff.score()));
  }

  private static Step step(int probe) {
    return probe == 0 ? Step.NEAR_CELLS : Step.OWN_NODE;
  }

  /** Sets about {@code beam} records aside, and says whether more are at or over the floor. */
  boolean climb(ShardClimb order, int beam, List<double[]> poles) {
    level = order.getLevel();
    List<Handed> taken = take(order, beam);
    // The first climb of a run leaves some covered records for the next, which would cost the bank
    // a pass.
    if (2 * taken.size() < beam && climber.rest() >= floor) {
      taken.addAll(take(order, Math.ceilDiv(beam, 2)));
    }
    hand(taken, poles);
    return stand().getRest() >= Math.max(order.getFloor(), cutoff.score());
  }

  /**
   * Chooses the regions' poles from its groups or its next records: each shard is a sample of its
   * bank.
   */
  List<double[]> train(ShardClimb order) {
    if (proofs.groups() >= RegionMap.SAMPLE) {
      return RegionMap.train(proofs.covers().sample(RegionMap.SAMPLE * logs.size()), logs.size());
    }
    List<Handed> sample = take(order, RegionMap.SAMPLE * logs.size());
    List<double[]> poles =
        sample.isEmpty()
            ? List.of()
            : RegionMap.train(
                index.points(sample.stream().mapToInt(Handed::ref).toArray()), logs.size());
    hand(sample, poles);
    return poles;
  }

  private List<Handed> take(ShardClimb order, int beam) {
    floor = Math.max(order.getFloor(), cutoff.score());
    List<Handed> taken = new ArrayList<>();
    for (long item : climber.climb(cutoff.score(), floor, beam)) {
      double bound = Ranked.bound(item);
      int[] refs = listable.refs(Ranked.number(item));
      List<Integer> open = firstOfEquals(refs, top, index, listable);
      open.forEach(
          ref -> taken.add(new Handed(ref, Math.min(bound, proofs.covers().asCenter(ref)))));
      settledById += refs.length - open.size();
    }
    return taken;
  }

  /**
   * Equal records have equal scores, so all but the {@code top} smallest ids have that many ahead
   * of them. But one that is no neighbor has one more of them near it.
   */
  static List<Integer> firstOfEquals(int[] refs, int top, Index index, Selection listable) {
    if (refs.length <= top) {
      return Ints.asList(refs);
    }
    return Arrays.stream(refs)
        .mapToObj(ref -> Map.entry(index.id(ref), ref))
        .collect(
            Collectors.partitioningBy(
                record -> listable.isNeighbor(record.getValue()),
                Comparators.least(top, Map.Entry.<RecordId, Integer>comparingByKey())))
        .values()
        .stream()
        .flatMap(List::stream)
        .map(Map.Entry::getValue)
        .toList();
  }

  private void hand(List<Handed> items, List<double[]> poles) {
    // A disk serves many reads at once far faster than one after the other.
    items.sort(Comparator.comparingInt(Handed::ref));
    items.forEach(item -> index.expect(item.ref));
    index.expectIds(items.size());
    RegionMap map = new RegionMap(poles);

    int[] regions =
        items.stream()
            .mapToInt(item -> poles.isEmpty() ? section : map.regionOf(index.point(item.ref)))
            .toArray();
    synchronized (this) {
      for (int i = 0; i < regions.length; i++) {
        logs.get(regions[i]).add(items.get(i));
      }
      stand = note();
    }
  }

  private ShardStand note() {
    Tallies all = new Tallies();
    climber
        .tallies()
        .forEach(rung -> all.add(rung.name(), rung.settled(), rung.open(), rung.nanos()));
    tallies = all.add("equal records", settledById, 0, 0).list();
    bytes = climber.bytes() + Handed.BYTES * logs.stream().mapToLong(List::size).sum();
    return ShardStand.newBuilder()
        .setIncarnation(incarnation)
        .addAllHanded(Lists.transform(logs, List::size))
        .setRest(climber.rest())
        .setComing(climber.near(floor))
        .build();
  }

  /** With the distances that each record has cited. */
  ShardReply.Builder read(ShardPull pull) {
    List<Handed> part;
    synchronized (this) {
      part = List.copyOf(logs.get(pull.getRegion()).subList(pull.getFrom(), pull.getTo()));
    }
    return ShardReply.newBuilder()
        .setItems(
            Bounded.toMessage(
                part.stream()
                    .map(item -> new Bounded(index.id(item.ref), index.point(item.ref), item.bound))
                    .toList()))
        .setDistances(
            Codec.distances(Lists.transform(part, item -> proofs.cited(item.ref)), false));
  }

  long workBytes(int beam) {
    return climber.workBytes(beam);
  }

  long bytes() {
    return bytes;
  }

  synchronized ShardStand stand() {
    return stand.toBuilder().setUnchecked(!proofs.isChecked()).setGroups(proofs.groups()).build();
  }

  synchronized List<RungCount> tallies() {
    return tallies;
  }
}
