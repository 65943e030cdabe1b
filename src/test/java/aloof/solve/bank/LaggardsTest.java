package aloof.solve.bank;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaggardsTest {
  private final Laggards laggards = new Laggards();

  private void search(IntToLongFunction micros) {
    laggards.observe(
        IntStream.range(0, 20)
            .boxed()
            .collect(Collectors.toMap(node -> "n" + node, micros::applyAsLong)));
  }

  @Test
  void theyAreTheSlowestTenthAtMostAndOnlyWhileTheyLag() {
    search(node -> node < 3 ? 200_000L * (node + 1) : 100_000);
    assertEquals(Set.of("n1", "n2"), laggards.slowest(20));
    IntStream.range(0, 10).forEach(_ -> search(node -> 100_000 + 1000L * node));
    assertEquals(Set.of(), laggards.slowest(20));
  }

  @Test
  void aBankOfThreeHasOneButNotFromOneHiccupNorForHelpingAnother() {
    Map<String, Long> times = Map.of("a", 100_000L, "b", 100_000L, "c", 200_000L);
    laggards.observe(times);
    IntStream.range(0, 10).forEach(_ -> laggards.observe(times, Set.of("c")));
    assertEquals(Set.of(), laggards.slowest(3));
    IntStream.range(0, 10).forEach(_ -> laggards.observe(times));
    assertEquals(Set.of("c"), laggards.slowest(3));
  }

  /** For so long that nothing earlier counts. */
  private void steadily(double lag) {
    IntStream.range(0, 30).forEach(_ -> search(node -> (long) (1e6 * (node == 0 ? lag : 1))));
  }

  @Test
  void oneLagsFromTwoFifthsOverTheMedianUntilItIsUnderOneFifth() {
    steadily(1.38);
    assertFalse(laggards.lags("n0"));
    steadily(1.42);
    assertTrue(laggards.lags("n0"));
    steadily(1.22);
    assertTrue(laggards.lags("n0"));
    steadily(1.18);
    assertFalse(laggards.lags("n0"));
  }

  @Test
  void aPauseCountsAsFourMedians() {
    steadily(100);
    assertEquals(4, laggards.lag("n0"), 1e-3);
  }

  @Test
  void aBankDoesWithoutATenthOrTwoButNeverOverAThird() {
    assertEquals(
        List.of(0, 1, 1, 2, 2, 3, 22),
        IntStream.of(2, 3, 5, 6, 29, 30, 222).mapToObj(Laggards::few).toList());
  }

  @Test
  void aShortSearchShowsNone() {
    search(node -> node == 0 ? 40_000 : 1000);
    assertEquals(Set.of(), laggards.slowest(20));
  }
}
