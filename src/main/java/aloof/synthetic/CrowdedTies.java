package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Distant groups of just over 50 equal records, dealt out to all banks, each crowded by single
 * records: one in either direction along every feature but the two that place the group.
 *
 * <p>A single record is nearer to its group than to any other record, so it scores exactly 50 times
 * its step. Those of the first groups take longer steps, and all others tie.
 */
final class CrowdedTies implements SmallGroups {
  private static final int MOST_GROUPS = 320;
  private static final int LEADING_GROUPS = 8;
  private static final int SINGLES_A_GROUP = 2 * (FEATURES - 2);
  private static final int MOST_MEMBERS = 54;
  private static final float STEP = 8;

  /** Groups lie on a grid in the first two features. */
  private static final int GRID_COLUMNS = 20;

  private static final float GRID_SPACING = 2048;

  private final long seed;
  private final int groups;
  private final Shuffle places;
  private final SmallGroupRows groupRows;

  CrowdedTies(long seed, long[] bankSizes) {
    this.seed = seed;
    // At most half of the records.
    long room = LongStream.of(bankSizes).sum() / 2;
    groups = (int) Math.min(MOST_GROUPS, room / (MOST_MEMBERS + SINGLES_A_GROUP));
    var dice = new SplitMix(seed, -1);
    places = new Shuffle(MOST_GROUPS, dice);
    var deck = IntStream.iterate(0, bank -> (bank + 1) % bankSizes.length).iterator();
    // Here a single record is a group of one.
    int entries = groups * (1 + SINGLES_A_GROUP);
    groupRows =
        new SmallGroupRows(
            bankSizes,
            entries,
            Math.max(1, entries),
            entry ->
                IntStream.generate(deck::nextInt)
                    .limit(entry < groups ? dice.nextInt(51, MOST_MEMBERS + 1) : 1)
                    .toArray(),
            dice);
  }

  @Override
  public boolean draw(int bank, long seat, SplitMix dice, float[] into) {
    int entry = (int) groupRows.groupAt(bank, seat);
    if (entry < 0) {
      return false;
    }
    int single = entry - groups;
    int group = single < 0 ? entry : single / SINGLES_A_GROUP;
    int place = (int) places.at(group);
    int row = place / GRID_COLUMNS;
    Arrays.fill(into, 0);
    into[0] = GRID_SPACING * (1 + row);
    into[1] = GRID_SPACING * (1 + place % GRID_COLUMNS);
    if (single >= 0) {
      int direction = single % SINGLES_A_GROUP;
      float step = group < LEADING_GROUPS ? new SplitMix(seed, single).nextFloat(8.1f, 11) : STEP;
      into[2 + direction / 2] = direction % 2 == 0 ? step : -step;
    }
    return true;
  }

  @Override
  public long count() {
    return groups;
  }

  @Override
  public String summary() {
    int leading = Math.min(groups, LEADING_GROUPS);
    return SmallGroups.ofTies(
        groups, (groups - leading) * SINGLES_A_GROUP, leading * SINGLES_A_GROUP);
  }
}
