package aloof.timeline;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Lane;
import aloof.proto.Phase;
import aloof.proto.PhaseTime;
import aloof.proto.Timeline;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StopwatchTest {
  private static final long REQUEST = 1_000_000;
  private long millis;

  private Stopwatch begin() {
    var blank = Timeline.newBuilder().setRequestedAt(REQUEST);
    List.of("a", "b").forEach(bank -> blank.addLanesBuilder().setName(bank));
    return new Stopwatch(blank.build(), false, () -> REQUEST + millis);
  }

  private static Map<String, Double> phases(Stopwatch watch) {
    return watch.phases().stream()
        .collect(Collectors.toMap(PhaseTime::getName, PhaseTime::getSeconds));
  }

  private static long sum(List<Long> slices) {
    return slices.stream().mapToLong(Long::longValue).sum();
  }

  @Test
  void everyMillisecondIsBookedOnceAlsoOverAFailover() {
    Stopwatch watch = begin();
    watch.enter(Phase.INDEXES);
    watch.awaits(List.of("a", "b"));
    millis = 100;
    watch.ready("a");
    millis = 78_100;
    watch.ready("b");
    millis = 79_000;
    watch.awaits(List.of("a"));
    millis = 80_000;

    Timeline saved = watch.read();
    millis = 83_000;
    Stopwatch next = new Stopwatch(saved, true, () -> REQUEST + millis);
    next.ready("a");
    next.ready("b");
    next.enter(Phase.CERTIFICATES);
    next.awaits(List.of("b"));
    millis = 83_500;
    next.stop();
    millis = 83_600;

    assertEquals(
        Map.of(
            "snapshot", 78.1, "indexes", 1.9, "failover", 3.0, "certificates", 0.5, "commit", 0.1),
        phases(next));
    Timeline timeline = next.read();
    assertEquals(
        List.of(1000L, 78_500L),
        timeline.getLanesList().stream().map(Lane::getAloneMillis).toList());
    assertEquals(2000, sum(timeline.getLanes(0).getAwaitedList()));
    assertEquals(80_500, sum(timeline.getAnyAwaitedList()));
    assertEquals(
        List.of(
            Tracks.span(Phase.SNAPSHOT, 0, 78_100),
            Tracks.span(Phase.FAILOVER, 80_000, 83_000),
            Tracks.span(Phase.INDEXES, 78_100, 79_000),
            Tracks.span(Phase.CERTIFICATES, 83_000, 83_500)),
        timeline.getLanes(1).getSeenList());
  }

  @Test
  void aBankThatNeverComesIsLastAtTheDeadline() {
    Stopwatch watch = begin();
    watch.ready("a");
    millis = 6 * 3_600_000;
    watch.stop();
    Lane absent = watch.read().getLanes(1);
    assertEquals(List.of(Tracks.span(Phase.SNAPSHOT, 0, millis)), absent.getSeenList());
    assertEquals(millis, absent.getAloneMillis());
    assertEquals(27, absent.getAwaitedCount());
  }
}
