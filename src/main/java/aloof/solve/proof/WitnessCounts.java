package aloof.solve.proof;

import aloof.model.Squares;
import aloof.proto.Vouchers;
import java.util.Arrays;
import java.util.List;

/**
 * Adds up the live witnesses of proofs, over partitions, nodes and banks.
 *
 * <p>Take a record at a proof's center, and k + 1 live witnesses with the radii r0 ≤ ... ≤ rk. At
 * most one of them is that record, so its j-th neighbor is within rj. The defining sum of r1 to rk
 * therefore bounds its score, and needs no margin, since roots and rounded sums are monotonic.
 *
 * <p>A page is {@link Varints}. Each proof has its handle less the one before, four times the bytes
 * of its entries plus its need, and the entries. An entry is 16 times a count of witnesses plus
 * their ring's label, or plus a mark that a square follows. So most take one byte.
 */
public final class WitnessCounts {
  /** Who needs a proof's bound. */
  enum Need {
    NOBODY(0),
    MEMBERS(1),
    CENTER(2);

    private static final Need[] BY_CODE = values();

    private final int code;

    Need(int code) {
      this.code = code;
    }
  }

  /** The proofs in one message. The rest follow in further pages. */
  static final int PAGE = 1 << 18;

  /** A page also ends after this many bytes. */
  private static final int PAGE_BYTES = 8 << 20;

  private static final int NEED_BITS = 2;
  private static final int MARK_BITS = 4;

  // The marks: the witnesses' square follows, or one of the radii that labels stand for.
  private static final int SQUARE = Rings.MOST;
  private static final int RADIUS = Rings.MOST + 1;

  private final int k;
  private final Varints.Out page = new Varints.Out();
  private final Varints.Out entries = new Varints.Out();
  private int proofs;
  private long written;
  private boolean more;

  // The proof that is being counted.
  private boolean counting;
  private long handle;
  private Need need = Need.NOBODY;
  private final int[] byLabel = new int[Rings.MOST];
  private final Least squares;
  private final Least radii = new Least(Rings.MOST);

  /** The smallest different values so far, rising, and how often each has come. */
  private static final class Least {
    final double[] values;
    final int[] counts;
    int size;

    Least(int most) {
      values = new double[most + 1];
      counts = new int[most + 1];
    }

    void add(double value, int count) {
      int at = Arrays.binarySearch(values, 0, size, value);
      if (at >= 0) {
        counts[at] += count;
        return;
      }
      at = ~at;
      System.arraycopy(values, at, values, at + 1, size - at);
      System.arraycopy(counts, at, counts, at + 1, size - at);
      values[at] = value;
      counts[at] = count;
      size = Math.min(size + 1, values.length - 1);
    }
  }

  WitnessCounts(int k) {
    this.k = k;
    squares = new Least(k + 1);
  }

  /** Turns to a proof, unless the page is full. Handles must not fall. */
  boolean turnTo(long next, Need needed) {
    if (!counting || next != handle) {
      flush();
      if (proofs == PAGE || page.size() >= PAGE_BYTES) {
        more = true;
        return false;
      }
      counting = true;
      handle = next;
    }
    if (needed.code > need.code) {
      need = needed;
    }
    return true;
  }

  /** Adds some witnesses of that proof, which no other call has counted. */
  void add(double square, int count) {
    int ring = Rings.ring(square);
    if (ring >= 0) {
      byLabel[ring] += count;
    } else {
      squares.add(square, count);
    }
  }

  /** Adds a squared radius of that proof, which its witnesses know only by a label. */
  void addRadius(double square) {
    radii.add(square, 1);
  }

