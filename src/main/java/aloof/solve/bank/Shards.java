package aloof.solve.bank;

import static aloof.model.Limits.COPIES;

import aloof.model.Unavailable;
import aloof.proto.Invariant;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.Nodes;
import aloof.solve.protocol.RunScheduler;
import aloof.solve.protocol.Tallies;
import aloof.task.Signal;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bank's partitions at one position, and who answers for them. They are split once into sections,
 * one for each first-choice node. A section's answer is either that node's, or one from a stand-in
 * for each group of its partitions, never a mix, so every partition is covered exactly once whoever
 * fails or lags.
 *
 * <p>Silence and lateness also come from overload, which a new stand-in's index would add to. So a
 * node only becomes a stand-in while it has nothing else to do and the trouble lasts, unless a
 * {@link Relief} has it ready. Safe for many threads.
 */
final class Shards {
  /** Some partitions on one node. */
  record Shard(String node, List<Integer> partitions) {}

  record Reply(Shard shard, ShardReply message) {}

  /** Knows of stand-ins that have their indexes open. It never blocks. */
  interface Relief {
    Relief NONE = new Relief() {};

    /** Is called often during a wait, with the sections that have fallen behind most others. */
    default void watch(Collection<Integer> late) {}

    default boolean isReady(Shard shard) {
      return false;
    }

    /** Whether to ask them for a section now. */
    default boolean replaces(int section) {
      return false;
    }
  }

  private static final Duration POLL = Duration.ofMillis(200);

  /**
   * A stand-in must first build an index, so it only pays for a node that lags by more than this.
   */
  private static final Duration MIN_LAG = Duration.ofSeconds(5);

  private static final class Section {
    /** The first choice, until stand-ins have beaten it. */
    @Nullable Shard whole;

    final List<Integer> partitions = new ArrayList<>();

    /** By the first partition of each group. */
    final Map<Integer, String> standIns = new HashMap<>();

    long records = -1;
    long listable;
    long neighborhood;
    List<RungCount> tallies = List.of();
    long indexNanos;
  }

  final LossWatch losses;

  private final Question question;
  private final Machines machines;
  private final RunScheduler scheduler;
  private final long position;
  private final Cutoff cutoff;
  private final List<Section> sections;
  private final List<Shard> firsts;
  private final List<List<List<Integer>>> groups;

  private final Signal answered;
  private volatile List<RungCount> searchTimes = List.of();
  private volatile Relief relief = Relief.NONE;

  Shards(Question question, Machines machines, Cutoff cutoff, RunScheduler scheduler) {
    this.question = question.toBuilder().clearAudit().build();
    this.machines = machines;
    this.cutoff = cutoff;
    this.scheduler = scheduler;
    position = machines.position(question.getSnapshot());
    losses = new LossWatch(machines, position, scheduler);
    answered = new Signal(scheduler);
    Map<String, Section> byNode = new LinkedHashMap<>();
    for (int partition = 0; partition < machines.partitions(); partition++) {
      byNode
          .computeIfAbsent(machines.holders(partition).getFirst(), _ -> new Section())
          .partitions
          .add(partition);
    }
    byNode.forEach(
        (node, section) -> section.whole = new Shard(node, List.copyOf(section.partitions)));
    sections = List.copyOf(byNode.values());
    firsts = sections.stream().map(section -> Objects.requireNonNull(section.whole)).toList();
    groups =
        firsts.stream().map(first -> Machines.byCopies(first.partitions, this::copies)).toList();
  }

  private List<String> copies(int partition) {
    return machines.holders(partition).stream().limit(COPIES).toList();
  }

  int count() {
    return sections.size();
  }

  /** A section's first choice, whether or not it has been replaced. */
  Shard first(int section) {
    return firsts.get(section);
  }

  /** The parts of a section that its stand-ins answer for. */
  List<List<Integer>> groups(int section) {
    return groups.get(section);
  }

  /** Asks a section's first choice again. Its own bounds hold whatever the stand-ins have done. */
  synchronized void restore(int section) {
    sections.get(section).whole = first(section);
  }

  boolean isCold() {
    return question.getCold();
  }

  void relyOn(Relief given) {
    relief = given;
  }

  private boolean isAvoided(String node) {
    return machines.isSlow(node)
        && machines.holders(0).stream()
            .anyMatch(other -> !machines.isSlow(other) && machines.isUp(other));
  }

