package aloof.solve.protocol;

import aloof.index.search.Search;
import aloof.model.Squares;
import aloof.proto.Distances;
import aloof.proto.Points;
import aloof.proto.ShardLook;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Turns points and neighbor lists into messages and back. */
public final class Codec {
  /** A batch's points and answers stay under this many bytes, well within one message. */
  private static final int BATCH_BYTES = 16 << 20;

  private static final int MAX_BATCH = 8192;

  private Codec() {}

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

  /** Upper bounds travel as float32 distances, rounded up, at half the size. */
  public static Distances distances(List<double[]> lists, boolean exhaustive) {
    var message = Distances.newBuilder();
    for (double[] list : lists) {
      message.addCounts(list.length);
      for (double square : list) {
        if (exhaustive) {
          message.addSquares(square);
        } else {
          message.addUppers(upper(square));
        }
      }
    }
    return message.build();
  }

  private static float upper(double square) {
    float distance = (float) Math.sqrt(square);
    return (double) distance * distance < square ? Math.nextUp(distance) : distance;
  }

  /** Reads an answer, and refuses one that isn't of the kind and size that was asked for. */
  public static List<double[]> lists(Distances message, int queries, boolean exhaustive) {
    if (message.getCountsCount() != queries
        || (exhaustive ? message.getUppersCount() : message.getSquaresCount()) > 0) {
      throw new IllegalStateException("an answer doesn't match its question");
    }
    List<double[]> lists = new ArrayList<>(queries);
    for (int q = 0, at = 0; q < queries; q++) {
      double[] list = message.getCounts(q) == 0 ? Squares.NONE : new double[message.getCounts(q)];
      for (int i = 0; i < list.length; i++, at++) {
        list[i] =
            exhaustive
                ? message.getSquares(at)
                : (double) message.getUppers(at) * message.getUppers(at);
      }
      lists.add(list);
    }
    return lists;
  }

  public static ShardLook.Builder look(List<Search.Query> queries, int neighbors, int cells) {
    var look =
        ShardLook.newBuilder()
            .setPoints(points(Lists.transform(queries, Search.Query::point)))
            .setNeighbors(neighbors)
            .setCells(cells);
    queries.forEach(query -> look.addSquares(query.square()));
    if (queries.stream().allMatch(query -> query.salt() != 0)) {
      queries.forEach(query -> look.addSalts(query.salt()));
    }
    return look;
  }

  public static List<Search.Query> queries(ShardLook look) {
    List<double[]> points = points(look.getPoints(), look.getSquaresCount());
    return IntStream.range(0, points.size())
        .mapToObj(
            q ->
                new Search.Query(
                    points.get(q),
                    look.getSquares(q),
                    look.getSaltsCount() == 0 ? 0 : look.getSalts(q)))
        .toList();
  }
}
