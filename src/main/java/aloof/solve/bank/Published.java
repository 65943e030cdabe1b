package aloof.solve.bank;

import aloof.kernel.FilteredPoints;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Citation;
import aloof.solve.proof.Rings;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.Judged;
import aloof.solve.protocol.Rung;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.internal.hppc.LongHashSet;

/**
 * The candidates that have been shown to all banks with their verdicts. Where open records lie
 * densely, these settle many: as further neighbors if they are another bank's, and by the {@link
 * Triangle} bound. It keeps a window of the newest. Any thread may add, and one at a time does the
 * rest.
 */
final class Published implements Judged {
  /** Records that pass over the candidates together. */
  private static final int BATCH = 256;

  /** Candidates are cited up to this many times the k-th square. */
  private static final double SPARE = 1.2;

  /** None is cited as nearer than this share of that square, which would give it away. */
  private static final double LEAST_CITED = 1 / 64.0;

  /**
   * Within one hub's {@code attempt}, a record has only one handle. It is negated for the bank's
   * own.
   */
  record Shown(long attempt, long handle, double[] point, double bound) {}

  private final BankView view;
  private final int k;
  private final Queue<Shown> coming = new ConcurrentLinkedQueue<>();
  private final FilteredPoints points = new FilteredPoints();
  private final List<Double> bounds = new ArrayList<>();

  /** By place: the handle of one that counts as a neighbor, or 0. */
  private final LongArrayList handles = new LongArrayList();

  /** By place: every one's handle. */
  private final LongArrayList names = new LongArrayList();

  private final LongHashSet counted = new LongHashSet();
  private final BitSet own = new BitSet();
  private long attempt;

  /** The first place of this attempt. Those before it may be the same records. */
  private int since;

  Published(BankView view) {
    this.view = view;
    k = view.k();
  }

  void add(Shown shown) {
    coming.add(shown);
  }

  /** From now on, only this hub's candidates are neighbors. */
  void follow(long hub) {
    if (hub != attempt) {
      attempt = hub;
      since = points.size();
      counted.clear();
    }
  }

  void catchUp() {
    for (Shown shown = coming.poll(); shown != null; shown = coming.poll()) {
      boolean neighbor =
          view.neighborhood().holdsAll()
              && shown.attempt == attempt
              && shown.handle > 0
              && counted.add(shown.handle);
      own.set(points.size(), shown.handle <= 0);
      names.add(Math.abs(shown.handle));
      points.add(shown.point);
      bounds.add(shown.bound);
      handles.add(neighbor ? shown.handle : 0);
    }
    points.dropBefore(points.size() - Candidates.window(view.schema().size()));
  }

  @Override
  public int first() {
    return points.firstKept();
  }

  @Override
  public int size() {
    return points.size();
  }

  @Override
  public int judged() {
    return size();
  }

  @Override
  public int own() {
    return own.cardinality();
  }

  @Override
  public DoubleStream bounds() {
    return bounds.stream().mapToDouble(bound -> bound);
  }

  @Override
  public FilteredPoints points() {
    return points;
  }

  @Override
  public double bound(int verdict) {
    return bounds.get(verdict);
  }

  @Override
  public boolean isOwn(int verdict) {
    return own.get(verdict);
  }

  @Override
  public boolean isNeighbor(int verdict) {
    return verdict >= since && handles.get(verdict) != 0;
  }

  @Override
  public double triangle(int verdict, double[] point, double square) {
    return view.neighborhood().passesVerdictsOn()
        ? Triangle.bound(point, points.point(verdict), square, bound(verdict), k)
        : Double.POSITIVE_INFINITY;
  }

  private void search(List<? extends FilteredPoints.Query> queries, int from) {
    var parts = Lists.partition(queries, BATCH);
    view.scheduler()
        .parallel(
            parts.size(),
            part ->
                points.within(parts.get(part), Math.max(from, points.firstKept()), points.size()));
  }

