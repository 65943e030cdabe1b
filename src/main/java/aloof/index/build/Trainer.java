package aloof.index.build;

import static aloof.kernel.BlockLayout.LANES;

import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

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

  /** A large sample takes this many rows from each page that it fetches. */
  private static final int SAMPLE_RUN = 16;

  /** A center outlasts the records that it was made from, so it must be no single one's values. */
  static final int LEAST_MEMBERS = 3;

  /** The few cells that replace another can afford better centers. */
  private static final int SAMPLES_PER_NEW_CELL = 96;

  private final Frame frame;
  private final RowRefs pieces;
  private final BlockLayout layout;
  private final int stride;
  private final float[] rows;
  private final int[] refs;
  private final double samplesPerCell;

  /** The sample stands for so many records. */
  private Trainer(Frame frame, RowRefs pieces, int[] sample, int records) {
    this.frame = frame;
    this.pieces = pieces;
    refs = sample;
    layout = frame.layout;
    stride = layout.stride();
    rows = layout.newRows(sample.length);
    samplesPerCell = Math.max(12, (double) CELL_RECORDS * sample.length / Math.max(1, records));
  }

  /** A tree for all live records. Its sample takes at most half of the given bytes. */
  static Tree train(Frame frame, RowRefs pieces, long heapBytes, Scheduler scheduler) {
    int records = pieces.records();
    long affordable =
        Math.min(MAX_SAMPLE_FLOATS, heapBytes / 2 / Float.BYTES) / frame.layout.stride();
    long wanted = Math.min((long) records * SAMPLES_PER_CELL / CELL_RECORDS, affordable);
    int count = (int) Math.min(records, Math.max(LEAST_SAMPLES, wanted));
    // Ids are hashed, so even spacing brings no bias.
    int[] sample =
        RowRefs.spaced(pieces.live(), count, Math.clamp(count / LEAST_SAMPLES, 1, SAMPLE_RUN));
    return Tree.of(frame, new Trainer(frame, pieces, sample, records).grow(LANES, scheduler));
  }

  /** A part of a tree for some live records, in rising order. Its top has a lane to spare. */
  static Node branch(Frame frame, RowRefs pieces, int[] refs, Scheduler scheduler) {
    long wanted = (long) Math.ceilDiv(refs.length, CELL_RECORDS) * SAMPLES_PER_NEW_CELL;
    int[] sample = new int[(int) Math.min(refs.length, wanted)];
    Arrays.setAll(sample, i -> refs[(int) ((long) i * refs.length / sample.length)]);
    return new Trainer(frame, pieces, sample, refs.length).grow(Math.max(2, LANES - 1), scheduler);
  }

  private Node grow(int mostChildren, Scheduler scheduler) {
    scheduler.parallel(
        Math.ceilDiv(refs.length, LEAST_SAMPLES), part -> read(part * LEAST_SAMPLES));
    int[] members = IntStream.range(0, refs.length).map(i -> i * stride).toArray();
    float[] center = mean(members, 0, members.length);
    return node(center, members, 0, mostChildren, scheduler::parallel);
  }

  /** Reads one portion of the sample. */
  private void read(int from) {
    int to = Math.min(refs.length, from + LEAST_SAMPLES);
    for (int i = from, expected = from; i < to; i++) {
      while (expected < Math.min(to, i + SAMPLES_AHEAD)) {
        pieces.expect(refs[expected++]);
      }
      frame.place(pieces.point(refs[i], frame.scales), rows, i * stride);
    }
    for (int at = from * stride; at < to * stride; at++) {
      rows[at] = Math.abs(rows[at]) < Margins.WILD / 2 ? rows[at] : 0;
    }
  }

  private interface Loop {
    Loop SERIAL = (count, task) -> IntStream.range(0, count).forEach(task);

    void run(int count, IntConsumer task);
  }

  /** A fork with this center, or a leaf with its own. */
  private Node node(float[] center, int[] members, int depth, int mostChildren, Loop loop) {
    int fan = (int) Math.min(mostChildren, Math.round(members.length / samplesPerCell));
    SplittableRandom random = new SplittableRandom(members.length * 31L + depth);
    List<float[]> centers =
        fan < 2 || depth == MAX_DEPTH ? List.of() : cluster(members, fan, random);
    if (centers.size() < 2) {
      return leaf(members);
    }
    Sorter sorter = sorter(members);
    int[] edges = sorter.split(Router.table(centers), 0, centers.size(), rows, 0, members.length);
    int[] large =
        IntStream.range(0, centers.size())
            .filter(c -> edges[c + 1] - edges[c] >= LEAST_MEMBERS)
            .toArray();
    Node[] children = new Node[large.length];
    loop.run(
        large.length,
        child -> {
          int c = large[child];
          int[] share = Arrays.copyOfRange(sorter.offsets, edges[c], edges[c + 1]);
          children[child] = node(centers.get(c), share, depth + 1, LANES, Loop.SERIAL);
        });
    return Node.fork(center, List.of(children));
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
      int[] edges = sorter.split(Router.table(centers), 0, centers.size(), rows, 0, some.length);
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
      return new float[stride];
    }
    int first = offsets[from];
    for (int i = from + 1; i < to; i++) {
      Kernel.ACTIVE.addGap(stride, rows, offsets[i], first, sum);
    }
    for (int f = 0; f < stride; f++) {
      sum[f] = rows[first + f] + sum[f] / (to - from);
    }
    return Arrays.copyOf(sum, stride);
  }

  /**
   * Centers a leaf on the mean without far members, one of which would cost the whole cell its
   * precision.
   */
  private Node leaf(int[] members) {
    float[] center = mean(members, 0, members.length);
    float[] mean = Arrays.copyOf(center, stride + LANES);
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
      return leaf(near);
    }
    double spread = members.length == 0 ? 0 : Math.sqrt(sorted[sorted.length / 2]);
    boolean drowns = spread > 0 && Margins.position(layout.length(center, 0)) > spread / 256;
    return drowns ? anchoredLeaf(members) : Node.leaf(center, null);
  }

  /** The anchor is the {@link #mean} in float64, and the center is that, rounded. */
  private Node anchoredLeaf(int[] members) {
    double[] anchor = precise(members[0]);
    double[] sum = new double[anchor.length];
    for (int member : members) {
      double[] point = precise(member);
      Arrays.setAll(sum, f -> sum[f] + (point[f] - anchor[f]));
    }
    float[] center = new float[stride];
    for (int f = 0; f < anchor.length; f++) {
      anchor[f] += sum[f] / members.length;
      center[f] = (float) anchor[f];
    }
    return Node.leaf(center, anchor);
  }

  /** A member's row before it was rounded. What {@link #read} has cleared as wild stays zero. */
  private double[] precise(int member) {
    double[] point = frame.precise(pieces.point(refs[member / stride], frame.scales));
    Arrays.setAll(point, f -> rows[member + f] == 0 ? 0 : point[f]);
    return point;
  }
}
