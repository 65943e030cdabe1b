package aloof.ingest.sql;

import aloof.model.Unavailable;
import com.google.common.base.Ascii;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a query reads in PostgreSQL. Its plan has views, partitions and heirs resolved, and the
 * transaction's locks, if the role may see them, also show what functions have read.
 */
final class PostgresSource {
  private static final String MAY_SEE_LOCKS =
      """
      SELECT 1 WHERE has_table_privilege('pg_catalog.pg_locks', 'select')
        AND has_function_privilege('pg_catalog.pg_lock_status()', 'execute')
      """;

  /** The functions see the present, and the catalog's tables the snapshot. */
  private static final String LOCKED =
      """
      SELECT now.type, now.identity, held.relation
      FROM (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation') held
      CROSS JOIN pg_identify_object('pg_class'::regclass, held.relation, 0) now
      """;

  private static final String PLANNED =
      """
      SELECT 'table' AS type, quote_ident(planned.space) || '.' || quote_ident(planned.name) AS identity,
        (SELECT was.oid FROM pg_class was JOIN pg_namespace space ON space.oid = was.relnamespace
         WHERE space.nspname = planned.space AND was.relname = planned.name) AS relation
      FROM unnest(?::name[], ?::name[]) planned (space, name)
      """;

  /**
   * The tables that were rewritten, refilled or swapped in after the snapshot, to which they look
   * empty. A lock stops any later change.
   */
  private static final String REPLACED =
      """
      SELECT now.identity FROM (%s) now
      LEFT JOIN pg_class was ON was.oid = now.relation
      LEFT JOIN pg_namespace space ON space.oid = was.relnamespace
      WHERE now.type IN ('table', 'materialized view') AND (
        was.oid IS NULL
        OR was.relfilenode NOT IN (0, coalesce(pg_relation_filenode(was.oid), 0)) AND was.relkind <> 'f'
        OR quote_ident(space.nspname) || '.' || quote_ident(was.relname) <> now.identity
        OR NOT was.relispartition AND pg_get_partition_constraintdef(was.oid) IS NOT NULL)
      """;

  private static final Pattern CONDITION = Pattern.compile(".*(Filter|Cond)|Function Call");
  private static final Pattern READER =
      Pattern.compile(
          "(?i)\\b((?<!\\.|\\bAS )user\\b|(current_user|session_user|current_role)\\b"
              + "|(current_setting|pg_has_role|has_\\w+_privilege)\\s*\\()");

  /** A quoted name, which is group 1, or a string or a comment. */
  private static final Pattern STRING =
      Pattern.compile("(?s)(\"[^\"]*\")|'[^']*'|--[^\n]*|/\\*.*?\\*/");

  private static final String FUNCTIONS =
      """
      SELECT coalesce(string_agg(pg_get_functiondef(found.oid), ' '), '')
      FROM unnest(?::name[], ?::name[]) word (space, name) JOIN pg_proc found ON proname = word.name
      JOIN pg_namespace home ON home.oid = pronamespace
      WHERE prokind = 'f' AND nspname <> 'pg_catalog' AND word.space IN ('', nspname)
      """;

  private static final String VIEWS =
      """
      SELECT coalesce(string_agg(pg_get_viewdef(found.oid), ' '), '')
      FROM unnest(?::name[], ?::name[]) word (space, name) JOIN pg_class found ON relname = word.name
      JOIN pg_namespace home ON home.oid = relnamespace
      WHERE relkind = 'v' AND (word.space = nspname OR word.space = '' AND pg_table_is_visible(found.oid))
      """;

  private static final String FOREIGN = "it reads a foreign table, whose server may hide rows";

  private final Connection connection;
  private final String query;
  private final JsonNode plan;
  private final boolean seesLocks;

  PostgresSource(Connection connection, String query) throws SQLException {
    this.connection = connection;
    this.query = query;
    // In a prepared statement, jsonb's ? would be taken for a parameter.
    try (Statement statement = connection.createStatement();
        ResultSet explained = statement.executeQuery("EXPLAIN (VERBOSE, FORMAT JSON) " + query)) {
      plan = JsonMapper.shared().readTree(explained.next() ? explained.getString(1) : "[]");
    }
    seesLocks = first(MAY_SEE_LOCKS).isPresent();
  }

