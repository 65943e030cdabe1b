package aloof.solve.proof;

import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Confirm;
import aloof.proto.Vouchers;
import aloof.solve.proof.WitnessCounts.Need;

/**
 * What one page of all banks' {@link WitnessCounts} proves. Every bank waits for it, so it is
 * worked out once.
 *
 * <p>A bank's page is {@link Varints}. Each proof has its handle less the one before, its flags,
 * and if it is bounded, the bound and the reach.
 */
public final class Confirmations {
  /** The bits of a bound that the members of a group learn. They cost it under 1%. */
  private static final int MEMBERS_BITS = 7;

  private static final int PRESENT = 1;
  private static final int BOUNDED = 2;

  // By proof. One that nobody needs has no bound.
  private final long[] handles;
  private final double[] bounds;
  private final double[] reaches;
  private final boolean[] centers;

  private int holding;

  public Confirmations(Vouchers all, int k) {
    int size = 0;
    for (var sums = new WitnessCounts.Reader(all); !sums.isDone(); sums.next()) {
      size++;
    }
    handles = new long[size];
    bounds = new double[size];
    reaches = new double[size];
    centers = new boolean[size];
    var sums = new WitnessCounts.Reader(all);
    for (int at = 0; at < size; at++, sums.next()) {
      set(at, sums, k);
    }
  }

  private void set(int at, WitnessCounts.Reader sums, int k) {
    double[] nearest = sums.need == Need.NOBODY ? Squares.NONE : sums.nearest(k);
    handles[at] = sums.handle;
    bounds[at] = Score.of(nearest, k);
    reaches[at] = Rings.up(Squares.radius(nearest, k), MEMBERS_BITS);
    centers[at] = sums.need == Need.CENTER;
    holding += centers[at] || bounds[at] < Double.POSITIVE_INFINITY ? 1 : 0;
  }

  /** How many proofs hold, or still have their centers. */
  public int holding() {
    return holding;
  }

  /**
   * Those of one bank's proofs that hold, and that any bank needs. The bank learns a bound only as
   * finely as it needs it.
   */
  public Confirm.Builder of(Vouchers ofBank) {
    var page = new Varints.Out();
    long last = 0;
    var own = new WitnessCounts.Reader(ofBank);
    for (int at = 0; at < handles.length && !own.isDone(); at++) {
      if (own.handle == handles[at]) {
        last = write(at, own.need, last, page);
        own.next();
      }
    }
    return Confirm.newBuilder().setProofs(page.toBytes());
  }

  /** Returns the handle of the page's last proof. */
  private long write(int at, Need need, long last, Varints.Out page) {
    // Even a proof that has worn out tells those who cite it that its center lives.
    boolean present = need != Need.NOBODY && centers[at];
    boolean holds = bounds[at] < Double.POSITIVE_INFINITY;
    if (!present && !holds) {
      return last;
    }
    boolean bounded = holds && need != Need.NOBODY;
    page.add(handles[at] - last);
    page.add((present ? PRESENT : 0) | (bounded ? BOUNDED : 0));
    if (bounded) {
      double bound = bounds[at];
      page.add(Varints.pack(need == Need.CENTER ? bound : Rings.up(bound, MEMBERS_BITS)));
      page.add(Varints.pack(reaches[at]));
    }
    return handles[at];
  }

  /** Goes through a bank's page. */
  static final class Reader {
    private final Varints.In in;

    long handle;

    /** Whether the snapshot holds the record at the center. */
    boolean present;

    /** On the score of a record at the center. Infinite if the bank has no need of it. */
    double bound;

    /** A squared distance within which k + 1 witnesses live. */
    double reach;

    Reader(Confirm page) {
      in = new Varints.In(page.getProofs());
    }

    /** False after the last proof. */
    boolean next() {
      if (in.isDone()) {
        return false;
      }
      handle += in.next();
      long flags = in.next();
      present = (flags & PRESENT) != 0;
      bound = (flags & BOUNDED) != 0 ? Varints.unpack(in.next()) : Double.POSITIVE_INFINITY;
      reach = (flags & BOUNDED) != 0 ? Varints.unpack(in.next()) : Double.POSITIVE_INFINITY;
      return true;
    }
  }
}
