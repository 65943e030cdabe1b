package aloof.solve.shard;

import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.TimeWindows;
import aloof.proto.Lateness;
import aloof.proto.Question;
import aloof.proto.ShardItems;
import aloof.proto.ShardRequest;
import aloof.solve.shard.Arrivals.Part;
import aloof.task.Scheduler;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** A shard's pieces, and which of their rows a question can list: its window's, and late ones. */
final class Listable {
  final Map<Integer, List<LiveRows>> byPartition;
  final List<LiveRows> pieces;

  private final Question question;

  /** By the piece's name. All are live. */
  private final Map<String, Part> late = new ConcurrentHashMap<>();

  private final LongAdder laterRecords = new LongAdder();

  Listable(
      ShardRequest request,
      List<Integer> partitions,
      Holdings holdings,
      Schema schema,
      Scheduler scheduler) {
    question = request.getQuestion();
    // First, since a node works a position's dead rows out from an earlier one's.
    List<List<LiveRows>> earlier =
        partitions.stream()
            .filter(_ -> question.hasAfterPosition())
            .map(one -> holdings.readGiven(question.getAfterPosition(), List.of(one), schema))
            .toList();
    byPartition =
        Maps.toMap(partitions, one -> holdings.read(request.getPosition(), List.of(one), schema));
    pieces = byPartition.values().stream().flatMap(List::stream).toList();
    if (!earlier.isEmpty()) {
      List<List<LiveRows>> now = List.copyOf(byPartition.values());
      long since = question.getWindow().getSince();
      scheduler.parallel(
          earlier.size(),
          i -> Arrivals.find(earlier.get(i), now.get(i), since, schema.size()).forEach(this::note));
    }
  }

  private void note(Part arrived) {
    long earliest = TimeWindows.earliest(question.getWindow());
    BitSet rows = Arrivals.between(arrived.piece(), arrived.rows(), earliest, Rows.NO_TIME);
    laterRecords.add(arrived.rows().cardinality() - rows.cardinality());
    if (!rows.isEmpty()) {
      late.put(arrived.piece().name(), new Part(arrived.piece(), rows));
    }
  }

  /** A new set of the piece's rows that can be listed if they are live. */
  BitSet rows(Rows piece) {
    BitSet rows = new BitSet();
    if (question.hasWindow()) {
      rows.or(TimeWindows.rows(question.getWindow(), piece));
    } else {
      rows.set(0, piece.count());
    }
    Part part = late.get(piece.name());
    if (part != null) {
      rows.or(part.rows());
    }
    return rows;
  }

  BitSet liveRows(LiveRows piece) {
    BitSet rows = rows(piece.rows());
    rows.andNot(piece.dead());
    return rows;
  }

  long records() {
    return pieces.stream().mapToLong(piece -> liveRows(piece).cardinality()).sum();
  }

  /** Those of the ids that are of late records here, and how many records are late. */
  ShardItems lateAmong(List<ByteString> ids) {
    return ShardItems.newBuilder()
        .addAllIds(ids.stream().filter(id -> isLate(new RecordId(id))).toList())
        .setLateness(
            Lateness.newBuilder()
                .setRecords(late.values().stream().mapToLong(p -> p.rows().cardinality()).sum())
                .setLaterRecords(laterRecords.sum()))
        .build();
  }

  private boolean isLate(RecordId id) {
    for (Part part : late.values()) {
      int row = part.piece().find(id);
      if (row >= 0 && part.rows().get(row)) {
        return true;
      }
    }
    return false;
  }
}
