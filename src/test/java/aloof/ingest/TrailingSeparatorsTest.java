package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.assertRefused;
import static aloof.ingest.Scanned.options;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that end in a separator look like rows that begin with a name and end in an empty cell. */
class TrailingSeparatorsTest {
  @TempDir Path dir;

  private Path file(String text) throws IOException {
    return Files.writeString(dir.resolve("a.csv"), text);
  }

  /** Each row begins with its number and ends in a separator. */
  private Path numbered(String header, int rows, IntFunction<String> cells) throws IOException {
    return file(
        IntStream.rangeClosed(1, rows)
            .mapToObj(row -> row + "," + cells.apply(row) + ",\n")
            .collect(Collectors.joining("", header + "\n", "")));
  }

  @Test
  void amountsThatRepeatOnlyLateAreNoIds() throws IOException {
    Path file = numbered("id,a,b", 500, row -> row * 37 % 401 + ",1.5");
    List<String> rows = Scanned.of(AB, file).rows;
    assertEquals(500, rows.size());
    assertEquals("1:[37.0, 1.5]", rows.getFirst());
  }

  @Test
  void timesShowWhereTheCellsBelong() throws IOException {
    var seconds = options("timeColumn", "at", "timeFormat", "epoch-seconds");
    Path sound = numbered("id,at,a,b", 20, row -> 1_767_225_600 + row * 60 + ",2,1.5");
    assertEquals("1:[2.0, 1.5]", Scanned.of(AB, sound, seconds).rows.getFirst());

    Path named = numbered("id,at,a,b", 20, row -> 1_700_000_000 + row * 7 + ",1767225600,2");
    assertRefused("row names", () -> Scanned.of(AB, named, seconds));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0000-00-00", "01/02/2026", "1767225600"})
  void aDateBeforeUnreadableTimesExcusesNoRowNames(String at) throws IOException {
    var timed = options("timeColumn", "at");
    Path note = numbered("id,a,b,day,at,note", 20, row -> 5000 + row + ",1,2,2026-01-01," + at);
    assertRefused("row names", () -> Scanned.of(AB, note, timed));
    Path feature = numbered("id,a,day,at,b", 20, row -> 5000 + row + ",1,2026-01-01," + at);
    assertRefused("row names", () -> Scanned.of(AB, feature, timed));
  }

  @Test
  void aFileWithBothReadingsNamesItsOption() throws IOException {
    Path file = numbered("id,a,b", 20, row -> row * 37 + ",1.5");
    assertRefused("--trailing-separator", () -> Scanned.of(AB, file));
    List<String> rows = Scanned.of(AB, file, options("trailingSeparator", "")).rows;
    assertEquals(20, rows.size());
    assertEquals("1:[37.0, 1.5]", rows.getFirst());
  }

  @Test
  void theOptionLetsNoWiderRowPass() throws IOException {
    Path file = file("id,a,b\n1,1001,1.5,\n2,1002,3,\n3,1003,4,5\n");
    assertRefused("line 4", () -> Scanned.of(AB, file, options("trailingSeparator", "")));
  }

  /** After a filter, after a sort, and as pandas counts. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "3,5003,1.5,\n8,5008,3,\n",
        "9,5009,1.5,\n2,5002,3,\n",
        "0,5001,1.5,\n1,5002,3,\n"
      })
  void serialIdsKeepTheirDistanceFromTheRowNames(String rows) throws IOException {
    Path file = file("id,a,b\n" + rows);
    assertRefused("row names", () -> Scanned.of(AB, file));
  }

  @Test
  @KnownBug("clients-r-row-names-shift-cells")
  void aFewRowNamesAreSeenBeforeOtherIdsToo() throws IOException {
    Path file = file("id,a,b\n1,48213,1.5,\n2,1907,3,\n");
    assertRefused("row names", () -> Scanned.of(AB, file));
  }

  /** The last row has the first one's id. */
  @Test
  @KnownBug("trailing-separator-taken-for-row-names")
  void rowNamesAreSeenBeforeAnIdThatRepeatsLate() throws IOException {
    Path file = numbered("id,a,b", 150, row -> 48_213 + row % 149 * 37 + ",1.5");
    assertRefused("row names", () -> Scanned.of(AB, file));
  }
}
