package aloof;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.rpc.Caller;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.server.local.Launcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Whoever adds a call, or lets another role make one, must say so in roles.txt. */
class RolesTest {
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

  @Test
  void everyCallIsListedWithTheKeysThatMayMakeIt() throws IOException, IllegalAccessException {
    SortedMap<String, String> calls = new TreeMap<>();
    for (JavaClass owner : PRODUCT) {
      for (JavaField each : owner.getFields()) {
        if (each.getRawType().isEquivalentTo(Method.class)
            && each.getModifiers().contains(JavaModifier.STATIC)) {
          Field field = each.reflect();
          field.setAccessible(true);
          var call = (Method<?, ?>) field.get(null);
          calls.put(call.name(), String.join(" ", Maps.filterValues(KEYS, call::admits).keySet()));
        }
      }
    }
    assertListed(calls);
  }

  private static void assertListed(Map<String, String> found) throws IOException {
    SortedMap<String, String> listed = new TreeMap<>();
    for (String line : Files.readAllLines(Path.of("src/test/resources/roles.txt"))) {
      List<String> cells = Splitter.on('|').trimResults().splitToList(line);
      if (cells.size() > 1) {
        listed.put(cells.get(0), cells.get(1));
      }
    }
    assertEquals("equal", Maps.difference(listed, found).toString(), "The list is on the left.");
  }
}
