package aloof.ingest;

import aloof.ingest.table.FileErrors;
import aloof.model.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which of a folder's entries are data. Only what is known to hold no rows is passed over. */
final class FolderRules {
  /** Of Hadoop, Spark, Databricks, Athena, object stores, desktops and editors. */
  private static final Pattern BOOKKEEPING =
      Pattern.compile(
          "_SUCCESS|_(common_)?metadata|_(started|committed)_\\w+|.*\\.crc|(.*\\.csv|[\\p{XDigit}-]{36})\\.metadata"
              + "|.*_\\$folder\\$|\\.DS_Store|\\._.*|__MACOSX|Thumbs\\.db|desktop\\.ini|\\.git\\w*|\\.keep"
              + "|\\.ipynb_checkpoints|\\.~lock\\..*|~\\$.*|planted(-[\\w.-]+)?\\.txt|"
              + DraftFile.NAMES);

  private static final Pattern ABOUT_DATA =
      Pattern.compile("(?i)(readme|licen[cs]e)(\\.(txt|json))?|.*\\.md");
  private static final Pattern JOB_AT_WORK =
      Pattern.compile("_temporary|__magic.*|\\.(spark|hive)-staging.*");
  private static final Pattern UNFINISHED_COPY =
      Pattern.compile("(?i).*\\.(te?mp|part|partial|filepart|crdownload|_COPYING_|inprogress.*)");

  /** Of Spark, Hadoop, Glue and Hive. */
  private static final Pattern PART = Pattern.compile("(.*[-_])?part[-_.].*|\\d{6}_\\d.*");

  /** Hadoop's checksums of a file without bytes are only their header. */
  private static final int EMPTY_CHECKSUMS_BYTES = 8;

  private FolderRules() {}

  /**
   * Those that a job has provably left for its parts without rows. A failed copy has no bytes too,
   * so it takes a codec's whole frame, or the job's checksums.
   */
  static Set<Path> emptyParts(Collection<Path> files) {
    return files.stream()
        .filter(file -> PART.matcher(name(file)).matches() && Formats.isEmpty(file))
        .filter(part -> InputFiles.attributes(part).size() > 0 || wasWrittenEmpty(part))
        .collect(Collectors.toSet());
  }

  private static boolean wasWrittenEmpty(Path part) {
    Path checksums = part.resolveSibling("." + name(part) + ".crc");
    return Files.isRegularFile(checksums)
        && InputFiles.attributes(checksums).size() == EMPTY_CHECKSUMS_BYTES;
  }

  private static String name(Path path) {
    return String.valueOf(path.getFileName());
  }

  /** The files and folders to read, in name order. */
  static List<Path> dataIn(Path folder, Consumer<String> notes) throws IOException {
    LakeTables.refuse(folder);
    refuseUnfinishedJob(folder);
    List<String> names = names(folder);
    // An overwrite on Databricks may leave the files that it replaced.
    if (names.stream().filter(name -> name.matches("_committed_\\d+")).count() > 1) {
      throw LakeTables.table(folder, "an overwritten Databricks");
    }
    List<Path> data = new ArrayList<>();
    for (String name : names) {
      Path entry = folder.resolve(name);
      if (BOOKKEEPING.matcher(name).matches()) {
        continue;
      }
      if (Files.isRegularFile(entry) && !mayHoldRows(entry)) {
        refuseFalseList(folder, name);
        notes.accept("Note: skipping " + entry + ", which is about the data.");
      } else if (UNFINISHED_COPY.matcher(name).matches()) {
        throw unfinished(entry);
      } else if (name.matches("[._][^=]*")) {
        throw new Refusal(
            entry + " is hidden by its name, but may hold rows; rename it or move it away.");
      } else {
        data.add(entry);
      }
    }
    return data;
  }

  private static void refuseFalseList(Path folder, String name) throws IOException {
    Optional<Manifest.Kind> kind = Manifest.Kind.of(name);
    if (kind.isPresent()
        && !new Manifest(folder.toRealPath(), name, kind.get(), Set.of()).isList()) {
      throw new Refusal(
          "%s is named like a list of files, but lists none that is there. If it holds rows, rename it; else copy the whole export, or move the list away."
              .formatted(folder.resolve(name)));
    }
  }

  static boolean mayHoldRows(Path file) {
    String name = name(file);
    return !BOOKKEEPING.matcher(name).matches()
        && !ABOUT_DATA.matcher(name).matches()
        && Manifest.Kind.of(name).isEmpty();
  }

  /** Such a job has moved only some of its files into place. */
  static void refuseUnfinishedJob(Path folder) {
    List<String> names = visibleNames(folder);
    for (String name : names) {
      if (JOB_AT_WORK.matcher(name).matches()
          || (name.startsWith("_started_")
              && !names.contains(name.replace("started", "committed")))) {
        throw unfinished(folder.resolve(name));
      }
    }
  }

  static void refuseWorkOfJob(Path path) {
    if (JOB_AT_WORK.matcher(name(path)).matches()) {
      throw unfinished(path);
    }
  }

  static boolean isPartition(Path folder) {
    return name(folder).indexOf('=') > 0;
  }

  /** The nearest folder, from this absolute one up, that is no partition. */
  static Path tableOf(Path folder) {
    return isPartition(folder) ? tableOf(folder.resolveSibling("")) : folder;
  }

  private static Refusal unfinished(Path entry) {
    return new Refusal(entry + " belongs to a copy or a job that has not finished.");
  }

  /** None for a file, or for a folder above the data that may only be passed through. */
  static List<String> visibleNames(Path path) {
    try {
      return Files.isDirectory(path) && Files.isReadable(path) ? names(path) : List.of();
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    }
  }

  private static List<String> names(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().map(entry -> String.valueOf(entry.getFileName())).toList();
    }
  }
}
