package aloof.solve.shard;

import aloof.index.search.Index;
import aloof.index.store.Shard;
import aloof.model.Schema;
import aloof.proto.Phase;
import aloof.proto.Question;
import aloof.proto.SearchKind;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.proof.ProofStore;
import aloof.solve.proof.ShardProofs;
import aloof.solve.protocol.Nodes;
import aloof.solve.protocol.RunScheduler;
import aloof.timeline.Marks;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** One run on one node: the shards that it answers for and its part of the tree. */
final class NodeRun {
  /**
   * Its share of the node's heap. The first two refuse if the node lacks the room.
   *
   * @param classic claims bytes for the shard of some partitions
   * @param ladder claims its {@link NodeRun#ladderBytes}
   */
  record Heap(ObjLongConsumer<List<Integer>> classic, Runnable ladder, WorkingMemory.Gate gate) {}

  private record Key(List<Integer> partitions, boolean helping) {}

  private final NodeSolver.Parts parts;
  private final Schema schema;
  private final Spread spread;
  private final Repeats repeats;
  private final PlainScan scan;
  private final Heap heap;
  private final Marks marks;
  private final RunScheduler scheduler;
  private final Map<Key, CompletableFuture<ShardRun>> shards = new HashMap<>();

  /**
   * The partitions of the shards that the node's open runs have agreed to prepare. Its own lock.
   */
  private final Set<List<Integer>> granted;

  NodeRun(
      NodeSolver.Parts parts,
      Schema schema,
      Nodes nodes,
      Heap heap,
      Set<List<Integer>> granted,
      Marks marks,
      RunScheduler scheduler) {
    this.marks = marks;
    this.heap = heap;
    this.granted = granted;
    this.parts = parts;
    this.schema = schema;
    spread = new Spread(nodes, scheduler);
    repeats = new Repeats(scheduler);
    scan = new PlainScan(schema, scheduler);
    this.scheduler = scheduler;
  }

  void end() {
    scheduler.end();
  }

  /**
   * About the heap that its ladders take. It errs low, so that no run is refused that would have
   * fitted.
   */
  synchronized long ladderBytes() {
    return shards.values().stream()
        .filter(shard -> shard.state() == Future.State.SUCCESS)
        .mapToLong(shard -> shard.resultNow().ladderBytes())
        .sum();
  }

  ShardReply handle(ShardRequest request) {
    if (request.getSpanCount() > 0) {
      return spread.gather(
          request.toBuilder().clearSpan().build(), request.getSpanList(), 0, this::handle);
    }
    if (request.getQuestion().getMethod() == Question.Method.AUDIT) {
      return marks.during(
          request.getQuestion().getRun(),
          Phase.SEARCHES,
          () -> repeats.answer(request, () -> scan.handle(request, parts.holdings())));
    }
    if (request.hasPrepare() && !isPreparable(request)) {
      return ShardReply.getDefaultInstance();
    }
    return repeats.answer(
        request,
        () ->
            onShard(
                request,
                request.getPartitionsList(),
                shard ->
                    request.hasLift()
                        ? shard.lift(request, prober(request))
                        : shard.handle(request)));
  }

  /** Several may be asked for at once, and each counts those that were granted before. */
  private boolean isPreparable(ShardRequest request) {
    List<Integer> partitions = List.copyOf(request.getPartitionsList());
    if (!parts.indexes().keeps(partitions, schema)) {
      return false;
    }
    Set<List<Integer>> all = new HashSet<>(Set.of(partitions));
    synchronized (this) {
      shards.keySet().forEach(key -> all.add(key.partitions));
    }
    synchronized (granted) {
      all.addAll(granted);
      if (request.getPrepare().getIfRoom() && !parts.indexes().fitTogether(all)) {
        return false;
      }
      granted.add(partitions);
      return true;
    }
  }

  /**
   * A stand-in probes only itself of its section, since the gateway may not know the others yet.
   */
  private HomeBounds.Prober prober(ShardRequest lift) {
    return (search, span, from) -> {
      ShardRequest.Builder step = lift.toBuilder().setSearch(search);
      return from == 0
          ? handle(step.build())
          : spread.gather(step.clearPartitions().build(), span, from, this::handle);
    };
  }

  private ShardReply onShard(
      ShardRequest request, List<Integer> partitions, Function<ShardRun, ShardReply> step) {
    Key key = new Key(List.copyOf(partitions), request.getHelping());
    CompletableFuture<ShardRun> shard;
    boolean fresh;
    long run = request.getQuestion().getRun();
    synchronized (this) {
      fresh = !shards.containsKey(key);
      shard = shards.computeIfAbsent(key, _ -> new CompletableFuture<>());
    }
    try {
      if (fresh) {
        shard.complete(marks.during(run, Phase.INDEXES, () -> open(request, key.partitions)));
      }
      ShardRun opened = scheduler.join(shard);
      return marks.during(run, phase(request), () -> step.apply(opened));
    } catch (RuntimeException e) {
      shard.completeExceptionally(e);
      if (shard.isCompletedExceptionally() || shard.resultNow().failed()) {
        // Bounds are derived, so start again.
        synchronized (this) {
          shards.remove(key, shard);
        }
      }
      throw e;
    }
  }

  private static Phase phase(ShardRequest request) {
    SearchKind kind = request.getSearch().getKind();
    return kind.getNeighbors() == 0
        ? Phase.BOUNDS
        : kind.getCells() > 0 ? Phase.PROBES : Phase.SEARCHES;
  }

  private ShardRun open(ShardRequest request, List<Integer> partitions) {
    long start = scheduler.nanos();
    long cpuBefore = scheduler.cpuNanos();
    Question question = request.getQuestion();
    var rows = new Listable(request, partitions, parts.holdings(), schema, scheduler);
    Shard shard = new Shard(partitions, request.getPosition(), rows.pieces, schema);
    // Cold runs that were asked together share one new index.
    long run = question.getGroup() == 0 ? question.getRun() : question.getGroup();
    Index index =
        question.getAside()
            ? parts.indexes().openAside(shard, run, question.getCold())
            : parts.indexes().open(shard, run, question.getCold());
    return new ShardRun(
        question,
        schema,
        rows,
        index,
        new ShardProofs(question, schema, rows.byPartition, index, proofs(request), scheduler),
        new ShardRun.Opening(scheduler.nanos() - start, scheduler.cpuNanos() - cpuBefore),
        bytes -> heap.classic.accept(partitions, bytes),
        heap.gate,
        scheduler);
  }

  /**
   * Scores, explanations and helpers use none, and opening the kept ones calls each partition's
   * holders.
   */
  private ProofStore proofs(ShardRequest request) {
    Question question = request.getQuestion();
    return question.getRun() == 0
            || question.getMethod() == Question.Method.SCORE
            || request.getHelping()
        ? ProofStore.inMemory(scheduler)
        : parts.proofs();
  }
}
