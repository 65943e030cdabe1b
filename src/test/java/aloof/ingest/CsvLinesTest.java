package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.TEXT;
import static aloof.ingest.Scanned.assertRefused;
import static aloof.ingest.Scanned.options;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.table.Listener;
import aloof.model.RecordId;
import aloof.model.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each line of a CSV file is read as what it is, or is refused. */
class CsvLinesTest {
  private static final List<String> RECORDS = List.of("1:[2.0, 3.0]", "2:[4.0, 5.0]");

  @TempDir Path dir;

  private Path file(String text) throws IOException {
    return Files.writeString(dir.resolve("in.csv"), text);
  }

  private List<String> withRejects(Schema schema, String text, String... given) throws IOException {
    return Scanned.of(schema, file(text), options(given), dir.resolve("rejects.csv")).rows;
  }

  private Set<RecordId> ids(Schema schema, String text, String... given) throws IOException {
    return IdList.read(file(text), schema, options(given), 100, Listener.SILENT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,a,b,note\n9,1,234.50,7,\n1,2,3,\n2,4,5,\n",
        "id,a,b,note,\n1,2,3,,\n9,7,8,\n2,4,5,,\n",
        "id,a,b,\n1,2,3\n2,4,5\n9,1,234.50,7\n",
        "id,a,b\n1,2,3,\n2,4,5,\n9,1,234.50,7\n"
      })
  void aRowOfAnotherWidthThanTheOthersIsBad(String text) throws IOException {
    assertRefused("fields where", () -> Scanned.of(AB, file(text)));
    assertEquals(RECORDS, withRejects(AB, text));
  }

