package aloof.solve.bank;

import aloof.proto.Prepare;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.bank.Shards.Shard;
import aloof.solve.protocol.Silence;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Has a troubled section's second holders open the indexes that they keep of its partitions. They
 * build none for this, so a false alarm is cheap and needs little waiting. Nobody waits for them
 * either: they get work only once they are ready, and only while the trouble lasts.
 *
 * <p>An index that pushes a node's own out of memory makes it four times as slow. So such a one is
 * opened only for a node that is away, and never for one that lags. Safe for many threads.
 */
final class Reserves implements Shards.Relief {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  /** Second holders that have the room get ready for a node that is silent this long. */
  private static final Duration DOUBT = Duration.ofSeconds(1);

  /** From here on it is away. */
  private static final Duration SILENT = Duration.ofSeconds(2);

  /** For a smaller lag, opening the indexes costs the helpers more than their searches save. */
  private static final double WORTH_HELPING = 1.6;

  /** A stored index opens in 3 to 4 s where building it would take 16. */
  private static final int OPENINGS_A_BUILD = 4;

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(2);

  /** A node that opens its shard but can't search it would otherwise come back for ever. */
  private static final int MOST_RETURNS = 3;

  /** A shard that has been asked to open. */
  private record Opening(
      Shard shard, boolean ifRoom, CompletableFuture<ShardReply> reply, long askedAt) {
    boolean isReady() {
      return reply.state() == Future.State.SUCCESS && reply.resultNow().getPrepared();
    }
  }

  private record Overdue(Set<Integer> sections, long since) {}

  private final BankView view;
  private final Laggards laggards;
  private final Silence silence;
  private final List<Overdue> overdue = new CopyOnWriteArrayList<>();

  // Guarded by this. The shards call here under their own lock, so nothing here takes that.
  private final Map<List<Integer>, Opening> byGroup = new HashMap<>();
  private final Map<Integer, Opening> returning = new HashMap<>();
  private final Map<Integer, Integer> returns = new HashMap<>();
  private final Set<Integer> admitted = new HashSet<>();
  private long lookedAt;

  /** By section: the microseconds that it has added to this run's exact searches. */
  private final Map<Integer, Double> delays = new HashMap<>();

  Reserves(BankView view, Laggards laggards, Silence silence) {
    this.view = view;
    this.laggards = laggards;
    this.silence = silence;
    lookedAt = view.scheduler().nanos() - BETWEEN_LOOKS.toNanos();
  }

  /** Takes the microseconds that each section needed for an exact search. */
  synchronized void noteExact(Map<Integer, Long> micros) {
    double median = micros.isEmpty() ? 0 : Quantiles.median().compute(micros.values());
    micros.forEach((section, time) -> delays.merge(section, time - median, Double::sum));
  }

  /**
   * Opening their indexes holds the helpers up, and with them all banks. So they are asked only
   * once a laggard has cost this run as much, which at worst doubles the better choice's cost.
   */
  private boolean hasCostItsHelp(int section) {
    Duration price = view.machines().standInTime().dividedBy(OPENINGS_A_BUILD);
    return 1000 * delays.getOrDefault(section, 0.0) > price.toNanos();
  }

  @Override
  public synchronized void watch(Collection<Integer> late) {
    Shards shards = view.shards();
    late.forEach(section -> silence.listen(shards.first(section).node()));
    long now = view.scheduler().nanos();
    // A cold run may use no stored index, and a replaced gateway should add no work.
    if (now - lookedAt < BETWEEN_LOOKS.toNanos()
        || shards.isCold()
        || view.machines().term() == 0) {
      return;
    }
    lookedAt = now;
    silence.listenOn();
    Set<String> slowest = laggards.slowest(shards.count());
    for (int section = 0; section < shards.count(); section++) {
      String node = shards.first(section).node();
      boolean away = isAway(node);
      boolean missed = away || silence.lasts(node, DOUBT) || isOverdue(section, Silence.PERIOD);
      // The slowest change in a run, most of all if help has slowed them, and no index is closed.
      int most = missed ? Math.max(1, shards.count() / 3) : Laggards.few(shards.count());
      boolean lags =
          slowest.contains(node) && laggards.lag(node) >= WORTH_HELPING && hasCostItsHelp(section);
      if ((missed || lags) && admit(section, away, most)) {
        shards.groups(section).forEach(group -> prepare(group, node, !away));
      }
    }
  }