  private void flush() {
    if (!counting) {
      return;
    }
    for (int at = 0; at < radii.size; at++) {
      entries.add(RADIUS);
      entries.add(Varints.pack(radii.values[at]));
    }
    int left = k + 1;
    for (int at = 0; at < squares.size && left > 0; left -= squares.counts[at++]) {
      entries.add(Math.min(left, squares.counts[at]) << MARK_BITS | SQUARE);
      entries.add(Varints.pack(squares.values[at]));
    }
    for (int ring = 0; ring < byLabel.length; ring++) {
      if (byLabel[ring] > 0 && left > 0) {
        entries.add(Math.min(left, byLabel[ring]) << MARK_BITS | ring);
        left -= byLabel[ring];
      }
      byLabel[ring] = 0;
    }
    page.add(handle - written);
    page.add(entries.size() << NEED_BITS | need.code);
    page.take(entries);
    proofs++;
    written = handle;
    counting = false;
    need = Need.NOBODY;
    squares.size = 0;
    radii.size = 0;
  }

  Vouchers toMessage() {
    flush();
    return Vouchers.newBuilder().setProofs(page.toBytes()).setMore(more).build();
  }

  /** Goes through a page's proofs, and through the entries of each at most once. */
  static final class Reader {
    private final Varints.In in;
    private int end;

    /** The largest long after the last proof. */
    long handle;

    Need need = Need.NOBODY;

    // The entry: some witnesses' square or label, or with a count of 0 a radius.
    double square;
    int count;

    Reader(Vouchers page) {
      in = new Varints.In(page.getProofs());
      next();
    }

    void next() {
      in.at = end;
      if (in.isDone()) {
        handle = Long.MAX_VALUE;
        return;
      }
      handle += in.next();
      int head = (int) in.next();
      need = Need.BY_CODE[head & ((1 << NEED_BITS) - 1)];
      end = in.at + (head >>> NEED_BITS);
    }

    boolean isDone() {
      return handle == Long.MAX_VALUE;
    }

    /** False after the proof's last. Radii come first, and then the squares rise. */
    boolean nextEntry() {
      if (in.at >= end) {
        return false;
      }
      int entry = (int) in.next();
      int mark = entry & ((1 << MARK_BITS) - 1);
      count = entry >>> MARK_BITS;
      square = mark < SQUARE ? Rings.label(mark) : Varints.unpack(in.next());
      return true;
    }

    /** Bounds on the nearest squares of a record at the center. None if too few witnesses live. */
    double[] nearest(int k) {
      double[] all = new double[k + 1];
      double[] radii = new double[Rings.MOST];
      int rings = 0;
      int found = 0;
      while (nextEntry()) {
        if (count == 0) {
          radii[rings++] = square;
        } else {
          // If some radii are lost, a label only gets a later one, or stays as large as it is.
          int ring = Rings.ring(square);
          int to = Math.min(k + 1, found + count);
          Arrays.fill(all, found, to, ring >= 0 && ring < rings ? radii[ring] : square);
          found = to;
        }
      }
      return found > k ? Squares.withoutSelf(all) : Squares.NONE;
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
    all.more = end < Long.MAX_VALUE;
    long next = Arrays.stream(readers).mapToLong(one -> one.handle).min().orElse(Long.MAX_VALUE);
    while (next < Long.MAX_VALUE && next <= end && all.turnTo(next, Need.NOBODY)) {
      next = all.addAll(readers);
    }
    return all.toMessage();
  }

  /** Adds what the readers have of the proof, and returns the least of their next handles. */
  private long addAll(Reader[] readers) {
    long least = Long.MAX_VALUE;
    for (Reader reader : readers) {
      if (reader.handle == handle) {
        var _ = turnTo(handle, reader.need);
        while (reader.nextEntry()) {
          if (reader.count == 0) {
            addRadius(reader.square);
          } else {
            add(reader.square, reader.count);
          }
        }
        reader.next();
      }
      least = Math.min(least, reader.handle);
    }
    return least;
  }

  /** The handle of a page's last proof. */
  public static long last(Vouchers page) {
    long last = 0;
    for (Reader reader = new Reader(page); !reader.isDone(); reader.next()) {
      last = reader.handle;
    }
    return last;
  }
}
