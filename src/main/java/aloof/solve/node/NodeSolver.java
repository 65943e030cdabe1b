package aloof.solve.node;

import aloof.index.search.Index;
import aloof.index.store.IndexStore;
import aloof.index.store.Shard;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.EndedRuns;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A node's side of all runs. */
public final class NodeSolver {
  /** A gateway that dies can't say that its run has ended. */
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(30);

  /** Another run needs the memory sooner. An idle run that does go on only repeats its work. */
  private static final Duration IDLE_LIMIT_FOR_ROOM = Duration.ofMinutes(2);

  private record Key(long run, long position, List<Integer> partitions) {}

  private static final class Session {
    final CompletableFuture<ShardRun> opened = new CompletableFuture<>();
    int calls;
    long usedAt;
  }

  private final Schema schema;
  private final Holdings holdings;
  private final IndexStore indexes;
  private final Scheduler scheduler;
  private final Map<Key, Session> sessions = new LinkedHashMap<>();
  private final EndedRuns ended = new EndedRuns();
  private long lastRun;

  public NodeSolver(Schema schema, Holdings holdings, IndexStore indexes, Scheduler scheduler) {
    this.schema = schema;
    this.holdings = holdings;
    this.indexes = indexes;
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
    Session session = enter(key, fresh);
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

  private synchronized Session enter(Key key, Session fresh) {
    ended.check(key.run);
    long now = scheduler.nanos();
    Duration limit = key.run > lastRun ? IDLE_LIMIT_FOR_ROOM : IDLE_LIMIT;
    lastRun = Math.max(lastRun, key.run);
    sessions.values().removeIf(old -> now - old.usedAt > limit.toNanos() && old.calls == 0);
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
    Index index =
        indexes.open(
            new Shard(key.partitions, key.position, pieces, schema.scales()),
            key.run,
            question.getCold());
    return new ShardRun(question, schema, pieces, index, scheduler.nanos() - start, scheduler);
  }
}
