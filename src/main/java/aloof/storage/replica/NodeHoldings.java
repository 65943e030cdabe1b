package aloof.storage.replica;

import aloof.model.LiveRows;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.PieceRef;
import aloof.solve.node.Holdings;
import aloof.storage.catalog.CatalogView;
import aloof.storage.piece.IdJoin;
import aloof.storage.piece.Piece;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A node's records at a position. The catalog alone says which pieces those are, and the node
 * answers only with all of them in hand. That one rule covers empty, old and damaged disks.
 */
public final class NodeHoldings implements Holdings {
  private static final int ATTEMPTS = 3;

  /** All that the live rows of one partition depend on. Pieces are compared by identity. */
  private record Inputs(List<Piece> newestFirst, List<Long> expiredBefore) {
    /** Whether these are the older ones with some newer pieces in front. */
    boolean extend(Inputs older) {
      int size = newestFirst.size();
      int added = size - older.newestFirst.size();
      return added >= 0
          && older.equals(
              new Inputs(newestFirst.subList(added, size), expiredBefore.subList(added, size)));
    }
  }

  private record Answer(Inputs inputs, List<BitSet> dead, List<LiveRows> rows) {}

  private final CatalogCache follower;
  private final Copies copies;
  private final Scheduler scheduler;
  private final Map<Integer, Answer> lastAnswers = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lastReads = new ConcurrentHashMap<>();

  public NodeHoldings(CatalogCache follower, Copies copies, Scheduler scheduler) {
    this.follower = follower;
    this.copies = copies;
    this.scheduler = scheduler;
  }

  @Override
  public List<LiveRows> read(long position, List<Integer> partitions) {
    partitions.forEach(partition -> lastReads.put(partition, scheduler.nanos()));
    CatalogView view = follower.reaching(position, partitions);
    for (int attempt = 1; ; attempt++) {
      try {
        return read(view, position, partitions);
      } catch (Unavailable e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        // A copy has just turned out damaged, or a compaction has replaced a piece.
        view = follower.latest(partitions);
      }
    }
  }

  List<LiveRows> read(CatalogView view, long position, List<Integer> partitions) {
    if (view.nextReadable(position) != position) {
      throw new Refusal("The snapshot at position " + position + " is retired.");
    }
    List<Inputs> inputs = new ArrayList<>();
    for (int partition : partitions) {
      List<PieceRef> refs = view.pieces(partition, position);
      List<Long> expiries = refs.stream().map(ref -> view.expiredBefore(ref, position)).toList();
      inputs.add(new Inputs(copies.open(view, refs), expiries));
    }
    var answers = new AtomicReferenceArray<Answer>(partitions.size());
    scheduler.parallel(
        partitions.size(), i -> answers.set(i, answer(partitions.get(i), inputs.get(i))));
    List<LiveRows> rows = new ArrayList<>();
    for (int i = 0; i < answers.length(); i++) {
      rows.addAll(answers.get(i).rows());
    }
    return rows;
  }

  private Answer answer(int partition, Inputs inputs) {
    inputs.newestFirst().forEach(Piece::checkResidence);
    Answer last = lastAnswers.get(partition);
    if (last != null && last.inputs().equals(inputs)) {
      return last;
    }
    List<Piece> pieces = inputs.newestFirst();
    // After a load, only its ids can have hidden more rows.
    List<BitSet> known = last != null && inputs.extend(last.inputs()) ? last.dead() : List.of();
    int added = pieces.size() - known.size();
    List<BitSet> dead = new ArrayList<>();
    for (int i = 0; i < added; i++) {
      dead.add(pieces.get(i).olderThan(inputs.expiredBefore().get(i)));
    }
    known.forEach(rows -> dead.add((BitSet) rows.clone()));
    IdJoin.run(pieces, added, (_, _, older, row) -> dead.get(older).set(row));
    List<LiveRows> rows = new ArrayList<>();
    for (int i = pieces.size() - 1; i >= 0; i--) {
      LiveRows live = new LiveRows(pieces.get(i), dead.get(i));
      if (!pieces.get(i).tombstones() && live.count() > 0) {
        rows.add(live);
      }
    }
    Answer answer = new Answer(inputs, dead, rows);
    lastAnswers.put(partition, answer);
    return answer;
  }

  /** Whether a run has asked for the partition within this many nanoseconds. */
  boolean readWithin(int partition, long nanos) {
    Long last = lastReads.get(partition);
    return last != null && scheduler.nanos() - last < nanos;
  }

  /** Lets go of a partition's pieces, so that the space of deleted ones can be freed. */
  void forget(int partition) {
    lastAnswers.remove(partition);
  }
}
