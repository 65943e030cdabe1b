package aloof.ingest.parquet;

import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Table.Column;
import aloof.model.Refusal;
import com.google.common.base.Strings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A Parquet file's columns as their writer meant them, which only its own notes may tell. */
final class Fields {
  /** Makes a block's cells from its leaves' cells and the number of rows before it. */
  interface Assembly {
    ColumnCells cells(List<ColumnCells> leaves, long rowsBefore);
  }

  record Field(Column column, List<Leaf> leaves, Assembly assembly) {}

  private static final Pattern UNNAMED_INDEX =
      Pattern.compile("__index_level_\\d+__|__null_dask_index__");
  private static final Pattern RANGE_INDEX =
      Pattern.compile("\"kind\":\\s*\"range\",\\s*\"name\":\\s*\"");

  private Fields() {}

  static List<Field> of(Footer footer, String file) {
    List<Leaf> leaves = footer.leaves();
    List<Field> fields = new ArrayList<>();
    for (int at = 0; at < leaves.size(); ) {
      List<Leaf> parts =
          leaves.subList(at, Math.min(leaves.size(), at + SparkVectors.FIELDS.size()));
      String name = parts.getFirst().name().replaceFirst("\\.type$", "");
      if (isVector(name, parts)) {
        Assembly vectors =
            (cells, _) -> new SparkVectors(cells.get(0), cells.get(1), cells.get(2), cells.get(3));
        fields.add(new Field(new Column(name, Column.Kind.LIST), parts, vectors));
        fields.add(new Field(new Column(name + ".values", Column.Kind.IMPLIED), parts, vectors));
        at += parts.size();
      } else {
        fields.add(field(leaves.get(at++)));
      }
    }
    // The JSON library takes half a second to start, so it is spared the usual unnamed index.
    footer
        .property("pandas")
        .filter(RANGE_INDEX.asPredicate())
        .ifPresent(json -> addRangeIndex(json, footer.rows(), file, fields));
    return fields;
  }

  private static boolean isVector(String name, List<Leaf> parts) {
    return parts.stream()
            .map(Leaf::name)
            .toList()
            .equals(SparkVectors.FIELDS.stream().map(field -> name + "." + field).toList())
        && parts.getFirst().repetition() == 0
        && parts.getLast().list();
  }

  private static Field field(Leaf leaf) {
    if (leaf.repetition() > 0 && !leaf.list()) {
      // Neither a number, an id nor a list, so that each row is refused if the column is used.
      return new Field(
          new Column(leaf.name(), Column.Kind.PLAIN), List.of(), (_, _) -> _ -> Map.of());
    }
    Column.Kind kind =
        leaf.list()
            ? Column.Kind.LIST
            : UNNAMED_INDEX.matcher(leaf.name()).matches()
                ? Column.Kind.IMPLIED
                : Column.Kind.PLAIN;
    return new Field(new Column(leaf.name(), kind), List.of(leaf), (cells, _) -> cells.getFirst());
  }

  /** Of an index that rises in even steps, pandas stores only the range. */
  private static void addRangeIndex(String json, long rows, String file, List<Field> fields) {
    JsonNode index = JsonMapper.shared().readTree(json).path("index_columns").path(0);
    String name = index.path("name").asString("");
    if (!index.has("start")
        || fields.stream()
            .anyMatch(field -> ColumnMap.key(field.column().name()).equals(ColumnMap.key(name)))) {
      return;
    }
    long start = index.path("start").asLong();
    long step = index.path("step").asLong();
    // Each part of a split table gets a copy of the whole table's range.
    boolean fits = step != 0 && Math.ceilDiv(index.path("stop").asLong() - start, step) == rows;
    Assembly ids =
        (_, rowsBefore) -> {
          if (!fits) {
            throw new Refusal(
                "%s lost '%s', a pandas index, when its table was split or filtered; call reset_index() before saving."
                    .formatted(file, name));
          }
          return row -> start + (rowsBefore + row) * step;
        };
    fields.add(new Field(new Column(name, Column.Kind.IMPLIED), List.of(), ids));
  }

  /** Whether an INT96 column holds instants, as Spark and Hive write, or times on a local clock. */
  static boolean holdsInstants(Footer footer, Leaf leaf) {
    Optional<String> arrow = footer.property("ARROW:schema");
    if (arrow.isEmpty()) {
      return !Strings.nullToEmpty(footer.metadata().getCreated_by())
              .matches("(?is)(impala|fastparquet|parquet-cpp|parquet-mr-(trino|presto)).*")
          || footer.property("pandas").filter(json -> json.contains("\"datetimetz\"")).isPresent();
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(arrow.get()));
    // The message follows its length and, since 2019, a marker.
    var schema = new Schema();
    Message.getRootAsMessage(bytes.position(bytes.getInt(0) == -1 ? 8 : 4)).header(schema);
    return IntStream.range(0, schema.fieldsLength())
        .boxed()
        .flatMap(at -> named(schema.fields(at), leaf.name()))
        .findFirst()
        .map(field -> (Timestamp) field.type(new Timestamp()))
        .map(type -> !Strings.isNullOrEmpty(type.timezone()))
        .orElse(true);
  }

  /** This field, or those inside it, that have the dotted path. */
  private static Stream<org.apache.arrow.flatbuf.Field> named(
      org.apache.arrow.flatbuf.Field field, String path) {
    if (path.equals(field.name())) {
      return Stream.of(field);
    }
    String prefix = field.name() + ".";
    return IntStream.range(0, path.startsWith(prefix) ? field.childrenLength() : 0)
        .boxed()
        .flatMap(at -> named(field.children(at), path.substring(prefix.length())));
  }
}
