package aloof.ingest.table;

import com.google.common.base.CharMatcher;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/** What is known of a table's decimal mark, and the reading of numbers that follows from it. */
public enum NumberText {
  POINT,
  COMMA,
  /** 1.234 is a fraction, as usual with commas between fields, so no comma may be a decimal one. */
  POINT_LIKELY,
  /** Both 1.234 and 1,234 could be either. */
  UNKNOWN;

  private static final int MAX_CHARS = 1200;
  private static final double[] POWERS_OF_TEN =
      DoubleStream.iterate(1, power -> 10 * power).limit(16).toArray();
  private static final Pattern WITH_POINT = spelling('.', ',');
  private static final Pattern WITH_COMMA = spelling(',', '.');
  private static final Pattern NEGATIVE = Pattern.compile("^(?:\\((.+)\\)|(.*\\d)-|\u2212(.+))$");
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)[+-]?(nan|inf|infinity)");

  /** Thousands marks count only in their proper places, Indian lakhs included. 1.234E7 has none. */
  private static Pattern spelling(char decimal, char thousands) {
    return Pattern.compile(
        ("[+-]?(?=[D]?\\d)"
                + "(\\d*|[1-9]\\d{0,2}([T '\u2019\u00a0\u202f])(?:(?:\\d{3}\\2)*|(?:\\d{2}\\2)*)\\d{3}(?![eE]))"
                + "([D]\\d*)?([eE][+-]?\\d+)?")
            .replace('D', decimal)
            .replace('T', thousands));
  }

  /** The mark that this text proves, or null if it fits both or neither. */
  public static @Nullable NumberText provenBy(String text) {
    if (text.indexOf('.') < 0 && text.indexOf(',') < 0) {
      return null;
    }
    String usual = respell(Values.withoutCurrency(text.strip()));
    boolean point = read(WITH_POINT, usual) != null;
    boolean comma = read(WITH_COMMA, usual) != null;
    return point == comma ? null : point ? POINT : COMMA;
  }

  /** The mark that most of these proofs are for, or null if there are none. */
  public static @Nullable NumberText commonest(List<NumberText> proofs) {
    int commas = Collections.frequency(proofs, COMMA);
    return proofs.isEmpty() ? null : 2 * commas > proofs.size() ? COMMA : POINT;
  }

  /** Whether the text is a number with either mark. */
  public static boolean isNumber(String text) {
    String usual = respell(Values.withoutCurrency(text.strip()));
    return read(WITH_POINT, usual) != null || read(WITH_COMMA, usual) != null;
  }

  /** The number with this mark, and never with the three decimals that leave a mark unclear. */
  public String write(double number) {
    String text = Double.toString(number).replaceFirst("^-?[1-9]\\d{0,2}\\.\\d{3}$", "$0\\0");
    return this == COMMA ? text.replace('.', ',') : text;
  }

  /** The nearest float64. */
  double parse(String text) {
    return Double.parseDouble(plain(text));
  }

  /** The number as Java spells it. */
  String plain(String text) {
    String usual = respell(text);
    String point = read(WITH_POINT, usual);
    String comma = read(WITH_COMMA, usual);
    if (point == null) {
      if (comma == null) {
        throw new BadCell(whyNot(text));
      }
      if (this == POINT) {
        throw new BadCell("has a decimal comma, but the file has decimal points (see --decimal)");
      }
      if (this == POINT_LIKELY) {
        throw new BadCell("has a decimal comma, but the first rows have none (see --decimal)");
      }
      return comma;
    }
    if (this == COMMA) {
      if (comma == null) {
        throw new BadCell("has a decimal point, but the file has decimal commas (see --decimal)");
      }
      return comma;
    }
    boolean settled = this == POINT || (this == POINT_LIKELY && usual.indexOf(',') < 0);
    if (!settled && comma != null && !comma.equals(point)) {
      throw new BadCell(
          "is ambiguous, since its mark could be a decimal or a thousands mark;"
              + " set --decimal to point or comma");
    }
    return point;
  }

  /** As {@link #parse} for the plainest spellings, and NaN for all others. */
  public double quick(char[] chars, int from, int to) {
    char mark = this == COMMA ? ',' : '.';
    int start = from < to && chars[from] == '-' ? from + 1 : from;
    int at = start;
    int markAt = -1;
    long digits = 0;
    for (; at < to; at++) {
      char c = chars[at];
      if (c >= '0' && c <= '9') {
        digits = 10 * digits + (c - '0');
      } else if (c == mark && markAt < 0 && at > start && this != UNKNOWN) {
        markAt = at;
      } else {
        break;
      }
    }
    if (at == start) {
      return Double.NaN;
    }
    if (at == to && to - start < POWERS_OF_TEN.length) {
      // Both are exact, being under 10^15, and a division gives the float64 nearest to its result.
      double size = (double) digits / POWERS_OF_TEN[markAt < 0 ? 0 : to - markAt - 1];
      return start > from ? -size : size;
    }
    if (at < to && (chars[at] == 'e' || chars[at] == 'E')) {
      int exponent =
          at + 1 < to && (chars[at + 1] == '-' || chars[at + 1] == '+') ? at + 2 : at + 1;
      at = exponent < to ? skipDigits(chars, exponent, to) : at;
    }
    if (at != to) {
      return Double.NaN;
    }
    if (markAt < 0 || mark == '.') {
      return NumberInput.parseDouble(chars, from, to - from, true);
    }
    char[] copy = Arrays.copyOfRange(chars, from, to);
    copy[markAt - from] = '.';
    return NumberInput.parseDouble(copy, true);
  }

  private static int skipDigits(char[] chars, int from, int to) {
    int at = from;
    while (at < to && chars[at] >= '0' && chars[at] <= '9') {
      at++;
    }
    return at;
  }

  private static String whyNot(String text) {
    if (NOT_FINITE.matcher(text).matches()) {
      return "is not a finite number";
    }
    if (text.matches(".*\\d[.,]\\p{Pd}+|[\u00a5\uffe5].*\\p{Pd}")) {
      return "ends in a dash that may be a minus, or mean no cents; write it without, or in front";
    }
    if (text.matches("#[A-Z0/]+[!?]|##+")) {
      return "is a spreadsheet's error mark, not a number";
    }
    return CharMatcher.inRange('0', '9').matchesAnyOf(text)
        ? "is not a number: it has a unit or a stray character"
        : "is not a number";
  }

  /** Respells full-width digits, the typographic minus, and accounting's negatives (5) and 5-. */
  private static String respell(String text) {
    // Not NFKC, which would also turn ten squared into 102.
    char[] chars = text.toCharArray();
    for (int i = 0; i < chars.length; i++) {
      if (chars[i] >= '\uff01' && chars[i] <= '\uff5e') {
        chars[i] = (char) (chars[i] - '\uff01' + '!');
      }
    }
    Matcher negative = NEGATIVE.matcher(new String(chars));
    return negative.replaceFirst("-$1$2$3");
  }

  private static @Nullable String read(Pattern spelling, String text) {
    Matcher parts = text.length() > MAX_CHARS ? null : spelling.matcher(text);
    if (parts == null || !parts.matches()) {
      return null;
    }
    String whole =
        parts.group(2) == null ? parts.group(1) : parts.group(1).replace(parts.group(2), "");
    return (text.startsWith("-") ? "-" : "")
        + whole
        + (parts.group(3) == null ? "" : "." + parts.group(3).substring(1))
        + (parts.group(4) == null ? "" : parts.group(4));
  }
}
