package aloof.solve.proof;

import aloof.index.build.RowRefs;
import aloof.index.search.Covers;
import aloof.index.search.Index;
import aloof.index.search.Search;
import aloof.index.search.Selection;
import aloof.model.LiveRows;
import aloof.model.Neighborhood;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.proto.Citation;
import aloof.proto.Claim;
import aloof.proto.Confirm;
import aloof.proto.Hint;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.Vouch;
import aloof.proto.Vouchers;
import aloof.solve.proof.Part.PieceId;
import aloof.solve.proof.Part.Role;
import aloof.solve.protocol.Bounded;
import aloof.task.Scheduler;
import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.LongHashSet;

/**
 * One run's use of one shard's proofs: it counts their live witnesses, covers the records that the
 * confirmed ones bound, and adds new ones. Each step is safe to repeat, and for many threads.
 */
public final class ShardProofs {
  /** A claim, and different records near its point, nearest first. */
  public record Finding(Claim claim, List<Search.Neighbor> near) {}

  /** A piece's partition, and the reference of its first row. */
  private record Home(PieceId id, int partition, int firstRef) {}

  private final Question question;
  private final int k;
  private final Neighborhood neighborhood;
  private final Schema schema;
  private final Map<Integer, List<LiveRows>> pieces;
  private final Index index;
  private final ProofStore store;
  private final Scheduler scheduler;
  private final Covers covers;
  private final Map<String, Home> homes = new HashMap<>();

  // Guarded by this.
  private final LongHashSet confirmed = new LongHashSet();
  private final LongHashSet present = new LongHashSet();
  private final Citations citations;

  private volatile boolean checked;

  /**
   * {@code pieces} are the index's, by partition. A cold run drops the proofs, unless it is aside.
   */
  public ShardProofs(
      Question question,
      Schema schema,
      Map<Integer, List<LiveRows>> pieces,
      Index index,
      ProofStore kept,
      Scheduler scheduler) {
    this.question = question;
    this.schema = schema;
    this.pieces = pieces;
    this.index = index;
    this.scheduler = scheduler;
    k = question.getNeighbors();
    neighborhood = Neighborhood.of(question);
    citations = new Citations(k);
    store = question.getCold() && question.getAside() ? ProofStore.inMemory(scheduler) : kept;
    Map<String, Integer> partitions = new HashMap<>();
    pieces.forEach(
        (partition, held) -> held.forEach(piece -> partitions.put(piece.rows().name(), partition)));
    RowRefs stored = index.stored();
    String digest = schema.digest();
    for (int piece = 0; piece < stored.count(); piece++) {
      String name = stored.rows(piece).name();
      homes.put(
          name,
          new Home(
              new PieceId(digest, name),
              Objects.requireNonNull(partitions.get(name)),
              stored.start(piece)));
    }
    covers = new Covers(index, k, this::adopted);
    store.catchUp(pieces.keySet());
    if (question.getCold()) {
      pieces.keySet().forEach(partition -> store.file(partition).update(_ -> ProofTable.EMPTY));
    }
    checked =
        tables().stream()
            .map(parts -> parts.table)
            .allMatch(
                table ->
                    IntStream.range(0, table.size())
                        .allMatch(part -> table.role(part) == Role.HINT));
  }

  private List<LiveParts> tables() {
    List<LiveParts> all = new ArrayList<>();
    pieces.forEach(
        (partition, held) -> {
          ProofTable table =
              store
                  .file(partition)
                  .update(old -> new LiveParts(old, schema, held).followed(scheduler));
          all.add(new LiveParts(table, schema, held));
        });
    return all;
  }

  /** The parts of the proofs that the question checks. A group's center has members beside it. */
  private List<LiveParts> usable() {
    List<LiveParts> all = tables();
    if (Reuse.checksAll(question)) {
      return all;
    }
    LongHashSet groups = new LongHashSet();
    all.forEach(parts -> parts.table.addGroups(groups));
    long[] handles = groups.toArray();
    Arrays.sort(handles);
    return all.stream().map(parts -> parts.only(handles)).toList();
  }

  public Covers covers() {
    return covers;
  }

  /** Whether it has heard which of its proofs hold, or has none. */
  public boolean isChecked() {
    return checked;
  }

  public Vouchers vouch(Vouch request) {
    return PartCounter.count(
        usable().stream().map(parts -> parts.in(neighborhood)).toList(), request.getAfter(), k);
  }

