package aloof.ingest;

import aloof.ingest.csv.CsvTable;
import aloof.ingest.parquet.ParquetTable;
import aloof.ingest.table.FileErrors;
import aloof.ingest.table.ReadOptions;
import aloof.ingest.table.Table;
import aloof.model.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The files of one load, in a fixed order. */
public record InputFiles(List<Path> files) {
  /** Hive and some warehouses write data files with no extension. */
  private static final Pattern DATA_FILE =
      Pattern.compile("(?i)[^.]+|.*\\.(parquet|parq|pq|csv|tsv|gz)");

  /** Replaces each folder by the data files under it. */
  public static InputFiles of(List<Path> paths, Consumer<String> notes) {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      int before = files.size();
      collect(path, files, notes);
      if (files.size() == before) {
        throw new Refusal("The folder " + path + " holds no Parquet or CSV files.");
      }
    }
    return new InputFiles(List.copyOf(files));
  }

  private static void collect(Path path, List<Path> files, Consumer<String> notes) {
    BasicFileAttributes attributes = attributes(path);
    if (attributes.isRegularFile()) {
      files.add(path);
      return;
    }
    if (!attributes.isDirectory()) {
      throw new Refusal(path + " is not a file or a folder; save the stream to a file first.");
    }
    if (Files.exists(path.resolve("_delta_log"))) {
      throw new Refusal(
          path + " is a Delta table, whose files hold old rows too; export it first.");
    }
    try (Stream<Path> entries = Files.list(path)) {
      for (Path entry : entries.sorted().toList()) {
        String name = String.valueOf(entry.getFileName());
        // Spark and Hadoop mark their bookkeeping files so.
        if (name.startsWith("_") || name.startsWith(".")) {
          continue;
        }
        if (Files.isDirectory(entry) || DATA_FILE.matcher(name).matches()) {
          collect(entry, files, notes);
        } else {
          notes.accept("Note: skipping " + entry + ", which is not named as Parquet or CSV.");
        }
      }
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    }
  }

  public long bytes() {
    return files.stream().mapToLong(file -> attributes(file).size()).sum();
  }

  /** Changes when any of the files does. */
  String fingerprint() {
    return files.stream()
        .map(
            file -> {
              BasicFileAttributes now = attributes(file);
              return file.toAbsolutePath().normalize()
                  + " "
                  + now.size()
                  + " "
                  + now.lastModifiedTime();
            })
        .collect(Collectors.joining("\n"));
  }

  boolean contains(Path other) {
    try {
      for (Path file : files) {
        if (Files.exists(other) && Files.isSameFile(file, other)) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw FileErrors.unreadable(other, e);
    }
  }

  /** Tells the format from the first bytes, whatever the file's name. */
  static Table open(Path file, List<String> expectedNames, ReadOptions options) {
    try (InputStream in = Files.newInputStream(file)) {
      String magic = new String(in.readNBytes(4), StandardCharsets.ISO_8859_1);
      return switch (magic) {
        case "" -> throw new Refusal(file + " is empty; even a file with no rows needs a header.");
        case "PAR1" -> new ParquetTable(file);
        case "PK\3\4" ->
            throw new Refusal(file + " is a workbook or a zip archive; save it as CSV or Parquet.");
        default -> new CsvTable(file, magic.startsWith("\37\213"), expectedNames, options);
      };
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  private static BasicFileAttributes attributes(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class);
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    }
  }
}
