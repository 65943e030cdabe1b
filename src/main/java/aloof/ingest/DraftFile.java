package aloof.ingest;

import static com.google.common.io.MoreFiles.getFileExtension;
import static com.google.common.io.MoreFiles.getNameWithoutExtension;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import aloof.raft.FileSync;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.UUID;

/**
 * A file that takes its name only once it is whole and durable, and destroys nothing by that.
 *
 * @param path where it lies just before that
 */
record DraftFile(Path target, Path path) {
  /** Matches the name of one that a killed process has left. */
  static final String NAMES = "\\.[\\p{XDigit}-]{36}\\.draft";

  static DraftFile of(Path file) throws IOException {
    boolean exists = Files.exists(file);
    if (exists && !Files.isRegularFile(file)) {
      // A pipe or a device holds nothing to lose.
      return new DraftFile(file, file);
    }
    Path target = exists ? file.toRealPath() : file.toAbsolutePath();
    Path draft = Files.createFile(target.resolveSibling("." + UUID.randomUUID() + ".draft"));
    draft.toFile().deleteOnExit();
    return new DraftFile(target, draft);
  }

  /** The draft then has no name until it is published, so a killed process leaves nothing. */
  FileChannel open() throws IOException {
    return path.equals(target)
        ? FileChannel.open(path, WRITE)
        : FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
  }

  /**
   * Returns the new name of an earlier file, unless this one starts with all that it held.
   *
   * @param written from {@link #open}
   */
  Optional<Path> publish(FileChannel written) throws IOException {
    if (path.equals(target)) {
      return Optional.empty();
    }
    Files.createFile(path);
    if (Files.exists(target)) {
      Files.setPosixFilePermissions(path, Files.getPosixFilePermissions(target));
    }
    try (OutputStream named = Files.newOutputStream(path)) {
      Channels.newInputStream(written.position(0)).transferTo(named);
    }
    FileSync.sync(path);
    Optional<Path> kept = losesSome() ? Optional.of(moveAside()) : Optional.empty();
    Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    FileSync.sync(target.resolveSibling(""));
    return kept;
  }

  private boolean losesSome() throws IOException {
    long differs = Files.exists(target) ? Files.mismatch(target, path) : -1;
    return differs >= 0 && differs < Files.size(target);
  }

  private Path moveAside() throws IOException {
    String ending = getFileExtension(target);
    for (int number = 1; ; number++) {
      String name = getNameWithoutExtension(target) + "." + number;
      try {
        return Files.move(
            target, target.resolveSibling(ending.isEmpty() ? name : name + "." + ending));
      } catch (FileAlreadyExistsException _) {
        // That of a still earlier load.
      }
    }
  }
}
