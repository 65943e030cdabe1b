package aloof.raft.ratis;

import aloof.raft.FileSync;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Both ends of copying a closed Raft folder, one part of one file at a time. */
final class FolderCopy {
  private static final int PART_BYTES = 1 << 20;

  interface Source {
    /** As {@link #part}. */
    ByteString part(String file, long offset);
  }

  private FolderCopy() {}

  static List<String> files(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      return all.filter(Files::isRegularFile)
          .map(file -> folder.relativize(file).toString())
          .toList();
    }
  }

  /** The part that starts at an offset. The last one is short, or empty. */
  static ByteString part(Path file, long offset) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(offset);
      return UnsafeByteOperations.unsafeWrap(in.readNBytes(PART_BYTES));
    }
  }

  /** Replaces a folder. A crash leaves the old one, none, or all of the new one. */
  static void receive(Path folder, List<String> files, Source source) throws IOException {
    Path work = workFolder(folder);
    Path draft = work.resolve("new");
    dropUnfinished(folder);
    try {
      for (String name : files) {
        Path file = draft.resolve(name).normalize();
        if (!file.startsWith(draft)) {
          throw new IOException(name + " lies outside the folder.");
        }
        FileSync.replace(
            file,
            out -> {
              for (long offset = 0; ; offset += PART_BYTES) {
                ByteString part = source.part(name, offset);
                part.writeTo(out);
                if (part.size() < PART_BYTES) {
                  return;
                }
              }
            });
      }
      if (Files.exists(folder)) {
        Files.move(folder, work.resolve("old"));
      }
      Files.move(draft, folder);
      FileSync.sync(work.resolveSibling(""));
    } finally {
      dropUnfinished(folder);
    }
  }

  /** Deletes what a crash has left of a copy. */
  static void dropUnfinished(Path folder) throws IOException {
    if (Files.exists(workFolder(folder))) {
      MoreFiles.deleteRecursively(workFolder(folder), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static Path workFolder(Path folder) {
    return Path.of(folder + "-incoming").toAbsolutePath().normalize();
  }
}
