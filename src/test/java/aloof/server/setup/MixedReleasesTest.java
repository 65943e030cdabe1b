package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.rpc.Dialer;
import aloof.rpc.Protocol;
import aloof.server.local.Launcher;
import aloof.sim.Variant;
import aloof.sim.Variant.Edit;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One bank runs a later build than the other bank and the coordinators. */
class MixedReleasesTest {
  private static final String BANK = "bank-02";
  private static final String NODE = "bank-02-node-01";
  private static final String PROTOCOL = "rpc/Protocol.java";

  private static final Variant OTHER_CALLS =
      new Variant(
          "other-calls",
          new Edit(PROTOCOL, "VERSION = \"" + Protocol.VERSION + "\"", "VERSION = \"99\""),
          new Edit("gateway/OwnListStore.java", "\"gateway.OwnList\"", "\"gateway.Renamed\""));

  private static final Variant OTHER_LINK =
      new Variant("other-link", new Edit(PROTOCOL, "(Dialer.VERSION)", "(98)"));

  @TempDir Path folder;
  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stop() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
    started.clear();
  }

  /** A release's folder, with the changed classes in its jar. */
  private Path release(Variant variant) throws IOException {
    Path home = Files.createDirectory(folder.resolve(variant.name()));
    Path classes = variant.compile(Files.createDirectory(home.resolve("classes")));
    Files.copy(Launcher.home().resolve("aloof"), home.resolve("aloof"));
    Files.createSymbolicLink(home.resolve("lib"), Launcher.home().resolve("lib"));
    Path jar = Files.copy(Launcher.home().resolve("aloof.jar"), home.resolve("aloof.jar"));
    try (FileSystem inJar = FileSystems.newFileSystem(jar);
        Stream<Path> files = Files.walk(classes)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        Path entry = inJar.getPath(classes.relativize(file).toString());
        Files.copy(file, entry, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    return home;
  }

  private static ProcessBuilder command(Path release, Object... arguments) {
    ProcessBuilder command = Launcher.command(Stream.of(arguments).map(String::valueOf).toList());
    command.command().set(1, release.resolve("aloof").toString());
    return command;
  }

  private void startBank(Path release, TestCluster cluster) throws IOException {
    started.add(
        command(release, "node", cluster.local().layout().config(NODE))
            .redirectErrorStream(true)
            .redirectOutput(release.resolve("log").toFile())
            .start());
  }

  private static Result atBank(Path release, TestCluster cluster, Object... arguments) {
    ProcessBuilder command = command(release, arguments);
    command.command().addAll(List.of("--cluster", cluster.dir().toString(), "--bank", BANK));
    return Aloof.start(command).join();
  }

  private Path csv(String name, String rows) throws IOException {
    return Files.writeString(folder.resolve(name + ".csv"), "id,f0\n" + rows);
  }

  private static List<String> ids(Result result) {
    return result
        .ok()
        .json()
        .path("outliers")
        .valueStream()
        .map(row -> row.path("id").asString())
        .toList();
  }

  @Test
  void sitesWorkTogetherWhileTheLinksVersionIsTheSame() throws IOException {
    Path later = release(OTHER_CALLS);
    try (TestCluster cluster = TestCluster.start(folder, 2, 1, "--features", 1)) {
      cluster.run("ingest", "--bank", "bank-01", csv("first", "1,0\n2,1\n3,50\n")).ok();
      cluster.run("ingest", "--bank", BANK, csv("second", "4,2\n5,20\n")).ok();
      cluster.kill(NODE);
      startBank(later, cluster);

      Path more = csv("more", "6,200\n");
      Eventually.holds(
          "the later build loads", () -> atBank(later, cluster, "ingest", more).exit() == 0);
      Result run = cluster.run("run", "--top", 3, "--neighbors", 1, "--per-bank", 2, "--json");
      assertEquals(List.of("6", "3", "5"), ids(run));
      String number = run.json().path("run").asString();
      assertEquals(
          List.of("6", "5"),
          ids(atBank(later, cluster, "results", "--run", number, "--wait", "--json")));

      assertTrue(cluster.run("status").out().contains("speaks wire version 99"));

      stop();
      Path apart = release(OTHER_LINK);
      startBank(apart, cluster);
      String refusal = "speaks link version " + Dialer.VERSION + " and " + NODE + " speaks 98";
      Eventually.holds(
          "the bank is told why it has no link",
          () -> cluster.run("status").out().contains(refusal));
      Result without =
          cluster.run("run", "--top", 3, "--neighbors", 1, "--deadline", "2s", "--json");
      assertEquals(BANK, without.json().at("/waitingFor/0").asString());
    }
  }
}
