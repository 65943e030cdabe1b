package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.TEXT;
import static aloof.ingest.Scanned.assertRefused;
import static aloof.ingest.Scanned.options;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.Listener;
import aloof.ingest.table.ReadOptions;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No column is read with both decimal marks, and only numbers show which it has. */
class DecimalMarksTest {
  @TempDir Path dir;

  private record Block(List<List<Object>> cells) implements RowBlock {
    @Override
    public int rows() {
      return cells.size();
    }

    @Override
    public ColumnCells cells(int column) {
      return row -> cells.get(row).get(column);
    }

    @Override
    public String place(int row) {
      return "row " + (row + 1);
    }

    @Override
    public long work() {
      return 0;
    }
  }

  /** As Parquet and SQL give their rows. */
  private record Typed(List<Block> blocks) implements Table {
    @Override
    public String name() {
      return "t";
    }

    @Override
    public List<Column> columns() {
      return Stream.of("id", "a", "b").map(name -> new Column(name, Column.Kind.PLAIN)).toList();
    }

    @Override
    public Stream<RowBlock> read(SortedSet<Integer> wanted) {
      return blocks.stream().map(RowBlock.class::cast);
    }

    @Override
    public void close() {}
  }

  /** A block whose column a has these cells. */
  private static Block block(Object... cells) {
    return new Block(Stream.of(cells).map(cell -> List.of(1L, cell, 0.0)).toList());
  }

  private static List<String> read(ReadOptions options, Block... blocks) {
    var scanned = new Scanned();
    try (var scan = new Scan(AB, false, options, null, Listener.SILENT)) {
      scan.read(new Typed(List.of(blocks)), scanned);
    }
    return scanned.rows;
  }

  private static List<String> rows(double... values) {
    return Arrays.stream(values).mapToObj(a -> "1:[" + a + ", 0.0]").toList();
  }

  private Path file(String text) throws IOException {
    return Files.writeString(dir.resolve("in.csv"), text);
  }

  @Test
  void aTextColumnHasOneMark() {
    assertEquals(rows(2500, 1234.5), read(options(), block("2.500", "1.234,50")));
    assertEquals(rows(17, 12.5, 2500), read(options(), block("17"), block("12,5"), block("2.500")));
    assertEquals(rows(2.5, 0.125), read(options(), block("2.500"), block("0.125")));
    assertEquals(rows(2500), read(options("decimal", "comma"), block("2.500")));
    assertRefused("--decimal", () -> read(options(), block("2.500"), block("12,5")));
    assertRefused("--decimal", () -> read(options(), block("1.5"), block("12,5")));
  }

  @Test
  void aPointThatNothingInTheTableProvesIsRefused() {
    assertRefused("--decimal", () -> read(options(), block("2.500"), block("17")));
    assertEquals(rows(2.5), read(options("decimal", "point"), block("2.500")));
    assertEquals(
        List.of("1:[2.5, 1.5]"), read(options(), new Block(List.of(List.of(1L, "2.500", "1.5")))));
  }

  @Test
  void anotherColumnsCommasMakeAPointUnclear() {
    assertRefused(
        "--decimal", () -> read(options(), new Block(List.of(List.of(1L, "2.500", "1,5")))));
    assertEquals(
        List.of("1:[2.5, 1.5]"), read(options(), new Block(List.of(List.of(1L, "2.5", "1,5")))));
  }

  @Test
  void anUnclearIdInATextColumnIsRefused() {
    assertRefused("--decimal", () -> read(options(), new Block(List.of(List.of("12.000", 1, 2)))));
  }

  @Test
  void aListsTextsHaveOneMark() {
    assertEquals(
        List.of("1:[2500.0, 1.5]"),
        read(options("listColumn", "a"), block(List.of("2.500", "1,5"))));
    assertEquals(
        List.of("1:[2.5, 1.0]"),
        read(options("listColumn", "a", "decimal", "comma"), block("[2.500, 1]")));
  }

  @Test
  void aLateDecimalCommaIsNotReadBesideFractions() throws IOException {
    Path file = file("id,a,b\n" + "1,2.500,3\n".repeat(150_000) + "2,\"12,5\",3\n");
    assertRefused("--decimal", () -> Scanned.of(AB, file));
  }

  @Test
  void textIdsAndTimesShowNoMark() throws IOException {
    assertEquals(
        List.of("123.456.700:[1.25, 7.0]"),
        Scanned.of(TEXT, file("id,a,b\n123.456.700,1.250,7\n")).rows);
    Path timed = file("id;a;b;at\n1;1,250;7;1767225601.5\n");
    assertRefused(
        "--decimal",
        () -> Scanned.of(AB, timed, options("timeColumn", "at", "timeFormat", "epoch-seconds")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"250,-", "1.200,- €", "€ 250,-", "1'200.-", "250.-", "¥1,000-", "￥５００－"})
  void aDashThatMayMeanNoCentsIsNoMinus(String price) {
    for (String mark : List.of("point", "comma")) {
      assertRefused("no cents", () -> read(options("decimal", mark), block(price)));
    }
  }

  @Test
  void aDashAfterADigitIsAMinus() {
    assertEquals(rows(-250, -12.5, -3), read(options(), block("250-", "12,50- €", "3 €-")));
  }

  @Test
  void aVersionShowsNoMark() throws IOException {
    var input = new InputFiles(List.of(file("id;a;b;v\n1;1.234;7;1767225600.250000\n")));
    var load = LoadOptions.INGEST.with(new Versioning("v", null, null));
    try (var scan = new Scan(AB, false, load, Listener.SILENT)) {
      assertRefused("--decimal", () -> scan.read(input, new Scanned()));
    }
  }
}
