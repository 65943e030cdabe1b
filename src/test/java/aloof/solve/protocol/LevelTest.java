package aloof.solve.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.DoubleToLongFunction;
import org.junit.jupiter.api.Test;

class LevelTest {
  /** One record at each whole score up to 1,000. */
  private static final DoubleToLongFunction EXPECTED = score -> (long) Math.max(0, 1001 - score);

  @Test
  void fallsOnlyAfterAWaveThatReachedIt() {
    Level level = new Level(100);
    double first = level.of(2, EXPECTED);
    level.note(2, false);
    level.note(3, false);
    assertEquals(first, level.of(4, EXPECTED));
    level.note(4, true);
    assertTrue(level.of(5, EXPECTED) < first);
  }
}
