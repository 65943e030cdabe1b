package aloof.task;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;

/**
 * How many cores Linux lets this process use. The JVM's count can be lower, since {@code
 * -XX:ActiveProcessorCount} only sizes its pools and confines no thread.
 */
final class RealCores {
  private static final String MASK = "Cpus_allowed:";

  private RealCores() {}

  /** Empty under a CPU quota, and if the files below this root don't tell. */
  static OptionalInt read(Path root) {
    try {
      return hasQuota(root)
          ? OptionalInt.empty()
          : Files.readAllLines(root.resolve("proc/self/status")).stream()
              .filter(line -> line.startsWith(MASK))
              .map(line -> line.substring(MASK.length()).replace(",", "").strip())
              .mapToInt(mask -> new BigInteger(mask, 16).bitCount())
              .findFirst();
    } catch (IOException _) {
      return OptionalInt.empty();
    }
  }

  /** In its control group or one above, of either version. */
  private static boolean hasQuota(Path root) throws IOException {
    for (String line : Files.readAllLines(root.resolve("proc/self/cgroup"))) {
      for (Path group = Path.of(line.split(":", 3)[2]); group != null; group = group.getParent()) {
        for (String name : List.of(group + "/cpu.max", "/cpu" + group + "/cpu.cfs_quota_us")) {
          Path file = root.resolve("sys/fs/cgroup" + name);
          if (Files.exists(file) && Files.readString(file).matches("(?s)\\d.*")) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
