package aloof.model;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.primitives.Doubles;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class ValueTextsTest {
  private static List<String> texts(double... record) {
    return DoubleStream.of(record)
        .filter(value -> !Double.isNaN(value))
        .mapToObj(ValueTexts.of(Doubles.asList(record)))
        .toList();
  }

  @Test
  void eachColumnOfAMixedRecordKeepsItsDigits() {
    assertEquals(
        List.of("4363.26", "0.1", "1048576.125", "1099511627776", "0.30000000000000004", "-9000"),
        texts(4363.26f, 0.1, 1048576.125, 0x1p40, 0.1 + 0.2, -9000));
    assertEquals(List.of("1E+30", "1E-30", "0"), texts(1e30f, 1e-30f, 0));
  }

  @Test
  void aShortValueIsAFloat32OnlyAmongOthers() {
    assertEquals(List.of("600000.1", "0.1"), texts(600000.1f, 0.1f, Double.NaN));
    assertEquals(List.of("600000.125", "14"), texts(600000.125, 14));
  }

  @Test
  void aGuessNeverHidesTheStoredDigits() {
    assertEquals(
        "12345.015625, or as a float32 12345.016",
        ValueTexts.beside(12345.015625, texts(12345.015625, 0.1).getFirst()));
    assertEquals("0.1", ValueTexts.beside(0.1, texts(0.1).getFirst()));
    assertEquals("9000", ValueTexts.beside(9000, texts(9000).getFirst()));
  }

  @Test
  void amountsAreShownAsGivenInEitherType() {
    for (long cents : new Random(1).longs(100_000, -10_000_000, 10_000_000).toArray()) {
      BigDecimal amount = BigDecimal.valueOf(cents, 2).stripTrailingZeros();
      assertEquals(amount.toPlainString(), texts(amount.floatValue(), 0.1f).getFirst());
      assertEquals(amount.toPlainString(), texts(amount.doubleValue(), 0.1f).getFirst());
    }
  }
}
