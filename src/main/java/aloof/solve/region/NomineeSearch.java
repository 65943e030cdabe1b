package aloof.solve.region;

import aloof.kernel.FilteredPoints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a nominee within a record's reach. Most members lie in the same small part of the region as
 * their nominee, so all others are searched only for a record that finds none there. Only one
 * thread may add.
 */
final class NomineeSearch {
  private static final int PARTS = 32;

  /** With fewer nominees, choosing a part would cost as much as it saves. */
  private static final int LEAST_PARTED = 2048;

  /** One record's search. */
  static final class Query implements FilteredPoints.Query {
    final OpenRecord record;
    double square;

    /** The nearest nominee so far, by its place in the list that was searched, or -1. */
    int place = -1;

    Query(OpenRecord record, double reach) {
      this.record = record;
      square = reach * reach;
    }

    @Override
    public double[] point() {
      return record.point;
    }

    @Override
    public double limit() {
      return square;
    }

    @Override
    public void visit(int at, double found) {
      if (found < square) {
        square = found;
        place = at;
      }
    }
  }

  private record Part(FilteredPoints points, List<Integer> places) {}

  private final List<double[]> points = new ArrayList<>();
  private final FilteredPoints all = new FilteredPoints();
  private final List<Part> parts =
      Stream.generate(() -> new Part(new FilteredPoints(), new ArrayList<>()))
          .limit(PARTS)
          .toList();
  private @Nullable RegionMap map;

  void add(double[] point) {
    points.add(point);
    all.add(point);
    if (points.size() == LEAST_PARTED) {
      map = new RegionMap(RegionMap.train(points, PARTS));
    }
    if (map != null) {
      for (int at = points.size() == LEAST_PARTED ? 0 : points.size() - 1;
          at < points.size();
          at++) {
        Part part = parts.get(map.regionOf(points.get(at)));
        part.points.add(points.get(at));
        part.places.add(at);
      }
    }
  }

  /** Searches all nominees so far. */
  void search(List<Query> queries) {
    RegionMap parted = map;
    if (parted != null) {
      Map<Integer, List<Query>> byPart =
          queries.stream()
              .collect(
                  Collectors.groupingBy(
                      query -> parted.regionOf(query.point()), TreeMap::new, Collectors.toList()));
      byPart.forEach((number, inside) -> search(parts.get(number), inside));
    }
    searchFrom(0, queries);
  }

  private static void search(Part part, List<Query> queries) {
    part.points.within(queries, 0, part.points.size());
    queries.forEach(query -> query.place = query.place < 0 ? -1 : part.places.get(query.place));
  }

  /** Searches the nominees from this place on, for the queries that have found none. */
  void searchFrom(int first, List<Query> queries) {
    all.within(queries.stream().filter(query -> query.place < 0).toList(), first, all.size());
  }
}
