package aloof.cli.common;

import com.google.common.base.CharMatcher;
import com.google.errorprone.annotations.FormatMethod;
import java.time.Instant;
import java.util.Locale;

/** Values as all commands print them. */
public final class Text {
  private Text() {}

  /** Another bank's id must not be able to drive this terminal. */
  public static String printable(String id) {
    return CharMatcher.javaIsoControl().replaceFrom(id, '?');
  }

  public static Instant time(long millis) {
    return Instant.ofEpochSecond(millis / 1000);
  }

  @FormatMethod
  public static String format(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
