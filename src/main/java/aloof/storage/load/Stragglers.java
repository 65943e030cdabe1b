package aloof.storage.load;

import aloof.task.Scheduler;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells a slow machine from a busy bank: it is among the last tenth of those that were asked, and
 * long behind the rest. Safe for many threads.
 */
public final class Stragglers {
  /**
   * About what a second holder takes to read a partition's ids from its disk. Waiting as long as
   * the cure would take costs at most twice the best choice in hindsight.
   */
  private static final Duration STAND_IN_TIME = Duration.ofMillis(1500);

  /** Longer than a machine takes to give up a silent one that it passes pieces on to. */
  private static final Duration LONE_TIME = Duration.ofSeconds(7);

  private final Scheduler scheduler;
  private final int patiences;
  private final Set<String> asked = new HashSet<>();
  private final Multiset<String> owing = HashMultiset.create();
  private final Set<String> late = new HashSet<>();
  private long firstAskedAt;
  private long movedAt;
  private long tailAt;
  private boolean inTail;

  Stragglers(Scheduler scheduler) {
    this(scheduler, 1);
  }

  private Stragglers(Scheduler scheduler, int patiences) {
    this.scheduler = scheduler;
    this.patiences = patiences;
  }

  /** A relay first needs time to find a straggler of its own, and to hear the stand-ins. */
  public static Stragglers ofRelays(Scheduler scheduler) {
    return new Stragglers(scheduler, 3);
  }

  /** How long to wait for the last machine, once the others have taken this long. */
  public static Duration patience(long othersNanos) {
    return STAND_IN_TIME.plusNanos(othersNanos / 2);
  }

  public synchronized void asked(String machine) {
    if (asked.isEmpty()) {
      firstAskedAt = scheduler.nanos();
    }
    movedAt = owing.isEmpty() ? scheduler.nanos() : movedAt;
    asked.add(machine);
    owing.add(machine);
    noteTail();
  }

  public synchronized void answered(String machine) {
    movedAt = scheduler.nanos();
    owing.remove(machine);
    noteTail();
  }

  private void noteTail() {
    int left = owing.elementSet().size();
    boolean tail = left > 0 && left < asked.size() && left <= Math.ceilDiv(asked.size(), 10);
    if (tail && !inTail) {
      tailAt = scheduler.nanos();
    }
    inTail = tail;
  }

  /** Once so, always so. */
  public synchronized boolean isLate(String machine) {
    if (inTail
        && scheduler.nanos() - tailAt > patiences * patience(tailAt - firstAskedAt).toNanos()) {
      late.addAll(owing);
    }
    return late.contains(machine);
  }

  /** The same, but a machine that has none to be compared with is late once it is stuck. */
  synchronized boolean isLateOrStuck(String machine) {
    if (asked.size() == 1 && scheduler.nanos() - movedAt > LONE_TIME.toNanos()) {
      late.addAll(owing);
    }
    return isLate(machine);
  }
}
