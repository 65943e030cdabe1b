package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.model.Limits;
import aloof.proto.RunRecord;
import aloof.proto.TimeWindow;
import com.google.common.math.LongMath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Keeps windows from dating a record. A list tells on which side of each edge its records lie, and
 * event times never change, so it is the edges of all time that must be few.
 *
 * <p>Midnight in UTC is always an edge. Each day may get one more from a window of whole days,
 * since days begin at other times elsewhere, and three from the schedule, however often that is set
 * anew. They are read from the history, which a bank gets back after a loss. Not thread-safe.
 */
final class WindowEdges {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** By how much a day is longer or shorter when the clocks change. */
  private static final long SHIFT_MILLIS = Duration.ofHours(1).toMillis();

  private static final int BY_WHOLE_DAYS = 1;

  private final History history;
  private final NavigableSet<Long> byOperator = new TreeSet<>();
  private final NavigableSet<Long> bySchedule = new TreeSet<>();

  /**
   * Of members' own questions, which most banks decline. Kept apart, so that such a request neither
   * takes the operator's edge nor gives it another.
   */
  private final NavigableSet<Long> byMembers = new TreeSet<>();

  private long lastRun;

  WindowEdges(History history) {
    this.history = history;
  }

  boolean allows(RunRecord run) {
    if (!newEdges(run).isEmpty()) {
      List<RunRecord> unread = new ArrayList<>();
      long after = lastRun;
      history.walkRuns(
          other -> {
            long id = other.getQuestion().getRun();
            if (id > after && !newEdges(other).isEmpty()) {
              unread.add(other);
            }
            return id > after;
          });
      // Whatever became of them: a run that another bank declined may have been answered here.
      unread.reversed().forEach(this::add);
      add(run);
    }
    return newEdges(run).isEmpty();
  }

  /** Whether an allowed run needs an edge that only members have cut. */
  boolean cutsForMembers(RunRecord run) {
    return edges(run).anyMatch(at -> byMembers.contains(at) && isUncut(at));
  }

  /** Before a schedule's first night, a member may be the first to ask its window. */
  private static boolean isSchedules(RunRecord run) {
    return run.getRequestedBy().equals(Ledger.SCHEDULE)
        || (run.getRoutine()
            && run.getStanding().getWindow().equals(run.getQuestion().getWindow()));
  }

  /** Takes in all of a run's edges, or none. */
  private void add(RunRecord run) {
    lastRun = Math.max(lastRun, run.getQuestion().getRun());
    boolean scheduled = isSchedules(run);
    if (!scheduled && !isWholeDays(run.getQuestion().getWindow())) {
      return;
    }
    NavigableSet<Long> edges = edgesOf(run);
    List<Long> added = newEdges(run);
    edges.addAll(added);
    if (added.stream()
        .anyMatch(
            at -> inDayOf(at, edges) > (scheduled ? Limits.SCHEDULES_EDGES : BY_WHOLE_DAYS))) {
      added.forEach(edges::remove);
    }
  }

  private List<Long> newEdges(RunRecord run) {
    return edges(run).distinct().filter(at -> isUncut(at) && !edgesOf(run).contains(at)).toList();
  }

  private static Stream<Long> edges(RunRecord run) {
    TimeWindow window = run.getQuestion().getWindow();
    return Stream.of(
        window.getSince(),
        window.getSince() - window.getLateMillis(),
        window.getUntil(),
        run.getQuestion().getNeighborsBefore());
  }

  private boolean isUncut(long at) {
    return at % DAY_MILLIS != 0 && !byOperator.contains(at) && !bySchedule.contains(at);
  }

  private NavigableSet<Long> edgesOf(RunRecord run) {
    if (isSchedules(run)) {
      return bySchedule;
    }
    return Admission.isMembers(run) ? byMembers : byOperator;
  }

  private static int inDayOf(long at, NavigableSet<Long> edges) {
    long midnight = at - Math.floorMod(at, DAY_MILLIS);
    return edges.subSet(midnight, LongMath.saturatedAdd(midnight, DAY_MILLIS)).size();
  }

  /** One with an open end is longer than any day. */
  private static boolean isWholeDays(TimeWindow window) {
    long length = window.getUntil() - window.getSince();
    return !(window.hasSince() && window.hasUntil())
        || LongStream.of(length - SHIFT_MILLIS, length, length + SHIFT_MILLIS)
            .anyMatch(days -> days > 0 && days % DAY_MILLIS == 0);
  }
}
