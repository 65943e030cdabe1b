package aloof.solve.bank;

import aloof.solve.protocol.Nodes;
import aloof.solve.protocol.RunHeap;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A bank's nodes, as its gateway's solver sees them. */
public interface Machines extends Nodes {
  /**
   * The position pinned for a snapshot. May block. Refuses a snapshot that is unknown or retired.
   */
  long position(long snapshot);

  int partitions();

  /** Whether all nodes are up, and none has a sound copy of some records at this position. */
  default boolean hasLostRecords(long position) {
    return false;
  }

  /**
   * The nodes to ask for a partition, best first: those that should hold it, then all others, which
   * would fetch it. First choices are stable and spread evenly over the nodes.
   */
  List<String> holders(int partition);

  /**
   * Splits partitions into those that have the same copies, in the same order. A second holder
   * keeps one index of each such group, since ten thin ones cost over twice what one does.
   */
  static List<List<Integer>> byCopies(List<Integer> partitions, Function<Integer, List<?>> copies) {
    return List.copyOf(
        partitions.stream()
            .collect(
                Collectors.groupingBy(copies, LinkedHashMap::new, Collectors.toUnmodifiableList()))
            .values());
  }

  /**
   * False once a node's port is closed, or it has missed its heartbeats for about three seconds.
   * Like the next three, it never blocks.
   */
  boolean isUp(String node);

  /** Whether a node is not up, and waiting for it no longer pays. */
  default boolean isLost(String node) {
    return !isUp(node);
  }

  /** Whether a node is up, but has been slow for so long that others should do its work. */
  default boolean isSlow(String node) {
    return false;
  }

  /** About how long a stand-in needs to index a partition, which is the price of a false alarm. */
  default Duration standInTime() {
    return Duration.ZERO;
  }

  /** The gateway's heap, as far as one run may count on it. */
  default long heapBytes() {
    return RunHeap.BYTES;
  }

  /** Returns once this member has applied all that its bank had committed before the call. */
  default void catchUp() {}

  /** The Raft term in which this member is the bank's active gateway, or 0. Never blocks. */
  default long term() {
    return 1;
  }
}
