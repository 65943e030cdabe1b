package aloof.index.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Sends rows down a part of a {@link Tree}. The forks lie in flat arrays in the order of their use,
 * because following the tree's own pointers costs more in cache misses than the arithmetic does.
 * Immutable.
 */
final class Router {
  /** Receives the rows that reach one end, as offsets into the routed array. */
  interface Sink {
    void accept(int end, int[] offsets, int from, int to);
  }

  /** The nodes at which rows stop, in the tree's order. */
  final List<Tree.Node> ends = new ArrayList<>();

  /**
   * For each fork: where its table starts, its number of children, and a link to each. A link is a
   * place in this array, or the complement of an end's number.
   */
  private int[] forks = {};

  private float[] tables = {};
  private int forksUsed;
  private int tablesUsed;
  private final int root;

  Router(Tree.Node top, Predicate<Tree.Node> isEnd) {
    root = link(top, isEnd);
  }

  private int link(Tree.Node node, Predicate<Tree.Node> isEnd) {
    if (isEnd.test(node)) {
      ends.add(node);
      return -ends.size();
    }
    int fork = forksUsed;
    int fan = node.children.length;
    forksUsed += 2 + fan;
    forks = forks.length < forksUsed ? Arrays.copyOf(forks, 2 * forksUsed) : forks;
    forks[fork] = tablesUsed;
    forks[fork + 1] = fan;
    tablesUsed += node.table.length;
    tables = tables.length < tablesUsed ? Arrays.copyOf(tables, 2 * tablesUsed) : tables;
    System.arraycopy(node.table, 0, tables, forks[fork], node.table.length);
    for (int child = 0; child < fan; child++) {
      int link = link(node.children[child], isEnd);
      forks[fork + 2 + child] = link;
    }
    return fork;
  }

  /** Routes the first {@code count} rows. The sink gets the ends in rising order. */
  void route(Sorter sorter, float[] rows, int count, Sink sink) {
    sorter.reset(count);
    route(root, sorter, rows, 0, count, sink);
  }

  private void route(int link, Sorter sorter, float[] rows, int from, int to, Sink sink) {
    if (link < 0) {
      sink.accept(~link, sorter.offsets, from, to);
      return;
    }
    int fan = forks[link + 1];
    int[] edges = sorter.split(tables, forks[link], fan, rows, from, to);
    for (int child = 0; child < fan; child++) {
      if (edges[child] < edges[child + 1]) {
        route(forks[link + 2 + child], sorter, rows, edges[child], edges[child + 1], sink);
      }
    }
  }
}
