package aloof.solve.shard;

import aloof.index.search.Climber;
import aloof.index.search.Covers;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.index.search.Search;
import aloof.index.search.Selection;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Adoption;
import aloof.proto.Invariant;
import aloof.proto.Lifted;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.SearchKind;
import aloof.proto.Section;
import aloof.proto.ShardLift;
import aloof.proto.ShardReply;
import aloof.proto.ShardSearch;
import aloof.solve.proof.Reuse;
import aloof.solve.proof.ShardProofs;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.Rung;
import aloof.solve.protocol.Tallies;
import aloof.task.Scheduler;
import com.google.common.collect.Comparators;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The ladder's first rungs: a shard bounds its records by its own index, and then by probes of 4
 * and of 16 sections. These rungs hold most of the open records, so the gateway never sees those.
 *
 * <p>What stays open is handed over in a log that only grows, and that the gateway reads from a
 * cursor. So a lost reply or a new gateway loses no record. For one thread at a time.
 */
public final class HomeBounds {
  /** How many sections each rung has probed in all, from the shard's own on. */
  private static final int[] REACHES = {1, Spread.WAYS, Spread.WAYS * Spread.WAYS};

  public static final int NEAR_SECTIONS = REACHES[REACHES.length - 1];

  /** Records to take from the index at once, which bounds the memory of the rungs below. */
  private static final int TURN_BEAM = 32_768;

  /**
   * A lift of this width hands over all that it is asked for, since one that falls short is
   * followed by a far wider one. It goes in turns of this size while most get through, so that it
   * takes few records up the rungs that it won't need.
   */
  private static final int WIDE_BEAM = 4096;

  /** Probes some of the near sections. */
  interface Prober {
    ShardReply probe(ShardSearch search, List<Section> span, int from);
  }

  private static final class Rising {
    /** Without its list. */
    static final int BYTES = 64;

    final int ref;
    double bound;
    Rung by = Rung.NODE;

    /** Its nearest k + 1 squares in the sections so far. One may be its own. */
    double[] nearest = Squares.NONE;

    /** How many of the rungs it has had. */
    int step;

    Rising(int ref, double bound) {
      this.ref = ref;
      this.bound = bound;
    }

    void lower(double value, Rung rung) {
      if (value < bound) {
        bound = value;
        by = rung;
      }
    }
  }

  private record Handed(int ref, double bound, double square, double[] nearest) {
    /** With its place in the log. */
    static final int BYTES = 36;
  }

  private final int k;
  private final int top;

  /** Whether its records may leave on their probes alone, and so need their lists. */
  private final boolean passing;

  private final int batchLimit;
  private final Index index;
  private final Selection listable;
  private final ShardProofs proofs;
  private final Covers covers;
  private final Cutoff cutoff;
  private final WorkingMemory.Gate gate;
  private final LentProbes lent;
  private final Climber climber;
  private final long incarnation;
  private final List<Rising> waiting = new ArrayList<>();
  private final List<Handed> handed = new ArrayList<>();
  private final Multiset<Rung> settled = EnumMultiset.create(Rung.class);
  private long settledById;

  /** The sections that the waiting records' lists are from. */
  private List<List<Integer>> layout = List.of();

  private volatile long bytes;
  private volatile List<RungCount> tallies = List.of();

  HomeBounds(
      Question question,
      Index index,
      Selection listable,
      ShardProofs proofs,
      Cutoff cutoff,
      WorkingMemory.Gate gate,
      Scheduler scheduler) {
    this.index = index;
    this.listable = listable;
    this.proofs = proofs;
    covers = proofs.covers();
    this.cutoff = cutoff;
    this.gate = gate;
    k = question.getNeighbors();
    passing = !Reuse.servesAgain(question);
    top = Math.max(question.getTop(), question.getPerBank());
    batchLimit = Codec.batchLimit(question.getSchema().getNamesCount(), k);
    lent = new LentProbes(index, listable, covers, k, batchLimit, scheduler);
    climber = new Climber(listable, covers, k, lent, scheduler);
    incarnation = scheduler.randomLong();
  }

  /** The heap that it holds. Any thread may ask. */
  long bytes() {
    return bytes;
  }

  /** As of its last report. Any thread may ask. */
  List<RungCount> tallies() {
    return tallies;
  }

