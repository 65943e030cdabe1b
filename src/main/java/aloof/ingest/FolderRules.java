package aloof.ingest;

import aloof.model.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Which of a folder's entries are data. Only what is known to hold no rows is passed over. */
final class FolderRules {
  /** Of Hadoop, Spark, Databricks, Athena, object stores, desktops and editors. */
  private static final Pattern BOOKKEEPING =
      Pattern.compile(
          "_SUCCESS|_(common_)?metadata|_(started|committed)_\\w+|.*\\.crc|.*\\.csv\\.metadata"
              + "|.*_\\$folder\\$|\\.DS_Store|\\._.*|__MACOSX|Thumbs\\.db|desktop\\.ini|\\.git\\w*|\\.keep"
              + "|\\.ipynb_checkpoints|\\.~lock\\..*|~\\$.*|planted(-[\\w.-]+)?\\.txt");

  private static final Pattern ABOUT_DATA =
      Pattern.compile(
          "(?i)(readme|licen[cs]e|(.*[-_.])?manifest|(md5|sha\\d+)sums)(\\.(txt|json))?|.*\\.(md|md5|sha\\d+)");
  private static final Pattern UNFINISHED =
      Pattern.compile(
          "(?i)_temporary|\\.(spark|hive)-staging.*|.*\\.(te?mp|part|partial|filepart|crdownload|_COPYING_|inprogress.*)");
  private static final Pattern ICEBERG =
      Pattern.compile("(v\\d+|\\d{5}-[\\w-]+)(\\.gz)?\\.metadata\\.json(\\.gz)?");
  private static final Pattern TRANSACTIONAL =
      Pattern.compile("base_\\d{7}(_v\\d+)?|(delete_)?delta_\\d{7}_\\d{7}.*|ducklake-[\\w-]{36}.*");

  /** Of Spark, Hadoop, Glue and Hive. Parquet always has a footer, so an empty one has failed. */
  private static final Pattern TEXT_PART =
      Pattern.compile("(?!.*\\.parquet$)((.*[-_])?part[-_.].*|\\d{6}_\\d.*)");

  private FolderRules() {}

  /** A job leaves these for its parts without rows. Any other empty file may be a failed export. */
  static boolean isEmptyPart(Path file) {
    return TEXT_PART.matcher(String.valueOf(file.getFileName())).matches() && Formats.isEmpty(file);
  }

  /** The files and folders to read, in name order. */
  static List<Path> dataIn(Path folder, Consumer<String> notes) throws IOException {
    refuseTable(folder);
    List<String> names = names(folder);
    // An overwrite on Databricks may leave the files that it replaced.
    if (names.stream().filter(name -> name.matches("_committed_\\d+")).count() > 1) {
      throw table(folder, "an overwritten Databricks");
    }
    for (String name : names) {
      if (name.startsWith("_started_") && !names.contains(name.replace("started", "committed"))) {
        throw unfinished(folder.resolve(name));
      }
    }
    boolean finished = names.contains("_SUCCESS");
    List<Path> data = new ArrayList<>();
    for (String name : names) {
      Path entry = folder.resolve(name);
      boolean file = Files.isRegularFile(entry);
      // A job that has finished leaves an empty file for each empty part.
      if (BOOKKEEPING.matcher(name).matches() || (finished && file && Files.size(entry) == 0)) {
        continue;
      }
      if (TRANSACTIONAL.matcher(name).matches()) {
        throw table(folder, "a transactional Hive or DuckLake");
      } else if (file && ABOUT_DATA.matcher(name).matches()) {
        notes.accept("Note: skipping " + entry + ", which is about the data.");
      } else if (UNFINISHED.matcher(name).matches()) {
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

  /** Such a table's log, not its folder, says which files and rows are current. */
  static void refuseTable(Path folder) throws IOException {
    Path metadata = folder.resolve("metadata");
    if (Files.exists(folder.resolve("_delta_log"))) {
      throw table(folder, "a Delta");
    } else if (Files.exists(folder.resolve(".hoodie"))) {
      throw table(folder, "a Hudi");
    } else if (Files.exists(folder.resolve("_spark_metadata"))) {
      throw table(folder, "a Spark streaming");
    } else if (Files.exists(folder.resolve("schema/schema-0"))) {
      throw table(folder, "a Paimon");
    } else if (Files.isDirectory(metadata)
        && Files.isReadable(metadata)
        && names(metadata).stream().anyMatch(ICEBERG.asMatchPredicate())) {
      throw table(folder, "an Iceberg");
    }
  }

  private static Refusal unfinished(Path entry) {
    return new Refusal(entry + " belongs to a copy or a job that has not finished.");
  }

  private static Refusal table(Path folder, String kind) {
    return new Refusal(
        "%s is %s table, whose files hold old rows too; export it first.".formatted(folder, kind));
  }

  private static List<String> names(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().map(entry -> String.valueOf(entry.getFileName())).toList();
    }
  }
}