  private boolean isAway(String node) {
    Machines machines = view.machines();
    return !machines.isUp(node) || machines.isSlow(node) || silence.lasts(node, SILENT);
  }

  /** If very many look troubled the cause is overload, and more indexes would only add to it. */
  private boolean admit(int section, boolean away, int most) {
    if (admitted.size() < most + (away ? 1 : 0) && admitted.add(section)) {
      String node = view.shards().first(section).node();
      LOG.log(
          System.Logger.Level.INFO,
          "The second holders are asked to get ready for "
              + node
              + (away ? ", which is away." : ", which lags."));
    }
    return admitted.contains(section);
  }

  private void prepare(List<Integer> group, String first, boolean ifRoom) {
    Opening last = byGroup.get(group);
    boolean declined = last != null && last.reply.isDone() && !last.isReady();
    if (last == null || isWorthRepeating(last) || (declined && last.ifRoom && !ifRoom)) {
      view.machines().holders(group.getFirst()).stream()
          .filter(node -> !node.equals(first))
          .findFirst()
          .filter(view.machines()::isUp)
          .ifPresent(node -> byGroup.put(group, open(new Shard(node, group), true, ifRoom)));
    }
  }

  private boolean isWorthRepeating(Opening last) {
    return last.reply.isCompletedExceptionally()
        && view.scheduler().nanos() - last.askedAt >= BETWEEN_TRIES.toNanos();
  }

  private Opening open(Shard shard, boolean helping, boolean ifRoom) {
    var step = ShardRequest.newBuilder().setPrepare(Prepare.newBuilder().setIfRoom(ifRoom));
    ShardRequest request =
        view.shards().header(step).setHelping(helping).addAllPartitions(shard.partitions()).build();
    return new Opening(
        shard, ifRoom, view.machines().call(shard.node(), request), view.scheduler().nanos());
  }

  @Override
  public synchronized boolean isReady(Shard shard) {
    Opening opening = byGroup.get(shard.partitions());
    return opening != null && opening.shard.equals(shard) && opening.isReady();
  }

  @Override
  public boolean replaces(int section) {
    return (isAway(view.shards().first(section).node()) || isOverdue(section, DOUBT))
        && !helpers(section).isEmpty();
  }

  /** Runs a wait for some sections that the tree has given up on, so it has been long already. */
  <T> T whileOverdue(Set<Integer> sections, Supplier<T> wait) {
    var entry = new Overdue(sections, view.scheduler().nanos());
    overdue.add(entry);
    try {
      return wait.get();
    } finally {
      overdue.remove(entry);
    }
  }

  /** It may only have been cut off from a fork, and then it answers the gateway soon. */
  private boolean isOverdue(int section, Duration time) {
    long now = view.scheduler().nanos();
    return overdue.stream()
        .anyMatch(one -> one.sections.contains(section) && now - one.since >= time.toNanos());
  }

  /** One for each of the section's groups, or none unless all are ready and well. */
  synchronized List<Shard> helpers(int section) {
    List<List<Integer>> groups = view.shards().groups(section);
    List<Shard> ready =
        groups.stream()
            .map(byGroup::get)
            .filter(opening -> opening != null && opening.isReady())
            .map(Opening::shard)
            .filter(shard -> !isAway(shard.node()))
            .toList();
    return ready.size() == groups.size() ? ready : List.of();
  }

  /** Whether a replaced node is well again and has opened its shard. It says so once a return. */
  synchronized boolean isBack(int section) {
    Shard first = view.shards().first(section);
    if (isAway(first.node()) || returns.getOrDefault(section, 0) >= MOST_RETURNS) {
      return false;
    }
    Opening last = returning.get(section);
    if (last == null || isWorthRepeating(last)) {
      returning.put(section, open(first, false, false));
    } else if (last.isReady()) {
      returning.remove(section);
      returns.merge(section, 1, Integer::sum);
      return true;
    }
    return false;
  }
}
