package aloof.web.state;

import aloof.proto.VerdictChange;
import aloof.proto.VerdictTouches;
import aloof.proto.VerdictTouches.Touch;
import aloof.proto.VerdictsState;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Which records the last changes of verdicts were for, also those that altered nothing. A request
 * that has waited at its gateway must not overrule one that came meanwhile: its author may have
 * given up, and made that one herself.
 */
final class Touches {
  /** A request that has waited for more is refused, whatever they were for. */
  static final int KEPT = 4096;

  private final Deque<Touch> last = new ArrayDeque<>();
  private long count;

  long count() {
    return count;
  }

  /**
   * @param found the record's revision before the change
   */
  void add(VerdictChange change, long found) {
    count++;
    last.add(Touch.newBuilder().setId(change.getVerdict().getId()).setFound(found).build());
    if (last.size() > KEPT) {
      last.removeFirst();
    }
  }

  /** Those that led up to the revision which it names don't count, since its author saw them. */
  boolean overtook(VerdictChange change) {
    long since = count - change.getArrival();
    // Below 0 after a restore.
    return since < 0
        || since > last.size()
        || last.reversed().stream()
            .limit(since)
            .filter(touch -> touch.getId().equals(change.getVerdict().getId()))
            .anyMatch(touch -> touch.getFound() >= change.getReplaces());
  }

  void save(VerdictsState.Builder state) {
    if (count > 0) {
      state.getTouchesBuilder().setCount(count).addAllLast(last);
    }
  }

  void restore(VerdictTouches saved) {
    count = saved.getCount();
    last.clear();
    last.addAll(saved.getLastList());
  }
}
