package aloof.server;

import aloof.index.store.IndexStore;
import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.coordinator.Banks;
import aloof.solve.coordinator.HintStore;
import aloof.solve.coordinator.Outcome;
import aloof.solve.coordinator.RunKeeper;
import aloof.solve.coordinator.RunSolver;
import aloof.solve.gateway.BankSolver;
import aloof.solve.gateway.DisclosureLog;
import aloof.solve.gateway.Machines;
import aloof.solve.node.NodeSolver;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Runs between two make-believe banks inside one process, so that the JVM compiles the solver. It
 * has no network, ledger or disk to write to, so nothing leaves and nothing is kept.
 */
public final class Rehearsal {
  private static final List<String> BANKS = List.of("first", "second");
  private static final int TOP = 300;
  private static final int NEIGHBORS = 50;

  /** These two end a run on hard data, which would go on for minutes. */
  private static final int CAP = 2000;

  private static final int ROUNDS = 4;

  private final Schema schema;
  private final List<? extends Rows> pieces;
  private final Scheduler scheduler;
  private final List<NodeSolver> nodes;
  private final HintStore hintStore;
  private long runs;

  /** No id may occur twice in the pieces. */
  public Rehearsal(Schema schema, List<? extends Rows> pieces, Scheduler scheduler) {
    this.schema = schema;
    this.pieces = pieces;
    this.scheduler = scheduler;
    hintStore = new HintStore(scheduler);
    nodes =
        IntStream.range(0, BANKS.size())
            .mapToObj(
                b ->
                    new NodeSolver(
                        schema,
                        (night, _) -> held(b, night),
                        IndexStore.inMemory(scheduler),
                        scheduler))
            .toList();
  }

  /** The second night brings the last piece and deletes some records. */
  private List<LiveRows> held(int bank, long night) {
    List<LiveRows> held = new ArrayList<>();
    for (int p = bank; p < pieces.size() - (night == 1 ? 1 : 0); p += BANKS.size()) {
      BitSet dead = new BitSet();
      for (int row = 0; night > 1 && row < pieces.get(p).count(); row += 50) {
        dead.set(row);
      }
      held.add(new LiveRows(pieces.get(p), dead));
    }
    return held;
  }

  /** Blocks until a run on the first or second night has ended. */
  public Outcome run(int night, boolean cold) {
    Question question =
        Question.newBuilder()
            .setRun(++runs)
            .setSnapshot(night)
            .setMethod(Question.Method.LADDER)
            .setTop(TOP)
            .setNeighbors(NEIGHBORS)
            .setCold(cold)
            .build();
    List<BankSolver> gateways =
        IntStream.range(0, BANKS.size())
            .mapToObj(b -> gateway(BANKS.get(b), nodes.get(b)))
            .toList();
    try {
      return new RunSolver(question, new Gateways(gateways), new Keeper(), hintStore, scheduler)
          .solve();
    } finally {
      gateways.forEach(gateway -> gateway.forget(question.getRun()));
    }
  }

  private BankSolver gateway(String bank, NodeSolver node) {
    return new BankSolver(bank, schema, new OneNode(node), new Log(), scheduler);
  }

  private final class Gateways implements Banks {
    private final List<BankSolver> gateways;

    Gateways(List<BankSolver> gateways) {
      this.gateways = gateways;
    }

    @Override
    public List<String> names() {
      return BANKS;
    }

    @Override
    public CompletableFuture<BankReply> call(String bank, BankRequest request) {
      return scheduler.fork(
          "rehearse", () -> gateways.get(BANKS.indexOf(bank)).handle(request, Duration.ofDays(1)));
    }
  }

  private final class OneNode implements Machines {
    private final NodeSolver node;

    OneNode(NodeSolver node) {
      this.node = node;
    }

    @Override
    public long position(long snapshot) {
      return snapshot;
    }

    @Override
    public int partitions() {
      return 1;
    }

    @Override
    public List<String> holders(int partition) {
      return List.of("node");
    }

    @Override
    public boolean isUp(String name) {
      return true;
    }

    @Override
    public CompletableFuture<ShardReply> call(String name, ShardRequest request) {
      return scheduler.fork("rehearse", () -> node.handle(request));
    }
  }

  private static final class Log implements DisclosureLog {
    private final Set<RecordId> logged = new LinkedHashSet<>();

    @Override
    public Room room(long run, long records) {
      return new Room(CAP - count(run), CAP, "its cap");
    }

    @Override
    public synchronized boolean isFree(long run, RecordId id) {
      return logged.contains(id);
    }

    @Override
    public Optional<String> chargePoints(long run, long total) {
      return Optional.empty();
    }

    @Override
    public synchronized long count(long run) {
      return logged.size();
    }

    @Override
    public synchronized List<RecordId> ids(long run) {
      return List.copyOf(logged);
    }

    @Override
    public synchronized int record(long run, List<RecordId> ids, long records) {
      int taken = 0;
      while (taken < ids.size() && (logged.size() < CAP || logged.contains(ids.get(taken)))) {
        logged.add(ids.get(taken++));
      }
      return taken;
    }
  }

  private static final class Keeper implements RunKeeper {
    private volatile int round;

    @Override
    public List<Entry> saved() {
      return List.of();
    }

    @Override
    public void save(int ended, List<Entry> scored) {
      round = ended;
    }

    @Override
    public int round() {
      return round;
    }

    @Override
    public void report(Progress progress) {}

    @Override
    public boolean stopped() {
      return round > ROUNDS;
    }
  }
}
