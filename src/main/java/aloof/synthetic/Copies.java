package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;

import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Distant groups of just over 50 equal records, dealt out to all banks, and their satellites:
 * records that are a group's point moved along one feature.
 *
 * <p>No two satellites of a group move in the same direction, so each is nearer to the group's
 * members than to anything else, and scores exactly 50 times its step. Most take the same step and
 * tie. The leaders take longer ones.
 */
final class Copies implements SmallGroups {
  private static final int MOST_GROUPS = 4000;
  private static final int MOST_TIED = 20_000;
  private static final int MOST_LEADERS = 300;

  /**
   * A score of 1,600, which no card-like tail reaches in numbers (journal/niches-and-copies.md).
   */
  private static final float STEP = 32;

  /** Puts points about 300 from the ordinary records and 430 from each other. */
  private static final double POINT_SPREAD = 48;

  /** Points and steps are multiples of this, so that their sums are exact in float32. */
  private static final float GRID = 1 / 32f;

  private final long seed;
  private final int groups;
  private final int tied;
  private final int leaders;
  private final SmallGroupRows groupRows;

  Copies(long seed, long[] bankSizes) {
    this.seed = seed;
    long records = LongStream.of(bankSizes).sum();
    groups = (int) Math.min(MOST_GROUPS, records / 500);
    // At most 32 satellites a group, of the 80 directions that there are.
    tied = Math.min(MOST_TIED, 25 * groups);
    leaders = Math.min(MOST_LEADERS, tied / 4);
    int banks = bankSizes.length;
    var shares = new Weights(banks, bank -> (double) bankSizes[bank]);
    var dice = new SplitMix(seed, -1);
    // Here a satellite is a group of one.
    int entries = groups + tied + leaders;
    groupRows =
        new SmallGroupRows(
            bankSizes,
            entries,
            Math.max(1, entries),
            entry -> entry < groups ? deal(banks, dice) : new int[] {shares.draw(dice)},
            dice);
  }

  private static int[] deal(int banks, SplitMix dice) {
    int first = dice.nextInt(banks);
    return IntStream.range(first, first + dice.nextInt(51, 61)).map(at -> at % banks).toArray();
  }

  @Override
  public boolean draw(int bank, long seat, SplitMix dice, float[] into) {
    int entry = (int) groupRows.groupAt(bank, seat);
    if (entry < 0) {
      return false;
    }
    var shared = new SplitMix(seed, entry % groups);
    for (int f = 0; f < FEATURES; f++) {
      into[f] = GRID * Math.round((float) (POINT_SPREAD / GRID * shared.nextGaussian()));
    }
    if (entry >= groups) {
      int direction = (shared.nextInt(2 * FEATURES) + entry / groups) % (2 * FEATURES);
      float step = STEP + GRID * Math.max(0, entry - groups - tied + 1);
      into[direction / 2] += direction % 2 == 0 ? step : -step;
    }
    return true;
  }

  @Override
  public long count() {
    return groups;
  }

  @Override
  public String summary() {
    return SmallGroups.ofTies(groups, tied, leaders);
  }
}
