package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import aloof.index.build.Transformer;
import aloof.index.store.IndexStore;
import aloof.index.store.Memory;
import aloof.model.Entry;
import aloof.model.Limits;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.bank.BankScorer;
import aloof.solve.bank.BankSolver;
import aloof.solve.bank.DisclosureLog;
import aloof.solve.bank.DisclosureLog.Candidate;
import aloof.solve.bank.DisclosureLog.Room;
import aloof.solve.bank.Machines;
import aloof.solve.bank.Notary;
import aloof.solve.bank.OwnLists;
import aloof.solve.consortium.Banks;
import aloof.solve.consortium.Hub;
import aloof.solve.consortium.Outcome;
import aloof.solve.consortium.RunGroup;
import aloof.solve.consortium.RunKeeper;
import aloof.solve.consortium.RunKeeper.Precedent;
import aloof.solve.consortium.ScoreSolver;
import aloof.solve.proof.ProofStore;
import aloof.solve.protocol.RunHeap;
import aloof.solve.shard.NodeSolver;
import aloof.synthetic.Generator;
import aloof.task.Scheduler;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The production solvers joined by plain calls, with no store, ledger or network. One partition a
 * node.
 */
final class MemoryConsortium implements Banks {
  record Result(Outcome outcome, Progress progress, long disclosed, long bytes) {
    List<Entry> list() {
      return assertInstanceOf(Outcome.Proposal.class, outcome, outcome::toString).list();
    }
  }

  /** Thrown at a hub in waves, it has another take over the run. */
  static final class HubLost extends RuntimeException {}

  /** What the machines and the network add to each step. */
  interface Hardware {
    Scheduler scheduler(int bank, int node);

    default ShardReply atNode(int bank, int node, ShardRequest request, Supplier<ShardReply> work) {
      return work.get();
    }

    default BankReply atGateway(int bank, BankRequest request, Supplier<BankReply> work) {
      return work.get();
    }
  }

  private final Hardware hardware;

  /** By bank, then by node. Changing it makes the next snapshot. */
  final List<List<List<LiveRows>>> data = new ArrayList<>();

  /** That of the next snapshot. */
  volatile Schema schema;

  final List<BankSolver> gateways = new CopyOnWriteArrayList<>();
  final List<OwnLists> ownLists = new ArrayList<>();
  volatile long cap = -1;

  /** Whether the cap also binds a run's own records, however free they are, as a bank's does. */
  boolean capsOwn;

  /** Ends with the lists that come before the next run's at the cap. */
  CompletableFuture<Boolean> earlierLists = CompletableFuture.completedFuture(true);

  /** False is like an allowance of 0. */
  boolean allowsNew = true;

  /** Every bank's position at a snapshot. */
  LongUnaryOperator positions = snapshot -> snapshot;

  /** The banks that the next run leaves out. */
  final Set<String> absent = new HashSet<>();

  /** Sees each request to a node, with the number of its bank. */
  BiConsumer<Integer, ShardRequest> watcher = (_, _) -> {};

  /** Sees each of the coordinator's requests, and the bank's reply. */
  BiConsumer<BankRequest, BankReply> listener = (_, _) -> {};

  /** The numbers of the nodes that are dead in every bank. */
  final Set<String> down = ConcurrentHashMap.newKeySet();

  /** Those that count as up, and whose replies never come. */
  final Set<String> paused = ConcurrentHashMap.newKeySet();

  /** Of each machine. */
  volatile long memoryBytes = Long.MAX_VALUE;

  /** What a run may count on at each gateway. */
  volatile long heapBytes = RunHeap.BYTES;

  /** What the gateways take for the price of a stand-in. */
  volatile Duration standInTime = Duration.ZERO;

  /** May change each request to a node. */
  UnaryOperator<ShardRequest> meddler = request -> request;

  /** Sees each request that a node has answered. */
  Consumer<ShardRequest> answered = _ -> {};

  /** May change each reply of a node. */
  UnaryOperator<ShardReply> garbler = reply -> reply;

  /** May change each request to a bank. */
  UnaryOperator<BankRequest> steerer = request -> request;

  /** The foreign points that a bank says it has room for. */
  long mostPoints = Long.MAX_VALUE;

