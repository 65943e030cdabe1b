package aloof.sim;

import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;

/** Runs a range of seeds, several at a time: {@code Sweep FIRST COUNT THREADS [KIND|SCENE]}. */
public final class Sweep {
  static final String FAILED = "FAILED: ";

  /** A seed takes seconds, and a loop that never waits stops the simulated clock. */
  private static final Duration SEED_LIMIT = Duration.ofMinutes(5);

  private static final Duration LOOK_AGAIN = Duration.ofMillis(250);

  /** How often each notable thing happened in the seeds that passed. */
  final Map<String, Long> marks = new TreeMap<>();

  final Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();

  /** Stands for every event and message of the seeds that passed. */
  long fingerprint;

  Sweep(long first, int count, int threads) {
    this(first, count, threads, Trial::run);
  }

  Sweep(long first, int count, int threads, LongFunction<Simulation> trial) {
    this(first, count, threads, trial, SEED_LIMIT);
  }

  Sweep(long first, int count, int threads, LongFunction<Simulation> trial, Duration limit) {
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (long seed = first; seed < first + count; seed++) {
        long thisSeed = seed;
        pool.execute(() -> play(thisSeed, trial, limit));
      }
    }
  }

  private void play(long seed, LongFunction<Simulation> trial, Duration limit) {
    var outcome = new FutureTask<>(() -> trial.apply(seed));
    // A hung seed can't be stopped, so it gets a thread that nothing waits for.
    Thread player = Thread.ofPlatform().daemon().name("seed " + seed).start(outcome);
    try {
      Simulation sim = await(outcome, player, limit);
      synchronized (marks) {
        sim.marks().forEach((what, times) -> marks.merge(what, times, Long::sum));
        fingerprint += sim.fingerprint();
        marks.merge("simulated seconds", sim.nanos() / 1_000_000_000, Long::sum);
      }
    } catch (ExecutionException e) {
      fail(seed, e.getCause());
    } catch (TimeoutException _) {
      var hang = new TimeoutException("It hangs: no end within " + limit.toSeconds() + " s.");
      hang.setStackTrace(player.getStackTrace());
      fail(seed, hang);
    }
  }

  /** The limit counts the time that the seed computes or is blocked, but no wait for a core. */
  private static Simulation await(FutureTask<Simulation> outcome, Thread player, Duration limit)
      throws ExecutionException, TimeoutException {
    for (Duration blocked = Duration.ZERO; ; ) {
      try {
        return Uninterruptibles.getUninterruptibly(outcome, LOOK_AGAIN);
      } catch (TimeoutException e) {
        if (player.getState() != Thread.State.RUNNABLE) {
          blocked = blocked.plus(LOOK_AGAIN);
        }
        long computed = ManagementFactory.getThreadMXBean().getThreadCpuTime(player.threadId());
        if (blocked.plusNanos(computed).compareTo(limit) > 0) {
          throw e;
        }
      }
    }
  }

  private void fail(long seed, Throwable cause) {
    failures.put(seed, cause);
    System.out.println(FAILED + summary(seed, cause));
  }

  private static String summary(long seed, Throwable e) {
    String text = e instanceof Simulation.Failure ? e.getMessage() : "Seed " + seed + ": " + e;
    return text.lines().findFirst().orElseThrow();
  }

  private static LongFunction<Simulation> named(String name) {
    Trial.Kind kind = Enums.getIfPresent(Trial.Kind.class, name).orNull();
    return kind == null ? Scene.valueOf(name)::play : seed -> Trial.run(seed, kind);
  }

  public static void main(String[] args) {
    int count = Integer.parseInt(args[1]);
    Sweep sweep =
        new Sweep(
            Long.parseLong(args[0]),
            count,
            Integer.parseInt(args[2]),
            named(args.length > 3 ? args[3].toUpperCase(Locale.ROOT) : Trial.Kind.PLAIN.name()));
    sweep.marks.forEach((what, times) -> System.out.printf("%12d %s%n", times, what));
    sweep.failures.values().stream()
        .limit(1)
        .map(Throwables::getStackTraceAsString)
        .forEach(System.out::println);
    System.out.println("fingerprint " + sweep.fingerprint);
    System.out.println(count - sweep.failures.size() + " of " + count + " seeds passed");
    System.exit(sweep.failures.isEmpty() ? 0 : 1);
  }
}
