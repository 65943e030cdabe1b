package aloof.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.Line;
import aloof.ingest.SchemaFile;
import aloof.proto.ProcessEntry;
import aloof.server.local.LocalCluster;
import aloof.server.setup.ConsortiumPlan;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.Takeovers;
import aloof.testing.TestCluster;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One consortium lives through the events of docs/deployment.md, while loads and runs go on. */
@Tag("long")
class ConsortiumLifeTest {
  private static final String BANK = "bank-01";

  /** Once one bank has joined and one has left. */
  private static final List<String> MEMBERS = List.of(BANK, "bank-02", "west");

  @TempDir Path dir;
  private TestCluster cluster;
  private Routine routine;

  @Test
  void everyListIsThePooledOne() throws IOException {
    LocalCluster.create(
        dir.resolve("cluster"),
        ConsortiumPlan.local(
            SchemaFile.read(schema(1), false), List.of(5, 1, 1), OptionalLong.empty(), false));
    try (TestCluster created = new TestCluster(dir.resolve("cluster"))) {
      cluster = created;
      new Takeovers(cluster).hasten();
      cluster.up();
      try (Routine started = new Routine(cluster)) {
        routine = started;
        var first = (ObjectNode) routine.nextList().deepCopy();
        aBankJoins();
        aBankLeavesInMidRun();
        aScaleChanges();
        aFeatureIsAdded();
        membersAreLost();
        aBankIsRestored();
        aKeyIsRevoked();
        allCertificatesAreRenewed();
        first.putArray("absentBanks").add("west");
        assertEquals(
            first,
            cluster.run("results", "--run", first.get("run").stringValue(), "--json").ok().json());
      }
    }
  }

  private Path schema(int version) throws IOException {
    double[] scales = Routine.SCALES.get(version - 1);
    String features =
        IntStream.range(0, scales.length)
            .mapToObj(f -> "{\"name\": \"%c\", \"scale\": %s}".formatted('a' + f, scales[f]))
            .collect(Collectors.joining(", "));
    return Files.writeString(
        dir.resolve("schema.json"), "{\"version\": 1, \"features\": [" + features + "]}");
  }

  private static void assertCovers(JsonNode run, String... banks) {
    assertEquals(List.of(banks), run.get("banks").findValuesAsString("bank"));
  }

  private void aBankJoins() {
    Path authority = cluster.local().addBank("west", 1);
    cluster.local().start("west-node-01");
    routine.feed("west", () -> cluster.run("banks", "--add", authority).ok(), "--before-joining");
    assertCovers(routine.nextList(), BANK, "bank-02", "bank-03", "west");
  }

  private void aBankLeavesInMidRun() {
    routine.stopFeeding("bank-03");
    JsonNode after =
        routine.without(
            "bank-03",
            () -> {
              cluster.pause("bank-03-node-01");
              String run = cluster.run("run", "--detach").ok().out().strip();
              cluster.run("banks", "--remove", "bank-03").ok();
              Line.incomplete(cluster.run("results", "--run", run, "--wait", "--json"), "bank-03");
              cluster.resume("bank-03-node-01");
            });
    assertCovers(after, BANK, "bank-02", "west");
  }

  private void aScaleChanges() throws IOException {
    announce(2);
    awaitVersion(2);
  }

  private void aFeatureIsAdded() throws IOException {
    announce(3);
    assertEquals(2, routine.schemaVersion(routine.nextList()));
    MEMBERS.forEach(routine::reload);
    awaitVersion(3);
  }

  /** The operator and each auditor act with a key of their own. */
  private void announce(int version) throws IOException {
    Aloof.run("schema", "--cluster", key("olaf", "operator"), "--set", schema(version)).ok();
    for (String bank : MEMBERS) {
      Path auditor = key("auditor-" + bank, "auditor", "--bank", bank);
      Aloof.run("schema", "--cluster", auditor, "--bank", bank, "--agree", version).ok();
    }
  }

  private void awaitVersion(int version) {
    Eventually.holds(
        "version " + version, () -> routine.schemaVersion(routine.nextList()) == version);
  }

  private Path key(String name, String role, Object... options) {
    Path out = dir.resolve(name);
    Object[] setup = {"setup", "key", cluster.dir(), "--role", role, "--name", name, "--out", out};
    if (!Files.exists(out)) {
      Aloof.run(ObjectArrays.concat(setup, options, Object.class)).ok();
    }
    return out;
  }

  private void membersAreLost() {
    Takeovers takeovers = new Takeovers(cluster);
    for (String gateway : List.of(BANK + "-node-01", BANK + "-node-02")) {
      takeovers.loseGateway(BANK, gateway);
      takeovers.retire(BANK, gateway);
      routine.nextList();
    }
    cluster.kill("coordinator-1");
    takeovers.moveCoordinator("coordinator-1");
    routine.nextList();
  }

  private void aBankIsRestored() {
    Path backup = dir.resolve("backup");
    cluster.run("backup", "--bank", BANK, "--to", backup).ok();
    routine.awaitNewCommands();
    Runnable loseAndRestore =
        () -> {
          cluster.run("backup", "--bank", BANK, "--to", backup).ok();
          List<String> nodes =
              cluster.local().processes().stream()
                  .filter(entry -> entry.getBank().equals(BANK))
                  .map(ProcessEntry::getName)
                  .toList();
          cluster.kill(nodes.toArray(String[]::new));
          nodes.forEach(cluster::wipe);
          nodes.forEach(cluster.local()::start);
          cluster.run("restore", "--bank", BANK, "--from", backup).ok();
          cluster.takeOver(BANK);
          Eventually.holds(
              "a whole bank", () -> !cluster.run("banks").ok().out().contains("BEHIND"));
        };
    assertCovers(
        routine.without(BANK, () -> routine.betweenLoads(loseAndRestore)), BANK, "bank-02", "west");
  }

  private void aKeyIsRevoked() {
    Path key = key("ann", "loader", "--bank", BANK);
    Aloof.run("loads", "--cluster", key, "--bank", BANK).ok();
    cluster.run("revoke", "--bank", BANK, "--name", "ann").ok();
    Result refused =
        Aloof.run("delete", "--cluster", key, "--bank", BANK, dir.resolve("bank-03.csv"));
    assertTrue(refused.exits(2).err().contains("revoked"), refused::err);
    routine.nextList();
  }

  private void allCertificatesAreRenewed() {
    Aloof.run("setup", "renew", cluster.dir()).ok();
    for (String bank : MEMBERS) {
      Eventually.holds(
          "new certificates",
          () -> cluster.run("revoke", "--bank", bank, "--superseded").exit() == 0);
    }
    Eventually.holds("new certificates", () -> cluster.run("revoke", "--superseded").exit() == 0);
    routine.awaitNewCommands();
    routine.nextList();
  }
}
