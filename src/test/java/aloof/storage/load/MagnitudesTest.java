package aloof.storage.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog's log keeps these bounds after the rows are erased. */
class MagnitudesTest {
  private static double bound(double scale, double value) {
    var sizes = new Magnitudes(new Schema(List.of(new Schema.Feature("x", scale)), false));
    sizes.add(0, value);
    return sizes.byName().get("x");
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e-9, 1, -987654.321987, Double.NaN})
  void anOrdinaryValueLeavesNoTrace(double value) {
    assertEquals(bound(1, 0), bound(1, value));
  }

  @ParameterizedTest
  @ValueSource(doubles = {4111111111111111.0, -4e29, 0x1p70})
  void aHugeOneLeavesARoughBound(double value) {
    double bound = bound(1, value);
    assertTrue(bound > Math.abs(value) && bound <= 1.25 * Math.abs(value), "" + bound);
    assertEquals(bound, bound(1, value * 1.001));
  }

  @Test
  void aBoundIsFinite() {
    assertEquals(Double.MAX_VALUE, bound(1e300, Double.MAX_VALUE));
  }
}
