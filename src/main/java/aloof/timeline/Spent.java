package aloof.timeline;

import aloof.proto.Lane;
import aloof.proto.Timeline;
import aloof.proto.Times;
import aloof.proto.Track;
import java.util.Arrays;
import java.util.List;

/** The milliseconds that some lanes spent on each activity, and for what they waited. */
public final class Spent {
  private final double[] millis = new double[Activity.COUNT];
  private double covered;
  private double forLoader;
  private double forOwnBank;
  private double forOtherBanks;
  private double forCoordinator;

  private Spent() {}

  public static Spent of(Timeline timeline, List<Lane> lanes, long from, long to) {
    Spent spent = new Spent();
    for (Lane lane : lanes) {
      Times times = lane.getTimes();
      spent.add(times.getLoad(), from, to, (_, _, waiting, _) -> spent.forLoader += waiting);
      spent.add(times.getPause(), from, to, (_, _, waiting, _) -> spent.forOtherBanks += waiting);
      List<Long> own =
          lane.getAwaitedCount() > 0 ? lane.getAwaitedList() : timeline.getOwnAwaitedList();
      spent.add(
          times.getRun(),
          from,
          to,
          (start, end, waiting, active) ->
              spent.divide(
                  waiting,
                  awaited(own, timeline, start, end) - active,
                  end - start - awaited(timeline.getAnyAwaitedList(), timeline, start, end)));
    }
    return spent;
  }

  /** A coordinator waits for the banks, or for the other coordinators. */
  public static Spent atCoordinator(Timeline timeline) {
    Spent spent = new Spent();
    spent.add(
        timeline.getCoordinator(),
        0,
        timeline.getMillis(),
        (start, end, waiting, active) ->
            spent.divide(
                waiting,
                0,
                end
                    - start
                    - awaited(timeline.getAnyAwaitedList(), timeline, start, end)
                    - active));
    return spent;
  }

  private interface Waits {
    void add(long start, long end, double waiting, double active);
  }

  private void add(Track track, long from, long to, Waits waits) {
    for (int slice = 0; slice < track.getSharesCount() / Activity.COUNT; slice++) {
      long edge = track.getFrom() + slice * track.getSliceMillis();
      long start = Math.max(from, edge);
      long end = Math.min(Math.min(to, track.getTo()), edge + track.getSliceMillis());
      if (start < end) {
        covered += (double) (end - start);
        double active = 0;
        double waiting = 0;
        for (Activity kind : Activity.values()) {
          double part = (end - start) * share(track, slice, kind);
          millis[kind.place()] += part;
          active += kind == Activity.WAITING ? 0 : part;
          waiting += kind == Activity.WAITING ? part : 0;
        }
        waits.add(start, end, waiting, active);
      }
    }
  }

  public static double share(Track track, int slice, Activity kind) {
    return (double) track.getShares(slice * Activity.COUNT + kind.place()) / Tracks.WHOLE;
  }

  /**
   * A machine works while the run waits for its bank, and in the rest of that time waits for the
   * bank's other machines. While the run waits for no bank, all wait for the coordinator.
   */
  private void divide(double waiting, double ownBank, double coordinator) {
    double own = Math.clamp(ownBank, 0, waiting);
    double hub = Math.clamp(coordinator, 0, waiting - own);
    forOwnBank += own;
    forCoordinator += hub;
    forOtherBanks += waiting - own - hub;
  }

  private static double awaited(List<Long> slices, Timeline timeline, long from, long to) {
    long width = Math.max(1, timeline.getSliceMillis());
    double sum = 0;
    for (int s = (int) Math.max(0, from / width); s < slices.size() && s * width < to; s++) {
      long end = Math.min((s + 1) * width, Math.max(to, timeline.getMillis()));
      double overlap = (double) Math.min(to, end) - Math.max(from, s * width);
      sum += slices.get(s) * overlap / (end - s * width);
    }
    return sum;
  }

  public double on(Activity... kinds) {
    return Arrays.stream(kinds).mapToDouble(kind -> millis[kind.place()]).sum();
  }

  public double recorded() {
    return on(Activity.values());
  }

  /** While a process was not running, or before it lost its record. */
  public double unrecorded() {
    return covered - recorded();
  }

  public double forLoader() {
    return forLoader;
  }

  public double forOwnBank() {
    return forOwnBank;
  }

  public double forOtherBanks() {
    return forOtherBanks;
  }

  public double forCoordinator() {
    return forCoordinator;
  }
}
