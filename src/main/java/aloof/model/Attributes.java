package aloof.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A record's attributes as it stores them: for each, its length in one byte and its UTF-8. Empty
 * ones at the end are left out, so a record without any has no bytes.
 */
public final class Attributes {
  public static final int MAX_COUNT = 16;
  public static final int MAX_VALUE_BYTES = 255;
  public static final int MAX_BYTES = MAX_COUNT * (1 + MAX_VALUE_BYTES);
  public static final byte[] NONE = {};

  private static final Pattern WHOLE_NUMBER = Pattern.compile("(0|-?[1-9]\\d*)([.,]0)?");

  private Attributes() {}

  /**
   * The values that count as the same, with their common form first. pandas writes the code 5411 as
   * 5411.0 on a day when its column has a gap. That is stored as it is, since it may be a true text
   * too.
   */
  public static List<String> spellings(String value) {
    Matcher number = WHOLE_NUMBER.matcher(value);
    return number.matches()
        ? List.of(number.group(1), number.group(1) + ".0", number.group(1) + ",0")
        : List.of(value);
  }

  /**
   * Whether the attribute at this place, in the record between two offsets, has one of the values.
   */
  public static boolean has(byte[] encoded, int from, int to, int place, List<byte[]> values) {
    int at = from;
    for (int i = 0; i < place && at < to; i++) {
      at += 1 + Byte.toUnsignedInt(encoded[at]);
    }
    int length = at < to ? Byte.toUnsignedInt(encoded[at]) : -1;
    for (int i = 0; i < values.size(); i++) {
      byte[] value = values.get(i);
      if (value.length == length
          && Arrays.equals(encoded, at + 1, at + 1 + length, value, 0, length)) {
        return true;
      }
    }
    return false;
  }

  public static byte[] encode(byte[]... values) {
    int size = 0;
    int end = 0;
    for (byte[] value : values) {
      Objects.checkIndex(value.length, MAX_VALUE_BYTES + 1);
      end += 1 + value.length;
      size = value.length > 0 ? end : size;
    }
    byte[] encoded = new byte[size];
    for (int i = 0, at = 0; at < size; at += values[i++].length) {
      encoded[at++] = (byte) values[i].length;
      System.arraycopy(values[i], 0, encoded, at, values[i].length);
    }
    return encoded;
  }

  /** In the names' order, without the empty ones. */
  public static Map<String, String> decode(List<String> names, byte[] encoded) {
    Map<String, String> values = new LinkedHashMap<>();
    for (int i = 0, at = 0, length; at < encoded.length; at += length, i++) {
      length = Byte.toUnsignedInt(encoded[at++]);
      if (length > 0) {
        values.put(names.get(i), new String(encoded, at, length, UTF_8));
      }
    }
    return values;
  }
}
