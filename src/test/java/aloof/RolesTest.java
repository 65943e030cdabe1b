package aloof;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.rpc.Caller;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.server.local.Launcher;
import aloof.testing.TestCluster;
import aloof.web.Http;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaConstructorCall;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.JavaStaticInitializer;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Whoever adds a call or a route, or lets another role use one, must say so in roles.txt. */
class RolesTest {
  private static final int CALL_CELLS = 3;
  private static final int ROUTE_CELLS = 2;
  private static final Pattern QUOTED = Pattern.compile("`([^`]+)`");
  private static final JavaClasses PRODUCT =
      new ClassFileImporter().importPath(Launcher.home().resolve("classes"));

  private static final ImmutableMap<String, Caller> KEYS =
      ImmutableMap.<String, Caller>builder()
          .put("node", new Caller(Role.NODE, "north", "north-node-04"))
          .put("gateway", new Caller(Role.GATEWAY, "north", "north-node-01"))
          .put("coordinator", new Caller(Role.COORDINATOR, "", "coordinator-1"))
          .put("folder", Caller.ownClient("north"))
          .put("authority", Caller.ownBackup("north"))
          .put("loader", new Caller(Role.CLIENT, "north", "feed"))
          .put("auditor", new Caller(Role.AUDITOR, "north", "ann"))
          .put("operator", new Caller(Role.OPERATOR, "", "olaf"))
          .put("backup", new Caller(Role.BACKUP, "north", "saver"))
          .buildOrThrow();

  private static List<Method<?, ?>> calls() throws IllegalAccessException {
    List<Method<?, ?>> calls = new ArrayList<>();
    for (JavaClass owner : PRODUCT) {
      for (JavaField each : owner.getFields()) {
        if (each.getRawType().isEquivalentTo(Method.class)
            && each.getModifiers().contains(JavaModifier.STATIC)) {
          Field field = each.reflect();
          field.setAccessible(true);
          calls.add((Method<?, ?>) field.get(null));
        }
      }
    }
    return calls;
  }

  @Test
  void everyCallIsListedWithTheKeysThatMayMakeIt() throws IOException, IllegalAccessException {
    SortedMap<String, String> calls = new TreeMap<>();
    for (Method<?, ?> call : calls()) {
      Set<String> keys = Maps.filterValues(KEYS, call::admits).keySet();
      calls.put(call.name(), keys.equals(KEYS.keySet()) ? "all" : String.join(" ", keys));
    }
    assertListed(listed(CALL_CELLS), calls);
  }

  /** Earlier releases gave that name to anyone. */
  @Test
  void anAuditorsKeyHasNoMoreRightsUnderTheNameOfATrials() throws IllegalAccessException {
    for (Method<?, ?> call : calls()) {
      assertEquals(
          call.admits(KEYS.get("auditor")), call.admits(Caller.ownAuditor("north")), call.name());
    }
  }

  @Test
  void noOtherCallIsMadeThanThoseConstants() {
    Set<String> factories =
        PRODUCT.get(Method.class).getConstructorCallsToSelf().stream()
            .map(JavaConstructorCall::getOrigin)
            .filter(origin -> !(origin instanceof JavaStaticInitializer))
            .map(origin -> origin.getOwner().getSimpleName() + "." + origin.getName())
            .collect(Collectors.toSet());
    assertEquals(
        Set.of(
            "Method.<init>",
            "Method.with",
            "BankCalls.method",
            "BackupService.method",
            "LoadConfirmer.relayed",
            "MemberCalls.method",
            "SeatTransfer.<init>",
            "SeatTransfer.readiness"),
        factories);
  }

  @Test
  void everyRouteIsListedWithItsRoles(@TempDir Path dir) throws IOException {
    try (TestCluster cluster = TestCluster.start(dir, 1, 1)) {
      SortedMap<String, String> routes = new TreeMap<>();
      JsonNode paths = Http.admin(cluster, "bank-01").get("/openapi.json").ok().path("paths");
      for (var path : paths.properties()) {
        for (var route : path.getValue().properties()) {
          routes.put(
              route.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(),
              route
                  .getValue()
                  .path("security")
                  .valueStream()
                  .map(each -> each.at("/token/0").asString())
                  .sorted()
                  .collect(Collectors.joining(" ")));
        }
      }
      assertListed(listed(ROUTE_CELLS), routes);
    }
  }

  @Test
  void theManualGivesAKeyARightIfAndOnlyIfItMayMakeItsCalls() throws IOException {
    List<List<String>> table = table("docs/deployment.md");
    assertEquals(4, table.size());
    for (List<String> call : listed(CALL_CELLS)) {
      for (List<String> row : table) {
        String may = row.get(1).toLowerCase(Locale.ROOT);
        assertEquals(
            words(call.get(1)).containsAll(words(row.get(0))),
            Splitter.on(", ").omitEmptyStrings().splitToStream(call.get(2)).anyMatch(may::contains),
            call.get(0) + " for " + row.get(0));
      }
    }
  }

  @Test
  void theManualGivesEachRouteItsRoles() throws IOException {
    List<List<String>> table = table("docs/api.md");
    for (List<String> route : listed(ROUTE_CELLS)) {
      Set<String> roles = new TreeSet<>();
      for (List<String> row : table) {
        if (QUOTED
            .matcher(row.get(1))
            .results()
            .anyMatch(path -> covers(path.group(1), route.get(0)))) {
          roles.addAll(words(row.get(0).replace("all", "analyst auditor loader operator")));
        }
      }
      assertEquals(route.get(1), String.join(" ", roles), route.get(0));
    }
  }

  /** A path in the manual stands for all under it, and for every method unless it names one. */
  private static boolean covers(String path, String route) {
    return (route.replace("/v1", "") + "/")
        .contains((path.startsWith("/") ? " " : "") + path + "/");
  }

  private static List<String> words(String cell) {
    return Splitter.onPattern("\\W").omitEmptyStrings().splitToList(cell);
  }

  private static List<String> cells(String line) {
    return Splitter.on('|').trimResults().splitToList(line);
  }

  /** The rows of a page's table of roles. */
  private static List<List<String>> table(String page) throws IOException {
    return Files.readAllLines(Path.of(page)).stream()
        .dropWhile(line -> !line.startsWith("| Role |"))
        .skip(2)
        .takeWhile(line -> line.startsWith("|"))
        .map(line -> cells(line.substring(1)))
        .toList();
  }

  private static List<List<String>> listed(int cells) throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/roles.txt")).stream()
        .map(RolesTest::cells)
        .filter(row -> row.size() == cells)
        .toList();
  }

  private static void assertListed(List<List<String>> rows, Map<String, String> found) {
    Map<String, String> listed =
        rows.stream().collect(Collectors.toMap(List::getFirst, row -> row.get(1)));
    assertEquals("equal", Maps.difference(listed, found).toString(), "roles.txt is on the left.");
  }
}
