package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.SchemaFile;
import aloof.model.Schema;
import aloof.proto.ProcessEntry;
import aloof.server.process.Configs;
import aloof.server.setup.ConsortiumPlan.Machine;
import aloof.testing.Eventually;
import aloof.testing.Https;
import aloof.testing.TestCluster;
import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Starts this release on the configs, data folders and backups that releases 0.1.0 to 0.6.0 left,
 * and finds all that they held. The first of two nights is in Raft snapshots, and the second only
 * in the logs. The script beside the fixtures made them.
 */
class UpgradeTest {
  private static final Pattern PORT = Pattern.compile("(?<=127\\.0\\.0\\.1:|port: )\\d+");

  @TempDir Path root;
  private TestCluster cluster;

  private TestCluster prepare(int format) throws IOException {
    unpack(format);
    FolderPaths layout = new FolderPaths(root.resolve("cluster"));
    if (format < 5) {
      moveToFreePorts(layout);
    } else {
      // A machine serves only at its registered address. Another checkout's test may be there.
      Eventually.holds(
          "free ports",
          () ->
              ClusterFolder.readConfig(layout).getProcessesList().stream()
                  .allMatch(entry -> FreePorts.areFreeAt(entry.getAddress())));
    }
    issueKeys(layout);
    return new TestCluster(layout.dir());
  }

  /** From format 2 on the ledger holds the banks' authorities, and the fixture lacks their keys. */
  private void trustTheNewKeys() {
    for (String bank : cluster.folder().banks()) {
      cluster
          .run("banks", "--add", cluster.dir().resolve("authority/" + bank + ".crt"), "--replace")
          .ok();
    }
  }

