package aloof.index.store;

import aloof.model.LiveRows;
import com.google.common.primitives.Doubles;
import java.util.List;

/**
 * Some partitions as one snapshot sees them.
 *
 * @param pieces all that the partitions have at that position
 * @param scales what each feature is divided by
 */
public record Shard(
    List<Integer> partitions, long position, List<LiveRows> pieces, List<Double> scales) {
  public Shard(List<Integer> partitions, long position, List<LiveRows> pieces, double[] scales) {
    this(partitions, position, pieces, Doubles.asList(scales));
  }

  Shard scaledBy(List<Double> others) {
    return new Shard(partitions, position, pieces, others);
  }
}