  /** Whether every section has answered once. */
  synchronized boolean counted() {
    return sections.stream().allMatch(section -> section.records >= 0);
  }

  /** The bank's records, once they are {@link #counted}. */
  synchronized long records() {
    BrokenInvariant.check(counted(), Invariant.PARTITIONS_MISCOUNTED);
    return sections.stream().mapToLong(section -> section.records).sum();
  }

  /** Those of its {@link #records} that are neighbors in the question. */
  synchronized long neighborhood() {
    return sections.stream().mapToLong(section -> section.neighborhood).sum();
  }

  /** Those of its {@link #records} that the question can list. */
  synchronized long listable() {
    return sections.stream().mapToLong(section -> section.listable).sum();
  }

  synchronized Tallies tallies() {
    Tallies all = new Tallies();
    sections.forEach(section -> all.addAll(section.tallies));
    Map<String, RungCount> heard = Maps.uniqueIndex(all.list(), RungCount::getName);
    for (RungCount later : searchTimes) {
      double known =
          heard.getOrDefault(later.getName(), RungCount.getDefaultInstance()).getSeconds();
      all.addAll(
          List.of(later.toBuilder().setSeconds(Math.max(0, later.getSeconds() - known)).build()));
    }
    return all;
  }

  /** Takes the times of all sections' searches so far, which go on after their last lifts. */
  void noteSearches(List<RungCount> times) {
    searchTimes = times;
  }

  /** Sends all sections one step. The replies cover each partition once. */
  List<ShardReply> askAll(ShardRequest.Builder step) {
    return ask(_ -> true, _ -> step.clone()).stream()
        .flatMap(List::stream)
        .map(Reply::message)
        .toList();
  }

  /** The request's parts that are the same for all nodes. */
  ShardRequest.Builder header(ShardRequest.Builder step) {
    return step.setQuestion(question).setPosition(position).setCutoff(cutoff.toMessage());
  }

  /**
   * Asks the chosen sections at once, for as long as it takes. The others get an empty list of
   * replies.
   */
  List<List<Reply>> ask(IntPredicate chosen, IntFunction<ShardRequest.Builder> step) {
    long start = scheduler.nanos();
    List<List<Reply>> replies = new ArrayList<>(Collections.nCopies(sections.size(), List.of()));
    List<Asking> open = new ArrayList<>();
    Workload workload = new Workload();
    synchronized (this) {
      IntStream.range(0, sections.size())
          .filter(chosen)
          .forEach(section -> open.add(new Asking(section, step, workload)));
    }
    int asked = open.size();
    long patience = Long.MAX_VALUE;
    while (true) {
      scheduler.check();
      losses.check();
      CompletableFuture<Void> wake = answered.next();
      poll(open, workload, patience, replies);
      if (open.isEmpty()) {
        return replies;
      }
      if (patience == Long.MAX_VALUE && (2 * open.size() <= asked || asked == 1)) {
        // Judged against the bank's own median, so that a bank of slow machines doesn't double its
        // work.
        long median = scheduler.nanos() - start;
        patience =
            Math.max(
                3 * median,
                median + Math.max(MIN_LAG.plus(machines.standInTime()).toNanos(), indexNanos()));
      }
      boolean behind = patience < Long.MAX_VALUE && scheduler.nanos() - start >= POLL.toNanos();
      relief.watch(behind ? open.stream().map(asking -> asking.number).toList() : List.of());
      scheduler.await(wake, POLL);
    }
  }

  private synchronized void poll(
      List<Asking> open, Workload workload, long patience, List<List<Reply>> replies) {
    // A node whose call has just failed looks idle until its own share is sent again.
    for (boolean dealt : List.of(false, true)) {
      workload.recruiting = dealt && (question.getRun() == 0 || machines.term() != 0);
      for (Iterator<Asking> each = open.iterator(); each.hasNext(); ) {
        Asking asking = each.next();
        List<Reply> answer = asking.poll(patience);
        if (!answer.isEmpty()) {
          replies.set(asking.number, answer);
          note(asking.section, answer);
          each.remove();
        }
      }
    }
  }

