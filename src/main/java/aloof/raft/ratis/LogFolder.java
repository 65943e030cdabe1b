package aloof.raft.ratis;

import aloof.model.Refusal;
import aloof.raft.DeviceCheck;
import aloof.raft.FileSync;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;

/**
 * A member's folder: checks it, and sets aside what is damaged. To the rest of the protocol, a
 * mended folder is just an old disk.
 *
 * <pre>
 * format-1-of-N   empty and locked; its name gives the layout's version and the group's size
 * committed       the {@link CommitMark}
 * log/            Ratis's log segments and term, and the {@link SnapshotFiles}
 * files/          the {@code BulkFolder}
 * damaged/        files set aside, until the log is sound again
 * </pre>
 */
final class LogFolder implements AutoCloseable {
  enum Verdict {
    SOUND,
    DAMAGED,
    /** Files were rolled, purged or replaced during the look. */
    UNKNOWN
  }

  private static final System.Logger LOG = System.getLogger("aloof.raft");
  private static final int VERSION = 1;
  private static final Pattern CLOSED_SEGMENT = Pattern.compile("log_[0-9]+-([0-9]+)");

  private final Path root;
  private final int members;
  private final List<Path> smallerFormats;
  private final Path current;
  private final FileChannel lock;
  private final CommitMark mark;
  private final SnapshotFiles snapshots;
  private final DeviceCheck device;

  LogFolder(Path root, int members, DeviceCheck device) throws IOException {
    this.device = device;
    this.root = Files.createDirectories(root);
    this.members = members;
    String format = format(members);
    smallerFormats = IntStream.range(1, members).mapToObj(n -> root.resolve(format(n))).toList();
    for (Path file : MoreFiles.listFiles(root)) {
      String name = file.toFile().getName();
      if (name.startsWith("format-") && !name.equals(format) && !smallerFormats.contains(file)) {
        throw new Refusal(
            "%s is of another version or a larger group: expected %s, found %s."
                .formatted(root, format, name));
      }
    }
    lock = lock(root.resolve(format));
    Path group = ratisRoot().resolve(RatisSettings.GROUP.getUuid().toString());
    current = group.resolve("current");
    snapshots = new SnapshotFiles(group.resolve("sm"));
    mark = new CommitMark(root.resolve("committed"));
  }

  private static String format(int members) {
    return "format-" + VERSION + "-of-" + members;
  }

