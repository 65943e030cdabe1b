package aloof.model;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.function.DoubleFunction;

/**
 * A record's values as people read them: a float32 of 4363.26 as that, not as 4363.259765625. A
 * column's type isn't stored, so a float32 is recognized by its tail of digits. That is a guess,
 * since a float64 can have the same bits. So whoever shows a shortened text shows the value too.
 */
public final class ValueTexts {
  /** A float64 that happens to fit a float32 is short, as 1048576.125 is. */
  private static final int MOST_GIVEN_DIGITS = 10;

  private ValueTexts() {}

  /** Takes all the record's values, since one with a tail shows what its short ones are. */
  public static DoubleFunction<String> of(Collection<Double> record) {
    boolean allFloat32 =
        record.stream().allMatch(value -> value.isNaN() || fitsFloat32(value))
            && record.stream().anyMatch(ValueTexts::hasTail);
    return value ->
        plain(
            hasTail(value) || (allFloat32 && !isCount(value))
                ? new BigDecimal(Float.toString((float) value))
                : BigDecimal.valueOf(value));
  }

  /** The value with all its digits, and its text if that has fewer. */
  public static String beside(double value, String text) {
    String whole = plain(BigDecimal.valueOf(value));
    return whole.equals(text) ? text : whole + ", or as a float32 " + text;
  }

  private static boolean fitsFloat32(double value) {
    return (float) value == value;
  }

  private static boolean isCount(double value) {
    return value == Math.rint(value) && Math.abs(value) <= 0x1p53;
  }

  private static boolean hasTail(double value) {
    return fitsFloat32(value)
        && !isCount(value)
        && new BigDecimal(value).precision() > MOST_GIVEN_DIGITS;
  }

  private static String plain(BigDecimal value) {
    BigDecimal digits = value.stripTrailingZeros();
    return digits.scale() < 0 && Math.abs(digits.doubleValue()) < 1e21
        ? digits.toPlainString()
        : digits.toString();
  }
}
