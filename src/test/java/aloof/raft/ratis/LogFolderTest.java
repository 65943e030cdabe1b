package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.raft.DeviceCheck;
import aloof.raft.ratis.LogFolder.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scrub of a folder with a snapshot and an open segment, whose entries follow it. */
final class LogFolderTest {
  @TempDir Path root;
  private TestRaftGroup group;

  @BeforeEach
  void writeALog() throws IOException {
    group = new TestRaftGroup(root, "x").up();
    group.node("x").add("first");
    group.stop("x");
    group.up().node("x").add("second");
    group.kill("x");
  }

  @AfterEach
  void stop() {
    group.close();
  }

  private LogFolder open(DeviceCheck.Device device) throws IOException {
    return new LogFolder(group.folder("x"), 1, new DeviceCheck(device));
  }

  @Test
  void aSegmentThatIsRolledDuringTheLookIsNoDamage() throws IOException {
    Path open = group.files("x", "log_inprogress").getFirst();
    String first = open.getFileName().toString().replace("log_inprogress_", "");
    DeviceCheck.Device rolling =
        file -> {
          if (file.equals(open)) {
            Files.move(open, open.resolveSibling("log_" + first + "-999"));
          }
          return Files.readAllBytes(file);
        };
    try (LogFolder folder = open(rolling)) {
      assertEquals(Verdict.UNKNOWN, folder.check());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log_inprogress", "snapshot."})
  void aFileThatIsSoundOnlyInTheCacheIsFoundAndWrittenAgain(String kind) throws IOException {
    Object bad = Files.getAttribute(group.files("x", kind).getFirst(), "fileKey");
    DeviceCheck.Device badSector =
        file -> {
          byte[] bytes = Files.readAllBytes(file);
          bytes[20] ^= (byte) (Files.getAttribute(file, "fileKey").equals(bad) ? 1 : 0);
          return bytes;
        };
    try (LogFolder folder = open(badSector)) {
      assertEquals(Verdict.DAMAGED, folder.check());
      folder.mend();
      assertEquals(Verdict.SOUND, folder.check());
    }
    assertEquals(List.of("first", "second"), group.up().node("x").read());
  }

  @Test
  void bytesThatAreWrittenDuringTheLookAreNoDamageButAFailedReadIs() throws IOException {
    Path file = Files.write(root.resolve("segment"), new byte[] {1, 0, 0});
    DeviceCheck.Device busy =
        _ -> {
          Files.write(file, new byte[] {1, 2, 3, 4});
          return new byte[] {1, 2, 0};
        };
    assertFalse(new DeviceCheck(busy).isOnlyCached(file));
    assertTrue(new DeviceCheck(_ -> Files.readAllBytes(root)).isOnlyCached(file));
  }
}
