package aloof.raft;

import aloof.task.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The median of the members' wall clocks, so that no single one makes anything begin or end before
 * its time. Of two it is the earlier, since late can be made good and early can't. A peer's last
 * reading runs on by this process's steady clock, also while that peer is down.
 */
public final class GroupClock {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** As long as the members wait for each other, so that one that can lead can also compare. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Within this of the median, the own clock is taken, which doesn't jitter with the network. */
  private static final Duration CLOSE = Duration.ofSeconds(2);

  private final ReplicatedLog log;
  private final Scheduler scheduler;

  /** By seat, each peer's wall clock less the steady clock here, in milliseconds. */
  private final Map<Integer, Long> offsets = new ConcurrentHashMap<>();

  public GroupClock(ReplicatedLog log, Scheduler scheduler) {
    this.log = log;
    this.scheduler = scheduler;
  }

  public long now() {
    long own = scheduler.now().toEpochMilli();
    long steady = steady();
    long[] clocks =
        LongStream.concat(
                LongStream.of(own), offsets.values().stream().mapToLong(offset -> steady + offset))
            .sorted()
            .toArray();
    long median = clocks[(clocks.length - 1) / 2];
    return Math.abs(own - median) < CLOSE.toMillis() ? own : median;
  }

  /** A process that has just started may lead before it has heard of any other clock. */
  public void compareIfNew() {
    if (offsets.isEmpty()) {
      compare();
    }
  }

  public void compareForever() {
    while (true) {
      compare();
      scheduler.sleep(INTERVAL);
    }
  }

  public void compare() {
    log.peerClocks(TIMEOUT)
        .forEach((seat, clock) -> offsets.put(seat, clock.toEpochMilli() - steady()));
  }

  private long steady() {
    return Math.floorDiv(scheduler.nanos(), 1_000_000);
  }
}
