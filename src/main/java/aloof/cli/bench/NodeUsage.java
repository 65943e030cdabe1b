package aloof.cli.bench;

import aloof.proto.ProcessEntry;
import aloof.server.local.LocalCluster;
import com.google.common.math.Quantiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;

/** What a local cluster's running nodes have used. Memory is 0 without Linux's /proc. */
record NodeUsage(List<Node> nodes) {
  record Node(long pid, boolean gateway, double cpuSeconds, long peakKib, long ownKib) {}

  /** Since they started. */
  static NodeUsage of(LocalCluster cluster) {
    List<Node> nodes = new ArrayList<>();
    for (ProcessEntry entry : entries(cluster)) {
      cluster
          .running(entry.getName())
          .ifPresent(process -> nodes.add(node(process, !entry.getApi().isEmpty())));
    }
    return new NodeUsage(nodes);
  }

  private static List<ProcessEntry> entries(LocalCluster cluster) {
    return cluster.processes().stream().filter(entry -> !entry.getBank().isEmpty()).toList();
  }

  private static Node node(ProcessHandle process, boolean gateway) {
    Duration cpu = process.info().totalCpuDuration().orElse(Duration.ZERO);
    return new Node(
        process.pid(),
        gateway,
        cpu.toMillis() / 1000.0,
        kib(process, "VmHWM:"),
        kib(process, "RssAnon:"));
  }

  /** Leaves out the CPU time that the same processes had used by then. */
  NodeUsage since(NodeUsage before) {
    return new NodeUsage(
        nodes.stream()
            .map(
                node ->
                    new Node(
                        node.pid,
                        node.gateway,
                        node.cpuSeconds - before.cpu(other -> other.pid == node.pid).sum(),
                        node.peakKib,
                        node.ownKib))
            .toList());
  }

  /** Summed over the nodes. */
  double cpuSeconds() {
    return cpu(_ -> true).sum();
  }

  double medianCpuSeconds() {
    return nodes.isEmpty() ? 0 : Quantiles.median().compute(cpu(_ -> true).toArray());
  }

  /** A gateway is also a node, and this counts its work as both. */
  double busiestGatewayCpuSeconds() {
    return cpu(Node::gateway).max().orElse(0);
  }

  /** The most that any node has had resident, mapped files included. */
  long peakMib() {
    return nodes.stream().mapToLong(Node::peakKib).max().orElse(0) / 1024;
  }

  /** The most that any node has resident now, mapped files left out. */
  long ownMib() {
    return nodes.stream().mapToLong(Node::ownKib).max().orElse(0) / 1024;
  }

  /** The size of all the nodes' files. */
  static long diskBytes(LocalCluster cluster) {
    return entries(cluster).stream()
        .mapToLong(entry -> bytes(cluster.layout().data(entry.getName()).toFile()))
        .sum();
  }

  /** Unlike {@link Files#walk}, this doesn't mind that nodes delete files meanwhile. */
  private static long bytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(NodeUsage::bytes).sum();
  }

  private DoubleStream cpu(Predicate<Node> counted) {
    return nodes.stream().filter(counted).mapToDouble(Node::cpuSeconds);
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
