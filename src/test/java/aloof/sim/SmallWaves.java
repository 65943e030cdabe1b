package aloof.sim;

import aloof.sim.Variant.Edit;
import java.io.IOException;

/**
 * A {@link Sweep} in rounds, in which banks work as only large ones do: steps pass through a deep
 * tree, regions probe the nodes in waves, and records and candidates move a few at a time. {@code
 * SmallWaves FIRST COUNT THREADS}.
 */
public final class SmallWaves {
  static final Variant VARIANT =
      InRounds.with(
          "small waves",
          new Edit("solve/plan/SearchCosts.java", "WAVE = 4", "WAVE = 2"),
          new Edit("solve/plan/SearchCosts.java", "PER_CALL = 400", "PER_CALL = 1"),
          new Edit("solve/shard/FanOut.java", "WAYS = 4", "WAYS = 1"),
          new Edit(
              "solve/shard/FanOut.java", "this.batchLimit = batchLimit", "this.batchLimit = 50"),
          new Edit(
              "solve/region/Inbox.java", "this.batchLimit = batchLimit", "this.batchLimit = 20"),
          new Edit("solve/shard/ShardRun.java", "TURN_BEAM = 32_768", "TURN_BEAM = 5"),
          new Edit("solve/region/JudgedCandidates.java", "PORTION = 8192", "PORTION = 7"));

  private SmallWaves() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    System.exit(VARIANT.sweep(args).inheritIO().start().waitFor());
  }
}
