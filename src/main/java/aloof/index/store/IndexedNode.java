package aloof.index.store;

import aloof.chore.Stage;
import aloof.model.Schema;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What the {@link Indexer} needs to know of its node. */
public interface IndexedNode {
  /** The lists of partitions that runs are likely to ask for, the likeliest first. */
  List<List<Integer>> shards();

  /** Changes whenever their newest records may have. */
  long revision(List<Integer> partitions);

  /** The one in force. */
  Schema schema();

  /** Their newest records, under that schema. Empty while the node lacks some. */
  Optional<Shard> newest(List<Integer> partitions);

  /** The same for one partition, but dead rows may count as live, which spares a join of ids. */
  default Optional<Shard> listed(int partition) {
    return newest(List.of(partition));
  }

  /** The names of all pieces on the node's disk. */
  Set<String> pieces();

  /** By those names, the rows that have been erased in place. The sets are never changed. */
  Map<String, BitSet> erased();

  Stage stage();

  /** Whether some of their rows are in slices, which will move to pieces and be indexed again. */
  default boolean hasSlices(List<Integer> partitions) {
    return false;
  }

  /** Whether a large load or a compaction is writing to the node. */
  boolean isLoading();
}
