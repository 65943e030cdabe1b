package aloof.model;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lengths of time as people write them, such as 20s, 5m, 6h or 30d. */
public final class Spans {
  private static final Pattern FORM = Pattern.compile("([0-9]{1,6})(ms|s|m|h|d)");

  private Spans() {}

  /** Takes only a positive one. */
  public static Duration parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches() || Long.parseLong(parts.group(1)) == 0) {
      throw new Refusal("'" + text + "' is not a time such as 20s, 5m, 6h or 30d");
    }
    return Duration.of(
        Long.parseLong(parts.group(1)),
        switch (parts.group(2)) {
          case "ms" -> ChronoUnit.MILLIS;
          case "s" -> ChronoUnit.SECONDS;
          case "m" -> ChronoUnit.MINUTES;
          case "h" -> ChronoUnit.HOURS;
          default -> ChronoUnit.DAYS;
        });
  }

  /** Also takes 0, with or without a unit. */
  public static Duration orZero(String text) {
    return text.matches("0[hd]?") ? Duration.ZERO : parse(text);
  }

  /** In the largest unit that divides it. */
  public static String format(long millis) {
    long[] sizes = {86_400_000, 3_600_000, 60_000, 1000};
    for (int i = 0; i < sizes.length; i++) {
      if (millis % sizes[i] == 0) {
        return millis / sizes[i] + "dhms".substring(i, i + 1);
      }
    }
    return millis + "ms";
  }
}
