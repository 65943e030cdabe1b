package aloof.index.search;

import aloof.model.Score;
import java.util.ArrayList;
import java.util.List;

/**
 * Also remembers each row that might be among the k nearest, and measures from the stored values
 * those that still might at the end.
 */
final class ExactNearest extends Nearest {
  private record Suspect(double lower, int[] refs) {}

  private final Index index;
  private final Search.Query query;
  private final List<Suspect> suspects = new ArrayList<>();
  private final List<Search.Neighbor> found = new ArrayList<>();

  ExactNearest(Index index, Search.Query query, int k) {
    super(k, index.shape.frame().length(query.square()));
    this.index = index;
    this.query = query;
  }

  @Override
  void offer(Block block, int row, float square, float doubt, float error) {
    double lower = lower(square, doubt, error);
    if (lower <= radius) {
      super.offer(block, row, square, doubt, error);
      suspect(new Suspect(lower, block.refs(row, k)));
    }
  }

  @Override
  void offer(int ref, float square, float doubt, float error) {
    double lower = lower(square, doubt, error);
    if (lower <= radius) {
      super.offer(ref, square, doubt, error);
      suspect(new Suspect(lower, new int[] {ref}));
    }
  }

  private static double lower(float square, float doubt, float error) {
    return Math.sqrt(Math.max(0, (double) square - doubt)) - error * (1 + 0x1p-21);
  }

  private void suspect(Suspect next) {
    suspects.add(next);
    // Float32 can't rank the neighbors of a very distant query, so their number must be bounded.
    if (suspects.size() >= 8 * k + 256) {
      suspects.removeIf(suspect -> suspect.lower > radius);
      if (suspects.size() >= 4 * k + 128) {
        expect();
        measure();
      }
    }
  }

  /** Starts to fetch the rows that {@link #measure} will read, and returns their number. */
  int expect() {
    suspects.removeIf(suspect -> suspect.lower > radius);
    suspects.forEach(suspect -> index.expect(suspect.refs[0]));
    return suspects.size();
  }

  /** The k nearest within the query's radius so far, nearest first. */
  List<Search.Neighbor> measure() {
    double limit = found.size() == k ? Math.nextDown(found.getLast().square()) : query.square();
    for (Suspect suspect : suspects) {
      if (suspect.lower <= radius) {
        double square = Score.squaredDistance(index.point(suspect.refs[0]), query.point());
        for (int copy = 0; square <= limit && copy < suspect.refs.length; copy++) {
          found.add(new Search.Neighbor(square, suspect.refs[copy]));
        }
      }
    }
    suspects.clear();
    found.sort(Search.Neighbor.NEAREST_FIRST);
    found.subList(Math.min(k, found.size()), found.size()).clear();
    if (found.size() == k) {
      // Nothing is nearer than 0, however many records underflow to it.
      double last = found.getLast().square();
      radius =
          last == 0 ? Double.NEGATIVE_INFINITY : Math.min(radius, index.shape.frame().length(last));
    }
    return found;
  }
}
