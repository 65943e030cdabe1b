package aloof.storage.piece;

import aloof.proto.PieceFile;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The pieces on one node's disk. A piece counts as held from when it is durable until a read finds
 * it damaged. A damaged file stays until a sound copy replaces it. Safe for many threads.
 */
public final class PieceStore {
  /** Left free for the Raft log and the process's own logs. */
  private static final long RESERVE_BYTES = 64 << 20;

  private static final String UNFINISHED = ".tmp";
  private static final System.Logger LOG = System.getLogger("aloof.storage");

  private final Disk disk;
  private final AtomicLong writes = new AtomicLong();
  private final NavigableSet<PieceName> files = new TreeSet<>();
  private final Set<PieceName> damaged = new HashSet<>();
  private final Set<PieceName> leaving = new HashSet<>();
  private final Map<PieceName, Piece> opened = new HashMap<>();
  private long repaired;

  public PieceStore(Disk disk) {
    this.disk = disk;
    try {
      for (String file : disk.list()) {
        if (file.endsWith(UNFINISHED)) {
          disk.delete(file);
        }
        PieceName.ofFile(file).ifPresent(files::add);
      }
      // The last process may have died between a rename and its sync.
      disk.syncFolder();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Every file, damaged or not, in rising order. */
  public synchronized List<PieceName> names() {
    return List.copyOf(files);
  }

  public synchronized boolean holds(PieceName name) {
    return files.contains(name) && !damaged.contains(name) && !leaving.contains(name);
  }

  public synchronized int damagedCount() {
    return damaged.size();
  }

  /** In rising order. */
  public synchronized List<PieceName> damagedNames() {
    return damaged.stream().sorted().toList();
  }

  /** How many damaged copies this process has replaced. */
  public synchronized long repairedCount() {
    return repaired;
  }

  public long freeBytes() {
    try {
      return disk.freeBytes();
    } catch (IOException e) {
      return 0;
    }
  }

  /** Verifies the pieces, and returns once they are all durable. */
  public void put(List<PieceFile> pieces) throws IOException {
    long bytes = pieces.stream().mapToLong(piece -> piece.getBytes().size()).sum();
    if (disk.freeBytes() - bytes < RESERVE_BYTES) {
      throw new IOException("The disk is full.");
    }
    List<PieceName> names = pieces.stream().map(piece -> PieceName.of(piece.getRef())).toList();
    List<String> drafts = names.stream().map(_ -> writes.incrementAndGet() + UNFINISHED).toList();
    try {
      for (int i = 0; i < pieces.size(); i++) {
        PieceShape.verify(names.get(i), pieces.get(i).getBytes());
        disk.write(drafts.get(i), pieces.get(i).getBytes());
      }
      // Syncing after all the writes lets the file system cover them with one journal commit.
      for (String draft : drafts) {
        disk.sync(draft);
      }
      for (int i = 0; i < pieces.size(); i++) {
        disk.rename(drafts.get(i), names.get(i).file());
      }
      disk.syncFolder();
    } catch (IOException | Damage e) {
      for (String draft : drafts) {
        disk.delete(draft);
      }
      throw e;
    }
    synchronized (this) {
      files.addAll(names);
    }
    for (PieceName name : names) {
      clearDamage(name);
    }
  }

  private void clearDamage(PieceName name) throws IOException {
    Piece piece;
    synchronized (this) {
      piece = opened.get(name);
    }
    if (piece != null) {
      piece.repoint(disk.map(name.file()));
    }
    synchronized (this) {
      repaired += damaged.remove(name) ? 1 : 0;
    }
  }

  /** The same object for as long as the piece is stored. */
  public Piece open(PieceName name) {
    synchronized (this) {
      if (!holds(name)) {
        throw new Damage(name, "this machine has no sound copy");
      }
      Piece piece = opened.get(name);
      if (piece != null) {
        return piece;
      }
    }
    try {
      Piece piece = new Piece(name, disk.map(name.file()), damage -> report(name, damage));
      synchronized (this) {
        return files.contains(name) ? opened.computeIfAbsent(name, _ -> piece) : piece;
      }
    } catch (IOException e) {
      throw report(name, new Damage(name, e.toString()));
    } catch (Damage e) {
      throw report(name, e);
    }
  }

  /** Some sound pieces, committed or not, that hold this many records. None if there are fewer. */
  public List<Piece> sample(long records) {
    List<Piece> sample = new ArrayList<>();
    long missing = records;
    for (PieceName name : names()) {
      try {
        Piece piece = open(name);
        if (!piece.tombstones()) {
          sample.add(piece);
          missing -= piece.count();
        }
      } catch (Damage _) {
        // It has been reported, and another piece will do.
      }
      if (missing <= 0) {
        return sample;
      }
    }
    return List.of();
  }

  /**
   * The whole file, freshly read and verified, if this node has a sound copy. A copy that failed
   * before gets another chance, since a read error may pass and there may be no other copy.
   */
  public Optional<ByteString> readVerified(PieceName name) {
    synchronized (this) {
      if (!files.contains(name) || leaving.contains(name)) {
        return Optional.empty();
      }
    }
    try {
      ByteString bytes = disk.read(name.file());
      PieceShape.verify(name, bytes);
      if (!holds(name)) {
        clearDamage(name);
      }
      return Optional.of(bytes);
    } catch (IOException e) {
      report(name, new Damage(name, e.toString()));
    } catch (Damage e) {
      report(name, e);
    }
    return Optional.empty();
  }

  /**
   * Deletes a piece if the condition holds. From the moment it is tested, the piece no longer
   * counts as held.
   */
  public void deleteIf(PieceName name, BooleanSupplier condition) throws IOException {
    synchronized (this) {
      if (!condition.getAsBoolean()) {
        return;
      }
      leaving.add(name);
      opened.remove(name);
    }
    try {
      disk.delete(name.file());
      synchronized (this) {
        files.remove(name);
        damaged.remove(name);
        opened.remove(name);
      }
    } finally {
      synchronized (this) {
        leaving.remove(name);
      }
    }
  }

  /** Keeps a power loss from bringing deleted files back. */
  public void syncDeletions() throws IOException {
    disk.syncFolder();
  }

  private synchronized Damage report(PieceName name, Damage damage) {
    if (holds(name)) {
      damaged.add(name);
      LOG.log(System.Logger.Level.WARNING, damage.getMessage());
    }
    return damage;
  }
}
