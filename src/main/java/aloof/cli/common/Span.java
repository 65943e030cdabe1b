package aloof.cli.common;

import aloof.model.Refusal;
import aloof.model.Spans;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A length of time on the command line, such as 20s, 5m, 6h or 30d. */
public final class Span implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    return converted(Spans::parse, text);
  }

  /** Also takes 0, with or without a unit. */
  public static Duration orZero(String text) {
    return converted(Spans::orZero, text);
  }

  private static Duration converted(Function<String, Duration> parser, String text) {
    try {
      return parser.apply(text);
    } catch (Refusal e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  /** How long records are kept. One who meant months would lose them for good. */
  public static final class Age implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      if (text.matches("[0-9]+m")) {
        throw new TypeConversionException(
            "'" + text + "' may mean minutes or months; give days, hours or seconds, such as 90d");
      }
      return new Span().convert(text);
    }
  }
}
