package aloof.index.search;

import aloof.model.RecordId;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One run's bounds on the records of a shard that lie near a center whose score is bounded: a
 * nominee with a verdict, or the center of a {@link Lease} that enough witnesses still vouch for.
 * Such a record needs no climb. Safe for many threads.
 *
 * <p>All rests on the triangle inequality. If a record at the center c would score at most b, and p
 * is within r of c, then each of c's neighbors is within r more of p, and p scores at most b + k r.
 * Every sum here is {@linkplain #up rounded up} by at least 2^-25 of its size and by 2^-150, which
 * is far more than the float64 roundings and underflows of the distances and scores that it spans.
 */
public final class Covers {
  /** Takes each lease's live witnesses in this shard: their number, and the sum of their radii. */
  public interface Counter {
    void accept(long handle, int witnesses, double radii);
  }

  /**
   * A place in a lease.
   *
   * @param centerBound bounds the score of a record at the lease's center
   * @param radius bounds the distance from there
   */
  public record Seat(long lease, float centerBound, float radius) {
    public float bound(int k) {
      return up(centerBound + (double) k * radius);
    }
  }

  /** The covered neighbors that a record is measured against, for a seat beside one. */
  private static final int HOSTS = 4;

  /** Besides the first. Each rounding costs up to 3%. */
  private static final int COARSE_BITS = 5;

  /** A group's later member is within three of its radii. One more allows for its host's. */
  private static final int MOST_RADII = 4;

  private final Index index;
  private final Leases leases;
  private final long position;
  private final int k;
  private final Scheduler scheduler;
  private final Leases.Held held;

  /** For each of those, its center's bound if it has been confirmed. */
  private final float[] confirmed;

  /** The rising handles of all the bank's confirmed leases, which earlier runs have founded. */
  private long[] inherited = {};

  /** What each search for members has found, until it is granted. */
  private final Map<Long, Witnesses> found = new HashMap<>();

  /** Each covered reference's place in the two lists that follow. Most records have none. */
  private final IntIntHashMap places = new IntIntHashMap();

  private float[] bounds = {};
  private final List<@Nullable Seat> seats = new ArrayList<>();
  private long changes;

  /** The witnesses that this run has added to a lease, which is new if it has founded it. */
  private record Added(Seat seat, int[] refs, boolean founded) {}

  private final List<Added> added = new ArrayList<>();

  public Covers(Index index, long position, int k, Scheduler scheduler) {
    this.index = index;
    this.position = position;
    this.k = k;
    this.scheduler = scheduler;
    leases = index.base().findings().leases();
    held = leases.among(index.live);
    confirmed = new float[leases()];
    Arrays.fill(confirmed, Float.POSITIVE_INFINITY);
  }

  /** The next float32 after the nearest one. */
  public static float up(double value) {
    return Math.nextUp((float) value);
  }

  /** Rounds up to a few bits, which tell little of a distance or a count. */
  public static float coarse(double value) {
    float near = (float) value < value ? up(value) : (float) value;
    int step = 1 << (Float.PRECISION - 1 - COARSE_BITS);
    return Float.intBitsToFloat((Float.floatToIntBits(near) + step - 1) & -step);
  }

  /** How many leases have live witnesses here. */
  public int leases() {
    return held.handles().length;
  }

  /** By rising handle. */
  public void count(Counter counter) {
    for (int i = 0; i < leases(); i++) {
      double radii = 0;
      for (long witness : held.leases()[i].witnesses) {
        radii += Ranked.bound(witness);
      }
      counter.accept(held.handles()[i], held.leases()[i].size(), radii);
    }
  }

  /** Up to this many witnesses' points, each of another lease. */
  public List<double[]> sample(int count) {
    int size = Math.min(count, leases());
    return IntStream.range(0, size)
        .mapToObj(i -> held.leases()[(int) ((long) i * leases() / size)])
        .map(lease -> index.point(Ranked.number(lease.witnesses[0])))
        .toList();
  }

  /** Takes the leases that hold at this snapshot, by rising handle, with their centers' bounds. */
  public synchronized void confirm(long[] handles, float[] centerBounds) {
    inherited = handles;
    for (int i = 0, at = 0; i < leases(); i++) {
      long handle = held.handles()[i];
      while (at < handles.length && handles[at] < handle) {
        at++;
      }
      if (at < handles.length && handles[at] == handle) {
        confirmed[i] = centerBounds[at];
        for (long witness : held.leases()[i].witnesses) {
          seat(Ranked.number(witness), new Seat(handle, confirmed[i], up(Ranked.bound(witness))));
        }
      }
    }
  }

  /**
   * For each query, the squares of up to {@code most} records within its radius. Those records are
   * remembered under the query's salt, which serves as its handle.
   */
  public List<double[]> findMembers(List<Search.Query> queries, int most, int cells) {
    Search search = new Search(index, scheduler);
    Witnesses[] near = search.witnesses(queries, most, cells, true);
    double[][] squares = new double[near.length][];
    search.inBatches(
        near.length,
        (from, to) -> {
          for (int q = from; q < to; q++) {
            Search.Query query = queries.get(q);
            near[q] = near[q].size() == 0 ? near[q] : near[q].measured(index, query.point());
            squares[q] = near[q].squares(most, query.square());
          }
        });
    synchronized (this) {
      for (int q = 0; q < near.length; q++) {
        if (near[q].size() > 0) {
          found.put(queries.get(q).salt(), near[q]);
        }
      }
    }
    return Arrays.asList(squares);
  }

  /**
   * Takes the points of the records that a search for members found. It can't be granted
   * afterwards.
   */
  public synchronized List<double[]> takeMembers(long handle) {
    Witnesses members = found.remove(handle);
    return members == null
        ? List.of()
        : Arrays.stream(members.refs()).mapToObj(index::point).toList();
  }

  /** The best seat for the point of a search for members, by the seats of those that it found. */
  public synchronized @Nullable Seat seatFor(long handle) {
    return seatBeside(found.getOrDefault(handle, Witnesses.NONE));
  }

  private @Nullable Seat seatBeside(Witnesses near) {
    Seat best = null;
    for (long item : near.items) {
      int place = place(Ranked.number(item));
      Seat other = place < 0 ? null : seats.get(place);
      if (other != null) {
        Seat own = new Seat(other.lease, other.centerBound, up(other.radius + Ranked.bound(item)));
        best = best == null || own.bound(k) < best.bound(k) ? own : best;
      }
    }
    return best;
  }

  /**
   * Bounds all that a search for members found, given a bound for its point. Unless the radius is
   * 0, those within it become the witnesses of a lease with the search's handle. They all get that
   * one radius, since their own distances would locate the center.
   */
  public synchronized void grant(long handle, float centerBound, float radius) {
    Witnesses members = found.remove(handle);
    if (members == null) {
      return;
    }
    for (long item : members.items) {
      lower(Ranked.number(item), up(centerBound + k * Ranked.bound(item)));
    }
    if (radius > 0) {
      int inside =
          (int) Arrays.stream(members.items).filter(item -> Ranked.bound(item) <= radius).count();
      join(new Seat(handle, centerBound, radius), true, Arrays.copyOf(members.refs(), inside));
    }
  }

  /** Seats a record, if the shard has it. */
  public void adopt(RecordId id, Seat seat) {
    int ref = index.pieces.find(id);
    if (ref >= 0) {
      join(seat, false, ref);
    }
  }

  /** Seats a record beside one of its neighbors, if that gives it a bound under the floor. */
  boolean adopt(int ref, Witnesses near, double floor) {
    Witnesses hosts = hosts(near);
    // The index's margins would stay in the lease for good.
    return hosts.size() > 0 && seatIfUnder(ref, hosts.measured(index, index.point(ref)), floor);
  }

  private synchronized Witnesses hosts(Witnesses near) {
    return seats.isEmpty()
        ? Witnesses.NONE
        : new Witnesses(
            Arrays.stream(near.items)
                .filter(item -> place(Ranked.number(item)) >= 0)
                .limit(HOSTS)
                .toArray());
  }

  private synchronized boolean seatIfUnder(int ref, Witnesses hosts, double floor) {
    Seat seat = seatBeside(hosts);
    if (seat == null || Ranked.rounded(seat.bound(k)) >= floor) {
      return false;
    }
    join(seat, false, ref);
    return true;
  }

  private synchronized void join(Seat seat, boolean founded, int... refs) {
    for (int ref : refs) {
      seat(ref, seat);
    }
    added.add(new Added(seat, refs, founded));
  }

  /**
   * Keeps the run's new witnesses for later runs. A new lease gets no radius under the least, and
   * is not founded with one over the widest. Only a run that {@code tends} the old leases changes
   * them: it adds their new members, and ages those that are too thin, or twice that wide.
   */
  public void keep(float least, float widest, boolean tends) {
    List<Added> all;
    synchronized (this) {
      all = added.stream().flatMap(one -> kept(one, least, widest, tends).stream()).toList();
      added.clear();
      if (tends) {
        BitSet weak = new BitSet();
        IntStream.range(0, leases())
            .filter(i -> confirmed[i] > 2.0 * k * widest)
            .forEach(weak::set);
        leases.revive(held, weak);
        leases.age(position, held, weak);
      }
    }
    index.expectIds(all.size());
    new Search(index, scheduler)
        .inBatches(
            all.size(),
            (from, to) -> {
              for (Added one : all.subList(from, to)) {
                long[] witnesses = new long[one.refs.length];
                Arrays.setAll(witnesses, w -> Ranked.item(coarse(one.seat.radius), one.refs[w]));
                leases.add(one.seat.lease, Lease.of(index, witnesses), tends);
              }
            });
  }

  /**
   * An old lease goes by its own mean radius, since this run's cut-off may be far over that of the
   * question that needs it. Each of its seats includes a kept radius, so none is too narrow.
   */
  private Optional<Added> kept(Added one, float least, float widest, boolean tends) {
    Seat seat = one.seat;
    if (Arrays.binarySearch(inherited, seat.lease) >= 0) {
      boolean member = seat.radius <= MOST_RADII * seat.centerBound / (k + 1.0);
      return tends && member ? Optional.of(one) : Optional.empty();
    }
    Seat hidden = new Seat(seat.lease, seat.centerBound, Math.max(least, seat.radius));
    return one.founded && seat.radius > widest
        ? Optional.empty()
        : Optional.of(new Added(hidden, one.refs, one.founded));
  }

  private void seat(int ref, Seat seat) {
    int place = lower(ref, seat.bound(k));
    Seat old = seats.get(place);
    if (old == null || seat.bound(k) < old.bound(k)) {
      seats.set(place, seat);
    }
  }

  /** Returns the record's place. */
  private int lower(int ref, float bound) {
    if (place(ref) < 0) {
      if (bounds.length == seats.size()) {
        bounds = Arrays.copyOf(bounds, 2 * bounds.length + 16);
      }
      bounds[seats.size()] = bound;
      places.put(ref, seats.size());
      seats.add(null);
    }
    int place = place(ref);
    bounds[place] = Math.min(bounds[place], bound);
    changes++;
    return place;
  }

  private int place(int ref) {
    return places.getOrDefault(ref, -1);
  }

  /** Infinite if nothing covers the record. */
  synchronized double bound(int ref) {
    int place = place(ref);
    return place < 0 ? Double.POSITIVE_INFINITY : bounds[place];
  }

  /** For each covered record, an entry of the map, a bound and mostly a seat. */
  synchronized long bytes() {
    return 40L * seats.size() + (long) Long.BYTES * inherited.length;
  }

  /** 0 while nothing is covered. It rises whenever a bound may have fallen. */
  synchronized long changes() {
    return changes;
  }
}
