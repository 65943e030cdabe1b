package aloof.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.server.setup.ConsortiumPlan;
import aloof.testing.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Single faults on real processes, through the command line. The records are ids 0 to 100, with the
 * id as feature 0 and bank = id mod 3, so a wrong score names its fault. Only the first bank has
 * three machines, and the faults strike there.
 */
@Tag("long")
class LineFaultsTest {
  private static final String BANK = "bank-01";
  private static final int FEATURES = 40;
  private static final List<String> LINE =
      List.of("0:1275.0", "100:1275.0", "1:1226.0", "99:1226.0");
  private static final List<String> WITH_101 =
      List.of("101:46225.0", "0:1275.0", "100:1275.0", "1:1226.0");

  @TempDir private static Path dir;
  private static FaultyCluster cluster;
  private static List<Machine> nodes;

  @BeforeAll
  static void start() throws IOException {
    Schema schema = Schema.numbered(FEATURES, false);
    List<ConsortiumPlan.Machine> all =
        ConsortiumPlan.local(schema, 3, 3, OptionalLong.empty(), false).machines();
    List<ConsortiumPlan.Machine> used = new ArrayList<>(all.subList(0, 7));
    used.add(all.getLast());
    cluster =
        FaultyCluster.start(
            dir.resolve("cluster"),
            new ConsortiumPlan(schema, used, true, OptionalLong.empty(), false));
    nodes = cluster.site(BANK);
    for (int bank = 0; bank < 3; bank++) {
      ingest(
          "bank-0" + (bank + 1),
          IntStream.iterate(bank, id -> id <= 100, id -> id + 3)
              .boxed()
              .collect(Collectors.toMap(id -> id, id -> id)));
    }
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void backToTheLine() throws IOException {
    recover();
    ingest(BANK, Map.of(0, 0));
    delete(101);
  }

  /** One of the three is the machine that answers for id 0 when all are up. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anIdDeletedWhileACopyIsDownStaysDeleted(int down) throws IOException {
    cluster.kill(List.of(nodes.get(down)));
    delete(0);
    cluster.processes.up();
    List<String> without0 = List.of("1:1275.0", "100:1275.0", "2:1226.0", "99:1226.0");
    assertEquals(without0, leaders(run().join()));
    cluster.kill(List.of(nodes.get((down + 1) % 3)));
    assertEquals(without0, leaders(run().join()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBankCutOffPastTheDeadlineIsNamedAndNothingIsListed(boolean snapshotCutBefore) {
    String snapshot = cluster.processes.run("snapshot").ok().out().strip();
    Runnable mend = cluster.network.separate(nodes, cluster.site(Machine.LEDGER));
    List<Object> line = new ArrayList<>(List.of("run", "--json", "--top", 4, "--deadline", "12s"));
    line.addAll(snapshotCutBefore ? List.of("--snapshot", snapshot) : List.of());
    Result result = cluster.processes.run(line.toArray());
    mend.run();

    Run run = History.JSON.readValue(result.exits(3).out(), Run.class);
    assertEquals("incomplete", run.status());
    assertEquals(List.of(BANK), run.waitingFor());
    assertNull(result.json().get("outliers"));
    assertTrue(run.disclosedRecords() <= 5, "at most 1.25 top may await a cut-off: " + run);
    assertEquals(LINE, leaders(run().join()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunWaitsForTheOnlyMachineThatRemembersALoad(boolean oldDisk) throws IOException {
    Machine a = nodes.get(0);
    Machine b = nodes.get(1);
    Machine c = nodes.get(2);
    Path copy = dir.resolve("old-disk");
    cluster.kill(List.of(b));
    Disks.copy(b.dataDir(), copy);
    recover();
    Runnable mend = cluster.network.separate(List.of(c), cluster.others(c));
    ingest(BANK, Map.of(101, 1000));

    cluster.pause(a);
    cluster.kill(List.of(b));
    Disks.wipe(b.dataDir());
    if (oldDisk) {
      Disks.copy(copy, b.dataDir());
    }
    // What was on its way to C must not reach it.
    cluster.network.reset(List.of(c));
    mend.run();
    cluster.start(b);
    CompletableFuture<Result> run = run();
    Waits.sleep(15_000);
    boolean endedWithoutA = run.isDone();
    cluster.resume(a);

    assertFalse(endedWithoutA, () -> run.join().toString());
    assertEquals(WITH_101, leaders(run.join()));
  }

  @Test
  void aBitFlippedAfterTheAcknowledgementIsRepaired() throws IOException {
    Machine victim = nodes.getFirst();
    List<Path> before = Disks.files(victim.dataDir());
    ingest(BANK, Map.of(101, 1000));
    cluster.kill(nodes);
    List<Disks.Flip> flips = new ArrayList<>();
    for (Path file : Disks.files(victim.dataDir())) {
      if (Disks.isPiece(file) && !before.contains(file)) {
        flips.add(Disks.flip(file, new Random(1)));
      }
    }
    assertFalse(flips.isEmpty());

    cluster.processes.up();
    assertEquals(WITH_101, leaders(run().join()));
    assertTrue(Waits.until(Waits.PATIENCE, () -> flips.stream().allMatch(Disks.Flip::gone)));
    recover();

    // The repaired copy is good if the bank can be rebuilt from it alone.
    for (Machine other : nodes.subList(1, 3)) {
      cluster.kill(List.of(other));
    }
    for (Machine other : nodes.subList(1, 3)) {
      Disks.wipe(other.dataDir().resolve("pieces"));
    }
    cluster.processes.up();
    assertEquals(WITH_101, leaders(run().join()));
  }

  private static void recover() {
    cluster.processes.up();
    assertTrue(Waits.until(Waits.PATIENCE, () -> cluster.lacking(BANK).isEmpty()));
  }

  private static void ingest(String bank, Map<Integer, Integer> placeOfId) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add(
        "id" + IntStream.range(0, FEATURES).mapToObj(f -> ",f" + f).collect(Collectors.joining()));
    placeOfId.forEach((id, place) -> lines.add(id + "," + place + ",0".repeat(FEATURES - 1)));
    cluster
        .processes
        .run("ingest", "--bank", bank, Files.write(dir.resolve("rows.csv"), lines))
        .ok();
  }

  private static void delete(int id) throws IOException {
    Path file = Files.writeString(dir.resolve("ids.csv"), "id\n" + id + "\n");
    cluster.processes.run("delete", "--bank", BANK, file).ok();
  }

  private static CompletableFuture<Result> run() {
    return cluster.processes.begin("run", "--json", "--top", 4, "--deadline", "3m");
  }

  private static List<String> leaders(Result result) {
    return History.JSON.readValue(result.ok().out(), Run.class).outliers().stream()
        .map(outlier -> outlier.id() + ":" + outlier.score())
        .toList();
  }
}
