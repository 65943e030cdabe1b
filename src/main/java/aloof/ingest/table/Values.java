package aloof.ingest.table;

import aloof.model.Limits;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.temporal.Temporal;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts a cell of any source to a feature value or an id, or throws {@link BadCell}. */
public final class Values {
  private static final Pattern WHOLE = Pattern.compile("-?\\d+(\\.0*)?");

  private Values() {}

  public static double number(@Nullable Object cell, NumberText spelling) {
    return switch (cell) {
      case null -> throw new BadCell("is empty");
      case Number number -> number.doubleValue();
      case Boolean flag -> flag ? 1 : 0;
      case String text when text.equalsIgnoreCase("true") -> 1;
      case String text when text.equalsIgnoreCase("false") -> 0;
      case String text -> spelling.parse(text.strip());
      case Temporal _ -> throw new BadCell("is a date or time, not a number");
      default -> throw new BadCell("is not a number");
    };
  }

  public static long integer(@Nullable Object cell, NumberText spelling) {
    try {
      return switch (cell) {
        case null -> throw new BadCell("is empty");
        case Long _, Integer _, Short _, Byte _ -> ((Number) cell).longValue();
        case BigInteger big -> big.longValueExact();
        case BigDecimal big -> big.longValueExact();
        // Larger floats may be another id, rounded.
        case Double real when Math.abs(real) < 0x1p53 -> new BigDecimal(real).longValueExact();
        case Float real when Math.abs(real) < 0x1p24 -> new BigDecimal(real).longValueExact();
        case String text -> integerText(text.strip(), spelling);
        default -> throw notInteger();
      };
    } catch (ArithmeticException _) {
      throw notInteger();
    }
  }

  private static long integerText(String text, NumberText spelling) {
    Long plain = Longs.tryParse(text);
    if (plain != null) {
      return plain;
    }
    String number;
    try {
      number = spelling.plain(text);
    } catch (BadCell _) {
      throw notInteger();
    }
    // A spreadsheet's 1.23457E+15 has lost its last digits.
    if (!WHOLE.matcher(number).matches()) {
      throw notInteger();
    }
    return new BigDecimal(number).longValueExact();
  }

  private static BadCell notInteger() {
    return new BadCell("is not a whole number that fits 64 signed bits");
  }

  public static byte[] textId(@Nullable Object cell) {
    String text =
        switch (cell) {
          case null -> "";
          case String _, UUID _, Long _, Integer _, Short _, BigInteger _ -> cell.toString();
          case BigDecimal big -> big.toPlainString();
          default -> throw new BadCell("is neither text nor a whole number");
        };
    if (text.isEmpty()) {
      throw new BadCell("is empty");
    }
    // Decoders put this in place of bad bytes, which would merge distinct ids.
    if (text.indexOf('\ufffd') >= 0) {
      throw new BadCell("is not valid text; save the file as UTF-8 or give --encoding");
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (bytes.length > Limits.MAX_ID_BYTES) {
      throw new BadCell("is longer than the 64 bytes that an id may have");
    }
    return bytes;
  }
}