  /** Has records that are ready to leave meet the candidates that they haven't yet. */
  void meet(List<Contender> records) {
    catchUp();
    records.stream()
        .filter(one -> one.seen < points.size() && view.neighborhood().passesVerdictsOn())
        .collect(Collectors.groupingBy(one -> one.seen, TreeMap::new, Collectors.toList()))
        .forEach(
            (seen, alike) -> {
              List<Meeting> meetings = alike.stream().map(Meeting::new).toList();
              search(meetings, seen);
              meetings.forEach(Meeting::end);
            });
  }

  private final class Meeting implements FilteredPoints.Query {
    private final Contender one;
    private final Squares.Smallest foreign;
    private final double radius;
    private double nearest = Double.POSITIVE_INFINITY;

    Meeting(Contender one) {
      this.one = one;
      foreign = new Squares.Smallest(k, one.seen <= since ? Squares.NONE : one.foreign);
      radius = Squares.radius(one.neighbors(k), k);
    }

    @Override
    public double[] point() {
      return one.point;
    }

    /**
     * Past its mean distance no triangle helps, and past twice that hardly a neighbor. Where only
     * triangles count, a burst has all candidates that near, and the best is among the nearest.
     */
    @Override
    public double limit() {
      double mean = one.bound / k * (one.bound / k);
      return view.neighborhood().holdsAll()
          ? Math.clamp(Math.min(radius, foreign.radius()), mean, 4 * mean)
          : Math.min(mean, 2 * nearest);
    }

    @Override
    public void visit(int place, double square) {
      nearest = Math.min(nearest, square);
      if (isNeighbor(place)) {
        foreign.add(square);
      }
      one.lower(triangle(place, one.point, square), Rung.TRIANGLE);
    }

    void end() {
      one.seen = points.size();
      one.foreign = foreign.list();
      one.lower(Score.of(one.neighbors(k), k), Rung.FOREIGN);
    }
  }

  /** The handles of the candidates near enough to settle any of some records, if they scored 0. */
  List<Long> near(List<Contender> records) {
    double mean = view.cutoff().score() / k;
    List<Within> all =
        records.stream()
            .filter(_ -> view.neighborhood().passesVerdictsOn())
            .map(one -> new Within(one.point, 1.001 * mean * mean, new ArrayList<>()))
            .toList();
    search(all, since);
    return all.stream().flatMap(one -> one.places.stream()).map(names::get).distinct().toList();
  }

  private record Within(double[] point, double limit, List<Integer> places)
      implements FilteredPoints.Query {
    @Override
    public void visit(int place, double square) {
      places.add(place);
    }
  }

  /** For each record, the other banks' candidates nearest to it, with some to spare. */
  List<Citation> cite(List<Contender> records) {
    List<Citing> all = records.stream().map(Citing::new).toList();
    search(all, since);
    return all.stream()
        .map(Citing::toMessage)
        .filter(cited -> cited.getHandlesCount() > 0)
        .toList();
  }

  private final class Citing implements FilteredPoints.Query {
    private record Near(long handle, double square) {}

    private final Contender one;
    private final double limit;
    private final List<Near> found = new ArrayList<>();

    Citing(Contender one) {
      this.one = one;
      double mean = view.cutoff().score() / k;
      limit = SPARE * Math.min(Squares.radius(one.neighbors(k), k), 2 * mean * mean);
    }

    @Override
    public double[] point() {
      return one.point;
    }

    @Override
    public double limit() {
      return limit;
    }

    @Override
    public void visit(int place, double square) {
      if (handles.get(place) != 0) {
        found.add(new Near(handles.get(place), Math.max(square, limit * LEAST_CITED)));
      }
    }

    Citation toMessage() {
      List<Near> nearest =
          found.stream()
              .collect(Comparators.least(k + k / 2, Comparator.comparingDouble(Near::square)));
      return Citation.newBuilder()
          .setId(one.id.bytes())
          .addAllHandles(Lists.transform(nearest, Near::handle))
          .addAllSquares(
              Doubles.asList(Rings.coarse(nearest.stream().mapToDouble(Near::square).toArray())))
          .build();
    }
  }
}