  /**
   * The median time that the nodes say they took for their indexes. It shows how slow the machines
   * are, even to a gateway that took over and got its first answers at once.
   */
  private synchronized long indexNanos() {
    long[] times =
        sections.stream()
            .filter(section -> !section.tallies.isEmpty())
            .mapToLong(section -> section.indexNanos)
            .sorted()
            .toArray();
    return times.length == 0 ? 0 : times[(times.length - 1) / 2];
  }

  private void note(Section section, List<Reply> answer) {
    long records = answer.stream().mapToLong(reply -> reply.message.getRecords()).sum();
    long listable = answer.stream().mapToLong(reply -> reply.message.getListable()).sum();
    if (section.records >= 0 && (section.records != records || section.listable != listable)) {
      throw new BrokenInvariant(Invariant.PARTITIONS_MISCOUNTED);
    }
    section.listable = listable;
    section.neighborhood =
        answer.stream().mapToLong(reply -> reply.message.getNeighborhood()).sum();
    section.records = records;
    Tallies all = new Tallies();
    for (Reply reply : answer) {
      all.addAll(reply.message.getRungsList());
      cutoff.raise(reply.message.getCutoff());
    }
    if (!all.list().isEmpty()) {
      section.tallies = all.list();
      section.indexNanos = answer.stream().mapToLong(reply -> reply.message.getIndexNanos()).sum();
    }
  }

  /** Tells the nodes that they can drop the run. */
  void close() {

    ShardRequest forget = ShardRequest.newBuilder().setQuestion(question).setForget(true).build();
    for (String node : machines.holders(0)) {
      var _ = machines.call(node, forget);
    }
  }

  /** Which nodes are working on one {@link #ask}. */
  private static final class Workload {
    private final Map<String, List<CompletableFuture<?>>> calls = new HashMap<>();

    /** Not before every node has its own share, nor at a gateway that has been replaced. */
    boolean recruiting;

    void add(String node, CompletableFuture<?> reply) {
      List<CompletableFuture<?>> open = calls.computeIfAbsent(node, _ -> new ArrayList<>());
      open.removeIf(CompletableFuture::isDone);
      open.add(reply);
    }

    boolean canStandIn(String node) {
      return recruiting
          && calls.getOrDefault(node, List.of()).stream().allMatch(CompletableFuture::isDone);
    }
  }

  /** One section's part of one {@link #ask}. */
  private final class Asking {
    final int number;
    final Section section;
    private final IntFunction<ShardRequest.Builder> step;
    private final Workload workload;
    private final @Nullable Calls whole;
    private final List<Calls> parts = new ArrayList<>();

    Asking(int number, IntFunction<ShardRequest.Builder> step, Workload workload) {
      this.workload = workload;
      this.number = number;
      this.step = step;
      section = sections.get(number);
      Shard first = section.whole;
      whole =
          first == null || isAvoided(first.node)
              ? null
              : new Calls(first.partitions, _ -> Stream.of(first.node), first.node);
    }

    /** The replies that cover the section, or none yet. */
    List<Reply> poll(long patience) {
      if (whole != null) {
        if (parts.isEmpty() && !whole.isDue()) {
          return List.of();
        }
        Reply reply = whole.poll(Long.MAX_VALUE);
        if (reply != null) {
          return List.of(reply);
        }
        if (!whole.troubled(patience) && !relief.replaces(number)) {
          return List.of();
        }
      }
      if (parts.isEmpty()) {
        for (List<Integer> group : groups(number)) {
          int first = group.getFirst();
          parts.add(new Calls(group, holders -> standIns(first, holders), usualStandIn(first)));
        }
      }
      List<Reply> replies =
          parts.stream().map(part -> part.poll(patience)).filter(Objects::nonNull).toList();
      if (replies.size() < parts.size()) {
        return List.of();
      }
      section.whole = null;
      replies.forEach(
          reply -> section.standIns.put(reply.shard.partitions.getFirst(), reply.shard.node));
      return replies;
    }

    /** Overload doesn't make a node call itself slow, so its second choices need not be idle. */
    private @Nullable String usualStandIn(int partition) {
      Shard first = section.whole;
      return whole == null && first != null && machines.isSlow(first.node)
          ? machines.holders(partition).get(1)
          : section.standIns.get(partition);
    }

