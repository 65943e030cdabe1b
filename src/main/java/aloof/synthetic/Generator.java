package aloof.synthetic;

import aloof.model.Refusal;
import aloof.model.Schema;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * A synthetic consortium. Each record depends only on the constructor's arguments, its bank and its
 * row, so any slice can be made alone. Banks count from 0. Safe for many threads.
 *
 * <p>A bank holds rows [0, count) on the first night, and that window moves on with the {@link
 * Timeline}. Row {@code r + count} arrives on the night when row {@code r} goes, and takes over its
 * part as a plant or as a small group's member, so that their numbers stay the same.
 */
public final class Generator {
  /** Of all workloads but the vectors. */
  public static final int FEATURES = 40;

  public static final Schema SCHEMA = Schema.numbered(FEATURES, false);

  private static final long TINY_BANK_RECORDS = 2000;
  private static final long MAX_RECORDS = 1_000_000_000_000L;

  private final String description;
  private final Schema schema;
  private final boolean bursts;
  private final long seed;
  private final int banks;
  private final long[] starts;
  private final Timeline timeline;
  private final Distribution distribution;
  private final Volumes volumes;
  private final LongUnaryOperator ids;
  private final IntFunction<String> events;
  private final IntUnaryOperator bankInCents;

  public Generator(Workload workload, long seed, long records, int banks, boolean uneven) {
    this(
        workload, seed, records, BankShares.of(banks, uneven), new Timeline(Timeline.DEFAULT_DAYS));
  }

  public Generator(
      Workload workload, long seed, long records, BankShares shares, Timeline timeline) {
    if (records < 0 || records > MAX_RECORDS) {
      throw new Refusal("The number of records must be between 0 and 10^12, not " + records + ".");
    }
    schema = Schema.numbered(workload.features(), false);
    bursts = workload == Workload.BURST;
    this.seed = seed;
    this.timeline = timeline;
    banks = shares.weights().size();
    description = List.of(workload, seed, records, shares, timeline).toString();
    starts = starts(records, shares.weights(), workload == Workload.TINY_BANK && banks > 1);
    var calendar = new PaymentCalendar(timeline.days(), banks);
    if (workload == Workload.PAYMENTS) {
      volumes = new Volumes(timeline, calendar::volume);
      ids = new Shuffle(Long.MAX_VALUE, new SplitMix(~seed - 5, 0))::at;
      events = calendar::describe;
      bankInCents = night -> calendar.bankInCents(calendar.newestDay(night));
    } else {
      volumes = new Volumes(timeline, _ -> 1);
      ids = LongUnaryOperator.identity();
      events = night -> bursts && night == Distribution.BURST_NIGHT ? "a burst" : "";
      bankInCents = _ -> -1;
    }
    distribution =
        new Distribution(
            workload, seed, IntStream.range(0, banks).mapToLong(this::count).toArray(), calendar);
  }

  private static long[] starts(long records, List<Integer> weights, boolean tiny) {
    int banks = weights.size();
    long[] starts = new long[banks + 1];
    int first = tiny ? 1 : 0;
    starts[first] = tiny ? Math.min(TINY_BANK_RECORDS, records / banks / 10) : 0;
    long total = weights.stream().skip(first).mapToLong(weight -> weight).sum();
    long sum = 0;
    for (int bank = first; bank < banks; bank++) {
      sum += weights.get(bank);
      starts[bank + 1] = starts[first] + (records - starts[first]) * sum / total;
    }
    return starts;
  }

  /** Bank 0 is {@code bank-01}. */
  public static String bankName(int bank) {
    return String.format(Locale.ROOT, "bank-%02d", bank + 1);
  }

  public Schema schema() {
    return schema;
  }

  public int banks() {
    return banks;
  }

  /**
   * The number of niches, or of groups of equal records in {@code copies} and {@code plans}.
   * Otherwise 0.
   */
  public long groups() {
    return distribution.smallGroups().map(SmallGroups::count).orElse(0L);
  }

  /** The number of niches that have members without 50 neighbors in their own bank. */
  public long thinNiches() {
    return distribution.smallGroups().orElse(null) instanceof Niches niches ? niches.thin() : 0;
  }

  /** Those numbers in words, if the workload has such groups. */
  public Optional<String> summary() {
    return distribution.smallGroups().map(SmallGroups::summary);
  }

  public List<Slice> wholeBanks() {
    return IntStream.range(0, banks).mapToObj(bank -> Slice.whole(this, bank)).toList();
  }

  public Timeline timeline() {
    return timeline;
  }

  /** The records of all banks on the first night. Only in {@code payments} do later ones differ. */
  public long records() {
    return starts[banks];
  }

  /** The bank's records on the first night. */
  public long count(int bank) {
    return starts[bank + 1] - starts[bank];
  }

  /** How many of the bank's records arrive on the second night, and how many go. */
  public long turnover(int bank) {
    return firstRow(bank, 2);
  }

  /** The oldest row that the bank holds on that night. Nights count from 1. */
  public long firstRow(int bank, int night) {
    return volumes.firstRow(count(bank), Timeline.checkNight(night) - 1);
  }

  /** The row after the newest that the bank holds on that night. */
  long endRow(int bank, int night) {
    return volumes.firstRow(count(bank), Timeline.checkNight(night) - 1 + timeline.days());
  }

  /** The row's event time, in milliseconds since 1970. */
  long millis(int bank, long row) {
    return volumes.millis(count(bank), row);
  }

  /** What sets that night apart, in a few words, or nothing. */
  public String event(int night) {
    return events.apply(night);
  }

  /** Whether the bank's arrivals of that night have a feature in other units. */
  public boolean sendsCents(int bank, int night) {
    return night > 1 && bankInCents.applyAsInt(night) == bank;
  }

  /** Whether a load would refuse the bank's arrivals of that night as unlike its records. */
  public boolean drifts(int bank, int night) {
    return sendsCents(bank, night) || (bursts && bank == 0 && night >= Distribution.BURST_NIGHT);
  }

  /** Ids interleave the banks, so that ties do too. No two banks share one. */
  public long id(int bank, long row) {
    return ids.applyAsLong(row * banks + bank);
  }

  /** Writes {@code rows} records, one after another, to the start of {@code into}. */
  public void fill(int bank, long fromRow, int rows, float[] into) {
    var dice = new SplitMix(0, 0);
    float[] record = new float[schema.size()];
    long count = count(bank);
    for (int i = 0; i < rows; i++) {
      long row = fromRow + i;
      long seat = row % count;
      long position = starts[bank] + seat;
      dice.restart(seed, row / count * records() + position);
      distribution.draw(bank, seat, position, volumes.day(count, row), dice, record);
      System.arraycopy(record, 0, into, i * record.length, record.length);
    }
  }

  /** The ids of the bank's planted records on that night, ascending, without generating any. */
  public long[] plantedIds(int bank, int night) {
    long first = firstRow(bank, night);
    return distribution
        .planted(starts[bank], starts[bank + 1])
        .map(at -> id(bank, first + Math.floorMod(at - starts[bank] - first, count(bank))))
        .sorted()
        .toArray();
  }

  @Override
  public String toString() {
    return description;
  }
}
