package aloof.solve.consortium;

import static aloof.proto.Phase.BOUNDS_AND_SCORES;
import static aloof.proto.Phase.CERTIFICATES;
import static aloof.proto.Phase.INDEXES;
import static aloof.proto.Phase.LAST_CANDIDATES;

import aloof.proto.PhaseTime;
import aloof.task.Scheduler;
import aloof.timeline.RunClock;
import aloof.timeline.Stopwatch;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Where a run stands, and where its time went. The transitions are:
 *
 * <pre>
 * COUNTING   -> RECALLING   every bank has opened its indexes, and the run has a precedent
 * COUNTING   -> SETTLING    the same without a precedent
 * RECALLING  -> SETTLING    every bank has sent its candidates of the last like run
 * SETTLING   -> CERTIFYING  no bank has an open record, and no candidate is without a verdict
 * CERTIFYING -> SETTLING    a bank has found open records after all, as after a failover
 * </pre>
 */
final class Phases {
  enum Phase {
    COUNTING(INDEXES),
    RECALLING(LAST_CANDIDATES),
    SETTLING(BOUNDS_AND_SCORES),
    CERTIFYING(CERTIFICATES);

    private final aloof.proto.Phase shown;

    Phase(aloof.proto.Phase shown) {
      this.shown = shown;
    }
  }

  private final RunClock clock;
  private final Scheduler scheduler;
  private final Map<Phase, Long> nanos = new EnumMap<>(Phase.class);
  private Phase phase = Phase.COUNTING;
  private long since;

  Phases(RunClock clock, Scheduler scheduler) {
    this.clock = clock;
    clock.enter(phase.shown);
    this.scheduler = scheduler;
    since = scheduler.nanos();
  }

  Phase now() {
    return phase;
  }

  void enter(Phase next) {
    long now = scheduler.nanos();
    nanos.merge(phase, now - since, Long::sum);
    since = now;
    phase = next;
    clock.enter(next.shown);
  }

  List<PhaseTime> list() {
    enter(phase);
    return nanos.entrySet().stream()
        .map(
            time ->
                PhaseTime.newBuilder()
                    .setName(Stopwatch.name(time.getKey().shown))
                    .setSeconds(time.getValue() / 1e9)
                    .build())
        .toList();
  }
}
