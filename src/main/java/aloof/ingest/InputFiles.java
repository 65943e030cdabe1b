package aloof.ingest;

import aloof.ingest.table.FileErrors;
import aloof.model.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The files of one load, in a fixed order. */
public record InputFiles(List<Path> files) {
  /** Replaces each folder by the data files under it. */
  public static InputFiles of(List<Path> paths, Consumer<String> notes) {
    List<Path> files = new ArrayList<>();
    Set<Path> folders = new HashSet<>();
    Set<Path> placed = new TreeSet<>();
    for (Path path : paths) {
      int before = files.size();
      collect(path, new ArrayList<>(), files, notes);
      if (files.size() == before) {
        throw new Refusal("The folder " + path + " holds no Parquet or CSV files.");
      }
      // A list names a link in its folder, and not what that leads to.
      Path real = real(path);
      files
          .subList(before, files.size())
          .forEach(file -> placed.add(real.resolve(path.relativize(file))));
      if (Files.isDirectory(real)) {
        folders.add(real);
      }
    }
    refusePartsOfTablesAndJobs(files);
    new FolderLists(folders, placed).check();
    Set<Path> empty = FolderRules.emptyParts(files);
    List<Path> filled = files.stream().filter(file -> !empty.contains(file)).toList();
    if (filled.isEmpty() || filled.size() == files.size()) {
      return new InputFiles(List.copyOf(files));
    }
    notes.accept(
        "Note: skipping the empty parts, %d of %d files."
            .formatted(files.size() - filled.size(), files.size()));
    return new InputFiles(filled);
  }

  /** For a receipt. */
  public String name() {
    Path first = files.getFirst().normalize();
    int names = first.getNameCount();
    return first.subpath(Math.max(0, names - 2), names)
        + (files.size() > 1 ? " and " + (files.size() - 1) + " more" : "");
  }

  /** A part has the same flaw as the whole, also when reached by a link. */
  private static void refusePartsOfTablesAndJobs(List<Path> files) {
    Set<Path> checked = new HashSet<>();
    Set<Path> outputs = new TreeSet<>();
    for (Path file : files) {
      Path real = real(file);
      Path table = FolderRules.tableOf(real.resolveSibling(""));
      for (Path above = real; above != null; above = above.getParent()) {
        if (checked.add(above)) {
          LakeTables.refuse(above);
          FolderRules.refuseWorkOfJob(above);
        }
        if (above.startsWith(table)) {
          outputs.add(above);
        }
      }
    }
    outputs.forEach(FolderRules::refuseUnfinishedJob);
  }

  private static Path real(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    }
  }

  private static void collect(
      Path path, List<Path> above, List<Path> files, Consumer<String> notes) {
    BasicFileAttributes attributes = attributes(path);
    if (attributes.isRegularFile()) {
      files.add(path);
      return;
    }
    if (!attributes.isDirectory()) {
      throw new Refusal(path + " is not a file or a folder; save the stream to a file first.");
    }
    try {
      Path real = path.toRealPath();
      if (above.contains(real)) {
        throw new Refusal(path + " is a link to a folder that holds it.");
      }
      above.add(real);
      for (Path entry : FolderRules.dataIn(path, notes)) {
        collect(entry, above, files, notes);
      }
      above.removeLast();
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

  static BasicFileAttributes attributes(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class);
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    }
  }
}
