package aloof.ingest.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import aloof.ingest.table.FileErrors;
import aloof.proto.WatermarkNote;
import aloof.proto.WatermarkNote.Range;
import aloof.raft.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the {@link HashFiles} of every note that an undo can bring back, and deletes the rest. Each
 * such note has a list of its files in their folder.
 */
final class KeptFiles {
  /** As many as the catalog keeps of a note whatever their age. */
  private static final int GENERATIONS = 16;

  /** A younger file may be that of a load that is under way or can be undone. */
  private static final Duration GRACE = Duration.ofDays(2);

  private static final Pattern LIST = Pattern.compile("note-(\\d{1,18})-\\w+");

  private KeptFiles() {}

  static void keep(Path folder, WatermarkNote note) {
    keep(
        folder,
        note.getGeneration(),
        Stream.concat(Stream.of(note.getOpen()), note.getRangesList().stream().map(Range::getKeys))
            .filter(set -> !HashFiles.isListed(set))
            .map(HashFiles::name));
  }

  private static void keep(Path folder, long generation, Stream<String> files) {
    String names = files.collect(Collectors.joining("\n"));
    if (names.isEmpty()) {
      return;
    }
    try {
      FileSync.replace(
          folder.resolve("note-" + generation + "-" + Integer.toHexString(names.hashCode())),
          names.getBytes(ISO_8859_1));
    } catch (IOException e) {
      throw FileErrors.unwritable(folder, e);
    }
  }

  /** Goes by a committed note, so that failed loads age nothing. */
  static void sweep(Path folder, WatermarkNote committed) {
    keep(folder, committed);
    if (!Files.isDirectory(folder)) {
      return;
    }
    try (Stream<Path> listing = Files.list(folder)) {
      List<Path> files = listing.toList();
      if (committed.getGeneration() == 0) {
        // Before 0.4.0 notes had no lists, so an undo may need any of these.
        keep(
            folder,
            0,
            files.stream().map(KeptFiles::name).filter(LIST.asMatchPredicate().negate()).sorted());
        return;
      }
      Set<String> kept = new HashSet<>();
      for (Path file : files) {
        Matcher list = LIST.matcher(name(file));
        if (list.matches()
            && (Long.parseLong(list.group(1)) >= committed.getGeneration() - GENERATIONS
                || !isOld(file))) {
          kept.add(name(file));
          kept.addAll(Files.readAllLines(file, ISO_8859_1));
        }
      }
      for (Path file : files) {
        if (!kept.contains(name(file)) && isOld(file)) {
          Files.delete(file);
        }
      }
    } catch (NoSuchFileException _) {
      // Another load is at work here. The next one sweeps.
    } catch (IOException e) {
      throw FileErrors.unwritable(folder, e);
    }
  }

  private static boolean isOld(Path file) throws IOException {
    return Files.getLastModifiedTime(file).toInstant().isBefore(Instant.now().minus(GRACE));
  }

  private static String name(Path file) {
    return String.valueOf(file.getFileName());
  }
}
