package aloof.sim;

import aloof.sim.Variant.Edit;
import java.io.IOException;

/**
 * A {@link Sweep} with cells of 24 records, so that small data gets deep trees and searches that
 * skip most cells: {@code SmallCells FIRST COUNT THREADS}.
 */
public final class SmallCells {
  private SmallCells() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    var edit = new Edit("index/Trainer.java", "CELL_RECORDS = 1024", "CELL_RECORDS = 24");
    System.exit(new Variant("small cells", edit).sweep(args).inheritIO().start().waitFor());
  }
}
