package aloof.solve.region;

import aloof.model.RecordId;
import aloof.model.Squares;
import aloof.proto.Refine;
import aloof.proto.RegionReport;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.plan.Planner;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.Nodes;
import aloof.solve.protocol.Offer;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Ordering;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One region's open records in one run. Its steps take turns. */
public final class Region {
  /** A tight group's bound says little of its score once it is this many times the floor. */
  private static final double UNORDERED_RATIO = 2;

  private final int number;
  private final int features;
  private final int k;
  private final Planner planner;
  private final Scheduler scheduler;
  private final SerialQueue turns;
  private final Cutoff cutoff = new Cutoff();
  private final Inbox inbox;
  private final TightGroups groups;

  /** All that aren't settled. Those that have left stay, in case another gateway takes over. */
  private final List<OpenRecord> records = new ArrayList<>();

  private final Multiset<Rung> settled = EnumMultiset.create(Rung.class);
  private @Nullable CandidateLog log;
  private @Nullable JudgedCandidates verdicts;

  /** The bank's own candidates. The gateway that has them in its log answers for them. */
  private final Set<RecordId> left = new HashSet<>();

  private boolean groupsFirst;
  private double unorderedRatio;

  private int seed;
  private int candidates;
  private long probed;
  private long tight;
  private long swept;

  public Region(int number, int features, int k, Planner planner, Scheduler scheduler) {
    this.number = number;
    this.features = features;
    this.k = k;
    this.planner = planner;
    this.scheduler = scheduler;
    turns = new SerialQueue(scheduler);
    inbox = new Inbox(number, Codec.batchLimit(features, 0));
    groups = new TightGroups(k, scheduler);
  }

  /** Safe to repeat. If a peer fails, all that was done before stands. */
  public ShardReply refine(ShardRequest request, Nodes nodes, CandidateLog candidates) {
    return turns.take(
        () -> {
          cutoff.raise(request.getCutoff());
          return refine(
              request.getRelay().getRefine(),
              new Peers(request, nodes, cutoff, scheduler),
              follow(candidates));
        });
  }

  private ShardReply refine(Refine order, Peers peers, JudgedCandidates verdicts) {
    inbox.pull(peers, record -> records.add(new OpenRecord(record)));
    double floor = Math.max(order.getFloor(), cutoff.score());
    int all = peers.groups();
    groupsFirst = order.getGroupsFirst();
    // While groups fill the batches, the floor itself is a third of the first groups' bounds.
    unorderedRatio = order.getGroupsFill() ? 1 : UNORDERED_RATIO;
    seed = order.getSeed();
    Predicate<OpenRecord> open = record -> record.bound >= floor && isFree(record);
    Predicate<OpenRecord> done =
        record -> isSettled(record) || verdicts.own().containsKey(record.id);
    BankLadder ladder =
        new BankLadder(
            number,
            new BankSearch(peers, features, k),
            Peers.costs(peers.roster(), k),
            verdicts,
            planner,
            floor,
            open);

    verdicts.meet(groups.withMembers(), cutoff.score());
    groups.update(done, floor);
    if (order.getGather()) {
      ladder.group(records.stream().filter(open).filter(record -> !record.placed).toList(), groups);
      groups.update(done, floor);
    }

    // An unordered nominee's place doesn't depend on its bound, so its probe can wait.
    Predicate<OpenRecord> unordered = record -> Offer.isUnordered(ranked(record, floor).priority);
    probe(
        ladder,
        best(
            open.and(record -> record.probed < all).and(unordered.negate()),
            floor,
            order.getBreadth()),
        all);
    List<OpenRecord> ready =
        best(open.and(unordered.or(record -> record.probed == all)), floor, order.getDepth());
    probe(ladder, ready, all);
    // A probe finds nearly all of a tight group, and no search gets past the gap around it.
    ladder.deepen(ready.stream().filter(unordered.negate()).toList());
    ladder.meet(ready);
    groups.update(done, floor);

    sweep();
    return report(ready.stream().filter(open).toList(), order.getWanted(), floor, peers);
  }

