package aloof.storage.piece;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * What open pieces may take. Their number grows with the snapshots, and a JVM ends once it gets no
 * more mappings or heap.
 */
record ViewBudget(Semaphore mappings, Semaphore heapBytes) {
  private static final int USUAL_MAPPINGS = 65_530;

  /** The other half of the mappings is for the indexes, the threads and the JVM. */
  static final ViewBudget OF_PROCESS =
      new ViewBudget(
          new Semaphore(freeMappings() / 2),
          new Semaphore(Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 16)));

  private static int freeMappings() {
    try {
      return Integer.parseInt(lines("/proc/sys/vm/max_map_count").getFirst())
          - lines("/proc/self/maps").size();
    } catch (IOException _) {
      return USUAL_MAPPINGS; // Only Linux tells.
    }
  }

  private static List<String> lines(String file) throws IOException {
    return Files.readAllLines(Path.of(file), StandardCharsets.ISO_8859_1);
  }
}
