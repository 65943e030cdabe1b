package aloof.timeline;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ledger.TimelineJson;
import aloof.ledger.TimelineJson.Straggler;
import aloof.ledger.TimelineJson.TimelinePhase;
import aloof.ledger.TimelineJson.Waits;
import aloof.proto.Lane;
import aloof.proto.LeaderReply;
import aloof.proto.Phase;
import aloof.proto.RunRecord;
import aloof.proto.Timeline;
import aloof.proto.Times;
import aloof.proto.Track;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimelineJsonTest {
  private static final int MILLIS = 10_000;

  private static Track track(long from, long to, Integer... shares) {
    return Track.newBuilder()
        .setFrom(from)
        .setTo(to)
        .setSliceMillis(to - from)
        .addAllShares(List.of(shares))
        .build();
  }

  /** Shares are in thousandths, and in the order of {@link Activity}. */
  private static Lane lane(String name, long finished, Integer... shares) {
    var times = Times.newBuilder().addSpans(Tracks.span(Phase.PROBES, 0, finished));
    return Lane.newBuilder().setName(name).setTimes(times.setRun(track(0, MILLIS, shares))).build();
  }

  private static Lane usual(String name) {
    return lane(name, 3000, 300, 0, 0, 0, 0, 700);
  }

  /** The run waited for the lanes' bank for 5 s, for others for 4, and for none for 1. */
  private static TimelineJson of(List<Lane> lanes) {
    var timeline = Timeline.newBuilder().setMillis(MILLIS).setEnded(true).addAllLanes(lanes);
    timeline.setSliceMillis(MILLIS).addOwnAwaited(5000).addAnyAwaited(9000);
    return TimelineJson.of(
        LeaderReply.newBuilder()
            .addRuns(RunRecord.getDefaultInstance())
            .setTimeline(timeline)
            .build(),
        "north");
  }

  private static String why(Lane last) {
    TimelinePhase phase = of(List.of(usual("a"), usual("b"), last)).phases().getFirst();
    assertEquals(last.getName(), phase.lastOne());
    return phase.why();
  }

  @Test
  void halfAndNinetyAreWhenSoManyHadFinished() {
    TimelinePhase phase =
        of(IntStream.rangeClosed(1, 21)
                .mapToObj(n -> lane("m" + n, 100L * n, 0, 0, 0, 0, 0, 1000))
                .toList())
            .phases()
            .getFirst();
    assertEquals(List.of(1.1, 1.9, 2.1), List.of(phase.half(), phase.ninety(), phase.last()));
    assertEquals("m21", phase.lastOne());
  }

  @Test
  void waitingIsDividedByWhomTheRunWaitedFor() {
    assertEquals(new Waits(0, 0.2, 0.4, 0.1), of(List.of(usual("a"))).shares().waitingFor());
  }

  @Test
  void theLastOnesCauseIsWhatSetsItApart() {
    assertEquals("more work", why(lane("z", 9000, 900, 0, 0, 0, 0, 100)));
    assertEquals("its disk", why(lane("z", 9000, 300, 0, 600, 0, 0, 100)));
    assertEquals("a slower machine", why(lane("z", 9000, 300, 0, 0, 700, 0, 0)));
    assertEquals("a slower machine", why(lane("z", 9000, 300, 0, 0, 0, 600, 100)));
    assertEquals("a fault", why(lane("z", 9000, 300, 0, 0, 0, 0, 100)));
    assertEquals("waiting", why(lane("z", 9000, 300, 0, 0, 0, 0, 700)));
  }

  @Test
  void aLoadThatBeganLaterIsNoFault() {
    var late = Lane.newBuilder().setName("late");
    late.getTimesBuilder()
        .addSpans(Tracks.span(Phase.LOAD_STORING, -2000, -1000))
        .setLoad(track(-2000, -1000, 300, 0, 0, 0, 0, 700));
    var early = Lane.newBuilder().setName("early");
    early
        .getTimesBuilder()
        .addSpans(Tracks.span(Phase.LOAD_STORING, -9000, -1500))
        .setLoad(track(-9000, -1000, 300, 0, 0, 0, 0, 700));
    assertEquals("waiting", of(List.of(early.build(), late.build())).phases().getFirst().why());
  }

  @Test
  void aThrottledAndASilentMachineAreNamedAndThoseThatShareTheirCoresAreNot() {
    List<Lane> lanes =
        List.of(
            lane("a", 3000, 300, 0, 0, 700, 0, 0),
            lane("b", 3000, 300, 0, 0, 700, 0, 0),
            lane("idle", 3000, 0, 0, 0, 1000, 0, 0),
            lane("throttled", 2000, 100, 0, 0, 0, 900, 0),
            lane("c", 3000, 300, 0, 0, 700, 0, 0),
            Lane.newBuilder().setName("dead").build(),
            lane("d", 3000, 300, 0, 0, 700, 0, 0));
    assertEquals(
        List.of(
            new Straggler("dead", "It did not answer after the run's end."),
            new Straggler("throttled", "It lost 9.0 s more to its host than the others.")),
        of(lanes).stragglers());
  }
}
