package aloof.solve.bank;

import aloof.model.Limits;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.solve.bank.Evidence.Sampled;
import aloof.solve.proof.Reuse;
import aloof.solve.protocol.Bounded;
import com.google.common.math.Stats;
import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a sample whether a bank's open records can be settled within its disclosure cap and
 * the run's time. Whenever the candidates have grown by an eighth, it asks a {@link Projection}
 * what more of the same would do, and has a bad projection confirmed by a {@link SpotCheck}. Giving
 * up wrongly is much worse than giving up late.
 */
final class Forecast {

  /**
   * The most that a bank discloses before it draws the sample, whose probes fetch the whole index
   * while all banks wait. A day's list for each bank takes about 3,000 from a small one.
   */
  private static final int ORDINARY = 10_000;

  /** The same where the cap would allow every record, so that the sample is cheap. */
  private static final int ORDINARY_IF_FEW = 2500;

  /** The most caps that a first run may spend, one a night. */
  private static final int NIGHTS = 8;

  /**
   * A question that needs over one record in this many gets no second cap: its features are at
   * fault.
   */
  private static final int RECORDS_A_DISCLOSURE = 50;

  private final BankView view;
  private final Supplier<DisclosureLog.Room> room;
  private final Duration allowed;
  private final boolean goesOn;
  private final Evidence evidence;
  private final Pace pace = new Pace();
  private final Deque<Projection.Start> starts = new ArrayDeque<>();
  private @Nullable SpotCheck spotCheck;
  private final AtomicLong busyNanos = new AtomicLong();
  private volatile @Nullable String reason;
  private long lastCap;

  /** At least so many would leave in all if no further verdict settled any. */
  private double needed = Double.POSITIVE_INFINITY;

  /** {@code allowed} is the time from the run's request to its deadline. */
  Forecast(
      Question question,
      BankView view,
      Evidence evidence,
      Supplier<DisclosureLog.Room> room,
      Duration allowed) {
    this.evidence = evidence;
    this.view = view;
    this.room = room;
    this.allowed = allowed;
    goesOn = Reuse.goesOn(question) && !question.getAside();
  }

  /** Does one of the bank's steps, and notes how long it took. */
  <T> T timed(Supplier<T> step) {
    long before = view.scheduler().nanos();
    T result = step.get();
    busyNanos.addAndGet(view.scheduler().nanos() - before);
    return result;
  }

  /** Why the bank should give up, if it should. Any thread may ask. */
  Optional<String> reason() {
    return Optional.ofNullable(reason);
  }

  /** Notes the bank's pace, given how many of its records have a verdict. */
  void observe(long disclosed) {
    pace.observe(disclosed, busyNanos.get() / 1e9);
  }

  /**
   * How many of its records can have one by the deadline. All of the run's time counts as still to
   * come, so that an outage can't tip the balance.
   */
  private double inTime(long disclosed) {
    return (double) disclosed + pace.mostIn(allowed.toMillis() / 1e3);
  }

  /**
   * Whether the time would run out before the cap does. That counts from half of an ordinary run
   * on, so that a window is complete when the pace can be trusted.
   */
  boolean isPressed(long disclosed) {
    long cap = room.get().most();
    return inTime(disclosed) < (double) cap && !isOrdinary(2 * disclosed, cap);
  }

  /** Whether the sample's open records could all leave, so that there is nothing to project. */
  boolean isSafe(long disclosed) {
    return needed <= Math.min((double) room.get().most(), inTime(disclosed));
  }

  /** Looks for a {@link #reason}. Called after each pass. */
  void check(int senders) {
    // An operator may raise the cap in mid-run, and a forecast for the old one is then void.
    long cap = room.get().most();
    if (cap != lastCap) {
      spotCheck = null;
      lastCap = cap;
    }
    if (spotCheck != null && spotCheck.finished()) {
      if (spotCheck.confirms()) {
        reason = spotCheck.reason;
        return;
      }
      spotCheck = null;
    }
    if (spotCheck == null) {
      lookAhead(cap, senders);
    }
  }

