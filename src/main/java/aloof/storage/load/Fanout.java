package aloof.storage.load;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.rpc.Method;
import aloof.storage.catalog.BankCaller;
import aloof.task.Scheduler;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Asks one machine about each of some partitions, with one call to each machine. What a machine
 * fails to answer goes to the partition's next.
 *
 * @param down says at once whether a machine is known to be down, which ends the wait for it
 */
public record Fanout(
    Supplier<Target> target, Predicate<String> down, BankCaller peers, Scheduler scheduler) {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  /** Makes one machine's request. */
  public interface Question<Q> {
    /** With {@code patient}, the machine should answer even if it has to fetch much first. */
    Q about(List<Integer> partitions, boolean patient);
  }

  /** One machine's reply. */
  public record Answer<R>(String machine, List<Integer> partitions, R reply) {}

  /** For a client, which hears no heartbeats. */
  Fanout(Supplier<Target> target, BankCaller peers, Scheduler scheduler) {
    this(target, _ -> false, peers, scheduler);
  }

  /** Tries the holders and one more machine. For a node, whose own caller will try again. */
  public <Q extends Message, R extends Message> List<Answer<R>> briefly(
      Collection<Integer> partitions, Method<Q, R> method, Question<Q> question) {
    var call = new Call<>(this, partitions, Map.of(), method, question);
    for (int round = 0; !call.open.isEmpty(); round++) {
      if (round > target.get().placement().copies() || !call.round(false)) {
        throw new Unavailable(call.problem);
      }
    }
    return call.answers;
  }

  /**
   * Tries all machines, again and again, until its patience ends.
   *
   * @param except for some partitions, a machine that is not to be asked
   */
  <Q extends Message, R extends Message> List<Answer<R>> insist(
      Collection<Integer> partitions,
      Map<Integer, String> except,
      Method<Q, R> method,
      Question<Q> question) {
    var call = new Call<>(this, partitions, except, method, question);
    Long patientSince = null;
    while (!call.open.isEmpty()) {
      if (call.round(patientSince != null)) {
        continue;
      }
      // Every machine has had its turn. Now they get time to catch up.
      patientSince = patientSince == null ? peers.listenedNanos() : patientSince;
      if (peers.listenedNanos() - patientSince > BankCaller.PATIENCE.toNanos()) {
        throw new Unavailable(call.problem);
      }
      call.failed.clear();
      scheduler.sleep(RETRY_PAUSE);
    }
    return call.answers;
  }

  private <Q extends Message, R extends Message> CompletableFuture<R> ask(
      Target now, String machine, Method<Q, R> method, Q request) {
    // One that was down before is being asked as a last resort.
    boolean lastResort = now.down().contains(machine);
    return scheduler.fork(
        "ask",
        () ->
            peers.call(
                now.address(machine),
                method,
                request,
                TIMEOUT,
                () -> !lastResort && down.test(machine)));
  }

  private static final class Call<Q extends Message, R extends Message> {
    final NavigableSet<Integer> open;
    final Set<String> failed = new HashSet<>();
    final List<Answer<R>> answers = new ArrayList<>();
    String problem = "Too few of the bank's machines answer.";
    private final Fanout fanout;
    private final Map<Integer, String> except;
    private final Method<Q, R> method;
    private final Question<Q> question;

    Call(
        Fanout fanout,
        Collection<Integer> partitions,
        Map<Integer, String> except,
        Method<Q, R> method,
        Question<Q> question) {
      this.fanout = fanout;
      this.open = new TreeSet<>(partitions);
      this.except = except;
      this.method = method;
      this.question = question;
    }

    /** Says whether there was a machine left to ask. */
    boolean round(boolean patient) {
      Target now = fanout.target.get();
      Map<String, List<Integer>> plan = new TreeMap<>();
      for (int partition : open) {
        fanout.peers.bestFirst(now.placement().candidates(partition), now.down()).stream()
            .map(BankMachine::getName)
            .filter(name -> !failed.contains(name) && !name.equals(except.get(partition)))
            .findFirst()
            .ifPresent(name -> plan.computeIfAbsent(name, _ -> new ArrayList<>()).add(partition));
      }
      Map<String, CompletableFuture<R>> replies = new TreeMap<>();
      plan.forEach(
          (name, share) ->
              replies.put(name, fanout.ask(now, name, method, question.about(share, patient))));
      plan.forEach(
          (name, share) -> {
            try {
              R reply = fanout.scheduler.join(Objects.requireNonNull(replies.get(name)));
              answers.add(new Answer<>(name, share, reply));
              share.forEach(open::remove);
            } catch (Unavailable e) {
              failed.add(name);
              problem = String.valueOf(e.getMessage());
            }
          });
      return !plan.isEmpty();
    }
  }
}
