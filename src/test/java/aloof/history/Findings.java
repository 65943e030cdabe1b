package aloof.history;

import com.google.errorprone.annotations.FormatMethod;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What the checker found wrong, and how much it looked at. */
final class Findings {
  private static final int MOST_PRINTED = 40;

  enum Rule {
    /** Promise 1: a committed list is the pooled list of its snapshot. */
    POOLED_LIST,
    /** Promise 2: writes and snapshots take effect in an order that agrees with the clock. */
    ACKNOWLEDGED,
    /** Promise 3: a run without a list says so, and why. */
    NO_PARTIAL_LIST,
    /** Promise 4: a repeated request counts once, and an outcome never changes. */
    ONCE,
    /** Promise 5: what leaves a bank. */
    DISCLOSURE,
    /** Promise 5: the reported bytes. */
    BYTES,
    /** Faults cost only time: nothing valid is refused, and everything recovers. */
    PROGRESS
  }

  record Violation(Rule rule, String text) {}

  private final Set<Violation> violations = new LinkedHashSet<>();
  private final SortedMap<String, Long> counts = new TreeMap<>();

  @FormatMethod
  synchronized void require(boolean holds, Rule rule, String format, Object... arguments) {
    if (!holds) {
      violations.add(new Violation(rule, String.format(format, arguments)));
    }
  }

  synchronized void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  synchronized long count(String what) {
    return counts.getOrDefault(what, 0L);
  }

  synchronized List<Violation> violations() {
    return List.copyOf(violations);
  }

  @Override
  public synchronized String toString() {
    StringBuilder text = new StringBuilder();
    counts.forEach((what, count) -> text.append("%,12d  %s%n".formatted(count, what)));
    Map<Rule, List<Violation>> byRule =
        new TreeMap<>(violations.stream().collect(Collectors.groupingBy(Violation::rule)));
    for (List<Violation> ofRule : byRule.values()) {
      ofRule.stream()
          .limit(MOST_PRINTED)
          .forEach(v -> text.append("%s: %s%n".formatted(v.rule(), v.text())));
    }
    return text
        + (violations.isEmpty() ? "PASSED" : "FAILED: " + violations.size() + " violations");
  }
}