  /** Every gateway's Raft term. A higher one makes them start afresh. */
  volatile long term = 1;

  /** What an earlier coordinator of the next run has saved as each bank's count of disclosures. */
  long savedCount;

  /** What the first bank has logged for an earlier coordinator of the next run. */
  List<RecordId> backlog = List.of();

  /** Ends the run, as a deadline does. */
  volatile boolean stopped;

  /** The calls that nodes are working on. */
  final AtomicInteger openCalls = new AtomicInteger();

  /** Sees the number of records disclosed so far after each round. */
  ObjLongConsumer<Progress> afterRound = (_, _) -> {};

  /** Sees each count of foreign points that a bank charges for. */
  ObjLongConsumer<String> charged = (_, _) -> {};

  final LongAdder nodeCalls = new LongAdder();
  final LongAdder nodeBytes = new LongAdder();

  /** Only the forecast heeds it. */
  Duration allowed = Duration.ofHours(6);

  /** For the gateways that take over, by their bank. */
  Function<String, Notary> notaries = _ -> Notary.NONE;

  private final List<Supplier<BankSolver>> starters = new ArrayList<>();
  private final List<BankSolver> replaced = new CopyOnWriteArrayList<>();
  private final Multiset<Integer> ownTerms = ConcurrentHashMultiset.create();
  private final Map<List<Integer>, Runnable> restarts = new HashMap<>();
  private final Scheduler scheduler;
  final Map<String, Set<RecordId>> disclosed = new ConcurrentHashMap<>();
  private final Map<List<Object>, List<RecordId>> logs = new ConcurrentHashMap<>();
  private final Map<String, Set<RecordId>> today = new ConcurrentHashMap<>();
  private final Map<String, Set<Candidate>> leftNow = new ConcurrentHashMap<>();
  private final Map<String, Set<Candidate>> leftEarlier = new ConcurrentHashMap<>();
  private final LongAdder bytes = new LongAdder();
  private final Map<List<Object>, RunKeeper.Precedent> lists = new HashMap<>();
  private long runs;
  private long snapshot;
  private Map<String, List<RecordId>> subjects = Map.of();
  final CountedHolders proofHolders = new CountedHolders();
  private final Map<BankSolver, BankScorer> scorers = new ConcurrentHashMap<>();

  MemoryConsortium(Schema schema, int banks, int nodes, Scheduler scheduler) {
    this(schema, Collections.nCopies(banks, nodes), scheduler);
  }

  /** With this many nodes in each bank. */
  MemoryConsortium(Schema schema, List<Integer> sizes, Scheduler scheduler) {
    this(schema, sizes, scheduler, _ -> scheduler);
  }

  /** With a scheduler for the nodes of each number. */
  MemoryConsortium(
      Schema schema, List<Integer> sizes, Scheduler scheduler, IntFunction<Scheduler> hosts) {
    this(schema, sizes, scheduler, (Hardware) (_, node) -> hosts.apply(node));
  }

  MemoryConsortium(Schema schema, List<Integer> sizes, Scheduler scheduler, Hardware hardware) {
    this.hardware = hardware;
    this.schema = schema;
    this.scheduler = scheduler;

    for (int b = 0; b < sizes.size(); b++) {
      int nodes = sizes.get(b);
      List<List<LiveRows>> bank =
          Stream.<List<LiveRows>>generate(ArrayList::new).limit(nodes).toList();
      data.add(bank);
      List<NodeSolver> solvers = new CopyOnWriteArrayList<>();
      Machines machines = machines(b, solvers);
      for (int n = 0; n < nodes; n++) {
        var parts =
            new NodeSolver.Parts(
                Integer.toString(n),
                (_, partitions, asked) -> transformed(bank.get(partitions.getFirst()), asked),
                new IndexStore(null, memory(), scheduler),
                new ProofStore("", null, proofHolders, scheduler),
                machines);
        Scheduler host = hardware.scheduler(b, n);
        solvers.add(new NodeSolver(parts, host));
        int node = n;
        restarts.put(List.of(b, n), () -> solvers.set(node, new NodeSolver(parts, host)));
      }
      ownLists.add(OwnLists.inMemory());
      String name = Generator.bankName(b);
      OwnLists lists = ownLists.getLast();
      DisclosureLog log = log(name);
      starters.add(
          () ->
              new BankSolver(
                  name, _ -> this.schema, machines, log, lists, notaries.apply(name), scheduler));
      gateways.add(starters.getLast().get());
    }
  }

