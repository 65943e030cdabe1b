package aloof.solve.proof;

import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Confirm;
import aloof.proto.Vouchers;
import aloof.proto.Vouchers.Need;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Adds up the live witnesses of proofs, over partitions, nodes and banks, and says what they prove.
 *
 * <p>Take a record at a proof's center, and k + 1 live witnesses with the radii r0 ≤ ... ≤ rk. At
 * most one of them is that record, so its j-th neighbor is within rj. The defining sum of r1 to rk
 * therefore bounds its score, and needs no margin, since roots and rounded sums are monotonic.
 */
public final class WitnessCounts {
  /** The proofs in one message. The rest follow in further pages. */
  private static final int PAGE = 1 << 17;

  /** A page also ends after this many squares, which take up to 12 bytes each. */
  private static final int PAGE_SQUARES = 1 << 21;

  /** The bits of a bound that the members of a group learn. They cost it under 1%. */
  private static final int MEMBERS_BITS = 7;

  private final Vouchers.Builder message = Vouchers.newBuilder();
  private final int k;
  private long written;

  // The proof that is being counted, with its smallest different squares.
  private boolean counting;
  private long handle;
  private int need;
  private final double[] squares;
  private final int[] counts;
  private int size;
  private final SortedSet<Double> radii = new TreeSet<>();

  WitnessCounts(int k) {
    this.k = k;
    squares = new double[k + 2];
    counts = new int[k + 2];
  }

  /** Turns to a proof, unless the page is full. Handles must not fall. */
  boolean turnTo(long next, Need needed) {
    if (!counting || next != handle) {
      flush();
      if (message.getHandlesCount() == PAGE || message.getSquaresCount() >= PAGE_SQUARES) {
        message.setMore(true);
        return false;
      }
      counting = true;
      handle = next;
    }
    need = Math.max(need, needed.getNumber());
    return true;
  }

  /** Adds some witnesses of that proof, which no other call has counted. */
  void add(double square, int count) {
    int at = Arrays.binarySearch(squares, 0, size, square);
    if (at >= 0) {
      counts[at] += count;
      return;
    }
    at = ~at;
    System.arraycopy(squares, at, squares, at + 1, size - at);
    System.arraycopy(counts, at, counts, at + 1, size - at);
    squares[at] = square;
    counts[at] = count;
    size = Math.min(size + 1, k + 1);
  }

  /** Adds a squared radius of that proof, which its witnesses know only by a label. */
  void addRadius(double square) {
    radii.add(square);
  }

  private void flush() {
    if (counting) {
      int used = 0;
      for (int left = k + 1; used < size && left > 0; left -= counts[used++]) {
        message.addSquares(pack(squares[used])).addCounts(Math.min(left, counts[used]));
      }
      radii.forEach(square -> message.addRadii(pack(square)));
      message
          .addRings(radii.size())
          .addHandles(handle - written)
          .addNeedsValue(need)
          .addSizes(used);
      written = handle;
    }
    counting = false;
    need = 0;
    size = 0;
    radii.clear();
  }

  Vouchers toMessage() {
    flush();
    return message.build();
  }

  /** A number with few bits becomes a short varint. */
  private static long pack(double value) {
    return Long.reverse(Double.doubleToLongBits(value));
  }

  static double unpack(long packed) {
    return Double.longBitsToDouble(Long.reverse(packed));
  }

  private static final class Reader {
    final Vouchers message;
    int at = -1;
    int first;
    int firstRadius;
    long handle;

    Reader(Vouchers message) {
      this.message = message;
      next();
    }

    void next() {
      first += at < 0 ? 0 : message.getSizes(at);
      firstRadius += at < 0 ? 0 : message.getRings(at);
      handle = ++at < message.getHandlesCount() ? handle + message.getHandles(at) : Long.MAX_VALUE;
    }

    double[] radii() {
      double[] radii = new double[message.getRings(at)];
      Arrays.setAll(radii, ring -> unpack(message.getRadii(firstRadius + ring)));
      return radii;
    }

    boolean isDone() {
      return at >= message.getHandlesCount();
    }

