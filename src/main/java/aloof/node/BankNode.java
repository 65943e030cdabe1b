package aloof.node;

import aloof.chore.Chores;
import aloof.chore.Deadline;
import aloof.chore.Night;
import aloof.chore.Stage;
import aloof.index.build.Transformer;
import aloof.index.store.Indexer;
import aloof.index.store.Memory;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.NodeHeartbeat;
import aloof.proto.NodeReport;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Endpoint;
import aloof.rpc.Network;
import aloof.solve.local.PassingSolver;
import aloof.solve.local.Rehearsal;
import aloof.solve.proof.ProofStore;
import aloof.solve.shard.Holdings;
import aloof.solve.shard.NodeSolver;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.BankConfig;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.CatalogLeader;
import aloof.storage.catalog.CatalogService;
import aloof.storage.catalog.CopyCount;
import aloof.storage.catalog.Heartbeats;
import aloof.storage.catalog.MachineAddresses;
import aloof.storage.catalog.NeighborWatch;
import aloof.storage.catalog.Roster;
import aloof.storage.piece.Disk;
import aloof.storage.piece.PieceStore;
import aloof.storage.replica.CatalogCache;
import aloof.storage.replica.Compactor;
import aloof.storage.replica.IndexFeed;
import aloof.storage.replica.LoadChecker;
import aloof.storage.replica.LoadWarmUp;
import aloof.storage.replica.NodeHoldings;
import aloof.storage.replica.PieceFetcher;
import aloof.storage.replica.PieceService;
import aloof.storage.replica.RecordScanner;
import aloof.storage.replica.RecordService;
import aloof.storage.replica.Repairer;
import aloof.storage.replica.SchemaFit;
import aloof.storage.replica.SliceCache;
import aloof.storage.replica.SliceSender;
import aloof.storage.replica.Sweeper;
import aloof.storage.replica.Throttle;
import aloof.storage.replica.Undoer;
import aloof.task.Scheduler;
import aloof.timeline.MachinePoll;
import aloof.timeline.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Assembles one machine of a bank: its store, its solver and, on a member, the catalog. */
public final class BankNode {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Duration FEW_SECONDS = Duration.ofSeconds(3);
  private static final Duration MANY_SECONDS = Duration.ofSeconds(15);
  private static final Duration MINUTE = Duration.ofMinutes(1);

  /** With the pause of their tidying, this is within the minute in which entries must go. */
  private static final Duration PROOFS_DELAY = Duration.ofSeconds(40);

  private static final Duration FIRST_HEARTBEATS = Duration.ofMillis(250);

  /** A larger bank's quick heartbeats would swamp its members while they start. */
  private static final int MOST_NODES_TO_HURRY = 12;

  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(5);

  /** What a node has only while it is a member of the catalog. */
  private record Seat(ReplicatedLog log, Bank bank, CatalogLeader leader) {}

  private final BankConfig config;
  private final String name;
  private final String address;
  private final Network network;
  private final Scheduler scheduler;
  private final PieceStore store;
  private final Night night;
  private final BankCaller peers;
  private final CatalogCache follower;
  private final NodeHoldings holdings;
  private final Repairer repairer;
  private final Indexer indexer;
  private final NodeSolver solver;
  private final PeerWatch watch;
  private final Recorder recorder;
  private final Chores chores;
  private boolean standby;
  private volatile BooleanSupplier diskFails = () -> false;
  private volatile Optional<Seat> seat = Optional.empty();

