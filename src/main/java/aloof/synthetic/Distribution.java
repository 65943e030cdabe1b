package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Draws one workload's records. A position numbers a first-night record among those of all banks,
 * and a seat among its own bank's. A later record has those of the one that it replaces.
 */
final class Distribution {
  /** The night on which most of the first bank's arrivals are nearly equal. */
  static final int BURST_NIGHT = 3;

  private static final double BURST_SHARE = 0.8;

  private static final int PLANTS = 1500;
  private static final int VISITORS = 6000;

  // 33 whole groups fill ranks 1 to 990, so the 34th lies across rank 1,000.
  private static final int TIED_GROUPS = 40;
  private static final int TIED_RECORDS = 30 * TIED_GROUPS;
  private static final int BURSTS = 20;
  private static final Weights BURST_SIZES = Weights.zipf(BURSTS);

  private static final int[] CATEGORIES = {2, 3, 4, 5, 6, 8, 12};
  private static final Weights[] FIELDS =
      Arrays.stream(CATEGORIES).mapToObj(Weights::zipf).toArray(Weights[]::new);
  private static final double MONTH_MILLIS = 30 * 86_400_000.0;

  private final Workload workload;
  private final long seed;
  private final Weights[] groups;
  private final StratifiedMarks plants;
  private final StratifiedMarks visitors;
  private final Plans plans;
  private final Payments payments;
  private final Supplier<Topics> topics;
  private final int firstNightsDays;
  private final @Nullable SmallGroups smallGroups;

  Distribution(Workload workload, long seed, long[] bankSizes, PaymentCalendar calendar) {
    long records = LongStream.of(bankSizes).sum();
    int banks = bankSizes.length;
    this.workload = workload;
    this.seed = seed;
    groups =
        IntStream.range(0, banks)
            .mapToObj(
                bank ->
                    workload == Workload.SEGMENTS
                        ? new Weights(CustomerGroups.COUNT, group -> group % banks == bank ? 1 : 0)
                        : CustomerGroups.weights(bank))
            .toArray(Weights[]::new);
    plants =
        StratifiedMarks.of(~seed, workload == Workload.DUPLICATES ? TIED_RECORDS : PLANTS, records);
    visitors = StratifiedMarks.of(~seed - 1, Math.min(VISITORS, records / 10), records);
    plans = new Plans(~seed - 3, records);
    payments = new Payments(~seed - 4, bankSizes, calendar);
    topics = Suppliers.memoize(() -> new Topics(workload.features()));
    firstNightsDays = calendar.days();
    smallGroups =
        switch (workload) {
          case NICHES -> new Niches(Niches.Kind.TIGHT, ~seed - 2, bankSizes);
          case GROUPS -> new Niches(Niches.Kind.SHARED, ~seed - 2, bankSizes);
          case VISITORS -> new Niches(Niches.Kind.VISITED, ~seed - 2, bankSizes);
          case CUBE -> new Cube(~seed - 2, bankSizes);
          case COPIES -> new Copies(~seed - 2, bankSizes);
          case PLANS -> new CrowdedTies(~seed - 2, bankSizes);
          default -> null;
        };
  }

  Optional<SmallGroups> smallGroups() {
    return Optional.ofNullable(smallGroups);
  }

  /** The positions in [from, to) of records that were made to be outliers. */
  LongStream planted(long from, long to) {
    return switch (workload) {
      case PLANTED, SEGMENTS, GROUPS, VISITORS -> plants.between(from, to);
      case DUPLICATES -> plants.between(from, to).filter(at -> plants.markAt(at) < TIED_RECORDS);
      default -> LongStream.empty();
    };
  }

