package aloof.backup;

import aloof.ledger.Ledger;
import aloof.ledger.Rebuild;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BackupManifest;
import aloof.proto.BankRecord;
import aloof.proto.CopyPart;
import aloof.proto.CopyQuery;
import aloof.proto.LedgerState;
import aloof.proto.RaftSnapshot;
import aloof.raft.BulkFiles;
import aloof.raft.MemoryFiles;
import aloof.raft.ratis.BackupService;
import aloof.server.setup.ClusterFolder;
import aloof.task.Scheduler;
import com.google.common.base.Functions;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Restores a ledger that has no backup, from every member's copy of its history. */
public final class FromBanks {
  /** Each takes the coordinator a few seconds of listening. */
  private static final int TRIES = 6;

  private FromBanks() {}

  /** Returns once the rebuilt state is the ledger's. Until then it changes nothing. */
  public static Summary restore(ClusterFolder cluster, Consumer<String> notices) {
    Site site = new Site(cluster, "");
    MemoryFiles files = new MemoryFiles();
    LedgerState rebuilt =
        rebuild(() -> site.save().ledger(), site::copyOfBank, files, cluster.scheduler(), notices);
    var snapshot = RaftSnapshot.newBuilder().putMachines(Ledger.NAME, rebuilt.toByteString());
    Map<ByteString, ByteString> byDigest = new HashMap<>();
    for (String name : files.names("")) {
      ByteString bytes = files.read(name).orElseThrow();
      ByteString digest = BackupService.digest(bytes);
      byDigest.put(digest, bytes);
      snapshot.getFilesBuilder().addNames(Ledger.NAME + "/" + name).addDigests(digest);
    }
    SiteState state = SiteState.of(snapshot.build());
    site.put(state, Functions.forMap(byDigest));
    BackupManifest manifest =
        state.manifest("").setTakenMillis(cluster.scheduler().now().toEpochMilli()).build();
    return Summary.of(
        manifest, state, byDigest.values().stream().mapToLong(ByteString::size).sum());
  }

  /**
   * Reads every member's copy, and returns the state to restore.
   *
   * @param ledger reads the state of the emptied coordinators
   * @param files gets the lists and the archive
   */
  public static LedgerState rebuild(
      Supplier<LedgerState> ledger,
      Function<CopyQuery, CopyPart> copies,
      BulkFiles files,
      Scheduler scheduler,
      Consumer<String> notices) {
    LedgerState emptied = founded(ledger, scheduler);
    if (emptied.getHistory().getSnapshotsList().stream()
        .anyMatch(cut -> cut.getPositionsCount() > 0)) {
      throw new Refusal(
          "This ledger holds snapshots. Only coordinators that were emptied can be restored.");
    }
    Rebuild rebuild = new Rebuild();
    for (String bank :
        emptied.getMembersList().stream()
            .filter(m -> !m.getLeft())
            .map(BankRecord::getName)
            .toList()) {
      long after;
      CopyPart part = CopyPart.getDefaultInstance();
      do {
        after = part.getPage().getRevision();
        part = read(copies, CopyQuery.newBuilder().setBank(bank).setAfter(after).build());
        rebuild.add(bank, part.getHello(), part.getPage());
      } while (part.getPage().getRevision() > after);
      notices.accept("Read the copy of %s, up to revision %d.".formatted(bank, after));
    }
    return rebuild.finish(emptied, files);
  }

  /** The first leader answers a moment before it has admitted its config's banks. */
  private static LedgerState founded(Supplier<LedgerState> ledger, Scheduler scheduler) {
    LedgerState state = ledger.get();
    for (int tries = 1; tries < TRIES && state.getMembersCount() == 0; tries++) {
      scheduler.sleep(Duration.ofSeconds(2));
      state = ledger.get();
    }
    return state;
  }

  private static CopyPart read(Function<CopyQuery, CopyPart> copies, CopyQuery query) {
    for (int tries = 0; tries < TRIES; tries++) {
      CopyPart part = copies.apply(query);
      if (part.hasPage()) {
        return part;
      }
    }
    throw new Unavailable(
        "%1$s has not dialed with a copy of the lost ledger's history, so nothing was restored. It may hold a list that no other bank has: start it, and repeat this. To do without it, run aloof banks --remove %1$s first."
            .formatted(query.getBank()));
  }
}