  /**
   * Registers the node's calls and, if it is given a log, the catalog. The node reaches itself
   * through the network, like any other.
   */
  public BankNode(
      BankConfig config,
      String name,
      String address,
      Disk disk,
      Disk indexDisk,
      Memory memory,
      @Nullable ReplicatedLog log,
      Network network,
      Endpoint open,
      Scheduler scheduler) {
    this.config = config;
    this.address = address;
    this.name = name;
    this.network = network;
    this.scheduler = scheduler;
    recorder = new Recorder(scheduler);
    open.serve(MachinePoll.TIMES, (_, query) -> recorder.answer(query));
    store = new PieceStore(disk);
    store.sealOldFiles();
    peers = new BankCaller(config::members, network, scheduler);
    peers.takeTurnAs(name, config);
    night = new Night(this::hasRuns, scheduler);
    var pace = new Throttle(night, scheduler);
    watch = new PeerWatch(name, network, scheduler);
    follower = new CatalogCache(config.schema(), peers, scheduler);
    Endpoint endpoint =
        new NightCalls(new LoadPhases(whileInPlace(open), recorder), night, follower::view);
    var slices = new SliceCache(store, follower, peers, scheduler);
    var fetcher = new PieceFetcher(name, store, slices, follower, peers, scheduler);
    holdings = new NodeHoldings(name, follower, fetcher, scheduler);
    repairer = new Repairer(name, store, follower, fetcher, pace, night, scheduler);
    var sweeper = new Sweeper(name, store, follower, holdings, peers, pace, night, scheduler);
    var compactor = new Compactor(name, follower, fetcher, peers, pace, night, scheduler);
    var feed = new IndexFeed(name, store, slices, follower, fetcher, holdings, night, scheduler);
    indexer = new Indexer(indexDisk, memory, feed, scheduler);
    var proofs =
        new ProofStore(
            name, indexer.store().shelf(), new ProofHolders(follower, network), scheduler);
    solver =
        new NodeSolver(
            new NodeSolver.Parts(
                name,
                holdings,
                indexer.store(),
                proofs,
                (node, request) ->
                    BankCalls.solve(network, follower.view().placement(), node, request)),
            scheduler);
    solver.timeWith(recorder);

    new RecordService(holdings).serve(endpoint);
    new RecordScanner(holdings, indexer.store(), night, scheduler).serve(endpoint);
    new Undoer(follower, fetcher, peers, scheduler).serve(endpoint);
    slices.serve(endpoint);
    new PieceService(name, store, slices, follower, sweeper, peers, scheduler).serve(endpoint);
    var sender = new SliceSender(name, follower, peers, scheduler);
    sender.serve(endpoint);
    var checker = new LoadChecker(config.schema(), follower, fetcher, slices, sender, scheduler);
    checker.serve(endpoint);
    LoadWarmUp.serve(endpoint);
    endpoint.serve(
        BankCalls.SOLVE,
        (_, request) ->
            request.getStepCase() == ShardRequest.StepCase.STEP_NOT_SET
                ? ShardReply.getDefaultInstance()
                : solver.handle(request));
    endpoint.serve(
        BankCalls.DELIVERED,
        (_, nothing) -> {
          // In a small bank every loader says so.
          boolean first = night.stage() != Stage.LOADING;
          night.announce();
          if (first) {
            sender.openRoutes();
          }
          return nothing;
        });
    endpoint.serve(
        BankCalls.COMPACT,
        (_, request) -> {
          compactor.finish(request.getLeftOutList());
          sweeper.reclaim();
          sweeper.erase();
          slices.sweep();
          indexer.erase();
          proofs.erase(feed);
          repairer.replaceUnerased();
          return BankCalls.VOID;
        });
    endpoint.serve(BankCalls.SCRUB, (_, _) -> repairer.scrubNow());
    endpoint.serve(BankCalls.PROOFS, (_, request) -> proofs.handle(request));
    serveBacktests(endpoint);

    chores = new Chores(night, scheduler);
    chores.always("heartbeat", FIRST_HEARTBEATS, this::sendHeartbeats);
    chores.always("end of idle runs", MINUTE, solver::dropIdle);
    var neighbor = new NeighborWatch(name, config, network, scheduler);
    chores.always(
        "watch of the neighbor",
        SECOND,
        () -> neighbor.step(follower.view().placement(), follower.down()));
    always("watch of the routes", SECOND, this::watchRoutes);
    always("sweep of slices", FEW_SECONDS, slices::sweep);
    // Copies must not wait for a night's end, so runs only slow these.
    always("repair", SECOND, () -> repairer.restore(pace::spend));
    always("hand-over", FEW_SECONDS, sweeper::dropSpares);
    // These keep deadlines of their own, since only some of their work may wait.
    always("scrub", MANY_SECONDS, repairer::scrubSlowly);
    always("sweep", FEW_SECONDS, sweeper::sweep);
    always("compaction", FEW_SECONDS, compactor::step);
    always("indexing", SECOND, indexer::step);
    betweenNights("search for dead rows", SECOND, Duration.ofMinutes(5), _ -> holdings.prepare());
    betweenNights(
        "filtering of ids",
        MANY_SECONDS,
        Duration.ofMinutes(15),
        deadline -> {
          if (!feed.isLoading()) {
            checker.prepare(name, deadline::check);
          }
        });
    betweenNights(
        "saving of proofs",
        SECOND,
        PROOFS_DELAY,
        deadline -> {
          proofs.save();
          // Each time writes whole files on three machines.
          deadline.reset();
        });
    betweenNights(
        "tidying of proofs",
        MANY_SECONDS,
        PROOFS_DELAY,
        deadline -> proofs.tidy(feed, () -> !deadline.admits()));

    if (log != null) {
      standBy(true);
      takeSeat(log, open);
    }
  }