  private Memory memory() {
    return new Memory() {
      @Override
      protected long total() {
        return memoryBytes;
      }
    };
  }

  BankSolver gateway(String bank) {
    return gateways.get(allNames().indexOf(bank));
  }

  /** A gateway that knows nothing of any run takes over. */
  synchronized void failOver(int bank) {
    replaced.add(gateways.set(bank, starters.get(bank).get()));
    term++;
  }

  /** The same, while the other banks' gateways go on. */
  synchronized void failOverAlone(int bank) {
    ownTerms.add(bank);
    replaced.add(gateways.set(bank, starters.get(bank).get()));
  }

  /** The node forgets its runs, and keeps its indexes and proofs. */
  void restart(int bank, int node) {
    restarts.get(List.of(bank, node)).run();
  }

  private static List<LiveRows> transformed(List<LiveRows> pieces, Schema schema) {
    var transformer = new Transformer(schema);
    return pieces.stream()
        .map(piece -> new LiveRows(transformer.view(piece.rows()), piece.dead()))
        .toList();
  }

  private Machines machines(int bank, List<NodeSolver> solvers) {
    return new Machines() {
      @Override
      public long position(long snapshot) {
        return positions.applyAsLong(snapshot);
      }

      @Override
      public long term() {
        return term + ownTerms.count(bank);
      }

      @Override
      public long heapBytes() {
        return heapBytes;
      }

      @Override
      public Duration standInTime() {
        return standInTime;
      }

      @Override
      public int partitions() {
        return solvers.size();
      }

      @Override
      public List<String> holders(int partition) {
        return IntStream.range(0, solvers.size())
            .mapToObj(i -> Integer.toString((partition + i) % solvers.size()))
            .toList();
      }

      @Override
      public boolean isUp(String node) {
        return !down.contains(node);
      }

      @Override
      public CompletableFuture<ShardReply> call(String node, ShardRequest request) {
        watcher.accept(bank, request);
        if (!isUp(node)) {
          return CompletableFuture.failedFuture(new Unavailable("The node is down."));
        }

        openCalls.incrementAndGet();
        CompletableFuture<ShardReply> work =
            scheduler.fork(
                "node",
                () -> {
                  try {
                    int number = Integer.parseInt(node);
                    ShardReply reply =
                        hardware.atNode(
                            bank,
                            number,
                            request,
                            () -> solvers.get(number).handle(meddler.apply(request)));
                    nodeCalls.increment();
                    nodeBytes.add(request.getSerializedSize() + reply.getSerializedSize());
                    answered.accept(request);
                    return garbler.apply(reply);
                  } finally {
                    openCalls.decrementAndGet();
                  }
                });
        return work.thenCompose(reply -> paused.contains(node) ? new CompletableFuture<>() : work);
      }
    };
  }

