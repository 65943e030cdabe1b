package aloof.cli;

import com.google.common.base.CharMatcher;
import com.google.errorprone.annotations.FormatMethod;
import java.time.Instant;
import java.util.Locale;

/** Values as all commands print them. */
final class Text {
  private Text() {}

  /** Another bank's id must not be able to drive this terminal. */
  static String printable(String id) {
    return CharMatcher.javaIsoControl().replaceFrom(id, '?');
  }

  static Instant time(long millis) {
    return Instant.ofEpochSecond(millis / 1000);
  }

  @FormatMethod
  static String format(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
