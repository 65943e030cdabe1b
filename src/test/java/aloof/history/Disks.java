package aloof.history;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** What can happen to a process's data folder. The process must be paused or dead meanwhile. */
final class Disks {
  /** A flipped bit, with the file as it was left. */
  record Flip(Path file, long bit, byte[] damaged) {
    /** Whether the damaged file has been replaced or deleted. */
    boolean gone() {
      try {
        return !Arrays.equals(Files.readAllBytes(file), damaged);
      } catch (IOException _) {
        return !Files.exists(file);
      }
    }
  }

  private Disks() {}

  static void wipe(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Makes {@code to} a copy of {@code from}. */
  static void copy(Path from, Path to) throws IOException {
    wipe(to);
    Files.createDirectories(to.getParent());
    if (!Files.exists(from)) {
      Files.createDirectory(to);
      return;
    }
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  static boolean isPiece(Path file) {
    return file.toString().endsWith(".piece") || file.toString().endsWith(".bundle");
  }

  static boolean isIndex(Path file) {
    return file.getParent().endsWith("index");
  }

  static Path index(Machine machine) {
    return machine.dataDir().resolve("index");
  }

  /** The files that are not empty. */
  static List<Path> files(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.filter(p -> Files.isRegularFile(p) && p.toFile().length() > 0).sorted().toList();
    }
  }

  /** Flips a bit in place, and not in the zeros with which a log is padded. */
  static Flip flip(Path file, Random random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int used = bytes.length;
    while (used > 1 && bytes[used - 1] == 0) {
      used--;
    }
    long bit = random.nextLong(8L * used);
    int at = (int) (bit / 8);
    bytes[at] = (byte) (bytes[at] ^ (1 << (bit % 8)));
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(at);
      open.write(bytes[at]);
    }
    return new Flip(file, bit, bytes);
  }
}
