package aloof.ingest;

import aloof.ingest.parquet.Summary;
import aloof.model.Refusal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Refuses a load whose files are not those that their folders, or the ones above, list. */
final class FolderLists {
  /** As Beam, TensorFlow and Hugging Face name the parts of an export. */
  private static final Pattern SHARD =
      Pattern.compile("(.*-)(\\d{5,9})-of-(\\d{5,9})([-_.][^/]*)?");

  private final Set<Path> named;
  private final Set<Path> files;
  private final Set<String> forms;

  /**
   * All paths are absolute.
   *
   * @param named the folders that are to be loaded whole
   * @param files all of the load's
   */
  FolderLists(Set<Path> named, Set<Path> files) {
    this.named = named;
    this.files = files;
    forms = files.stream().map(file -> Manifest.form(file.toString())).collect(Collectors.toSet());
  }

  void check() {
    Set<Path> folders = new TreeSet<>();
    for (Path file : files) {
      Path above = file.getParent();
      while (above != null && folders.add(above)) {
        above = above.getParent();
      }
    }
    for (Path folder : folders) {
      for (List<Manifest> ofOneKind : manifestsIn(folder)) {
        for (Manifest manifest : ofOneKind) {
          requireListed(manifest);
          manifest.checksums.stream()
              .filter(sum -> files.contains(sum.subject()))
              .forEach(Checksum::verify);
        }
        refuseUnlisted(folder, ofOneKind);
      }
    }
    requireAllShards();
  }

  private boolean isInNamedFolder(Path path) {
    return named.stream().anyMatch(path::startsWith);
  }

  /** Whether the path is to be loaded as a part of this folder, or of one of its partitions. */
  private boolean isPartOf(Path folder, Path path) {
    return named.stream()
        .filter(path::startsWith)
        .anyMatch(whole -> folder.startsWith(FolderRules.tableOf(whole)));
  }

  private Collection<List<Manifest>> manifestsIn(Path folder) {
    Map<Manifest.Kind, List<Manifest>> manifests = new EnumMap<>(Manifest.Kind.class);
    for (String name : FolderRules.visibleNames(folder)) {
      Optional<Manifest.Kind> kind = Manifest.Kind.of(name);
      if (kind.isPresent() && Files.isRegularFile(folder.resolve(name))) {
        try {
          var manifest = new Manifest(folder, name, kind.get(), forms);
          manifests.computeIfAbsent(kind.get(), _ -> new ArrayList<>()).add(manifest);
        } catch (Refusal unreadable) {
          // One further up may be about anything.
          if (files.stream().anyMatch(file -> file.startsWith(folder) && isPartOf(folder, file))) {
            throw unreadable;
          }
        }
      }
    }
    return manifests.values();
  }

  private void requireListed(Manifest manifest) {
    for (Map.Entry<Path, Long> entry : manifest.entries.entrySet()) {
      Path file = entry.getKey();
      long bytes = entry.getValue();
      if (!isInNamedFolder(file) && !files.contains(file)) {
        continue;
      }
      if (!Files.exists(file)) {
        throw new Refusal(
            "%s lists %s, which is missing; copy the whole export, or name the files to load."
                .formatted(manifest.file, file));
      }
      if (bytes != Manifest.ANY_SIZE && bytes != InputFiles.attributes(file).size()) {
        throw new Refusal(
            "%s should have %s bytes, says %s; copy it again."
                .formatted(file, bytes, manifest.file));
      }
    }
  }

  private void refuseUnlisted(Path folder, List<Manifest> manifests) {
    Optional<Manifest> complete = manifests.stream().filter(Manifest::isComplete).findFirst();
    if (complete.isEmpty()) {
      return;
    }
    Set<Path> listed =
        manifests.stream().flatMap(it -> it.entries.keySet().stream()).collect(Collectors.toSet());
    // A shell's pattern names the stale files along with the listed ones.
    Set<Path> tables =
        listed.stream()
            .filter(files::contains)
            .map(FolderLists::tableOf)
            .collect(Collectors.toSet());
    for (Path file : files) {
      if (file.startsWith(folder)
          && !listed.contains(file)
          && (isPartOf(folder, file) || tables.contains(tableOf(file)))
          && (!Formats.isParquet(file) || new Summary(file).hasRows())
          && FolderRules.emptyParts(List.of(file)).isEmpty()) {
        throw new Refusal(
            "%s does not list %s, which may be left from another export. Move that file away, or the list if it is outdated."
                .formatted(complete.get().file, file));
      }
    }
  }

  private static Path tableOf(Path file) {
    return FolderRules.tableOf(file.resolveSibling(""));
  }

  private void requireAllShards() {
    record Shard(String number, int total) {}
    Map<String, Set<Shard>> exports = new TreeMap<>();
    for (Path file : files) {
      Matcher shard = SHARD.matcher(file.toString());
      if (shard.matches() && isInNamedFolder(file)) {
        exports
            .computeIfAbsent(shard.group(1), _ -> new HashSet<>())
            .add(new Shard(shard.group(2), Integer.parseInt(shard.group(3))));
      }
    }
    exports.forEach(
        (prefix, shards) -> {
          List<Integer> said = shards.stream().map(Shard::total).toList();
          if (Set.copyOf(said).size() > 1) {
            throw new Refusal(prefix + "* are the shards of two exports; move the older away.");
          }
          if (said.size() < said.getFirst()) {
            throw new Refusal(
                "%s* are only %s of the %s shards; copy the whole export, or name the files to load."
                    .formatted(prefix, said.size(), said.getFirst()));
          }
        });
  }
}
