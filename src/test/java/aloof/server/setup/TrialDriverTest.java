package aloof.server.setup;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.server.local.Launcher;
import aloof.testing.Aloof;
import aloof.testing.Result;
import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** {@code deploy/trial}. */
@EnabledOnOs(OS.LINUX)
class TrialDriverTest {
  @TempDir Path dir;
  private Path aloof = Launcher.home().resolve("aloof");

  private Result trial(String step, String... options) {
    var script =
        new ProcessBuilder(
            Stream.concat(Stream.of("deploy/trial", step, dir + "/trial"), Stream.of(options))
                .toList());
    script.environment().put("ALOOF", aloof.toString());
    script.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return Aloof.start(script).join();
  }

  private String hosts(String lines) throws IOException {
    return "--hosts=" + Files.writeString(dir.resolve("hosts"), lines);
  }

  @Test
  void theSourceIsFormattedAndPassesTheLinterAndTheTypeChecker() {
    String python = Aloof.start(new ProcessBuilder("python/tools")).join().ok().out().strip();
    String checks = "\"$0\" -m ruff format --check && \"$0\" -m ruff check && \"$0\" -m mypy";
    var command = new ProcessBuilder("sh", "-c", checks, python);
    Aloof.start(command.directory(new File("deploy/driver"))).join().ok();
  }

  @Test
  void itDealsAThousandMachinesByZipfsLaw() throws IOException {
    aloof = Files.writeString(dir.resolve("aloof"), "");
    String hosts = hosts("one\n".repeat(1000));
    assertTrue(trial("setup", hosts, "--banks=900,4").err().contains("leave 997 nodes"));

    trial("setup", hosts, "--banks=zipf:50").ok();
    List<List<String>> lines =
        Files.readAllLines(dir.resolve("trial/hosts")).stream()
            .map(Splitter.on(' ')::splitToList)
            .toList();
    assertEquals(1000, lines.stream().map(List::getFirst).distinct().count());
    Map<String, Long> sizes = lines.stream().collect(groupingBy(List::getLast, counting()));
    assertEquals(51, sizes.size());
    assertEquals(
        List.of(3L, 222L, 111L, 4L),
        Stream.of("coordinator", "bank-01", "bank-02", "bank-50").map(sizes::get).toList());
  }

  /** A node that only sleeps, and whose last process's id has gone to this other process. */
  private Process sleeperInTheNodesPlace(String log) throws IOException {
    aloof =
        Files.writeString(
            dir.resolve("aloof"),
            "[ $1 = setup ] && echo host:7400 node north-node-01 || exec sleep 600\n");
    if (!Files.exists(dir.resolve("trial"))) {
      trial("setup", hosts("host"), "--banks=1", "--coordinators=0").ok();
    }
    Files.createDirectories(ofTheNode(""));
    Process process =
        new ProcessBuilder("sleep", "600").redirectOutput(ofTheNode(log).toFile()).start();
    Files.writeString(ofTheNode("pid"), process.pid() + "\n");
    return process;
  }

  private Path ofTheNode(String file) {
    return dir.resolve("trial/machines/north-node-01").resolve(file);
  }

  private long pid() throws IOException {
    return Long.parseLong(Files.readString(ofTheNode("pid")).strip());
  }

  @Test
  void startsItsOwnProcessOnce() throws IOException {
    Process stranger = sleeperInTheNodesPlace("other.log");
    trial("start", "--on=host").ok();
    long own = pid();
    try {
      assertNotEquals(stranger.pid(), own);
      trial("start", "--on=host").ok();
      assertEquals(own, pid());
    } finally {
      stranger.destroy();
      ProcessHandle.of(own).ifPresent(ProcessHandle::destroy);
    }
  }

  @Test
  void stopsOnlyItsOwnProcess() throws IOException {
    Process stranger = sleeperInTheNodesPlace("other.log");
    trial("stop", "--on=host").ok();
    assertTrue(stranger.toHandle().isAlive());
    stranger.destroy();

    Process own = sleeperInTheNodesPlace("log");
    try {
      trial("stop", "--on=host").ok();
      assertFalse(own.toHandle().isAlive());
    } finally {
      own.destroy();
    }
  }

  @Test
  void aReportLeavesOutTheLineThatTheMeterIsWriting() {
    String python = Aloof.start(new ProcessBuilder("python/tools")).join().ok().out().strip();
    String script =
        """
        import meter, pathlib, sys
        file = pathlib.Path(sys.argv[1])
        file.write_text("1 " * len(meter.Sample._fields) + "\\n2 2")
        print(*(int(each.at) for each in meter.read(file)))
        """;
    var command = new ProcessBuilder(python, "-B", "-c", script, dir + "/meter");
    assertEquals(
        "1", Aloof.start(command.directory(new File("deploy/driver"))).join().ok().out().strip());
  }

  @Test
  void generatesEachNightOnce() throws IOException {
    Path calls = dir.resolve("calls");
    aloof =
        Files.writeString(
            dir.resolve("aloof"),
            """
            [ $1 = setup ] && echo host:7400 node north-node-01 && exit
            out=${*: -1}
            mkdir ${out#--out=} && basename -- $out >>%s
            """
                .formatted(calls));
    trial("setup", hosts("host"), "--banks=1", "--coordinators=0").ok();
    trial("generate", "--on=host", "--through=3").ok();
    trial("generate", "--on=host", "--through=4").ok();
    assertEquals(List.of("night-2", "night-3", "night-4"), Files.readAllLines(calls));
  }

  @Test
  @Tag("long")
  void aSmallTrialChecksItsScheduledNightAndPrintsItsTable() throws IOException {
    String addresses =
        FreePorts.place(Collections.nCopies(3, "")).stream()
            .map(machine -> machine.host() + ":" + machine.port())
            .collect(joining("\n"));
    String table =
        trial(
                "all",
                hosts(addresses),
                "--shell=",
                "--coordinators=1",
                "--banks=1,1",
                "--records=3000",
                "--nights=2",
                "--pause=10")
            .ok()
            .out();
    String night = table.substring(table.indexOf("## Night 2: "));
    for (String part :
        List.of(
            "| bank-02 (1) |",
            "| full | committed |",
            "| day | committed |",
            "| The leading coordinator |",
            "| By /proc |",
            "| The list `day` | equal |",
            "| The banks' own lists | equal |",
            "| The audit of `full` | passed |")) {
      assertTrue(night.contains(part), part + " is not in " + table);
    }
    assertFalse(night.contains("lacks the feeds"), table);

    List<String> waves = trial("waves").ok().out().lines().map(String::strip).toList();
    List<Double> times = waves.stream().map(line -> Double.valueOf(word(line, 0))).toList();
    assertEquals(times.stream().sorted().toList(), times);
    assertEquals(
        List.of("bank-01-node-01", "bank-02-node-01", "coordinator-1"),
        waves.stream().map(line -> word(line, 1)).distinct().sorted().toList());
  }

  private static String word(String line, int index) {
    return Splitter.on(' ').splitToList(line).get(index);
  }
}
