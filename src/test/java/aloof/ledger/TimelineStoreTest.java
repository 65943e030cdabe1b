package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.Timeline;
import aloof.raft.MemoryLog;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TimelineStoreTest {
  private static long requestedAt(int night) {
    return Duration.ofDays(20_000 + night).toMillis();
  }

  private static RunRecord run(int night) {
    return RunRecord.newBuilder()
        .setQuestion(Question.newBuilder().setRun(night))
        .setRequestedAt(requestedAt(night))
        .build();
  }

  @Test
  void aTimelineIsKeptForThirtyDays() {
    MemoryLog log = new MemoryLog();
    TimelineStore store = new TimelineStore(log);
    log.register(store);
    for (int night = 1; night <= 40; night++) {
      store.keep(Timeline.newBuilder().setRun(night).setRequestedAt(requestedAt(night)).build());
    }
    assertTrue(store.find(run(9)).isEmpty());
    assertEquals(10, store.find(run(10)).orElseThrow().getRun());
    assertEquals(31, log.files(store.name()).names("").size());
  }
}
