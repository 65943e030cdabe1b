package aloof.solve.consortium;

import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Question;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.RunScheduler;
import aloof.task.SerialQueue;
import aloof.timeline.RunClock;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The hub's calls to the banks. Each is repeated until it has exactly one reply, and the run's key
 * travels with them. Safe for many threads.
 */
final class Calls {
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Duration POLL = Duration.ofSeconds(1);

  final List<String> names;
  private final Question question;
  private final Banks banks;
  private final RunClock clock;
  private final RunScheduler scheduler;

  /** Names this hub. Whoever takes over a run has another. Never 0. */
  private final long attempt;

  private final AtomicLong serial = new AtomicLong();
  private final SerialQueue handovers;
  private final NavigableMap<Integer, String> hopeless = new ConcurrentSkipListMap<>();

  // Guarded by this.
  private final KeyRelay keys;
  private final Multiset<Integer> open = TreeMultiset.create();

  Calls(Question question, Banks banks, RunClock clock, RunScheduler scheduler) {
    this.clock = clock;
    this.question = question;
    this.banks = banks;
    this.scheduler = scheduler;
    names = banks.names();
    attempt = scheduler.randomLong() | 1;
    keys = new KeyRelay(names.size(), Math.floorMod(attempt >> 1, names.size()));
    handovers = new SerialQueue(scheduler);
  }

  /** Why the first of the banks that have said so can't go on. That call has then failed. */
  Optional<String> hopeless() {
    return Optional.ofNullable(hopeless.firstEntry()).map(Map.Entry::getValue);
  }

  /** The banks that owe a reply. */
  synchronized List<String> awaited() {
    return open.elementSet().stream().map(names::get).toList();
  }

  /** Blocks until the bank has taken the step. */
  BankReply ask(int bank, BankRequest.Builder step) {
    address(step);
    while (true) {
      while (Codec.needsKey(step) && isWaiting(bank)) {
        var _ = handovers.take(() -> isWaiting(bank) && handOver());
      }
      synchronized (this) {
        step.setKeys(keys.request(bank));
      }
      BankReply reply = insist(bank, step.build());
      if (!reply.getKeys().hasLacking() || !Codec.needsKey(step)) {
        return reply;
      }
    }
  }

  private BankRequest.Builder address(BankRequest.Builder step) {
    return step.setQuestion(question).setSerial(serial.incrementAndGet()).setAttempt(attempt);
  }

  private synchronized boolean isWaiting(int bank) {
    return keys.isWaiting(bank);
  }

  /** No step needs the key before every bank has answered one, and so has offered its own. */
  private boolean handOver() {
    KeyRelay.Handover due;
    synchronized (this) {
      due = keys.due().orElseThrow();
    }
    BankReply reply =
        insist(due.giver(), address(BankRequest.newBuilder().setKeys(due.request())).build());
    synchronized (this) {
      keys.finish(due, reply.getKeys());
    }
    return true;
  }

  private BankReply insist(int bank, BankRequest request) {
    synchronized (this) {
      if (open.add(bank, 1) == 0) {
        clock.awaits(awaited());
      }
    }
    try {
      while (true) {
        scheduler.check();
        Optional<BankReply> reply = call(bank, request);
        if (reply.isPresent()) {
          synchronized (this) {
            keys.hear(bank, request.getKeys(), reply.get().getKeys());
          }
          return reply.get();
        }
        scheduler.sleep(RETRY);
      }
    } finally {
      synchronized (this) {
        if (open.remove(bank, 1) == 1) {
          clock.awaits(awaited());
        }
      }
    }
  }

  /** Empty after an outage, or a reply to another request. */
  private Optional<BankReply> call(int bank, BankRequest request) {
    BankReply reply;
    try {
      CompletableFuture<BankReply> call = banks.call(names.get(bank), request);
      while (!scheduler.await(call, POLL)) {
        scheduler.check();
      }
      reply = scheduler.join(call);
    } catch (Unavailable _) {
      return Optional.empty();
    }
    if (!reply.getBank().equals(names.get(bank))
        || reply.getAttempt() != attempt
        || reply.getSerial() != request.getSerial()) {
      return Optional.empty();
    }
    if (!reply.getHopeless().isEmpty()) {
      hopeless.putIfAbsent(bank, reply.getHopeless());
      throw new Unavailable("A bank can't go on.");
    }
    return Optional.of(reply);
  }
}
