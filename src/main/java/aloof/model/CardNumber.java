package aloof.model;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells an id that could be a payment card's number, by its shape and its check digit. */
public final class CardNumber {
  private static final Pattern SHAPE = Pattern.compile("[2-6]\\d{12,18}");
  private static final int LEAST_DIGITS = 13;

  /** A spreadsheet keeps 15 digits. No card begins with 20 or 21, but a date does. */
  private static final Pattern CUT = Pattern.compile("(2[2-7]|[3-6]\\d)\\d{13}0{1,4}");

  /** Whole or in groups of four, among letters or other numbers. */
  private static final Pattern INSIDE =
      Pattern.compile("(?<!\\d)(?:2[2-7]|[3-6]\\d)\\d\\d(?:\\d{9,15}|(?:[ -]\\d{4}){3})(?!\\d)");

  private static final Pattern AS_FLOAT =
      Pattern.compile("\\d{13,}[.,]0+|\\d[.,]\\d{11,}[eE]\\+?0?1\\d");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher PUNCTUATION =
      CharMatcher.forPredicate(c -> !Character.isLetterOrDigit(c)).precomputed();
  private static final CharMatcher LETTER_BUT_E =
      CharMatcher.anyOf("abcdfghijklmnopqrstuvwxyzABCDFGHIJKLMNOPQRSTUVWXYZ").precomputed();

  private CardNumber() {}

  public static boolean couldBe(String id) {
    String digits = digits(id);
    return !digits.isEmpty() && passesLuhn(digits) && SHAPE.matcher(digits).matches();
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
    if (id.length() <= LEAST_DIGITS || DIGIT.countIn(id) < LEAST_DIGITS) {
      return "";
    }
    Matcher inside = INSIDE.matcher(id);
    return inside.find() ? inside.group() : "";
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

  private static boolean passesLuhn(String digits) {
    int sum = 0;
    for (int place = 0; place < digits.length(); place++) {
      int value = (digits.charAt(digits.length() - 1 - place) - '0') << (place % 2);
      sum += value / 10 + value % 10;
    }
    return sum % 10 == 0;
  }
}
