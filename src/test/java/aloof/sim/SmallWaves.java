package aloof.sim;

import aloof.sim.Variant.Edit;
import java.io.IOException;

/**
 * A {@link Sweep} in which gateways work as only large runs make them: they probe their nodes in
 * waves, bound suspects by each other, and take in candidates a part at a time. {@code SmallWaves
 * FIRST COUNT THREADS}.
 */
public final class SmallWaves {
  static final Variant VARIANT =
      new Variant(
          "small waves",
          new Edit("solve/gateway/LadderNominator.java", "FIRST_WAVE = 4", "FIRST_WAVE = 1"),
          new Edit("solve/gateway/LadderNominator.java", "SMALL_WAVE = 20_000", "SMALL_WAVE = 0"),
          new Edit("solve/gateway/Measurer.java", "k + 1, 16, how", "k + 1, 1, how"),
          new Edit("solve/gateway/Suspect.java", "LESSON = 8192", "LESSON = 7"));

  private SmallWaves() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    System.exit(VARIANT.sweep(args).inheritIO().start().waitFor());
  }
}
