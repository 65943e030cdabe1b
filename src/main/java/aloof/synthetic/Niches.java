package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Small, tight groups, such as one merchant's regular payments. No member is an outlier once
 * pooled, but a bank that holds under 51 of a niche sees them as isolated.
 */
final class Niches implements SmallGroups {
  private static final int RECORDS_A_NICHE = 2000;
  private static final int PERIOD = 4096;
  private static final int LATENT = 24;
  private static final double CENTER_SPREAD = 8;

  private final long seed;
  private final float[][] axes = new float[LATENT][FEATURES];
  private final SmallGroupRows groupRows;

  Niches(long seed, long[] bankSizes) {
    this.seed = seed;
    var dice = new SplitMix(seed, -1);
    for (float[] axis : axes) {
      dice.jitter(CENTER_SPREAD / Math.sqrt(LATENT), axis);
    }
    long count = LongStream.of(bankSizes).sum() / RECORDS_A_NICHE;
    groupRows =
        new SmallGroupRows(bankSizes, count, PERIOD, _ -> banksOfMembers(bankSizes, dice), dice);
  }

  /** A niche reaches one bank, three neighboring ones or all. A larger bank gets more of it. */
  private static int[] banksOfMembers(long[] bankSizes, SplitMix dice) {
    int banks = bankSizes.length;
    int reach = new int[] {1, 3, banks}[dice.nextInt(3)];
    int first = new Weights(banks, bank -> (double) bankSizes[bank]).draw(dice);
    var shares = new Weights(reach, step -> (double) bankSizes[(first + step) % banks]);
    return IntStream.range(0, (int) logUniform(70, 450, dice))
        .map(_ -> (first + shares.draw(dice)) % banks)
        .toArray();
  }

  private static double logUniform(double least, double most, SplitMix dice) {
    return least * StrictMath.exp(dice.nextDouble() * StrictMath.log(most / least));
  }

  @Override
  public boolean draw(int bank, long seat, SplitMix dice, float[] into) {
    long niche = groupRows.groupAt(bank, seat);
    if (niche < 0) {
      return false;
    }
    var shared = new SplitMix(seed, niche);
    Arrays.fill(into, 0);
    shared.spreadAlong(axes, 1, into);
    dice.jitter(logUniform(0.03, 0.5, shared), into);
    return true;
  }

  @Override
  public long count() {
    return groupRows.groups();
  }

  long thin() {
    return groupRows.thinGroups();
  }

  @Override
  public String summary() {
    return String.format(
        Locale.ROOT,
        "%,d niches, of which %,d have members without 50 neighbors at home",
        count(),
        thin());
  }
}
