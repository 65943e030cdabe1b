package aloof.solve.plan;

/**
 * How much a bank's nodes do in each pass of one survey. Work starts narrow, since it is wasted on
 * records that better ones overtake, and widens for as long as passes fall short, since each pass
 * waits for the bank's slowest node.
 */
public final class Beam {
  /** The width that any survey may reach. */
  public static final int ORDINARY = 16;

  public static final int WIDENING = 4;
  public static final int MAX = 1 << 17;

  /** A pass that probes for fewer records in each region mostly pays for its calls. */
  private static final int LEAST_BREADTH = 24;

  private final int first;
  private final int least;
  private final int firstDepth;
  private int width;
  private int depth;
  private int place;
  private int deepened;

  /** {@code wide} is for a survey whose floor limits the work by itself. */
  public Beam(int wanted, int groups, boolean wide) {
    int share = Math.ceilDiv(2 * wanted, groups);
    first = Math.max(4 * Math.min(groups, 64), share);
    least = Math.min(first, Math.max(LEAST_BREADTH, share));
    width = wide ? ORDINARY : 1;
    firstDepth = share + 4;
    depth = firstDepth;
    place = wanted + wanted / 2;
  }

  /** As a multiple of the narrowest. */
  public int width() {
    return width;
  }

  /** The records that each shard sets aside. */
  public int climb() {
    return (int) Math.min(MAX, (long) first * width);
  }

  /** The records that each region probes the bank for. A survey's last pass needs only a few. */
  public int breadth(boolean last) {
    return 2 * (last ? least : climb());
  }

  /** The records that each region readies for disclosure. */
  public int depth(boolean last) {
    return last ? Math.min(depth, 2 * firstDepth) : depth;
  }

  /**
   * The place among the best known bounds that work goes down to. Some ahead of it will yet fall.
   */
  public int place() {
    return place;
  }

  public void widen() {
    width = Math.min(MAX, WIDENING * width);
  }

  public void narrow() {
    width = 1;
  }

  /** For when too few of the readied records stayed ahead. */
  public void deepen() {
    depth = Math.min(MAX, WIDENING * depth);
    place = Math.min(MAX, WIDENING * place);
    deepened++;
  }

  public boolean deepened() {
    return deepened > 0;
  }

  /**
   * Whether readying has fallen short twice. It then lowers bounds about as fast as passes lower
   * the floor, and the exact order of the offers would take ten passes more.
   */
  public boolean stalled() {
    return deepened > 1;
  }
}