  private DisclosureLog log(String bank) {
    Map<Long, Long> points = new ConcurrentHashMap<>();
    return new DisclosureLog() {
      @Override
      public Room room(long run, long records) {
        long most = cap < 0 ? Limits.defaultDisclosureCap(records) : cap;
        long left = most - counted().size();
        return allowsNew
            ? new Room(left, most, String.format("its cap of %,d records", most))
            : new Room(0, left, most, "its allowance of 0 new records");
      }

      @Override
      public synchronized boolean isFree(long run, RecordId id) {
        return counted().contains(id);
      }

      private Set<RecordId> counted() {
        return today.computeIfAbsent(bank, _ -> ConcurrentHashMap.newKeySet());
      }

      @Override
      public boolean isNew(long run, RecordId id, long fingerprint) {
        return !leftEarlier.getOrDefault(bank, Set.of()).contains(new Candidate(id, fingerprint));
      }

      @Override
      public Optional<String> chargePoints(long run, long total) {
        charged.accept(bank, total);
        points.merge(run, total, Math::max);
        return Optional.empty();
      }

      @Override
      public long points(long run) {
        return points.getOrDefault(run, 0L);
      }

      @Override
      public Optional<String> limitOnPoints(long run, long total) {
        return Optional.of("its limit on points").filter(_ -> total > mostPoints);
      }

      @Override
      public synchronized long count(long run) {
        return disclosed.getOrDefault(bank, Set.of()).size();
      }

      @Override
      public synchronized List<RecordId> ids(long run) {
        return logs.getOrDefault(
            List.of(bank, run), List.copyOf(disclosed.getOrDefault(bank, Set.of())));
      }

      @Override
      public synchronized int record(long run, List<Candidate> batch, long records) {
        long most = room(run, records).most();
        Set<RecordId> out = disclosed.computeIfAbsent(bank, _ -> new LinkedHashSet<>());
        int taken = 0;
        while (taken < batch.size()
            && (counted().size() < most || isFree(run, batch.get(taken).id()))
            && (allowsNew || !isNew(run, batch.get(taken).id(), batch.get(taken).fingerprint()))
            && (!capsOwn || out.size() < most)) {
          counted().add(batch.get(taken).id());
          out.add(batch.get(taken).id());
          leftNow.computeIfAbsent(bank, _ -> ConcurrentHashMap.newKeySet()).add(batch.get(taken++));
        }
        return taken;
      }
    };
  }

  @Override
  public List<String> names() {
    return allNames().stream().filter(name -> !absent.contains(name)).toList();
  }

  private List<String> allNames() {
    return IntStream.range(0, gateways.size()).mapToObj(Generator::bankName).toList();
  }

  @Override
  public CompletableFuture<BankReply> call(String bank, BankRequest request) {
    return scheduler.fork(
        "bank",
        () -> {
          BankSolver gateway = gateway(bank);
          BankReply reply =
              request.getQuestion().getMethod() == Question.Method.SCORE
                  ? scorers
                      .computeIfAbsent(gateway, _ -> new BankScorer(bank, gateway, log(bank)))
                      .handle(steerer.apply(request), subjects.getOrDefault(bank, List.of()))
                  : hardware.atGateway(
                      allNames().indexOf(bank),
                      request,
                      () -> gateway.handle(steerer.apply(request), allowed));
          bytes.add(request.getSerializedSize() + reply.getSerializedSize());
          listener.accept(request, reply);
          return reply;
        });
  }

  /** Gives each node an even share of each bank's records. */
  void generate(Generator generator) {
    add(generator, _ -> 0, generator::count);
  }

  private void add(Generator generator, IntToLongFunction firsts, IntToLongFunction counts) {
    for (int b = 0; b < data.size(); b++) {
      int bank = b;
      int nodes = data.get(bank).size();
      long first = firsts.applyAsLong(bank);
      long count = counts.applyAsLong(bank);
      IntStream.range(0, nodes)
          .parallel()
          .forEach(
              node -> {
                long from = first + count * node / nodes;
                int rows = (int) (first + count * (node + 1) / nodes - from);
                float[] values = new float[rows * generator.schema().size()];
                generator.fill(bank, from, rows, values);
                long[] ids =
                    LongStream.range(from, from + rows)
                        .map(row -> generator.id(bank, row))
                        .toArray();
                data.get(bank)
                    .get(node)
                    .add(
                        new LiveRows(
                            new MemoryRows(
                                "rows from " + from + " to " + (from + rows),
                                generator.schema().size(),
                                ids,
                                values,
                                null),
                            new BitSet()));
              });
    }
  }

  /** How many different records have left in all runs. */
  long everDisclosed() {
    return leftNow.values().stream().mapToLong(Set::size).sum();
  }

  /** Cuts each bank's log of the present run short, as putting an old folder back does. */
  void forgetDisclosures() {
    disclosed.clear();
  }

  /** Puts other records in the places of the present run's log, as another copy of a bank may. */
  void reorderDisclosures() {
    disclosed.replaceAll((_, ids) -> new LinkedHashSet<>(List.copyOf(ids).reversed()));
  }

  /** Whether no earlier run has let out the record behind a token of this one. */
  boolean isNew(String bank, int token) {
    RecordId id = log(bank).ids(runs).get(token);
    return leftEarlier.getOrDefault(bank, Set.of()).stream().noneMatch(old -> old.id().equals(id));
  }

