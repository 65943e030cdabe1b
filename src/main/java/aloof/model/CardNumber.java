package aloof.model;

import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Tells an id that could be a payment card's number, by its shape and its check digit. */
public final class CardNumber {
  private static final Pattern SHAPE = Pattern.compile("[2-6]\\d{12,18}");
  private static final int LEAST_DIGITS = 13;
  private static final long SMALLEST = LongMath.pow(10, LEAST_DIGITS - 1);
  private static final int SPREADSHEET_DIGITS = 15;

  /** What each two digits add to the check, of which the first counts double. */
  private static final int[] PAIR_SUMS =
      IntStream.range(0, 100).map(pair -> luhnSum(Integer.toString(pair))).toArray();

  /** A spreadsheet keeps 15 digits. No card begins with 20 or 21, but a date does. */
  private static final Pattern CUT = Pattern.compile("(2[2-7]|[3-6]\\d)\\d{13}0{1,4}");

  /** Whole or in groups of four, among letters or other numbers. */
  private static final Pattern INSIDE =
      Pattern.compile("(?<!\\d)(?:2[2-7]|[3-6]\\d)\\d\\d(?:\\d{9,15}|(?:[ -]\\d{4}){3})(?!\\d)");

  private static final Pattern AS_FLOAT =
      Pattern.compile("\\d{13,}[.,]0+|\\d[.,]\\d{11,}[eE]\\+?0?1\\d");
  private static final CharMatcher PUNCTUATION =
      CharMatcher.forPredicate(c -> !Character.isLetterOrDigit(c)).precomputed();
  private static final CharMatcher LETTER_BUT_E =
      CharMatcher.anyOf("abcdfghijklmnopqrstuvwxyzABCDFGHIJKLMNOPQRSTUVWXYZ").precomputed();

  private CardNumber() {}

  public static boolean couldBe(String id) {
    String digits = digits(id);
    return !digits.isEmpty() && luhnSum(digits) % 10 == 0 && SHAPE.matcher(digits).matches();
  }

  /** The same for an integer, without its text. */
  public static boolean couldBe(long id) {
    int lead = leadingDigits(id);
    if (lead < 20 || lead >= 70) {
      return false;
    }
    int sum = 0;
    for (long rest = Math.abs(id); rest > 0; rest /= 100) {
      sum += PAIR_SUMS[(int) (rest % 100)];
    }
    return sum % 10 == 0;
  }

  /** The first two digits of a number with as many as a card has. Else 0. */
  private static int leadingDigits(long id) {
    long size = Math.abs(id);
    return size < SMALLEST ? 0 : (int) (size / LongMath.pow(10, digitCount(size) - 2));
  }

  private static int digitCount(long size) {
    return LongMath.log10(size, RoundingMode.DOWN) + 1;
  }

  /** Whether an integer's digits, without its sign, would be a {@link #shapeInside}. */
  public static boolean hasShape(long id) {
    int lead = leadingDigits(id);
    return (lead >= 22 && lead <= 27) || (lead >= 30 && lead < 70);
  }

  /** As for the integer's text. */
  public static boolean couldBeCut(long id) {
    if (id % 10 != 0 || !hasShape(id)) {
      return false;
    }
    int zeroed = digitCount(Math.abs(id)) - SPREADSHEET_DIGITS;
    return zeroed > 0 && id % LongMath.pow(10, zeroed) == 0;
  }

  /** Whether it could be one whose check digit a spreadsheet has zeroed. The rest gives that. */
  public static boolean couldBeCut(String id) {
    String digits = digits(id);
    // It leaves alone what is no number, such as an order with its item: 4500001234-000010.
    return digits.endsWith("0")
        && CUT.matcher(digits).matches()
        && PUNCTUATION.trimFrom(id).matches("[\\d.,eE+]+");
  }

  /** The id's first part that has a card number's shape, whatever its check digit. Else empty. */
  public static String shapeInside(String id) {
    if (id.length() <= LEAST_DIGITS || !hasLongRun(id)) {
      return "";
    }
    Matcher inside = INSIDE.matcher(id);
    return inside.find() ? inside.group() : "";
  }

  /** Of digits and their separators. It spares most ids the pattern, which is a third of a load. */
  private static boolean hasLongRun(String id) {
    int run = 0;
    for (int at = 0; at < id.length() && run < LEAST_DIGITS; at++) {
      char c = id.charAt(at);
      run = (c >= '0' && c <= '9') || c == ' ' || c == '-' ? run + 1 : 0;
    }
    return run == LEAST_DIGITS;
  }

  /** Without what exports and people add: guards, quotes, separators, padding and decimals. */
  private static String digits(String id) {
    if (id.length() < LEAST_DIGITS || LETTER_BUT_E.matchesAnyOf(id)) {
      return "";
    }
    String bare = PUNCTUATION.trimFrom(id);
    return PUNCTUATION.matchesAnyOf(bare) && AS_FLOAT.matcher(bare).matches()
        ? new BigDecimal(bare.replace(',', '.')).toBigInteger().toString()
        : CharMatcher.is('0').trimLeadingFrom(PUNCTUATION.removeFrom(bare));
  }

  /** Leaves only the last four digits of such an id, and any other id as it is. */
  static String mask(String id) {
    return couldBe(id) || couldBeCut(id) || couldBe(shapeInside(id))
        ? id.replaceAll("\\d(?=(?:\\D*\\d){4})", "*")
        : id;
  }

  private static int luhnSum(String digits) {
    int sum = 0;
    for (int place = 0; place < digits.length(); place++) {
      int value = (digits.charAt(digits.length() - 1 - place) - '0') << (place % 2);
      sum += value / 10 + value % 10;
    }
    return sum;
  }
}
