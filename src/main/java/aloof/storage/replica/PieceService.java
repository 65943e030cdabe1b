package aloof.storage.replica;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.HeldPieces;
import aloof.proto.PieceFile;
import aloof.proto.PieceFiles;
import aloof.proto.PieceRef;
import aloof.proto.PieceRefs;
import aloof.proto.PutOutcome;
import aloof.proto.PutReply;
import aloof.proto.PutRequest;
import aloof.proto.RoomReply;
import aloof.rpc.Endpoint;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.PieceLists;
import aloof.storage.catalog.Placement;
import aloof.storage.piece.Packing;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import aloof.storage.replica.TrailingCopies.Copy;
import aloof.task.Scheduler;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's answers to those who store pieces on it or fetch them from it. */
public final class PieceService {
  /** For each core, in each of the two intakes. */
  private static final long INTAKE_BYTES = 8 << 20;

  private static final int MOST_INTAKE_CORES = 8;

  /** A smaller piece is not worth three system calls. */
  private static final long EVICT_FROM_BYTES = 128 << 10;

  private static final PutReply PENDING =
      PutReply.newBuilder().setOutcome(PutOutcome.PUT_PENDING).build();

  private static final System.Logger LOG = System.getLogger("aloof.storage");

  private final String self;
  private final PieceStore store;
  private final SliceCache slices;
  private final CatalogCache follower;
  private final Sweeper sweeper;
  private final BankCaller peers;
  private final Scheduler scheduler;

  // Relayed requests wait for room on other machines. With one intake, two could wait for each
  // other.
  private final Intake relayedIntake;
  private final Intake finalIntake;
  private final TrailingCopies trailing;
  private final AtomicInteger storeMicros = new AtomicInteger();

  public PieceService(
      String self,
      PieceStore store,
      SliceCache slices,
      CatalogCache follower,
      Sweeper sweeper,
      BankCaller peers,
      Scheduler scheduler) {
    this.self = self;
    this.store = store;
    this.slices = slices;
    this.trailing = new TrailingCopies(this::ping, scheduler);
    this.follower = follower;
    this.sweeper = sweeper;
    this.peers = peers;
    this.scheduler = scheduler;
    long room = INTAKE_BYTES * Math.min(scheduler.cores(), MOST_INTAKE_CORES);
    this.relayedIntake = new Intake(room, scheduler);
    this.finalIntake = new Intake(room, scheduler);
  }

  public void serve(Endpoint endpoint) {
    endpoint.serve(BankCalls.PING, (_, nothing) -> nothing);
    endpoint.serve(
        BankCalls.ROOM,
        (_, room) ->
            RoomReply.newBuilder()
                .setLease(
                    intake(room.getRelayed()).reserve(room.getBytes(), BankCalls.TRANSFER_TIMEOUT))
                .build());
    endpoint.serve(BankCalls.PUT, (_, put) -> put(put));
    endpoint.serve(BankCalls.HELD, (_, refs) -> held(refs));
    endpoint.serve(BankCalls.FETCH, (_, refs) -> fetch(refs));
  }

  private Intake intake(boolean relayed) {
    return relayed ? relayedIntake : finalIntake;
  }

  /** A large request that has not asked for room waits for it here, still packed. */
  private PutReply put(PutRequest request) {
    long start = scheduler.nanos();
    Intake intake = intake(request.getRelaysCount() > 0);
    long bytes = PieceLists.roomBytes(request);
    long lease =
        request.getLease() == 0 && bytes >= BankCaller.LARGE_PUT_BYTES
            ? intake.reserve(bytes, BankCalls.TRANSFER_TIMEOUT)
            : request.getLease();
    return intake.use(lease, () -> storeAndRelay(request, start, () -> intake.release(lease)));
  }

  /**
   * @param release frees the request's room early
   */
  private PutReply storeAndRelay(PutRequest request, long start, Runnable release) {
    List<PutRequest.Relay> relays = request.getRelaysList();
    Map<PutRequest.Relay, Copy> begun = new LinkedHashMap<>();
    relays.stream().filter(to -> !to.getSpare()).forEach(to -> begun.put(to, begin(to, request)));
    boolean quick = request.getQuick() && relays.size() > 1;
    var stored =
        quick
            ? scheduler.fork("store", () -> store(request, start))
            : CompletableFuture.completedFuture(store(request, start));
    if (request.getQuick()) {
      // Or all its loaders would wait here while one request waits for a slow machine.
      var _ = stored.whenComplete((_, _) -> release.run());
    }
    int files = request.getFilesCount();
    Copy own = copy(self, IntStream.range(0, files).boxed().toList(), request, stored);
    Supplier<List<Copy>> copies =
        () -> Stream.concat(Stream.of(own), begun.values().stream()).toList();
    if (begun.size() < relays.size() && !trailing.areAllInTime(copies.get())) {
      relays.forEach(relay -> begun.computeIfAbsent(relay, to -> begin(to, request)));
    }
    boolean trails =
        quick && trailing.awaitEnough(copies.get(), files, request.getSerializedSize());
    PutReply.Builder reply = answer(own, trails).toBuilder();
    if (reply.getStoreMicrosCount() == 0) {
      reply.addStoreMicros(0);
    }
    for (PutRequest.Relay relay : relays) {
      PutReply answer = answer(begun.get(relay), trails);
      reply
          .addRelayed(answer.getOutcome())
          .addStoreMicros(Iterables.getFirst(answer.getStoreMicrosList(), 0));
    }
    return reply.build();
  }

