package aloof.index.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.sim.FixedMemory;
import aloof.storage.piece.FileDisk;
import aloof.synthetic.Generator;
import aloof.task.ThreadScheduler;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Indexes that exceed their memory, in real mapped files. */
class FileIndexTest {
  private final ThreadScheduler scheduler = new ThreadScheduler(2);
  @TempDir Path folder;

  @AfterEach
  void stop() {
    scheduler.close();
  }

  private Indexer indexer(TestNode node) {
    return new Indexer(new FileDisk(folder), new FixedMemory(256 << 10), node, scheduler);
  }

  private List<Path> parts() throws IOException {
    try (var files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".blocks")).toList();
    }
  }

  /** The largest group of equal records outgrows memory too, and is packed in parts. */
  @Test
  void aRunSortsItsIndexOnDiskAndLeavesNoSpill() throws IOException {
    TestNode node = new TestNode("duplicates", 30_000);
    node.add("equal", -10_000, new float[10_000 * Generator.FEATURES]);
    Indexer indexer = indexer(node);
    assertEquals(node.records(), node.run(indexer.store(), scheduler));
    assertEquals(1, parts().size());
    indexer.step();
    assertEquals(0, node.run(indexer(node).store(), scheduler));
  }

  @Test
  void aFileThatIsCutShortUnderTheProcessIsRebuilt() throws IOException {
    TestNode node = new TestNode("cards", 20_000);
    Indexer indexer = indexer(node);
    indexer.step();
    try (var file = FileChannel.open(parts().getFirst(), StandardOpenOption.WRITE)) {
      file.truncate(100_000);
    }
    assertEquals(node.records(), node.run(indexer.store(), scheduler));
  }
}