  private void start(String site) {
    cluster.local().processes().stream()
        .filter(entry -> entry.getBank().equals(site))
        .forEach(entry -> cluster.local().start(entry.getName()));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6})
  void theBackupsOfAnEarlierReleaseAreRestoredAndContinued(int format) throws Exception {
    try (TestCluster started = prepare(format)) {
      cluster = started;
      cluster.local().processes().stream()
          .filter(entry -> !entry.getBank().equals("bank-02"))
          .forEach(entry -> cluster.wipe(entry.getName()));
      start("");
      cluster.run("restore", "--ledger", "--from", root.resolve("backups/ledger")).ok();
      trustTheNewKeys();
      start("bank-01");
      cluster.run("restore", "--bank", "bank-01", "--from", root.resolve("backups/bank-01")).ok();
      // Both were restored, so nobody knows what the bank acknowledged after the backups.
      cluster.takeOver("bank-01");
      String banks = cluster.run("banks").ok().out();
      assertTrue(banks.contains("BEHIND"), banks);
      cluster.run("accept-loss", "--bank", "bank-01").ok();
      cluster.up();
      cluster.confirm("bank-02", cluster.lastReceipt("bank-02"));
      checkAnswers();
      assertEquals(expected("night-2.json").get("outliers"), run("--cold").get("outliers"));
      cluster.run("backup", "--ledger", "--to", root.resolve("backups/ledger")).ok();
      cluster.run("backup", "--bank", "bank-01", "--to", root.resolve("backups/bank-01")).ok();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everythingThatAnEarlierReleaseStoredIsFound(int format) throws Exception {
    try (TestCluster started = prepare(format)) {
      cluster = started;
      if (format > 1) {
        start("");
        trustTheNewKeys();
      }
      cluster.up();
      checkAnswers();
      assertEquals(List.of(), unsealedPieces());

      // Emptied members get the migrated state from the others, and all start from it again.
      cluster.wipe("coordinator-2");
      cluster.wipe("bank-01-node-02");
      cluster.up();
      cluster.local().down();
      cluster.up();
      checkAnswers();

      JsonNode first = expected("night-1.json");
      JsonNode second = expected("night-2.json");
      assertHolds("results", second, cluster.run("results", "--json").ok().json());
      assertHolds("a repeated key", first, run("--key", "night-1"));
      assertEquals(first.get("outliers"), run("--snapshot", first.get("snapshot")).get("outliers"));
      JsonNode fresh = run("--cold");
      assertEquals(second.get("outliers"), fresh.get("outliers"));
      assertEquals(second.get("records"), fresh.get("records"));
      if (format > 1) {
        cluster.run("backup", "--ledger", "--to", root.resolve("backups/ledger")).ok();
        cluster.run("backup", "--bank", "bank-01", "--to", root.resolve("backups/bank-01")).ok();
      }

      // What it stored is version 1 of the schema. Halving every value halves every score exactly.
      Schema old = cluster.folder().schema();
      Schema halved =
          new Schema(
              Lists.transform(
                  old.features(),
                  feature -> new Schema.Feature(feature.name(), 2 * feature.scale())),
              old.textIds());
      cluster
          .run(
              "schema",
              "--set",
              Files.writeString(root.resolve("halved.json"), SchemaFile.format(halved)))
          .ok();
      assertEquals(
          Lists.transform(
              second.get("outliers").findValues("score"), score -> score.doubleValue() / 2),
          Lists.transform(run().get("outliers").findValues("score"), JsonNode::doubleValue));
      assertEquals(first.get("outliers"), run("--snapshot", first.get("snapshot")).get("outliers"));
    }
  }

  private JsonNode run(Object... options) {
    Object[] night = {"run", "--top", 20, "--neighbors", 5, "--json"};
    return cluster.run(ObjectArrays.concat(night, options, Object.class)).ok().json();
  }

  private JsonNode expected(String name) {
    return JsonMapper.shared().readTree(root.resolve("expected").resolve(name));
  }

  /** Those of format 2, in which a block of another piece would pass. */
  private List<Path> unsealedPieces() throws IOException {
    List<Path> found = new ArrayList<>();
    try (var files =
        Files.newDirectoryStream(cluster.dataDir("bank-01-node-01").resolve("pieces"), "*.piece")) {
      for (Path file : files) {
        try {
          if (Files.readAllBytes(file)[4] == 2) {
            found.add(file);
          }
        } catch (NoSuchFileException _) {
          // A compaction has replaced it.
        }
      }
    }
    return found;
  }

  /** Asks every gateway what the old release was asked. */
  private void checkAnswers() throws IOException {
    String policy = cluster.run("policy", "--bank", "bank-01").ok().out();
    assertTrue(policy.contains("window=25h") && !policy.contains("late="), policy);
    for (String line : Files.readAllLines(root.resolve("expected/answers.jsonl"))) {
      JsonNode old = JsonMapper.shared().readTree(line);
      String bank = old.get("bank").asString();
      String path = old.get("path").asString();
      for (String origin : cluster.folder().apis(bank)) {
        var answer = Https.get(cluster, origin + path, cluster.folder().token(bank).orElseThrow());
        assertEquals(200, answer.statusCode(), answer::body);
        assertHolds(bank + path, old.get("answer"), JsonMapper.shared().readTree(answer.body()));
      }
    }
    for (var kind : Map.of("valid-tokens", 200, "revoked-tokens", 401).entrySet()) {
      for (String token : Files.readAllLines(root.resolve("expected").resolve(kind.getKey()))) {
        for (String origin : cluster.folder().apis("bank-01")) {
          assertEquals(kind.getValue(), Https.get(cluster, origin + "/v1/me", token).statusCode());
        }
      }
    }
  }

  /** The new answer may have more fields than the old one, and no other difference. */
  private static void assertHolds(String where, JsonNode old, JsonNode now) {
    if (old.isObject()) {
      old.properties()
          .forEach(
              field ->
                  assertHolds(
                      where + " " + field.getKey(), field.getValue(), now.path(field.getKey())));
    } else if (old.isArray()) {
      assertEquals(old.size(), now.size(), where);
      for (int i = 0; i < old.size(); i++) {
        assertHolds(where + " " + i, old.get(i), now.path(i));
      }
    } else if (old.isNumber() && now.isNumber()) {
      assertEquals(old.doubleValue(), now.doubleValue(), where);
    } else {
      assertEquals(old, now, where);
    }
  }

  private void unpack(int format) throws IOException {
    try (var zip =
        new ZipInputStream(
            getClass().getResourceAsStream("/aloof/upgrade/format-" + format + ".zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = root.resolve(entry.getName());
        Files.createDirectories(entry.isDirectory() ? file : file.getParent());
        if (!entry.isDirectory()) {
          Files.copy(zip, file);
        }
      }
    }
  }

  /** The catalogs still hold the old addresses, so those are routed to the new ones. */
  private static void moveToFreePorts(FolderPaths layout) throws IOException {
    List<ProcessEntry> processes = ClusterFolder.readConfig(layout).getProcessesList();
    List<Integer> old =
        processes.stream().map(entry -> Configs.address(entry.getAddress()).getPort()).toList();
    List<Machine> places;
    do {
      places = FreePorts.place(Lists.transform(processes, ProcessEntry::getBank));
    } while (places.stream().anyMatch(place -> old.contains(place.port())));

    Map<String, String> ports = new HashMap<>();
    StringBuilder routes = new StringBuilder();
    List<Path> configs = new ArrayList<>(List.of(layout.cluster()));
    for (int i = 0; i < processes.size(); i++) {
      for (int offset = 0; offset < Machine.PORTS; offset++) {
        ports.put(
            String.valueOf(old.get(i) + offset), String.valueOf(places.get(i).port() + offset));
      }
      routes.append(
          "routes { address: '%s' via: '%s' }%n"
              .formatted(processes.get(i).getAddress(), places.get(i).address()));
      configs.add(layout.config(processes.get(i).getName()));
    }
    for (Path config : configs) {
      String moved =
          PORT.matcher(Files.readString(config)).replaceAll(port -> ports.get(port.group()));
      Files.writeString(config, moved + routes);
    }
  }

  private static void issueKeys(FolderPaths layout) throws IOException {
    StringBuilder authorities = new StringBuilder();
    for (String site : List.of("", "bank-01", "bank-02")) {
      authorities.append(Files.readString(new KeyIssuer(layout).createAuthority(site)));
    }
    Files.writeString(layout.authorities(), authorities);
    new KeyIssuer(layout).renew();
  }
}