  @Test
  void aSeparatorAtTheEndOfOnlyMostRowsIsRefused() {
    assertRefused(
        "line 4", () -> withRejects(AB, "id,a,b,note\n8,1,234.5,7,\n9,1,234.5,7,\n1,2,3,\n"));
    assertRefused(
        "line 4", () -> withRejects(AB, "id,a,b,note\n8,1,5,2,\n9,1,5,2,\n1,2,3,checked\n"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,a,b,\n1,2,3,\n2,4,5,a note in the margin\n",
        "Cards, May, 2026\nAccount,12345,\nExported:,2026-05-01,\n2026\nid,a,b\n1,2,3\n2,4,5\n",
        "Id,Amount,b\nid,a,b\n1,2,3\n2,4,5\n",
        "id,a,b,country,kind\n1,2,3,ID,a\n2,4,5,ID,b\n",
        " id | shop | a | b\n----+------+---+---\n 1 | \"THE | 2 | 3\n 2 | 12\" | 4 | 5\n(2 rows)\n"
      })
  void whatOnlyResemblesAFlawLoads(String text) throws IOException {
    assertEquals(RECORDS, Scanned.of(AB, file(text)).rows);
    assertEquals(RECORDS, Scanned.of(TEXT, file(text)).rows);
  }

  @Test
  void rowsAboveTheHeaderAreRefusedWhateverTheirOtherCells() {
    String above = "line 1: a row stands above the header";
    String rest = ",2,3,Bakery,IT,May\nid,a,b,shop,country,month\n2,4,5,Bakery,IT,May\n";
    assertRefused(above, () -> withRejects(AB, "1" + rest));
    assertRefused(above, () -> withRejects(TEXT, "k" + rest));
    assertRefused(above, () -> withRejects(TEXT, "k1,2,\nid,a,b\n"));
    assertRefused(above, () -> ids(AB, "1,closed\nid,reason\n"));
    assertRefused(above, () -> ids(TEXT, "AB 1,closed\nid,reason\n"));
    assertRefused(above, () -> ids(TEXT, "alice\nid\nzoe\n"));
  }

  @Test
  void aFullerHeaderDoesNotHideTheFirst() throws IOException {
    Path file = file("a,b,id\n2,3,1\nat,id,a,b\n2026-12-01,2,4,5\n");
    assertRefused(
        "line 3: a second header", () -> Scanned.of(TEXT, file, options("timeColumn", "at")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,a,b,c,d,e\n1,2,3,,,\nid,b,a,f,g,h\n2,5,4,,,\n",
        "c,d,id,a,b\n,,1,2,3\ne,f,id,b,a\n,,2,5,4\n",
        "id,a,b\n1,2,3\nid,c,d\n2,5,4\n"
      })
  void aSecondHeaderIsKnownByTheWantedNames(String text) {
    assertRefused("line 3: a second header", () -> withRejects(AB, text));
    assertRefused("line 3: a second header", () -> withRejects(TEXT, text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"key,y,x", "V1,V3,V2", ",y,x", "key,7d_sum,1d_sum", "key,t,x", "y,x"})
  void orByNoneOfThem(String header) {
    String text = "id,a,b\n1,2,3\n" + header + "\n2,5,4\n";
    assertRefused("line 3: a second header", () -> withRejects(AB, text));
    assertRefused("line 3: a second header", () -> withRejects(TEXT, text));
    assertRefused("line 3: a second header", () -> withRejects(TEXT, text, "idPattern", "\\d"));
    assertRefused("line 3: a second header", () -> ids(AB, text));
    assertRefused("line 3: a second header", () -> ids(TEXT, text, "idPattern", "\\d"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"key_1,2024,b", "key_1,y,0.5"})
  void orWithANumberForAName(String header) throws IOException {
    String text = "id,a,b\n1,2,3\n" + header + "\n2,4,5\n";
    assertRefused("line 3: the value of", () -> withRejects(TEXT, text));
    assertRefused("a second header", () -> withRejects(TEXT, text));
    assertEquals(RECORDS, withRejects(TEXT, text, "singleHeader", ""));
    assertEquals(RECORDS, withRejects(TEXT, "id,a,b\n1,2,3\n2,4,5\n" + header + "\n"));
  }

  @Test
  void orAboveAList() {
    String text = "id,v,w\n1,[2 3],[0 0]\nkey,q,p\n2,[0 0],[4 5]\n";
    assertRefused("line 3: a second header", () -> withRejects(TEXT, text, "listColumn", "v"));
  }

  @Test
  void aLineOfWordsIsABadRowOnceDeclared() throws IOException {
    for (Schema schema : List.of(AB, TEXT)) {
      String text = "id,a,b\n1,2,3\nunknown,n/k,pending\n2,4,5\n";
      assertRefused("--single-header", () -> withRejects(schema, text));
      assertEquals(RECORDS, withRejects(schema, text, "singleHeader", ""));
      assertRefused(
          "a second header has", () -> withRejects(schema, "id,a,b\nid,b,a\n", "singleHeader", ""));
    }
  }

  @Test
  void aBadRowThatCanHeadNoColumnsNeedsNoDeclaration() throws IOException {
    String text = "id,a,b\n1,2,3\n7,,NULL\n8,1,n/k\nn/k,1,\n2,4,5\nPrinted on Monday\n";
    assertRefused("line 4: the value of 'b'", () -> withRejects(TEXT, text));
    assertRefused("--single-header", () -> withRejects(TEXT, text));
    assertEquals(RECORDS, withRejects(TEXT, text.replace("1,n/k", "1,?")));
    assertEquals(RECORDS, withRejects(AB, text + "9,n/k,n/k\n"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "\u0085", "\u2028"})
  void rowsWithoutLineEndsAreNotTakenForTheHeader(String end) {
    String cause = "line 1: no row is under the header";
    String rows = String.join(end, "id,a,b,shop", "1,2,3,x", "2,4,5,y", "");
    assertRefused(cause, () -> withRejects(AB, rows));
    assertRefused(cause, () -> withRejects(TEXT, rows + "\n"));
    assertRefused(cause, () -> ids(AB, String.join(end, "id,reason", "1,closed", "2,closed")));
  }

  @Test
  void anEmptyExportAndColumnsNamedByNumbersLoad() throws IOException {
    assertEquals(List.of(), withRejects(AB, "id,a,b,shop"));
    assertEquals(List.of(), withRejects(AB, "id,a,b,address2\r\n"));
    assertEquals(List.of(), withRejects(AB, "id,a,b,\"Address\nline 2\"\n", "multiline", ""));
    assertRefused("--expect-rows 0", () -> withRejects(AB, "id,a,b,2026\n"));
    assertEquals(List.of(), withRejects(AB, "id,a,b,2026\n", "expectRows", "0"));
    assertEquals(RECORDS, withRejects(AB, "id,a,b,2026\n1,2,3,\n2,4,5,"));
  }

  @Test
  void aZeroedSectorHidesNoRows() throws IOException {
    String start = "id,a,b,shop\n1,2,3,x\n2,4,5,Jo";
    assertRefused("line 3: a run of NUL", () -> withRejects(AB, start + "\0".repeat(512) + "e\n"));
    assertRefused("line 3: a run of NUL", () -> withRejects(AB, start + "\0".repeat(20)));
    assertEquals(RECORDS, withRejects(AB, start + "\0".repeat(20) + "\n"), "padding");
  }

  @Test
  void aSecondHeaderThatMovesATextIdIsRefused() throws IOException {
    assertRefused(
        "line 3: a second header",
        () -> ids(TEXT, "id,reason\nA1,closed\nreplaced_by,id\nB7,A2\n"));
    assertEquals(ids(TEXT, "id\nA1\n"), ids(TEXT, "id,country\nA1,ID\n"));
  }

  @Test
  void aLoneColumnIsNotTakenForCommaSeparated() throws IOException {
    assertRefused("--decimal", () -> ids(AB, "id\n950\n12.000\n"));
    assertEquals(ids(AB, "id\n1234567\n12000\n"), ids(AB, "id\n1.234.567\n12.000\n"));
    assertEquals(Set.of(RecordId.of(12)), ids(AB, "id\n12.0\n"));
  }

  @Test
  void aLoneColumnMayHaveWhatOthersHave() throws IOException {
    for (Schema schema : List.of(AB, TEXT)) {
      assertEquals(ids(schema, "id\n7\n"), ids(schema, " id \n----\n  7\n(1 row)\n\n"));
      assertEquals(ids(schema, "id\n7\n"), ids(schema, "Closed in May\nid\n7\n"));
    }
    assertEquals(ids(TEXT, "id\nk\n"), ids(TEXT, "Export,\nid,reason\nk,closed\n"));
    assertEquals(ids(AB, "id\n7\n8\n"), ids(AB, "id\n7\nid\n8\n"));
    assertEquals(3, ids(TEXT, "id\n7\n--\nid\n", "idPattern", ".*").size());
  }

  @Test
  void aHeaderHidesNoIdsOfADeletion() {
    assertRefused("line 1: a quote opens", () -> ids(TEXT, "id,\"shop\nA1,x\nA2,Pipe 5\"\n"));
    assertRefused("line 1: a quote opens", () -> ids(TEXT, "id,kind,\"shop\nA1,5\",x\n"));
    assertRefused("line 1: no row", () -> ids(TEXT, "id,shop\u0085A1,x\n(1 row)\n"));
    assertRefused("line 1: a run of NUL", () -> ids(AB, "\0".repeat(4096) + "\nid\n1\n"));
  }

  @Test
  void joinedExportsMayEachHaveAByteOrderMarkBeforeAQuotedHeader() throws IOException {
    String export = "\ufeff\"id\",\"a\",\"b\"\r\n\"%s\",\"1\",\"2\"\r\n";
    Path file = Files.writeString(dir.resolve("joined.csv"), export.repeat(2).formatted(1, 2));
    assertEquals(List.of("1:[1.0, 2.0]", "2:[1.0, 2.0]"), Scanned.of(AB, file).rows);
  }

  @Test
  void rowNamesDoNotPassForATrailingSeparator() throws IOException {
    assertRefused(
        "row names", () -> withRejects(AB, "id,a,b,note\n\"1\",1001,1.5,3,\n\"2\",1002,,5,\n"));
    assertRefused("row names", () -> withRejects(TEXT, "a,b,id,note\n1,2,3,k1,\n2,4,5,k2,\n"));
    assertEquals(RECORDS, withRejects(AB, "id,a,b,note\n1,2,3,late,\n2,4,5,,\n"));
    assertEquals(RECORDS, withRejects(AB, "id,a,b,note\n1,2,3,,\n2,4,5,,\n"));
  }
}
