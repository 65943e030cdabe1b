package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.server.local.Launcher;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's day with one bank of real processes. */
class StoreCommandsTest {
  private static final String SPARE = "bank-01-node-04";

  private TestCluster cluster;

  private Result run(Object... arguments) {
    return cluster.run(
        Stream.concat(Arrays.stream(arguments), Stream.of("--bank", "bank-01")).toArray());
  }

  static List<Path> pieces(TestCluster cluster, String node) {
    try (var files = Files.list(cluster.dataDir(node).resolve("pieces"))) {
      return files.filter(file -> !file.toString().endsWith(".tmp")).sorted().toList();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  static BankClient client(TestCluster cluster, String bank) {
    var folder = cluster.folder();
    return new BankClient(folder.gateways(bank), folder.bank(bank), folder.scheduler());
  }

  @Test
  void repairsRetiresExpiresAndErases(@TempDir Path dir) throws IOException {
    try (TestCluster started = TestCluster.start(dir, 1, 4, "--features", "2")) {
      cluster = started;
      BankClient client = client(cluster, "bank-01").withoutBundles();
      long[] times = new long[500];
      Arrays.fill(times, Instant.parse("2020-06-01T00:00:00Z").toEpochMilli());
      Load load = client.load("june");
      load.add(
          new Batch(500, LongStream.range(0, 500).toArray(), null, new float[1000], null, times));
      load.commit();
      client.load("left open").close();

      var loads = run("loads", "--json").ok().json();
      assertEquals(500, loads.get("loads").get(0).get("new").asInt());
      assertEquals("left open", loads.get("unfinished").get(0).asString());
      assertFalse(run("loads", "--abort", "left open").ok().out().contains("Unfinished"));

      Eventually.holds("three copies", () -> client.health().getPartitionsShort() == 0);
      Path piece = pieces(cluster, SPARE).getFirst();
      byte[] sound = Files.readAllBytes(piece);
      Files.write(piece, new byte[sound.length]);
      run("scrub").ok();
      assertEquals(-1, Arrays.mismatch(sound, Files.readAllBytes(piece)));

      assertTrue(run("machines", "--retire", SPARE).ok().err().contains("can be switched off"));
      Eventually.holds("an empty disk", () -> pieces(cluster, SPARE).isEmpty());
      cluster.kill(SPARE);
      Eventually.holds("its absence", () -> !client.health().getMachines(3).getUp());
      Eventually.holds("a healthy bank", () -> client.health().getSurvivable());
      assertEquals(40, run("machines", "--json").ok().json().get("pieces").asInt());
      assertTrue(run("machines", "--retire", "bank-01-node-01").exits(2).err().contains("three"));

      run("expire", "--before", "yesterday").exits(2);
      assertTrue(run("expire", "--keep", "3m").exits(2).err().contains("minutes or months"));
      assertTrue(run("expire", "--keep", "90d").ok().out().contains("older than 90d"));
      run("expire", "--before", "2020-06-02").ok();
      assertTrue(run("compact").ok().err().contains("can still be undone"));
      assertTrue(run("compact", "--end-undo").ok().out().contains(" 0 pieces"));
      assertEquals(List.of(), pieces(cluster, "bank-01-node-02"));
    }
  }

  @Test
  void aLoadIsCountedFetchedAndUndone(@TempDir Path dir) throws IOException {
    try (TestCluster started = TestCluster.start(dir.resolve("cluster"), 1, 3, "--features", "2")) {
      cluster = started;
      for (String unit : List.of("euros", "cents")) {
        String rows =
            IntStream.range(0, unit.equals("euros") ? 40 : 50)
                .mapToObj(
                    id ->
                        "%d,%s,0.1,2026-05-0%dT23:30:00Z\n"
                            .formatted(id, unit.equals("euros") ? "1.5" : "150", 1 + id % 2))
                .collect(Collectors.joining());
        Path file = Files.writeString(dir.resolve(unit + ".csv"), "id,f0,f1,at\n" + rows);
        run("ingest", file, "--key", unit, "--time-column", "at").ok();
      }
      assertEquals(
          150, run("record", "--id", "7", "--json").ok().json().at("/features/f0").asDouble());
      assertTrue(run("undo", "--key", "euros").exits(2).err().contains("touched 40 of its 40 ids"));
      String snapshot = cluster.run("snapshot").ok().out().strip();
      assertTrue(
          run("undo", "--key", "cents").ok().out().contains("restored 40 rows and removed 10"));
      assertTrue(run("undo", "--key", "cents").ok().out().startsWith("Nothing changed"));

      var undo = run("undo", "--key", "cents", "--json").ok().json();
      assertEquals(10, run("loads", "--json").ok().json().at("/loads/0/deleted").asInt());
      assertEquals(
          List.of(2, 0, 10),
          Stream.of("undoes", "new", "deleted").map(field -> undo.get(field).asInt()).toList());
      assertEquals(
          """
          {"position":3,"etag":%s,"id":"7","time":"2026-05-02T23:30:00Z",\
          "features":{"f0":1.5,"f1":0.1},"texts":{"f0":"1.5","f1":"0.1"},"empty":[],"attributes":{}}"""
              .formatted(run("loads", "--json").ok().json().get("etag")),
          run("record", "--id", "7", "--json").ok().json().toString());
      run("record", "--id", "45").exits(2);
      assertEquals(
          "[{\"day\":\"2026-05-02\",\"records\":20},{\"day\":\"2026-05-03\",\"records\":20}]",
          run("counts", "--time-zone", "Europe/Berlin", "--json")
              .ok()
              .json()
              .get("days")
              .toString());
      assertTrue(run("counts").ok().out().contains("40 records at position 3"));
      run("counts", "--snapshot", "9").exits(2);
      assertTrue(
          run("counts", "--snapshot", snapshot).ok().out().contains("50 records at position 2"));
      assertEquals(
          150,
          run("record", "--id", "45", "--snapshot", snapshot, "--json")
              .ok()
              .json()
              .at("/features/f0")
              .asDouble());
    }
  }

  @Test
  void aWaitingLoaderTakesWhatIsDeliveredAndThenExpires(@TempDir Path dir) throws IOException {
    try (TestCluster started = TestCluster.start(dir.resolve("cluster"), 1, 1, "--features", "1")) {
      cluster = started;
      Path day = Files.createDirectory(dir.resolve("day"));
      Path file = Files.writeString(day.resolve("rows.csv"), "id,f0,at\n1,2,2026-05-01\n");
      Path err = Files.createFile(dir.resolve("err"));
      String expiry = "--expire-before=2026-05-02";
      var waiting =
          Launcher.command(
                  List.of(
                      "ingest",
                      "--cluster=" + started.dir(),
                      "--bank=bank-01",
                      "--time-column=at",
                      "--time-zone=Asia/Tokyo",
                      "--wait-for=" + day.resolve("_SUCCESS"),
                      expiry,
                      day.toString()))
              .redirectError(err.toFile())
              .start();
      try {
        Eventually.holds("the wait", () -> read(err).contains("Waiting for"));
        run("ingest", file, "--expire-before=2999-01-01").exits(2);
        run("ingest", file, expiry, "--if-match=1").exits(2);
        run("ingest", file, expiry, "--expect-rows=7").exits(2);
        run("ingest", file, expiry, "--dry-run").ok();
        run("ingest", file, "--wait-for=" + day.resolve("never"), "--completes=junk").exits(2);
        BankClient client = client(cluster, "bank-01");
        assertEquals(List.of(), client.loads(9));

        Files.writeString(file, Files.readString(file) + "2,3,2026-05-02\n3,4,2026-05-03\n");
        Files.createFile(day.resolve("_SUCCESS"));
        assertEquals(0, waiting.onExit().join().exitValue(), () -> read(err));
        assertTrue(read(err).contains("Expired 1 records"), read(err));
        assertTrue(run("counts").ok().out().contains("2 records at position 2"));
      } finally {
        waiting.destroy();
      }
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void aCommandThatSavesItsClassesAndTheNextPrintOnlyTheirResults(@TempDir Path dir)
      throws IOException {
    Path home = release(dir.resolve("a release"));
    Path operator = release(dir.resolve("the operator's"));
    Path file = Files.writeString(dir.resolve("rows.csv"), "id,f0\n1,2\n");
    Path jdk = Path.of(System.getProperty("java.home"));
    try (TestCluster started = TestCluster.start(dir.resolve("cluster"), 1, 1, "--features", "1")) {
      for (int position = 1; position <= 2; position++) {
        var ingest =
            Launcher.command(
                List.of(
                    "ingest",
                    "--cluster=" + started.dir(),
                    "--bank=bank-01",
                    "--json",
                    file.toString()));
        ingest.command().set(1, home.resolve("aloof").toString());
        Result result = Aloof.start(ingest).join().ok();
        assertEquals(1, result.out().lines().count(), result.out());
        assertEquals(position, result.json().get("position").asInt());
        // It builds on the JDK's own archive, which some lack.
        assertEquals(
            Files.exists(jdk.resolve("lib/server/classes_coh.jsa")),
            Files.exists(home.resolve("loader.jsa")));
      }
      Files.writeString(file, "id,f0\n2,3\n3,9\n");
      Aloof.start(
              Launcher.command(
                  List.of(
                      "ingest", "--cluster=" + started.dir(), "--bank=bank-01", file.toString())))
          .join()
          .ok();
      for (int turn = 0; turn < 2; turn++) {
        var run =
            Launcher.command(
                List.of("run", "--cluster=" + started.dir(), "--top=1", "--neighbors=2", "--json"));
        run.command().set(1, operator.resolve("aloof").toString());
        Result result = Aloof.start(run).join().ok();
        assertEquals(1, result.out().lines().count(), result.out());
        assertEquals(
            Files.exists(home.resolve("loader.jsa")), Files.exists(operator.resolve("run.jsa")));
      }
    }
  }

  private static Path release(Path home) throws IOException {
    Files.createDirectory(home);
    Files.copy(Launcher.home().resolve("aloof"), home.resolve("aloof"));
    Files.copy(Launcher.home().resolve("aloof.jar"), home.resolve("aloof.jar"));
    Files.createSymbolicLink(home.resolve("lib"), Launcher.home().resolve("lib"));
    return home;
  }
}
