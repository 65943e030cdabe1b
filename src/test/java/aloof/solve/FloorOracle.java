package aloof.solve;

import aloof.index.search.Index;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Question;
import aloof.solve.HomeFloor.Isolated;
import aloof.synthetic.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How few records a run could disclose if it knew the final cut-off and every score beforehand.
 * Arguments: a workload, its records over 14 banks, and seeds.
 *
 * <p>A record of the home floor must leave unless others settle it. So those that stay open when
 * all others of the floor have left are a lower limit for any order that stays within the floor.
 */
final class FloorOracle {
  private static final int BANKS = 14;
  private static final int K = 50;

  /** Records under the floor are tried as helpers down to this share of the cut-off. */
  private static final double HELPERS = 0.7;

  private final double cutoff;

  /** Best home score first, so the floor comes first. */
  private final List<Isolated> records = new ArrayList<>();

  private final int floor;

  /** By record and bank, its nearest squares. */
  private final double[][][] lists;

  private final double[] scores;

  /** From each record of the floor to every record. */
  private final double[][] gaps;

  private FloorOracle(MemoryConsortium consortium, double cutoff) {
    this.cutoff = cutoff;
    List<Index> banks =
        IntStream.range(0, BANKS).mapToObj(bank -> HomeFloor.index(consortium, bank)).toList();
    for (int bank = 0; bank < BANKS; bank++) {
      records.addAll(HomeFloor.isolated(bank, banks.get(bank), K, HELPERS * cutoff));
    }
    records.sort(Comparator.comparingDouble(record -> -Score.of(record.squares(), K)));
    floor = (int) records.stream().filter(one -> Score.of(one.squares(), K) >= cutoff).count();
    List<double[]> points = records.stream().map(Isolated::point).toList();
    lists = new double[records.size()][BANKS][];
    for (int bank = 0; bank < BANKS; bank++) {
      List<double[]> found = HomeFloor.nearest(banks.get(bank), points, K);
      for (int r = 0; r < lists.length; r++) {
        lists[r][bank] = records.get(r).bank() == bank ? records.get(r).squares() : found.get(r);
      }
    }
    scores = Arrays.stream(lists).mapToDouble(FloorOracle::score).toArray();
    gaps = new double[floor][];
    Arrays.parallelSetAll(
        gaps,
        p ->
            points.stream()
                .mapToDouble(point -> Math.sqrt(Score.squaredDistance(point, points.get(p))))
                .toArray());
  }

  private static double score(double[][] byBank) {
    return Score.of(
        Arrays.stream(byBank).reduce(Squares.NONE, (a, b) -> Squares.merge(a, b, K)), K);
  }

  /**
   * With {@code byLists}, p also knows that a bank's j-th nearest record is within dist(p, q) of
   * that bank's j-th distance to any candidate q.
   */
  private boolean settled(int p, BitSet disclosed, boolean byLists) {
    int home = records.get(p).bank();
    var near = new Squares.Smallest[BANKS];
    Arrays.setAll(near, _ -> new Squares.Smallest(K, Squares.NONE));
    double[][] known = new double[BANKS][K];
    Arrays.stream(known).forEach(list -> Arrays.fill(list, Double.POSITIVE_INFINITY));
    double radius = radius(p);
    for (int q : disclosed.stream().filter(q -> q != p && gaps[p][q] <= radius).toArray()) {
      double gap = gaps[p][q];
      if (scores[q] + K * gap < cutoff) {
        return true;
      }
      near[records.get(q).bank()].add(gap * gap);
      for (int bank = 0; byLists && bank < BANKS; bank++) {
        // In its own bank, q itself is the nearest.
        int shift = bank == records.get(q).bank() ? 1 : 0;
        for (int j = shift; j < K; j++) {
          double far = gap + Math.sqrt(lists[q][bank][j - shift]);
          known[bank][j] = Math.min(known[bank][j], far * far);
        }
      }
    }
    for (int bank = 0; bank < BANKS; bank++) {
      double[] seen = near[bank].list();
      for (int j = 0; j < seen.length; j++) {
        known[bank][j] = Math.min(known[bank][j], seen[j]);
      }
      Arrays.sort(known[bank]);
    }
    known[home] = records.get(p).squares();
    return score(known) < cutoff;
  }

  private static BitSet first(int count) {
    BitSet set = new BitSet();
    set.set(0, count);
    return set;
  }

  /** The records of the floor that stay open when all of the first {@code count} have left. */
  private long open(int count, boolean byLists) {
    BitSet all = first(count);
    return IntStream.range(0, floor).parallel().filter(p -> !settled(p, all, byLists)).count();
  }

  /** The fewest in all when the best of the records under the floor leave too, at any count. */
  private long withHelpers() {
    return IntStream.iterate(8, extra -> floor + extra <= records.size(), extra -> 2 * extra)
        .mapToLong(extra -> extra + open(floor + extra, true))
        .min()
        .orElseThrow();
  }

  /**
   * The total if helpers are picked one by one, each because it settles two or more. Nobody could
   * pick so: it takes the distances between different banks' undisclosed records.
   */
  private long withPickedHelpers() {
    BitSet left = first(floor);
    int[] open = IntStream.range(0, floor).filter(p -> !settled(p, left, true)).toArray();
    for (int least = 4; least >= 2; least--) {
      for (int q = floor; q < records.size(); q++) {
        if (left.get(q)) {
          continue;
        }
        int helper = q;
        left.set(q);
        int[] still =
            Arrays.stream(open)
                .filter(p -> gaps[p][helper] > radius(p) || !settled(p, left, true))
                .toArray();
        if (open.length - still.length >= least) {
          open = still;
        } else {
          left.clear(q);
        }
      }
    }
    return (long) open.length + left.cardinality() - floor;
  }

  private double radius(int p) {
    return Math.sqrt(Squares.radius(records.get(p).squares(), K));
  }

  public static void main(String[] args) {
    for (String seed : Arrays.copyOfRange(args, 2, args.length)) {
      MemoryConsortium consortium =
          HomeFloor.generated(
              Workload.named(args[0]), BANKS, Long.parseLong(args[1]), Long.parseLong(seed));
      var run = consortium.run(Question.newBuilder().setTop(1000).setNeighbors(K).setCold(true));
      var oracle = new FloorOracle(consortium, run.list().getLast().score());
      System.out.printf(
          "seed %s: disclosed %d, floor %d, least %d, with lists %d, with helpers %d;"
              + " picked from %d helpers %d%n",
          seed,
          run.disclosed(),
          oracle.floor,
          oracle.open(oracle.floor, false),
          oracle.open(oracle.floor, true),
          oracle.withHelpers(),
          oracle.records.size() - oracle.floor,
          oracle.withPickedHelpers());
    }
  }
}
