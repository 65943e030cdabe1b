package aloof.backup;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BackupManifest;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.raft.Checksummed;
import aloof.raft.ratis.BackupService;
import aloof.storage.piece.Disk;
import aloof.storage.piece.FileDisk;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Changes a {@link BackupFolder} so that it holds a whole backup at every moment. New files are
 * made durable beside the old ones, one rename replaces the manifest, and only then are the files
 * deleted that it no longer needs.
 */
final class BackupWriter implements AutoCloseable {
  private static final String LOCK = "lock";
  private static final String DRAFT = "draft";
  private static final Pattern STATE_FILE = Pattern.compile("[0-9a-f]{64}|" + DRAFT);

  private final BackupFolder folder;
  private final FileChannel lock;
  private final Disk root;
  private final Disk files;
  private final PieceStore pieces;

  /** The files that this backup has written or read back. */
  private final Set<Object> sound = ConcurrentHashMap.newKeySet();

  private final AtomicLong copiedBytes = new AtomicLong();

  BackupWriter(BackupFolder folder, String site) throws IOException {
    this.folder = folder;
    Path dir = folder.dir();
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    Files.createDirectories(dir, ownerOnly);
    requireOwn(folder, site);
    lock = FileChannel.open(dir.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new Unavailable("Another backup is writing to " + dir + ".");
    }
    root = new FileDisk(dir);
    files = new FileDisk(Files.createDirectories(dir.resolve(BackupFolder.STATE), ownerOnly));
    pieces =
        new PieceStore(
            new FileDisk(Files.createDirectories(dir.resolve(BackupFolder.PIECES), ownerOnly)));
  }

  /** Before anything is written. Beside a finished backup, other files may lie only at the top. */
  private static void requireOwn(BackupFolder folder, String site) throws IOException {
    Path dir = folder.dir();
    boolean finished = folder.hasManifest();
    if (finished) {
      var _ = folder.manifest(site);
    }
    // A backup makes its lock first, so all else of its own lies beside one.
    boolean begun = finished || Files.exists(dir.resolve(LOCK));
    for (Path entry : MoreFiles.listFiles(dir)) {
      boolean own =
          switch (entry.toFile().getName()) {
            case LOCK -> Files.size(entry) == 0;
            case DRAFT -> begun && Files.isDirectory(dir.resolve(BackupFolder.STATE));
            case BackupFolder.STATE -> begun && holdsOnly(entry, STATE_FILE.asMatchPredicate());
            case BackupFolder.PIECES -> begun && holdsOnly(entry, PieceStore::writes);
            case "lost+found" -> true;
            default -> finished;
          };
      if (!own) {
        throw new Refusal(
            "%s holds other files, such as %s. A backup needs a folder of its own."
                .formatted(dir, entry.getFileName()));
      }
    }
  }

  /** NFS, rsync and file managers leave hidden files, which a backup neither reads nor deletes. */
  private static boolean holdsOnly(Path dir, Predicate<String> own) throws IOException {
    return Files.isDirectory(dir)
        && MoreFiles.listFiles(dir).stream()
            .map(file -> file.toFile().getName())
            .allMatch(own.or(name -> name.startsWith(".")));
  }

  /** Reads the copy back, so that one that has rotted is replaced while there is an original. */
  boolean has(PieceRef piece) {
    PieceName name = PieceName.of(piece);
    if (!sound.contains(name) && pieces.readVerified(piece).isPresent()) {
      sound.add(name);
    }
    return sound.contains(name);
  }

  boolean has(ByteString digest) {
    try {
      if (!sound.contains(digest)) {
        folder.file(digest);
        sound.add(digest);
      }
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  void put(List<PieceFile> fetched) throws IOException {
    pieces.put(fetched);
    for (PieceFile piece : fetched) {
      sound.add(PieceName.of(piece.getRef()));
      copiedBytes.addAndGet(piece.getBytes().size());
    }
  }

  void put(ByteString bytes) throws IOException {
    ByteString digest = BackupService.digest(bytes);
    write(files, BackupFolder.fileName(digest), bytes);
    sound.add(digest);
    copiedBytes.addAndGet(bytes.size());
  }

  long copiedBytes() {
    return copiedBytes.get();
  }

  /** Makes this state the backup. The folder must have all that it lists. */
  void commit(BackupManifest.Builder manifest, SiteState state) throws IOException {
    put(state.bytes());
    files.syncFolder();
    byte[] body = manifest.setFormat(BackupFolder.FORMAT).build().toByteArray();
    write(root, BackupFolder.MANIFEST, ByteString.copyFrom(Checksummed.seal(body)));
    root.syncFolder();
    dropAllBut(state);
    // Not earlier, since a backup that fails leaves the folder to the release that wrote it.
    pieces.sealOldFiles();
  }

  private void dropAllBut(SiteState state) throws IOException {
    Set<String> keptFiles =
        Stream.concat(Stream.of(state.digest()), state.files().keySet().stream())
            .map(BackupFolder::fileName)
            .collect(Collectors.toSet());
    for (String name : files.list()) {
      if (!keptFiles.contains(name) && STATE_FILE.matcher(name).matches()) {
        files.delete(name);
      }
    }
    Set<PieceName> keptPieces =
        state.pieces().stream().map(PieceName::of).collect(Collectors.toSet());
    for (PieceName name : pieces.names()) {
      pieces.deleteIf(name, () -> !keptPieces.contains(name));
    }
    // By a new file, not in place: an older backup may be a hard link to this one.
    for (PieceRef piece : pieces.unwiped(state.pieces())) {
      Optional<ByteString> bytes = pieces.readVerified(piece);
      if (bytes.isPresent()) {
        pieces.put(List.of(PieceFile.newBuilder().setRef(piece).setBytes(bytes.get()).build()));
        pieces.release();
      }
    }
  }

  private static void write(Disk disk, String name, ByteString bytes) throws IOException {
    disk.write(DRAFT, bytes);
    disk.sync(DRAFT);
    disk.rename(DRAFT, name);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