  public void confirm(Confirm page) {
    if (!page.getProofs().isEmpty()) {
      cover(usable(), page);
    }
    // A run without some banks misses their witnesses, and one that is aside may be of any
    // snapshot.
    if (page.getLast() && !question.getAside() && question.getWithoutCount() == 0) {
      pieces.forEach(
          (partition, held) ->
              store.file(partition).update(table -> aged(new LiveParts(table, schema, held))));
    }
    if (page.getLast()) {
      coverByCitations();
      checked = true;
    }
  }

  /** The partitions go side by side, so that the page is read once. */
  private synchronized void cover(List<LiveParts> partitions, Confirm page) {
    Coverer[] coverers = partitions.stream().map(Coverer::new).toArray(Coverer[]::new);
    for (var proof = new Confirmations.Reader(page); proof.next(); ) {
      for (Coverer coverer : coverers) {
        if (coverer.handle <= proof.handle) {
          coverer.cover(proof);
        }
      }
    }
  }

  /** Goes through one partition's parts. */
  private final class Coverer {
    private final LiveParts parts;
    private final ProofTable table;
    private final int[] firstRefs;
    private int part;

    /** No part that is left has a lower one. */
    long handle = Long.MIN_VALUE;

    Coverer(LiveParts parts) {
      this.parts = parts;
      table = parts.table;
      firstRefs = firstRefs(table);
    }

    void cover(Confirmations.Reader proof) {
      while (part < table.size() && table.handle(part) < proof.handle) {
        part++;
      }
      int first = part;
      for (; part < table.size() && table.handle(part) == proof.handle; part++) {
        Role role = table.role(part);
        if (role != Role.WITNESS && role != Role.RING && parts.isLive(part)) {
          coverPart(proof, role);
        }
      }
      handle = part < table.size() ? table.handle(part) : Long.MAX_VALUE;
      if (part > first && proof.present) {
        present.add(proof.handle);
      }
      if (part > first && (!proof.present || proof.bound < Double.POSITIVE_INFINITY)) {
        confirmed.add(proof.handle);
      }
    }

    private void coverPart(Confirmations.Reader proof, Role role) {
      int ref = firstRefs[table.piece(part)] + table.row(part);
      double square = Double.longBitsToDouble(table.value(part));
      boolean bounded = proof.bound < Double.POSITIVE_INFINITY;
      if (bounded && role == Role.CENTER) {
        covers.center(ref, proof.bound);
      } else if (bounded && (role != Role.TWIN || proof.present)) {
        long joinable = role == Role.MEMBER ? proof.handle : 0;
        covers.seat(ref, seat(joinable, proof.bound, Math.sqrt(proof.reach), square));
      }
      if (role == Role.CITER && proof.present && neighborhood.holdsAll()) {
        citations.add(ref, proof.handle, square);
      }
    }
  }

  private synchronized void coverByCitations() {
    for (int ref : citations.refs()) {
      double bound = Score.of(citations.of(ref), k);
      if (bound < Double.POSITIVE_INFINITY) {
        covers.center(ref, bound);
      }
    }
  }

  /** See {@link Citations#of}. */
  public synchronized double[] cited(int ref) {
    return citations.of(ref);
  }

  public void cite(Citation citation) {
    int ref = index.stored().find(new RecordId(citation.getId()));
    for (int c = 0; ref >= 0 && c < citation.getHandlesCount(); c++) {
      add(citation.getHandles(c), Role.CITER, ref, Double.doubleToLongBits(citation.getSquares(c)));
    }
  }

  private int[] firstRefs(ProofTable table) {
    return table.pieces.stream()
        .map(piece -> homes.get(piece.name()))
        .mapToInt(home -> home == null ? -1 : home.firstRef)
        .toArray();
  }

  private static Covers.Seat seat(long handle, double bound, double reach, double square) {
    return new Covers.Seat(
        handle, Covers.up(bound), Covers.up(reach), Covers.up(Math.sqrt(square)));
  }

  private synchronized ProofTable aged(LiveParts parts) {
    ProofTable table = parts.table;
    return table.aged(
        question.getSnapshot(),
        Reuse.checksAll(question),
        part ->
            parts.isLive(part)
                && switch (table.role(part)) {
                  case WITNESS, MEMBER, TWIN -> confirmed.contains(table.handle(part));
                  case CENTER, CITER, RING -> present.contains(table.handle(part));
                  case HINT -> true;
                });
  }

  /** Keeps the records that searches have found within each claim's last ring. */
  public void prove(List<Finding> findings) {
    findings.stream()
        .filter(one -> !one.claim.getPassing())
        .flatMap(one -> one.near.stream())
        .mapToInt(Search.Neighbor::ref)
        .sorted()
        .forEach(index::expect);
    findings.forEach(
        one -> {
          keepWitnesses(one.claim, one.near);
          keepCenter(one.claim);
        });
  }