    /**
     * The last stand-in, then the other holders. The first choice is still being asked for the
     * whole.
     */
    private Stream<String> standIns(int partition, List<String> holders) {
      return Stream.concat(Stream.ofNullable(section.standIns.get(partition)), holders.stream())
          .distinct()
          .filter(node -> !isAvoided(node) && (whole == null || !node.equals(whole.usual)));
    }

    /**
     * The calls for one set of partitions. Requests are safe to repeat, so the first reply wins.
     */
    private final class Calls {
      private record Call(Shard shard, CompletableFuture<ShardReply> reply) {}

      private final List<Integer> partitions;

      /** Those to ask, given some of the holders. */
      private final Function<List<String>, Stream<String>> nodes;

      /** The node that has the index, or is meant to build it. */
      private final @Nullable String usual;

      private final List<Call> calls = new ArrayList<>();
      private final long startedAt = scheduler.nanos();
      private long sentAt;
      private int sent;
      private long wellAt = startedAt;
      private long polledAt;

      Calls(
          List<Integer> partitions,
          Function<List<String>, Stream<String>> nodes,
          @Nullable String usual) {
        this.usual = usual;
        this.partitions = partitions;
        this.nodes = nodes;
      }

      /** Each reply wakes the asker, and in a large bank nearly all are for other sections. */
      boolean isDue() {
        return calls.size() != 1
            || calls.getFirst().reply.isDone()
            || scheduler.nanos() - polledAt >= POLL.toNanos();
      }

      @Nullable Reply poll(long patience) {
        polledAt = scheduler.nanos();
        for (Iterator<Call> each = calls.iterator(); each.hasNext(); ) {
          Call call = each.next();
          if (call.reply.isDone()) {
            try {
              return new Reply(call.shard, Nodes.reply(call.reply, scheduler));
            } catch (Unavailable e) {
              each.remove();
            }
          }
        }
        long waited = scheduler.nanos() - sentAt;
        if (sent == 0 || (hopeful() ? waited / sent > patience : waited >= POLL.toNanos())) {
          send();
        }
        return null;
      }

      private boolean hopeful() {
        return calls.stream().anyMatch(call -> machines.isUp(call.shard.node));
      }

      boolean troubled(long patience) {
        long now = scheduler.nanos();
        boolean failing = sent > 2 && now - sentAt < MIN_LAG.toNanos();
        if (!failing && !machines.isLost(Objects.requireNonNull(usual))) {
          wellAt = now;
          return now - startedAt > patience;
        }
        // Slow machines have long pauses. This waits half as long as a stand-in's index would take.
        return now - wellAt >= indexNanos() / 8 || now - startedAt > patience;
      }

      /** The best few nodes that could be asked now. */
      private List<String> free() {
        List<String> holders = machines.holders(partitions.getFirst());
        List<String> copies = holders.subList(0, Math.min(COPIES, holders.size()));
        // Fetching a copy burdens the holders too, so it is for when they fail or are away.
        boolean fetch =
            sent - calls.size() >= COPIES
                || nodes.apply(copies).filter(copies::contains).noneMatch(machines::isUp);
        // The best holder has the index, so it is waited for as long as another would take to build
        // it.
        boolean choosy =
            !fetch && sent == 0 && scheduler.nanos() - startedAt < machines.standInTime().toNanos();
        return nodes
            .apply(fetch ? holders : copies)
            .filter(machines::isUp)
            .limit(choosy ? 1 : Long.MAX_VALUE)
            .filter(
                node ->
                    node.equals(usual)
                        || relief.isReady(new Shard(node, partitions))
                        || (workload.canStandIn(node) && (fetch || copies.contains(node))))
            .filter(node -> calls.stream().noneMatch(call -> call.shard.node.equals(node)))
            .limit(COPIES)
            .toList();
      }

      private void send() {
        List<String> free = free();
        if (free.isEmpty()) {
          return;
        }
        // After a failure try the next holder, but come back: a node without a copy must fetch one.
        Shard shard =
            new Shard(free.get((sent - calls.size()) % Math.min(COPIES, free.size())), partitions);
        ShardRequest request = header(step.apply(number)).addAllPartitions(partitions).build();
        CompletableFuture<ShardReply> reply = machines.call(shard.node, request);
        calls.add(new Call(shard, reply));
        workload.add(shard.node, reply);
        var _ = reply.whenComplete((_, _) -> answered.fire());
        sentAt = scheduler.nanos();
        sent++;
      }
    }
  }
}
