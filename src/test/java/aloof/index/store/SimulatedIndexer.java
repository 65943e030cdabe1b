package aloof.index.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.search.Index;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Unavailable;
import aloof.sim.FixedMemory;
import aloof.sim.SimDisk;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.storage.piece.Disk;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An indexer and its node, on a simulated disk and clock. */
abstract class SimulatedIndexer {
  static final long ROOMY = 1 << 30;
  static final long TIGHT = 64 << 10;
  private static final Set<String> DISK_CHANGES =
      Set.of("write", "overwrite", "sync", "rename", "delete", "syncFolder");

  final Simulation sim = new Simulation(1);
  final SimDisk disk = new SimDisk(sim);
  final TestNode node;
  long heap = ROOMY;
  long machine = 4 * ROOMY;
  SimProcess process;
  Indexer indexer;
  long writtenBytes;
  Runnable whenWriting = () -> {};

  /** The process dies when this has been counted down by changes to the disk. */
  int stepsToLive = -1;

  SimulatedIndexer(int records) {
    node = new TestNode("cards", records);
    restart();
  }

  final void restart() {
    if (process != null) {
      process.crash();
    }
    process = sim.process("node");
    Disk mounted = disk.mount(process);
    Disk watched =
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) -> {
              writtenBytes +=
                  method.getName().equals("write") ? ((ByteString) arguments[1]).size() : 0;
              if (method.getName().equals("write")) {
                whenWriting.run();
              }
              try {
                return method.invoke(mounted, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              } finally {
                if (DISK_CHANGES.contains(method.getName()) && --stepsToLive == 0) {
                  process.crash();
                  process.sleep(Duration.ofSeconds(1));
                }
              }
            });
    indexer = new Indexer(watched, new FixedMemory(heap, machine), node, process);
  }

  /** Null if the process has died. */
  <T> T perform(Callable<T> task) {
    CompletableFuture<T> done = process.fork("test", task);
    sim.runUntil(() -> done.isDone() || process.crashed(), Duration.ofDays(1));
    return process.crashed() ? null : done.join();
  }

  void idle(int seconds) {
    perform(
        () -> {
          for (int second = 0; second < seconds; second++) {
            try {
              indexer.step();
            } catch (Unavailable _) {
              // As the node's chore does.
            }
            process.sleep(Duration.ofSeconds(1));
          }
          return true;
        });
  }

  /** Returns how many rows it indexed. */
  long run() {
    return perform(() -> node.run(indexer.store(), process));
  }

  long diskBytes() {
    return disk.image().values().stream().mapToLong(ByteString::size).sum();
  }

  String file(String suffix) {
    return disk.names().stream().filter(name -> name.endsWith(suffix)).findFirst().orElseThrow();
  }

  Index open() {
    return perform(() -> node.open(indexer.store(), false));
  }

  void eraseNow() {
    perform(
        () -> {
          indexer.erase();
          return true;
        });
  }

  /** The codes of a piece's live records. */
  Set<Long> codesOf(int piece) {
    Rows rows = node.pieces.get(piece).rows();
    Map<RecordId, Long> codes = IndexFiles.codes(open());
    return IntStream.range(0, rows.count())
        .mapToObj(rows::id)
        .filter(codes::containsKey)
        .map(codes::get)
        .collect(Collectors.toSet());
  }

  Set<Long> onDisk(Set<Long> codes) {
    return IndexFiles.found(codes, disk.image().values());
  }

  /** There is one manifest, and no file that it doesn't name. */
  void assertNoLitter() {
    Map<String, ByteString> files = disk.image();
    assertEquals(
        1,
        disk.names().stream().filter(name -> !name.endsWith(".blocks")).count(),
        disk.names()::toString);
    assertTrue(
        IndexFiles.areSettled(files.keySet(), name -> files.get(name).toByteArray()),
        disk.names()::toString);
  }
}
