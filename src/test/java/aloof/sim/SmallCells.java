package aloof.sim;

import aloof.sim.Variant.Edit;
import java.io.IOException;

/**
 * A {@link Sweep} with cells of 24 records, so that small data gets deep trees and searches that
 * skip most cells: {@code SmallCells FIRST COUNT THREADS}.
 */
public final class SmallCells {
  static final Variant VARIANT =
      new Variant(
          "small cells",
          new Edit("index/build/Trainer.java", "CELL_RECORDS = 1024", "CELL_RECORDS = 24"));

  private SmallCells() {}

  public static void main(String[] args) throws IOException, InterruptedException {

    System.exit(VARIANT.sweep(args).inheritIO().start().waitFor());
  }
}
