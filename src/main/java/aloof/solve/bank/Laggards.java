package aloof.solve.bank;

import com.google.common.math.Quantiles;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The machines whose searches have lately taken longest. Every step waits for its last machine, and
 * these have enough to do with their own records and the exact searches. So probes leave them out.
 * It outlasts a run, since a slow processor or a crowded host does too. Safe for many threads.
 */
final class Laggards {
  /** A probe goes without one machine in this many, at most. */
  private static final int ONE_IN = 10;

  /** The least that a laggard takes, in medians. */
  private static final double LAG = 1.4;

  /** A shorter search says more of the machine's other work than of its speed. */
  private static final long LEAST_MICROS = 50_000;

  /** The weight of the latest search. */
  private static final double WEIGHT = 0.3;

  /** By node: its searches' times, in medians. */
  private final Map<String, Double> lags = new TreeMap<>();

  /** Takes the times that some nodes took for the same search. */
  synchronized void observe(Map<String, Long> micros) {
    double median = micros.size() < ONE_IN ? 0 : Quantiles.median().compute(micros.values());
    if (median >= LEAST_MICROS) {
      micros.forEach(
          (node, time) ->
              lags.merge(node, (double) time / median, (old, now) -> old + WEIGHT * (now - old)));
    }
  }

  /** Of a bank with so many sections. */
  synchronized Set<String> slowest(int sections) {
    return lags.entrySet().stream()
        .filter(lag -> lag.getValue() >= LAG)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(sections / ONE_IN)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
