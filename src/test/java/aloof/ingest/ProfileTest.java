package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ProfileTest {
  private static final Schema SCHEMA = Scanned.schema(false, "amount", "hour");
  private static final Profile NOTHING = new Profile(2);

  private static List<String> warnings(Profile profile, Schema schema, Profile earlier) {
    return profile.warnings(schema, profile, earlier);
  }

  private static Profile amounts(long seed, double factor, double shift) {
    var random = new SplittableRandom(seed);
    var whole = new Profile(2);
    for (int part = 0; part < 10; part++) {
      var profile = new Profile(2);
      for (int row = 0; row < 50; row++) {
        profile.add(
            new double[] {factor * random.nextGaussian() + shift, random.nextGaussian()}, 1);
      }
      whole.add(profile);
    }
    return new Profile(whole.toMessage());
  }

  @Test
  void likeDataDrawsNoWarning() {
    for (int seed = 1; seed < 50; seed++) {
      assertEquals(List.of(), warnings(amounts(seed, 1, 0), SCHEMA, amounts(0, 1, 0)));
    }
  }

  @Test
  void aFeatureRulesOnlyUntilItIsScaled() {
    assertTrue(
        warnings(amounts(1, 100, 0), SCHEMA, NOTHING).getFirst().contains("'amount' makes 100%"));
    var scaled =
        new Schema(
            List.of(new Schema.Feature("amount", 100), new Schema.Feature("hour", 1)), false);
    assertEquals(List.of(), warnings(amounts(1, 100, 0), scaled, NOTHING));
  }

  @Test
  void anotherUnitOrOffsetIsFarFromEarlierData() {
    Profile earlier = amounts(0, 1, 0);
    assertTrue(warnings(amounts(1, 100, 0), SCHEMA, earlier).getLast().contains("times larger"));
    assertTrue(
        warnings(amounts(1, 1, 120), SCHEMA, amounts(0, 1, 100))
            .getLast()
            .contains("mean has moved"));
  }
}
