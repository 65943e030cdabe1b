package aloof.solve.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Score;
import aloof.testing.KnownBug;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NearPointsTest {
  private final Random random = new Random(4409);

  private double[] near(double[] center, double spread) {
    return Arrays.stream(center).map(value -> value + spread * random.nextGaussian()).toArray();
  }

  private List<double[]> centers(int count) {
    return Stream.generate(() -> near(new double[24], 8)).limit(count).toList();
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
