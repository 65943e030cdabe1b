package aloof.solve.region;

import aloof.kernel.FilteredPoints;
import aloof.model.Neighborhood;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Citation;
import aloof.solve.proof.Rings;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Judged;
import aloof.solve.protocol.NearPoints;
import aloof.task.Scheduler;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts of a candidates' log, in a form that open records can meet. A candidate tightens a
 * record's bound in two ways: as a further neighbor if it is another bank's, and by the {@link
 * Triangle} bound. Like the log, it keeps only a window of the newest. For one thread at a time.
 */
public final class JudgedCandidates implements Judged {
  /** Verdicts that a record meets before it is asked whether it still needs more. */
  private static final int PORTION = 8192;

  /** Records that pass over the candidates together. */
  private static final int BATCH = 256;

  /** Candidates are cited up to this many times the k-th square. */
  private static final double SPARE = 1.2;

  /** None is cited as nearer than this share of that square, which would give it away. */
  private static final double LEAST_CITED = 1 / 64.0;

  /** A group's share of the tree and the queue. */
  private static final int GROUP_BYTES = 72;

  private record Group(double[] point, int place) {}

  private final CandidateLog log;
  private final int k;
  private final Neighborhood neighborhood;
  private final Scheduler scheduler;

  // By number: each candidate's values, and its place in the log.
  private final FilteredPoints points = new FilteredPoints();
  private final IntArrayList places = new IntArrayList();

  /** Each foreign candidate's first verdict. Only that one brings a neighbor. */
  private final BitSet neighbors = new BitSet();

  private final BitSet judged = new BitSet();
  private final boolean apart;
  private final NearPoints groupPoints = new NearPoints();
  private final Queue<Group> groups = new ArrayDeque<>();
  private int first;
  private int own;
  private int read;

  /**
   * @param apart as for a region: tight groups' verdicts are kept apart and aren't numbered, since
   *     they may be a million and each helps only the records beside it. Otherwise every candidate
   *     has one number, as the forecast needs
   */
  public JudgedCandidates(
      CandidateLog log, int k, Neighborhood neighborhood, boolean apart, Scheduler scheduler) {
    this.apart = apart;
    this.log = log;
    this.k = k;
    this.neighborhood = neighborhood;
    this.scheduler = scheduler;
  }

  /** Takes in what the log has gained. */
  public void catchUp() {
    for (int end = log.end().verdicts(); read < end; read++) {
      CandidateLog.Verdict verdict = log.verdict(read);
      CandidateLog.Candidate candidate = log.get(verdict.place());
      boolean neighbor = isForeignNeighbor(candidate) && !judged.get(verdict.place());
      boolean again = judged.get(verdict.place());
      judged.set(verdict.place());
      own += candidate.own() && !again ? 1 : 0;
      // The forecast also counts verdicts that help no other record.
      if ((apart && !neighborhood.passesVerdictsOn())
          || candidate.isDropped()
          || (again && (candidate.group() || !apart))) {
        continue;
      }
      if (apart && candidate.group()) {
        addGroup(new Group(candidate.point(), verdict.place()));
      } else {
        neighbors.set(size(), neighbor);
        points.add(candidate.point());
        places.add(verdict.place());
        first = Math.max(0, size() - log.window());
        points.dropBefore(first);
      }
    }
  }

  private boolean isForeignNeighbor(CandidateLog.Candidate candidate) {
    return !candidate.own() && neighborhood.holdsAll();
  }

  private void addGroup(Group group) {
    groups.add(group);
    groupPoints.add(group.point, group.place);
    if (groups.size() > log.window()) {
      Group oldest = groups.remove();
      groupPoints.remove(oldest.point, oldest.place);
    }
  }

  @Override
  public int size() {
    return places.size();
  }

  @Override
  public int first() {
    return first;
  }

  @Override
  public int judged() {
    return judged.cardinality();
  }

  @Override
  public int own() {
    return own;
  }

  @Override
  public DoubleStream bounds() {
    return judged.stream().mapToDouble(log::bound);
  }

