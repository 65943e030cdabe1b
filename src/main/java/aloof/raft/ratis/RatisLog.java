package aloof.raft.ratis;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.RaftCall;
import aloof.proto.RaftCommand;
import aloof.proto.RaftResult;
import aloof.proto.RaftStanding;
import aloof.proto.RaftSubmission;
import aloof.proto.Seating;
import aloof.raft.BulkFiles;
import aloof.raft.FeatureLevel;
import aloof.raft.MemberHealth;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.raft.bulk.BulkFolder;
import aloof.raft.bulk.BulkStore;
import aloof.raft.bulk.BulkTransfer;
import aloof.raft.membership.Handovers;
import aloof.raft.membership.Member;
import aloof.raft.membership.MemberCalls;
import aloof.raft.membership.RaftConfig;
import aloof.raft.membership.RaftFolder;
import aloof.rpc.Endpoint;
import aloof.rpc.Network;
import aloof.task.Failover;
import aloof.task.Scheduler;
import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ReplicatedLog} on Apache Ratis. A member is started the same way whatever its folder
 * holds: nothing, an old copy, damaged files or a current log. {@link VoteFloor} says why that is
 * safe.
 */
public final class RatisLog implements ReplicatedLog, AutoCloseable {
  private static final System.Logger LOG = System.getLogger("aloof.raft");
  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);
  private static final Duration PING_PAUSE = Duration.ofSeconds(1);
  private static final Duration ATTEMPT = Duration.ofSeconds(3);
  private static final Duration LEVEL_PAUSE = Duration.ofSeconds(1);
  private static final Duration SCRUB_PAUSE = Duration.ofMinutes(1);

  private final RaftConfig config;
  private final Network network;
  private final Scheduler scheduler;
  private final LongSupplier socketBytes;
  private final MemberCalls peers;
  private final Contacts contacts;
  private final LeaderWatch leaderWatch;
  private final StateMachines machines;
  private final FeatureLevel level;
  private final Handovers handovers;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final CompletableFuture<Void> superseded = new CompletableFuture<>();
  private final ByteString client =
      ByteString.copyFrom(ClientId.randomId().toByteString().toByteArray());
  private final AtomicLong calls = new AtomicLong();
  private volatile @Nullable MemberSupervisor keeper;
  private @Nullable VoteFloor inherited;
  private volatile long followedProcess;
  private volatile BooleanSupplier slowDisk = () -> false;

  /**
   * Serves the group's calls on the endpoint. They fail until {@link #start}.
   *
   * @param socketBytes counts the bytes exchanged with the other members
   * @param stop is told why this member can't go on, and ends the process
   */
  public RatisLog(
      RaftConfig config,
      Network network,
      Endpoint endpoint,
      Scheduler scheduler,
      LongSupplier socketBytes,
      Consumer<String> stop) {
    this.config = config;
    this.network = network;
    this.scheduler = scheduler;
    this.socketBytes = socketBytes;
    handovers = new Handovers(config.seats(), new RaftFolder(config.folder()));
    peers = new MemberCalls(config, network, handovers::founding, scheduler.randomLong() | 1);
    contacts = new Contacts(peers);
    leaderWatch = new LeaderWatch(config, peers, scheduler);
    BulkFolder bulk = new BulkFolder(config.folder().resolve("files"));
    BulkTransfer transfer = new BulkTransfer(bulk, peers, scheduler);
    transfer.serve(endpoint);
    machines = new StateMachines(new BulkStore(bulk, transfer), stop);
    level = new FeatureLevel(config.supportedLevel());
    machines.register(level);
    machines.register(handovers);
    Transport.serve(peers, endpoint, () -> replica().gate(), leader -> followedProcess = leader);
    peers.serve(
        endpoint,
        MemberCalls.STANDING,
        _ ->
            replica().standing().toBuilder()
                .setSupportedLevel(level.supported())
                .setNow(scheduler.now().toEpochMilli())
                .addAllCannotCall(contacts.cannotCall())
                .setSlow(isSlow())
                .setMissesLeader(leaderWatch.missesLeader())
                .setFounding(handovers.founding())
                .setSeating(handovers.version())
                .build());
    peers.serve(endpoint, MemberCalls.READ, _ -> readPoint());
    peers.serve(
        endpoint,
        MemberCalls.SUBMIT,
        call -> scheduler.join(replica().submit(call.getSubmission())));
  }

  @Override
  public void register(StateMachine machine) {
    Preconditions.checkState(keeper == null, "already started");
    machines.register(machine);
  }

  @Override
  public BulkFiles files(String machine) {
    return machines.files().of(machine);
  }

  Scheduler scheduler() {
    return scheduler;
  }

  StateMachines machines() {
    return machines;
  }

  @Override
  public long lastRestore() {
    return machines.restorer().key();
  }

  /** Applies what the folder shows to be committed, then joins the group in the background. */
  public void start() {
    start(SCRUB_PAUSE);
  }

  void start(Duration scrubPause) {
    var started = new MemberSupervisor(config, machines, peers, scheduler, scrubPause, superseded);
    keeper = started;
    started.start(inherited);
    scheduler.keep("raise the level", this::raiseLevel);
    scheduler.keep("ping the members", this::keepInTouch);
    scheduler.keep("watch the leader", this::watchLeader);
  }

  RaftConfig config() {
    return config;
  }

  /** Lets this member start with the floor of the one whose folder it has just been given. */
  void inherit(VoteFloor floor) {
    inherited = floor;
  }

  /** See {@link Replica#promised}. */
  Optional<RaftStanding> promised() {
    return openReplica()
        .flatMap(Replica::promised)
        .map(standing -> standing.toBuilder().setFounding(handovers.founding()).build());
  }

  /**
   * Whether the others hold what this seat's former holder had acknowledged. If they all still
   * vote, they have forgotten nothing. One that has applied the handover has every entry before it.
   */
  boolean othersHaveTheLog() {
    long since = config.holder().getSince();
    return peers.others().stream().allMatch(this::votes)
        || peers.others().stream().anyMatch(seat -> says(seat, it -> it.getSeating() >= since));
  }

  private void watchLeader() {
    CandidateWatch candidateWatch = new CandidateWatch();
    while (!scheduler.await(closed, LeaderWatch.TICK)) {
      openReplica().ifPresent(candidateWatch::tick);
      openReplica().ifPresent(leaderWatch::tick);
    }
  }

  private void keepInTouch() {
    // A member that has just come back is still missed until the others' next ping.
    int unfit = 0;
    while (!scheduler.await(closed, PING_PAUSE)) {
      Optional<String> why = whyOthersWouldLeadBetter();
      unfit = why.isPresent() ? unfit + 1 : 0;
      // A machine is called slow only once that has lasted.
      if (unfit > 2 || scheduler.isSlow()) {
        why.ifPresent(this::resign);
      }
      contacts.ping();
    }
  }

  private Optional<String> whyOthersWouldLeadBetter() {
    if (contacts.couldElectAmong(other -> other.getCannotCallList().contains(config.seat()))) {
      return Optional.of("most other members can't call it");
    }
    return isSlow() && contacts.couldElectAmong(other -> !other.getSlow())
        ? Optional.of(
            "its %s is slow, and the other members' are not"
                .formatted(scheduler.isSlow() ? "machine" : "disk"))
        : Optional.empty();
  }

  private boolean isSlow() {
    return scheduler.isSlow() || slowDisk.getAsBoolean();
  }

  /** Tells this member how to know that its disk is too slow for a leader. */
  public void watchDisk(BooleanSupplier isSlow) {
    slowDisk = isSlow;
  }

  @Override
  public void resign(String why) {
    if (leaderTerm() != 0) {
      LOG.log(System.Logger.Level.WARNING, config.self() + " gives up the lead: " + why + ".");
      openReplica().ifPresent(Replica::resign);
    }
  }

  /** Raises the group's level as far as all members have said that they support, up to its own. */
  private void raiseLevel() {
    while (level.current() < level.supported() && !scheduler.await(closed, LEVEL_PAUSE)) {
      peers.others().forEach(seat -> scheduler.await(peers.standing(seat, ATTEMPT), ATTEMPT));
      try {
        raiseLevel(scheduler.nanos() + ATTEMPT.toNanos());
      } catch (Unavailable _) {
        // There is no quorum yet.
      }
    }
  }

  private void raiseLevel(long deadline) {
    int common =
        peers.others().stream().map(peers::supportedLevel).reduce(level.supported(), Math::min);
    if (common > level.current()) {
      commit(level, FeatureLevel.encode(common), deadline);
    }
  }

  private void awaitLevel(int needed, long deadline) {
    while (level.current() < needed) {
      raiseLevel(deadline);
      if (level.current() >= needed) {
        return;
      }
      if (scheduler.nanos() > deadline) {
        List<String> behind =
            peers.others().stream()
                .filter(seat -> peers.supportedLevel(seat) < needed)
                .map(peers::name)
                .toList();
        throw new Unavailable(
            "This needs feature level %d, and waits for %s to be running and upgraded."
                .formatted(needed, String.join(" and ", behind)));
      }
      scheduler.sleep(RETRY_PAUSE);
    }
  }

  @Override
  public ByteString submit(StateMachine machine, int needed, ByteString command, Duration timeout) {
    if (command.size() > RatisSettings.COMMAND_LIMIT_BYTES) {
      throw new Refusal(
          "A change to the %s is limited to %d MiB."
              .formatted(machine.name(), RatisSettings.COMMAND_LIMIT_BYTES >> 20));
    }
    long deadline = scheduler.nanos() + timeout.toNanos();
    awaitLevel(needed, deadline);
    return commit(machine, command, deadline);
  }

  /**
   * Gives a member's seat to another process, or to the same one at another address. Those who stay
   * must all vote, since the successor depends on them if the {@link SeatTransfer} fails.
   */
  public void handOver(String member, Member successor) {
    if (!isFounded() && config.seats().current().getFounding() != 0) {
      // The handover would bring a founding into the log that this member has only heard of.
      found();
    }
    Seating current = config.seats().current();
    int seat = RaftConfig.seatOf(current, member);
    if (peers.others().isEmpty()) {
      throw new Refusal(member + " is the only member. Stop it, and use aloof relocate.");
    }
    Seating.Builder next = Handovers.next(current, seat, successor).toBuilder();
    // Refuses a successor that has another seat.
    RaftConfig.seatOf(next.build(), successor.name());
    if (votes(seat)) {
      var ticket = SeatTransfer.ticketOf(successor.address(), config.role(), network);
      next.getHoldersBuilder(seat).setTicket(scheduler.join(ticket));
    }
    for (int other = 0; other < config.size(); other++) {
      if (other != seat && !votes(other)) {
        throw new Unavailable(
            "%s can be replaced only while %s votes.".formatted(member, peers.name(other)));
      }
    }
    submit(handovers, FeatureLevel.SIXTH, next.build().toByteString(), ATTEMPT.multipliedBy(2));
  }

  /**
   * Returns once a majority of the seating that this member knows has all that was committed. Only
   * such a majority can commit a further entry, and whoever has that has all before it.
   */
  public void replicate(Duration timeout) {
    commit(level, FeatureLevel.encode(level.current()), scheduler.nanos() + timeout.toNanos());
  }

  /** Gives the group's seating a founding, after which no other site's seating can replace it. */
  public void found() {
    Seating next =
        config.seats().current().toBuilder().setFounding(scheduler.randomLong() | 1).build();
    submit(handovers, FeatureLevel.FOURTH, next.toByteString(), ATTEMPT.multipliedBy(2));
  }

  /** Commits where the members are, unless the log has that. Configs then no longer matter. */
  public void registerAddresses() {
    if (handovers.lacksAddresses()) {
      Seating current = config.seats().current();
      Seating next = current.toBuilder().setVersion(current.getVersion() + 1).build();
      submit(handovers, FeatureLevel.FIFTH, next.toByteString(), ATTEMPT.multipliedBy(2));
    }
  }

  /** Whether this member's own log has a founding. */
  public boolean isFounded() {
    return handovers.founding() != 0;
  }

  /** Completes if this member can join only once its folder is set aside. */
  public CompletableFuture<Void> superseded() {
    return superseded;
  }

  private boolean votes(int seat) {
    return seat == config.seat() ? voting() : says(seat, RaftStanding::getVoting);
  }

  private boolean says(int seat, Predicate<RaftStanding> state) {
    try {
      return state.test(scheduler.join(peers.standing(seat, ATTEMPT)));
    } catch (Unavailable _) {
      return false;
    }
  }

  private ByteString commit(StateMachine machine, ByteString command, long deadline) {
    RaftSubmission submission =
        RaftSubmission.newBuilder()
            .setClient(client)
            .setCall(calls.incrementAndGet())
            .setCommand(
                RaftCommand.newBuilder()
                    .setMachine(machine.name())
                    .setCommand(command)
                    .setLevel(level.current()))
            .build();
    // A large command needs longer: allow for 1 MB a second.
    Duration attempt = ATTEMPT.plusMillis(command.size() / 1000);
    RaftResult result =
        askLeader(
            deadline,
            seat ->
                seat == config.seat()
                    ? replica().submit(submission)
                    : peers.call(
                        seat,
                        MemberCalls.SUBMIT,
                        RaftCall.newBuilder().setSubmission(submission),
                        attempt));
    awaitApplied(result.getIndex(), deadline);
    if (result.hasRefusal()) {
      throw new Refusal(result.getRefusal());
    }
    return result.getValue();
  }

  /**
   * Finds a leader whose term a majority still holds, and waits for what it had committed. Ratis's
   * own linearizable read skips that check while nothing new is committed, so a deposed leader
   * would pass it.
   */
  @Override
  public void catchUp(Duration timeout) {
    long deadline = scheduler.nanos() + timeout.toNanos();
    RaftStanding leader =
        askLeader(deadline, seat -> seat == config.seat() ? confirmOwnLead() : confirmLead(seat));
    awaitApplied(leader.getCommitted().getIndex(), deadline);
  }

  /** This member's standing as leader, with all that any member may have applied. */
  private RaftStanding readPoint() {
    Replica replica = replica();
    long committed = replica.committedIndex();
    RaftStanding standing = replica.standing();
    if (!standing.getLeads()) {
      throw new Unavailable(config.self() + " does not lead.");
    }
    return standing.toBuilder()
        .setCommitted(
            LogPosition.of(standing.getCommitted())
                .max(new LogPosition(standing.getTerm(), committed))
                .toProto())
        .build();
  }

  private CompletableFuture<RaftStanding> confirmLead(int seat) {
    RaftStanding own = replica().standing();
    List<Integer> rest = peers.others().stream().filter(other -> other != seat).toList();
    return peers
        .call(seat, MemberCalls.READ, RaftCall.newBuilder(), ATTEMPT)
        .thenCompose(leader -> confirmedBy(confirmed(leader, own), rest, config.majority() - 2));
  }

  private CompletableFuture<RaftStanding> confirmOwnLead() {
    return confirmedBy(readPoint(), peers.others(), config.majority() - 1);
  }

  /** Completes once so many of these seats have confirmed the leader's term. */
  private CompletableFuture<RaftStanding> confirmedBy(
      RaftStanding leader, List<Integer> seats, int needed) {
    if (needed <= 0) {
      return CompletableFuture.completedFuture(leader);
    }
    CompletableFuture<RaftStanding> enough = new CompletableFuture<>();
    AtomicInteger lacking = new AtomicInteger(needed);
    CompletableFuture<?>[] asked =
        seats.stream()
            .map(seat -> peers.standing(seat, ATTEMPT).thenApply(peer -> confirmed(leader, peer)))
            .map(
                one ->
                    one.thenApply(_ -> lacking.decrementAndGet() == 0 && enough.complete(leader)))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(asked)
            .whenComplete(
                (_, _) ->
                    enough.completeExceptionally(new Unavailable("Too few members confirmed.")));
    return enough;
  }

  private static RaftStanding confirmed(RaftStanding leader, RaftStanding witness) {
    if (!witness.getCompared() || witness.getTerm() > leader.getTerm()) {
      throw new Unavailable("The leader may have been deposed.");
    }
    return leader;
  }

  /** Tries whoever leads until it works, and gives up on an attempt when the leader changes. */
  private <T> T askLeader(long deadline, IntFunction<CompletableFuture<T>> attempt) {
    Supplier<List<Integer>> leader =
        () -> openReplica().stream().flatMap(open -> open.leaderSeat().stream().boxed()).toList();
    return new Failover<>(scheduler, leader, Duration.ZERO, RETRY_PAUSE)
        .ask(
            attempt::apply,
            failure -> {
              if (scheduler.nanos() > deadline) {
                throw new Unavailable(config.self() + " has no working Raft quorum.", failure);
              }
            });
  }

  private void awaitApplied(long index, long deadline) {
    Duration left = Duration.ofNanos(Math.max(0, deadline - scheduler.nanos()));
    if (!scheduler.await(machines.reaching(index), left)) {
      throw new Unavailable(config.self() + " is still catching up with its Raft group.");
    }
  }

  @Override
  public long leaderTerm() {
    return openReplica().map(Replica::leaderTerm).orElse(0L);
  }

  @Override
  public Optional<String> leader() {
    return openReplica().stream()
        .flatMap(replica -> replica.leaderSeat().stream().mapToObj(peers::name))
        .findFirst();
  }

  @Override
  public long process() {
    return peers.process();
  }

  @Override
  public long followedProcess() {
    return followedProcess;
  }

  @Override
  public long replicationBytes() {
    return socketBytes.getAsLong();
  }

  @Override
  public Map<Integer, Instant> peerClocks(Duration timeout) {
    // Each less the steady clock, so that it runs on while a slower peer is waited for.
    Map<Integer, Instant> clocks = new ConcurrentHashMap<>();
    CompletableFuture<?>[] asked =
        peers.others().stream()
            .map(
                seat ->
                    peers
                        .standing(seat, ATTEMPT)
                        .thenAccept(
                            peer ->
                                clocks.put(
                                    seat,
                                    Instant.ofEpochMilli(peer.getNow())
                                        .minusNanos(scheduler.nanos()))))
            .toArray(CompletableFuture<?>[]::new);
    scheduler.await(CompletableFuture.allOf(asked), timeout);
    return Map.copyOf(Maps.transformValues(clocks, clock -> clock.plusNanos(scheduler.nanos())));
  }

  @Override
  public Seating seating() {
    return config.seats().current();
  }

  @Override
  public boolean mayHaveGoneBack() {
    MemberSupervisor started = keeper;
    return started == null || started.mayHaveGoneBack();
  }

  @Override
  public boolean voting() {
    return health().voting();
  }

  /** How this member is, without asking any other. */
  public MemberHealth health() {
    RaftStanding standing =
        openReplica()
            .map(Replica::standing)
            .orElse(RaftStanding.newBuilder().setCommitted(LogPosition.NONE.toProto()).build());
    return new MemberHealth(
        config.self(),
        standing.getVoting(),
        standing.getLeads(),
        standing.getCommitted().getIndex(),
        contacts.cannotCall().stream().map(peers::name).toList());
  }

  private Optional<Replica> openReplica() {
    return Optional.ofNullable(keeper).map(MemberSupervisor::replica);
  }

  Replica replica() {
    return openReplica()
        .orElseThrow(() -> new Unavailable("Raft is not running on " + config.self() + "."));
  }

  @Override
  public void close() {
    closed.complete(null);
    MemberSupervisor started = keeper;
    try {
      if (started != null) {
        started.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
