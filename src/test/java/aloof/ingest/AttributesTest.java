package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.sql.SqlSource;
import aloof.ingest.sql.SqlTable;
import aloof.ingest.table.BadCell;
import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Ids;
import aloof.ingest.table.Listener;
import aloof.ingest.table.ReadOptions;
import aloof.ingest.table.RowBlock;
import aloof.model.Attributes;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttributesTest {
  private static final Schema SCHEMA =
      new Schema(Scanned.AB.features(), false, List.of("card", "merchant"));

  @TempDir Path dir;
  private final List<String> warnings = new ArrayList<>();

  private List<Map<String, String>> read(Path rejects, BiConsumer<Scan, Consumer<Batch>> source) {
    List<Map<String, String>> rows = new ArrayList<>();
    try (var scan = new Scan(SCHEMA, false, ReadOptions.DEFAULT, rejects, Listener.SILENT)) {
      source.accept(
          scan,
          batch ->
              IntStream.range(0, batch.rows())
                  .forEach(
                      row ->
                          rows.add(Attributes.decode(SCHEMA.attributes(), batch.attributes(row)))));
      warnings.addAll(scan.warnings(new Profile(2)));
    }
    return rows;
  }

  private List<Map<String, String>> read(String csv, Path rejects) throws IOException {
    var file = new InputFiles(List.of(Files.writeString(dir.resolve("a.csv"), csv)));
    return read(rejects, (scan, sink) -> scan.read(file, sink));
  }

  @Test
  void textStaysAsItIsAndShowsNeitherADecimalMarkNorAHeader() throws IOException {
    assertEquals(
        List.of(
            Map.of("card", "007", "merchant", "Café \"Süd\""),
            Map.of("card", "1,5", "merchant", "NA"),
            Map.of("card", "card", "merchant", "merchant"),
            Map.of()),
        read(
            "Merchant;id;a;CARD;b\n\"Café \"\"Süd\"\"\";1;1.5;007;2\nNA;2;1.5;1,5;2\nmerchant;3;1;card;2\n\\N;4;1;;2\n",
            null));
    assertEquals(List.of(), warnings);
  }

  @Test
  void aSourceWithoutOneLoadsWithAWarning() throws IOException {
    assertEquals(List.of(Map.of("merchant", "M")), read("id,a,b,merchant\n1,1,2,\" M  \"\n", null));
    assertTrue(warnings.getFirst().contains("lacks the attribute 'card'"), warnings::toString);
  }

  @Test
  void whatWouldMakeTwoCardsOneIsABadRow() {
    Scanned.assertRefused(
        "column 'card': the value was saved as a float",
        () -> read("id,a,b,card\n1,1,2,4.11111E+15\n", null));
    Scanned.assertRefused("--encoding", () -> read("id,a,b,card\n1,1,2,Caf\ufffd\n", null));
    Scanned.assertRefused(
        "255 bytes", () -> read("id,a,b,card\n1,1,2," + "é".repeat(128) + "\n", null));
  }

  @Test
  void soIsDebeziumsWordForAValueThatItLacks() {
    for (String word :
        List.of("__debezium_unavailable_value", "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==")) {
      Scanned.assertRefused("Debezium", () -> read("id,a,b,card\n1,1,2," + word + "\n", null));
    }
  }

  @Test
  void aMendedRejectKeepsItsAttributes() throws IOException {
    Path rejects = dir.resolve("rejects.csv");
    read("id,a,b,card,merchant\n1,1,2,c,m\n2,oops,2,007,=1+1\n", rejects);
    assertEquals(
        List.of(Map.of("card", "007", "merchant", "=1+1")),
        read(Files.readString(rejects).replace("oops", "1"), null));
  }

  @Test
  void aDatabasesEnumsAndNumbersBecomeText() throws Exception {
    var database = new Postgres(dir);
    try {
      database.execute("CREATE TYPE shop AS ENUM ('bakery')");
      String query =
          "SELECT 1 id, 1 a, 2 b, 5411.0::float8 card, 'bakery'::shop merchant UNION ALL SELECT 2, 1, 2, NULL, NULL";
      try (var table =
          new SqlTable(
              new SqlSource(TestDatabase.at(database.url()), query, SqlSource.Feed.NONE), "id")) {
        assertEquals(
            List.of(Map.of("card", "5411", "merchant", "bakery"), Map.of()),
            read(null, (scan, sink) -> scan.read(table, sink)));
      }
    } finally {
      database.stop();
    }
  }

  @Test
  void aSchemaFileNamesThemAndTheyChangeNoIndex() throws IOException {
    Path file = Files.writeString(dir.resolve("schema.json"), SchemaFile.format(SCHEMA));
    assertEquals(SCHEMA, Schema.from(SchemaFile.read(file, false).toMessage()));
    assertEquals(Scanned.AB.digest(), SCHEMA.digest());
    Files.writeString(file, "{\"features\": [\"a\"], \"attributes\": [\"A\"]}");
    Scanned.assertRefused("a feature's", () -> SchemaFile.read(file, false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "6.759649826438453e+18",
        "4.11111e+015",
        "6.759649826438453E18",
        "6759649826438453248.0",
        "4,11111E+15 ",
        "-6.75965E+18",
        "4e+15"
      })
  void aRoundedNumberIsABadRowInAnySpellingAndSource(String card) {
    Scanned.assertRefused("lost digits", () -> read("id,a,b,card\n1,1,2,\"" + card + "\"\n", null));
    assertThrows(BadCell.class, () -> Ids.text(card.strip(), false));
    for (boolean asBytes : List.of(false, true)) {
      var layout = new ColumnMap(0, List.of(), ColumnMap.NONE, ColumnMap.NONE, List.of(1));
      var cells = new AttributeCells(layout, new TypedText(card, asBytes), false);
      assertThrows(BadCell.class, () -> cells.read(0, 0));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"12e45", "1E10", "6759649826438453011", "10.0.0.1", "5411.0", "3+1"})
  void aCodeOrAWholeNumberStays(String card) throws IOException {
    assertEquals(List.of(Map.of("card", card)), read("id,a,b,card\n1,1,2," + card + "\n", null));
  }

  /** One cell, as a database or Parquet gives it. */
  private record TypedText(String text, boolean asBytes) implements RowBlock, ColumnCells {
    @Override
    public Object get(int row) {
      return text;
    }

    @Override
    public byte[] utf8(int row) {
      return asBytes ? text.getBytes(UTF_8) : null;
    }

    @Override
    public int rows() {
      return 1;
    }

    @Override
    public ColumnCells cells(int column) {
      return this;
    }

    @Override
    public String place(int row) {
      return "row 1";
    }

    @Override
    public long work() {
      return 0;
    }
  }
}
