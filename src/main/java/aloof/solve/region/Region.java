package aloof.solve.region;

import aloof.model.Neighborhood;
import aloof.model.RecordId;
import aloof.model.Squares;
import aloof.proto.Refine;
import aloof.proto.RegionReport;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.plan.Planner;
import aloof.solve.plan.Prices;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.IdTable;
import aloof.solve.protocol.Nodes;
import aloof.solve.protocol.Offer;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One region's open records in one run. Its steps take turns. */
public final class Region {
  /** A record's id and its entry in the inbox, which stay once it is settled. */
  private static final int ID_BYTES = IdTable.BYTES + Integer.BYTES;

  /** An {@link OpenRecord} without its point and its neighbors. */
  private static final int RECORD_BYTES = 200;

  /** A tight group without its records. */
  private static final int GROUP_BYTES = 180;

  /** Sorting this many records for {@link MutualBounds} costs about one probe. */
  private static final int SORTED_A_PROBE = 256;

  private final int number;
  private final int features;
  private final int k;
  private final Neighborhood neighborhood;
  private final Planner planner;
  private final Runnable claim;
  private final Scheduler scheduler;
  private final SerialQueue turns;
  private final Cutoff cutoff = new Cutoff();
  private final Prices prices = new Prices();
  private final Inbox inbox;
  private final TightGroups groups;
  private final Queues queues;

  private @Nullable CandidateLog log;
  private @Nullable JudgedCandidates verdicts;

  private int candidates;
  private long probed;
  private long tight;
  private long covered;

  /** The records that it held whole after the last pass. */
  private long kept;

  private volatile long bytes;

  /** {@code claim} has the node count its {@link #bytes}, and refuses if they don't fit. */
  public Region(
      int number,
      int features,
      int k,
      Neighborhood neighborhood,
      Planner planner,
      Runnable claim,
      Scheduler scheduler) {
    this.claim = claim;
    this.number = number;
    this.features = features;
    this.k = k;
    this.neighborhood = neighborhood;
    this.planner = planner;
    this.scheduler = scheduler;
    turns = new SerialQueue(scheduler);

    inbox = new Inbox(number, Codec.batchLimit(features, k));
    groups = new TightGroups(k, neighborhood, scheduler);
    queues = new Queues(cutoff, inbox::forget);
  }

  /** About the heap that its records take, or may by the end of this pass. Any thread may ask. */
  public long bytes() {
    return bytes;
  }

  /** Safe to repeat. If a peer fails, all that was done before stands. */
  public ShardReply refine(ShardRequest request, Nodes nodes, CandidateLog candidates) {
    return turns.take(
        () -> {
          cutoff.raise(request.getCutoff());
          return new Pass(
                  request.getRelay().getRefine(),
                  new Peers(request, nodes, cutoff, scheduler),
                  follow(candidates))
              .run();
        });
  }

  /** A new gateway has a log of its own, in which the same candidates may have other places. */
  private JudgedCandidates follow(CandidateLog latest) {
    if (verdicts == null || !latest.equals(log)) {
      log = latest;
      verdicts = new JudgedCandidates(latest, k, neighborhood, true, scheduler);

      candidates = 0;
      for (OpenRecord record : inbox.records().toList()) {
        record.foreign = Squares.NONE;
        record.seen = 0;
        record.seenGroups = 0;
        record.left = false;
      }
      queues.recall();
    }
    for (int end = latest.end().candidates(); candidates < end; candidates++) {
      CandidateLog.Candidate candidate = latest.get(candidates);
      if (candidate.own()) {
        inbox.find(new RecordId(candidate.name())).ifPresent(queues::leave);
      }
    }
    verdicts.catchUp();
    return verdicts;
  }

  private final class Pass {
    private final Refine order;
    private final Peers peers;
    private final JudgedCandidates verdicts;
    private final double floor;
    private final int all;
    private final BankLadder ladder;
    private final HomeProofs proofs;
    private final List<OpenRecord> leaning = new ArrayList<>();

