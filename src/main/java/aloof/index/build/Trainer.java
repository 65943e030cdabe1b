package aloof.index.build;

import static aloof.kernel.BlockLayout.LANES;

import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Grows a {@link Tree} by k-means on a sample, so that the records themselves are read only once.
 */
public final class Trainer {
  /** The records that a cell aims to hold. */
  public static final int CELL_RECORDS = 1024;

  private static final int SAMPLES_PER_CELL = 24;
  private static final int SAMPLES_PER_CENTER = 192;
  private static final int LEAST_SAMPLES = 4096;
  private static final int SAMPLES_AHEAD = 64;
  private static final int ITERATIONS = 4;
  private static final int MAX_DEPTH = 12;
  private static final int MAX_SAMPLE_FLOATS = 16 << 20;

  private final BlockLayout layout;
  private final int stride;
  private final float[] rows;
  private final int[] refs;
  private final double samplesPerCell;

  private Trainer(BlockLayout layout, float[] rows, int[] refs, double samplesPerCell) {
    this.refs = refs;
    this.layout = layout;
    this.stride = layout.stride();
    this.rows = rows;
    this.samplesPerCell = samplesPerCell;
  }

  /** A tree for some live records. Its sample takes at most half of the given bytes. */
  public static Tree train(
      Frame frame, RowRefs pieces, BitSet all, long heapBytes, Scheduler scheduler) {
    BlockLayout layout = frame.layout;
    int records = all.cardinality();
    long affordable = Math.min(MAX_SAMPLE_FLOATS, heapBytes / 2 / Float.BYTES) / layout.stride();
    long wanted = Math.min((long) records * SAMPLES_PER_CELL / CELL_RECORDS, affordable);
    int count = (int) Math.min(records, Math.max(LEAST_SAMPLES, wanted));
    // Ids are hashed, so even spacing brings no bias.
    int[] refs = RowRefs.spaced(all, count);
    float[] rows = layout.newRows(count);
    scheduler.parallel(
        Math.ceilDiv(count, LEAST_SAMPLES),
        part -> read(frame, pieces, refs, part * LEAST_SAMPLES, rows));
    double perCell = Math.max(12, (double) CELL_RECORDS * count / Math.max(1, records));
    Node root = new Node();
    int[] members = IntStream.range(0, count).map(i -> i * layout.stride()).toArray();
    Trainer trainer = new Trainer(layout, rows, refs, perCell);
    int[][] shares = trainer.split(root, members, 0);
    scheduler.parallel(
        shares.length, child -> trainer.grow(root.children[child], shares[child], 1));
    return Tree.of(Shape.of(frame, root, pieces), root);
  }

  /** Reads one portion of the sample. */
  private static void read(Frame frame, RowRefs pieces, int[] refs, int from, float[] rows) {
    int stride = frame.layout.stride();
    int to = Math.min(refs.length, from + LEAST_SAMPLES);
    for (int i = from; i < to; i++) {
      if (i + SAMPLES_AHEAD < refs.length) {
        pieces.expect(refs[i + SAMPLES_AHEAD]);
      }
      frame.place(pieces.point(refs[i], frame.scales), rows, i * stride);
    }
    for (int at = from * stride; at < to * stride; at++) {
      rows[at] = Math.abs(rows[at]) < Margins.WILD / 2 ? rows[at] : 0;
    }
  }

  private void grow(Node node, int[] members, int depth) {
    int[][] shares = split(node, members, depth);
    for (int child = 0; child < shares.length; child++) {
      grow(node.children[child], shares[child], depth + 1);
    }
  }

  /** Makes the node a fork and returns its children's members, or makes it a leaf. */
  private int[][] split(Node node, int[] members, int depth) {
    int fan = (int) Math.min(LANES, Math.round(members.length / samplesPerCell));
    SplittableRandom random = new SplittableRandom(members.length * 31L + depth);
    List<float[]> centers =
        fan < 2 || depth == MAX_DEPTH ? List.of() : cluster(members, fan, random);
    if (centers.size() < 2) {
      center(node, members);
      return new int[0][];
    }
    node.table = table(centers);
    node.children = Stream.generate(Node::new).limit(centers.size()).toArray(Node[]::new);
    Sorter sorter = sorter(members);
    int[] edges = sorter.split(node.table, 0, centers.size(), rows, 0, members.length);
    return IntStream.range(0, centers.size())
        .mapToObj(c -> Arrays.copyOfRange(sorter.offsets, edges[c], edges[c + 1]))
        .toArray(int[][]::new);
  }

  private Sorter sorter(int[] members) {
    Sorter sorter = new Sorter(stride, members.length);
    System.arraycopy(members, 0, sorter.offsets, 0, members.length);
    return sorter;
  }

  private List<float[]> cluster(int[] members, int fan, SplittableRandom random) {
    int[] some =
        members.length <= fan * SAMPLES_PER_CENTER
            ? members
            : random
                .ints((long) fan * SAMPLES_PER_CENTER, 0, members.length)
                .map(i -> members[i])
                .toArray();
    List<float[]> centers = new ArrayList<>();
    for (int tries = 0; tries < 16 * fan && centers.size() < fan; tries++) {
      int at = some[random.nextInt(some.length)];
      float[] seed = Arrays.copyOfRange(rows, at, at + stride);
      if (centers.stream().noneMatch(center -> Arrays.equals(center, seed))) {
        centers.add(seed);
      }
    }
    Sorter sorter = sorter(some);
    for (int step = 0; step < ITERATIONS && centers.size() > 1; step++) {
      int[] edges = sorter.split(table(centers), 0, centers.size(), rows, 0, some.length);
      centers.clear();
      for (int c = 0; c + 1 < edges.length; c++) {
        if (edges[c] < edges[c + 1]) {
          centers.add(mean(sorter.offsets, edges[c], edges[c + 1]));
        }
      }
    }
    return centers;
  }

  /** The mean, summed as offsets from one member so that equal members give exactly their value. */
  private float[] mean(int[] offsets, int from, int to) {
    float[] sum = layout.newRows(1);
    if (from == to) {
      return sum;
    }
    int first = offsets[from];
    for (int i = from + 1; i < to; i++) {
      Kernel.ACTIVE.addGap(stride, rows, offsets[i], first, sum);
    }
    for (int f = 0; f < stride; f++) {
      sum[f] = rows[first + f] + sum[f] / (to - from);
    }
    return sum;
  }

  /**
   * Centers a leaf on the mean without far members, one of which would cost the whole cell its
   * precision.
   */
  private void center(Node leaf, int[] members) {
    float[] mean = mean(members, 0, members.length);
    float[] scratch = layout.newRows(1);
    float[] squares = new float[members.length];
    for (int i = 0; i < squares.length; i++) {
      squares[i] = Kernel.ACTIVE.center(stride, rows, members[i], mean, 0, scratch, 0);
    }
    float[] sorted = squares.clone();
    Arrays.sort(sorted);
    int[] near =
        IntStream.range(0, members.length)
            .filter(i -> squares[i] <= 4 * sorted[sorted.length / 2])
            .map(i -> members[i])
            .toArray();
    if (near.length < members.length) {
      center(leaf, near);
      return;
    }
    leaf.center = mean;
    if (members.length > 0) {
      leaf.member = refs[members[0] / stride];
      leaf.spread = Math.sqrt(sorted[sorted.length / 2]);
    }
  }

  /**
   * Weights whose least sum marks the nearest center. They are taken relative to the first center,
   * so that close centers far from the origin can still be told apart.
   */
  private float[] table(List<float[]> centers) {
    int fan = centers.size();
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
}
