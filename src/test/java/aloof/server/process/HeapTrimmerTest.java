package aloof.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.task.Scheduler;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapTrimmerTest {
  private static final int LIVE_MIB = 600;

  /** A node's heap, which takes one step whenever the trimmer pauses. */
  static final class Node {
    private static final List<byte[]> live = new ArrayList<>();

    private Node() {}

    private static List<byte[]> allocate(int mib) {
      return Stream.generate(() -> new byte[1 << 20]).limit(mib).toList();
    }

    public static void main(String[] arguments) {
      Iterator<Runnable> steps =
          List.<Runnable>of(
                  () -> live.addAll(allocate(LIVE_MIB)),
                  () -> assertEquals(400, allocate(400).size()),
                  () -> {
                    System.out.print(Runtime.getRuntime().totalMemory() >> 20);
                    System.exit(live.size() == LIVE_MIB ? 0 : 1);
                  })
              .iterator();
      HeapTrimmer.trimForever(
          0,
          Reflection.newProxy(
              Scheduler.class,
              (_, method, _) -> {
                if (method.getName().equals("sleep")) {
                  steps.next().run();
                }
                return 0L;
              }));
    }
  }

  @Test
  void aLargeHeapKeepsOnlyANightsSlackAfterABuild() throws IOException, InterruptedException {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xms448m",
                "-Xmx3g",
                "-Xmn64m",
                "-XX:MaxHeapFreeRatio=50",
                "-XX:-ShrinkHeapInSteps",
                "-cp",
                System.getProperty("java.class.path"),
                Node.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String said = new String(node.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, node.waitFor(), said);
    // The slack is 224 MiB, and the young generation 64. The launcher's ratio alone would keep
    // 1,200.
    int heapMib = Integer.parseInt(said);
    assertTrue(heapMib > LIVE_MIB + 200 && heapMib < LIVE_MIB + 320, heapMib + " MiB");
  }
}
