package aloof.storage.load;

import aloof.proto.BankMachine;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogUpdate;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.rpc.Network;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Placement;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** Copies whole pieces out of a bank and back in, with a backup key. Safe for many threads. */
public final class PieceCopier {
  private final BankCaller peers;
  private final Scheduler scheduler;

  public PieceCopier(List<String> members, Network network, Scheduler scheduler) {
    this.peers = new BankCaller(() -> members, network, scheduler);
    this.scheduler = scheduler;
  }

  /** Those pieces of one partition's {@link PieceLists#batches} that some machine has sound. */
  public List<PieceFile> fetch(Placement placement, List<PieceRef> batch) {
    List<PieceRef> missing = new ArrayList<>(batch);
    List<PieceFile> found = new ArrayList<>();
    for (BankMachine source :
        peers.bestFirst(placement.ranked(batch.getFirst().getPartition()), List.of())) {
      if (!missing.isEmpty()) {
        for (PieceFile file : peers.fetch(source.getAddress(), missing)) {
          missing.remove(file.getRef());
          found.add(file);
        }
      }
    }
    return found;
  }

  /** Readies an empty bank for a backup, and returns what stores that backup's pieces. */
  public Uploader beginRestore(int partitions) {
    var command = CatalogCommand.newBuilder().setBeginRestore(partitions).build();
    CatalogUpdate begun = peers.awaitCatalog(BankCalls.COMMAND, command).getUpdate();
    return new Uploader(0, true, Target.following(begun, peers, scheduler), peers, scheduler);
  }
}
