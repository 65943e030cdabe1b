package aloof.ingest;

import static com.google.common.io.MoreFiles.getFileExtension;
import static com.google.common.io.MoreFiles.getNameWithoutExtension;

import aloof.raft.FileSync;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.UUID;

/**
 * A file that takes its name only once it is whole and durable, and destroys nothing by that.
 *
 * @param path where to write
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
    if (exists) {
      Files.setPosixFilePermissions(draft, Files.getPosixFilePermissions(target));
    }
    return new DraftFile(target, draft);
  }

  /** Returns the new name of an earlier file, unless this one starts with all that it held. */
  Optional<Path> publish() throws IOException {
    if (path.equals(target)) {
      return Optional.empty();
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
