package aloof.raft.bulk;

import aloof.model.Unavailable;
import aloof.proto.RaftFiles;
import aloof.proto.RaftSnapshot;
import aloof.raft.BulkFiles;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@link BulkFiles} of all of a log's machines: which digest each name stands for. */
public final class BulkStore {
  private static final System.Logger LOG = System.getLogger("aloof.raft");
  private static final long SCRUB_BYTES = 16 << 20;

  private final BulkFolder folder;
  private final BulkTransfer transfer;

  /** By "machine/name". Guarded by this. */
  private final NavigableMap<String, HashCode> digests = new TreeMap<>();

  /** The last name that the scrub has read. Only its thread uses it. */
  private String scrubbed = "";

  public BulkStore(BulkFolder folder, BulkTransfer transfer) {
    this.folder = folder;
    this.transfer = transfer;
  }

  public BulkFiles of(String machine) {
    String home = machine + "/";
    return new BulkFiles() {
      @Override
      public void put(String name, ByteString bytes) {
        synchronized (BulkStore.this) {
          digests.put(home + name, folder.add(bytes));
        }
      }

      @Override
      public void delete(String name) {
        synchronized (BulkStore.this) {
          digests.remove(home + name);
        }
      }

      @Override
      public Optional<ByteString> read(String name) {
        return BulkStore.this.read(home + name);
      }

      @Override
      public boolean contains(String name) {
        return digest(home + name) != null;
      }

      @Override
      public List<String> names(String prefix) {
        synchronized (BulkStore.this) {
          return digests.tailMap(home + prefix).keySet().stream()
              .takeWhile(name -> name.startsWith(home + prefix))
              .map(name -> name.substring(home.length()))
              .toList();
        }
      }
    };
  }

  public synchronized @Nullable HashCode digest(String name) {
    return digests.get(name);
  }

  public Optional<ByteString> read(String name) {
    HashCode digest = digest(name);
    if (digest == null) {
      return Optional.empty();
    }
    Optional<ByteString> bytes = folder.read(digest);
    if (bytes.isPresent()) {
      return bytes;
    }
    if (!digest.equals(digest(name))) {
      // It was replaced or deleted, and then erased, during the read.
      return read(name);
    }
    String file = folder.file(digest) + ", which holds " + name + ", is missing or damaged";
    LOG.log(System.Logger.Level.WARNING, file + "; asking the other members for it.");
    return Optional.of(
        transfer
            .fetch(digest)
            .orElseThrow(() -> new Unavailable(file + ", and no other member has it.")));
  }

  public synchronized void save(RaftSnapshot.Builder snapshot) {
    digests.forEach(
        (name, digest) ->
            snapshot
                .getFilesBuilder()
                .addNames(name)
                .addDigests(ByteString.copyFrom(digest.asBytes())));
  }

  public synchronized void restore(RaftFiles files) {
    digests.clear();
    add(files);
    transfer.forgetIncoming();
  }

  /** Gives these machines other files, whose bytes are in the folder already. */
  public synchronized void replace(Set<String> machines, RaftFiles files) {
    digests
        .keySet()
        .removeIf(name -> machines.stream().anyMatch(each -> name.startsWith(each + "/")));
    add(files);
  }

  private synchronized void add(RaftFiles files) {
    for (int i = 0; i < files.getNamesCount(); i++) {
      digests.put(files.getNames(i), BulkTransfer.digest(files.getDigests(i)));
    }
  }

  public void sync() throws IOException {
    folder.sync();
  }

  /** Erases the files that neither the newest snapshot nor the present state has. */
  public synchronized void dropUnused(RaftFiles saved) throws IOException {
    Set<HashCode> wanted = new HashSet<>(digests.values());
    wanted.addAll(transfer.incoming());
    saved.getDigestsList().forEach(digest -> wanted.add(BulkTransfer.digest(digest)));
    folder.keepOnly(wanted);
  }

  /** Reads the next few files, which mends those that are missing or damaged. */
  public void scrub() {
    for (long bytes = 0; bytes < SCRUB_BYTES; ) {
      String next = after(scrubbed);
      scrubbed = next == null ? "" : next;
      if (next == null) {
        return;
      }
      try {
        bytes += read(next).orElse(ByteString.EMPTY).size();
        Optional.ofNullable(digest(next)).ifPresent(folder::mend);
      } catch (Unavailable e) {
        LOG.log(System.Logger.Level.ERROR, e.getMessage());
        return;
      }
    }
  }

  private synchronized @Nullable String after(String name) {
    return digests.higherKey(name);
  }
}
