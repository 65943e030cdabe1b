package aloof.index.store;

import aloof.model.Schema;
import java.time.Duration;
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

  /** The names of all pieces on the node's disk. */
  Set<String> pieces();

  /** By those names, the rows that have been erased in place. The sets are never changed. */
  Map<String, BitSet> erased();

  /** How long ago the node last worked for a run. Zero while it does. */
  Duration sinceRun();

  /** Whether a large load or a compaction is writing to the node. */
  boolean isLoading();

  /** Whether a run is about to start or to go on, though the node is idle. Never true for good. */
  default boolean isInNight() {
    return false;
  }
}
