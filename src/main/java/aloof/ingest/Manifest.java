package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.parquet.Summary;
import aloof.ingest.table.FileErrors;
import aloof.model.Refusal;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.HashBasedTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A file that names the data files of its folder. Exporters all have their own layouts, so any text
 * in it counts that names a file which is there, or that has the form of a data file's name.
 */
final class Manifest {
  /** Those of one kind in a folder add up. */
  enum Kind {
    SUMMARY("_metadata"),
    COMMIT("_committed_\\d+"),
    EXPORT(
        "(?i)((.*[-_.])?manifest|symlink)(\\.(txt|json))?|manifest[-_.].*\\.json|[\\p{XDigit}-]{36}-manifest\\.csv"),
    CHECKSUMS("(?i)((md5|sha\\d+)sums?|checksums?)(\\.(txt|json))?|.*\\.(md5|sha\\d+)"),
    /** Hadoop's committers for object stores name up to 100 files, of the last job only. */
    SUCCESS("_SUCCESS");

    private final Pattern names;

    Kind(String names) {
      this.names = Pattern.compile(names);
    }

    static Optional<Kind> of(String name) {
      return Stream.of(values()).filter(kind -> kind.names.matcher(name).matches()).findFirst();
    }
  }

  static final long ANY_SIZE = -1;
  private static final int MAX_BYTES = 64 << 20;
  private static final Pattern DATA_FORM =
      Pattern.compile("\\.(parquet|parq|pq|csv|tsv|gz|bz2|zst)");

  /** A pattern, a bare extension, a count or a date, or an archive, which has to be unpacked. */
  private static final Pattern NO_DATA_NAME =
      Pattern.compile("(?is).*\\*.*|(.*/)?\\.\\w+|[^\\p{L}_]*|.*\\.tar\\.\\w+");

  private static final Pattern OBJECT = Pattern.compile("(?!http)\\w+://.*[^/]");
  private static final Pattern CHECKSUM =
      Pattern.compile("^\\p{XDigit}{32,} [ *]?|^\\w+ ?\\((?=.*\\) ?= )|\\) ?= \\p{XDigit}+$");
  private static final Pattern CHECKSUM_LINE =
      Pattern.compile("(.*= )?\\p{XDigit}{32,}(\\s.*)?|\\s*");

  private static final Pattern HEX = Pattern.compile("\\p{XDigit}{32,}");
  private static final Pattern ALGORITHM = Pattern.compile("(?i)md5|sha-?\\d+");

  final Path file;
  final Kind kind;

  /** With their sizes in bytes. */
  final Map<Path, Long> entries = new TreeMap<>();

  final List<Checksum> checksums = new ArrayList<>();

  private final HashBasedTable<String, Path, List<Path>> spellings = HashBasedTable.create();
  private final Path folder;
  private final Set<String> forms;
  private boolean listsNothing;

  /** One JSON object, or only checksums, or nothing: no table has that form. */
  private boolean isNoTable;

  /** {@code folder} is absolute, and {@code forms} are those of the load's files. */
  Manifest(Path folder, String name, Kind kind, Set<String> forms) {
    this.forms = forms;
    this.folder = folder;
    this.file = folder.resolve(name);
    this.kind = kind;
    try {
      if (Formats.isParquet(file)) {
        new Summary(file).files().forEach(entry -> add("", entry, true, ANY_SIZE));
      } else if (Files.size(file) > MAX_BYTES) {
        throw new Refusal(file + " is too large for a list of files; rename it or move it away.");
      } else {
        byte[] bytes = Files.readAllBytes(file);
        // UTF-8 has neither byte of UTF-16's mark.
        boolean wide = bytes.length > 0 && Byte.toUnsignedInt(bytes[0]) >= 0xfe;
        addText(new String(bytes, wide ? UTF_16 : UTF_8).replace("\ufeff", "").strip());
      }
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    } catch (JacksonException _) {
      throw new Refusal("Cannot read " + file + ": its JSON is cut short or damaged.");
    }
  }

  /** What an export's files share: their extension, or else their name but for its numbers. */
  static String form(String path) {
    String name = path.substring(Math.max(path.lastIndexOf('/'), path.lastIndexOf('\\')) + 1);
    return Ascii.toLowerCase(name)
        .replaceFirst("^.*(?=\\.[a-z]\\w*$)", "")
        .replaceAll("(?<!\\.bz)\\d+", "0");
  }

  /** Whether its content bears out its name, which a data file may have too. */
  boolean isList() {
    return isNoTable || entries.keySet().stream().anyMatch(Files::exists);
  }

  /** Whether it speaks of the whole folder, unlike the checksum of the one file it is named for. */
  boolean isComplete() {
    if (entries.size() == 1 && kind == Kind.CHECKSUMS) {
      return !entries.keySet().iterator().next().toString().startsWith(subject());
    }
    return kind != Kind.SUCCESS && (listsNothing || !entries.isEmpty());
  }

  /** The file that it is named for, as a.csv.md5 is. */
  private String subject() {
    return file.toString().replaceFirst("\\.\\w+$", "");
  }

