package aloof.solve.region;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RegionSearchTest {
  private final Random random = new Random(4409);

  private double[] near(double[] center, double spread) {
    return Arrays.stream(center).map(value -> value + spread * random.nextGaussian()).toArray();
  }

  private List<double[]> centers(int count) {
    return Stream.generate(() -> near(new double[24], 8)).limit(count).toList();
  }

  @Test
  void regionsGetEvenSharesAndMostMembersMeet() {
    int regions = 60;
    List<double[]> poles = RegionMap.train(centers(RegionMap.SAMPLE * regions), regions);
    assertEquals(RegionMap.poles(regions), poles.size());
    RegionMap map = new RegionMap(poles);
    int[] counts = new int[regions];
    int met = 0;
    for (double[] center : centers(60_000)) {
      counts[map.regionOf(center)]++;
      met += map.regionOf(near(center, 0.1)) == map.regionOf(center) ? 1 : 0;
    }
    assertTrue(Arrays.stream(counts).allMatch(count -> count > 700 && count < 1300));
    assertTrue(met > 57_000, met + " met");
  }

  @Test
  void equalRecordsMakeAMapOfAnySize() {
    for (int sample : new int[] {1, 2, 100}) {
      double[] point = {1e30, -3};
      List<double[]> poles = RegionMap.train(Collections.nCopies(sample, point), 7);
      assertEquals(RegionMap.poles(7), poles.size());
      assertEquals(0, new RegionMap(poles).regionOf(point));
    }
  }
}
