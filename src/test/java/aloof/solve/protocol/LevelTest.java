package aloof.solve.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class LevelTest {
  /** One record at each whole score up to 1,000. */
  private static long expected(double score) {
    return (long) Math.max(0, 1001 - score);
  }

  @Test
  void fallsOnlyAfterAWaveThatReachedIt() {
    Level level = new Level(100);
    double first = level.of(2, LevelTest::expected);
    level.note(2, false);
    level.note(3, false);
    assertEquals(first, level.of(4, LevelTest::expected));
    level.note(4, true);
    assertTrue(level.of(5, LevelTest::expected) < first);
  }
}