  private PutReply answer(@Nullable Copy copy, boolean trails) {
    return copy == null || (trails && !copy.reply().isDone())
        ? PENDING
        : scheduler.join(copy.reply());
  }

  private Copy begin(PutRequest.Relay relay, PutRequest request) {
    var sent = scheduler.fork("relay", () -> relay(relay, request));
    return copy(relay.getMachine(), relay.getFilesList(), request, sent);
  }

  private Copy copy(
      String machine, List<Integer> files, PutRequest request, CompletableFuture<PutReply> reply) {
    boolean first =
        files.stream().anyMatch(file -> isFirstHolder(machine, request.getFiles(file).getRef()));
    return new Copy(machine, files, first, reply);
  }

  private CompletableFuture<?> ping(String machine) {
    return follower
        .view()
        .placement()
        .machine(machine)
        .<CompletableFuture<?>>map(known -> peers.ping(known.getAddress()))
        .orElseGet(() -> CompletableFuture.failedFuture(unknown(machine)));
  }

  private static Unavailable unknown(String machine) {
    return new Unavailable("This bank has no machine " + machine + ".");
  }

  private PutReply store(PutRequest request, long start) {
    PutOutcome outcome = store(request.getFilesList(), request.getFrees());
    for (PieceFile file : request.getFilesList()) {
      if (outcome == PutOutcome.PUT_STORED
          && request.getQuick()
          && file.getRef().getBundle()
          && isFirstHolder(self, file.getRef())) {
        slices.expectCheck(file);
      }
    }
    return PutReply.newBuilder()
        .setOutcome(outcome)
        .addStoreMicros(notePace(scheduler.nanos() - start))
        .build();
  }

  /** One request's time says little, and a loader sees too few of them to average. */
  private int notePace(long nanos) {
    int micros = Ints.saturatedCast(nanos / 1000);
    return storeMicros.updateAndGet(
        before -> before == 0 ? micros : before + (micros - before) / 32);
  }

  private PutOutcome store(List<PieceFile> sent, boolean frees) {
    List<PieceFile> files = sent.stream().map(PieceLists::detached).map(Packing::unpack).toList();
    try {
      try {
        store.put(files, frees);
      } catch (IOException _) {
        // A load that has just been aborted may be what fills the disk.
        sweeper.reclaim();
        store.put(files, frees);
      }
      files.stream()
          .map(PieceFile::getRef)
          .filter(this::isReserve)
          .map(PieceName::of)
          .forEach(store::evict);
      return PutOutcome.PUT_STORED;
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "A piece was not stored: " + e.getMessage());
      return PutOutcome.PUT_DISK_FAILED;
    }
  }

  /**
   * Whether runs read another machine's copy. Such copies are two thirds of a load, and in memory
   * they would push out the third that is about to be indexed.
   */
  private boolean isReserve(PieceRef piece) {
    return !piece.getBundle()
        && piece.getBytes() >= EVICT_FROM_BYTES
        && piece.getPartition() < follower.view().placement().partitions()
        && !isFirstHolder(self, piece);
  }

  private boolean isFirstHolder(String machine, PieceRef piece) {
    Placement placement = follower.view().placement();
    return piece.getPartition() >= 0
        && piece.getPartition() < placement.partitions()
        && placement.holders(piece.getPartition()).getFirst().getName().equals(machine);
  }

  /** The sender decides what follows a failure, and itself tries a machine that it can't spare. */
  private PutReply relay(PutRequest.Relay relay, PutRequest request) {
    String name = relay.getMachine();
    var put = PutRequest.newBuilder().setFrees(request.getFrees()).setQuick(request.getQuick());
    relay.getFilesList().forEach(file -> put.addFiles(request.getFiles(file)));
    try {
      BankMachine machine =
          follower
              .view()
              .placement()
              .machine(name)
              .or(() -> follower.latest(List.of()).placement().machine(name))
              .orElseThrow(() -> unknown(name));
      // Asking for room would double the calls. This node's own intake bounds what it passes on.
      return peers.putUnasked(
          machine.getAddress(), put.build(), () -> follower.down().contains(name));
    } catch (Unavailable _) {
      return PutReply.getDefaultInstance();
    }
  }

  private HeldPieces held(PieceRefs refs) {
    // Read first: a deletion decided under an older layout has by then taken effect.
    var held = HeldPieces.newBuilder().setLayoutEpoch(follower.view().placement().epoch());
    for (PieceRef ref : refs.getPiecesList()) {
      store.readVerified(ref).ifPresent(_ -> held.addPieces(ref));
    }
    return held.build();
  }

  private PieceFiles fetch(PieceRefs refs) {
    var files = PieceFiles.newBuilder();
    for (PieceRef ref : refs.getPiecesList()) {
      store
          .readVerified(ref)
          .ifPresent(bytes -> files.addFilesBuilder().setRef(ref).setBytes(bytes));
    }
    return files.build();
  }
}
