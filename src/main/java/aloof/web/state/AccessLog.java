package aloof.web.state;

import aloof.ledger.Stored;
import aloof.proto.AccessLogState;
import aloof.proto.StoredAccess;
import aloof.proto.StoredAccesses;
import aloof.raft.BulkFiles;
import aloof.raft.StateMachine;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Who was sent which list. Nothing is ever removed. Only the newest entries are on the heap; the
 * rest are in numbered volumes on disk, which never change.
 */
public final class AccessLog implements StateMachine {
  static final String NAME = "access-log";

  /** About 500 KB. */
  static final int VOLUME_ENTRIES = 4096;

  private final BulkFiles files;
  private final List<StoredAccess> open = new ArrayList<>();
  private final RecentKeys recentKeys = new RecentKeys();
  private int volumes;

  AccessLog(BulkFiles files) {
    this.files = files;
  }

  /** Newest first. It holds one volume at a time, and no lock while it reads one. */
  public List<StoredAccess> find(Predicate<StoredAccess> wanted, int skip, int limit) {
    List<StoredAccess> entries;
    int volume;
    synchronized (this) {
      entries = List.copyOf(open);
      volume = volumes;
    }
    List<StoredAccess> found = new ArrayList<>();
    long matches = 0;
    while (true) {
      for (StoredAccess entry : entries.reversed()) {
        if (found.size() < limit && wanted.test(entry) && ++matches > skip) {
          found.add(entry);
        }
      }
      if (found.size() == limit || --volume < 0) {
        return found;
      }
      entries =
          Stored.parse(StoredAccesses.parser(), files.read(Integer.toString(volume)).orElseThrow())
              .getEntriesList();
    }
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public synchronized ByteString apply(long index, ByteString bytes) {
    for (StoredAccess entry : Stored.parse(StoredAccesses.parser(), bytes).getEntriesList()) {
      if (!recentKeys.contains(entry.getKey())) {
        recentKeys.add(entry.getKey());
        open.add(entry);
      }
      if (open.size() >= VOLUME_ENTRIES) {
        files.put(
            Integer.toString(volumes++),
            StoredAccesses.newBuilder().addAllEntries(open).build().toByteString());
        open.clear();
      }
    }
    return ByteString.EMPTY;
  }

  @Override
  public synchronized ByteString save() {
    return AccessLogState.newBuilder()
        .setVersion(Stored.FORMAT)
        .setVolumes(volumes)
        .addAllOpen(open)
        .addAllRecentKeys(recentKeys.saved())
        .build()
        .toByteString();
  }

  /** An emptied bank gets the lists back from the ledger, so people may have viewed them. */
  @Override
  public ByteString merge(ByteString backup) {
    return Stored.parse(AccessLogState.parser(), backup).toBuilder()
        .addAllOpen(find(_ -> true, 0, Integer.MAX_VALUE).reversed())
        .build()
        .toByteString();
  }

  @Override
  public synchronized void restore(ByteString saved) {
    AccessLogState state = Stored.parse(AccessLogState.parser(), saved);
    Stored.checkFormat(state.getVersion());
    volumes = state.getVolumes();
    open.clear();
    open.addAll(state.getOpenList());
    recentKeys.restore(state.getRecentKeysList());
  }
}
