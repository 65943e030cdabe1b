package aloof.solve.bank;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The machines whose searches have lately taken longest. Every step waits for its last machine, so
 * probes leave these out, and {@link Reserves} take some of their exact searches. It outlasts a
 * run, since a slow processor or a crowded host does too. Safe for many threads.
 */
final class Laggards {
  /** One machine in this many is among the {@link #slowest}, at most. */
  private static final int ONE_IN = 10;

  /** Even a small bank can have this many, as long as they are a third of it at most. */
  private static final int FEW = 2;

  /** The least that a laggard takes, in medians. */
  private static final double LAG = 1.4;

  /** It stays one down to here, since its helpers raise a small bank's median. */
  private static final double RECOVERED = 1.2;

  /** A longer time is a pause. So a laggard keeps some searches, which show when it recovers. */
  private static final double MOST_LAG = 4;

  /** A shorter search says more of the machine's other work than of its speed. */
  private static final long LEAST_MICROS = 50_000;

  /** A search's weight falls to 1/e once the median node has searched for this long since. */
  private static final double MEMORY_MICROS = 2.5e6;

  /** A node begins as if it had kept pace for this long, so that no single hiccup marks it. */
  private static final double CREDIT_MICROS = 500_000;

  /** Fading sums of a node's times, and of the medians of the same searches. */
  private record Times(double own, double medians, boolean lagging) {
    static final Times FIRST = new Times(CREDIT_MICROS, CREDIT_MICROS, false);

    Times after(double time, double median) {
      double weight = Math.exp(-median / MEMORY_MICROS);
      double ownNow = weight * own + Math.min(time, MOST_LAG * median);
      double mediansNow = weight * medians + median;
      return new Times(ownNow, mediansNow, ownNow >= (lagging ? RECOVERED : LAG) * mediansNow);
    }

    double lag() {
      return own / medians;
    }
  }

  private final Map<String, Times> times = new TreeMap<>();

  /** Takes the times that some nodes took for the same search. */
  void observe(Map<String, Long> micros) {
    observe(micros, Set.of());
  }

  /** The excused ones only count for the median. */
  synchronized void observe(Map<String, Long> micros, Set<String> excused) {
    double median = micros.size() < 3 ? 0 : Quantiles.median().compute(micros.values());
    if (median >= LEAST_MICROS) {
      Maps.filterKeys(micros, node -> !excused.contains(node))
          .forEach(
              (node, time) ->
                  times.put(
                      node, times.getOrDefault(node, Times.FIRST).after((double) time, median)));
    }
  }

  synchronized boolean lags(String node) {
    return times.getOrDefault(node, Times.FIRST).lagging;
  }

  /** The few that a bank with so many sections can do without. */
  synchronized Set<String> slowest(int sections) {
    return times.keySet().stream()
        .filter(this::lags)
        .sorted(Comparator.comparingDouble(this::lag).reversed())
        .limit(few(sections))
        .collect(Collectors.toSet());
  }

  static int few(int sections) {
    return Math.max(sections / ONE_IN, Math.min(FEW, sections / 3));
  }

  /** How many times as long as the median a node's searches take. */
  synchronized double lag(String node) {
    return times.getOrDefault(node, Times.FIRST).lag();
  }
}
