package aloof.solve;

import aloof.model.Schema;
import com.google.common.collect.Lists;
import com.google.common.math.Stats;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Tells from a sample whether a bank's open records can be settled within its disclosure cap. Each
 * disclosure settles some of them, by raising the cut-off or as a neighbor. The forecast watches
 * how fast, and gives up only if a generous reading of that pace still misses the cap by far.
 */
final class Forecast {
  private static final int SAMPLE = 3000;

  private final BankView view;
  private final DisclosureLog log;
  private final List<Suspect> sample = new ArrayList<>();
  private long disclosedAtStart = -1;
  private long openAtStart;

  Forecast(BankView view, DisclosureLog log) {
    this.view = view;
    this.log = log;
  }

  /**
   * Whether bounds from home alone leave more records open than the cap allows. Climbing them all
   * would then take long and settle few, so the bank should first see what disclosures achieve.
   */
  boolean crowded() {
    long records = view.shards().records();
    long cap = log.cap(records);
    return cap < records
        && view.cutoff().score() > 0
        && low(open()) * records > (double) cap * sample.size();
  }

  /** A count less three standard deviations. */
  private static double low(long count) {
    return count - 3 * Math.sqrt((double) count);
  }

  /** The reason to give up, if there is one. */
  Optional<String> check() {
    long records = view.shards().records();
    long cap = log.cap(records);
    long disclosed = view.judged().own.size();
    // An ordinary run ends before this, and so never pays for the sample.
    if (cap >= records
        || view.cutoff().score() == 0
        || (sample.isEmpty() && disclosed < Math.min(cap / 16, 2500))) {
      return Optional.empty();
    }
    long open = open();
    if (disclosedAtStart < 0 || open > openAtStart) {
      disclosedAtStart = disclosed;
      openAtStart = open;
    }
    long spent = disclosed - disclosedAtStart;
    if (2 * spent <= disclosedAtStart) {
      return Optional.empty();
    }
    // Three standard deviations of each count, in the run's favor. Each disclosure settles itself
    // at least.
    long gone = openAtStart - open;
    double pace =
        Math.max(
            (gone + 3 * Math.sqrt((double) gone) + 3) / spent, (double) sample.size() / records);
    if (low(open) / pace > 2.0 * (cap - disclosed)) {
      return Optional.of(
          String.format(
              Locale.ROOT,
              "About %d%% of the records of %s still look as isolated as the list's last, and its cap of %,d can't settle them. %s",
              Math.ceilDiv(100 * open, sample.size()),
              view.bank(),
              cap,
              cause()));
    }
    if (spent >= disclosedAtStart) {
      // The pace falls as the cut-off settles, so only its recent value tells.
      disclosedAtStart = disclosed;
      openAtStart = open;
    }
    return Optional.empty();
  }

  /**
   * What makes so many records look alike. It names a feature and a power of ten, never a value.
   */
  String cause() {
    draw();
    double[] spreads =
        IntStream.range(0, view.schema().size())
            .mapToDouble(
                f ->
                    sample.isEmpty()
                        ? 0
                        : Stats.of(sample.stream().mapToDouble(suspect -> suspect.point[f]))
                            .populationVariance())
            .toArray();
    double most = Doubles.max(spreads);
    double others = Arrays.stream(spreads).sum() - most;
    if (spreads.length == 1 || most <= 9 * others) {
      return "The scores have no long tail: use features that set records apart, a smaller top or a higher cap.";
    }
    Schema.Feature feature = view.schema().features().get(Doubles.indexOf(spreads, most));
    double typical = others > 0 ? others / (spreads.length - 1) : 1;
    return String.format(
        Locale.ROOT,
        "The feature '%s' rules the distance: a scale of about 1e%d would mend that.",
        feature.name(),
        Math.round(Math.log10(feature.scale() * Math.sqrt(most / typical))));
  }

  private void draw() {
    if (!sample.isEmpty()) {
      return;
    }
    List<Suspect> drawn =
        view.search().sample(SAMPLE, 0).stream().map(record -> new Suspect(record, 0)).toList();
    view.search()
        .probe(
            Lists.transform(drawn, suspect -> suspect.home),
            view.k() + 1,
            view.shards().groups(),
            8);
    drawn.forEach(suspect -> suspect.rescore(view.k()));
    Suspect.searchExactly(
        drawn.stream().filter(suspect -> !view.settled(suspect.id, suspect.bound)).toList(), view);
    sample.addAll(drawn);
  }

  private long open() {
    draw();
    Suspect.learn(
        sample.stream().filter(suspect -> !view.settled(suspect.id, suspect.bound)).toList(), view);
    return sample.stream().filter(suspect -> !view.settled(suspect.id, suspect.bound)).count();
  }
}
