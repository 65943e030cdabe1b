package aloof.ingest;

import static aloof.ingest.Scanned.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import aloof.ingest.table.ReadOptions;
import aloof.model.Schema;
import aloof.model.Transform;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmptyValuesTest {
  static final Schema GAPS =
      new Schema(
          List.of(
              new Schema.Feature("a", 1, new Transform(0.0, null, true)),
              new Schema.Feature("b", 1)),
          false);

  @TempDir Path dir;

  private Path csv(String text) throws IOException {
    return Files.writeString(dir.resolve("rows.csv"), text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "\"\"", "NULL", "\\N", "NA", "NaN", "nan"})
  void anEmptyValueStaysEmptyWhereTheSchemaHasAStandIn(String empty) throws IOException {
    assertEquals(
        List.of("1:[NaN, 2.0]", "2:[3.0, 4.0]"),
        Scanned.of(GAPS, csv("id,a,b\n1,%s,2\n2,3,4\n".formatted(empty))).rows);
    Path other = csv("id,a,b\n1,2,%s\n".formatted(empty));
    assertRefused("the schema has no 'missing' value for it", () -> Scanned.of(GAPS, other));
  }

  @Test
  void soDoesAnItemOfAList() throws IOException {
    Path file = csv("id,features\n1,\"{NULL,2}\"\n");
    assertEquals(
        List.of("1:[NaN, 2.0]"),
        Scanned.of(GAPS, file, Scanned.options("listColumn", "features")).rows);
  }

  @Test
  void soDoParquetsNullsAndNaNs() throws IOException {
    Transform zero = Transform.NONE.withMissing(0.0);
    var both =
        new Schema(
            List.of(new Schema.Feature("a", 1, zero), new Schema.Feature("b", 1, zero)), false);
    Path file = dir.resolve("gaps.parquet");
    Files.write(file, Resources.toByteArray(Resources.getResource(getClass(), "gaps.parquet")));
    assertEquals(
        List.of("1:[1.0, 1.0]", "3:[NaN, 1.0]", "4:[NaN, 1.0]", "5:[5.0, 5.0]"),
        Scanned.of(both, file, ReadOptions.DEFAULT, dir.resolve("rejects.csv")).rows);
  }

  @Test
  void theLimitHoldsAfterTheTransformAndInfinityIsNoValue() throws IOException {
    assertEquals(List.of("1:[1.0E300, 2.0]"), Scanned.of(GAPS, csv("id,a,b\n1,1e300,2\n")).rows);
    Path infinite = csv("id,a,b\n1,Infinity,2\n");
    assertRefused("is not a finite number", () -> Scanned.of(GAPS, infinite));
  }

  @Test
  void anEmptyValueNeedsNoFloat64() throws IOException {
    try (var scan = new Scan(GAPS, false, ReadOptions.DEFAULT, null, _ -> {})) {
      scan.read(
          InputFiles.of(List.of(csv("id,a,b\n1,,2\n")), _ -> {}),
          batch -> assertNotNull(batch.floats()));
      assertEquals(1, scan.accepted());
    }
  }
}