  /**
   * Takes the highest bounds over the floor up the rungs, until it has handed over about {@code
   * beam}. It widens by itself while few get through, since each lift waits for the bank's slowest
   * node.
   */
  void lift(ShardLift order, Prober prober) {
    follow(order.getNearList());
    lent.follow(order.getNearList(), prober);
    double floor = Math.max(order.getFloor(), cutoff.score());
    boolean wide = order.getBeam() >= WIDE_BEAM;
    long enough = handed.size() + Math.ceilDiv(order.getBeam(), wide ? 1L : 2L);
    for (int beam = Math.min(order.getBeam(), wide ? WIDE_BEAM : TURN_BEAM);
        handed.size() < enough; ) {
      int before = handed.size();
      take(floor, beam, isProbedByClimb(order));
      for (int step = 0; step < REACHES.length; step++) {
        // Four times the sections let half as many through, as in the rest of the funnel.
        int most =
            step + 1 < REACHES.length || order.getNearCount() <= REACHES[1] ? 2 * beam : beam;
        List<Rising> chosen = due(step, floor, most);
        for (List<Rising> part : Lists.partition(chosen, batchLimit)) {
          probe(part, step, order, prober);
        }
      }
      List<Rising> open = due(REACHES.length, floor, Integer.MAX_VALUE);
      for (Rising one : open) {
        double[] nearest = passing ? Squares.withoutSelf(one.nearest) : Squares.NONE;
        handed.add(new Handed(one.ref, one.bound, radius(one), nearest));
      }
      waiting.removeIf(one -> one.step == REACHES.length && one.bound >= floor);
      if (rest() < floor) {
        return;
      }
      beam = wide && 2 * (handed.size() - before) > beam ? beam : Math.min(2 * beam, TURN_BEAM);
    }
  }

  /** A new gateway may cut the partitions into other sections, which would overlap the old. */
  private void follow(List<Section> near) {
    List<List<Integer>> latest = near.stream().map(HomeBounds::partitions).toList();
    if (!near.isEmpty() && !latest.equals(layout)) {
      layout = latest;
      for (Rising one : waiting) {
        one.step = 0;
        one.nearest = Squares.NONE;
      }
    }
  }

  /** In rising order, whoever holds them. */
  public static List<Integer> partitions(Section section) {
    return section.getHoldersList().stream()
        .flatMap(holder -> holder.getPartitionsList().stream())
        .sorted()
        .toList();
  }

  /** Whether a climb's last probe is as good as the first rung's, which covers the own section. */
  private boolean isProbedByClimb(ShardLift order) {
    return order.getNearCount() > 0
        && order.getNear(0).getHoldersCount() == 1
        && order.getCells() <= Climber.probeCells(1, k);
  }

  private void take(double floor, int beam, boolean probed) {
    int taken = 0;
    // A climb leaves some covered records for the next, which would cost the bank a call.
    for (int climbs = 0; climbs < 2 && 2 * taken < beam; climbs++) {
      long[] items =
          gate.hold(
              climber.workBytes(beam),
              () -> lent.timed(() -> climber.climb(cutoff.score(), floor, beam)));
      for (long item : items) {
        int[] refs = listable.refs(Ranked.number(item));
        List<Integer> open = firstOfEquals(refs, top, index, listable);
        for (int ref : open) {
          Rising one = new Rising(ref, Ranked.bound(item));
          double[] nearest = climber.takeNearest(ref);
          if (probed && nearest != null) {
            learn(one, nearest);
            one.step++;
          }
          waiting.add(one);
        }
        settledById += refs.length - open.size();
      }
      taken += climber.rest() < floor ? beam : items.length;
    }
  }