  private void keepWitnesses(Claim claim, List<Search.Neighbor> near) {
    double[] rings = Rings.of(claim);
    int ring = 0;
    for (Search.Neighbor witness : near) {
      while (ring < rings.length && rings[ring] < witness.square()) {
        ring++;
      }
      if (ring == rings.length) {
        return;
      }
      double square = rings[ring];
      if (claim.hasGroupBound() && neighborhood.passesVerdictsOn()) {
        // No record joins a proof that has no handle.
        covers.seat(
            witness.ref(),
            claim.getPassing() || claim.getTwins()
                ? seat(0, claim.getGroupBound(), claim.getGroupReach(), witness.square())
                : seat(claim.getHandle(), claim.getGroupBound(), claim.getGroupReach(), square));
      }
      if (!claim.getPassing()) {
        add(
            claim.getHandle(),
            claim.getTwins() ? Role.TWIN : claim.hasGroupBound() ? Role.MEMBER : Role.WITNESS,
            witness.ref(),
            Double.doubleToLongBits(hidesRadii(claim) ? Rings.label(ring) : square));
      }
    }
  }

  /** Of a lone candidate's proof, only its own bank keeps the radii. */
  private static boolean hidesRadii(Claim claim) {
    return claim.getHandle() > 0 && !claim.hasGroupBound();
  }

  private void keepCenter(Claim claim) {
    int ref = claim.hasId() ? index.stored().find(new RecordId(claim.getId())) : -1;
    if (ref >= 0 && !claim.getPassing()) {
      add(claim.getHandle(), Role.CENTER, ref, 0);
      if (hidesRadii(claim)) {
        for (double square : Rings.of(claim)) {
          add(claim.getHandle(), Role.RING, ref, Double.doubleToLongBits(square));
        }
      }
    }
    // Among fewer neighbors a record scores more than the next run should expect.
    if (ref >= 0 && claim.hasHint() && neighborhood.holdsAll()) {
      Hint hint = claim.getHint();
      // Up to 0.6.0 the value's lower half held a radius, which nothing reads.
      add(
          2L * k + (hint.getGroup() ? 1 : 0),
          Role.HINT,
          ref,
          (long) Float.floatToIntBits(hint.getWorth()) << Integer.SIZE);
    }
  }

  private void adopted(Covers.Seat seat, int ref) {
    if (seat.handle() != 0) {
      double square = (double) seat.radius() * seat.radius();
      add(
          seat.handle(),
          Role.MEMBER,
          ref,
          Double.doubleToLongBits(Rings.up(square, Rings.COARSE + 1)));
    }
  }

  private void add(long handle, Role role, int ref, long value) {
    RowRefs stored = index.stored();
    Home home = Objects.requireNonNull(homes.get(stored.rows(stored.pieceOf(ref)).name()));
    store
        .file(home.partition)
        .add(
            new Part(
                handle, role, home.id, ref - home.firstRef, Prints.of(index.point(ref)), value));
  }

  /** Up to this many of the listable records whose hints reach a floor, the worthiest first. */
  public ShardReply.Builder recall(double floor, Selection listable, int most) {
    record Hinted(int ref, Hint.Builder hint) {}
    List<Hinted> found = new ArrayList<>();
    for (LiveParts parts : tables()) {
      ProofTable table = parts.table;
      int[] firstRefs = firstRefs(table);
      for (int part = table.after(2L * k - 1), end = table.after(2L * k + 1); part < end; part++) {
        long bits = table.value(part);
        var hint =
            Hint.newBuilder()
                .setGroup(table.handle(part) % 2 == 1)
                .setWorth(Float.intBitsToFloat((int) (bits >>> Integer.SIZE)));
        int ref = firstRefs[table.piece(part)] + table.row(part);
        if (hint.getWorth() >= floor && parts.isLive(part) && listable.has(ref)) {
          found.add(new Hinted(ref, hint));
        }
      }
    }
    List<Hinted> best =
        found.stream()
            .collect(
                Comparators.greatest(most, Comparator.comparingDouble(one -> one.hint.getWorth())));
    best.forEach(one -> index.expect(one.ref));
    var reply = ShardReply.newBuilder();
    List<Bounded> records = new ArrayList<>();
    for (Hinted one : best) {
      records.add(new Bounded(index.id(one.ref), index.point(one.ref), Double.POSITIVE_INFINITY));
      reply.addHints(one.hint.setName(records.getLast().id().bytes()));
    }
    return reply.setItems(Bounded.toMessage(records));
  }
}