  /** Those of the last run. */
  List<RecordId> disclosedIds() {
    return disclosed.values().stream().flatMap(Set::stream).toList();
  }

  /** The most records that one bank disclosed in the last run. */
  int mostDisclosed() {
    return disclosed.values().stream().mapToInt(Set::size).max().orElse(0);
  }

  Result score(String bank, List<RecordId> ids, int neighbors) {
    subjects = Map.of(bank, ids);
    return run(
        Question.newBuilder()
            .setMethod(Question.Method.SCORE)
            .setTop(ids.size())
            .setNeighbors(neighbors));
  }

  /** On a new snapshot, and a day after the last run: the cap counts nothing of that. */
  Result run(Question.Builder question) {
    snapshot = runs + 1;
    nextDay();
    return rerun(question);
  }

  /** The caps count nothing that has left so far. */
  void nextDay() {
    today.clear();
  }

  /** On an earlier run's snapshot, whose records must have been put back. */
  Result rerun(Question.Builder question, RunKeeper.Precedent first) {
    snapshot = first.question().getSnapshot();
    lists.put(kind(question), first);
    return rerun(question);
  }

  /** Takes this for the last committed run of its kind. */
  void remember(RunKeeper.Precedent like) {
    lists.put(kind(like.question().toBuilder()), like);
  }

  /** The last committed run of a like question. */
  RunKeeper.Precedent last(Question.Builder question) {
    return Objects.requireNonNull(lists.get(kind(question)));
  }

  private static List<Object> kind(Question.Builder question) {
    return List.of(
        question.getMethod(), question.getTop(), question.getNeighbors(), question.hasWindow());
  }

  /** On the last run's snapshot, and under the same cap as that. */
  Result rerun(Question.Builder question) {
    disclosed.forEach((bank, ids) -> logs.put(List.of(bank, runs), List.copyOf(ids)));
    runs++;
    disclosed.clear();
    if (!backlog.isEmpty()) {
      disclosed.put(Generator.bankName(0), new LinkedHashSet<>(backlog));
    }
    leftNow.forEach((bank, all) -> leftEarlier.put(bank, Set.copyOf(all)));
    bytes.reset();
    Progress[] last = {Progress.getDefaultInstance()};
    List<Object> kind = kind(question);
    RunKeeper keeper =
        new RunKeeper() {
          @Override
          public void save(int round) {
            afterRound.accept(last[0], disclosed.values().stream().mapToLong(Set::size).sum());
          }

          @Override
          public long logged(String bank) {
            return savedCount;
          }

          @Override
          public Optional<Precedent> precedent() {
            return Optional.ofNullable(lists.get(kind));
          }

          @Override
          public void report(Progress progress) {
            last[0] = progress;
          }

          @Override
          public boolean stopped() {
            return stopped;
          }
        };
    try {
      Outcome outcome =
          question.getMethod() == Question.Method.SCORE
              ? new ScoreSolver(
                      question.setRun(runs).setSnapshot(snapshot).build(),
                      Iterables.getOnlyElement(subjects.keySet()),
                      this,
                      keeper,
                      scheduler)
                  .solve()
              : inWaves(question.setRun(runs).setSnapshot(snapshot).build(), keeper);
      if (outcome instanceof Outcome.Proposal proposal) {
        lists.merge(
            kind,
            RunKeeper.Precedent.of(question.build(), proposal),
            (old, now) ->
                RunKeeper.Precedent.isRepeated(old.question(), now.question()) ? old : now);
      }
      return new Result(
          outcome, last[0], disclosed.values().stream().mapToLong(Set::size).sum(), bytes.sum());
    } finally {
      gateways.forEach(gateway -> gateway.forget(runs));
      replaced.forEach(gateway -> gateway.forget(runs));
      scorers.values().forEach(scorer -> scorer.forget(runs));
    }
  }

  /** As in a {@link RunGroup}, a hub that has lost the run's key begins again. */
  private Outcome inWaves(Question question, RunKeeper keeper) {
    while (true) {
      try {
        return new Hub(question, this, keeper, new Hub.Earlier(earlierLists, 0), scheduler).solve();
      } catch (HubLost | Unavailable _) {
        // The next one starts from nothing.
      }
    }
  }
}
