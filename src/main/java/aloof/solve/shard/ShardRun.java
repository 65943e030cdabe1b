package aloof.solve.shard;

import aloof.index.search.CandidateBounds;
import aloof.index.search.Covers;
import aloof.index.search.Index;
import aloof.index.search.Search;
import aloof.index.search.Selection;
import aloof.model.Neighborhood;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.Adoption;
import aloof.proto.Adoptions;
import aloof.proto.Confirm;
import aloof.proto.Invariant;
import aloof.proto.Question;
import aloof.proto.SearchKind;
import aloof.proto.ShardLift;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.proto.ShardSearch;
import aloof.solve.proof.ShardProofs;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.RunScheduler;
import aloof.solve.protocol.Tallies;
import aloof.task.SerialQueue;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run's work on one shard. Its climbs take turns, and searches run beside them. */
public final class ShardRun {
  /** What opening the index took. Gateways time their stand-ins by it. */
  record Opening(long nanos, long cpuNanos) {}

  private final Question question;
  private final Schema schema;
  private final Listable rows;
  private final Index index;

  /** The part of it that is searched. */
  private final Index neighbors;

  private final ShardProofs proofs;

  /** The records in the question's window. No other is ever offered. */
  private final Selection listable;

  private final Opening opening;

  /** Takes the bytes that it is about to hold, and refuses if the node lacks them. */
  private final LongConsumer heap;

  private final WorkingMemory.Gate gate;
  private final RunScheduler scheduler;
  private final SerialQueue turns;
  private final ShardSearches searches;
  private final Cutoff cutoff = new Cutoff();
  private volatile boolean failed;
  private volatile @Nullable HomeBounds home;
  private @Nullable ClassicShard classic;

  ShardRun(
      Question question,
      Schema schema,
      Listable rows,
      Index index,
      ShardProofs proofs,
      Opening opening,
      LongConsumer heap,
      WorkingMemory.Gate gate,
      RunScheduler scheduler) {
    this.question = question;
    this.schema = schema;
    this.rows = rows;
    this.index = index;
    this.proofs = proofs;
    Neighborhood neighborhood = Neighborhood.of(question);
    neighbors = neighborhood.holdsAll() ? index : index.without(neighborhood::others, scheduler);
    Selection inWindow =
        question.hasWindow() ? Selection.of(index, rows::rows) : Selection.all(index);
    // Late rows are known by their pieces, so the index must have the same ones.
    BrokenInvariant.check(
        !question.hasAfterPosition() || inWindow.records() == rows.records(),
        Invariant.PARTITIONS_MISCOUNTED);
    listable = inWindow.against(neighbors);
    this.opening = opening;
    this.heap = heap;
    this.gate = gate;
    this.scheduler = scheduler;
    turns = new SerialQueue(scheduler);
    searches = new ShardSearches(neighbors, proofs, gate, scheduler);
  }

  /**
   * Whether a step failed half way. It may have taken records off the ladder without setting them
   * aside, or have met a damaged piece.
   */
  boolean failed() {
    return failed;
  }

  long ladderBytes() {
    HomeBounds bounds = home;
    return bounds == null ? 0 : bounds.bytes();
  }

  ShardReply lift(ShardRequest request, HomeBounds.Prober prober) {
    cutoff.raise(request.getCutoff());
    return counted(inTurn(() -> lift(request.getLift(), prober)));
  }

  ShardReply handle(ShardRequest request) {
    cutoff.raise(request.getCutoff());
    ShardReply.Builder reply =
        switch (request.getStepCase()) {
          case VOUCH ->
              unlessFailed(
                  () -> ShardReply.newBuilder().setVouchers(proofs.vouch(request.getVouch())));
          case CONFIRM -> unlessFailed(() -> confirm(request.getConfirm()));
          case PEEK ->
              inTurn(
                  () ->
                      classic(request.getPeek().getAttempt())
                          .peek(request.getPeek())
                          .mergeFrom(tallies().build()));
          case SEARCH -> search(request.getSearch()).addAllSearchTimes(searches.times.list());
          case ADOPT -> unlessFailed(() -> adopt(request.getAdopt()));
          case RECALL ->
              unlessFailed(
                  () ->
                      proofs.recall(
                          request.getRecall(), listable, Codec.batchLimit(schema.size(), 0)));
          case FETCH ->
              unlessFailed(() -> tallies().setItems(Fetcher.fetch(request, rows, schema)));
          case PREPARE -> ShardReply.newBuilder().setPrepared(true);
          default -> throw new IllegalArgumentException("no step");
        };
    return counted(reply);
  }

