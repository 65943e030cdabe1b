package aloof.solve.shard;

import aloof.model.LiveRows;
import aloof.model.Neighborhood;
import aloof.model.Schema;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Codec;
import aloof.task.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A node's side of one audit: every stored record against every query, with no index or bound. Safe
 * for many threads.
 */
final class PlainScan {
  /** What decides the records that a request is about. */
  private record Key(long position, List<Integer> partitions, Neighborhood neighborhood) {}

  private final Schema schema;
  private final Scheduler scheduler;
  private final Map<Key, Carousel> carousels = new ConcurrentHashMap<>();

  PlainScan(Schema schema, Scheduler scheduler) {
    this.schema = schema;
    this.scheduler = scheduler;
  }

  ShardReply handle(ShardRequest request, Holdings holdings) {
    List<Integer> partitions = List.copyOf(request.getPartitionsList());
    var shard = new Listable(request, partitions, holdings, schema, scheduler);
    Neighborhood neighborhood = Neighborhood.of(request.getQuestion());
    List<LiveRows> neighbors = neighborhood.in(shard.pieces);
    var reply =
        ShardReply.newBuilder()
            .setRecords(shard.pieces.stream().mapToLong(LiveRows::count).sum())
            .setNeighborhood(neighbors.stream().mapToLong(LiveRows::count).sum())
            .setListable(shard.records());
    if (request.hasFetch()) {
      return reply.setItems(Fetcher.fetch(request, shard, schema)).build();
    }
    List<double[]> lists =
        carousels
            .computeIfAbsent(
                new Key(request.getPosition(), partitions, neighborhood),
                _ -> new Carousel(schema.scales(), scheduler))
            .search(
                neighbors,
                Codec.queries(request.getSearch()),
                request.getSearch().getKind().getNeighbors());
    return reply.setDistances(Codec.distances(lists, true)).build();
  }
}
