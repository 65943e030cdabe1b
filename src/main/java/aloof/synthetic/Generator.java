package aloof.synthetic;

import aloof.model.Refusal;
import aloof.model.Schema;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A synthetic consortium. Each record depends only on the constructor's arguments, its bank and its
 * row, so any slice can be made alone. Banks count from 0. Safe for many threads.
 *
 * <p>A bank holds rows [0, count) on the first night. On the next, every fiftieth of those is
 * deleted and rows [count, count + turnover) arrive.
 */
public final class Generator {
  public static final int FEATURES = 40;
  public static final Schema SCHEMA = Schema.numbered(FEATURES, false);

  private static final int TURNOVER_STEP = 50;
  private static final long TINY_BANK_RECORDS = 2000;
  private static final long MAX_RECORDS = 1_000_000_000_000L;

  private final String description;
  private final int banks;
  private final long[] starts;
  private final long[] arrivalStarts;
  private final Distribution distribution;

  /** With {@code uneven}, bank b's size is proportional to 1 / (b + 3). */
  public Generator(Workload workload, long seed, long records, int banks, boolean uneven) {
    if (banks < 1 || banks > Groups.COUNT) {
      throw new Refusal("The number of banks must be between 1 and 300, not " + banks + ".");
    }
    if (records < 0 || records > MAX_RECORDS) {
      throw new Refusal("The number of records must be between 0 and 10^12, not " + records + ".");
    }
    this.banks = banks;
    description = List.of(workload, seed, records, banks, uneven).toString();
    starts = starts(records, banks, uneven, workload == Workload.TINY_BANK && banks > 1);
    arrivalStarts = new long[banks];
    for (int bank = 0; bank < banks; bank++) {
      arrivalStarts[bank] = bank == 0 ? records : arrivalStarts[bank - 1] + turnover(bank - 1);
    }
    distribution =
        new Distribution(
            workload, seed, IntStream.range(0, banks).mapToLong(this::count).toArray());
  }

  private static long[] starts(long records, int banks, boolean uneven, boolean tiny) {
    long[] starts = new long[banks + 1];
    int first = tiny ? 1 : 0;
    starts[first] = tiny ? Math.min(TINY_BANK_RECORDS, records / banks / 10) : 0;
    long[] weights =
        IntStream.range(first, banks)
            .mapToLong(bank -> uneven ? 100_000 / (bank + 3) : 1)
            .toArray();
    long total = LongStream.of(weights).sum();
    long sum = 0;
    for (int bank = first; bank < banks; bank++) {
      sum += weights[bank - first];
      starts[bank + 1] = starts[first] + (records - starts[first]) * sum / total;
    }
    return starts;
  }

  /** Bank 0 is {@code bank-01}. */
  public static String bankName(int bank) {
    return String.format(Locale.ROOT, "bank-%02d", bank + 1);
  }

  public int banks() {
    return banks;
  }

  /** The number of niches, or of groups of equal records in {@code copies}. Otherwise 0. */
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

  /** The bank's records, on either night. */
  public long count(int bank) {
    return starts[bank + 1] - starts[bank];
  }

  /** How many of the bank's records arrive on the next night, and how many are deleted. */
  public long turnover(int bank) {
    return count(bank) / TURNOVER_STEP;
  }

  /** The row of the bank's {@code index}-th deletion on the next night. */
  public static long deletedRow(long index) {
    return index * TURNOVER_STEP + TURNOVER_STEP - 1;
  }

  /** Whether the next night deletes this row. */
  public boolean deleted(int bank, long row) {
    return row < count(bank) && row % TURNOVER_STEP == TURNOVER_STEP - 1;
  }

  /** The bank's {@code place}-th row, in rising order, among those it holds on the next night. */
  long nextNightRow(int bank, long place) {
    return place + Math.min(turnover(bank), place / (TURNOVER_STEP - 1));
  }

  /** Ids interleave the banks, so that ties do too. No two banks share one. */
  public long id(int bank, long row) {
    return row * banks + bank;
  }

  /** Writes {@code rows} records, one after another, to the start of {@code into}. */
  public void fill(int bank, long fromRow, int rows, float[] into) {
    fill(bank, LongStream.range(fromRow, fromRow + rows).toArray(), into);
  }

  void fill(int bank, long[] rows, float[] into) {
    var dice = new SplitMix(0, 0);
    float[] record = new float[FEATURES];
    for (int i = 0; i < rows.length; i++) {
      long row = Objects.checkIndex(rows[i], count(bank) + turnover(bank));
      long position =
          row < count(bank) ? starts[bank] + row : arrivalStarts[bank] + row - count(bank);
      distribution.draw(bank, row % count(bank), position, dice, record);
      System.arraycopy(record, 0, into, i * FEATURES, FEATURES);
    }
  }

  /** The ids of the bank's planted records, ascending, without generating any record. */
  public long[] plantedIds(int bank, boolean nextNight) {
    LongStream rows =
        distribution.planted(starts[bank], starts[bank + 1]).map(at -> at - starts[bank]);
    if (nextNight) {
      long start = arrivalStarts[bank];
      rows =
          LongStream.concat(
              rows.filter(row -> !deleted(bank, row)),
              distribution
                  .planted(start, start + turnover(bank))
                  .map(at -> at - start + count(bank)));
    }
    return rows.map(row -> id(bank, row)).toArray();
  }

  @Override
  public String toString() {
    return description;
  }
}
