package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoundingNoiseTest {
  private final Random random = new Random(1);
  private final List<String> notes = new ArrayList<>();

  private Schema.Feature draft(IntToDoubleFunction value) {
    var column = new ColumnDraft("x");
    IntStream.range(0, 3000).forEach(row -> column.add(row, value.applyAsDouble(row), 3000));
    return column.feature(3000, notes::add);
  }

  /** Books that balance, and shares that add up. */
  private double noise(String kind) {
    int cents = random.nextInt(100_000, 900_000);
    int paid = random.nextInt(100, 90_000);
    double before = cents / 100.0;
    double amount = paid / 100.0;
    double after = (cents - paid) / 100.0;
    double gap = before - after - amount;
    return switch (kind) {
      case "gap" -> gap;
      case "printed gap" -> Double.parseDouble(String.format(Locale.ROOT, "%.14e", gap));
      case "relative gap" -> gap / before;
      case "float32 gap" -> (float) before - (float) after - (float) amount;
      case "shares" -> amount / before + after / before;
      default -> (float) amount / (float) before + (float) after / (float) before;
    };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"gap", "printed gap", "relative gap", "float32 gap", "shares", "float32 shares"})
  void noiseIsNotScaledUp(String kind) {
    assertEquals(new Schema.Feature("x", 1), draft(_ -> noise(kind)));
    assertTrue(notes.getFirst().contains("rounding"), notes::toString);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gap", "shares", "float32 shares"})
  void norAreAFewRealValuesClippedToIt(String kind) {
    Schema.Feature feature = draft(row -> row % 200 == 0 ? 5 + row : noise(kind));
    assertTrue(feature.scale() > 1, feature::toString);
  }

  @Test
  void norDoesItGrowBesideEmptyValues() {
    assertEquals(1, draft(row -> row % 3 == 0 ? Double.NaN : noise("shares")).scale());
  }

  @ParameterizedTest
  @CsvSource({"0, 1e-4", "0, 1e-11", "1, 1e-8", "1.7e9, 100"})
  void aSmallSpreadThatIsMeantKeepsItsScale(double mean, double deviation) {
    assertEquals(
        deviation, draft(_ -> random.nextGaussian(mean, deviation)).scale(), deviation / 10);
  }
}