  /** The ids of the bank's own. */
  public Stream<RecordId> ids() {
    return judged.stream()
        .mapToObj(log::get)
        .filter(CandidateLog.Candidate::own)
        .map(candidate -> new RecordId(candidate.name()));
  }

  /** The lowest verdict on one of the bank's records. */
  public OptionalDouble on(RecordId id) {
    int place = log.place(id);
    return place >= 0 && judged.get(place)
        ? OptionalDouble.of(log.bound(place))
        : OptionalDouble.empty();
  }

  /** About the heap that it takes besides the log's. */
  long bytes() {
    return (long) Integer.BYTES * size()
        + (long) Float.BYTES * log.features() * (size() - first)
        + (long) GROUP_BYTES * groups.size();
  }

  @Override
  public FilteredPoints points() {
    return points;
  }

  @Override
  public double bound(int verdict) {
    return log.bound(places.get(verdict));
  }

  @Override
  public boolean isOwn(int verdict) {
    return log.get(places.get(verdict)).own();
  }

  @Override
  public boolean isNeighbor(int verdict) {
    return neighbors.get(verdict);
  }

  @Override
  public double triangle(int verdict, double[] point, double square) {
    return neighborhood.passesVerdictsOn()
        ? Triangle.bound(point, points.point(verdict), square, bound(verdict), k)
        : Double.POSITIVE_INFINITY;
  }

  /**
   * Has each record meet the verdicts that it hasn't yet, unless it falls under the floor first.
   */
  public void meet(List<OpenRecord> records, double floor) {
    List<OpenRecord> behind =
        records.stream()
            .filter(record -> neighborhood.passesVerdictsOn() && record.seen < size())
            .sorted(Comparator.comparingInt(record -> record.seen))
            .toList();
    List<List<OpenRecord>> parts = Lists.partition(behind, BATCH);
    scheduler.parallel(parts.size(), part -> meetTogether(parts.get(part), floor));
  }

  /**
   * Bounds a record by every candidate that isn't dropped. Ordinary meetings skip far neighbors and
   * tight groups' nominees, and which those are differs from run to run. The neighbors aren't kept,
   * or a later meeting would count some twice.
   */
  void meetAll(OpenRecord record) {
    var foreign = new Squares.Smallest(k, Squares.NONE);
    for (int place = 0, end = log.end().candidates(); place < end; place++) {
      CandidateLog.Candidate candidate = log.get(place);
      if (!candidate.isDropped() && neighborhood.passesVerdictsOn()) {
        double square = Score.squaredDistance(record.point, candidate.point());
        if (isForeignNeighbor(candidate)) {
          foreign.add(square);
        }
        record.lower(
            Triangle.bound(record.point, candidate.point(), square, log.bound(place), k),
            Rung.TRIANGLE);
      }
    }
    record.lower(
        Score.of(Squares.merge(Squares.withoutSelf(record.home), foreign.list(), k), k),
        Rung.FOREIGN);
  }

  /** For each record, the other banks' candidates nearest to it, with some to spare. */
  List<Citation> cite(List<OpenRecord> records, double floor) {
    List<Citing> all = records.stream().map(record -> new Citing(record, floor)).toList();
    List<List<Citing>> parts = Lists.partition(all, BATCH);
    scheduler.parallel(
        parts.size(), part -> points.within(parts.get(part), points.firstKept(), size()));
    return all.stream().map(Citing::toMessage).toList();
  }

  private final class Citing implements FilteredPoints.Query {
    private record Near(long handle, double square) {}

    private final OpenRecord record;
    private final double limit;
    private final List<Near> found = new ArrayList<>();

    Citing(OpenRecord record, double floor) {
      this.record = record;
      limit =
          SPARE * Math.min(Squares.radius(record.neighbors(k), k), 2 * (floor / k) * (floor / k));
    }

    @Override
    public double[] point() {
      return record.point;
    }

    @Override
    public double limit() {
      return limit;
    }

    @Override
    public void visit(int verdict, double square) {
      long handle = log.get(places.get(verdict)).handle();
      if (isNeighbor(verdict) && handle != 0) {
        found.add(new Near(handle, Math.max(square, limit * LEAST_CITED)));
      }
    }