  private FileChannel lock(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      return channel;
    } catch (OverlappingFileLockException _) {
      channel.close();
      throw new Refusal(root + " is in use by another process.");
    }
  }

  Path ratisRoot() {
    return root.resolve("log");
  }

  CommitMark mark() {
    return mark;
  }

  SnapshotFiles snapshots() {
    return snapshots;
  }

  /** Leaves only what Ratis can open. Call it while no server runs. */
  void mend() throws IOException {
    setDamageAside();
    for (Path file : files()) {
      device.mend(file, root.resolve("mending"));
    }
    for (Path outgrown : smallerFormats) {
      if (Files.exists(outgrown)) {
        for (Path segment : Files.exists(current) ? segments() : List.<Path>of()) {
          GroupGrowth.rewrite(segment, members, root.resolve("growing"));
        }
        Files.delete(outgrown);
      }
    }
  }

  private void setDamageAside() throws IOException {
    if (!snapshots.isSound()) {
      setAside("its snapshot is damaged", MoreFiles.listFiles(current.resolveSibling("sm")));
      snapshots.readLatest();
    }
    if (!Files.exists(current)) {
      return;
    }
    FileSync.createFolders(current.resolveSibling("sm"));
    // The group never changes, and this copy of it has no checksum.
    Files.deleteIfExists(current.resolve("raft-meta.conf"));
    if (readableEnd(segments()) < 0) {
      // A purge that was cut short may leave a gap here, and the snapshot holds all of these.
      setAside("its log is damaged", segments().stream().filter(this::isInSnapshot).toList());
    }
    List<Path> segments = segments();
    long end = readableEnd(segments);
    if (end < Math.max(0, snapshots.place().index())) {
      // Ratis can't continue a log that has a gap, or that ends before the snapshot.
      setAside("its log is damaged or stale", segments);
    } else if (end < mark.place().index()) {
      // Ratis cuts the open segment off at the damage.
      keepCopy("the end of its log is damaged", segments.getLast());
    }
    Path meta = current.resolve("raft-meta");
    if (read(meta)
        .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
        .filter(text -> text.matches("(#[ -~]*\n)*term=[0-9]{1,15}\nvotedFor=[0-9]?\n"))
        .isEmpty()) {
      setAside("its term is damaged", Stream.of(meta).filter(Files::exists).toList());
      // The floor makes up for a forgotten term and vote.
      long term = Math.max(mark.place().term(), snapshots.place().term());
      Files.writeString(meta, "term=" + term + "\nvotedFor=\n");
    }
  }

  /** Whether the files on the device still hold all that is known committed. */
  Verdict check() throws IOException {
    long committed = mark.place().index();
    List<Path> files = files();
    List<Path> segments = files.stream().filter(file -> file.startsWith(current)).toList();
    boolean sound =
        files.stream().noneMatch(device::isOnlyCached)
            && snapshots.isSound()
            && (segments.isEmpty() ? snapshots.place().index() : readableEnd(segments))
                >= committed;
    if (sound) {
      return Verdict.SOUND;
    }
    return files.equals(files()) ? Verdict.DAMAGED : Verdict.UNKNOWN;
  }

  /** The segments and the snapshot. */
  private List<Path> files() throws IOException {
    return Stream.concat(
            Files.exists(current) ? segments().stream() : Stream.empty(),
            snapshots.latestFile().stream())
        .toList();
  }

  private List<Path> segments() throws IOException {
    return MoreFiles.listFiles(current).stream()
        .filter(file -> file.toFile().length() > 0 && LogSegmentPath.matchLogSegment(file) != null)
        .sorted(Comparator.comparing(file -> LogSegmentPath.matchLogSegment(file).getStartEnd()))
        .toList();
  }

  private boolean isInSnapshot(Path segment) {
    Matcher closed = CLOSED_SEGMENT.matcher(segment.toFile().getName());
    return closed.matches() && Long.parseLong(closed.group(1)) <= snapshots.place().index();
  }

  /** The last index that follows on from the snapshot, or -1 if a segment is past mending. */
  private long readableEnd(List<Path> segments) {
    AtomicLong end = new AtomicLong(-1);
    long snapshot = snapshots.place().index();
    for (Path file : segments) {
      String name = file.toFile().getName();
      boolean open = name.contains("inprogress");
      // Ratis would take a failed read of the open segment for its torn end.
      if (open && read(file).isEmpty()) {
        return -1;
      }
      try {
        LogSegment.readSegmentFile(
            file.toFile(),
            Objects.requireNonNull(LogSegmentPath.matchLogSegment(file)).getStartEnd(),
            RatisSettings.ENTRY_LIMIT,
            open ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION,
            null,
            entry -> {
              long before = end.getAndSet(entry.getIndex());
              if (before < 0 ? end.get() > snapshot + 1 : end.get() != before + 1) {
                throw new IllegalStateException("a gap");
              }
            });
      } catch (IOException | RuntimeException _) {
        return -1;
      }
      if (!open && !name.endsWith("-" + end.get())) {
        return -1;
      }
    }
    return end.get();
  }

  /** By renaming, since a bad sector can't be copied. */
  private void setAside(String reason, List<Path> files) throws IOException {
    for (Path file : files) {
      Files.move(file, placeForDamaged(reason, file, UUID.randomUUID()));
    }
  }

  /** Names the copy by its content, so that later starts neither overwrite nor multiply it. */
  private void keepCopy(String reason, Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Files.write(placeForDamaged(reason, file, Hashing.crc32c().hashBytes(bytes)), bytes);
  }

  private Path placeForDamaged(String reason, Path file, Object suffix) throws IOException {
    Path place =
        Files.createDirectories(root.resolve("damaged")).resolve(file.getFileName() + "." + suffix);
    LOG.log(System.Logger.Level.WARNING, root + ": " + reason + "; keeping " + place);
    return place;
  }

  private static Optional<byte[]> read(Path file) {
    try {
      return Optional.of(Files.readAllBytes(file));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Drops what was set aside, once the member has got it all back. */
  void dropDamaged() throws IOException {
    if (Files.exists(root.resolve("damaged"))) {
      MoreFiles.deleteRecursively(root.resolve("damaged"), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      mark.close();
    }
  }
}