    /** Bounds on the nearest squares of a record at the center. None if too few witnesses live. */
    double[] nearest(int k) {
      double[] all = new double[k + 1];
      double[] radii = radii();
      int count = 0;
      for (int ring = first; ring < first + message.getSizes(at); ring++) {
        int end = Math.min(k + 1, count + message.getCounts(ring));
        Arrays.fill(all, count, end, Rings.square(unpack(message.getSquares(ring)), radii));
        count = end;
      }
      return count > k ? Squares.withoutSelf(all) : Squares.NONE;
    }
  }

  /** The parts must be about different records. The sum ends where the first full page does. */
  public static Vouchers sum(List<Vouchers> parts, int k) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    long end =
        parts.stream()
            .filter(Vouchers::getMore)
            .mapToLong(WitnessCounts::last)
            .min()
            .orElse(Long.MAX_VALUE);
    Reader[] readers = parts.stream().map(Reader::new).toArray(Reader[]::new);
    WitnessCounts all = new WitnessCounts(k);
    all.message.setMore(end < Long.MAX_VALUE);
    while (true) {
      long least = Long.MAX_VALUE;
      for (Reader reader : readers) {
        least = Math.min(least, reader.handle);
      }
      if (least == Long.MAX_VALUE || least > end) {
        return all.toMessage();
      }
      for (Reader reader : readers) {
        if (reader.handle == least) {
          Vouchers part = reader.message;
          if (!all.turnTo(least, part.getNeeds(reader.at))) {
            return all.toMessage();
          }
          for (int ring = reader.first; ring < reader.first + part.getSizes(reader.at); ring++) {
            all.add(unpack(part.getSquares(ring)), part.getCounts(ring));
          }
          for (double square : reader.radii()) {
            all.addRadius(square);
          }
          reader.next();
        }
      }
    }
  }

  /** The handle of a page's last proof. */
  public static long last(Vouchers page) {
    return IntStream.range(0, page.getHandlesCount()).mapToLong(page::getHandles).sum();
  }

  /**
   * What one page of all banks' counts proves. Every bank waits for it, so it is worked out once.
   */
  public static final class Proven {
    private final Vouchers all;

    // By proof. One that nobody needs has no bound.
    private final long[] handles;
    private final double[] bounds;
    private final double[] reaches;

    public Proven(Vouchers all, int k) {
      this.all = all;
      handles = new long[all.getHandlesCount()];
      bounds = new double[handles.length];
      reaches = new double[handles.length];
      for (Reader sums = new Reader(all); !sums.isDone(); sums.next()) {
        double[] nearest = all.getNeeds(sums.at) == Need.NOBODY ? Squares.NONE : sums.nearest(k);
        handles[sums.at] = sums.handle;
        bounds[sums.at] = Score.of(nearest, k);
        reaches[sums.at] = Rings.up(Squares.radius(nearest, k), MEMBERS_BITS);
      }
    }

    /**
     * Those of one bank's proofs that hold, and that any bank needs. The bank learns a bound only
     * as finely as it needs it.
     */
    public Confirm.Builder confirm(Vouchers ofBank) {
      var confirm = Confirm.newBuilder();
      long last = 0;
      Reader own = new Reader(ofBank);
      for (int at = 0; at < handles.length; at++) {
        while (own.handle < handles[at]) {
          own.next();
        }
        if (own.handle != handles[at]) {
          continue;
        }
        Need need = ofBank.getNeeds(own.at);
        // Even a proof that has worn out tells those who cite it that its center lives.
        boolean present = need != Need.NOBODY && all.getNeeds(at) == Need.CENTER;
        if (present || bounds[at] < Double.POSITIVE_INFINITY) {
          double told =
              switch (need) {
                case CENTER -> bounds[at];
                case MEMBERS -> Rings.up(bounds[at], MEMBERS_BITS);
                case NOBODY, UNRECOGNIZED -> Double.POSITIVE_INFINITY;
              };
          confirm
              .addHandles(own.handle - last)
              .addBounds(pack(told))
              .addPresent(present)
              .addReaches(pack(told < Double.POSITIVE_INFINITY ? reaches[at] : told));
          last = own.handle;
        }
      }
      return confirm;
    }
  }

  /** See {@link Proven#confirm}. */
  public static Confirm.Builder confirm(Vouchers all, Vouchers ofBank, int k) {
    return new Proven(all, k).confirm(ofBank);
  }
}
