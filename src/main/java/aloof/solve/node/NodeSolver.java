package aloof.solve.node;

import aloof.index.search.Index;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.EndedRuns;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/**
 * A node's side of all runs. It keeps each shard's newest index from one night to the next. Memory
 * may hold only one index of a shard, so overlapping runs open it in turn and share the newest.
 */
public final class NodeSolver {
  /** A gateway that dies can't say that its run has ended. */
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(30);

  /** Another run needs the memory sooner. An idle run that does go on only repeats its work. */
  private static final Duration IDLE_LIMIT_FOR_ROOM = Duration.ofMinutes(2);

  /**
   * An index that this many runs have passed over belongs to a stand-in that is no longer needed.
   */
  private static final int KEPT_FOR_RUNS = 3;

  private record Key(long run, long position, List<Integer> partitions) {}

  private static final class Session {
    final CompletableFuture<ShardRun> opened = new CompletableFuture<>();
    long usedAt;
  }

  private record Call(Key key, Session session, CompletableFuture<Boolean> returned) {}

  /**
   * @param builtIn the newest run when the build began. To that run and earlier ones the index is
   *     no earlier work, so they may use it even if they are cold
   */
  private record Kept(Index index, long position, long openedAs, long builtIn) {}

  private final Schema schema;
  private final Holdings holdings;
  private final Scheduler scheduler;
  private final Map<Key, Session> sessions = new LinkedHashMap<>();
  private final Map<List<Integer>, Kept> indexes = new LinkedHashMap<>();
  private final Map<List<Integer>, SerialQueue> openings = new LinkedHashMap<>();
  private final List<Call> calls = new ArrayList<>();
  private final EndedRuns ended = new EndedRuns();
  private long lastRun;
  private long runsOpened;

  public NodeSolver(Schema schema, Holdings holdings, Scheduler scheduler) {
    this.schema = schema;
    this.holdings = holdings;
    this.scheduler = scheduler;
  }

  /** Blocks until the answer is ready. Safe to repeat. */
  public ShardReply handle(ShardRequest request) {
    Key key =
        new Key(
            request.getQuestion().getRun(),
            request.getPosition(),
            List.copyOf(request.getPartitionsList()));
    if (request.getForget()) {
      forget(key.run);
      return ShardReply.getDefaultInstance();
    }
    if (request.getQuestion().getMethod() == Question.Method.AUDIT) {
      return PlainScan.handle(
          request, holdings.read(key.position, key.partitions), schema, scheduler);
    }
    if (key.run == 0) {
      // Outside a run, such as for an explanation, there is nothing to remember.
      return opening(key).take(() -> open(key, request.getQuestion())).handle(request);
    }
    Session fresh = new Session();
    Call call = enter(key, fresh);
    Session session = call.session;
    try {
      if (session.equals(fresh)) {
        opening(key).take(() -> session.opened.complete(open(key, request.getQuestion())));
      }
      return scheduler.join(session.opened).handle(request);
    } catch (RuntimeException e) {
      // A read may have failed half way through a step. Bounds are derived, so start again.
      session.opened.completeExceptionally(e);
      synchronized (this) {
        sessions.remove(key, session);
      }
      throw e;
    } finally {
      synchronized (this) {
        calls.remove(call);
        session.usedAt = scheduler.nanos();
      }
      call.returned.complete(true);
    }
  }

  private synchronized Call enter(Key key, Session fresh) {
    ended.check(key.run);
    long now = scheduler.nanos();
    Duration limit = key.run > lastRun ? IDLE_LIMIT_FOR_ROOM : IDLE_LIMIT;
    sessions
        .values()
        .removeIf(
            old ->
                now - old.usedAt > limit.toNanos()
                    && calls.stream().noneMatch(call -> call.session.equals(old)));
    Call call = new Call(key, sessions.computeIfAbsent(key, _ -> fresh), new CompletableFuture<>());
    calls.add(call);
    return call;
  }

  private synchronized void forget(long run) {
    ended.add(run);
    sessions.keySet().removeIf(key -> key.run == run);
  }

  private synchronized SerialQueue opening(Key key) {
    return openings.computeIfAbsent(key.partitions, _ -> new SerialQueue(scheduler));
  }

  private ShardRun open(Key key, Question question) {
    long start = scheduler.nanos();
    noteRun(key);
    List<LiveRows> pieces = holdings.read(key.position, key.partitions);
    Index index = reuse(key, question.getCold(), pieces).orElseGet(() -> rebuild(key, pieces));
    return new ShardRun(question, schema, pieces, index, scheduler.nanos() - start, scheduler);
  }

  private synchronized void noteRun(Key key) {
    // It may have ended while it waited for its turn.
    ended.check(key.run);
    if (key.run > lastRun) {
      lastRun = key.run;
      runsOpened++;
      indexes
          .entrySet()
          .removeIf(
              old ->
                  !old.getKey().equals(key.partitions)
                      && runsOpened - old.getValue().openedAs > KEPT_FOR_RUNS);
    }
  }

  private Optional<Index> reuse(Key key, boolean cold, List<LiveRows> pieces) {
    Kept kept;
    synchronized (this) {
      kept = indexes.get(key.partitions);
    }
    if (kept == null || (cold && kept.builtIn < key.run)) {
      return Optional.empty();
    }
    Optional<Index> moved = kept.index.moveTo(pieces, scheduler);
    moved.ifPresent(
        index ->
            keep(
                key,
                kept.position > key.position ? kept.index : index,
                Math.max(kept.position, key.position),
                kept.builtIn));
    return moved;
  }

  /** Lets go of the old index first, so that memory never holds both. */
  private Index rebuild(Key key, List<LiveRows> pieces) {
    long builtIn;
    long dropped;
    CompletableFuture<?> unused;
    synchronized (this) {
      builtIn = lastRun;
      // At most once for each new run, or two runs on very different snapshots would never end.
      unused = predatesLastRun(key) ? closeSessions(key.partitions) : CompletableFuture.allOf();
      dropped = drop(key);
    }
    scheduler.join(unused);
    scheduler.released(dropped * schema.size());
    Index index = Index.build(schema.scales(), pieces, scheduler);
    keep(key, index, key.position, builtIn);
    return index;
  }

  private synchronized boolean predatesLastRun(Key key) {
    Kept kept = indexes.get(key.partitions);
    return kept != null && kept.builtIn < lastRun;
  }

  /**
   * Takes a shard's index from the runs that have it, whose next step then opens the new one, as
   * after a restart. The result is done when their present steps are.
   */
  private synchronized CompletableFuture<?> closeSessions(List<Integer> partitions) {
    BiPredicate<Key, Session> uses =
        (key, session) -> key.partitions.equals(partitions) && session.opened.isDone();
    sessions.entrySet().removeIf(open -> uses.test(open.getKey(), open.getValue()));
    return CompletableFuture.allOf(
        calls.stream()
            .filter(call -> uses.test(call.key, call.session))
            .map(Call::returned)
            .toArray(CompletableFuture<?>[]::new));
  }

  private synchronized void keep(Key key, Index index, long position, long builtIn) {
    indexes.put(key.partitions, new Kept(index, position, runsOpened, builtIn));
  }

  /** Returns how many records the index had. */
  private synchronized long drop(Key key) {
    Kept dropped = indexes.remove(key.partitions);
    return dropped == null ? 0 : dropped.index.records();
  }
}
