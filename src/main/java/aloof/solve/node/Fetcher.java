package aloof.solve.node;

import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.ShardFetch;
import aloof.proto.ShardItems;
import aloof.solve.protocol.Bounded;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Reads records straight from the pieces, by id or at random. */
final class Fetcher {
  private Fetcher() {}

  static ShardItems fetch(ShardFetch fetch, List<LiveRows> pieces, Schema schema) {
    double[] scales =
        fetch.getUnscaled() ? Schema.numbered(schema.size(), false).scales() : schema.scales();
    List<Bounded> found = new ArrayList<>();
    for (LiveRows piece : pieces) {
      Rows rows = piece.rows();
      // Seeded by the piece, so that a stand-in draws the same rows.
      SplittableRandom random = new SplittableRandom(31 * fetch.getSeed() + rows.name().hashCode());
      IntStream byId = fetch.getIdsList().stream().mapToInt(id -> rows.find(new RecordId(id)));
      long draws = (long) (rows.count() * fetch.getShare() + random.nextDouble());
      IntStream drawn =
          fetch.getShare() >= 1
              ? IntStream.range(0, rows.count())
              : random.ints(draws, 0, Math.max(1, rows.count()));
      IntStream.concat(byId, drawn)
          .distinct()
          .filter(row -> row >= 0 && !piece.dead().get(row))
          .forEach(
              row ->
                  found.add(
                      new Bounded(
                          rows.id(row), rows.scaled(row, scales), Double.POSITIVE_INFINITY)));
    }
    return Bounded.toMessage(found);
  }
}