  private void always(String chore, Duration pause, Runnable turn) {
    chores.always(
        chore,
        pause,
        () -> {
          requireInPlace();
          turn.run();
        });
  }

  private void betweenNights(
      String chore, Duration pause, Duration delay, Consumer<Deadline> turn) {
    chores.betweenNights(
        chore,
        pause,
        delay,
        deadline -> {
          requireInPlace();
          turn.accept(deadline);
        });
  }

  public Stage stage() {
    return night.stage();
  }

  private boolean inRun() {
    return night.stage().inRun();
  }

  private boolean hasRuns() {
    return solver.hasRuns();
  }

  private Endpoint whileInPlace(Endpoint open) {
    return open.checking((_, _) -> requireInPlace());
  }

  /** Why this process may not serve at its address, if it may not. */
  public Optional<String> misplaced() {
    return MachineAddresses.objection(
        follower.view().placement(),
        BankMachine.newBuilder()
            .setName(name)
            .setAddress(address)
            .setCopy(config.copy().value())
            .build());
  }

  /** What it stored would count as a copy on the registered host. */
  private void requireInPlace() {
    if (misplaced().isPresent()) {
      // It may have been moved here since.
      var _ = follower.current(List.of());
      misplaced()
          .ifPresent(
              why -> {
                throw new Unavailable(why);
              });
    }
  }

  private void serveBacktests(Endpoint endpoint) {
    var passing =
        new PassingSolver(
            () ->
                new NodeSolver.Parts(
                    name,
                    holdings::readUnpinned,
                    indexer.store().temporary(),
                    ProofStore.inMemory(scheduler),
                    (node, request) ->
                        BankCalls.solve(
                            network,
                            follower.view().placement(),
                            BankCalls.BACKTEST,
                            node,
                            request)),
            scheduler);
    endpoint.serve(
        BankCalls.BACKTEST, (_, request) -> night.duringRun(() -> passing.handle(request)));
  }

  /**
   * Readies the node to be a member of the catalog. Call it before {@link #start}.
   *
   * @param willing whether it may be chosen for a lost member's seat
   */
  public void standBy(boolean willing) {
    standby = willing;
    chores.always("catalog leader", SECOND, () -> seat.ifPresent(held -> held.leader().step()));
  }