  /**
   * Equal records have equal scores, so all but the {@code top} smallest ids have that many ahead
   * of them. But one that is no neighbor has one more of them near it.
   */
  private static List<Integer> firstOfEquals(int[] refs, int top, Index index, Selection listable) {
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

  /** The highest of those that wait for a rung, in the order of their rows. */
  private List<Rising> due(int step, double floor, int most) {
    settle();
    return waiting.stream()
        .filter(one -> one.step == step && one.bound >= floor)
        .sorted(Comparator.comparingDouble(one -> -one.bound))
        .limit(most)
        .sorted(Comparator.comparingInt(one -> one.ref))
        .toList();
  }

  private void settle() {
    waiting.removeIf(
        one -> {
          one.lower(covers.bound(one.ref), Rung.PROOF);
          return one.bound <= cutoff.score()
              && (one.bound < cutoff.score() || cutoff.settles(index.id(one.ref), one.bound))
              && settled.add(one.by);
        });
  }

  private double radius(Rising one) {
    return Squares.radius(one.nearest, k + 1);
  }

  private void probe(List<Rising> records, int step, ShardLift order, Prober prober) {
    int from = step == 0 ? 0 : REACHES[step - 1];
    int to = Math.min(REACHES[step], order.getNearCount());
    if (from < to && (step > 0 || !lent.isLending())) {
      List<double[]> points = index.points(records.stream().mapToInt(one -> one.ref).toArray());
      List<Search.Query> queries =
          Streams.zip(
                  points.stream(),
                  records.stream(),
                  (point, one) -> new Search.Query(point, radius(one)))
              .toList();
      SearchKind kind =
          SearchKind.newBuilder()
              .setNeighbors(k + 1)
              .setCells(order.getCells())
              .setOwn(true)
              .build();
      ShardReply reply =
          prober.probe(
              Codec.search(queries, kind).build(), order.getNearList().subList(0, to), from);
      List<double[]> found = Codec.lists(reply.getDistances(), records.size(), false);
      for (int r = 0; r < records.size(); r++) {
        learn(records.get(r), found.get(r));
      }
      reply.getAdoptionsList().forEach(seat -> adopt(records.get(seat.getQuery()), seat));
    }
    records.forEach(one -> one.step++);
  }

  /** Takes the squares of records that are in none of its sections so far. */
  private void learn(Rising one, double[] found) {
    one.nearest = Squares.merge(one.nearest, found, k + 1);
    double[] others = Squares.withoutSelf(one.nearest);
    one.lower(Score.of(others, k), Rung.BANK);
    one.lower(Score.of(Squares.merge(others, proofs.cited(one.ref), k), k), Rung.PROOF);
  }

  private void adopt(Rising one, Adoption offer) {
    Covers.Seat seat = Codec.seat(offer);
    double bound = seat.bound(k, Squares.withoutSelf(one.nearest));
    if (bound < one.bound) {
      one.lower(bound, Rung.PROOF);
      covers.adopt(one.ref, seat);
    }
  }

  private double rest() {
    return waiting.stream().mapToDouble(one -> one.bound).reduce(climber.rest(), Math::max);
  }

  /**
   * How it stands, and the next of the handed records that the gateway lacks, with what they cite.
   */
  ShardReply.Builder report(ShardLift order) {
    settle();
    int from = order.getHadOrDefault(incarnation, 0);
    List<Handed> part = handed.subList(from, Math.min(handed.size(), from + batchLimit));
    // A disk serves many reads at once far faster than one after the other.
    part.forEach(item -> index.expect(item.ref));
    index.expectIds(part.size());
    bytes =
        climber.bytes()
            + (Handed.BYTES + (passing ? (long) Double.BYTES * k : 0)) * handed.size()
            + (Rising.BYTES + Double.BYTES * (k + 1L)) * waiting.size();
    tallies = count();
    return lent.pace()
        .setItems(
            Bounded.toMessage(
                part.stream()
                    .map(item -> new Bounded(index.id(item.ref), index.point(item.ref), item.bound))
                    .toList()))
        .setDistances(Codec.distances(Lists.transform(part, item -> proofs.cited(item.ref)), false))
        .setLifted(
            Lifted.newBuilder()
                .setIncarnation(incarnation)
                .setFrom(from)
                .setHanded(handed.size())
                .addAllSquares(Lists.transform(part, Handed::square))
                .setNearest(Codec.distances(Lists.transform(part, Handed::nearest), false))
                .setRest(rest()));
  }

  /** Each listable record is on one rung, or handed over. */
  private List<RungCount> count() {
    Tallies all = new Tallies();
    long counted = settledById + settled.size() + waiting.size() + handed.size();
    for (Climber.Tally rung : climber.tallies()) {
      all.add(rung.name(), rung.settled(), rung.open(), rung.nanos());
      counted += rung.settled() + rung.open();
    }
    BrokenInvariant.check(counted == listable.records(), Invariant.RECORD_LOST);
    all.add("equal records", settledById, 0, 0);
    Rung.tally(settled, waiting.stream().map(one -> one.by), all);
    return all.list();
  }
}