  private void addText(String text) {
    if (text.matches("(?s)(\\{|\\[\\s*[{\"]).*")) {
      List<JsonNode> values =
          JsonMapper.shared()
              .readerFor(JsonNode.class)
              .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .<JsonNode>readValues(text)
              .readAll();
      isNoTable = values.size() == 1 && text.startsWith("{");
      for (JsonNode json : values) {
        JsonNode list = json.path(kind == Kind.COMMIT ? "added" : "entries");
        listsNothing = list.isArray() && list.isEmpty();
        addJson("", list.isArray() ? list : json);
      }
      return;
    }
    isNoTable = text.lines().allMatch(CHECKSUM_LINE.asMatchPredicate());
    // md5sum calls its standard input "-".
    String bare = text.replaceFirst(" [ *]-$", "");
    if (kind == Kind.CHECKSUMS && HEX.matcher(bare).matches()) {
      checksums.add(new Checksum(file, Path.of(subject()), bare));
    }
    text.lines().map(String::strip).forEach(this::addLine);
  }

  private void addLine(String line) {
    String entry = CHECKSUM.matcher(line).replaceAll("");
    List<String> fields =
        find(entry).isPresent()
            ? List.of(entry)
            : Splitter.onPattern("[,;|\t\"]|: ").trimResults().splitToList(entry);
    List<String> names = new ArrayList<>();
    for (int at = 0; at < fields.size(); at++) {
      String field = fields.get(at);
      String column = "field " + at;
      List<String> words = Splitter.on(' ').splitToList(field);
      boolean several =
          find(field).isEmpty() && words.stream().anyMatch(word -> find(word).isPresent());
      if (several
          || !add(column, field, fields.size() == 1 && OBJECT.matcher(field).matches(), ANY_SIZE)) {
        words.forEach(word -> add(column, word, false, ANY_SIZE));
      }
      names.addAll(several ? words : List.of(field));
    }
    if (kind == Kind.CHECKSUMS || !entry.equals(line)) {
      addChecksums(names, Splitter.onPattern("[\\s,;|\"=:]").splitToList(line));
    }
  }

  /** Takes those of the texts that are checksums, if just one of the names is a file's. */
  private void addChecksums(List<String> names, List<String> texts) {
    List<String> sums =
        texts.stream().filter(text -> HEX.matcher(text).matches() && find(text).isEmpty()).toList();
    for (String sum : sums) {
      List<Path> named = names.stream().flatMap(name -> find(name).stream()).distinct().toList();
      if (named.size() == 1) {
        checksums.add(new Checksum(file, named.getFirst(), sum));
      }
    }
  }

  private void addJson(String key, JsonNode json) {
    for (Map.Entry<String, JsonNode> field : json.properties()) {
      List<String> value = strings(Stream.of(field.getValue()));
      if (ALGORITHM.matcher(field.getKey()).matches()) {
        addChecksums(strings(json.valueStream()), value);
      } else if (kind == Kind.CHECKSUMS) {
        addChecksums(List.of(field.getKey()), value);
      }
    }
    if (json.isString()) {
      add(key, json.asString(), kind == Kind.COMMIT, ANY_SIZE);
    } else if (json.path("url").isString()
        && OBJECT.matcher(json.path("url").asString()).matches()) {
      add(key, json.path("url").asString(), true, json.at("/meta/content_length").asLong(ANY_SIZE));
    } else if (json.isArray()) {
      json.forEach(item -> addJson(key, item));
    } else {
      json.propertyNames().forEach(name -> add(key, name, false, ANY_SIZE));
      json.forEachEntry((name, value) -> addJson(key + "." + name, value));
    }
  }

  private static List<String> strings(Stream<JsonNode> values) {
    return values.filter(JsonNode::isString).map(JsonNode::asString).toList();
  }

  /**
   * Whether the text names a file.
   *
   * @param column the field or JSON key that has it. Within one, no file has two spellings
   */
  private boolean add(String column, String text, boolean surelyFile, long bytes) {
    Optional<Path> named = find(text);
    // A lost subfolder's file would pass for its namesake, as the end of a longer path.
    List<Path> earlier =
        named
            .filter(FolderRules::mayHoldRows)
            .map(found -> spellings.put(column, found, places(text)))
            .orElse(null);
    if (earlier != null && !earlier.equals(places(text))) {
      throw new Refusal(
          "%s lists %s and another file of that name, and one is missing; copy the whole export, or name the files to load."
              .formatted(file, text));
    }
    if (named.isEmpty() && (surelyFile || isDataName(text))) {
      // It belongs in the deepest folder that is there, or else in a partition that is gone.
      named =
          places(text).stream()
              .filter(
                  place ->
                      Files.isDirectory(place.resolveSibling(""))
                          || FolderRules.isPartition(folder.relativize(place).getName(0)))
              .findFirst();
    }
    named.filter(FolderRules::mayHoldRows).ifPresent(path -> entries.put(path, bytes));
    return named.isPresent();
  }

  private boolean isDataName(String text) {
    String form = form(text);
    return (forms.contains(form) || DATA_FORM.matcher(form).matches())
        && !NO_DATA_NAME.matcher(text).matches();
  }

  private Optional<Path> find(String text) {
    return Stream.of(text, FolderColumns.unescape(text))
        .distinct()
        .flatMap(spelling -> places(spelling).stream())
        .filter(Files::isRegularFile)
        .findFirst();
  }

  /** The folder has been copied, so any end of a path may lie in it. The longest is first. */
  private List<Path> places(String text) {
    List<Path> places = new ArrayList<>();
    try {
      Path end = Path.of("");
      for (String name : Splitter.onPattern("[/\\\\]").splitToList(text).reversed()) {
        if (name.matches("\\.{0,2}")) {
          break;
        }
        end = Path.of(name).resolve(end);
        places.addFirst(folder.resolve(end));
      }
    } catch (InvalidPathException _) {
      return List.of();
    }
    return places;
  }
}
