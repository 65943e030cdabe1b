package aloof.sim;

import com.google.common.base.Throwables;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;

/** Runs a range of seeds, several at a time: {@code Sweep FIRST COUNT THREADS}. */
public final class Sweep {
  static final String FAILED = "FAILED: ";

  /** How often each notable thing happened in the seeds that passed. */
  final Map<String, Long> marks = new TreeMap<>();

  final Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();

  /** Stands for every event and message of the seeds that passed. */
  long fingerprint;

  Sweep(long first, int count, int threads) {
    this(first, count, threads, Trial::run);
  }

  Sweep(long first, int count, int threads, LongFunction<Simulation> trial) {
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (long seed = first; seed < first + count; seed++) {
        long thisSeed = seed;
        pool.execute(() -> play(thisSeed, trial));
      }
    }
  }

  private void play(long seed, LongFunction<Simulation> trial) {
    try {
      Simulation sim = trial.apply(seed);
      synchronized (marks) {
        sim.marks().forEach((what, times) -> marks.merge(what, times, Long::sum));
        fingerprint += sim.fingerprint();
        marks.merge("simulated seconds", sim.nanos() / 1_000_000_000, Long::sum);
      }
    } catch (RuntimeException | AssertionError e) {
      failures.put(seed, e);
      System.out.println(FAILED + summary(seed, e));
    }
  }

  private static String summary(long seed, Throwable e) {
    String text = e instanceof Simulation.Failure ? e.getMessage() : "Seed " + seed + ": " + e;
    return text.lines().findFirst().orElseThrow();
  }

  public static void main(String[] args) {
    int count = Integer.parseInt(args[1]);
    Sweep sweep = new Sweep(Long.parseLong(args[0]), count, Integer.parseInt(args[2]));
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
