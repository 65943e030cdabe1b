package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.raft.StateMachine;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SnapshotFilesTest {
  private record Fixed(String name, ByteString save) implements StateMachine {
    @Override
    public ByteString apply(long index, ByteString command) {
      return command;
    }

    @Override
    public void restore(ByteString saved) {}
  }

  private static long allocated() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getCurrentThreadAllocatedBytes();
  }

  /** All members write theirs at the same entry, so they would run out of memory together. */
  @Test
  void aLargeStateIsWrittenAndCheckedWithoutACopy(@TempDir Path root) throws IOException {
    ByteString state = ByteString.copyFromUtf8("verdicts".repeat(4 << 20));
    try (TestRaftGroup group = new TestRaftGroup(root, "x")) {
      group.equip = log -> log.register(new Fixed("large", state));
      StateMachines machines = group.up().node("x").log.machines();
      SnapshotFiles files = new SnapshotFiles(Files.createDirectory(root.resolve("snapshots")));

      long before = allocated();
      files.write(machines);
      assertTrue(files.isSound());
      long bytes = allocated() - before;
      assertTrue(bytes < state.size(), bytes + " bytes");

      assertEquals(state, files.readLatest().getMachinesOrThrow("large"));
      TestRaftGroup.flip(files.latestFile().orElseThrow(), 0.5);
      assertFalse(files.isSound());
    }
  }
}
