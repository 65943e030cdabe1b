package aloof.solve.shard;

import aloof.index.store.IndexStore;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.Invariant;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.proof.ProofStore;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.EndedRuns;
import aloof.solve.protocol.Nodes;
import aloof.solve.protocol.RunScheduler;
import aloof.task.Scheduler;
import aloof.timeline.Marks;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A node's side of all runs. */
public final class NodeSolver {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  /** A gateway that dies can't say that its run has ended. */
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(30);

  /** Another run needs the memory sooner. An idle run that does go on only repeats its work. */
  private static final Duration IDLE_LIMIT_FOR_ROOM = Duration.ofMinutes(2);

  /** Steps that compute take at most one in this many parts of the runs' heap. */
  private static final int WORKING_PARTS = 4;

  /**
   * A node's own objects and the gaps beside large arrays, which a small heap's fifth can't hold.
   */
  private static final long PROCESS_BYTES = 64 << 20;

  /** What a node gives its solver. {@code peers} reaches the bank's other nodes. */
  public record Parts(
      String name, Holdings holdings, IndexStore indexes, ProofStore proofs, Nodes peers) {}

  private static final class Session {
    final NodeRun run;
    final boolean aside;

    /** The bytes that each classic shard has claimed, by its partitions. */
    final Map<List<Integer>, Long> claims = new HashMap<>();

    long ladderBytes;

    int calls;
    long usedAt;

    /** Repeated from then on, since the first reply may be lost or overtaken by a failure. */
    volatile @Nullable ShardReply broken;

    Session(NodeRun run, boolean aside) {
      this.run = run;
      this.aside = aside;
    }

    long bytes() {
      return claims.values().stream().reduce(ladderBytes, Long::sum);
    }
  }

  private final Parts parts;

  /** What all runs may hold together, with the stand-ins' shards. */
  private final long heapBytes;

  /** What they may hold after a ladder has grown, whose count is less sure than a classic claim. */
  private final long ladderLimit;

  private final WorkingMemory working;
  private final Scheduler scheduler;
  private final Map<Long, Session> sessions = new LinkedHashMap<>();
  private final EndedRuns ended = new EndedRuns();

  /** Shared by the runs that overlap, since their indexes share the memory. */
  private volatile Set<List<Integer>> granted = new HashSet<>();

  private long lastRun;
  private volatile Marks marks = Marks.NONE;

  public NodeSolver(Parts parts, Scheduler scheduler) {
    this(parts, Runtime.getRuntime().maxMemory() / 5 * 4, PROCESS_BYTES, scheduler);
  }

  NodeSolver(Parts parts, long heapBytes, long processBytes, Scheduler scheduler) {
    this.heapBytes = heapBytes;
    this.parts = parts;
    this.scheduler = scheduler;
    ladderLimit = heapBytes - Math.min(heapBytes / 2, processBytes);
    working =
        new WorkingMemory(
            () -> Math.min(heapBytes / WORKING_PARTS, ladderLimit - held()), scheduler);
  }

  public void timeWith(Marks recorder) {
    marks = recorder;
  }

  /** Blocks until the answer is ready. Safe to repeat. */
  public ShardReply handle(ShardRequest request) {
    try {
      return BrokenInvariant.checkSize(answer(request));
    } catch (RuntimeException e) {
      if (!BrokenInvariant.isBug(e)) {
        throw e;
      }
      // Over the network, any exception would look like an outage and be retried.
      long run = request.getQuestion().getRun();
      LOG.log(System.Logger.Level.ERROR, "Run " + run + " broke an invariant", e);
      return noteBroken(run, BrokenInvariant.of(e).invariant());
    }
  }

  public synchronized boolean hasRuns() {
    return !sessions.isEmpty();
  }

  private synchronized ShardReply noteBroken(long run, Invariant invariant) {
    ShardReply reply = ShardReply.newBuilder().setBroken(invariant).build();
    Session session = sessions.get(run);
    if (session != null) {
      session.broken = reply;
    }
    return reply;
  }

