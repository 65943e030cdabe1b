package aloof.solve.coordinator;

import aloof.proto.PhaseTime;
import aloof.task.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Where a run's time on the coordinator went. */
final class Phases {
  private final Scheduler scheduler;
  private final Map<String, Long> nanos = new LinkedHashMap<>();

  Phases(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void timed(String phase, Runnable work) {
    timed(
        phase,
        () -> {
          work.run();
          return true;
        });
  }

  <T> T timed(String phase, Supplier<T> work) {
    long start = scheduler.nanos();
    T result = work.get();
    nanos.merge(phase, scheduler.nanos() - start, Long::sum);
    return result;
  }

  List<PhaseTime> list() {
    return nanos.entrySet().stream()
        .map(
            phase ->
                PhaseTime.newBuilder()
                    .setName(phase.getKey())
                    .setSeconds(phase.getValue() / 1e9)
                    .build())
        .toList();
  }
}
