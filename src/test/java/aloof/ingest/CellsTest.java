package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.parquet.PlainWriter;
import aloof.ingest.sql.SqlSource;
import aloof.ingest.sql.SqlTable;
import aloof.model.Attributes;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * A cell means the same in every source. Each case puts one cell into a good row. The Python
 * client's test_cells.py runs the same table through a DataFrame.
 */
@ParameterizedClass
@CsvFileSource(resources = "cells.tsv", delimiter = '\t', numLinesToSkip = 1)
class CellsTest {
  private static final Schema SCHEMA =
      new Schema(Scanned.schema(false, "amount").features(), false, List.of("merchant"));

  private record Cell(String column, String type, String text) {
    String csv() {
      return '"' + text + '"';
    }

    String sql() {
      String as = type.equals("text") ? "varchar" : type.equals("long") ? "bigint" : "double";
      return "CAST('%s' AS %s) AS \"%s\"".formatted(text.replace("'", "''"), as, column);
    }

    String parquet() {
      return switch (type) {
        case "text" -> "required binary " + column + " (STRING);";
        case "long" -> "required int64 " + column + ";";
        default -> "required double " + column + ";";
      };
    }

    ByteBuffer page() {
      byte[] bytes = text.getBytes(UTF_8);
      var page =
          ByteBuffer.allocate(type.equals("text") ? 4 + bytes.length : 8)
              .order(ByteOrder.LITTLE_ENDIAN);
      return switch (type) {
        case "text" -> page.putInt(bytes.length).put(bytes);
        case "long" -> page.putLong(Long.parseLong(text));
        default -> page.putDouble(Double.parseDouble(text));
      };
    }
  }

  @Parameter(0)
  String column;

  @Parameter(1)
  String type;

  @Parameter(2)
  String cell;

  @Parameter(3)
  String stored;

  @TempDir Path dir;

  private Stream<Cell> row() {
    return Stream.of(
            new Cell("id", "long", "1"),
            new Cell("amount", "long", "1"),
            new Cell("merchant", "text", "shop"),
            new Cell("at", "text", "2027-01-01"),
            new Cell("version", "long", "1"),
            new Cell("deleted", "long", "0"))
        .map(usual -> usual.column.equals(column) ? new Cell(column, type, cell) : usual);
  }

  private String row(Function<Cell, String> spelling, String separator) {
    return row().map(spelling).collect(joining(separator));
  }

  @Test
  void inCsv() throws IOException {
    assertFile(
        Files.writeString(
            dir.resolve("a.csv"), row(Cell::column, ",") + "\n" + row(Cell::csv, ",")));
  }

  @Test
  void inParquet() throws IOException {
    Path file = dir.resolve("a.parquet");
    var columns = MessageTypeParser.parseMessageType("message m {" + row(Cell::parquet, " ") + "}");
    try (var writer = new PlainWriter(file, columns)) {
      writer.writeGroup(List.of(new PlainWriter.Pages(1, row().map(Cell::page).toList())));
      writer.end();
    }
    assertFile(file);
  }

  @Test
  void inSql() {
    var source =
        new SqlSource(
            TestDatabase.at("jdbc:h2:mem:"), "SELECT " + row(Cell::sql, ", "), SqlSource.Feed.NONE);
    try (var table = new SqlTable(source, "id")) {
      assertRead((scan, sink) -> scan.read(table, sink));
    }
  }

  private void assertFile(Path file) {
    assertRead((scan, sink) -> scan.read(new InputFiles(List.of(file)), sink));
  }

  private void assertRead(BiConsumer<Scan, Consumer<Batch>> reading) {
    var options =
        new LoadOptions(Scanned.options("timeColumn", "at"), false, false, false, null)
            .with(new Versioning("version", "deleted", null));
    List<String> read = new ArrayList<>();
    try (var scan = new Scan(SCHEMA, false, options, _ -> {})) {
      reading.accept(scan, batch -> read.add(describe(batch)));
    } catch (Refusal e) {
      assertTrue(e.getMessage().contains("column '" + column + "'"), e.getMessage());
      read.add("bad");
    }
    assertEquals(List.of(stored), read);
  }

  private String describe(Batch row) {
    return switch (column) {
      case "id" -> Long.toString(row.ids()[0]);
      case "amount" -> Double.toString(row.floats() == null ? row.doubles()[0] : row.floats()[0]);
      case "merchant" -> Attributes.decode(SCHEMA.attributes(), row.attributes(0)).get(column);
      case "at" ->
          row.times()[0] == Batch.NO_TIME
              ? "none"
              : Instant.ofEpochMilli(row.times()[0]).toString();
      default -> row.operations()[0].stores() ? "taken" : "gone";
    };
  }
}