  /** A new gateway has a log of its own, in which the same candidates may have other places. */
  private JudgedCandidates follow(CandidateLog latest) {
    if (verdicts == null || !latest.equals(log)) {
      log = latest;
      verdicts = new JudgedCandidates(latest, k, scheduler);
      left.clear();
      candidates = 0;
      for (OpenRecord record : Iterables.concat(records, groups.nominees())) {
        record.foreign = Squares.NONE;
        record.seen = 0;
      }
    }
    for (int end = latest.end().candidates(); candidates < end; candidates++) {
      if (latest.get(candidates).own()) {
        left.add(new RecordId(latest.get(candidates).name()));
      }
    }
    verdicts.catchUp();
    return verdicts;
  }

  private boolean isSettled(OpenRecord record) {
    return cutoff.settles(record.id, record.bound);
  }

  /** Whether it is still for this region to settle or to offer, and waits for no other record. */
  private boolean isFree(OpenRecord record) {
    return !record.held && !isSettled(record) && !left.contains(record.id);
  }

  private void probe(BankLadder ladder, List<OpenRecord> chosen, int all) {
    List<OpenRecord> fresh = chosen.stream().filter(record -> record.probed < all).toList();
    ladder.probe(fresh);
    probed += fresh.stream().filter(record -> record.probed == all).count();
    tight += fresh.stream().filter(record -> record.probed == all && record.tight(k)).count();
  }

  private List<OpenRecord> best(Predicate<OpenRecord> among, double floor, int most) {
    return Ordering.from(OpenRecord.BEST_FIRST)
        .leastOf(
            records.stream().filter(among).map(record -> ranked(record, floor)).toList(), most);
  }

  private OpenRecord ranked(OpenRecord record, double floor) {
    boolean unordered = groupsFirst && record.bound > unorderedRatio * floor && record.tight(k);
    record.priority =
        unordered
            ? Offer.unordered(
                record.point, seed, record.twinned || Squares.radius(record.home, 2) == 0)
            : record.bound;
    return record;
  }

  private void sweep() {
    records.removeIf(
        record -> {
          boolean gone = isSettled(record);
          settled.add(record.rung, gone && !left.contains(record.id) ? 1 : 0);
          swept += gone ? 1 : 0;
          return gone;
        });
  }

  private ShardReply report(List<OpenRecord> ready, int wanted, double floor, Peers peers) {
    Set<OpenRecord> offered = new HashSet<>(ready);
    Multiset<Rung> open = EnumMultiset.create(Rung.class);
    List<Double> bounds = new ArrayList<>();
    double frontier = -1;
    for (OpenRecord record : records) {
      open.add(record.rung, left.contains(record.id) ? 0 : 1);
      if (isFree(record)) {
        double priority = ranked(record, floor).priority;
        frontier = offered.contains(record) ? frontier : Math.max(frontier, priority);
        if (record.probed == peers.groups() && !(groupsFirst && record.tight(k))) {
          // As many as its offer would take, or the gateway would wait for offers that never come.
          bounds.addAll(Collections.nCopies(1 + record.keptPlaces(groupsFirst), record.bound));
        }
      }
    }
    Tallies tallies = new Tallies();
    for (Rung rung : Rung.values()) {
      tallies.add(rung.label, settled.count(rung), open.count(rung), 0);
    }
    return ShardReply.newBuilder()
        .setCutoff(cutoff.toMessage())
        .addAllRungs(tallies.list())
        .setReport(
            RegionReport.newBuilder()
                .setOffers(
                    Offer.toMessage(
                        Lists.transform(
                            Ordering.from(OpenRecord.BEST_FIRST).leastOf(ready, wanted),
                            record -> record.offer(k, groupsFirst))))
                .setFrontier(frontier)
                .addAllBounds(
                    Ordering.<Double>natural().greatestOf(bounds, Offer.boundsFor(wanted)))
                .setOpen(open.size())
                .setFullest(records.size())
                .setReceived(inbox.received(peers.roster(), records.size() + swept))
                .setProbed(probed)
                .setTight(tight)
                .setJoined(groups.joined()))
        .build();
  }
}
