package aloof.solve.bank;

import aloof.proto.Invariant;
import aloof.proto.Lifted;
import aloof.proto.Section;
import aloof.proto.ShardLift;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import aloof.solve.shard.HomeBounds;
import aloof.task.Scheduler;
import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the shards climb, and reads what they hand over. A record is at any time under its section's
 * {@code rest}, settled, or among the {@link Contenders}. What those have no room for waits in its
 * shard's log. For one thread at a time.
 */
final class Inflow {
  private final Ring ring;
  private final Scheduler scheduler;
  private final Contenders contenders;

  /** By section: how many records have come from each incarnation of its shards. */
  private final List<Map<Long, Integer>> had;

  /** By section: no record that hasn't come and isn't settled has a higher bound. */
  private final double[] rests;

  /** The sections that have handed over more than has come. */
  private final BitSet behind = new BitSet();

  private final BitSet unchecked = new BitSet();

  /** While it runs, nothing else asks or changes the cursors. */
  private @Nullable CompletableFuture<List<List<ShardReply>>> ahead;

  Inflow(Ring ring, Contenders contenders, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.ring = ring;
    this.contenders = contenders;
    had = Stream.<Map<Long, Integer>>generate(TreeMap::new).limit(ring.size()).toList();
    rests = new double[ring.size()];
    Arrays.fill(rests, Double.POSITIVE_INFINITY);
  }

  /** Asks every section how it stands. At first that has the nodes open their indexes. */
  void refresh() {
    catchUp();
    take(ask(_ -> true, _ -> ShardLift.newBuilder()));
  }

  /** Whether a shard waited for a check of its proofs when it was last asked. */
  boolean isUnchecked() {
    return !unchecked.isEmpty();
  }

  /** For when the shards have heard which proofs hold. One that hasn't says so at the next lift. */
  void checked() {
    unchecked.clear();
  }

  /** No open record that isn't at hand has a higher bound. */
  double rest() {
    return Math.max(Doubles.max(rests), contenders.shelved());
  }

  /** The same, or -1 while no more can come until records have left or are settled. */
  double coming() {
    return contenders.isFull() ? -1 : rest();
  }

  /**
   * Has each shard with bounds at or over the floor take about {@code beam} more records on, unless
   * higher ones are on the {@link Shelf}.
   */
  void lift(double floor, int beam, int cells) {
    catchUp();
    if (contenders.shelved() > Doubles.max(rests)) {
      contenders.unshelve(floor, (long) beam * ring.size());
    } else {
      take(order(floor, beam, cells).get());
    }
  }

  /**
   * The same in the background, while the nodes would wait for other banks. The {@code rests} so
   * far hold for all that it hands over, until that has been taken in.
   */
  void liftAhead(double floor, int beam, int cells) {
    if (ahead == null && coming() >= floor) {
      ahead = scheduler.fork("lift ahead", order(floor, beam, cells)::get);
    }
  }

  /** Waits for a lift in the background, and takes in its records. */
  void catchUp() {
    CompletableFuture<List<List<ShardReply>>> lift = ahead;
    if (lift != null) {
      ahead = null;
      take(scheduler.join(lift));
    }
  }

  private Supplier<List<List<ShardReply>>> order(double floor, int beam, int cells) {
    List<Section> twice = ring.twice();
    int near = Math.min(ring.size(), HomeBounds.NEAR_SECTIONS);
    long due = Arrays.stream(rests).filter(rest -> rest >= floor).count();
    int fitting = Math.clamp(contenders.room() / Math.max(1, due), 1, beam);
    return () ->
        ask(
            section -> rests[section] >= floor,
            section ->
                ShardLift.newBuilder()
                    .setFloor(floor)
                    .setBeam(behind.get(section) ? 0 : fitting)
                    .setCells(cells)
                    .addAllNear(twice.subList(section, section + near)));
  }

  private List<List<ShardReply>> ask(IntPredicate chosen, IntFunction<ShardLift.Builder> order) {
    return ring.ask(
        chosen,
        section ->
            ShardRequest.newBuilder().setLift(order.apply(section).putAllHad(had.get(section))));
  }

  private void take(List<List<ShardReply>> all) {
    long room = contenders.room();
    int replies = all.stream().mapToInt(List::size).sum();
    for (int section = 0; section < all.size(); section++) {
      if (!all.get(section).isEmpty()) {
        behind.set(section, !take(section, all.get(section), Math.ceilDiv(room, replies)));
      }
    }
    if (!behind.isEmpty() && !contenders.isFull()) {
      take(ask(behind::get, _ -> ShardLift.newBuilder()));
    }
  }

  /**
   * Takes at most so many records from each reply. Together those cover the section. Says whether
   * all that was handed over has come.
   */
  private boolean take(int section, List<ShardReply> replies, long most) {
    boolean whole = true;
    double rest = -1;
    for (ShardReply reply : replies) {
      Lifted lifted = reply.getLifted();
      BrokenInvariant.check(
          lifted.getFrom() == had.get(section).getOrDefault(lifted.getIncarnation(), 0),
          Invariant.RECORD_LOST);
      List<Bounded> records = Bounded.from(reply.getItems());
      List<double[]> cited = Codec.lists(reply.getDistances(), records.size(), false);
      List<double[]> nearest = Codec.lists(lifted.getNearest(), records.size(), false);
      int taken = (int) Math.min(most, records.size());
      for (int r = 0; r < taken; r++) {
        contenders.arrive(
            records.get(r),
            lifted.getSquares(r),
            nearest.get(r),
            cited.get(r),
            HomeLadder.firstStep(ring.size()));
      }
      had.get(section).put(lifted.getIncarnation(), lifted.getFrom() + taken);
      whole &= lifted.getFrom() + taken == lifted.getHanded();
      rest = Math.max(rest, lifted.getRest());
    }
    rests[section] = whole ? rest : Double.POSITIVE_INFINITY;
    unchecked.set(section, replies.stream().anyMatch(reply -> reply.getLifted().getUnchecked()));
    return whole;
  }
}
