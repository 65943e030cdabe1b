package aloof.solve;

import aloof.index.Index;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A node's side of all runs. It keeps each shard's newest index from one night to the next. */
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
    int calls;
    long usedAt;
  }

  private record Kept(Index index, long position, long openedAs) {}

  private final Schema schema;
  private final Holdings holdings;
  private final Scheduler scheduler;
  private final Map<Key, Session> sessions = new LinkedHashMap<>();
  private final Map<List<Integer>, Kept> indexes = new LinkedHashMap<>();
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
      return open(key, request.getQuestion()).handle(request);
    }
    Session fresh = new Session();
    Session session = session(key, fresh);
    try {
      if (session.equals(fresh)) {
        session.opened.complete(open(key, request.getQuestion()));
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
        session.calls--;
        session.usedAt = scheduler.nanos();
      }
    }
  }

  private synchronized Session session(Key key, Session fresh) {
    ended.check(key.run);
    long now = scheduler.nanos();
    Duration limit = key.run > lastRun ? IDLE_LIMIT_FOR_ROOM : IDLE_LIMIT;
    sessions.values().removeIf(old -> old.calls == 0 && now - old.usedAt > limit.toNanos());
    Session session = sessions.computeIfAbsent(key, _ -> fresh);
    session.calls++;
    return session;
  }

  private synchronized void forget(long run) {
    ended.add(run);
    sessions.keySet().removeIf(key -> key.run == run);
  }

  private ShardRun open(Key key, Question question) {
    long start = scheduler.nanos();
    List<LiveRows> pieces = holdings.read(key.position, key.partitions);
    Index index = reuse(key, question.getCold(), pieces).orElseGet(() -> rebuild(key, pieces));
    synchronized (this) {
      indexes.merge(
          key.partitions,
          new Kept(index, key.position, runsOpened),
          (old, made) ->
              old.position > made.position
                  ? new Kept(old.index, old.position, made.openedAs)
                  : made);
    }
    return new ShardRun(question, schema, pieces, index, scheduler.nanos() - start, scheduler);
  }

  private Optional<Index> reuse(Key key, boolean cold, List<LiveRows> pieces) {
    Kept kept;
    synchronized (this) {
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
      kept = indexes.get(key.partitions);
    }
    return kept == null || cold ? Optional.empty() : kept.index.moveTo(pieces, scheduler);
  }

  /** Lets go of the old index first, so that memory never holds both. */
  private Index rebuild(Key key, List<LiveRows> pieces) {
    scheduler.released(drop(key) * schema.size());
    return Index.build(schema.scales(), pieces, scheduler);
  }

  /** Returns how many records the index had. */
  private synchronized long drop(Key key) {
    Kept dropped = indexes.remove(key.partitions);
    return dropped == null ? 0 : dropped.index.records();
  }
}
