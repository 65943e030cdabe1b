package aloof.web.review;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.web.review.ListedRecords.Details;
import aloof.web.review.ReviewFilter.Match;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CaseValuesTest {
  private static boolean holds(String asked, String stored) {
    return new Match("mcc", asked).holds(new Details(null, Map.of("mcc", stored), null));
  }

  @ParameterizedTest
  @CsvSource({
    "5411, 5411.0, true",
    "-1, '-1,0', true",
    "5411, 5411.00, false",
    "5411, 5411.05, false",
    "007, 007.0, false",
    "v2, v2.0, false",
    "1.2, 1.2.0, false"
  })
  void aCodeThatPandasWroteAsAFloatIsTheSameCase(String one, String other, boolean same) {
    assertEquals(same, holds(one, other));
    assertEquals(same, holds(other, one));
  }
}