  private ShardReply counted(ShardReply.Builder reply) {
    return reply
        .setRecords(index.records())
        .setListable(listable.records())
        .setNeighborhood(neighbors.records())
        .setCutoff(cutoff.toMessage())
        .build();
  }

  private ShardReply.Builder confirm(Confirm page) {
    proofs.confirm(page);
    return ShardReply.newBuilder();
  }

  private ShardReply.Builder adopt(Adoptions order) {
    order.getCitationsList().forEach(proofs::cite);
    for (Adoption adoption : order.getAdoptionsList()) {
      int ref = home != null ? index.stored().find(new RecordId(adoption.getId())) : -1;
      if (ref >= 0) {
        proofs.covers().adopt(ref, Codec.seat(adoption));
      }
    }
    return ShardReply.newBuilder();
  }

  private <T> T inTurn(Supplier<T> step) {
    return turns.take(() -> unlessFailed(step));
  }

  private <T> T unlessFailed(Supplier<T> step) {
    scheduler.check();
    if (failed) {
      throw new Unavailable("An earlier step on this shard failed.");
    }
    try {
      return step.get();
    } catch (RuntimeException e) {
      failed = true;
      throw e;
    }
  }

  private ShardReply.Builder lift(ShardLift order, HomeBounds.Prober prober) {
    HomeBounds bounds = home;
    if (bounds == null) {
      bounds = new HomeBounds(question, index, listable, proofs, cutoff, gate, scheduler);
      home = bounds;
    }
    boolean checked = proofs.isChecked();
    if (checked) {
      bounds.lift(order, prober);
    }
    ShardReply.Builder reply = bounds.report(order);
    reply.getLiftedBuilder().setUnchecked(!checked);
    return reply.mergeFrom(tallies().build());
  }

  private ClassicShard classic(long attempt) {
    if (classic == null || classic.attempt != attempt) {
      // Another attempt's bounds must go first: there may be no room for both.
      classic = null;
      heap.accept(CandidateBounds.bytes(listable, question.getNeighbors()));
      classic = new ClassicShard(question, attempt, index, listable, cutoff, scheduler);
    }
    return classic;
  }

  private ShardReply.Builder search(ShardSearch request) {
    List<Search.Query> queries = Codec.queries(request);
    int wanted = request.getKind().getNeighbors();
    if (request.hasAbsorb()) {
      return inTurn(
          () ->
              exactly(
                  classic(request.getAbsorb().getAttempt())
                      .absorb(request.getAbsorb(), queries, wanted)));
    }
    if (request.getWithNeighbors()) {
      return inTurn(
          () -> {
            List<List<Search.Neighbor>> found =
                new Search(neighbors, scheduler).exact(queries, wanted);
            return exactly(found)
                .setNeighbors(
                    Codec.points(
                        found.stream()
                            .flatMap(List::stream)
                            .map(near -> index.point(near.ref()))
                            .toList()));
          });
    }
    return search(
        request.getKind(),
        IntStream.range(0, queries.size())
            .mapToObj(
                q ->
                    new ShardSearches.Ask(
                        queries.get(q), request.getClaimsCount() > 0 ? request.getClaims(q) : null))
            .toList());
  }

  private static ShardReply.Builder exactly(List<List<Search.Neighbor>> found) {
    return ShardReply.newBuilder()
        .setDistances(Codec.distances(Lists.transform(found, Search.Neighbor::squares), true));
  }

  private ShardReply.Builder search(SearchKind kind, List<ShardSearches.Ask> queries) {
    List<ShardSearches.Answer> answers = unlessFailed(() -> searches.search(kind, queries));
    var reply = ShardReply.newBuilder();
    for (int q = 0; q < answers.size(); q++) {
      Covers.Seat seat = answers.get(q).seat();
      if (seat != null) {
        reply.addAdoptions(Codec.adoption(q, seat));
      }
    }
    return reply.setDistances(
        Codec.distances(
            Lists.transform(answers, ShardSearches.Answer::squares), kind.getCells() == 0));
  }

  /** A reply with what its rungs have settled, and their times. */
  ShardReply.Builder tallies() {
    HomeBounds bounds = home;
    return ShardReply.newBuilder()
        .setIndexNanos(opening.nanos())
        .addAllRungs(
            new Tallies()
                .add("index", 0, 0, opening.cpuNanos())
                .addAll(bounds == null ? List.of() : bounds.tallies())
                .addAll(searches.times.list())
                .list());
  }
}
