package aloof.task;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RealCoresTest {
  private static void write(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, text + "\n");
  }

  @ParameterizedTest
  @CsvSource({
    "0::/pod/node, pod/cpu.max, max 100000, 100000 100000",
    "4:cpu:/docker/node, cpu/cpu.cfs_quota_us, -1, 100000"
  })
  void theMaskCountsUnlessThereIsAQuota(
      String group, String file, String none, String quota, @TempDir Path root) throws IOException {
    write(
        root.resolve("proc/self/status"),
        "Cpus_allowed:\t3,0000000f\nCpus_allowed_list:\t0-3,32-33");
    write(root.resolve("proc/self/cgroup"), group);
    write(root.resolve("sys/fs/cgroup/" + file), none);
    assertEquals(OptionalInt.of(6), RealCores.read(root));
    write(root.resolve("sys/fs/cgroup/" + file), quota);
    assertEquals(OptionalInt.empty(), RealCores.read(root));
  }

  @Test
  void otherSystemsDoNotTell(@TempDir Path root) {
    assertEquals(OptionalInt.empty(), RealCores.read(root));
  }
}
