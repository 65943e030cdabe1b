package aloof.timeline;

import aloof.proto.Lane;
import aloof.proto.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Says why a lane was slow, by what it spent more time on than the typical one. */
public final class Causes {
  /** A smaller excess is noise: the kernel counts in steps of 10 ms. */
  private static final double LEAST_SHARE = 0.05;

  private static final double LEAST_MILLIS = 20;

  // A straggler costs at least so much of the run.
  private static final double STRAGGLER_SHARE = 0.15;
  private static final double STRAGGLER_MILLIS = 500;

  private enum Cause {
    UNRECORDED("a fault", "It has no record of %s, as after a restart."),
    LOST("a slower machine", "It lost %s more to its host than the others."),
    CROWDED("a slower machine", "Other programs had its cores for %s more than the others'."),
    DISK("its disk", "It waited %s more for its disk than the others."),
    WORK("more work", "It worked %s more than the others.");

    final String word;
    final String sentence;

    Cause(String word, String sentence) {
      this.word = word;
      this.sentence = sentence;
    }

    double millis(Spent spent) {
      return switch (this) {
        case UNRECORDED -> spent.unrecorded();
        case LOST -> spent.on(Activity.LOST_TO_HOST);
        case CROWDED -> spent.on(Activity.OTHER_PROGRAMS);
        case DISK -> spent.on(Activity.DISK);
        case WORK -> spent.on(Activity.COMPUTING, Activity.SENDING);
      };
    }
  }

  private final Timeline timeline;
  private final long from;
  private final long to;
  private final List<Spent> all;

  /** Compares the lanes over a stretch of time. */
  public Causes(Timeline timeline, long from, long to) {
    this.timeline = timeline;
    this.from = from;
    this.to = to;
    all = timeline.getLanesList().stream().filter(Lane::hasTimes).map(this::spent).toList();
  }

  private Spent spent(Lane lane) {
    return Spent.of(timeline, List.of(lane), from, to);
  }

  /**
   * Processes that share cores are each other's other programs, and have the same idle time. So
   * other programs count only as far as they have left a lane less of that.
   */
  private double excess(Lane lane, Cause cause) {
    double more = overMedian(lane, cause::millis);
    return cause == Cause.CROWDED
        ? Math.min(more, -overMedian(lane, spent -> spent.on(Activity.WAITING)))
        : more;
  }

  /** Of the other lanes. The upper one, so that of three, two don't stand out from the third. */
  private double overMedian(Lane lane, Function<Spent, Double> measure) {
    Double own = measure.apply(spent(lane));
    List<Double> others = new ArrayList<>(all.stream().map(measure).sorted().toList());
    others.remove(own);
    return others.isEmpty() ? 0 : own - others.get(others.size() / 2);
  }

  /** Those that took a lane at least so much longer than the others, the largest first. */
  private List<Cause> causes(Lane lane, double least) {
    return Stream.of(Cause.values())
        .filter(cause -> excess(lane, cause) >= least)
        .sorted(Comparator.comparingDouble(cause -> -excess(lane, cause)))
        .toList();
  }

  public String whyLast(Lane lane) {
    if (!lane.hasTimes()) {
      return Cause.UNRECORDED.word;
    }
    List<Cause> causes = causes(lane, Math.max(LEAST_MILLIS, LEAST_SHARE * (to - from)));
    return causes.isEmpty() ? "waiting" : causes.getFirst().word;
  }

  /** The most milliseconds by which anything sets a lane apart. All, if it gave no record. */
  public double weight(Lane lane) {
    return Stream.of(Cause.values())
        .mapToDouble(cause -> lane.hasTimes() ? excess(lane, cause) : (double) (to - from))
        .reduce((double) lane.getAloneMillis(), Math::max);
  }

  /** Sentences on what stands out about a lane, if anything does. */
  public Optional<String> straggled(Lane lane) {
    double least = Math.max(STRAGGLER_MILLIS, STRAGGLER_SHARE * (to - from));
    List<String> found = new ArrayList<>();
    double alone = (double) lane.getAloneMillis();
    if (alone >= least && timeline.getLanesCount() > 1) {
      found.add(sentence("The run waited %s for it alone.", alone));
    }
    if (lane.hasTimes()) {
      causes(lane, least)
          .forEach(cause -> found.add(sentence(cause.sentence, excess(lane, cause))));
    } else if (timeline.getEnded()) {
      found.add("It did not answer after the run's end.");
    }
    return Optional.of(String.join(" ", found)).filter(text -> !text.isEmpty());
  }

  private static String sentence(String text, double millis) {
    return text.replace("%s", String.format(Locale.ROOT, "%,.1f s", millis / 1000));
  }
}
