package aloof.sim;

import aloof.sim.Variant.Edit;
import java.io.IOException;

/**
 * A {@link Sweep} in rounds, in which logs keep the values of only 1, 4, 16 or 64 judged
 * candidates. A node's window differs from its gateway's, as with unequal heaps. Regions stow all
 * that is under the floor. {@code SmallWindows FIRST COUNT THREADS}.
 */
public final class SmallWindows {
  private static final String LOG = "solve/protocol/CandidateLog.java";

  static final Variant VARIANT =
      InRounds.with(
          "small windows",
          new Edit(LOG, "RunHeap.BYTES / 16;", "0; private int shift;"),
          new Edit(LOG, "boolean append(News news) {", "boolean append(News news) { shift = 3;"),
          new Edit(LOG, "window(features())", "1 << ((attempt >> shift) & 6)"),
          new Edit(
              "solve/consortium/SealedLog.java",
              "CandidateLog.window(features)",
              "1 << ((attempt >> 6) & 6)"),
          new Edit("solve/region/Region.java", "takeIdle(floor / 2", "takeIdle(floor"));

  private SmallWindows() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    System.exit(VARIANT.sweep(args).inheritIO().start().waitFor());
  }
}