  private ShardReply answer(ShardRequest request) {
    long run = request.getQuestion().getRun();
    if (request.getStepCase() == ShardRequest.StepCase.STEP_NOT_SET) {
      // See Silence.
      return ShardReply.getDefaultInstance();
    }
    if (request.getForget()) {
      forget(run);
      return ShardReply.getDefaultInstance();
    }
    if (run == 0) {
      // Outside a run, such as for an explanation, there is nothing to remember.
      return newRun(request).handle(request);
    }
    Session session = enter(run, request);
    try {
      ShardReply reply =
          Objects.requireNonNullElseGet(session.broken, () -> session.run.handle(request));
      claimLadder(run);
      return reply;
    } finally {
      synchronized (this) {
        session.calls--;
        session.usedAt = scheduler.nanos();
      }
    }
  }

  private NodeRun newRun(ShardRequest first) {
    long run = first.getQuestion().getRun();
    return new NodeRun(
        parts,
        Schema.from(first.getQuestion().getSchema()),
        (node, request) ->
            node.equals(parts.name)
                ? scheduler.fork("own share", () -> handle(request))
                : parts.peers.call(node, request),
        new NodeRun.Heap(
            (partitions, bytes) -> claim(run, partitions, bytes),
            () -> claimLadder(run),
            working.gate(first.getQuestion().getAside())),
        granted,
        run == 0 || first.getQuestion().getMethod() == Question.Method.SCORE ? Marks.NONE : marks,
        new RunScheduler(scheduler));
  }

  /** A claim replaces its shard's last one, and ends with its session. */
  private synchronized void claim(long run, List<Integer> partitions, long bytes) {
    Session own = sessions.get(run);
    if (own == null) {
      throw new Unavailable("The run has ended.");
    }
    own.claims.remove(partitions);
    long all = makeRoom(own, bytes, heapBytes);
    if (all > heapBytes) {
      throw new Refusal(
          "The classic method needs %,d MB of memory on one machine, which has too little.%s The ladder needs next to none."
              .formatted(
                  all / 1_000_000,
                  all > bytes
                      ? " That counts other runs, and the machines that it stands in for."
                      : ""));
    }
    own.claims.put(partitions, bytes);
  }

  /** Nobody knows beforehand how many records will stay open, so a ladder counts as it grows. */
  private synchronized void claimLadder(long run) {
    Session own = sessions.get(run);
    if (own == null) {
      return;
    }
    long bytes = own.run.ladderBytes();
    long more = bytes - own.ladderBytes;
    long all = more > 0 ? makeRoom(own, more, ladderLimit) : 0;
    if (all > ladderLimit) {
      throw new Refusal(
          "The runs on one machine need %,d MB of memory, %,d of it for this one, and it has too little."
              .formatted(all / 1_000_000, bytes / 1_000_000));
    }
    own.ladderBytes = bytes;
  }

  /**
   * What all runs would hold if one took this much more. Those that are set aside give way to the
   * schedule's, and start again as after a restart of the node.
   */
  private long makeRoom(Session own, long more, long limit) {
    long all = held() + more;
    for (var others = sessions.values().iterator();
        all > limit && !own.aside && others.hasNext(); ) {
      Session other = others.next();
      if (other.aside && other.bytes() > 0) {
        others.remove();
        other.run.end();
        all -= other.bytes();
      }
    }
    return all;
  }

  private synchronized long held() {
    return sessions.values().stream().mapToLong(Session::bytes).sum();
  }

  private synchronized Session enter(long run, ShardRequest request) {
    ended.check(run);
    dropIdle(run > lastRun ? IDLE_LIMIT_FOR_ROOM : IDLE_LIMIT);
    lastRun = Math.max(lastRun, run);
    if (sessions.isEmpty()) {
      granted = new HashSet<>();
    }
    Session session =
        sessions.computeIfAbsent(
            run, _ -> new Session(newRun(request), request.getQuestion().getAside()));
    session.calls++;
    return session;
  }

  /** To be called now and then, since a run holds other banks' candidates. */
  public void dropIdle() {
    dropIdle(IDLE_LIMIT);
  }

  private synchronized void dropIdle(Duration limit) {
    long now = scheduler.nanos();
    for (var all = sessions.values().iterator(); all.hasNext(); ) {
      Session old = all.next();
      if (now - old.usedAt > limit.toNanos() && old.calls == 0) {
        all.remove();
        // Its own step outlives a call that has gone on without it.
        old.run.end();
      }
    }
  }

  private synchronized void forget(long run) {
    ended.add(run);
    Session dropped = sessions.remove(run);
    if (dropped != null) {
      dropped.run.end();
    }
  }
}
