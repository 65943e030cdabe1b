package aloof.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.model.Limits;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts a cell of any source to an id, or throws {@link BadCell} rather than change it. */
public final class Ids {
  /** From here on, several integers round to the same float64. */
  private static final BigDecimal EXACT_DOUBLES = BigDecimal.valueOf(1L << 53);

  /** R writes 100000 so. No writer keeps fewer than six digits of a float by default. */
  private static final Pattern ROUND_IN_R = Pattern.compile("\\de\\+05");

  /** Without its sign, as in 12e45, it may be a code in hex. */
  private static final Pattern SIGNED_EXPONENT = Pattern.compile("-?\\d([.,]\\d+)?[eE]\\+\\d{2,3}");

  private static final Pattern AS_FLOAT =
      Pattern.compile("-?(\\d+[.,]0+|\\d\\.\\d+[eE]\\+?\\d{1,3})");

  private static final CharMatcher MARK_OR_PLUS = CharMatcher.anyOf(".,+").precomputed();
  private static final int MAX_FLOAT_CHARS = 255;

  private Ids() {}

  public static long integer(@Nullable Object cell, NumberText spelling) {
    try {
      return switch (cell) {
        case null -> throw new BadCell("is empty");
        case Long _, Integer _, Short _, Byte _ -> ((Number) cell).longValue();
        case BigInteger big -> big.longValueExact();
        case BigDecimal big -> big.longValueExact();
        case Double real -> whole(real, 0x1p53);
        case Float real -> whole(real, 0x1p24);
        case Float16 real -> whole(real.doubleValue(), 0x1p11);
        case String text -> integerText(text.strip(), spelling);
        default -> throw notInteger();
      };
    } catch (ArithmeticException | NumberFormatException _) {
      throw notInteger();
    }
  }

  /** From {@code exactBelow} on, several integers round to the same float of the cell's type. */
  private static long whole(double real, double exactBelow) {
    if (Double.isFinite(real) && Math.abs(real) >= exactBelow) {
      throw rounded();
    }
    return new BigDecimal(real).longValueExact();
  }

  private static long integerText(String text, NumberText spelling) {
    Long plain = Longs.tryParse(text);
    if (plain != null) {
      return plain;
    }
    if (Values.meansNothing(text)) {
      throw new BadCell("is empty");
    }
    String digits;
    try {
      digits = spelling.plain(text);
    } catch (BadCell bad) {
      throw NumberText.isNumber(text) ? bad : notInteger();
    }
    return integerOf(digits, text).longValueExact();
  }

  /** {@code digits} is the text as Java spells it. */
  private static BigDecimal integerOf(String digits, String text) {
    var number = new BigDecimal(digits);
    boolean lacksLastDigits = number.scale() < 0 && !ROUND_IN_R.matcher(text).matches();
    boolean asFloat = CharMatcher.anyOf(".eE").matchesAnyOf(digits);
    if (lacksLastDigits || (asFloat && number.abs().compareTo(EXACT_DOUBLES) >= 0)) {
      throw rounded();
    }
    return number;
  }

  private static BadCell notInteger() {
    return new BadCell("is not a whole number that fits 64 signed bits");
  }

  private static BadCell rounded() {
    return new BadCell(
        "was saved as a float, which may have lost digits; export the column as integers or text");
  }

  /** A number becomes its digits, so that an id is the same whichever type it was exported in. */
  public static String text(@Nullable Object cell, boolean verbatim) {
    String text =
        switch (cell) {
          case null -> "";
          case String _, UUID _, Long _, Integer _, Short _, Byte _, BigInteger _ ->
              cell.toString();
          case BigDecimal big when verbatim || big.stripTrailingZeros().scale() > 0 ->
              big.toPlainString();
          case BigDecimal big -> big.toBigInteger().toString();
          case Double _, Float _, Float16 _ -> Long.toString(integer(cell, NumberText.POINT));
          case byte[] _ ->
              throw new BadCell(
                  "is binary, not text; export the ids as text, such as UUIDs or hex");
          default -> throw new BadCell("is neither text nor a whole number");
        };
    if (text.isEmpty() || (!verbatim && text.equals("\\N"))) {
      throw new BadCell("is empty");
    }
    return verbatim ? valid(text) : intact(text);
  }

  private static String valid(String text) {
    // Decoders put this in place of bad bytes, which would merge distinct ids.
    if (text.indexOf('\ufffd') >= 0) {
      throw new BadCell("is not valid text; save the file as UTF-8 or give --encoding");
    }
    return text;
  }

  /** The same text, unless a decoder or a spreadsheet has lost a part of it. */
  public static String intact(String text) {
    requireAllDigits(text);
    return valid(text);
  }

  /** Refuses a float's spelling that several whole numbers may have had. */
  public static void requireAllDigits(String text) {
    if (!MARK_OR_PLUS.matchesAnyOf(text)) {
      return;
    }
    if (SIGNED_EXPONENT.matcher(text).matches()) {
      throw rounded();
    }
    if (text.length() <= MAX_FLOAT_CHARS && AS_FLOAT.matcher(text).matches()) {
      var _ = integerOf(text.replace(',', '.'), text);
    }
  }

  public static byte[] bytes(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    if (bytes.length > Limits.MAX_ID_BYTES) {
      throw new BadCell("is longer than the 64 bytes that an id may have");
    }
    return bytes;
  }

  /** Whether a text id is padded, quoted, or a whole number that passed through a float column. */
  public static boolean looksChanged(String id) {
    return CharMatcher.whitespace().trimFrom(id).length() < id.length()
        || (id.startsWith("\"") && id.endsWith("\""))
        || ((id.indexOf('.') > 0 || id.indexOf(',') > 0) && AS_FLOAT.matcher(id).matches());
  }
}