  /** Registers the catalog with a log that has yet to start, and its calls with the endpoint. */
  public void takeSeat(ReplicatedLog log, Endpoint endpoint) {
    var catalog = new Catalog();
    var roster = new Roster(scheduler);
    log.register(catalog);
    var bank = new Bank(config, catalog, roster, log, network, scheduler);
    new CatalogService(name, bank, catalog, roster, log, scheduler)
        .serve(new LoadPhases(endpoint, recorder));
    seat =
        Optional.of(new Seat(log, bank, new CatalogLeader(bank, catalog, roster, log, scheduler)));
  }

  public void leaveSeat() {
    seat = Optional.empty();
  }

  /** Starts the background work, which ends when the scheduler stops. Never blocks. */
  public void start() {
    chores.start();
  }

  /** Whether the node has heard from the catalog. */
  public boolean ready() {
    return follower.view().head().getRevision() > 0;
  }

  public NodeReport report() {
    return repairer.report().toBuilder().setFailing(diskFails.getAsBoolean()).build();
  }

  /** While its disk fails, the node is replaced like a silent one, and still serves what it can. */
  public void watchDisk(BooleanSupplier fails) {
    diskFails = fails;
  }

  /** Blocks until the node has warmed up on its own records, or a run has come first. */
  public void warmUp() {
    Schema schema = ready() ? BankSchemas.inForce(follower.view().head()) : config.schema();
    // Pieces from before a change of schema may have another width, or other empty values.
    LongFunction<List<? extends Rows>> sample =
        records ->
            store.sample(records).stream()
                .filter(piece -> SchemaFit.suits(piece, schema))
                .map(new Transformer(schema)::view)
                .toList();
    indexer.warmUp(
        schema.scales(),
        sample,
        rows -> {
          Rehearsal.run(rows, schema, this::inRun, scheduler);
          ProofStore.warmUp(rows, schema.scales(), () -> stage().isBusy());
          // Only now, since a node that starts with all of its bank doesn't know its peers at once.
          Greetings greetings = new Greetings(follower.view().placement(), network, scheduler);
          if (greetings.placement().partitions() > 0) {
            greetings.toPeers();
            greetings.toItself(name, this::inRun);
            new LoadWarmUp(address, network, scheduler)
                .run(rows, schema.size(), () -> stage() == Stage.LOADING || inRun());
          }
        });
  }

  /** See {@link PieceStore#sample}. */
  public List<? extends Rows> sample(long records) {
    return store.sample(records);
  }

  public Recorder recorder() {
    return recorder;
  }

  public Holdings holdings() {
    return holdings;
  }

  /** Only on a member of the catalog. */
  public Bank bank() {
    return seat.orElseThrow(
            () -> new IllegalStateException("This node is not a member of its bank's catalog."))
        .bank();
  }

  private void watchRoutes() {
    watch.step(follower.view().head().getLayout().getMachinesList(), follower.down());
  }

  /** Every member hears every node, so that a new leader knows at once who is up. */
  private void sendHeartbeats() {
    var beat =
        NodeHeartbeat.newBuilder()
            .setAddress(address)
            .setCopy(config.copy().value())
            .setRack(config.rack(name))
            .setStandby(standby)
            .setSlow(scheduler.isSlow())
            .setVoting(seat.filter(held -> held.log().voting()).isPresent())
            .setReport(report())
            .addAllCannotCall(watch.unreachable())
            .build();
    for (String member : config.members()) {
      var _ =
          network
              .call(member, BankCalls.HEARTBEAT, beat, HEARTBEAT_TIMEOUT)
              .thenAccept(
                  reply -> {
                    peers.noteSlow(reply.getSlowList());
                    follower.hear(reply);
                  });
    }
    if (CopyCount.isInformed(beat.getReport()) || config.nodes().size() > MOST_NODES_TO_HURRY) {
      int machines =
          ready() ? follower.view().head().getLayout().getMachinesCount() : config.nodes().size();
      scheduler.sleep(Heartbeats.scaled(SECOND, machines).minus(FIRST_HEARTBEATS));
    }
  }
}
