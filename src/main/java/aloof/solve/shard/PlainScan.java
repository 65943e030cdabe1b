package aloof.solve.shard;

import aloof.index.search.Search;
import aloof.kernel.ExactPoints;
import aloof.model.LiveRows;
import aloof.model.Neighborhood;
import aloof.model.Schema;
import aloof.model.Squares;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.RunScheduler;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A node's side of an audit: every stored record against every query in float64, with no index or
 * bound.
 */
final class PlainScan {
  private PlainScan() {}

  static ShardReply handle(
      ShardRequest request, Listable shard, Schema schema, RunScheduler scheduler) {
    List<LiveRows> pieces = shard.pieces;
    List<LiveRows> neighbors = Neighborhood.of(request.getQuestion()).in(pieces);
    var reply =
        ShardReply.newBuilder()
            .setRecords(pieces.stream().mapToLong(LiveRows::count).sum())
            .setNeighborhood(neighbors.stream().mapToLong(LiveRows::count).sum())
            .setListable(shard.records());
    if (request.hasFetch()) {
      return reply.setItems(Fetcher.fetch(request, shard, schema)).build();
    }
    int k = request.getSearch().getKind().getNeighbors();
    List<Search.Query> queries = Codec.queries(request.getSearch());
    // Few enough queries to stay in the cache while all records pass by.
    List<List<Search.Query>> parts =
        Lists.partition(
            queries, Math.clamp(Math.ceilDiv(queries.size(), scheduler.cores()), 64, 512));
    double[][][] lists = new double[parts.size()][][];
    scheduler.parallel(
        parts.size(),
        part -> lists[part] = scan(parts.get(part), k, neighbors, schema.scales(), scheduler));
    return reply
        .setDistances(Codec.distances(Arrays.stream(lists).flatMap(Arrays::stream).toList(), true))
        .build();
  }

  private static double[][] scan(
      List<Search.Query> queries,
      int k,
      List<LiveRows> pieces,
      double[] scales,
      RunScheduler scheduler) {
    ExactPoints points = new ExactPoints();
    queries.forEach(query -> points.add(query.point()));
    List<Squares.Smallest> nearest =
        Stream.generate(() -> new Squares.Smallest(k, Squares.NONE)).limit(queries.size()).toList();
    double[] radii = queries.stream().mapToDouble(Search.Query::square).toArray();
    ExactPoints.Visitor keep =
        (query, square) -> {
          if (square <= radii[query]) {
            nearest.get(query).add(square);
            radii[query] = Math.min(radii[query], nearest.get(query).radius());
          }
        };
    for (LiveRows piece : pieces) {
      scheduler.check();
      for (int row = piece.dead().nextClearBit(0);
          row < piece.rows().count();
          row = piece.dead().nextClearBit(row + 1)) {
        points.within(piece.rows().scaled(row, scales), 0, Double.POSITIVE_INFINITY, keep);
      }
    }
    return nearest.stream().map(Squares.Smallest::list).toArray(double[][]::new);
  }
}