  boolean isOrdinary(long disclosed, long cap) {
    return disclosed < (cap < view.listable() ? Math.min(ORDINARY, cap / 16) : ORDINARY_IF_FEW);
  }

  /** Starts a spot check if the cap or the deadline looks out of reach. */
  private void lookAhead(long cap, int senders) {
    long records = view.listable();
    long disclosed = evidence.verdicts().own();
    int judged = evidence.verdicts().judged();
    // An ordinary run ends before this, and so never pays for the sample.
    boolean early = isOrdinary(disclosed, cap);

    if (view.cutoff().score() == 0
        || (evidence.sample().isEmpty() && early && !isPressed(disclosed))
        || (!starts.isEmpty() && 8L * judged <= 9L * starts.getLast().judged())) {
      return;
    }
    List<Sampled> open = evidence.open();
    // The window is at least a third of the candidates so far.
    Projection.Start last = null;
    while (!starts.isEmpty() && 3L * starts.getFirst().judged() <= 2L * judged) {
      last = starts.removeFirst();
    }
    double weight = (double) records / Math.max(1, evidence.sample().size());
    needed = (double) disclosed + Projection.low(open.size()) * weight;
    starts.add(new Projection.Start(open, weight, judged, evidence.verdicts().size(), disclosed));
    if (last == null || open.isEmpty()) {
      return;
    }
    Projection projection = new Projection(last, evidence.verdicts(), view, senders);
    // An early pace is not trusted, since much of the work at home comes first.
    double inTime = inTime(disclosed);
    double most =
        goesOn
            ? Math.clamp(
                (double) records / RECORDS_A_DISCLOSURE, (double) cap, (double) NIGHTS * cap)
            : (double) cap;
    boolean capped = projection.needsMoreThan(most);
    if (capped || (!early && inTime < cap && projection.needsMoreThan(inTime))) {
      double budget = capped ? most : inTime;
      String words =
          String.format(
              Locale.ROOT,
              "About %d%% of the records of %s still look as isolated as the list's last, and %s. %s",
              Math.ceilDiv(100 * open.size(), evidence.sample().size()),
              view.bank(),
              capped
                  ? room.get().limit() + " can't settle them"
                  : "they can't be settled before the deadline",
              cause(open.size()));
      spotCheck =
          new SpotCheck(
              view,
              evidence,
              open,
              (budget - disclosed) / last.weight(),
              projection.cutoffAt(budget),
              words);
    }
  }

  /**
   * The records that a spot check has yet to have scored. They have no bound, so that they go
   * first.
   */
  List<Bounded> spotChecked() {
    return spotCheck == null ? List.of() : spotCheck.nominees();
  }

  /**
   * What makes so many records look alike. It names a feature and a power of ten, never a value.
   */
  private String cause(int open) {
    double[] spreads =
        IntStream.range(0, view.schema().size())
            .mapToDouble(
                f ->
                    evidence.sample().isEmpty()
                        ? 0
                        : Stats.of(evidence.sample().stream().mapToDouble(point -> point[f]))
                            .populationVariance())
            .toArray();
    double most = Doubles.max(spreads);
    double others = Arrays.stream(spreads).sum() - most;
    if (spreads.length == 1 || most <= 9 * others) {
      long records = view.shards().records();
      // Few enough for the default cap: the limit is at fault, not the data.
      return open * view.listable()
                  <= Limits.defaultDisclosureCap(records) * evidence.sample().size()
              && room.get().most() < Limits.defaultDisclosureCap(records)
          ? "The bank's auditors can raise that limit."
          : "The scores have no long tail: use features that set records apart, a smaller top or a higher cap.";
    }
    Schema.Feature feature = view.schema().features().get(Doubles.indexOf(spreads, most));
    double typical = others > 0 ? others / (spreads.length - 1) : 1;
    return String.format(
        Locale.ROOT,
        "The feature '%s' rules the distance: a scale of about 1e%d would mend that.",
        feature.name(),
        Math.round(Math.log10(feature.scale() * Math.sqrt(most / typical))));
  }
}
