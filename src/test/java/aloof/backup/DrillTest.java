package aloof.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.Line;
import aloof.proto.ProcessEntry;
import aloof.rpc.Pem;
import aloof.server.local.LocalCluster;
import aloof.server.process.Expiries;
import aloof.server.process.ProcessContext;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import aloof.web.Http;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drills beside production, with keys of their own or with production's, on real processes. */
@Tag("long")
class DrillTest {
  private static final String BANK = "bank-01";
  private static final String NODE = "bank-01-node-01";
  private static final Object[] SMALL = {"--top", 1, "--neighbors", 2};
  private static final Object[] AGREED = {"--top", 1, "--neighbors", 1};

  @TempDir Path dir;
  private TestCluster production;
  private Path backup;

  @BeforeEach
  void start() {
    production = TestCluster.start(dir, 2, 1);
    backup = dir.resolve("saved");
    new Line(production).put(0, 0, id -> id, 1, 2, 3, 10);
    new Line(production).put(1, 0, id -> id, 4, 5);
  }

  @AfterEach
  void stop() {
    production.close();
  }

  private void assertProductionIsWhole() {
    assertEquals("10:11", Line.head(new Line(production).run(SMALL), 1));
  }

  private Result deleteWith(Path folder) throws IOException {
    Path ids = Files.writeString(dir.resolve("ids.csv"), "id\n10\n");
    return Aloof.run("delete", "--cluster", folder, "--bank", BANK, ids);
  }

  @Test
  void aDrillListsAndLoadsWithNothingButTheBanksBackup() throws IOException {
    assertProductionIsWhole();
    // Uses the night's account.
    production.run("policy", "--bank", BANK, "--agree", "top=1,neighbors=1").ok();
    new Line(production).run(AGREED);
    Http leaver = Http.admin(production, BANK).issue("Leaver", "analyst");
    // The drill's own key has this name too.
    production.run("revoke", "--bank", BANK, "--name", BANK + "-auditor").ok();
    production.run("backup", "--bank", BANK, "--to", backup).ok();

    Path folder = dir.resolve("drill");
    Aloof.run("drill", folder, "--from", backup).ok();
    try (TestCluster drill = new TestCluster(folder)) {
      assertTrue(
          Collections.disjoint(
              Pem.readCertificates(production.folder().caCertificate()),
              Pem.readCertificates(drill.folder().caCertificate())));
      // Or production's configs would take the data folders that a drill left on spare hosts.
      for (String site : List.of("", BANK)) {
        assertNotEquals(production.folder().copy(site), drill.folder().copy(site));
      }
      assertEquals("10:11", Line.head(drill.run("results", "--run", 1, "--json").ok().json(), 1));
      assertNotEquals(0, drill.run("run", "--snapshot", 1, "--top", 1, "--neighbors", 2).exit());
      assertEquals("10:15", Line.head(new Line(drill).run(SMALL), 1));
      drill.run("policy", "--bank", BANK, "--allowance", 0).ok();
      new Line(drill).put(0, 0, id -> id, 99);
      assertEquals("99:89", Line.head(new Line(drill).run(AGREED), 1));
      Http ofDrill = Http.admin(drill, BANK);
      ofDrill.get("/v1/runs").ok();
      ofDrill.as(leaver.token()).get("/v1/runs").is(401);
      drill.run("cap", "--bank", BANK, 77).ok();
      deleteWith(folder).ok();
      assertTrue(
          drill.run("backup", "--bank", BANK, "--to", backup).exits(2).err().contains("left"));
      String said = drill.run("revoke", "--bank", BANK, "--name", NODE).exits(1).err();
      assertTrue(said.contains("revoked at this bank, but no gateway is left"), said);
      assertTrue(Aloof.run("drill", folder, "--from", backup).exits(2).err().contains("exists"));
    }
    assertProductionIsWhole();
  }

  @Test
  void oneWithProductionsKeysOnProductionsHostTakesNoLoadAndRevokesNothing() throws IOException {
    assertProductionIsWhole();
    production.run("backup", "--bank", BANK, "--to", backup).ok();
    Path feed = production.issueKey(BANK, "loader", "feed", dir.resolve("feed"));
    production.kill(NODE);
    Path folder = dir.resolve("drill");
    Twin.copyKeysAndConfigs(production, folder);
    String id = Aloof.run("copy", "--cluster", folder, "--bank", BANK, "--new").ok().out().strip();
    LocalCluster drill = LocalCluster.open(folder);
    try {
      drill.start(NODE);
      String said =
          Aloof.run("restore", "--cluster", folder, "--bank", BANK, "--from", backup).ok().err();
      assertTrue(said.contains("--take-over " + BANK + " --copy " + id), said);
      said =
          Aloof.run("revoke", "--cluster", folder, "--bank", BANK, "--name", "feed").exits(1).err();
      assertTrue(said.contains("revoked at this bank"), said);

      said = deleteWith(feed).exits(1).err();
      assertTrue(said.contains("--use " + id), said);
      assertFalse(
          production.run("banks", "--json").ok().json().at("/banks/0/linked").booleanValue());
    } finally {
      drill.down();
    }
    production.up();
    assertFalse(production.run("revoke", "--bank", BANK, "--list").ok().out().contains("feed"));
    assertProductionIsWhole();
    deleteWith(feed).ok();
  }

  @Test
  void aNodeThatIsAddedToProductionLearnsNoRevocationFromSuchADrill() throws IOException {
    Path feed = production.issueKey(BANK, "loader", "feed", dir.resolve("feed"));
    production.kill(NODE);
    Path folder = dir.resolve("drill");
    Twin.copyKeysAndConfigs(production, folder);
    Aloof.run("copy", "--cluster", folder, "--bank", BANK, "--new").ok();
    LocalCluster drill = LocalCluster.open(folder);
    ProcessEntry added = production.local().add(BANK);
    try {
      drill.start(NODE);
      Eventually.holds(
          "the drill's revocation",
          () ->
              Aloof.run("revoke", "--cluster", folder, "--bank", BANK, "--name", "feed")
                  .err()
                  .contains("revoked at this bank"));
      // It asks the drill's address for revocations before it answers.
      production.local().start(added.getName());
      Eventually.holds(
          "the new node",
          () ->
              !production
                  .folder()
                  .askAll(List.of(added), Expiries.REPORT, Empty.getDefaultInstance())
                  .isEmpty());
      Uninterruptibles.sleepUninterruptibly(ProcessContext.RELOAD.multipliedBy(2));
    } finally {
      drill.down();
    }
    production.up();
    // At a start it offers its revocations to the group.
    production.kill(added.getName());
    production.up();
    deleteWith(feed).ok();
  }

  @Test
  void machinesWithANewBanksConfigsDoNotListItAsEmpty() {
    Path authority = production.local().addBank("west", 1);
    production.wipe("west-node-01");
    production.run("banks", "--add", authority).ok();
    production.up();
    Line.incomplete(production.run("run", "--top", 1, "--neighbors", 2, "--json"), "west");
    production.run("accept-loss", "--bank", "west").ok();
    assertProductionIsWhole();
  }
}