    Citation toMessage() {
      List<Near> nearest =
          found.stream()
              .collect(Comparators.least(k + k / 2, Comparator.comparingDouble(Near::square)));
      return Citation.newBuilder()
          .setId(record.id.bytes())
          .addAllHandles(Lists.transform(nearest, Near::handle))
          .addAllSquares(
              Doubles.asList(Rings.coarse(nearest.stream().mapToDouble(Near::square).toArray())))
          .build();
    }
  }

  /** Whether groups that a record hasn't met may soon leave the window. */
  boolean isFallingBehind(OpenRecord record) {
    return Math.min(groups.size(), read - record.seenGroups) > log.window() / 2;
  }

  /** Has each record meet the nearest judged group, if one has come since it last looked. */
  void meetGroups(List<OpenRecord> records) {
    List<List<OpenRecord>> parts =
        Lists.partition(
            records.stream().filter(record -> record.seenGroups < read).toList(), BATCH);
    if (groupPoints.size() > 0) {
      scheduler.parallel(parts.size(), part -> parts.get(part).forEach(this::meetGroup));
    }
  }

  private void meetGroup(OpenRecord record) {
    record.seenGroups = read;
    // A proof bounds a tie with a margin, and then only its center can settle it.
    double reach = record.first / (2 * k);
    NearPoints.Found found =
        groupPoints.nearest(record.point, reach, NearPoints.spread(record.near, reach));
    if (found != null) {
      lower(record, found.point(), found.square(), log.bound(found.number()));
    }
  }

  /** By the triangle bound from a candidate at this squared distance. */
  private void lower(OpenRecord record, double[] candidate, double square, double verdict) {
    record.patience = Math.min(record.patience, Math.sqrt(square) / 2);
    double bound = Triangle.bound(record.point, candidate, square, verdict, k);
    if (bound < record.bound) {
      record.lower(bound, Rung.TRIANGLE);
      // What helps a nominee is likely to help its group, which so needs no pass of its own.
      for (OpenRecord member : record.members) {
        member.lower(
            Triangle.bound(
                member.point,
                candidate,
                Score.squaredDistance(member.point, candidate),
                verdict,
                k),
            Rung.TRIANGLE);
      }
    }
  }

  /** The one that has seen least comes first. */
  private void meetTogether(List<OpenRecord> part, double floor) {
    List<OpenRecord> left = new ArrayList<>(part);
    while (!left.isEmpty()) {
      int from = Math.max(first, left.getFirst().seen);
      int to = Math.min(size(), from + PORTION);
      List<Meeting> meetings =
          left.stream().takeWhile(record -> record.seen < to).map(Meeting::new).toList();
      points.within(meetings, from, to);
      meetings.forEach(meeting -> meeting.end(to));
      left.removeIf(record -> record.seen == size() || record.bound < floor);
    }
  }

  private final class Meeting implements FilteredPoints.Query {
    private final OpenRecord record;
    private final double radius;
    private Squares.@Nullable Smallest nearest;

    Meeting(OpenRecord record) {
      this.record = record;
      radius = Squares.radius(record.neighbors(k), k);
    }

    @Override
    public double[] point() {
      return record.point;
    }

    /** Past its mean distance no triangle helps, and past twice that hardly a neighbor. */
    @Override
    public double limit() {
      double mean = record.bound / k * (record.bound / k);
      return Math.clamp(
          nearest == null ? radius : Math.min(radius, nearest.radius()), mean, 4 * mean);
    }

    @Override
    public void visit(int verdict, double square) {
      if (verdict < record.seen) {
        return;
      }
      if (isNeighbor(verdict)) {
        if (nearest == null) {
          nearest = new Squares.Smallest(k, record.foreign);
        }
        nearest.add(square);
      }
      lower(record, points.point(verdict), square, bound(verdict));
    }

    void end(int seen) {
      record.seen = seen;
      if (nearest != null) {
        record.foreign = nearest.list();
        record.lower(Score.of(record.neighbors(k), k), Rung.FOREIGN);
      }
    }
  }
}
