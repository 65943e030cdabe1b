package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.synthetic.Workload;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A run that discloses too much still gives the right list, so no test of a list would notice. */
class HomeFloorTest {
  @ParameterizedTest
  @EnumSource
  void noWorkloadDisclosesMoreThanItsFloorPlusAQuarterPlusTop(Workload workload) {
    HomeFloor run = HomeFloor.of(HomeFloor.generated(workload, 5, 20_000, 5), 100, 20);
    assertTrue(run.disclosed() <= run.allowed(), run.toString());
  }
}
