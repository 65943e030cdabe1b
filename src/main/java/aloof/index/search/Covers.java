package aloof.index.search;

import aloof.model.Squares;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One run's bounds on the records of a shard that lie at or near the center of a proof that holds.
 * Such a record needs no climb. Safe for many threads.
 *
 * <p>All rests on the triangle inequality. If a record at the center c would score at most b, and p
 * is within r of c, then each of c's neighbors is within r more of p, and p scores at most b + k r.
 * Every sum here is {@linkplain #up rounded up} by at least 2^-25 of its size and by 2^-150, which
 * is far more than the float64 roundings and underflows of the distances and scores that it spans.
 */
public final class Covers {
  /**
   * A place in a group's proof.
   *
   * @param centerBound bounds the score of a record at the proof's center
   * @param centerReach k + 1 records lie within this distance of the center
   * @param radius bounds the seat's distance from the center
   */
  public record Seat(long handle, float centerBound, float centerReach, float radius) {
    public float bound(int k) {
      return up(centerBound + (double) k * radius);
    }

    /**
     * For a record with bounds on its nearest squares. At least k others lie within its radius plus
     * the reach, so each of its k nearest is within that too.
     */
    public float bound(int k, double[] nearest) {
      double far = (double) radius + centerReach;
      double sum = 0;
      for (int i = 0; i < k; i++) {
        sum += i < nearest.length ? Math.min(far, Math.sqrt(nearest[i])) : far;
      }
      return Math.min(bound(k), up(sum));
    }
  }

  /** The covered neighbors that a record is measured against, for a seat beside one. */
  private static final int HOSTS = 8;

  private final Index index;
  private final int k;
  private final ObjIntConsumer<Seat> adopted;

  /** Each seated reference's place in the list. Most records have none. */
  private final IntIntHashMap places = new IntIntHashMap();

  private final List<Seat> seats = new ArrayList<>();
  private final Map<Integer, Double> centers = new HashMap<>();
  private long changes;

  /** {@code adopted} hears of each record that takes a seat beside a neighbor. */
  public Covers(Index index, int k, ObjIntConsumer<Seat> adopted) {
    this.index = index;
    this.k = k;
    this.adopted = adopted;
  }

  /** The next float32 after the nearest one. */
  public static float up(double value) {
    return Math.nextUp((float) value);
  }

  /** A record keeps its best seat. */
  public synchronized void seat(int ref, Seat seat) {
    int place = places.getOrDefault(ref, -1);
    if (place < 0) {
      places.put(ref, seats.size());
      seats.add(seat);
    } else if (seat.bound(k) < seats.get(place).bound(k)) {
      seats.set(place, seat);
    }
    changes++;
  }

  /** Bounds the record at a proof's center. That bound has no margin, so it can settle a tie. */
  public synchronized void center(int ref, double bound) {
    centers.merge(ref, bound, Math::min);
    changes++;
  }

  /** Infinite unless the record is at a center. */
  public synchronized double asCenter(int ref) {
    return centers.getOrDefault(ref, Double.POSITIVE_INFINITY);
  }

  /** The best seat for a point with these neighbors. */
  public synchronized @Nullable Seat beside(List<Search.Neighbor> neighbors) {
    Seat best = null;
    for (Search.Neighbor neighbor : neighbors) {
      Seat host = seatOf(neighbor.ref());
      if (host != null) {
        Seat own =
            new Seat(
                host.handle,
                host.centerBound,
                host.centerReach,
                up(host.radius + Math.sqrt(neighbor.square())));
        best = best == null || own.bound(k) < best.bound(k) ? own : best;
      }
    }
    return best;
  }

  /** The same from a probe's finds. The hosts are measured, or its margins would stay for good. */
  public @Nullable Seat beside(double[] point, List<Search.Neighbor> found) {
    int[] hosts =
        changes() == 0
            ? new int[0]
            : hosts(found.stream().mapToInt(Search.Neighbor::ref).toArray());
    return hosts.length == 0 ? null : beside(index.measure(hosts, point));
  }

  /** Seats a record that came after its group's proof. */
  public void adopt(int ref, Seat seat) {
    Seat old = seatOf(ref);
    if (old == null || seat.bound(k) < old.bound(k)) {
      seat(ref, seat);
      adopted.accept(seat, ref);
    }
  }

  /**
   * Bounds a probed record by its seat, or one beside a neighbor. It takes the latter if that
   * helps.
   */
  double adopt(int ref, Witnesses near, double floor) {
    int[] hosts = hosts(near.refs());
    if (hosts.length == 0) {
      return Double.POSITIVE_INFINITY;
    }
    double[] nearest = Squares.withoutSelf(Search.Neighbor.squares(near.neighbors()));
    Seat own = seatOf(ref);
    if (own != null && own.bound(k, nearest) < floor) {
      return own.bound(k, nearest);
    }
    // Measured, since the index's margins would stay in the proof for good.
    Seat seat = Objects.requireNonNull(beside(index.measure(hosts, index.point(ref))));
    // Only its own bound tells the gateway how far to look for the verdict that may settle a tie.
    if (seat.bound(k, nearest) >= (seat.handle == 0 ? floor : near.score(k))) {
      return Double.POSITIVE_INFINITY;
    }
    adopt(ref, seat);
    return seat.bound(k, nearest);
  }

  private synchronized @Nullable Seat seatOf(int ref) {
    int place = places.getOrDefault(ref, -1);
    return place < 0 ? null : seats.get(place);
  }

  synchronized int[] hosts(int[] near) {
    return seats.isEmpty()
        ? new int[0]
        : Arrays.stream(near).filter(places::containsKey).limit(HOSTS).toArray();
  }

  /** Infinite if nothing covers the record. */
  public double bound(int ref) {
    Seat seat = seatOf(ref);
    return Math.min(asCenter(ref), seat == null ? Double.POSITIVE_INFINITY : seat.bound(k));
  }

  synchronized long bytes() {
    return 40L * seats.size() + 64L * centers.size();
  }

  /** 0 while nothing is covered. It rises whenever a bound may have fallen. */
  synchronized long changes() {
    return changes;
  }
}
