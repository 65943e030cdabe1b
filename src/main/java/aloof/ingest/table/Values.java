package aloof.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts a cell of any source to feature values, or throws {@link BadCell}. */
public final class Values {
  /** How databases, R and pandas spell an empty cell in their exports. */
  private static final Pattern NOTHING = Pattern.compile("(?i)|\\\\N|NULL|NA|<NA>|#?N/A|None|NaT");

  private static final Pattern CURRENCY = Pattern.compile("\\h?(\\p{Sc})\\h?");

  /** A dash after yen closes the amount, and without the sign it would pass for a minus. */
  private static final Pattern PRICE =
      Pattern.compile("(?![\u00a5\uffe5].*\\p{Pd}$)[-(]?\\p{Sc}\\P{Sc}+|\\P{Sc}+\\p{Sc}[-)]?");

  private static final Pattern LIST = Pattern.compile("(?s)\\[.*]|\\{.*}");

  private Values() {}

  public static double number(@Nullable Object cell, NumberText spelling) {
    return switch (cell) {
      case null -> throw new BadCell("is empty");
      case Number number -> number.doubleValue();
      case Boolean flag -> flag ? 1 : 0;
      // PostgreSQL exports booleans as t and f.
      case String text when text.equalsIgnoreCase("true") || text.equals("t") -> 1;
      case String text when text.equalsIgnoreCase("false") || text.equals("f") -> 0;
      case String text when meansNothing(text) -> throw new BadCell("is empty");
      case String text -> spelling.parse(withoutCurrency(text.strip()));
      case Temporal _ -> throw new BadCell("is a date or time, not a number");
      default -> throw new BadCell("is not a number");
    };
  }

  /** Whether a cell holds no value. pandas and NumPy write NaN for that. */
  public static boolean isEmpty(@Nullable Object cell) {
    return switch (cell) {
      case null -> true;
      case Number number -> Double.isNaN(number.doubleValue());
      case String text ->
          text.isEmpty() || meansNothing(text) || text.strip().equalsIgnoreCase("nan");
      default -> false;
    };
  }

  /** The items of a list, also of one exported as text: {@code {1,2}}, [1, 2] or [1. 2.]. */
  public static List<?> list(@Nullable Object cell) {
    return switch (cell) {
      case null -> throw new BadCell("is empty");
      case List<?> list -> list;
      case String text when LIST.matcher(text).matches() ->
          (text.contains(",")
                  ? Splitter.on(',').trimResults()
                  : Splitter.on(CharMatcher.whitespace()).omitEmptyStrings())
              .splitToList(text.substring(1, text.length() - 1));
      default -> throw new BadCell("is not a list");
    };
  }

  /** How a list's items are spelled. One exported as text has its commas between the items. */
  public static NumberText itemSpelling(@Nullable Object list, NumberText column) {
    return list instanceof String ? NumberText.POINT : column;
  }

  public static List<?> itemsOrNone(@Nullable Object cell) {
    try {
      return list(cell);
    } catch (BadCell _) {
      return List.of();
    }
  }

  /** Impala and MySQL keep text in binary columns, and others keep UUIDs and digests there. */
  public static Object textOrBytes(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    return text.chars().anyMatch(c -> c < ' ' || c == '\ufffd') ? bytes : text;
  }

  static boolean meansNothing(String text) {
    return NOTHING.matcher(text.strip()).matches();
  }

  /** The sign of the currency in a cell such as $1,200.00, or null. */
  public static @Nullable String currency(@Nullable Object cell) {
    Matcher sign = CURRENCY.matcher(cell instanceof String text ? text : "");
    return sign.find() ? sign.group(1) : null;
  }

  static String withoutCurrency(String text) {
    return PRICE.matcher(text).matches() ? CURRENCY.matcher(text).replaceFirst("") : text;
  }
}
