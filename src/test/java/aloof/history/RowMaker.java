package aloof.history;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Makes ids and values. All banks draw from the same few ids, so that writes collide and equal
 * scores are ordered by bank. Values are random in all their digits, so that each write shows in
 * the scores and a value can be recognized on the wire.
 */
record RowMaker(Event.Setup setup, int idsPerBank) {
  private static final int CLUSTERS = 5;
  private static final int REPEATED_POINTS = 12;

  List<String> allIds() {
    return IntStream.range(0, idsPerBank).mapToObj(this::id).toList();
  }

  List<String> someIds(Random random) {
    int count = 1 + random.nextInt(Math.max(1, idsPerBank / 20));
    return random.ints(0, idsPerBank).distinct().limit(count).mapToObj(this::id).toList();
  }

  /** Half of all loads are float32. */
  double[][] rows(int count, Random random) {
    boolean narrow = random.nextBoolean();
    double[][] rows = new double[count][];
    for (int i = 0; i < count; i++) {
      boolean repeated = random.nextInt(20) == 0;
      rows[i] =
          repeated
              ? point(new Random(seed(random.nextInt(REPEATED_POINTS))))
              : random.nextInt(3) == 0 ? groupMember(random) : point(random);
      for (int f = 0; (narrow || repeated) && f < rows[i].length; f++) {
        rows[i][f] = (float) rows[i][f];
      }
    }
    return rows;
  }

  /** A bank has about three of each tight group, too few to settle it alone. */
  private double[] groupMember(Random random) {
    int group = random.nextInt(Math.ceilDiv(idsPerBank, 9));
    Random center = new Random(seed(REPEATED_POINTS + group));
    return IntStream.range(0, setup.scales().length)
        .mapToDouble(_ -> 100 + 10 * center.nextGaussian() + 0.01 * random.nextGaussian())
        .toArray();
  }

  /** Members of a tight group that lies far beyond all other records and all earlier groups. */
  double[][] farGroup(int group, int count, Random random) {
    double center = Math.pow(10, 4 + group);
    double[][] rows = new double[count][setup.scales().length];
    for (double[] row : rows) {
      Arrays.setAll(row, _ -> center + 0.01 * random.nextGaussian());
    }
    return rows;
  }

  /** A point of one of a few clusters, with a long tail. */
  private double[] point(Random random) {
    Random center = new Random(seed(-1 - random.nextInt(CLUSTERS)));
    double spread = Math.exp(random.nextGaussian());
    return IntStream.range(0, setup.scales().length)
        .mapToDouble(_ -> 100 + 10 * center.nextGaussian() + spread * random.nextGaussian())
        .toArray();
  }

  private static long seed(int number) {
    return number * 0x9E3779B97F4A7C15L;
  }

  /** Negative ids, ids past 2^53 and text outside ASCII all occur. */
  private String id(int number) {
    if (setup.textIds()) {
      return List.of("tx-", "ｔ", "😀").get(number % 3) + number;
    }
    return Long.toString(
        number % 3 == 0 ? (1L << 53) + number : number % 3 == 1 ? -number : number);
  }
}
