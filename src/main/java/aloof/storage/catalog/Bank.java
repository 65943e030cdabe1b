package aloof.storage.catalog;

import static aloof.model.Limits.COPIES;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankHealth;
import aloof.proto.BankLayout;
import aloof.proto.BankMachine;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogResult;
import aloof.proto.LoadReceipt;
import aloof.proto.MachineHealth;
import aloof.proto.PieceRef;
import aloof.proto.PositionMark;
import aloof.proto.RecordQuery;
import aloof.proto.RecordReply;
import aloof.proto.SchemaChange;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.proto.SnapshotPin;
import aloof.raft.FeatureLevel;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Network;
import aloof.solve.bank.Machines;
import aloof.storage.piece.IdKeys;
import aloof.task.Scheduler;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The whole bank, as one member of its catalog sees it. The member need not lead. */
public final class Bank implements Machines {
  /** More positions than a lost history can have used without reporting them. */
  public static final long SKIPPED_POSITIONS = 1_000_000;

  static final Duration RAFT_TIMEOUT = Duration.ofSeconds(5);

  /** What indexing a row takes on one core that has other work too. */
  private static final Duration INDEXING_A_ROW = Duration.ofNanos(2000);

  private static final Duration BEGINNING_AN_INDEX = Duration.ofSeconds(1);

  private final BankConfig config;
  private final Catalog catalog;
  private final Roster roster;
  private final ReplicatedLog log;
  private final Network network;
  private final Scheduler scheduler;
  private volatile Placement placement = new Placement(BankLayout.getDefaultInstance());
  private volatile boolean opened;
  private volatile boolean startNoted;

  /** As at the first call of {@link #lacksPieces} in its history. Guarded by this. */
  private CatalogHead firstAsked = CatalogHead.getDefaultInstance();

  public Bank(
      BankConfig config,
      Catalog catalog,
      Roster roster,
      ReplicatedLog log,
      Network network,
      Scheduler scheduler) {
    this.config = config;
    this.catalog = catalog;
    this.roster = roster;
    roster.expect(config.nodes().size());
    this.log = log;
    this.network = network;
    this.scheduler = scheduler;
  }

  /**
   * Pins the newest position for a snapshot, or returns the one pinned before. Refuses a snapshot
   * that is retired, or older than one already pinned.
   *
   * @param requestedAt by the coordinators' clock. The keep rule goes by the earlier of that and
   *     this machine's time, so that no one clock can expire a record early
   */
  public long pin(long snapshot, long requestedAt) {
    open();
    long time = Math.min(requestedAt, scheduler.now().toEpochMilli());
    return commit(CatalogCommand.newBuilder().setPinSnapshot(snapshot), time).getPosition();
  }

  /** See {@link Catalog#lastMark}. As far as this member has applied the log. */
  public PositionMark lastMark() {
    return catalog.lastMark();
  }

  /** See {@link Catalog#has}. */
  public boolean has(PositionMark mark) {
    return catalog.has(mark);
  }

  /** The stamp is 0 unless the catalog knows of a load or an expiry at this position. */
  public PositionMark mark(long position) {
    return catalog.mark(position);
  }

  /** The newest position, as far as this member has applied the log. */
  public long position() {
    return catalog.head().getPosition();
  }

  /** See {@link Catalog#lastPositionIn}. */
  public long lastPositionIn(long life, long history) {
    return catalog.lastPositionIn(life, history);
  }

  /** Adds what to run, without blocking, whenever this member's position changes. */
  public void onMove(Runnable listener) {
    catalog.onMove(listener);
  }

  /** As far as this member has applied the log. */
  public CatalogHead head() {
    return catalog.head();
  }

  /** Of the newest records, as far as this member has applied the log. */
  public String etag() {
    return Etags.format(catalog.seen());
  }

  /** Returns once this member has applied the change. */
  public void change(SchemaChange.Builder command) {
    submit(CatalogCommand.newBuilder().setSchema(command));
    log.catchUp(RAFT_TIMEOUT);
  }

  /** Raises the position without changing a record. */
  public void skipTo(long position) {
    submit(CatalogCommand.newBuilder().setSkipTo(position));
  }

  /** Ends a snapshot for good, pinned or not. Rows that only it could see are then erased. */
  public void retire(long snapshot) {
    submit(CatalogCommand.newBuilder().setRetireSnapshot(snapshot));
  }

  /** The pinned snapshots that this member knows of, in rising order. */
  public List<Long> pinned() {
    return catalog.head().getPinsList().stream().map(SnapshotPin::getSnapshot).toList();
  }

  /** Never blocks. */
  public BankHealth health() {
    return roster.health(catalog.head(), placement(), catalog.partitions(), config.members());
  }

  @Override
  public boolean hasLostRecords(long position) {
    return CopyCount.lost(placement(), machines(), catalog.partitions())
        .anyMatch(
            piece -> piece.getPosition() <= position && !piece.getHistory() && !piece.getStamps());
  }

