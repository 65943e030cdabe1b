package aloof.solve.protocol;

import aloof.index.search.Covers;
import aloof.index.search.Search;
import aloof.model.Squares;
import aloof.proto.Adoption;
import aloof.proto.BankRequestOrBuilder;
import aloof.proto.Distances;
import aloof.proto.Invariant;
import aloof.proto.Points;
import aloof.proto.SearchKind;
import aloof.proto.ShardReply;
import aloof.proto.ShardSearch;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Turns points and neighbor lists into messages and back. */
public final class Codec {

  /** A batch's points and answers stay under this many bytes, well within one message. */
  private static final int BATCH_BYTES = 16 << 20;

  private static final int MAX_BATCH = 32_768;

  /**
   * An upper bound travels without so many bits of its float32 distance. That adds under 0.025%,
   * and the rise from one of a list to the next mostly fits a byte.
   */
  private static final int DROPPED_BITS = 11;

  private Codec() {}

  /** Whether a bank can answer only with the run's key. */
  public static boolean needsKey(BankRequestOrBuilder request) {
    return request.hasAdvance() || request.hasInquire() || request.getBegin().hasTrail();
  }

  /** The most records that one message may be about. */
  public static int batchLimit(int features, int neighbors) {
    return Math.min(MAX_BATCH, BATCH_BYTES / (8 * Math.max(features, neighbors + 1) + 128));
  }

  public static Points points(List<double[]> points) {
    boolean narrow = points.stream().allMatch(Codec::narrow);
    var message = Points.newBuilder();
    for (double[] point : points) {
      for (double value : point) {
        if (narrow) {
          message.addNarrow((float) value);
        } else {
          message.addWide(value);
        }
      }
    }
    return message.build();
  }

  private static boolean narrow(double[] point) {
    for (double value : point) {
      if (value != (float) value) {
        return false;
      }
    }
    return true;
  }

  public static List<double[]> points(Points message, int count) {
    boolean narrow = message.getNarrowCount() > 0;
    int features = (message.getNarrowCount() + message.getWideCount()) / Math.max(1, count);
    List<double[]> points = new ArrayList<>(count);
    for (int at = 0; points.size() < count; ) {
      double[] point = new double[features];
      for (int f = 0; f < features; f++, at++) {
        point[f] = narrow ? message.getNarrow(at) : message.getWide(at);
      }
      points.add(point);
    }
    return points;
  }

  /** Upper bounds are rounded up. One that has travelled before stays as it is. */
  public static Distances distances(List<double[]> lists, boolean exhaustive) {
    var message = Distances.newBuilder();
    for (double[] list : lists) {
      message.addCounts(list.length);
      int last = 0;
      for (double square : list) {
        if (exhaustive) {
          message.addSquares(square);
        } else {
          // Floats from 0 to infinity have the order of their bits.
          int code =
              Math.ceilDiv(Float.floatToRawIntBits(Math.abs(upper(square))), 1 << DROPPED_BITS);
          message.addUppers(code - last);
          last = code;
        }
      }
    }
    return message.build();
  }

  /** A float32 distance whose square is no smaller. */
  public static float upper(double square) {
    float distance = (float) Math.sqrt(square);
    return (double) distance * distance < square ? Math.nextUp(distance) : distance;
  }

  /** Reads an answer, and refuses one that isn't of the kind and size that was asked for. */
  public static List<double[]> lists(Distances message, int queries, boolean exhaustive) {
    if (message.getCountsCount() != queries
        || (exhaustive ? message.getUppersCount() : message.getSquaresCount()) > 0) {
      throw new BrokenInvariant(Invariant.ANSWER_MISMATCHED);
    }
    List<double[]> lists = new ArrayList<>(queries);
    for (int q = 0, at = 0; q < queries; q++) {
      double[] list = message.getCounts(q) == 0 ? Squares.NONE : new double[message.getCounts(q)];
      for (int i = 0, code = 0; i < list.length; i++, at++) {
        if (exhaustive) {
          list[i] = message.getSquares(at);
        } else {
          code += message.getUppers(at);
          double distance = Float.intBitsToFloat(code << DROPPED_BITS);
          list[i] = distance * distance;
        }
      }
      lists.add(list);
    }
    return lists;
  }

  public static ShardSearch.Builder search(List<Search.Query> queries, SearchKind kind) {
    var search =
        ShardSearch.newBuilder()
            .setKind(kind)
            .setPoints(points(Lists.transform(queries, Search.Query::point)));
    queries.forEach(query -> search.addSquares(query.square()));

    return search;
  }

  public static List<Search.Query> queries(ShardSearch search) {
    List<double[]> points = points(search.getPoints(), search.getSquaresCount());
    return IntStream.range(0, points.size())
        .mapToObj(q -> new Search.Query(points.get(q), search.getSquares(q)))
        .toList();
  }

  public static Adoption adoption(int query, Covers.Seat seat) {
    return Adoption.newBuilder()
        .setQuery(query)
        .setHandle(seat.handle())
        .setBound(seat.centerBound())
        .setReach(seat.centerReach())
        .setRadius(seat.radius())
        .build();
  }

  public static Covers.Seat seat(Adoption adoption) {
    return new Covers.Seat(
        adoption.getHandle(), adoption.getBound(), adoption.getReach(), adoption.getRadius());
  }

  /** Merges answers about different records into each query's nearest squares. */
  public static List<double[]> merge(List<ShardReply> replies, int queries, SearchKind kind) {
    double[][] lists = new double[queries][];
    Arrays.fill(lists, Squares.NONE);
    mergeInto(
        lists,
        Lists.transform(replies, ShardReply::getDistances),
        kind.getNeighbors(),
        kind.getCells() == 0);
    return Arrays.asList(lists);
  }

  /** The same, onto lists that are about yet other records. */
  public static void mergeInto(
      double[][] lists, List<Distances> answers, int k, boolean exhaustive) {
    for (Distances answer : answers) {
      List<double[]> found = lists(answer, lists.length, exhaustive);
      Arrays.setAll(lists, q -> Squares.merge(lists[q], found.get(q), k));
    }
  }

  /** Rising numbers that lie close together take a byte each. */
  public static List<Integer> differences(int[] places) {
    return IntStream.range(0, places.length)
        .mapToObj(i -> places[i] - (i == 0 ? 0 : places[i - 1]))
        .toList();
  }

  public static int[] places(List<Integer> differences) {
    int[] places = new int[differences.size()];
    Arrays.setAll(places, i -> differences.get(i) + (i == 0 ? 0 : places[i - 1]));
    return places;
  }
}
