package aloof.storage.replica;

import aloof.model.Refusal;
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
import aloof.storage.piece.Packing;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import aloof.task.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's answers to those who store pieces on it or fetch them from it. */
public final class PieceService {
  /** For each core, in each of the two intakes. */
  private static final long INTAKE_BYTES = 8 << 20;

  private static final int MOST_INTAKE_CORES = 8;
  private static final System.Logger LOG = System.getLogger("aloof.storage");

  private final PieceStore store;
  private final CatalogCache follower;
  private final Sweeper sweeper;
  private final BankCaller peers;
  private final Scheduler scheduler;

  // Relayed requests wait for room on other machines. With one intake, two could wait for each
  // other.
  private final Intake relayedIntake;
  private final Intake finalIntake;

  public PieceService(
      PieceStore store,
      CatalogCache follower,
      Sweeper sweeper,
      BankCaller peers,
      Scheduler scheduler) {
    this.store = store;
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
    endpoint.serve(
        BankCalls.PUT,
        (_, put) -> intake(put.getRelaysCount() > 0).use(put.getLease(), () -> put(put)));
    endpoint.serve(BankCalls.HELD, (_, refs) -> held(refs));
    endpoint.serve(BankCalls.FETCH, (_, refs) -> fetch(refs));
  }

  private Intake intake(boolean relayed) {
    return relayed ? relayedIntake : finalIntake;
  }

  private PutReply put(PutRequest request) {
    List<CompletableFuture<PutOutcome>> relayed =
        request.getRelaysList().stream()
            .map(relay -> scheduler.fork("relay", () -> relay(relay, request)))
            .toList();
    var reply = PutReply.newBuilder().setOutcome(store(request.getFilesList()));
    relayed.forEach(outcome -> reply.addRelayed(scheduler.join(outcome)));
    return reply.build();
  }

  private PutOutcome store(List<PieceFile> sent) {
    List<PieceFile> files = sent.stream().map(Packing::unpack).toList();
    try {
      try {
        store.put(files);
      } catch (IOException _) {
        // A load that has just been aborted may be what fills the disk.
        sweeper.reclaim();
        store.put(files);
      }
      return PutOutcome.PUT_STORED;
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "A piece was not stored: " + e.getMessage());
      return PutOutcome.PUT_DISK_FAILED;
    }
  }

  /** The sender decides what follows a failure, and itself tries a machine that it can't spare. */
  private PutOutcome relay(PutRequest.Relay relay, PutRequest request) {
    String name = relay.getMachine();
    var put = PutRequest.newBuilder();
    relay.getFilesList().forEach(file -> put.addFiles(request.getFiles(file)));
    try {
      BankMachine machine =
          follower
              .view()
              .placement()
              .machine(name)
              .or(() -> follower.latest(List.of()).placement().machine(name))
              .orElseThrow(() -> new Refusal("This bank has no machine " + name + "."));
      return peers
          .put(machine.getAddress(), put, () -> follower.down().contains(name))
          .getOutcome();
    } catch (Unavailable _) {
      return PutOutcome.PUT_UNANSWERED;
    }
  }

  private HeldPieces held(PieceRefs refs) {
    // Read first: a deletion decided under an older layout has by then taken effect.
    var held = HeldPieces.newBuilder().setLayoutEpoch(follower.view().placement().epoch());
    for (PieceRef ref : refs.getPiecesList()) {
      store.readVerified(PieceName.of(ref)).ifPresent(_ -> held.addPieces(ref));
    }
    return held.build();
  }

  private PieceFiles fetch(PieceRefs refs) {
    var files = PieceFiles.newBuilder();
    for (PieceRef ref : refs.getPiecesList()) {
      store
          .readVerified(PieceName.of(ref))
          .ifPresent(bytes -> files.addFilesBuilder().setRef(ref).setBytes(bytes));
    }
    return files.build();
  }
}
