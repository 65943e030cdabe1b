package aloof.storage.load;

import aloof.model.Unavailable;
import aloof.rpc.Method;
import aloof.storage.catalog.BankCaller;
import aloof.task.Scheduler;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Asks one machine about each of some partitions, with one call to each machine. What a machine
 * fails to answer goes to the partition's next.
 *
 * @param down says at once whether a machine is known to be down, which ends the wait for it
 * @param behind whether a holder had better be asked about a partition after the other holders
 */
public record Fanout(
    Supplier<Target> target,
    Predicate<String> down,
    BiPredicate<Integer, String> behind,
    BankCaller peers,
    Scheduler scheduler) {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  /** Makes one machine's request. */
  public interface Question<Q> {
    /** With {@code patient}, the machine should answer even if it has to fetch much first. */
    Q about(List<Integer> partitions, boolean patient);
  }

  /** One machine's reply. */
  public record Answer<R>(String machine, List<Integer> partitions, R reply) {}

  public Fanout(
      Supplier<Target> target, Predicate<String> down, BankCaller peers, Scheduler scheduler) {
    this(target, down, (_, _) -> false, peers, scheduler);
  }

  /** For a client, which hears no heartbeats. */
  Fanout(Supplier<Target> target, BankCaller peers, Scheduler scheduler) {
    this(target, _ -> false, peers, scheduler);
  }

  Fanout withBehind(BiPredicate<Integer, String> others) {
    return new Fanout(target, down, others, peers, scheduler);
  }

  /** Tries the holders and one more machine. For a node, whose own caller will try again. */
  public <Q extends Message, R extends Message> List<Answer<R>> briefly(
      Collection<Integer> partitions, Method<Q, R> method, Question<Q> question) {
    var call = new FanoutCall<>(this, partitions, Map.of(), method, question);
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
    var call = new FanoutCall<>(this, partitions, except, method, question);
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
}