    Pass(Refine order, Peers peers, JudgedCandidates verdicts) {
      this.order = order;
      this.peers = peers;
      this.verdicts = verdicts;
      floor = Math.max(order.getFloor(), cutoff.score());
      all = peers.count();
      proofs = new HomeProofs(peers, features, scheduler);
      ladder =
          new BankLadder(
              number,
              new BankSearch(peers, features, k, prices),
              new GroupSearch(peers, features, k),
              proofs,
              peers.roster(),
              k,
              verdicts,
              planner,
              floor,
              Math.clamp(order.getLevel(), cutoff.score(), floor),
              order.getGroupsFirst(),
              this::isOpen);
    }

    /** Whether it is for this pass to settle or to offer. */
    private boolean isOpen(OpenRecord record) {
      return record.bound >= floor && !record.held && !record.left && !queues.isSettled(record);
    }

    private boolean isGroupDue(OpenRecord record) {
      return order.getGroupsFirst() && isOpen(record) && record.tight(k);
    }

    ShardReply run() {
      int[] due = queues.stowed.reaching(floor);
      expect(inbox.coming(peers.roster()) + due.length);
      inbox.pull(peers, this::receive);
      inbox.revive(due, queues.stowed, peers, this::receive);
      verdicts.meetGroups(queues.active(verdicts::isFallingBehind));
      update();
      if (order.getGather()) {
        gather();
      }
      List<OpenRecord> ready = order.getPouring() ? List.of() : ready();
      update();
      proofs.cite(leaning, verdicts, floor);
      shed();
      return report(ready.stream().filter(this::isOpen).toList());
    }

    private void receive(OpenRecord record) {
      record.left = Objects.requireNonNull(log).place(record.id) >= 0;
      queues.add(record);
    }

    /** Keeps the heap from growing with the records that have passed through. */
    private void shed() {
      // A record with its lists takes the room of several candidates.
      int most = CandidateLog.window(features + k) / 2;
      List<OpenRecord> idle = queues.takeIdle(floor / 2, most, this::takeVerdict);
      if (!idle.isEmpty()) {
        idle.forEach(record -> inbox.stow(record, queues.stowed));
        // Whoever joined a stowed nominee would wait for good.
        groups.forget(nominee -> nominee.place == Queues.Place.STOWED, 0);
      }
      groups.trim(queues::isSettled, most);
    }

    /** Claims the pass's heap first, or many runs would all grow before any is refused. */
    private void expect(long coming) {
      long open = kept + coming;
      long lists = Math.min(open, order.getBreadth());
      // A message is held as bytes and as values, at both of its ends.
      long messages = Math.min(Math.max(coming, lists), Codec.batchLimit(features, k));
      bytes =
          bytes(inbox.size() + coming, open, probed + lists)
              + (lists * k + 2 * messages * Math.max(features, k)) * Double.BYTES;
      claim.run();
    }

    private long bytes(long ids, long open, long lists) {
      // A settled group keeps its nominee.
      long whole = Math.max(open, groups.size());
      return ID_BYTES * ids
          + (long) GROUP_BYTES * groups.size()
          + RECORD_BYTES * whole
          + (whole * features + Math.min(whole, lists) * k) * Double.BYTES
          + queues.stowed.bytes()
          + verdicts.bytes();
    }

    /**
     * A group that has settled itself here is searched for all the same, so that it gets a proof.
     */
    private void gather() {
      ladder.group(queues.active(record -> !record.placed), groups);
      // The proof of a wider group would cover few of its members.
      boundMutually(floor / 2);
      covered += ladder.tryGroups(queues.active(record -> !record.sought && isOpen(record)));
      // A seat beside the nominee would be one step farther from the proof's center.
      covered +=
          ladder.findGroups(
              groups.withMembers().stream()
                  .filter(nominee -> nominee.rung == Rung.PROOF)
                  .flatMap(nominee -> nominee.members.stream())
                  .filter(member -> !member.sought)
                  .toList(),
              false);
      update();
      boundMutually(0);
    }

