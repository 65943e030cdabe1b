package aloof.solve.protocol;

import java.util.BitSet;
import java.util.function.DoubleToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Where a list's cut-off is likely to end, or a little under. A {@code round} is the number of
 * waves that have had candidates.
 */
public final class Level {
  /** The records over a score grow about as this power of its fall. */
  public static final int POWER = 8;

  /**
   * The share of the places that the second wave aims at. The first's candidates have the highest
   * bounds, which are also the loosest, so they make the others look lower than they are.
   */
  private static final double EARLY = 0.6;

  /** The first round that aims at all the places. */
  public static final int FIRST_FINAL = 2;

  /** The last round that trusts the {@link #POWER}, which a list with a gap belies. */
  private static final int LAST_GUARDED = 3;

  /** For the noise of so few scores. */
  private static final double MARGIN = 0.98;

  private final int places;

  /** The rounds whose waves have ended over it. They haven't shown that it is too high. */
  private final BitSet untried = new BitSet();

  public Level(int places) {
    this.places = places;
  }

  /** Notes whether a round's wave goes down to it. */
  public void note(int round, boolean reached) {
    untried.set(round, isFinal(round) && !reached);
  }

  /** Whether a wave aims at all the places. */
  public static boolean isFinal(int round) {
    return round >= FIRST_FINAL;
  }

  /**
   * At first it is that of a shorter list. Then it is that of one that is longer by the usual error
   * of a count, and the more so with each wave that has reached it. So it falls under the cut-off
   * once few more scores are expected to reach that, and holds back nothing in the end.
   *
   * @param expected how many records are expected to reach a score
   */
  public double of(int round, DoubleToLongFunction expected) {
    return Histogram.highestWith(
        rank(round - untried.get(0, round).cardinality()), expected::applyAsLong);
  }

  /**
   * What the exact scores so far lead up to by themselves, or 0. Expectations are far too low where
   * most bounds collapse, and a level that is 10% low doubles the records that leave.
   */
  public double least(int round, DoubleStream scores) {
    double rank = rank(round);
    double[] rising = scores.sorted().toArray();
    return IntStream.rangeClosed(Math.ceilDiv(places, 4), Math.min(places, rising.length))
        .filter(_ -> round <= LAST_GUARDED)
        .mapToDouble(
            m -> MARGIN * rising[rising.length - m] * Math.pow(Math.min(1, m / rank), 1.0 / POWER))
        .reduce(0, Math::max);
  }

  private double rank(int round) {
    return isFinal(round)
        ? places + Math.min(places, Math.sqrt(places) * Math.pow(2, round - FIRST_FINAL))
        : EARLY * places;
  }
}
