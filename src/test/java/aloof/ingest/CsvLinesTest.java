package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.TEXT;
import static aloof.ingest.Scanned.assertRefused;
import static aloof.ingest.Scanned.options;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.table.Listener;
import aloof.ingest.table.ReadOptions;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.testing.KnownBug;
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

  private List<String> withRejects(Schema schema, String text) throws IOException {
    return Scanned.of(schema, file(text), ReadOptions.DEFAULT, dir.resolve("rejects.csv")).rows;
  }

  private Set<RecordId> ids(Schema schema, String text) throws IOException {
    return IdList.read(file(text), schema, ReadOptions.DEFAULT, 100, Listener.SILENT);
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
        "id,a,b,address\n1,2,3,\"Acme\n12, High St, Leeds, UK\"\n2,4,5,\n",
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

  @Test
  @KnownBug("conn-renamed-second-header-is-a-bad-row")
  void orByNoneOfThem() {
    assertRefused("a second header", () -> withRejects(AB, "id,a,b\n1,2,3\nkey,y,x\n2,5,4\n"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id\tshop\ta\tb\n1\t\"THE\t2\t3\n2\tX\t4\t5\n3\t12\"\t6\t7\n",
        "id,shop,a,b,item\n1,\"THE,2,3,X\n2,X,4,5,12\"\n"
      })
  void strayQuotesSwallowNoRows(String text) {
    assertRefused("line 2: a quote", () -> withRejects(AB, text));
    assertRefused("line 2: a quote", () -> ids(TEXT, text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, a, b, note\n1, 1, 2, \"big\n2, 3, 4, ok\n3, 5, 6, tv 32\"\n",
        "id,note,a,b\n1,\"big,1,2\n2,ok,3,4\n3, tv 32\",5,6\n"
      })
  void strayQuotesSwallowNoRowsThatHaveSpaces(String text) {
    assertRefused("line 2: a quote", () -> withRejects(AB, text));
    assertRefused("line 2: a quote", () -> withRejects(TEXT, text));
    assertRefused("line 2: a quote", () -> ids(AB, text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, note\nA1, \"big\nA2, tv 32\"\n",
        "id,note\nA1,\"big\nA2,ok\nA3, tv 32\"\n",
        "id,note,shop\nA1,\"big,X\nA2, tv 32\",Y\n"
      })
  void strayQuotesSwallowNoTextIdsThatHaveSpaces(String text) {
    assertRefused("a quote", () -> ids(TEXT, text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,a,b,shop\n1,1,1,\"Joe, Inc\n2,2,2,b\n3,3,3,Pipe 5\"\n",
        "id,a,b,shop\n1,1,1,\"Joe, Inc\n3,3,3,Pipe 5\"\n",
        "id,a,b,shop\n1,,,\"Joe\n2,2,2,b\n3,3,3,Pipe 5\"\n",
        "id,a,b,shop\n1,,,\"Joe\n3,NA,,Pipe 5\"\n",
        "id,a,b,shop\n1,1,1,\"Joe\n2,2,2,b\n3,3,3,c\n4,Pipe 5\"\n",
        "id,a,b,\"shop\n1,1,1,Pipe 5\"\n2,2,2,b\n"
      })
  void strayQuotesSwallowNoRowsOfUnlikeForms(String text) {
    assertRefused("a quote opens", () -> withRejects(AB, text));
    assertRefused("a quote opens", () -> withRejects(TEXT, text));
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
    assertEquals(List.of(), withRejects(AB, "id,a,b,\"Address\nline 2\"\n"));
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
  void proseOfSeveralLinesIsNoRow() throws IOException {
    assertEquals(ids(TEXT, "id\nk\n"), ids(TEXT, "id,reason\nk,\"Closed.\nThanks, Ann\"\n"));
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
    assertEquals(3, ids(TEXT, "id\n7\n--\nid\n").size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,a,b,place\n1,2,3,\"Joe\nFlat B, 12, High St, Leeds\"\n2,4,5,a\n",
        "id,a,b,place\r\n1,2,3,\"Joe,\r\n\r\n12, High St, Leeds, UK,\r\n\"\r\n2,4,5,\"a\rb\"",
        "id;a;b;note\n1;2;3;\"Called\nno; busy; no; gone\"\n2;4;5;a\n",
        "id,note,a,b\n1,\"Dear Sir, or Madam, hello\nThanks, Ann\",2,3\n2,x,4,5\n",
        "id,a,b,note\n1,2,3,\"Hi\nI paid 1,200 today, then, at last, the rest\"\n2,4,5,a\n",
        "id,a,b,note\n1,2,3,\"{\"\"w\"\":[1,\n2,3,4],\"\"x\"\":5}\"\n2,4,5,a\n",
        "id,a,b,\"Shop,\nor site\"\n1,2,3,\"[\n  1,\n  2,\n  3,\n  4\n]\"\n2,4,5,a\n"
      })
  void addressesAndNotesOfSeveralLinesLoad(String text) throws IOException {
    for (Schema schema : List.of(AB, TEXT)) {
      assertEquals(RECORDS, Scanned.of(schema, file(text)).rows);
      assertEquals(ids(schema, "id\n1\n2\n"), ids(schema, text));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "note,id\n\"Hello, world\nbye\",1\nb,2\n",
        "note,id\n\"Hello,\nworld\",1\nb,2\n",
        "id,place\n1,\"Joe\n12, High St\"\n2,b\n"
      })
  void soDoThoseOfADeletionWithTwoColumns(String text) throws IOException {
    for (Schema schema : List.of(AB, TEXT)) {
      assertEquals(ids(schema, "id\n1\n2\n"), ids(schema, text));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,a,b,shop\n1,1,2,\"Joe\n2,n/k,n/k,Pipe 5\"\n",
        "id,a,b,shop\n1,t,f,\"Joe\n2,f,f,b\n3,t,t,Pipe 5\"\n",
        "id,a,b,shop\n1,1,2,\"Joe\n2,2,2,b\n3,Pipe 5\"\n",
        "id,a,b,shop\n1,1,2,\"\n2,3,4,\"\n",
        "id,a,b,shop\n1,1,2,\"Joe\n2, 3, 4, Pipe 5\"\n",
        "id,a,b,shop\n1, t, f, \"Joe\n2, t, f, Pipe 5\"\n",
        "id,shop,a,b\n1,\"Joe, Inc, Ltd,1,2\n2,Pipe 5\",3,4\n",
        "id,a,b,shop\n1,1,2,\"[old] Joe\n2,3,4,Pipe [5]\"\n",
        "id,a,b,shop\n1,1,2,\"[Fwd: order\n2,3,4,plain\n3,5,6,size [5]]\"\n",
        "id,a,b,shop\n1,1,2,\"Joe\n2,not known,not known,Pipe 5\"\n",
        "id,a,b,shop\n1,1,2,\"Joe\nn/k,3,4,Pipe 5\"\n",
        "shop,id,a,b\n\"Joe,1,1,2\nPipe, of oak, or ash, size 5\",2,3,4\n",
        "id,a,b,\"shop\n1,t,f,x\n2,t,f,Pipe 5\"\n"
      })
  void strayQuotesHideNoRowWhateverItHolds(String text) {
    for (Schema schema : List.of(AB, TEXT)) {
      assertRefused("a quote opens", () -> withRejects(schema, text));
      assertRefused("a quote opens", () -> ids(schema, text));
    }
  }

  @Test
  void aLineWithWordsWhereAllNumbersBelongIsNoRow() throws IOException {
    for (String line : List.of("refunded 1,200 EUR", "received January 5, 2027, by mail")) {
      assertEquals(Set.of(RecordId.of(1)), ids(AB, "id,reason\n1,\"Closed\n" + line + "\"\n"));
    }
    String text = "id,a,b,note\n1,2,3,\"Joe\n%s\"\n2,4,5,\n";
    for (Schema schema : List.of(AB, TEXT)) {
      assertEquals(
          RECORDS, withRejects(schema, text.formatted("Paid 1,200 then 2,500 then 3,100")));
      assertRefused("a quote opens", () -> withRejects(schema, text.formatted("AB 1,6,7,x")));
    }
    assertRefused("a quote opens", () -> ids(TEXT, "id,reason\nA1,\"Joe\nAB 1,Pipe 5\"\n"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,a,b,note", "id,a,b,note,"})
  void norWithASeparatorAtTheEndOfEachRow(String header) throws IOException {
    String text = header + "\n1,2,3,\"Joe\n%s\",\n2,4,5,x,\n";
    for (Schema schema : List.of(AB, TEXT)) {
      assertEquals(
          RECORDS, withRejects(schema, text.formatted("Paid 1,200 then 2,500 then 3,100")));
      for (String row : List.of("AB 1,6,7,x", "AB 1,not known,7,x", "3,not known,not known,x")) {
        assertRefused("a quote opens", () -> withRejects(schema, text.formatted(row)));
      }
    }
  }

  /** It has the form of the last case of {@link #aLineWithWordsWhereAllNumbersBelongIsNoRow}. */
  @Test
  @KnownBug("files-sound-csv-refused")
  void aDeletionOfTextIdsLoadsWithAnAmountInItsNote() {
    String text = "id,reason\nA1,\"Chargeback\nrefunded 1,200 EUR\"\n";
    assertEquals(1, assertDoesNotThrow(() -> ids(TEXT, text)).size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"2,\"\n3,\"", "2,\"\n3,\n4,\"", "2,\"Joe\n3,\""})
  void dittoMarksHideNoIdOfADeletion(String rows) {
    for (Schema schema : List.of(AB, TEXT)) {
      assertRefused("a quote opens", () -> ids(schema, "id,reason\n1,closed\n" + rows + "\n"));
    }
  }

  @Test
  void aWrappedListLoads() throws IOException {
    for (String items : List.of(" 2, 3", "2,3", "2e0,0.3E+1")) {
      Path file = file("id,v\n1,\"[\n" + items + "]\"\n2,\"{4,\n5}\"\n");
      assertEquals(RECORDS, Scanned.of(AB, file, options("listColumn", "v")).rows);
    }
  }

  @Test
  void aHeaderHidesNoIdsOfADeletion() {
    assertRefused("line 1: a quote opens", () -> ids(TEXT, "id,\"shop\nA1,x\nA2,Pipe 5\"\n"));
    assertRefused("line 1: no row", () -> ids(TEXT, "id,kind,\"shop\nA1,5\",x\n"));
    assertRefused("line 1: no row", () -> ids(TEXT, "id,shop\u0085A1,x\n(1 row)\n"));
    assertRefused("line 1: a run of NUL", () -> ids(AB, "\0".repeat(4096) + "\nid\n1\n"));
  }

  /** No reader can pass both this and {@link #proseOfSeveralLinesIsNoRow}. */
  @Test
  @KnownBug("restored-csv-quote-rule-errs-both-ways")
  void strayQuotesHideNoRowThatReadsAsProse() {
    assertRefused("a quote opens", () -> ids(TEXT, "id,shop\nA1,\"Joe\nA2, Pipe 5\"\n"));
  }

  @Test
  void aNoteThatHoldsARowLoadsAsItsRefusalSays() throws IOException {
    String text = "id,a,b,note\n%s,2,3,\"It was\n1,7,8,x\"\n2,4,5,\n";
    assertRefused("put its row's id in quotes", () -> withRejects(AB, text.formatted("1")));
    assertEquals(RECORDS, withRejects(AB, text.formatted("\"1\"")));
    assertEquals(RECORDS, withRejects(AB, text.formatted(" \"1\" ")));
  }
}
