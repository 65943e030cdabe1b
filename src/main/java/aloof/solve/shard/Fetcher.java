package aloof.solve.shard;

import aloof.model.LiveRows;
import aloof.model.Neighborhood;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.ShardFetch;
import aloof.proto.ShardItems;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Bounded;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Reads records straight from the pieces, by id or at random. None is outside the question's
 * window.
 */
final class Fetcher {
  private Fetcher() {}

  static ShardItems fetch(ShardRequest request, Listable shard, Schema schema) {
    ShardFetch fetch = request.getFetch();
    if (fetch.getOnlyLate()) {
      return shard.lateAmong(fetch.getIdsList());
    }
    List<LiveRows> pieces = shard.pieces;
    double[] scales =
        fetch.getUnscaled() ? Schema.numbered(schema.size(), false).scales() : schema.scales();
    List<Bounded> found = new ArrayList<>();
    for (LiveRows piece :
        fetch.getOnlyNeighbors() ? Neighborhood.of(request.getQuestion()).in(pieces) : pieces) {
      Rows rows = fetch.getUnscaled() ? piece.rows().given() : piece.rows();
      BitSet listable = shard.liveRows(piece);
      // Seeded by the piece, so that a stand-in draws the same rows.
      SplittableRandom random = new SplittableRandom(31 * fetch.getSeed() + rows.name().hashCode());
      IntStream byId = fetch.getIdsList().stream().mapToInt(id -> rows.find(new RecordId(id)));
      long draws = (long) (rows.count() * fetch.getShare() + random.nextDouble());
      IntStream drawn =
          fetch.getShare() >= 1
              ? listable.stream()
              : random.ints(draws, 0, Math.max(1, rows.count()));
      IntStream.concat(byId, drawn)
          .filter(row -> row >= 0 && listable.get(row))
          .distinct()
          .forEach(
              row ->
                  found.add(
                      new Bounded(
                          rows.id(row), rows.scaled(row, scales), Double.POSITIVE_INFINITY)));
    }
    return Bounded.toMessage(found);
  }
}
