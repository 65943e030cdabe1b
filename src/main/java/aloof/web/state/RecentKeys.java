package aloof.web.state;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The keys of a machine's last commands, so that one committed twice is applied once. */
final class RecentKeys {
  /** Far more than can be committed while one command is being retried. */
  private static final int KEPT = 4096;

  private final SequencedSet<Long> keys = new LinkedHashSet<>();

  boolean contains(long key) {
    return keys.contains(key);
  }

  void add(long key) {
    keys.add(key);
    if (keys.size() > KEPT) {
      keys.removeFirst();
    }
  }

  Iterable<Long> saved() {
    return keys;
  }

  void restore(Collection<Long> saved) {
    keys.clear();
    keys.addAll(saved);
  }
}
