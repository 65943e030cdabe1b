package aloof.storage.load;

import aloof.model.Unavailable;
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
import java.util.function.Consumer;
import java.util.function.Supplier;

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

  /**
   * Stores a backup's pieces on an empty bank, and has them listed. Nothing repairs them before
   * that, so they are offered again afterwards. Only those that a machine lacks are sent twice.
   *
   * @param store gives each piece to the uploader
   * @param list makes the backup's catalog the bank's
   */
  public void restore(int partitions, Consumer<Uploader> store, Runnable list) {
    Supplier<Target> target = begin(partitions);
    store.accept(uploader(target));
    // A restored catalog answers nobody until the coordinators have admitted it.
    Target last = target.get();
    list.run();
    try {
      store.accept(uploader(() -> last));
    } catch (Unavailable e) {
      throw new Unavailable(
          "The bank is restored, but too few machines confirm its pieces. If aloof status says that records have no copy, empty it and restore it again.",
          e);
    }
  }

  /** Only the first step of {@link #restore}: it returns what stores the backup's pieces. */
  public Uploader beginRestore(int partitions) {
    return uploader(begin(partitions));
  }

  private Supplier<Target> begin(int partitions) {
    var command = CatalogCommand.newBuilder().setBeginRestore(partitions).build();
    CatalogUpdate begun = peers.awaitCatalog(BankCalls.COMMAND, command).getUpdate();
    return Target.following(begun, peers, scheduler);
  }

  private Uploader uploader(Supplier<Target> target) {
    return new Uploader(0, true, target, peers, scheduler);
  }
}