  /** {@code date} counts the days from the first night's oldest. */
  void draw(int bank, long seat, long position, int date, SplitMix dice, float[] into) {
    boolean farPlant =
        (workload == Workload.GROUPS || workload == Workload.VISITORS)
            && plants.markAt(position) >= 0;
    if (!farPlant && smallGroups != null && smallGroups.draw(bank, seat, dice, into)) {
      return;
    }
    // Drift begins after the first night.
    int day = Math.max(0, date + 1 - firstNightsDays);
    switch (workload) {
      case CARDS, TINY_BANK, NICHES, COPIES, CUBE -> card(bank, day, dice, into);
      case PAYMENTS -> payments.draw(bank, date, dice, into);
      case BURST -> burst(bank, day, dice, into);
      case VECTORS_128, VECTORS_256 -> topics.get().draw(dice, into);
      // Plants this far out hold the cut-off near 900 at any size.
      case GROUPS, VISITORS -> plant(groups[bank].draw(dice), position, day, 3.2, dice, into);
      case PLANTED -> plant(groups[bank].draw(dice), position, day, 1.2, dice, into);
      case GAUSS -> {
        Arrays.fill(into, 0);
        dice.jitter(1, into);
        CustomerGroups.drift(day, into);
      }
      case UNIFORM -> {
        for (int f = 0; f < FEATURES; f++) {
          into[f] = dice.nextFloat();
        }
        CustomerGroups.drift(day, into);
      }
      case DUPLICATES -> duplicate(bank, position, day, dice, into);
      case PLANS -> plans.draw(dice, into);
      case ONE_HOT -> oneHot(dice, into);
      case TIMESTAMP -> {
        card(bank, day, dice, into);
        into[0] = (float) Math.floor(dice.nextDouble() * MONTH_MILLIS);
      }
      case SEGMENTS -> {
        boolean visitor = visitors.markAt(position) >= 0;
        int group = visitor ? dice.nextInt(CustomerGroups.COUNT) : groups[bank].draw(dice);
        // Plants lie nearer their group than visitors lie to any group of their own bank.
        plant(group, position, day, 0.7, dice, into);
      }
    }
  }

  /** Heavy tails, with 6 flags and 8 counts. */
  private void card(int bank, int day, SplitMix dice, float[] into) {
    int group = groups[bank].draw(dice);
    CustomerGroups.draw(group, day, (float) StrictMath.exp(0.35 * dice.nextGaussian()), dice, into);
    for (int f = 0; f < 6; f++) {
      into[f] = into[f] > 0.8f ? 2 : 0;
    }
    for (int f = 6; f < 14; f++) {
      into[f] = (float) Math.max(0, Math.round(into[f]));
    }
  }

  /**
   * As when stolen cards are tried at one shop: far from all others, and alike but in three
   * features.
   */
  private void burst(int bank, int day, SplitMix dice, float[] into) {
    if (bank != 0 || day != BURST_NIGHT - 1 || dice.nextDouble() >= BURST_SHARE) {
      card(bank, day, dice, into);
      return;
    }
    Arrays.fill(into, 0);
    new SplitMix(seed, -1).jitter(4, into);
    for (int f = FEATURES - 3; f < FEATURES; f++) {
      into[f] += (float) (0.02 * dice.nextGaussian());
    }
  }

  private void plant(
      int group, long position, int day, double spread, SplitMix dice, float[] into) {
    CustomerGroups.draw(group, day, 1, dice, into);
    if (plants.markAt(position) >= 0) {
      dice.jitter(spread, into);
    }
  }

  private void duplicate(int bank, long position, int day, SplitMix dice, float[] into) {
    long mark = plants.markAt(position);
    double kind = dice.nextDouble();
    // Copies share a stream. Those streams are negative, which no position is.
    if (mark >= 0 && mark < TIED_RECORDS) {
      Arrays.fill(into, 0);
      new SplitMix(seed, -1 - mark % TIED_GROUPS).jitter(12, into);
    } else if (kind < 0.5) {
      boolean exact = kind < 0.3;
      int burst = BURST_SIZES.draw(dice) + (exact ? 0 : BURSTS);
      CustomerGroups.draw(burst, 0, 1, new SplitMix(seed, -1L - TIED_GROUPS - burst), into);
      if (!exact) {
        dice.jitter(1e-3, into);
      }
    } else {
      CustomerGroups.draw(groups[bank].draw(dice), day, 1, dice, into);
    }
  }

  private static void oneHot(SplitMix dice, float[] into) {
    Arrays.fill(into, 0);
    int first = 0;
    for (int field = 0; field < FIELDS.length; field++) {
      into[first + FIELDS[field].draw(dice)] = 1;
      first += CATEGORIES[field];
    }
  }
}
