package aloof.solve.region;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Score;
import aloof.solve.protocol.NearPoints;
import aloof.testing.KnownBug;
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

  @Test
  void everyMemberFindsItsNomineeAndNoStrangerDoes() {
    List<double[]> nominees = centers(5000);
    NearPoints points = new NearPoints();
    nominees.forEach(nominee -> points.add(nominee, points.size()));
    int missed = 0;
    for (int place = 0; place < nominees.size(); place++) {
      double[] member = near(nominees.get(place), 0.5);
      assertEquals(
          new NearPoints.Found(
              place, nominees.get(place), Score.squaredDistance(member, nominees.get(place))),
          points.nearest(member, 20, 20));
      missed += points.nearest(member, 6, 6) == null ? 1 : 0;
    }
    // The search is approximate, and misses a few at the reach that keeps strangers out.
    assertTrue(missed <= 5, missed + " missed");
    centers(50).forEach(stranger -> assertNull(points.nearest(stranger, 6, 6)));
  }

  @Test
  void onlyThePointsThatWereNotRemovedAreFound() {
    List<double[]> nominees = centers(3000);
    NearPoints points = new NearPoints();
    for (int n = 0; n < nominees.size(); n++) {
      points.add(nominees.get(n), n);
      if (n >= 500) {
        points.remove(nominees.get(n - 500), n - 500);
      }
    }
    for (int n = 0; n < nominees.size(); n++) {
      assertEquals(n >= 2500, points.nearest(nominees.get(n), 6, 6) != null);
    }
  }

  @Test
  void noMemberMissesItsNomineeAtTheReachThatKeepsStrangersOut() {
    List<double[]> nominees = centers(5000);
    NearPoints points = new NearPoints();
    nominees.forEach(nominee -> points.add(nominee, points.size()));
    nominees.forEach(nominee -> assertNotNull(points.nearest(near(nominee, 0.5), 6, 6)));
  }

  @Test
  @KnownBug("solve-member-misses-its-nominee")
  void norDoesOneInHundredsOfThousands() {
    List<double[]> nominees = centers(5000);
    NearPoints points = new NearPoints();
    nominees.forEach(nominee -> points.add(nominee, points.size()));
    for (int member = 0; member < 100; member++) {
      nominees.forEach(nominee -> assertNotNull(points.nearest(near(nominee, 0.5), 6, 6)));
    }
  }
}
