package aloof.solve.shard;

import aloof.model.Unavailable;
import aloof.proto.Section;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Nodes;
import aloof.solve.protocol.Silence;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One fork's wait for its branches of a {@link Spread}. Each section is at any time in one open
 * branch, in one reply, or missed, and a branch that is given up is never read. For one thread.
 */
final class Gathering {
  /** A probe only loses a few neighbors by a false alarm. Other steps must ask again. */
  private static final Duration SILENT_IN_A_PROBE = Duration.ofMillis(600);

  private static final Duration SILENT = Duration.ofSeconds(2);

  /** A probe leaves out a leaf that takes this much longer than most, and the slack. */
  private static final double PROBE_LAG = 1.5;

  private static final Duration PROBE_SLACK = Duration.ofMillis(250);

  /** The same for an exact search, whose caller then lets the stand-ins race that leaf. */
  private static final double EXACT_LAG = 3;

  private static final Duration EXACT_SLACK = Duration.ofSeconds(3);

  /** For each level of a probe's branch, beside three times the first leaf's time. */
  private static final Duration LAST_SLACK = Duration.ofSeconds(2);

  /**
   * @param callees those that it waits for, which are none for the fork's own section
   * @param merge makes one reply of the calls'
   */
  private record Branch(
      List<Section> span,
      List<String> callees,
      List<CompletableFuture<ShardReply>> calls,
      Function<List<ShardReply>, ShardReply> merge,
      CompletableFuture<?> done,
      long since) {
    boolean isLeaf() {
      return span.size() == 1;
    }
  }

  private final ShardRequest step;
  private final boolean probe;
  private final Nodes nodes;
  private final Silence silence;
  private final Scheduler scheduler;
  private final long start;
  private final List<Branch> open = new ArrayList<>();
  private final List<ShardReply> replies = new ArrayList<>();

  /** How long the leaves took that have answered, in rising order. */
  private final List<Long> times = new ArrayList<>();

  Gathering(ShardRequest step, Nodes nodes, Silence silence, Scheduler scheduler) {
    this.step = step;
    this.nodes = nodes;
    this.silence = silence;
    this.scheduler = scheduler;
    probe = Spread.isProbe(step);
    start = scheduler.nanos();
  }

  /** The first section whose one node is well passes the step on. Those before it are leaves. */
  void ask(List<Section> span) {
    for (int at = 0; at < span.size(); at++) {
      Section head = span.get(at);
      if ((probe && head.getLagging()) || isSilent(SectionCalls.holders(head))) {
        miss(List.of(head));
      } else if (head.getSlow() || head.getLagging() || head.getHoldersCount() > 1) {
        var calls = SectionCalls.of(step, head);
        add(
            List.of(head),
            calls.nodes(),
            calls.calls().stream().map(call -> nodes.call(call.node(), call.request())).toList(),
            calls::merge);
      } else {
        List<Section> rest = span.subList(at, span.size());
        String node = head.getHolders(0).getNode();
        ShardRequest request = step.toBuilder().addAllSpan(rest).build();
        add(rest, List.of(node), List.of(nodes.call(node, request)), List::getFirst);
        return;
      }
    }
  }

  /** Waits also for the fork's own section, and no longer than for any other. */
  void expect(Section own, CompletableFuture<ShardReply> reply) {
    add(List.of(own), List.of(), List.of(reply), List::getFirst);
  }

  private void add(
      List<Section> span,
      List<String> callees,
      List<CompletableFuture<ShardReply>> calls,
      Function<List<ShardReply>, ShardReply> merge) {
    open.add(
        new Branch(span, callees, calls, merge, Nodes.allOrFirstFailure(calls), scheduler.nanos()));
  }

  /** The merged replies. It names the sections that it has gone without. */
  ShardReply finish() {
    while (!open.isEmpty()) {
      long left = open.stream().mapToLong(this::left).reduce(Silence.PERIOD.toNanos(), Math::min);
      scheduler.await(
          CompletableFuture.anyOf(
              open.stream().map(Branch::done).toArray(CompletableFuture<?>[]::new)),
          Duration.ofNanos(Math.max(0, left)));
      List.copyOf(open).forEach(this::look);
    }
    return Spread.merge(step, replies);
  }

  private void look(Branch branch) {
    if (branch.done.isDone()) {
      open.remove(branch);
      take(branch);
    } else if (left(branch) <= 0) {
      open.remove(branch);
      miss(branch.span);
      if (branch.isLeaf() && probe) {
        replies.add(Spread.waited(branch.span.getFirst(), scheduler.nanos() - branch.since));
      }
    } else if (scheduler.nanos() - branch.since >= Silence.PERIOD.toNanos()) {
      branch.callees.forEach(silence::listen);
      if (isSilent(branch.callees)) {
        open.remove(branch);
        goAround(branch);
      }
    }
  }

  private void take(Branch branch) {
    try {
      replies.add(branch.merge.apply(Nodes.replies(branch.calls, scheduler)));
      if (branch.isLeaf()) {
        times.add(scheduler.nanos() - start);
      }
    } catch (Unavailable _) {
      goAround(branch);
    }
  }

  private void goAround(Branch branch) {
    miss(branch.span.subList(0, 1));
    ask(branch.span.subList(1, branch.span.size()));
  }

  private void miss(List<Section> span) {
    replies.add(
        ShardReply.newBuilder().addAllMissed(Lists.transform(span, Section::getNumber)).build());
  }

  private boolean isSilent(List<String> callees) {
    return callees.stream()
        .anyMatch(node -> silence.lasts(node, probe ? SILENT_IN_A_PROBE : SILENT));
  }

  /**
   * How much longer a branch is waited for. Leaves are judged by each other, and each fork judges
   * its own. So a slow node costs its own section, and not those that it answers for.
   */
  private long left(Branch branch) {
    long most = Long.MAX_VALUE;
    if (probe && !times.isEmpty()) {
      most = Spread.levels(branch.span.size()) * (3 * times.getFirst() + LAST_SLACK.toNanos());
    }
    int middle = (times.size() + (int) open.stream().filter(Branch::isLeaf).count()) / 2;
    if (branch.isLeaf() && middle < times.size()) {
      if (probe) {
        most = Math.min(most, (long) (PROBE_LAG * times.get(middle)) + PROBE_SLACK.toNanos());
      } else if (Spread.isExact(step)) {
        most = (long) (EXACT_LAG * times.get(middle)) + EXACT_SLACK.toNanos();
      }
    }
    return most - (scheduler.nanos() - branch.since);
  }
}
