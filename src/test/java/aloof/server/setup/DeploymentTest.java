package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.server.local.Launcher;
import aloof.server.setup.ConsortiumPlan.Machine;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The steps of docs/deployment.md, with a folder for each machine that holds only its own files.
 */
@Tag("long")
class DeploymentTest {
  private static final List<String> COORDINATORS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");

  @TempDir Path temp;
  private final Map<String, Process> machines = new HashMap<>();
  private final Iterator<Machine> places = FreePorts.place(Collections.nCopies(6, "")).iterator();
  private final String hubHosts = host("coordinator") + host("coordinator") + host("coordinator");

  @AfterEach
  void stopAll() {
    machines.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  private String host(String site) {
    return places.next().address() + " " + site + "\n";
  }

  private Path authority(String site, Object... options) {
    List<Object> command = new ArrayList<>(List.of("setup", "authority", temp.resolve(site)));
    command.addAll(List.of(options));
    return Path.of(Aloof.run(command.toArray()).ok().out().strip());
  }

  private void setUp(String site, String hosts, Path trusted) throws IOException {
    Path file = Files.writeString(temp.resolve(site + ".hosts"), hosts);
    Path dir = temp.resolve(site);
    Aloof.run("setup", "site", dir, "--hosts", file, "--features", 1, "--trust", trusted).ok();
  }

  private Path copy(String site, String name, String pattern) throws IOException {
    Path etc = Files.createDirectories(temp.resolve("machines").resolve(name));
    Path configs = temp.resolve(site).resolve("config");
    try (var files = Files.newDirectoryStream(configs, pattern)) {
      for (Path file : files) {
        Files.write(etc.resolve(file.getFileName()), Files.readAllBytes(file));
      }
    }
    return etc;
  }

  /** Copies a machine's files afresh, and starts or restarts it. */
  private void start(String site, String name) throws IOException {
    Path etc = copy(site, name, "{" + name + ".*,authorities.pem}");
    if (machines.containsKey(name)) {
      machines.get(name).destroyForcibly().onExit().join();
    }
    String kind = site.equals("hub") ? "coordinator" : "node";
    machines.put(
        name,
        Launcher.command(List.of(kind, name + ".conf", "--data", "data"))
            .directory(etc.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(etc.resolve("log").toFile()))
            .start());
  }

  /**
   * Replaces a site's authority and all its keys. No process restarts, and no other site is told.
   */
  private void renew(String site, List<String> names, Object... options) throws IOException {
    Aloof.run("setup", "renew", temp.resolve(site), "--authority").ok();
    for (String name : names) {
      copy(site, name, name + ".*{crt,key}");
    }
    Object[] revoke = {"revoke", "--cluster", temp.resolve(site), "--superseded"};
    Eventually.holds(
        "the revocation",
        () -> Aloof.run(ObjectArrays.concat(revoke, options, Object.class)).exit() == 0);
    await(site);
  }

  private void await(String site) {
    Aloof.run("wait", "--cluster", temp.resolve(site)).ok();
  }

  /** Loads the points from {@code first} up to {@code end} of a line. */
  private void load(String bank, int first, int end) throws IOException {
    String rows =
        IntStream.range(first, end)
            .mapToObj(id -> id + "," + id + "\n")
            .collect(Collectors.joining("", "id,f0\n", ""));
    Path file = Files.writeString(temp.resolve(bank + ".csv"), rows);
    Aloof.run("ingest", "--cluster", temp.resolve(bank), "--bank", bank, file).ok();
  }

  private String topTwo() {
    JsonNode run =
        Aloof.run("run", "--cluster", temp.resolve("hub"), "--top", 2, "--deadline", "3m", "--json")
            .ok()
            .json();
    return run.get("outliers")
        .valueStream()
        .map(entry -> entry.get("bank").asString() + "/" + entry.get("id").asString())
        .collect(Collectors.joining(" "));
  }

  @Test
  void sitesThatKeepTheirOwnKeysRunGrowAndRenew() throws IOException {
    Path consortium = authority("hub");
    setUp("hub", hubHosts, authority("north", "--bank", "north"));
    setUp("north", hubHosts + host("north"), consortium);
    start("north", "north-node-01");
    for (String name : COORDINATORS) {
      start("hub", name);
    }
    await("hub");
    await("north");
    load("north", 0, 60);
    assertEquals("north/0 north/59", topTwo());
    Path north = temp.resolve("north");
    Aloof.run("run", "--cluster", north).exits(2);

    Aloof.run("setup", "add", north, "--bank", "north", "--host", places.next().address()).ok();

    start("north", "north-node-02");
    await("north");
    renew("north", List.of("north-node-01", "north-node-02"), "--bank", "north");

    Path west = authority("west", "--bank", "west");
    setUp("west", hubHosts + host("west"), consortium);
    start("west", "west-node-01");
    setUp("hub", hubHosts, west);
    for (String name : COORDINATORS) {
      start("hub", name);
      await("hub");
    }
    renew("hub", COORDINATORS);
    Aloof.run("banks", "--cluster", temp.resolve("hub"), "--add", west).ok();
    await("west");
    load("west", 60, 101);
    assertEquals("north/0 west/100", topTwo());
  }
}
