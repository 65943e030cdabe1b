package aloof.storage.load;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.rpc.Method;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.Fanout.Answer;
import aloof.task.Scheduler;
import aloof.task.Signal;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One question of a {@link Fanout}, from round to round. For one thread. */
final class FanoutCall<Q extends Message, R extends Message> {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final Duration POLL = Duration.ofMillis(500);

  /**
   * Watching a call takes a thread, and soon a ping. While answers keep coming, only this many
   * calls are worth that.
   */
  private static final int MOST_WATCHED = 16;

  /**
   * A load waits for these, asking twice changes nothing, and a machine that would have to fetch
   * much declines at first.
   */
  private static final Set<Method<?, ?>> CHECKS = Set.of(BankCalls.CHECK, BankCalls.CHECK_SLICES);

  final NavigableSet<Integer> open;
  final Set<String> failed = new HashSet<>();
  final List<Answer<R>> answers = new ArrayList<>();
  String problem = "Too few of the bank's machines answer.";
  private final Fanout fanout;
  private final BankCaller peers;
  private final Scheduler scheduler;
  private final Map<Integer, String> except;
  private final Method<Q, R> method;
  private final Fanout.Question<Q> question;
  private final Signal changed;

  FanoutCall(
      Fanout fanout,
      Collection<Integer> partitions,
      Map<Integer, String> except,
      Method<Q, R> method,
      Fanout.Question<Q> question) {
    this.fanout = fanout;
    this.peers = fanout.peers();
    this.scheduler = fanout.scheduler();
    this.open = new TreeSet<>(partitions);
    this.except = except;
    this.method = method;
    this.question = question;
    this.changed = new Signal(scheduler);
  }

  /** Says whether there was a machine left to ask. */
  boolean round(boolean patient) {
    Target now = fanout.target().get();
    Map<String, List<Integer>> plan = new TreeMap<>();
    for (int partition : open) {
      holder(now, partition, failed::contains)
          .or(() -> anyMachine(now, partition))
          .ifPresent(name -> plan.computeIfAbsent(name, _ -> new ArrayList<>()).add(partition));
    }
    var stragglers = new Stragglers(scheduler);
    plan.keySet().forEach(stragglers::asked);
    List<Share> shares = new ArrayList<>();
    plan.forEach((name, partitions) -> shares.add(new Share(now, name, partitions, patient)));
    awaitAll(new ArrayList<>(shares), stragglers);
    for (Share share : shares) {
      try {
        answers.addAll(share.answers());
        share.partitions.forEach(open::remove);
      } catch (Unavailable e) {
        failed.add(share.machine);
        problem = String.valueOf(e.getMessage());
      }
    }
    return !plan.isEmpty();
  }

  private void awaitAll(List<Share> waiting, Stragglers stragglers) {
    for (boolean stalled = false; ; ) {
      CompletableFuture<Void> change = changed.next();
      List<Share> ended = waiting.stream().filter(Share::hasEnded).toList();
      ended.forEach(share -> stragglers.answered(share.machine));
      waiting.removeAll(ended);
      if (waiting.isEmpty()) {
        return;
      }
      for (Share share : waiting) {
        if (stalled || waiting.size() <= MOST_WATCHED) {
          share.watch();
        }
        if (CHECKS.contains(method) && stragglers.isLate(share.machine)) {
          share.hedge(name -> failed.contains(name) || stragglers.isLate(name));
        }
      }
      stalled = !scheduler.await(change, POLL);
    }
  }

  /** The best holder that is not in doubt. That spares most calls the ranking of a whole bank. */
  private Optional<String> holder(Target now, int partition, Predicate<String> passedOver) {
    return now.placement().holders(partition).stream()
        .filter(holder -> holder.getState() != BankMachine.State.RETIRED)
        .filter(holder -> !peers.suspected(holder.getAddress()))
        .map(BankMachine::getName)
        .filter(name -> !now.down().contains(name) && !passedOver.test(name))
        .filter(name -> !name.equals(except.get(partition)))
        .min(Comparator.comparing(name -> fanout.behind().test(partition, name)));
  }

  /**
   * A machine that is no holder has to fetch the partition first. So a caller's own doubts don't
   * send it there: one that is short of CPU doubts a whole bank, but for a few machines.
   */
  private Optional<String> anyMachine(Target now, int partition) {
    List<BankMachine> holders = now.placement().holders(partition);
    boolean standIn =
        CHECKS.contains(method)
            || holders.stream().map(BankMachine::getName).allMatch(now.down()::contains);
    return peers
        .bestFirst(standIn ? now.placement().candidates(partition) : holders, now.down())
        .stream()
        .map(BankMachine::getName)
        .filter(name -> !failed.contains(name) && !name.equals(except.get(partition)))
        .findFirst();
  }

  /** One machine's part of a round. */
  private final class Share {
    final String machine;
    final List<Integer> partitions;
    private final Target now;
    private final boolean patient;
    private CompletableFuture<R> reply;
    private boolean watched;
    private @Nullable List<Share> standIns;

    Share(Target now, String machine, List<Integer> partitions, boolean patient) {
      this.now = now;
      this.machine = machine;
      this.partitions = partitions;
      this.patient = patient;
      reply =
          peers.send(now.address(machine), method, question.about(partitions, patient), TIMEOUT);
      var _ = reply.whenComplete((_, _) -> changed.fire());
    }

    /** From now on, the call fails if the machine turns out to be silent. */
    void watch() {
      if (!watched) {
        watched = true;
        CompletableFuture<R> sent = reply;
        reply = scheduler.fork("ask", () -> await(sent));
        var _ = reply.whenComplete((_, _) -> changed.fire());
      }
    }

    private R await(CompletableFuture<R> sent) {
      // One that was down before is being asked as a last resort.
      boolean lastResort = now.down().contains(machine);
      return peers.await(
          now.address(machine), sent, () -> !lastResort && fanout.down().test(machine));
    }

    /** Asks other holders too, if each partition has one. */
    void hedge(Predicate<String> passedOver) {
      if (standIns != null) {
        return;
      }
      Map<String, List<Integer>> plan = new TreeMap<>();
      for (int partition : partitions) {
        Optional<String> next = holder(now, partition, passedOver);
        if (next.isEmpty()) {
          return;
        }
        plan.computeIfAbsent(next.get(), _ -> new ArrayList<>()).add(partition);
      }
      List<Share> asked = new ArrayList<>();
      plan.forEach((name, some) -> asked.add(new Share(now, name, some, patient)));
      standIns = asked;
    }

    private boolean hasAnswered() {
      return reply.isDone() && !reply.isCompletedExceptionally();
    }

    private boolean areStandInsDone() {
      return standIns != null && standIns.stream().allMatch(Share::hasAnswered);
    }

    boolean hasEnded() {
      return reply.isDone() || areStandInsDone();
    }

    /** Once it has ended. */
    List<Answer<R>> answers() {
      if (standIns != null && !hasAnswered() && areStandInsDone()) {
        return standIns.stream().flatMap(share -> share.answers().stream()).toList();
      }
      return List.of(
          new Answer<>(machine, partitions, watched ? scheduler.join(reply) : await(reply)));
    }
  }
}
