package aloof.solve.node;

import aloof.model.LiveRows;
import java.util.List;

/** A node's stored records, as the solver reads them. */
public interface Holdings {
  /**
   * Every piece that the catalog lists for these partitions at this position. It blocks while it
   * fetches what the node lacks, and throws {@link aloof.model.Unavailable} if it can't. The rows
   * stay readable for as long as they are reachable.
   */
  List<LiveRows> read(long position, List<Integer> partitions);
}