    /**
     * A record tries again once the region has half as many more. A few aren't worth sorting all.
     */
    private void boundMutually(double least) {
      List<OpenRecord> due =
          queues.active(
              record ->
                  isOpen(record) && record.probed == 0 && 2L * inbox.size() > 3L * record.company);
      if (neighborhood.holdsAll() && due.size() > inbox.size() / SORTED_A_PROBE) {
        due.forEach(record -> record.company = inbox.size());
        MutualBounds.lower(due, inbox.records().toList(), k, least, floor, scheduler);
      }
    }

    /** Lets go of the members that have nothing more to wait for, and sorts the queues. */
    private void update() {
      sort();
      groups.update(this::isDone, floor).forEach(queues::add);
      sort();
    }

    private void sort() {
      queues.sort(floor, this::entry).stream()
          .filter(record -> record.leansOnCandidates(floor, k))
          .forEach(leaning::add);
    }

    /** Whether a nominee can do no more for its members. One that has left takes on its verdict. */
    private boolean isDone(OpenRecord nominee) {
      return takeVerdict(nominee) || queues.isSettled(nominee);
    }

    private boolean takeVerdict(OpenRecord record) {
      OptionalDouble verdict = record.left ? verdicts.on(record.id) : OptionalDouble.empty();
      verdict.ifPresent(bound -> record.lower(bound, Rung.TRIANGLE));
      return verdict.isPresent();
    }

    private Census.Entry entry(OpenRecord record) {
      boolean group = record.tight(k);
      return new Census.Entry(
          record.rung,
          record.bound,
          record.isKnown(all) && !(group && order.getGroupsFirst()),
          group);
    }

    /**
     * Readies the best records. Where groups go first, the others wait for them, since their
     * verdicts settle many that look lone, such as a bank's only member of a group.
     */
    private List<OpenRecord> ready() {
      List<OpenRecord> best =
          order.getGroupsFirst()
              ? best(this::isGroupDue, OpenRecord.GROUPS_ORDER, order.getDepth())
              : List.of();
      probe(best);
      boolean few = areFew(best.size());
      // Once there is a cut-off, few groups are left, and the others' probes needn't wait for their
      // turns.
      if (few || cutoff.score() > 0) {
        probe(
            best(
                record -> record.probed < all && !isGroupDue(record),
                OpenRecord.BEST_FIRST,
                order.getBreadth()));
      }
      if (few) {
        Set<OpenRecord> groups = new HashSet<>(best);
        List<OpenRecord> lone =
            best(
                record -> record.probed == all && !groups.contains(record),
                OpenRecord.BEST_FIRST,
                order.getDepth());
        List<OpenRecord> ready = lone.stream().takeWhile(record -> record.ready).toList();
        // A search for a few costs nearly as much as one for many.
        best =
            Stream.concat(
                    best.stream(), (2 * ready.size() >= order.getDepth() ? ready : lone).stream())
                .toList();
      }
      // A probe finds nearly all of a tight group, and no search gets past the gap around it.
      ladder.deepen(best.stream().filter(record -> !isGroupDue(record)).toList());
      if (order.getThorough()) {
        ladder.exhaust(best.stream().filter(record -> !isGroupDue(record)).toList());
      }
      ladder.meet(best);
      if (Peers.groups(peers.roster()) > 0) {
        // No record leaves that a proof can settle.
        covered +=
            ladder.findGroups(
                best.stream()
                    .filter(record -> !record.sought && isOpen(record) && record.isAccompanied(k))
                    .toList(),
                order.getGather());
      }
      best.forEach(record -> record.ready |= isOpen(record));
      if (order.getThorough()) {
        spareTheHighest();
      }
      return best;
    }

    private boolean areFew(long groups) {
      return Offer.areFew(groups * all, order.getWanted());
    }