  /**
   * Whether some listed piece is on no machine that is up. For a member that has caught up. A
   * report from before that may be about a part of the log, and says nothing of the later pieces.
   */
  public synchronized boolean lacksPieces() {
    CatalogHead head = catalog.head();
    if (firstAsked.getRevision() == 0 || firstAsked.getHistory() != head.getHistory()) {
      firstAsked = head;
    }
    var count =
        new CopyCount(
            placement(),
            health().getMachinesList(),
            machine ->
                machine.getUp() && machine.getReport().getRevision() >= firstAsked.getRevision());
    return catalog.partitions().stream()
        .anyMatch(list -> list.getPiecesCount() > 0 && count.of(list).running() == 0);
  }

  /** The part of the health that is quick to tell. */
  public List<MachineHealth> machines() {
    return roster.machines(placement(), config.members());
  }

  /** How long this member has listened in vain for a node with a working disk. */
  public Duration outage(String node) {
    return roster.outage(node);
  }

  /** Whether a machine could take a member's place now. */
  public static boolean canTakeOver(MachineHealth machine) {
    return machine.getStandby()
        && machine.getUp()
        && !machine.getRetired()
        && !machine.getMember()
        && !Roster.isFull(machine.getReport());
  }

  /** Whether the bank holds this record at the newest position that this member knows. */
  public boolean stores(RecordId id) {
    int partition = IdKeys.partition(IdKeys.of(id, config.schema().textIds()), partitions());
    for (BankMachine holder : Iterables.limit(placement().candidates(partition), COPIES)) {
      var query =
          RecordQuery.newBuilder()
              .setPosition(catalog.head().getPosition())
              .setHistory(catalog.head().getHistory())
              .setPartition(partition)
              .setId(id.bytes());
      try {
        RecordReply reply =
            scheduler.join(
                network.call(holder.getAddress(), BankCalls.FIND, query.build(), RAFT_TIMEOUT));
        if (!reply.getOutdated()) {
          return reply.getFound();
        }
      } catch (Unavailable _) {
        // The next holder may answer.
      }
    }
    throw new Unavailable("No machine that would hold the record answers.");
  }

  /** Whether this member has applied the load with this key, at this position. */
  public boolean hasLoad(String key, long position) {
    return catalog.receipt(key).filter(load -> load.getPosition() == position).isPresent();
  }

  /** Newest first. */
  public List<LoadReceipt> loads(int limit) {
    return catalog.receipts(limit);
  }

  @Override
  public long position(long snapshot) {
    if (Catalog.pinned(catalog.head(), snapshot).isEmpty()) {
      log.catchUp(RAFT_TIMEOUT);
    }
    return Catalog.position(catalog.head(), snapshot);
  }

  @Override
  public int partitions() {
    int partitions = placement().partitions();
    if (partitions == 0) {
      throw new Unavailable("The catalog of " + config.bank() + " is starting.");
    }
    return partitions;
  }

  @Override
  public List<String> holders(int partition) {
    return Lists.transform(placement().candidates(partition), BankMachine::getName);
  }

  @Override
  public boolean isUp(String node) {
    return roster.isUp(node) && !refuses(node);
  }

  /** Waiting as long as the cure would take costs at most twice the best choice in hindsight. */
  @Override
  public boolean isLost(String node) {
    return refuses(node) || (!roster.isUp(node) && roster.isDown(node, indexingTime()));
  }

  @Override
  public boolean isSlow(String node) {
    return roster.isSlow(node, Duration.ZERO) && roster.isSlow(node, indexingTime());
  }

  @Override
  public Duration standInTime() {
    return BEGINNING_AN_INDEX.plus(indexingTime());
  }

  /** Ids are hashed, so one partition is as large as another. */
  private Duration indexingTime() {
    return INDEXING_A_ROW.multipliedBy(
        catalog.partitions().stream()
            .limit(1)
            .flatMap(partition -> partition.getPiecesList().stream())
            .mapToLong(PieceRef::getRows)
            .sum());
  }

  /** Asks a machine that another has found silent. */
  void doubt(String node) {
    Optional<BankMachine> machine = placement().machine(node);
    if (machine.isPresent() && roster.doubt(node)) {
      var _ =
          network
              .call(machine.get().getAddress(), BankCalls.PING, BankCalls.VOID, BankCaller.PATIENCE)
              .thenRun(() -> roster.endDoubt(node));
    }
  }

  private boolean refuses(String node) {
    return placement.machine(node).filter(known -> network.refuses(known.getAddress())).isPresent();
  }

  @Override
  public void catchUp() {
    log.catchUp(RAFT_TIMEOUT);
  }

  @Override
  public long term() {
    return log.leaderTerm();
  }

  @Override
  public CompletableFuture<ShardReply> call(String node, ShardRequest request) {
    return BankCalls.solve(network, placement(), node, request);
  }

  /** Like {@link #call}, to the node's solver for backtests. */
  public CompletableFuture<ShardReply> callForBacktest(String node, ShardRequest request) {
    return BankCalls.solve(network, placement(), BankCalls.BACKTEST, node, request);
  }

  /** Never waits. If two threads race, the next call mends an older result. */
  Placement placement() {
    Placement current = placement.update(catalog.head().getLayout());
    placement = current;
    return current;
  }