  /** Such rows are outside this server's snapshot, locks and row security. */
  boolean plansForeignRows() {
    return plan.findValuesAsString("Node Type").contains("Foreign Scan")
        || plan.findValuesAsString("Function Name").contains("dblink");
  }

  void requireNoneReplaced() throws SQLException {
    List<JsonNode> scans = plan.findParents("Relation Name");
    Optional<String> replaced =
        seesLocks
            ? first(REPLACED.formatted(LOCKED))
            : first(
                REPLACED.formatted(PLANNED), texts(scans, "Schema"), texts(scans, "Relation Name"));
    if (replaced.isPresent()) {
      throw new Unavailable(
          "The table %s was replaced while it was being read; repeat the load."
              .formatted(replaced.get()));
    }
  }

  /** Once all is read: why rows may have been kept from the loader, row security aside. */
  Optional<String> hiding() throws SQLException {
    if (plansForeignRows()
        || (seesLocks
            && first("SELECT 1 FROM (" + LOCKED + ") now WHERE type = 'foreign table'")
                .isPresent())) {
      return Optional.of(FOREIGN);
    }
    Optional<String> defined = hidingByDefinition();
    if (defined.isPresent()) {
      return defined;
    }
    return plan.findParents("Function Name").stream()
        .filter(call -> !seesLocks && !call.path("Schema").asString("").equals("pg_catalog"))
        .findFirst()
        .map(_ -> "without the right to read pg_locks, a function's tables can't be checked");
  }

  /**
   * Follows the query into its views and functions, since the plan lacks the conditions that were
   * folded, or pruned with their partitions. The plan serves a role that may not read definitions.
   */
  private Optional<String> hidingByDefinition() throws SQLException {
    Set<SqlName> seen = new HashSet<>();
    String sql = query + " " + conditions(plan, false).collect(Collectors.joining(" "));
    while (!sql.isBlank()) {
      if (READER.matcher(STRING.matcher(sql).replaceAll(" ")).find()) {
        return Optional.of("it chooses rows by the user or the session's settings");
      }
      List<SqlName> names =
          SqlName.allIn(STRING.matcher(sql).replaceAll(" $1"), PostgresSource::folded).stream()
              .filter(seen::add)
              .toList();
      List<SqlName> calls = names.stream().filter(SqlName::called).toList();
      if (calls.stream().anyMatch(call -> call.name().matches("dblink(_fetch|_get_result)?"))) {
        return Optional.of(FOREIGN);
      }
      sql =
          definitions(FUNCTIONS, "pg_proc", calls) + " " + definitions(VIEWS, "pg_rewrite", names);
    }
    return Optional.empty();
  }

  private static String folded(String name) {
    return name.startsWith("\"") ? name.replace("\"", "") : Ascii.toLowerCase(name);
  }

  private String definitions(String sql, String catalog, List<SqlName> names) throws SQLException {
    if (first("SELECT 1 WHERE has_table_privilege('pg_catalog." + catalog + "', 'select')")
        .isEmpty()) {
      return "";
    }
    return first(
            sql,
            names.stream().map(SqlName::schema).toArray(String[]::new),
            names.stream().map(SqlName::name).toArray(String[]::new))
        .orElse("");
  }

  /**
   * What a subquery puts out may become another step's condition, and a function may have its own.
   */
  private static Stream<String> conditions(JsonNode step, boolean inside) {
    if (step.isString()) {
      return inside ? Stream.of(step.asString()) : Stream.empty();
    }
    boolean all = inside || step.has("Subplan Name");
    return step.isArray()
        ? step.valueStream().flatMap(item -> conditions(item, inside))
        : step.propertyStream()
            .flatMap(
                part ->
                    conditions(part.getValue(), all || CONDITION.matcher(part.getKey()).matches()));
  }

  private static String[] texts(List<JsonNode> steps, String key) {
    return steps.stream().map(step -> step.path(key).asString("")).toArray(String[]::new);
  }

  private Optional<String> first(String sql, String[]... arrays) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int at = 0; at < arrays.length; at++) {
        statement.setArray(at + 1, connection.createArrayOf("text", arrays[at]));
      }
      ResultSet rows = statement.executeQuery();
      return rows.next() ? Optional.of(rows.getString(1)) : Optional.empty();
    }
  }
}
