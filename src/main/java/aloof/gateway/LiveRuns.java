package aloof.gateway;

import aloof.ledger.History;
import aloof.model.Unavailable;
import aloof.proto.RunRecord;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** The coordinator's view of the running runs, fetched only while someone at the bank looks. */
final class LiveRuns {
  private static final Duration FRESH = Duration.ofMillis(500);

  private final History history;
  private final ConsortiumClient consortium;
  private final Scheduler scheduler;
  private final AtomicBoolean fetching = new AtomicBoolean();
  private volatile List<RunRecord> fetched = List.of();

  LiveRuns(History history, ConsortiumClient consortium, Scheduler scheduler) {
    this.history = history;
    this.consortium = consortium.withPatience(Duration.ofSeconds(3));
    this.scheduler = scheduler;
  }

  /** Never blocks. A run that has not been fetched yet appears as it was at its start. */
  List<RunRecord> get() {
    List<RunRecord> running = history.running();
    if (!running.isEmpty() && fetching.compareAndSet(false, true)) {
      scheduler.start("fetch live runs", this::fetch);
    }
    return running.stream()
        .map(
            run ->
                fetched.stream()
                    .filter(live -> live.getQuestion().getRun() == run.getQuestion().getRun())
                    .findFirst()
                    .orElse(run))
        .toList();
  }

  private void fetch() {
    try {
      fetched = consortium.overview().getRunningList();
      scheduler.sleep(FRESH);
    } catch (Unavailable e) {
      fetched = List.of();
    } finally {
      fetching.set(false);
    }
  }
}
