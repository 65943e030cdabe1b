package aloof.solve.region;

import aloof.kernel.FilteredPoints;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.solve.protocol.CandidateLog;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts of a candidates' log, in a form that open records can meet. A candidate tightens a
 * record's bound in two ways: as a further neighbor if it is another bank's, and by the {@link
 * Triangle} bound. For one thread at a time.
 */
public final class JudgedCandidates {
  /** Verdicts that a record meets before it is asked whether it still needs more. */
  private static final int PORTION = 8192;

  /** Records that pass over the candidates together. */
  private static final int BATCH = 256;

  private final CandidateLog log;
  private final int k;
  private final Scheduler scheduler;
  private final FilteredPoints points = new FilteredPoints();
  private final List<CandidateLog.Verdict> verdicts = new ArrayList<>();

  /** Each foreign candidate's first verdict. Only that one brings a neighbor. */
  private final BitSet neighbors = new BitSet();

  private final BitSet judged = new BitSet();
  private final Map<RecordId, Double> own = new HashMap<>();

  public JudgedCandidates(CandidateLog log, int k, Scheduler scheduler) {
    this.log = log;
    this.k = k;
    this.scheduler = scheduler;
  }

  /** Takes in what the log has gained. */
  public void catchUp() {
    for (int end = log.end().verdicts(); size() < end; ) {
      CandidateLog.Verdict verdict = log.verdict(size());
      CandidateLog.Candidate candidate = log.get(verdict.place());
      if (candidate.own()) {
        own.merge(new RecordId(candidate.name()), verdict.bound(), Math::min);
      }
      neighbors.set(size(), !candidate.own() && !judged.get(verdict.place()));
      judged.set(verdict.place());
      points.add(candidate.point());
      verdicts.add(verdict);
    }
  }

  public int size() {
    return verdicts.size();
  }

  /** How many candidates have a verdict. */
  public int candidates() {
    return judged.cardinality();
  }

  /** The lowest verdict on each of the bank's own candidates. */
  public Map<RecordId, Double> own() {
    return Collections.unmodifiableMap(own);
  }

  /** Each verdict's candidate. */
  public FilteredPoints points() {
    return points;
  }

  public double bound(int verdict) {
    return verdicts.get(verdict).bound();
  }

  public boolean isNeighbor(int verdict) {
    return neighbors.get(verdict);
  }

  /**
   * The triangle bound that a verdict gives a point at this squared distance from its candidate.
   */
  public double triangle(int verdict, double[] point, double square) {
    return Triangle.bound(
        point, log.get(verdicts.get(verdict).place()).point(), square, bound(verdict), k);
  }

  /**
   * Has each record meet the verdicts that it hasn't yet, unless it falls under the floor first.
   */
  public void meet(List<OpenRecord> records, double floor) {
    List<OpenRecord> behind =
        records.stream()
            .filter(record -> record.seen < size())
            .sorted(Comparator.comparingInt(record -> record.seen))
            .toList();
    List<List<OpenRecord>> parts = Lists.partition(behind, BATCH);
    scheduler.parallel(parts.size(), part -> meetTogether(parts.get(part), floor));
  }

  /** The one that has seen least comes first. */
  private void meetTogether(List<OpenRecord> part, double floor) {
    List<OpenRecord> left = new ArrayList<>(part);
    while (!left.isEmpty()) {
      int from = left.getFirst().seen;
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
      record.patience = Math.min(record.patience, Math.sqrt(square) / 2);
      double bound = triangle(verdict, record.point, square);
      if (bound < record.bound) {
        record.lower(bound, Rung.TRIANGLE);
        // What helps a nominee is likely to help its group, which so needs no pass of its own.
        for (OpenRecord member : record.members) {
          double[] candidate = log.get(verdicts.get(verdict).place()).point();
          member.lower(
              triangle(verdict, member.point, Score.squaredDistance(member.point, candidate)),
              Rung.TRIANGLE);
        }
      }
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
