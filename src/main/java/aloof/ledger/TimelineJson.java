package aloof.ledger;

import aloof.proto.Lane;
import aloof.proto.LeaderReply;
import aloof.proto.Phase;
import aloof.proto.PhaseSpan;
import aloof.proto.RunRecord;
import aloof.proto.Timeline;
import aloof.proto.Times;
import aloof.proto.Track;
import aloof.timeline.Activity;
import aloof.timeline.Causes;
import aloof.timeline.Spent;
import aloof.timeline.Stopwatch;
import aloof.timeline.Tracks;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a run's time went, for the command line and the HTTP API. */
@JsonTypeName("Timeline")
public record TimelineJson(
    String run,
    RunRecord.Status status,
    @JsonPropertyDescription("Present if the lanes are this bank's machines, and not banks.")
        @Nullable String bank,
    Instant requestedAt,
    double seconds,
    @JsonPropertyDescription("In the order of their ends. They may overlap.")
        List<TimelinePhase> phases,
    @JsonPropertyDescription("The mean over the lanes, from the request to the end.")
        @Nullable Shares shares,
    @JsonPropertyDescription("Those of the coordinator that led at the end.")
        @Nullable Shares coordinator,
    @JsonPropertyDescription("The worst first.") List<Straggler> stragglers,
    List<TimelineLane> lanes) {

  public record TimelinePhase(
      String name,
      @JsonPropertyDescription("Like all times, in seconds from the request. Loads are before it.")
          double began,
      @JsonPropertyDescription("When half of the lanes that took part had finished.") double half,
      double ninety,
      double last,
      String lastOne,
      @JsonPropertyDescription(
              "What set the last one apart: more work, a slower machine, its disk, a fault or waiting.")
          @Nullable String why,
      @JsonPropertyDescription("The mean over those lanes, from began to ninety.")
          @Nullable Shares shares) {}

  /** Of the time of the cores that a process may use. */
  public record Shares(
      double computing,
      double sending,
      double disk,
      double otherPrograms,
      double lostToHost,
      double waiting,
      @JsonPropertyDescription("The parts of waiting.") Waits waitingFor) {}

  public record Waits(double loader, double ownBank, double otherBanks, double coordinator) {}

  public record Straggler(String name, String reason) {}

  public record TimelineLane(
      String name,
      @JsonPropertyDescription("For how long the run waited for this bank and no other.")
          @Nullable Double awaitedSeconds,
      @JsonPropertyDescription("The CPU time of this machine's process during the run.")
          @Nullable Double cpuSeconds,
      @JsonPropertyDescription("Present if it has given no record.") @Nullable Boolean silent,
      @Nullable Shares shares,
      List<LanePhase> phases,
      List<LaneTrack> tracks) {}

  public record LanePhase(String name, double began, double finished, @Nullable Shares shares) {}

  /** Each list has a share for each slice of time. Nobody has recorded what they leave over. */
  public record LaneTrack(
      double from,
      double to,
      double sliceSeconds,
      List<Double> computing,
      List<Double> sending,
      List<Double> disk,
      List<Double> otherPrograms,
      List<Double> lostToHost,
      List<Double> waiting) {}

  private record Finish(Lane lane, PhaseSpan span) {}

  /**
   * Describes a reply that has a run and its timeline.
   *
   * @param bank that whose machines the reply's lanes are, if they are no banks
   */
  public static TimelineJson of(LeaderReply reply, @Nullable String bank) {
    RunRecord run = reply.getRuns(0);
    Timeline timeline = reply.getTimeline();
    return new TimelineJson(
        Long.toString(timeline.getRun()),
        run.getStatus(),
        bank,
        Instant.ofEpochMilli(run.getRequestedAt()),
        seconds(timeline.getMillis()),
        phases(timeline),
        shares(Spent.of(timeline, timeline.getLanesList(), 0, timeline.getMillis())),
        shares(Spent.atCoordinator(timeline)),
        stragglers(timeline),
        timeline.getLanesList().stream().map(lane -> lane(timeline, lane, bank == null)).toList());
  }

  /** A bank has finished when both its machines and the coordinator say so. */
  private static List<PhaseSpan> spans(Timeline timeline, Lane lane) {
    long end = timeline.getMillis();
    return Tracks.merged(
            Stream.concat(lane.getSeenList().stream(), lane.getTimes().getSpansList().stream()))
        .stream()
        .map(
            span ->
                Tracks.span(
                    span.getPhase(),
                    Math.min(end, span.getBegan()),
                    Math.min(end, span.getFinished())))
        .sorted(Comparator.comparingLong(PhaseSpan::getFinished))
        .toList();
  }

  private static List<TimelinePhase> phases(Timeline timeline) {
    Map<Phase, List<Finish>> finishes = new EnumMap<>(Phase.class);
    for (Lane lane : timeline.getLanesList()) {
      for (PhaseSpan span : spans(timeline, lane)) {
        finishes
            .computeIfAbsent(span.getPhase(), _ -> new ArrayList<>())
            .add(new Finish(lane, span));
      }
    }
    return finishes.values().stream()
        .map(each -> phase(timeline, each))
        .sorted(Comparator.comparingDouble(TimelinePhase::last))
        .toList();
  }

  private static TimelinePhase phase(Timeline timeline, List<Finish> unsorted) {
    List<Finish> finishes =
        unsorted.stream().sorted(Comparator.comparingLong(f -> f.span.getFinished())).toList();
    Finish last = finishes.getLast();
    long began = finishes.stream().mapToLong(f -> f.span.getBegan()).min().orElseThrow();
    long ninety = reached(finishes, 90);
    return new TimelinePhase(
        Stopwatch.name(last.span.getPhase()),
        seconds(began),
        seconds(reached(finishes, 50)),
        seconds(ninety),
        seconds(last.span.getFinished()),
        last.lane.getName(),
        timeline.getEnded() && timeline.getLanesCount() > 1
            ? new Causes(timeline, last.span.getBegan(), last.span.getFinished()).whyLast(last.lane)
            : null,
        shares(Spent.of(timeline, finishes.stream().map(Finish::lane).toList(), began, ninety)));
  }

  /** When at least so many in a hundred had finished. */
  private static long reached(List<Finish> sorted, int percent) {
    return sorted.get(Math.ceilDiv(sorted.size() * percent, 100) - 1).span.getFinished();
  }

  private static List<Straggler> stragglers(Timeline timeline) {
    Causes causes = new Causes(timeline, 0, timeline.getMillis());
    Map<Straggler, Double> weights = new LinkedHashMap<>();
    for (Lane lane : timeline.getLanesList()) {
      causes
          .straggled(lane)
          .ifPresent(why -> weights.put(new Straggler(lane.getName(), why), causes.weight(lane)));
    }
    return weights.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static TimelineLane lane(Timeline timeline, Lane lane, boolean isBank) {
    Times times = lane.getTimes();
    Spent whole = Spent.of(timeline, List.of(lane), 0, timeline.getMillis());
    return new TimelineLane(
        lane.getName(),
        isBank ? seconds(lane.getAloneMillis()) : null,
        (isBank || !lane.hasTimes()) ? null : seconds(lane.getCpuMillis()),
        (timeline.getEnded() && !lane.hasTimes()) ? true : null,
        shares(whole),
        spans(timeline, lane).stream()
            .map(
                span ->
                    new LanePhase(
                        Stopwatch.name(span.getPhase()),
                        seconds(span.getBegan()),
                        seconds(span.getFinished()),
                        shares(
                            Spent.of(
                                timeline, List.of(lane), span.getBegan(), span.getFinished()))))
            .toList(),
        Stream.of(times.getLoad(), times.getPause(), times.getRun())
            .filter(track -> track.getSharesCount() > 0)
            .map(TimelineJson::track)
            .toList());
  }

  private static LaneTrack track(Track track) {
    Function<Activity, List<Double>> column =
        kind ->
            IntStream.range(0, track.getSharesCount() / Activity.COUNT)
                .mapToObj(slice -> Spent.share(track, slice, kind))
                .toList();
    return new LaneTrack(
        seconds(track.getFrom()),
        seconds(track.getTo()),
        seconds(track.getSliceMillis()),
        column.apply(Activity.COMPUTING),
        column.apply(Activity.SENDING),
        column.apply(Activity.DISK),
        column.apply(Activity.OTHER_PROGRAMS),
        column.apply(Activity.LOST_TO_HOST),
        column.apply(Activity.WAITING));
  }

  /** Null if nothing was recorded. */
  private static @Nullable Shares shares(Spent spent) {
    double all = spent.recorded();
    return all == 0
        ? null
        : new Shares(
            share(spent.on(Activity.COMPUTING), all),
            share(spent.on(Activity.SENDING), all),
            share(spent.on(Activity.DISK), all),
            share(spent.on(Activity.OTHER_PROGRAMS), all),
            share(spent.on(Activity.LOST_TO_HOST), all),
            share(spent.on(Activity.WAITING), all),
            new Waits(
                share(spent.forLoader(), all),
                share(spent.forOwnBank(), all),
                share(spent.forOtherBanks(), all),
                share(spent.forCoordinator(), all)));
  }

  private static double share(double part, double all) {
    return (double) Math.round(Tracks.WHOLE * part / all) / Tracks.WHOLE;
  }

  private static double seconds(long millis) {
    return millis / 1000.0;
  }
}
