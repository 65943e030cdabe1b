package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Ids;
import aloof.ingest.table.RowBlock;
import aloof.model.Attributes;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** A block's attributes, as text whichever type they were exported in. */
final class AttributeCells {
  private static final ColumnCells ABSENT = _ -> null;

  /** What Debezium sends for a value that the log lacks: as text, and as bytes in Base64 or hex. */
  private static final List<byte[]> UNSENT =
      spellings("__debezium_unavailable_value".getBytes(UTF_8));

  private final ColumnCells[] columns;
  private final byte[][] values;
  private final boolean fromRejects;

  AttributeCells(ColumnMap layout, RowBlock block, boolean fromRejects) {
    columns =
        layout.attributes().stream()
            .map(column -> column == ColumnMap.NONE ? ABSENT : block.cells(column))
            .toArray(ColumnCells[]::new);
    values = new byte[columns.length][];
    this.fromRejects = fromRejects;
  }

  private static List<byte[]> spellings(byte[] text) {
    return List.of(text, Base64.getEncoder().encode(text), hex(text).getBytes(UTF_8));
  }

  private static String hex(byte[] bytes) {
    return "0x" + HexFormat.of().formatHex(bytes);
  }

  int count() {
    return columns.length;
  }

  /** Keeps the value for {@link #encoded}, or throws {@link BadCell}. */
  void read(int attribute, int row) {
    byte[] stored = columns[attribute].utf8(row);
    values[attribute] = trimmed(stored != null ? stored : text(attribute, row).getBytes(UTF_8));
    if (values[attribute].length > Attributes.MAX_VALUE_BYTES) {
      throw new BadCell("is longer than the 255 bytes that an attribute may have");
    }
    for (byte[] unsent : UNSENT) {
      if (Arrays.equals(values[attribute], unsent)) {
        throw new BadCell(
            "stands for one that Debezium has not sent; give the table REPLICA IDENTITY FULL");
      }
    }
    if (values[attribute].length > 0 && values[attribute][0] <= '9') {
      Ids.requireAllDigits(new String(values[attribute], UTF_8));
    }
  }

  /** Card networks pad merchants' names, and not every export keeps that. */
  private static byte[] trimmed(byte[] text) {
    int from = 0;
    int to = text.length;
    while (to > from && Byte.toUnsignedInt(text[to - 1]) <= ' ') {
      to--;
    }
    while (from < to && Byte.toUnsignedInt(text[from]) <= ' ') {
      from++;
    }
    return to - from == text.length ? text : Arrays.copyOfRange(text, from, to);
  }

  byte[] encoded() {
    return Attributes.encode(values);
  }

  /** For a rejects file. */
  List<String> texts(int row) {
    List<String> texts = new ArrayList<>();
    for (int attribute = 0; attribute < count(); attribute++) {
      try {
        texts.add(text(attribute, row));
      } catch (BadCell _) {
        Object cell = columns[attribute].get(row);
        // In this spelling, a float that has lost digits is refused again until it is mended.
        texts.add(
            cell instanceof Number real
                ? String.format(Locale.ROOT, "%.15E", real.doubleValue())
                : String.valueOf(cell));
      }
    }
    return texts;
  }

  private String text(int attribute, int row) {
    return switch (columns[attribute].get(row)) {
      case null -> "";
      case String text when columns[attribute].spelling() == null -> text;
      case String text -> ofCsv(fromRejects ? RejectsFile.unescape(text) : text);
      case byte[] bytes -> hex(bytes);
      case Number number -> ofNumber(number);
      case List<?> _ -> throw new BadCell("is a list, and an attribute is one text");
      case Object other -> other.toString();
    };
  }

  /** As with ids, bad bytes or a spreadsheet's rounding would make two cards one. */
  private static String ofCsv(String text) {
    return text.equals("\\N") ? "" : Ids.intact(text);
  }

  /** pandas turns a column of codes with a gap into floats, and 5411.0 is then 5411. */
  private static String ofNumber(Number number) {
    double value = number.doubleValue();
    if (Double.isNaN(value)) {
      return "";
    }
    return number instanceof BigDecimal || value % 1 == 0
        ? Ids.text(number, false)
        : number.toString();
  }
}
