package aloof.ingest.table;

import aloof.model.Refusal;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Which of a table's columns hold what. The features come from {@code list} or, if that is {@link
 * #NONE}, from {@code features}.
 */
public record ColumnMap(int id, List<Integer> features, int list, int time) {
  public static final int NONE = -1;
  private static final int NAMES_SHOWN = 8;

  public static ColumnMap match(Table table, List<String> featureNames, ReadOptions options) {
    List<String> keys = table.columns().stream().map(column -> key(column.name())).toList();
    int id = require(table, options.idColumn(), "--id-column");
    String timeName = options.timeColumn();
    int time = timeName == null ? NONE : require(table, timeName, "--time-column");
    String listName = options.listColumn();
    if (listName != null) {
      return new ColumnMap(id, List.of(), require(table, listName, "--list-column"), time);
    }
    List<String> missing = featureNames.stream().filter(name -> !keys.contains(key(name))).toList();
    if (missing.isEmpty()) {
      List<Integer> features = featureNames.stream().map(name -> find(table, keys, name)).toList();
      return new ColumnMap(id, features, NONE, time);
    }
    int[] lists = lists(table);
    if (missing.size() == featureNames.size() && lists.length == 1) {
      return new ColumnMap(id, List.of(), lists[0], time);
    }
    throw new Refusal(
        "%s lacks the schema's %s %s%s."
            .formatted(
                table.name(),
                missing.size() == 1 ? "column" : "columns",
                names(missing),
                lists.length > 1 ? "; --list-column names a list that holds the features" : ""));
  }

  public static int[] lists(Table table) {
    List<Table.Column> columns = table.columns();
    return IntStream.range(0, columns.size()).filter(at -> columns.get(at).list()).toArray();
  }

  /** The column with this name. {@code option} is how the user can name another. */
  public static int require(Table table, String name, String option) {
    List<String> keys = table.columns().stream().map(column -> key(column.name())).toList();
    if (!keys.contains(key(name))) {
      throw new Refusal(
          "%s has no column '%s'; name another with %s.".formatted(table.name(), name, option));
    }
    return find(table, keys, name);
  }

  private static int find(Table table, List<String> keys, String name) {
    int column = keys.indexOf(key(name));
    if (column != keys.lastIndexOf(key(name))) {
      throw new Refusal(table.name() + " has more than one column named '" + name + "'.");
    }
    return column;
  }

  /** Two names match if their keys are equal. */
  public static String key(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC).strip().toLowerCase(Locale.ROOT);
  }

  public SortedSet<Integer> wanted() {
    SortedSet<Integer> wanted = new TreeSet<>(features);
    wanted.addAll(List.of(id, list, time));
    wanted.remove(NONE);
    return wanted;
  }

  public List<String> ignored(Table table) {
    SortedSet<Integer> wanted = wanted();
    List<String> ignored = new ArrayList<>();
    for (int column = 0; column < table.columns().size(); column++) {
      String name = table.columns().get(column).name();
      if (!wanted.contains(column) && !name.isBlank()) {
        ignored.add(name);
      }
    }
    return ignored;
  }

  /** The first few names, quoted, for a message. */
  public static String names(List<String> names) {
    int more = names.size() - NAMES_SHOWN;
    return "'"
        + String.join("', '", names.subList(0, Math.min(names.size(), NAMES_SHOWN)))
        + (more > 0 ? "' and " + more + " more" : "'");
  }
}
