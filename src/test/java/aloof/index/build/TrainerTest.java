package aloof.index.build;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.LiveRows;
import aloof.solve.MemoryRows;
import aloof.task.ThreadScheduler;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrainerTest {
  @Test
  void anAnchorRoundsToItsCenterAndHoldsNoRecordsValue() {
    SplittableRandom random = new SplittableRandom(1);
    double[] values = new double[2 * 6000];
    Arrays.setAll(values, i -> random.nextGaussian() + (i % 10 == 0 ? 1e9 : 0));
    var rows = MemoryRows.of("all", 2, LongStream.range(0, 6000).toArray(), values);
    List<LiveRows> all = List.of(new LiveRows(rows, new BitSet()));
    Tree tree =
        Revision.build(new double[] {1, 1}, all, Workspace.HEAP, new ThreadScheduler(1))
            .base()
            .tree();
    List<Node> anchored =
        tree.root().subtrees(1).stream().filter(leaf -> leaf.anchor() != null).toList();
    assertTrue(anchored.size() > 0);
    for (Node leaf : anchored) {
      assertEquals(leaf.center()[0], (float) leaf.anchor()[0]);
      for (int at = 0; at < values.length; at += 2) {
        double[] record = tree.shape().frame().precise(Arrays.copyOfRange(values, at, at + 2));
        assertNotEquals(record[0], leaf.anchor()[0]);
      }
    }
  }
}