  CatalogResult submit(CatalogCommand.Builder command) {
    open();
    if (startNoted || !(command.hasBegin() || command.hasCommit() || command.hasIfLife())) {
      return commit(command);
    }
    // See Catalog.life. Other commands may be applied by members of a release that ignores this.
    CatalogResult result = commit(command.setMemberStart(scheduler.randomLong()));
    startNoted = true;
    return result;
  }

  /** In order, and in one entry where it can. A refusal is a command's result. */
  List<CatalogResult> submitAll(List<CatalogCommand> commands) {
    List<CatalogResult> results = new ArrayList<>();
    // A command that notes this member's start goes alone, since it may be refused.
    while (results.size() < commands.size() && (!startNoted || commands.size() == 1)) {
      try {
        results.add(submit(commands.get(results.size()).toBuilder()));
      } catch (Refusal e) {
        results.add(CatalogResult.newBuilder().setRefusal(String.valueOf(e.getMessage())).build());
      }
    }
    var batch = CatalogCommand.Batch.newBuilder();
    long now = scheduler.now().toEpochMilli();
    for (CatalogCommand command : commands.subList(results.size(), commands.size())) {
      batch.addCommands(stamp(command.toBuilder(), now));
    }
    if (batch.getCommandsCount() > 0) {
      results.addAll(submit(CatalogCommand.newBuilder().setBatch(batch)).getBatchList());
    }
    return results;
  }

  /**
   * Comes before this member's first command. Nodes may have outlived a catalog that went back, and
   * would take what they know of its lost positions for the new ones.
   */
  public void open() {
    if (!opened) {
      log.catchUp(RAFT_TIMEOUT);
      if (log.mayHaveGoneBack()) {
        beginHistory();
      }
      opened = true;
    }
    found();
  }

  /** Records that the catalog may have gone back. */
  public void beginHistory() {
    if (catalog.head().getRevision() > 0) {
      commit(CatalogCommand.newBuilder().setNewHistory(scheduler.randomLong()));
    }
  }

  /** Has the layout spare the machines that it should. */
  void spareMembers() {
    BankLayout layout = catalog.head().getLayout();
    List<Integer> wanted =
        SparedMembers.wanted(layout.getMachinesList(), layout.getSparedList(), config.members());
    if (!wanted.equals(layout.getSparedList())) {
      var spare = CatalogCommand.Spare.newBuilder().addAllMachines(wanted);
      submit(CatalogCommand.newBuilder().setSpare(spare.setEpoch(layout.getEpoch())));
    }
  }

  /** Gives a new bank its first layout. Only the first such command has any effect. */
  public CatalogHead found() {
    if (catalog.head().getRevision() == 0) {
      var found =
          CatalogCommand.Found.newBuilder()
              .setPartitionsAMachine(config.partitionsAMachine())
              .setHistory(scheduler.randomLong())
              .setSchema(config.schema().toMessage());
      config
          .nodes()
          .forEach(
              (name, address) ->
                  found
                      .addMachinesBuilder()
                      .setName(name)
                      .setAddress(address)
                      .setRack(config.rack(name))
                      .setCopy(config.copy().value()));
      found.addAllSpared(
          SparedMembers.wanted(found.getMachinesList(), List.of(), config.members()));
      commit(CatalogCommand.newBuilder().setFound(found));
      log.catchUp(RAFT_TIMEOUT);
    }
    return catalog.head();
  }

  private CatalogResult commit(CatalogCommand.Builder command) {
    return commit(command, scheduler.now().toEpochMilli());
  }

  private CatalogResult commit(CatalogCommand.Builder command, long timeMillis) {
    ByteString bytes = stamp(command, timeMillis).toByteString();
    try {
      return CatalogResult.parseFrom(log.submit(catalog, level(command), bytes, RAFT_TIMEOUT));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private static CatalogCommand stamp(CatalogCommand.Builder command, long timeMillis) {
    return command.setTimeMillis(timeMillis).setNotesLife(true).build();
  }

  private static int level(CatalogCommand.Builder command) {
    return switch (command.getKindCase()) {
      case END_UNDO, SKIP_TO, BEGIN_RESTORE -> FeatureLevel.SECOND;
      case FOUND ->
          command.getFound().getSparedCount() > 0 ? FeatureLevel.SEVENTH : FeatureLevel.SECOND;
      case BEGIN_COMPACTIONS, SPARE -> FeatureLevel.SEVENTH;
      case SCHEMA -> FeatureLevel.SIXTH;
      case BATCH, EXPIRE -> FeatureLevel.SEVENTH;
      case BEGIN, COMMIT, SWAPS -> FeatureLevel.FIFTH;
      case KEEP_MILLIS, RETIRE_MACHINE, READMIT_MACHINE, AGES, NEW_HISTORY -> FeatureLevel.FOURTH;
      case PRESENT, MOVE_MACHINE -> FeatureLevel.FIFTH;
      case ABORT_TICKET -> command.getUnlessShared() ? FeatureLevel.SIXTH : FeatureLevel.FIRST;
      default -> FeatureLevel.FIRST;
    };
  }
}