    /** Only the highest open record can end a run at a limit, so the others needn't cost this. */
    private void spareTheHighest() {
      for (OpenRecord record :
          Ordering.from(OpenRecord.BEST_FIRST)
              .sortedCopy(queues.active(one -> one.ready && isOpen(one)))) {
        verdicts.meetAll(record);
        if (isOpen(record)) {
          return;
        }
      }
    }

    /** The best of some open records, once they have met the judged groups. */
    private List<OpenRecord> best(
        Predicate<OpenRecord> among, Comparator<OpenRecord> by, int most) {
      List<OpenRecord> sorted =
          Ordering.from(by).sortedCopy(queues.active(among.and(this::isOpen)));
      List<OpenRecord> best = new ArrayList<>();
      for (List<OpenRecord> part : Lists.partition(sorted, Math.max(1, most))) {
        if (best.size() < most) {
          verdicts.meetGroups(part);
          part.stream()
              .filter(among.and(this::isOpen))
              .limit((long) most - best.size())
              .forEach(best::add);
        }
      }
      return best;
    }

    private void probe(List<OpenRecord> chosen) {
      List<OpenRecord> fresh = chosen.stream().filter(record -> record.probed < all).toList();
      ladder.probe(fresh);
      probed += fresh.stream().filter(record -> record.probed == all).count();
      tight += fresh.stream().filter(record -> record.probed == all && record.tight(k)).count();
    }

    private ShardReply report(List<OpenRecord> ready) {
      List<OpenRecord> active = queues.active(_ -> true);
      boolean groupsDue = !areFew(active.stream().filter(this::isGroupDue).count());
      Set<OpenRecord> offered = new HashSet<>(ready);
      Census census = new Census();
      // Far lower bounds hardly bear on the predicted cut-off.
      census.addAll(queues.dormantCensus, floor / 2);
      census.addAll(queues.stowed.census, floor / 2);
      double frontier = -1;
      double highest = queues.dormantHighest();
      for (OpenRecord record : active) {
        census.add(entry(record), 1);
        highest = Math.max(highest, record.bound);
        if (!offered.contains(record) && (!groupsDue || isGroupDue(record))) {
          frontier = Math.max(frontier, record.bound);
        }
      }
      long held = 0;
      for (OpenRecord nominee : groups.withMembers()) {
        // Members count as their nominee does, since nothing is done for them before it is judged
        // or settled.
        boolean counts =
            !order.getGroupsFirst() && nominee.isKnown(all) && nominee.bound >= floor / 2;
        census.add(
            new Census.Entry(Rung.GROUP, nominee.bound, counts, true), nominee.members.size());
        highest = Math.max(highest, nominee.bound);
        held += nominee.members.size();
      }
      kept = queues.open() + held + queues.left();
      bytes = bytes(inbox.size(), kept, probed);
      Tallies tallies = new Tallies();
      for (Rung rung : Rung.values()) {
        tallies.add(rung.label, queues.settled.count(rung), census.rungs.count(rung), 0);
      }
      return ShardReply.newBuilder()
          .setCutoff(cutoff.toMessage())
          .addAllRungs(
              tallies
                  .add(Tallies.DISCLOSED, (long) queues.left() + queues.stowed.left(), 0, 0)
                  .list())
          .setReport(
              RegionReport.newBuilder()
                  .setOffers(
                      Offer.toMessage(
                          ready.stream()
                              .map(record -> record.offer(k))
                              .collect(
                                  Comparators.least(
                                      order.getWanted(), Offer.order(order.getGroupsFirst())))))
                  .setFrontier(frontier)
                  .setHighest(highest)
                  .setLone(census.lone.toMessage())
                  .setGrouped(census.grouped.toMessage())
                  .setFullest(queues.open() + held)
                  .setReceived(
                      inbox.received(
                          peers.roster(), kept + queues.settled.size() + queues.stowed.size()))
                  .setProbed(probed)
                  .setTight(tight)
                  .setJoined(groups.joined())
                  .setCovered(covered))
          .build();
    }
  }
}
