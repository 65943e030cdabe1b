package aloof.storage.load;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Picks the holder that passes a piece on to the others. A large load takes as long as the bank's
 * slowest machine, so that one is spared the work. Safe for many threads.
 */
final class RelayChooser {
  private static final double MUCH_SLOWER = 1.3;

  private final Map<String, Integer> storeMicros = new ConcurrentHashMap<>();

  /** Notes what a machine says of its own pace. */
  void note(String machine, int micros) {
    storeMicros.put(machine, micros);
  }

  /**
   * The first, which spreads the work evenly, unless it is much slower than another. A member of
   * the catalog is the last resort, since it answers every machine's heartbeats too.
   */
  String choose(List<String> holders, Predicate<String> member) {
    List<String> others = holders.stream().filter(member.negate()).toList();
    List<String> machines = others.isEmpty() ? holders : others;
    String first = machines.getFirst();
    String quickest = Collections.min(machines, Comparator.comparingInt(this::micros));
    return storeMicros.containsKey(first) && micros(first) > MUCH_SLOWER * micros(quickest)
        ? quickest
        : first;
  }

  private int micros(String machine) {
    return storeMicros.getOrDefault(machine, Integer.MAX_VALUE);
  }
}
