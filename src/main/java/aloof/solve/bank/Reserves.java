package aloof.solve.bank;

import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.bank.Shards.Shard;
import aloof.solve.protocol.Silence;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Has a troubled section's second holders open the indexes that they keep of its partitions. They
 * build none for this, so a false alarm is cheap and needs little waiting. Nobody waits for them
 * either: they get work only once they are ready, and only if the trouble has lasted. Safe for many
 * threads.
 */
final class Reserves implements Shards.Relief {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  /** The second holders prepare for a node that is silent this long. */
  private static final Duration DOUBT = Duration.ofSeconds(1);

  /** They stand in for it from here on, for the rest of the run. */
  private static final Duration SILENT = Duration.ofSeconds(2);

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(2);

  private record Reserve(Shard shard, CompletableFuture<ShardReply> reply, long askedAt) {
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
  private final Map<List<Integer>, Reserve> byGroup = new HashMap<>();
  private final Set<Integer> prepared = new HashSet<>();
  private long lookedAt;

  Reserves(BankView view, Laggards laggards, Silence silence) {
    this.view = view;
    this.laggards = laggards;
    this.silence = silence;
    lookedAt = view.scheduler().nanos() - BETWEEN_LOOKS.toNanos();
  }

  @Override
  public void watch(Collection<Integer> late) {
    Shards shards = view.shards();
    late.forEach(section -> silence.listen(shards.first(section).node()));
    if (!isTimeToLook()) {
      return;
    }
    silence.listenOn();
    Set<String> slowest = laggards.slowest(shards.count());
    for (int section = 0; section < shards.count(); section++) {
      String node = shards.first(section).node();
      if ((slowest.contains(node) || isAway(node, DOUBT) || isOverdue(section, Silence.PERIOD))
          && admit(section)) {
        shards.groups(section).forEach(group -> prepare(group, node));
      }
    }
  }

  /** A cold run may use no stored index, and a replaced gateway should add no work. */
  private synchronized boolean isTimeToLook() {
    long now = view.scheduler().nanos();
    if (now - lookedAt < BETWEEN_LOOKS.toNanos()) {
      return false;
    }
    lookedAt = now;
    return !view.shards().isCold() && view.machines().term() != 0;
  }

  private boolean isAway(String node, Duration silent) {
    Machines machines = view.machines();
    return !machines.isUp(node) || machines.isSlow(node) || silence.lasts(node, silent);
  }

  /** If very many look troubled the cause is overload, and more indexes would only add to it. */
  private synchronized boolean admit(int section) {
    if (prepared.size() < Math.max(2, view.shards().count() / 3) && prepared.add(section)) {
      String node = view.shards().first(section).node();
      LOG.log(
          System.Logger.Level.INFO,
          !laggards.slowest(view.shards().count()).contains(node)
              ? "The second holders get ready for " + node + ", which doesn't answer in time."
              : String.format(
                  Locale.ROOT,
                  "The second holders get ready for %s, which takes %.1f times as long as most.",
                  node,
                  laggards.lag(node)));
    }
    return prepared.contains(section);
  }

  private synchronized void prepare(List<Integer> group, String first) {
    long now = view.scheduler().nanos();
    Reserve last = byGroup.get(group);
    if (last != null
        && !(last.reply.isCompletedExceptionally()
            && now - last.askedAt >= BETWEEN_TRIES.toNanos())) {
      return;
    }
    ShardRequest request =
        view.shards()
            .header(ShardRequest.newBuilder().setPrepare(true).setHelping(true))
            .addAllPartitions(group)
            .build();
    view.machines().holders(group.getFirst()).stream()
        .filter(node -> !node.equals(first))
        .findFirst()
        .filter(view.machines()::isUp)
        .map(node -> new Reserve(new Shard(node, group), view.machines().call(node, request), now))
        .ifPresent(reserve -> byGroup.put(group, reserve));
  }

  @Override
  public synchronized boolean isReady(Shard shard) {
    Reserve reserve = byGroup.get(shard.partitions());
    return reserve != null && reserve.shard.equals(shard) && reserve.isReady();
  }

  @Override
  public boolean replaces(int section) {
    return (isAway(view.shards().first(section).node(), SILENT) || isOverdue(section, DOUBT))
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
            .filter(reserve -> reserve != null && reserve.isReady())
            .map(Reserve::shard)
            .filter(shard -> !isAway(shard.node(), SILENT))
            .toList();
    return ready.size() == groups.size() ? ready : List.of();
  }
}
