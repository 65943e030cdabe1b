package aloof.index.build;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the rows that lie far from their cells' centers. They are few, yet they are what makes
 * a cell wide, and most of what lies near an outlier. It is only ever in memory, and lasts only as
 * long as all segments that it was copied from. Immutable.
 */
public final class Fringe {
  /**
   * What it has of each block of one segment.
   *
   * @param taken a bit for each row that it has
   * @param left if there are any, a bit for each other row that was alive
   * @param reaches and their reach
   */
  public record Loan(int[] taken, int[] left, float[] reaches) {}

  /** Rows farther than this from their center belong in it. */
  public final float radius;

  /** No row's record is farther than this from the position that chose its bins. */
  public final float error;

  public final Grid grid;
  public final Boxes boxes;

  /** By each segment's sizes: see {@link Revision#base}. */
  private final IdentityHashMap<int[], Loan> loans = new IdentityHashMap<>();

  public Fringe(
      float radius, float error, Grid grid, Boxes boxes, List<Map.Entry<Segment, Loan>> loans) {
    this.radius = radius;
    this.error = error;
    this.grid = grid;
    this.boxes = boxes;
    loans.forEach(loan -> this.loans.put(loan.getKey().sizes(), loan.getValue()));
  }

  /** Null for a segment that it wasn't copied from. */
  public @Nullable Loan loan(Segment segment) {
    return loans.get(segment.sizes());
  }
}
