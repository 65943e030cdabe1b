package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import aloof.proto.FromBank;
import aloof.proto.HistoryPage;
import aloof.proto.LedgerCommand;
import aloof.proto.LedgerState;
import aloof.proto.Points;
import aloof.proto.ToBank;
import aloof.rpc.Link;
import com.google.common.collect.Sets;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whoever changes what crosses a site's edge must tell the privacy officers. */
class PrivacyPageTest {
  private static final Pattern ROW = Pattern.compile("(?m)^\\| `([\\w.]+)` \\| ([^|]*) \\|");

  @Test
  void thePageListsEveryFieldOnTheWire() throws IOException {
    String[] tables = Files.readString(Path.of("docs/privacy.md")).split("(?m)^### ", -1);
    // A bank only gives back the history that it was sent, so that is listed where it enters.
    Set<Descriptor> seen = new HashSet<>(Set.of(HistoryPage.getDescriptor()));
    assertSame(reachable(seen, FromBank.getDescriptor()), tables[1]);
    seen.remove(HistoryPage.getDescriptor());
    assertSame(reachable(seen, ToBank.getDescriptor()), tables[2]);
    assertSame(
        reachable(seen, LedgerCommand.getDescriptor(), LedgerState.getDescriptor()), tables[3]);
  }

  @Test
  void theLedgerCanHoldNoFeatureValues() {
    Set<Descriptor> held = new HashSet<>();
    reachable(held, LedgerCommand.getDescriptor(), LedgerState.getDescriptor());
    assertFalse(held.contains(Points.getDescriptor()));
  }

  @Test
  void aBankCanSendNoValuesInTheOpen() {
    Set<Descriptor> sent = new HashSet<>();
    reachable(sent, FromBank.getDescriptor());
    assertFalse(sent.contains(Points.getDescriptor()));
  }

  /** They could be anyone's, such as points that are chosen to locate a record. */
  @Test
  void norCanItBeSentAny() {
    Set<Descriptor> received = new HashSet<>();
    reachable(received, ToBank.getDescriptor());
    assertFalse(received.contains(Points.getDescriptor()));
  }

  @Test
  void onlyTheEgressWritesToTheLink() {
    Set<String> writers =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages(
                    "aloof.storage..",
                    "aloof.node",
                    "aloof.gateway",
                    "aloof.solve..",
                    "aloof.web..",
                    "aloof.server..")
                .stream()
                .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
                .filter(call -> call.getTargetOwner().isAssignableTo(Link.class))
                .filter(call -> call.getName().equals("send"))
                .map(call -> call.getOriginOwner().getSimpleName())
                .collect(Collectors.toSet());
    assertEquals(Set.of("Egress"), writers);
  }

  private static void assertSame(Set<String> wire, String table) {
    Set<String> page =
        ROW.matcher(table)
            .results()
            .flatMap(
                row ->
                    Stream.of(row.group(2).replace("`", "").split(", "))
                        .map(field -> row.group(1) + "." + field))
            .collect(Collectors.toSet());
    String title = table.lines().findFirst().orElseThrow();
    assertEquals(Set.of(), Sets.difference(wire, page), "Missing under " + title);
    assertEquals(Set.of(), Sets.difference(page, wire), "Not on the wire, under " + title);
  }

  /** The fields of these messages and of all that they can hold, less those seen before. */
  private static Set<String> reachable(Set<Descriptor> seen, Descriptor... messages) {
    Set<String> fields = new TreeSet<>();
    for (Descriptor message : messages) {
      if (seen.add(message)) {
        for (FieldDescriptor field : message.getFields()) {
          fields.add(field.getFullName().replaceFirst("^aloof\\.", ""));
          if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
            fields.addAll(reachable(seen, field.getMessageType()));
          }
        }
      }
    }
    return fields;
  }
}
