package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import aloof.ingest.table.Listener;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.load.ValueSizes;
import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import aloof.synthetic.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnitCheckTest {
  private static final Schema SCHEMA = Scanned.schema(false, "amount");

  private static double euros(SplittableRandom dice) {
    return Math.exp(3 + 1.2 * dice.nextGaussian());
  }

  private static double[] draw(long seed, int rows, ToDoubleFunction<SplittableRandom> value) {
    var dice = new SplittableRandom(seed);
    return IntStream.range(0, rows).mapToDouble(_ -> value.applyAsDouble(dice)).toArray();
  }

  private static Profile profile(Schema schema, double[] values) {
    var profile = new Profile(schema.size());
    profile.add(values, values.length / schema.size());
    return profile;
  }

  private static Profile history(Schema schema, double[] values) {
    var history = new Profile(schema.size());
    history.addLoad(profile(schema, values));
    return history;
  }

  /** Empty if the load is taken. */
  private static String refusal(Schema schema, double[] stored, double[] loaded) {
    var sizes = new ValueSizes();
    for (int at = 0; at < stored.length; at += schema.size()) {
      sizes.add(schema.names(), Arrays.copyOfRange(stored, at, at + schema.size()));
    }
    try {
      new UnitCheck(schema, () -> history(schema, stored), _ -> sizes, Listener.SILENT)
          .check(profile(schema, loaded));
      return "";
    } catch (Refusal refusal) {
      return String.valueOf(refusal.getMessage());
    }
  }

  @Test
  void anotherUnitIsNamedWhateverTheValuesAreLike() {
    List<ToDoubleFunction<SplittableRandom>> kinds =
        List.of(
            UnitCheckTest::euros,
            SplittableRandom::nextGaussian,
            dice -> 500 + dice.nextGaussian(),
            dice -> dice.nextInt(4),
            dice -> dice.nextInt(500) == 0 ? 1e20 : dice.nextDouble());
    for (var kind : kinds) {
      double[] stored = draw(1, 1000, kind);
      String larger = refusal(SCHEMA, stored, draw(2, 500, dice -> 100 * kind.applyAsDouble(dice)));
      assertTrue(larger.contains("'amount' are about 100 times larger"), larger);
      String smaller =
          refusal(SCHEMA, stored, draw(2, 500, dice -> kind.applyAsDouble(dice) / 1000));
      assertTrue(smaller.contains("'amount' are about 1000 times smaller"), smaller);
      assertEquals("", refusal(SCHEMA, stored, draw(2, 500, dice -> 5 * kind.applyAsDouble(dice))));
    }
  }

  @Test
  void aFarGroupANewYearOrAFewLargeRowsAreNoUnit() {
    double[] stored = draw(1, 1000, SplittableRandom::nextGaussian);
    assertEquals("", refusal(SCHEMA, stored, draw(2, 500, dice -> 100 + dice.nextGaussian())));
    assertEquals("", refusal(SCHEMA, stored, draw(2, 99, dice -> 100 * dice.nextGaussian())));
    assertEquals(
        "", refusal(SCHEMA, draw(1, 1000, dice -> dice.nextInt(1, 366)), draw(2, 500, _ -> 1)));
  }

  @Test
  void anOrdinaryLoadAsksNoNode() {
    new UnitCheck(
            SCHEMA,
            () -> history(SCHEMA, draw(1, 1000, UnitCheckTest::euros)),
            _ -> fail("asked"),
            Listener.SILENT)
        .check(profile(SCHEMA, draw(2, 500, UnitCheckTest::euros)));
  }

  @Test
  void ofTheRealisticNightsOnlyTheOneInCentsIsRefused() {
    var data = new Generator(Workload.PAYMENTS, 1, 90_000, 3, false);
    for (int bank = 0; bank < data.banks(); bank++) {
      Slice slice = Slice.whole(data, bank);
      for (int night = 3; night <= 9; night++) {
        String refusal =
            refusal(Generator.SCHEMA, values(slice.arrivals(2)), values(slice.arrivals(night)));
        assertEquals(bank == 2 && night == 8, data.sendsCents(bank, night));
        assertTrue(
            data.sendsCents(bank, night)
                ? refusal.contains("'f1' are about 100")
                : refusal.isEmpty(),
            refusal);
      }
    }
  }

  private static double[] values(Slice.Span rows) {
    float[] values = rows.values();
    return IntStream.range(0, values.length).mapToDouble(at -> values[at]).toArray();
  }
}
