package aloof.gateway.privacy;

import static aloof.ledger.Nightly.due;

import aloof.ledger.History;
import aloof.proto.RunRecord;
import aloof.raft.GroupClock;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Dates what a bank has spent by two clocks: its gateways' median, which stamps the log, and the
 * coordinators', which stamps the runs. Each stamp is compared only with its own clock, so a steady
 * error changes nothing.
 *
 * <p>A span has passed only when both say so. The right one says so no sooner than it has, so one
 * wrong clock frees nothing. A stamp more than a day ahead of its own clock shows which is the
 * wrong one, and the other decides alone. Else one mistake could hold a limit for years.
 */
final class Clocks {
  private static final long FAR_AHEAD = Duration.ofDays(1).toMillis();

  /** The longest span of any limit, and a run that began before it. */
  private static final long REMEMBERED = RunLimits.MONTH.plus(LostEntries.RUN_LENGTH).toMillis();

  /**
   * Both clocks at one moment.
   *
   * @param ledger no later than the coordinators' time
   * @param recent the runs that may be young by that clock
   * @param scheduled those of them that the schedule asked for, newest first
   */
  record Now(long own, long ledger, Map<Long, RunRecord> recent, List<RunRecord> scheduled) {
    /** Whether what a run spent at {@code at}, by the gateway's clock, is in the last span. */
    boolean within(Duration span, long run, long at) {
      RunRecord record = dated(run);
      return (isPlausible(at) && at > own - span.toMillis())
          || (record != null && end(record) > ledger - span.toMillis());
    }

    /** When a span will have passed since a run was due and since {@code at}, or 0 if it has. */
    long over(Duration span, long run, long at) {
      RunRecord record = dated(run);
      long byOwn = at + span.toMillis();
      return Math.max(
          isPlausible(at) && byOwn > own ? byOwn : 0,
          record != null && due(record) + span.toMillis() > ledger
              ? due(record) + span.toMillis()
              : 0);
    }

    /**
     * The gateway's time at an earlier time of the coordinators, from that of its last work in a
     * run. The bank may have been away at first, so the time between is the coordinators' word.
     */
    long ownTimeAt(long earlier, RunRecord run, long lastAt) {
      return lastAt - Math.max(0, Math.min(end(run), ledger) - earlier);
    }

    /** For what has only the coordinators' stamps. It is late only if both clocks are. */
    long earlier() {
      return Math.min(own, ledger);
    }

    boolean isPlausible(long at) {
      return at <= own + FAR_AHEAD;
    }

    private @Nullable RunRecord dated(long run) {
      RunRecord record = recent.get(run);
      return record == null || record.getRequestedAt() > ledger + FAR_AHEAD ? null : record;
    }

    /** By the coordinators' clock, nothing is asked of a bank in this run any later. */
    private static long end(RunRecord run) {
      boolean running = run.getStatus() == RunRecord.Status.RUNNING;
      return Math.max(
          run.getRequestedAt(),
          running ? run.getDeadline() : Math.min(run.getEndedAt(), run.getDeadline()));
    }
  }

  private final History history;
  private final GroupClock gateways;
  private final Scheduler scheduler;

  // Guarded by this.
  private long revision = -1;
  private Map<Long, RunRecord> recent = Map.of();
  private List<RunRecord> scheduled = List.of();

  /** When the newest run was asked for, and the monotonic time at which that was first read. */
  private long newest;

  private long newestSeen;

  Clocks(History history, GroupClock gateways, Scheduler scheduler) {
    this.gateways = gateways;
    this.history = history;
    this.scheduler = scheduler;
  }

  synchronized Now now() {
    long current = history.revision();
    if (revision != current) {
      long asked = history.runs(1).stream().mapToLong(RunRecord::getRequestedAt).sum();
      if (revision < 0 || asked != newest) {
        newest = asked;
        newestSeen = scheduler.nanos();
      }
      Map<Long, RunRecord> runs = new LinkedHashMap<>();
      history.walkRuns(
          run -> {
            runs.put(run.getQuestion().getRun(), run);
            return run.getRequestedAt() > asked - REMEMBERED;
          });
      recent = runs;
      scheduled = runs.values().stream().filter(Nights::isScheduled).toList();
      revision = current;
    }
    long passed = Duration.ofNanos(scheduler.nanos() - newestSeen).toMillis();
    return new Now(own(), newest + passed, recent, scheduled);
  }

  /** For reports. Between runs the coordinators' time is not known, and all would seem young. */
  Now ownAlone() {
    long own = own();
    return new Now(own, own, Map.of(), List.of());
  }

  /** A gateway that has just started may lead before it has heard of another's clock. */
  void compareIfNew() {
    gateways.compareIfNew();
  }

  long own() {
    return gateways.now();
  }
}
