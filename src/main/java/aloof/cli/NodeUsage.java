package aloof.cli;

import aloof.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * What a local cluster's nodes have used since they started. Memory is 0 without Linux's /proc.
 *
 * @param cpuSeconds summed over the nodes
 * @param peakMib the most that any node has had resident, mapped files included
 * @param ownMib the most that any node has resident now, mapped files left out
 */
record NodeUsage(double cpuSeconds, long peakMib, long ownMib) {
  static NodeUsage of(LocalCluster cluster) {
    List<ProcessHandle> nodes =
        cluster.processes().stream()
            .filter(entry -> !entry.getBank().isEmpty())
            .flatMap(entry -> cluster.running(entry.getName()).stream())
            .toList();
    long millis =
        nodes.stream()
            .mapToLong(node -> node.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
            .sum();
    return new NodeUsage(millis / 1000.0, most(nodes, "VmHWM:"), most(nodes, "RssAnon:"));
  }

  private static long most(List<ProcessHandle> nodes, String field) {
    return nodes.stream().mapToLong(node -> kib(node, field)).max().orElse(0) / 1024;
  }

  private static long kib(ProcessHandle node, String field) {
    try {
      return Files.readAllLines(Path.of("/proc/" + node.pid() + "/status")).stream()
          .filter(line -> line.startsWith(field))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }
}
