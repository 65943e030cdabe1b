package aloof.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.Line;
import aloof.proto.ProcessConfig;
import aloof.server.process.Configs;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Nothing gets looser through a restore or another config, on real processes. */
@Tag("long")
class SafeguardsTest {
  private static final String BANK = "bank-02";
  private static final String NODE = "bank-02-node-01";
  private static final String[] COORDINATORS = {"coordinator-1", "coordinator-2", "coordinator-3"};

  @TempDir Path dir;
  private TestCluster cluster;

  @BeforeEach
  void start() {
    cluster = TestCluster.start(dir, 3, 1, "--disclosure-cap", 300);
    new Line(cluster).reset(0);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private JsonNode ask(Object... command) {
    return cluster
        .run(ObjectArrays.concat(command, new Object[] {"--bank", BANK, "--json"}, Object.class))
        .ok()
        .json();
  }

  private Result with(String key, Object... command) {
    return Aloof.run(
        ObjectArrays.concat(
            command, new Object[] {"--bank", BANK, "--cluster", dir.resolve(key)}, Object.class));
  }

  private void issue(String... roles) {
    for (String role : roles) {
      cluster.issueKey(BANK, role, role, dir.resolve(role));
    }
  }

  @Test
  void aConfigWithoutTheCapOrWithAHigherOneChangesNothing() {
    new Line(cluster).run();
    Path file = cluster.local().layout().config(NODE);
    ProcessConfig.Builder config =
        Configs.read(file, ProcessConfig.getDefaultInstance()).toBuilder();
    for (ProcessConfig loose :
        List.of(config.clearDisclosureCap().build(), config.setDisclosureCap(900).build())) {
      cluster.kill(NODE);
      Configs.write(file, loose);
      cluster.up();
      assertEquals(300, ask("policy").at("/policy/cap").asLong(-1));
    }
  }

  @Test
  void aRestoredBankAnswersNobodyUntilItHasItsRevocationsItsPolicyAndItsCountsBack()
      throws IOException {
    issue("auditor", "loader", "backup");
    cluster.run("cap", "--bank", BANK, 50_000).ok();
    with("backup", "backup", "--to", dir.resolve("saved")).ok();
    cluster.run("cap", "--bank", BANK, "--reset").ok();
    cluster.run("revoke", "--bank", BANK, "--name", "auditor").ok();
    cluster.run("revoke", "--bank", BANK, "--name", "loader").ok();
    assertEquals(2, cluster.run("revoke", "--bank", BANK, "--list").ok().out().lines().count());
    new Line(cluster).run();
    JsonNode used = ask("policy");
    // The site's own folder would offer its copy with each command.
    Files.delete(cluster.dir().resolve("authority/" + BANK + ".revocations"));

    cluster.kill(COORDINATORS);
    cluster.wipe(NODE);
    cluster.local().start(NODE);
    // A given-out key would wait for the coordinators.
    cluster.run("restore", "--bank", BANK, "--from", dir.resolve("saved")).ok();
    assertTrue(with("auditor", "cap", 70_000).exits(1).err().contains("answers nobody"));
    String repeat = with("backup", "restore", "--from", dir.resolve("saved")).exits(2).err();
    assertTrue(repeat.contains("from this backup already"), repeat);
    List.of(COORDINATORS).forEach(cluster.local()::start);
    Eventually.holds(
        "the bank to wait",
        () -> cluster.run("loads", "--bank", BANK).err().contains("--take-over"));
    assertTrue(with("auditor", "policy").exits(2).err().contains("revoked"));
    cluster.takeOver(BANK);
    cluster.up();
    assertTrue(with("auditor", "cap", 70_000).exits(2).err().contains("revoked"));
    assertTrue(with("loader", "loads").exits(2).err().contains("revoked"));
    JsonNode now = ask("policy");
    for (String field : List.of("policy", "recordsIn24Hours", "pointsIn24Hours")) {
      assertEquals(used.required(field), now.get(field), field);
    }
    assertEquals(34, ask("disclosures").at("/runs/0/records").asLong(-1));
    assertEquals(1, ask("disclosures", "--id", 100).get("disclosures").size());
    assertEquals(34, ask("disclosures", "--run", 1).get("disclosures").size());
  }
}
