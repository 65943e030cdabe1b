package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.proto.ProcessConfig;
import aloof.server.local.Launcher;
import aloof.server.process.Configs;
import aloof.server.process.ProcessFiles;
import aloof.testing.Aloof;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of the deployment's manual, which start nothing. */
class SetupCommandTest {
  @TempDir Path temp;
  private Path hosts;
  private Path dir;

  @BeforeEach
  void listHosts() throws IOException {
    hosts = Files.writeString(temp.resolve("hosts"), "c1 coordinator\nn1 north\n");
    dir = temp.resolve("trial");
  }

  private ProcessFiles node() {
    Path file = new FolderPaths(dir).config("north-node-01");
    return new ProcessFiles(file, Configs.read(file, ProcessConfig.getDefaultInstance()));
  }

  @Test
  void aRepeatReplacesTheFoundingSchemaOnlyIfToldTo() {
    Aloof.run("setup", "trial", dir, "--hosts", hosts, "--features", 2).ok();
    Aloof.run("setup", "site", dir, "--hosts", hosts, "--features", 2).ok();

    String refusal =
        Aloof.run("setup", "site", dir, "--hosts", hosts, "--features", 3).exits(2).err();
    assertTrue(refusal.contains("founded with another schema"), refusal);
    assertEquals(2, Schema.from(node().config().getSchema()).features().size());

    Aloof.run("setup", "site", dir, "--hosts", hosts, "--features", 3, "--refound").ok();
    assertEquals(3, Schema.from(node().config().getSchema()).features().size());
  }

  @Test
  void anInstalledGatewayRecordsItsTrafficInItsDataFolder() {
    Aloof.run("setup", "trial", dir, "--hosts", hosts, "--record-traffic").ok();
    Path data = temp.resolve("var/lib/aloof");
    assertEquals(Optional.of(data.resolve("traffic.log")), node().trafficRecord(data));
  }

  @Test
  void namesHaveTheSameDigitsInEveryLanguage() {
    ProcessBuilder command =
        Launcher.command(List.of("setup", "trial", dir.toString(), "--hosts", hosts.toString()));
    command
        .environment()
        .merge("ALOOF_JAVA_OPTS", " -Duser.language=ar -Duser.country=SA", String::concat);
    Aloof.start(command).join().ok();
    assertEquals("north-node-01.key", node().config().getKey());
  }
}
