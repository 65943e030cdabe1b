package aloof.solve.gateway;

import aloof.index.search.Search;
import aloof.kernel.FilteredPoints;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.solve.protocol.Bounded;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A record that its node couldn't settle, and all that the gateway has learned about it since. */
public final class Suspect {
  static final Comparator<Suspect> BEST_FIRST =
      (a, b) -> a.bound != b.bound ? Double.compare(b.bound, a.bound) : a.id.compareTo(b.id);

  /** The rung that gave the bound. */
  public enum Rung {
    NODE("own node"),
    PEERS("other suspects"),
    BANK("own bank"),
    EXACT("own bank, exact"),
    FOREIGN("foreign candidates"),
    TRIANGLE("triangle");

    public final String label;

    Rung(String label) {
      this.label = label;
    }
  }

  /** Candidates taken in before a record is asked whether it still needs more. */
  private static final int LESSON = 8192;

  final RecordId id;
  final double[] point;

  /** The search of its own bank, for k + 1 neighbors since it finds the record itself. */
  final BankSearch.Hunt home;

  /** How many deep probes it has had. */
  int depth;

  boolean exact;
  double bound;
  Rung rung = Rung.NODE;

  private double[] foreign = Squares.NONE;
  private int seen;

  Suspect(Bounded record, int group) {
    id = record.id();
    point = record.point();
    bound = record.bound();
    home = new BankSearch.Hunt(point, Double.POSITIVE_INFINITY, group);
  }

  /** Finds their nearest neighbors in their own bank, exactly. */
  static void searchExactly(List<Suspect> suspects, BankView view) {
    List<double[]> lists =
        view.search()
            .exactOwn(
                Lists.transform(
                    suspects, suspect -> new Search.Query(suspect.point, suspect.home.square)),
                view.k() + 1);
    for (int s = 0; s < suspects.size(); s++) {
      Suspect suspect = suspects.get(s);
      suspect.home.list = lists.get(s);
      suspect.exact = true;
      suspect.rescore(view.k());
    }
  }

  /** Takes in all the candidates that each has not seen, unless it is settled on the way. */
  static void learn(List<Suspect> suspects, BankView view) {
    List<Suspect> behind =
        suspects.stream()
            .filter(suspect -> suspect.behind(view))
            .sorted(Comparator.comparingInt(suspect -> suspect.seen))
            .toList();
    List<List<Suspect>> parts = Lists.partition(behind, 256);
    view.scheduler().parallel(parts.size(), part -> learnTogether(parts.get(part), view));
  }

  /** The one that has seen least comes first. */
  private static void learnTogether(List<Suspect> part, BankView view) {
    FilteredPoints points = view.judged().points;
    List<Suspect> left = new ArrayList<>(part);
    while (!left.isEmpty()) {
      int from = left.getFirst().seen;
      int to = Math.min(points.size(), from + LESSON);
      List<Lesson> lessons =
          left.stream()
              .takeWhile(suspect -> suspect.seen < to)
              .map(suspect -> suspect.new Lesson(view.judged(), view.k()))
              .toList();
      points.within(lessons, from, to);
      lessons.forEach(lesson -> lesson.end(to));
      left.removeIf(suspect -> !suspect.behind(view) || view.settled(suspect.id, suspect.bound));
    }
  }

  private boolean behind(BankView view) {
    return seen < view.judged().points.size();
  }

  /** Whether its bound from home is final, or all but. */
  boolean ripe() {
    return exact || depth == Depths.DEEPEST;
  }

  private void lower(double value, Rung source) {
    if (value < bound) {
      bound = value;
      rung = source;
    }
  }

  /**
   * Its nearest known neighbors. Foreign candidates are never in its own bank, so none counts
   * twice.
   */
  double[] neighbors(int k) {
    return Squares.merge(Squares.withoutSelf(home.list), foreign, k);
  }

  /**
   * Takes in k + 1 records of its bank. They may be in its home list too, so the two never merge.
   */
  void boundByPeers(double[] list, int k) {
    lower(Score.of(Squares.withoutSelf(list), k), Rung.PEERS);
    home.square = Math.min(home.square, Squares.radius(list, k + 1));
  }

  /** Takes in a change to its home list. */
  void rescore(int k) {
    lower(Score.of(Squares.withoutSelf(home.list), k), exact ? Rung.EXACT : Rung.BANK);
    lower(Score.of(neighbors(k), k), Rung.FOREIGN);
  }

  /**
   * Takes in some candidates: as neighbors, and by the triangle bound. Each of q's k neighbors is
   * within dist(p, q) more of p, and if p is one of them, q takes its place; so score(p) ≤ score(q)
   * + k dist(p, q). Rounding moves each side by under (d + k + 3) 2^-53 of its size, and underflow
   * by under k 2^-530. Equal records have the same score to the bit.
   */
  private final class Lesson implements FilteredPoints.Query {
    private final Judged judged;
    private final int k;
    private final double radius;
    private final Squares.Smallest nearest;
    private boolean met;

    Lesson(Judged judged, int k) {
      this.judged = judged;
      this.k = k;
      radius = Squares.radius(neighbors(k), k);
      nearest = new Squares.Smallest(k, foreign);
    }

    @Override
    public double[] point() {
      return point;
    }

    @Override
    public double limit() {
      return Math.max(Math.min(radius, nearest.radius()), bound / k * (bound / k));
    }

    @Override
    public void visit(int place, double square) {
      if (place < seen) {
        return;
      }
      if (judged.foreign(place)) {
        nearest.add(square);
        met = true;
      }
      boolean equal = square == 0 && Arrays.equals(point, judged.candidates.get(place).point());
      lower(
          equal
              ? judged.verdict(place)
              : (judged.verdict(place) + k * Math.sqrt(square)) * (1 + 1e-12) + 1e-150,
          Rung.TRIANGLE);
    }

    void end(int place) {
      seen = place;
      if (met) {
        foreign = nearest.list();
        rescore(k);
      }
    }
  }
}
