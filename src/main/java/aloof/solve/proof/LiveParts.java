package aloof.solve.proof;

import aloof.model.LiveRows;
import aloof.model.Neighborhood;
import aloof.model.Schema;
import aloof.solve.proof.Part.PieceId;
import aloof.task.Scheduler;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.jspecify.annotations.Nullable;

/** A partition's {@link ProofTable} as one snapshot sees it. */
final class LiveParts {
  final ProofTable table;
  private final Schema schema;
  private final Map<PieceId, LiveRows> snapshot = new LinkedHashMap<>();

  /** By the table's numbers. */
  private final @Nullable LiveRows[] pieces;

  LiveParts(ProofTable table, Schema schema, List<LiveRows> held) {
    this.table = table;
    this.schema = schema;
    String digest = schema.digest();
    // A piece that was loaded again may share its name with a dead one.
    held.stream()
        .filter(piece -> piece.count() > 0)
        .forEach(piece -> snapshot.put(new PieceId(digest, piece.rows().name()), piece));
    pieces = table.pieces.stream().map(snapshot::get).toArray(LiveRows[]::new);
  }

  /** The same, as if only the neighbors were alive. */
  LiveParts in(Neighborhood neighborhood) {
    return neighborhood.holdsAll()
        ? this
        : new LiveParts(table, schema, neighborhood.in(List.copyOf(snapshot.values())));
  }

  /** The same for only some proofs, by their rising handles. */
  LiveParts only(long[] handles) {
    return new LiveParts(table.only(handles), schema, List.copyOf(snapshot.values()));
  }

  /** Whether the snapshot holds a part's record. */
  boolean isLive(int part) {
    LiveRows piece = pieces[table.piece(part)];
    return piece != null && !piece.dead().get(table.row(part));
  }

  /**
   * The table, with a further part for each record that has just moved. Only the pieces that it has
   * never met are read.
   */
  ProofTable followed(Scheduler scheduler) {
    Set<PieceId> known = Set.copyOf(table.pieces);
    List<PieceId> fresh =
        snapshot.keySet().stream().filter(piece -> !known.contains(piece)).toList();
    if (fresh.isEmpty()) {
      return table;
    }
    int[] missing =
        IntStream.range(0, table.size())
            .filter(part -> table.idle(part) == 0 && !isLive(part))
            .toArray();
    return table.with(fresh, missing.length == 0 ? List.of() : moved(missing, fresh, scheduler));
  }

  private List<Part> moved(int[] missing, List<PieceId> fresh, Scheduler scheduler) {
    LongHashSet wanted = new LongHashSet(missing.length);
    Arrays.stream(missing).forEach(part -> wanted.add(table.print(part)));
    List<List<Prints.Match>> found = new ArrayList<>(Collections.nCopies(fresh.size(), List.of()));
    scheduler.parallel(
        fresh.size(),
        p ->
            found.set(
                p,
                Prints.find(
                    Objects.requireNonNull(snapshot.get(fresh.get(p))), schema.scales(), wanted)));
    record Place(PieceId piece, int row) {}
    ListMultimap<Long, Place> places = ArrayListMultimap.create(wanted.size(), 1);
    for (int p = 0; p < fresh.size(); p++) {
      for (Prints.Match match : found.get(p)) {
        places.put(match.print(), new Place(fresh.get(p), match.row()));
      }
    }
    // Equal witnesses of one proof take different rows.
    record Twins(long handle, Part.Role role, long print) {}
    Multiset<Twins> taken = HashMultiset.create();
    List<Part> moved = new ArrayList<>();
    for (int part : missing) {
      List<Place> rows = places.get(table.print(part));
      int next =
          rows.size() < 2 || table.role(part) == Part.Role.RING
              ? 0
              : taken.add(new Twins(table.handle(part), table.role(part), table.print(part)), 1);
      if (next < rows.size()) {
        Place place = rows.get(next);
        moved.add(
            new Part(
                table.handle(part),
                table.role(part),
                place.piece,
                place.row,
                table.print(part),
                table.value(part)));
      }
    }
    return moved;
  }
}
