package aloof.timeline;

import aloof.proto.Phase;
import aloof.proto.PhaseSpan;
import aloof.proto.Track;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Makes and merges the parts of a timeline. */
public final class Tracks {
  /** What a slice's shares add up to, if all of it was recorded. */
  public static final int WHOLE = 1000;

  static final long NANOS_A_MILLI = 1_000_000;

  private static final long NARROWEST_MILLIS = 50;
  private static final int MOST_SLICES = 48;

  private Tracks() {}

  /** Widths double, so that a record that grows can merge its slices in pairs. */
  static long sliceMillis(long millis) {
    long width = NARROWEST_MILLIS;
    while (Math.ceilDiv(millis, width) > MOST_SLICES) {
      width *= 2;
    }
    return width;
  }

  /**
   * Cuts a stretch of a process's record into slices.
   *
   * @param origin the time of the request, in the usage's nanoseconds
   */
  public static Track of(Usage usage, long origin, long from, long to) {
    long width = sliceMillis(to - from);
    Track.Builder track = Track.newBuilder().setFrom(from).setTo(to).setSliceMillis(width);
    long[] before = usage.upTo(origin + from * NANOS_A_MILLI);
    for (long start = from; start < to; start += width) {
      long end = Math.min(to, start + width);
      long[] after = usage.upTo(origin + end * NANOS_A_MILLI);
      for (int kind = 0; kind < Activity.COUNT; kind++) {
        double share = (double) (after[kind] - before[kind]) / ((end - start) * NANOS_A_MILLI);
        track.addShares(Math.clamp(Math.round(WHOLE * share), 0, WHOLE));
      }
      before = after;
    }
    return track.build();
  }

  /** Of tracks with the same slices. */
  static Track mean(List<Track> tracks) {
    if (tracks.isEmpty()) {
      return Track.getDefaultInstance();
    }
    Track.Builder mean = tracks.getFirst().toBuilder();
    for (int i = 0; i < mean.getSharesCount(); i++) {
      double sum = 0;
      for (Track track : tracks) {
        sum += track.getShares(i);
      }
      mean.setShares(i, (int) Math.round(sum / tracks.size()));
    }
    return mean.build();
  }

  /** For each phase, the shortest span that holds all of these. */
  public static List<PhaseSpan> merged(Stream<PhaseSpan> spans) {
    Map<Phase, PhaseSpan> byPhase = new EnumMap<>(Phase.class);
    spans.forEach(
        span ->
            byPhase.merge(
                span.getPhase(),
                span,
                (a, b) ->
                    span(
                        a.getPhase(),
                        Math.min(a.getBegan(), b.getBegan()),
                        Math.max(a.getFinished(), b.getFinished()))));
    return List.copyOf(byPhase.values());
  }

  public static PhaseSpan span(Phase phase, long began, long finished) {
    return PhaseSpan.newBuilder().setPhase(phase).setBegan(began).setFinished(finished).build();
  }
}
