package aloof.index.build;

import static aloof.kernel.BlockLayout.LANES;

import aloof.kernel.Kernel;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;

/**
 * Sends rows down a part of a {@link Tree}. The forks lie in flat arrays in the order of their use,
 * because following the tree's own pointers costs more in cache misses than the arithmetic does.
 * Immutable.
 *
 * @param forks for each fork: where its table starts, its number of children, and a link to each. A
 *     link is a place in this array, or the complement of an end's number
 * @param root the link to start from
 * @param ends the number of nodes at which rows stop, which are numbered in the tree's order
 */
record Router(int[] forks, float[] tables, int root, int ends) {
  /** Receives the rows that reach one end, as offsets into the routed array. */
  interface Sink {
    void accept(int end, int[] offsets, int from, int to);
  }

  /** From the top to its largest subtrees of at most this many leaves. */
  static Router of(Node top, int mostLeaves) {
    Flattener flat = new Flattener();
    int root = flat.link(top, mostLeaves);
    return new Router(
        Arrays.copyOf(flat.forks, flat.forksUsed),
        Arrays.copyOf(flat.tables, flat.tablesUsed),
        root,
        flat.ends);
  }

  /**
   * Weights whose least sum marks the nearest center. They are taken relative to the first center,
   * so that close centers far from the origin can still be told apart.
   */
  static float[] table(List<float[]> centers) {
    int fan = centers.size();
    int stride = centers.getFirst().length;
    float[] table = new float[2 * LANES + (stride - 1) * fan];
    Arrays.fill(table, 0, LANES, Float.MAX_VALUE);
    float[] first = centers.getFirst();
    for (int lane = 0; lane < fan; lane++) {
      float[] center = centers.get(lane);
      double bias = 0;
      for (int f = 0; f < stride; f++) {
        float weight = first[f] - center[f];
        table[LANES + f * fan + lane] = weight;
        bias -= weight * (first[f] - weight / 2.0);
      }
      table[lane] = (float) bias;
    }
    return table;
  }

  private static final class Flattener {
    int[] forks = {};
    float[] tables = {};
    int forksUsed;
    int tablesUsed;
    int ends;

    int link(Node node, int mostLeaves) {
      if (node.leaves() <= mostLeaves) {
        return ~ends++;
      }
      int fork = forksUsed;
      int fan = node.children().size();
      forksUsed += 2 + fan;
      forks = forks.length < forksUsed ? Arrays.copyOf(forks, 2 * forksUsed) : forks;
      forks[fork] = tablesUsed;
      forks[fork + 1] = fan;
      float[] table = table(Lists.transform(node.children(), Node::center));
      tablesUsed += table.length;
      tables = tables.length < tablesUsed ? Arrays.copyOf(tables, 2 * tablesUsed) : tables;
      System.arraycopy(table, 0, tables, forks[fork], table.length);
      for (int child = 0; child < fan; child++) {
        int link = link(node.children().get(child), mostLeaves);
        forks[fork + 2 + child] = link;
      }
      return fork;
    }
  }

  /** The end that one row reaches. */
  int end(int stride, float[] rows, int row, float[] sums) {
    int link = root;
    while (link >= 0) {
      link = forks[link + 2 + nearest(link, stride, rows, row, sums)];
    }
    return ~link;
  }

  /** Returns a fork's nearest child, and leaves each one's sum. */
  int nearest(int fork, int stride, float[] rows, int row, float[] sums) {
    int fan = forks[fork + 1];
    Kernel.ACTIVE.weigh(stride, tables, forks[fork], fan, rows, row, sums);
    int best = 0;
    for (int lane = 1; lane < fan; lane++) {
      best = sums[lane] < sums[best] ? lane : best;
    }
    return best;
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
