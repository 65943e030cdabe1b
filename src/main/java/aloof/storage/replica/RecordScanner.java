package aloof.storage.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.chore.Night;
import aloof.chore.Stage;
import aloof.index.search.Index;
import aloof.index.search.Search;
import aloof.index.store.IndexStore;
import aloof.index.store.Shard;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.TimeWindows;
import aloof.model.Unavailable;
import aloof.proto.RecordHits;
import aloof.proto.RecordSearch;
import aloof.rpc.Endpoint;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.Hits;
import aloof.storage.replica.SchemaFit.Stored;
import aloof.task.Scheduler;
import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A node's side of an analyst's search, on one core. Attributes have no index, so a load costs no
 * more for them, and an erased record leaves nothing behind. The nearest come from the solver's
 * index if the node has one of just these partitions, and otherwise from the pieces too.
 */
public record RecordScanner(
    NodeHoldings holdings, IndexStore indexes, Night night, Scheduler scheduler) {
  /** While a night computes, a search rests so many times as long as it works. */
  private static final int REST = 3;

  /** The disk fetches so many pieces' attributes while one is searched. */
  private static final int PIECES_AHEAD = 8;

  /** Reading more ids one by one would be no quicker than a scan. */
  private static final int MOST_SEARCHED = 20_000;

  public void serve(Endpoint endpoint) {
    endpoint.serve(
        BankCalls.SEARCH,
        (_, search) ->
            holdings
                .readRecent(search.getHistory(), search.getPosition(), search.getPartitionsList())
                .map(pieces -> search(search, pieces))
                .orElseGet(() -> RecordHits.newBuilder().setOutdated(true).build()));
  }

  private RecordHits search(RecordSearch search, List<Stored> pieces) {
    Hits hits = new Hits(search.getLimit());
    if (search.hasSharing()) {
      match(search.getSharing(), pieces, hits);
    } else {
      Schema schema = Schema.from(search.getNearest().getSchema());
      List<LiveRows> rows = new SchemaFit(schema).view(pieces);
      var shard =
          new Shard(
              search.getPartitionsList().stream().sorted().toList(),
              search.getPosition(),
              rows,
              schema);
      Optional<Hits> indexed = byIndex(search, shard);
      if (indexed.isPresent()) {
        return indexed.get().toMessage();
      }
      yielding(rows, piece -> measure(search.getNearest(), schema.scales(), piece, hits));
    }
    return hits.toMessage();
  }

  private Optional<Hits> byIndex(RecordSearch search, Shard shard) {
    try {
      return indexes
          .openKept(shard)
          .flatMap(index -> nearest(index, search.getNearest(), search.getLimit()));
    } catch (Unavailable _) {
      // The pieces are the truth.
      return Optional.empty();
    }
  }

  /** Empty if too many tie for the last place, which goes by id. */
  private Optional<Hits> nearest(Index index, RecordSearch.Nearest wanted, int limit) {
    double[] point = Doubles.toArray(wanted.getPointList());
    RecordId self = new RecordId(wanted.getId());
    Search search = new Search(index, scheduler);
    for (int k = limit + 2; k <= MOST_SEARCHED; k *= 4) {
      List<Search.Neighbor> near = search.exactAfterProbe(point, k);
      Hits hits = new Hits(limit);
      for (Search.Neighbor one : near) {
        RecordId id = index.id(one.ref());
        if (!id.equals(self)) {
          hits.offer(id, Math.sqrt(one.square()));
        }
      }
      if (near.size() < k || Math.sqrt(near.getLast().square()) > hits.worst()) {
        return Optional.of(hits);
      }
    }
    return Optional.empty();
  }

  private <T> void yielding(List<T> pieces, Consumer<T> step) {
    for (T piece : pieces) {
      long start = scheduler.nanos();
      step.accept(piece);
      Stage stage = night.stage();
      if (stage == Stage.SOLVING || stage == Stage.LOADING) {
        scheduler.sleep(Duration.ofNanos(REST * (scheduler.nanos() - start)));
      }
    }
  }

  private void match(RecordSearch.Sharing wanted, List<Stored> pieces, Hits hits) {
    // The newest first, so that few times and ids of a busy merchant are read.
    List<Stored> due =
        pieces.stream()
            .filter(stored -> place(wanted, stored) >= 0 && !inWindow(wanted, stored).isEmpty())
            .sorted(Comparator.comparingLong((Stored stored) -> stored.piece().latest()).reversed())
            .toList();
    Iterator<Stored> ahead = due.iterator();
    Runnable fetch =
        () -> {
          if (ahead.hasNext()) {
            ahead.next().piece().expectAttributes();
          }
        };
    for (int i = 0; i < PIECES_AHEAD; i++) {
      fetch.run();
    }
    yielding(
        due,
        stored -> {
          fetch.run();
          match(wanted, stored, hits);
        });
  }

  private static int place(RecordSearch.Sharing wanted, Stored stored) {
    return stored.columns().getAttributesList().indexOf(wanted.getAttribute());
  }

  private static BitSet inWindow(RecordSearch.Sharing wanted, Stored stored) {
    return wanted.hasWindow()
        ? TimeWindows.rows(wanted.getWindow(), stored.piece())
        : stored.piece().present();
  }

  private static void match(RecordSearch.Sharing wanted, Stored stored, Hits hits) {
    List<byte[]> values =
        wanted.getValuesList().stream().map(value -> value.getBytes(UTF_8)).toList();
    BitSet rows = stored.piece().having(place(wanted, stored), values);
    rows.and(inWindow(wanted, stored));
    rows.andNot(stored.live().dead());
    hits.count(rows.cardinality());
    if (-(double) stored.piece().latest() > hits.worst()) {
      return;
    }
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      long time = stored.piece().time(row);
      double key = time == Rows.NO_TIME ? Double.POSITIVE_INFINITY : -time;
      if (key <= hits.worst()) {
        hits.offer(stored.piece().id(row), key);
      }
    }
  }

  private static void measure(
      RecordSearch.Nearest wanted, double[] scales, LiveRows piece, Hits hits) {
    Rows rows = piece.rows();
    double[] point = Doubles.toArray(wanted.getPointList());
    double[] values = new double[Rows.CHUNK * point.length];
    int self = rows.find(new RecordId(wanted.getId()));
    for (int from = 0; from < rows.count(); from += Rows.CHUNK) {
      int count = Math.min(Rows.CHUNK, rows.count() - from);
      rows.read(from, count, values);
      // The root of a sum above this rounds to more than the worst distance, and sums only grow.
      double beyond = Math.nextUp(Math.nextUp(hits.worst()) * Math.nextUp(hits.worst()));
      for (int row = from; row < from + count; row++) {
        double square = 0;
        for (int f = 0, at = (row - from) * point.length;
            f < point.length && square <= beyond;
            f++) {
          double gap = values[at + f] / scales[f] - point[f];
          square += gap * gap;
        }
        if (square <= beyond && row != self && !piece.dead().get(row)) {
          hits.offer(rows.id(row), Math.sqrt(square));
        }
      }
    }
  }
}
