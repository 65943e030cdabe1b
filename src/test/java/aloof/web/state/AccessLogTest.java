package aloof.web.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.proto.StoredAccess;
import aloof.proto.StoredAccesses;
import aloof.raft.MemoryFiles;
import aloof.sim.Simulation;
import aloof.testing.Syncs;
import aloof.web.audit.AccessRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessLogTest {
  private final MemoryFiles files = new MemoryFiles();
  private final AccessLog log = new AccessLog(files);
  private final Simulation simulation = new Simulation(1);
  private int writes;
  @TempDir Path spool;

  private void commit(StoredAccesses entries) {
    log.apply(++writes, entries.toByteString());
  }

  private static Account reader(int number) {
    return new Account("id" + number, "reader", List.of(), null, null, null, null, null, null);
  }

  private static List<Long> runs(List<StoredAccess> entries) {
    return entries.stream().map(StoredAccess::getRun).toList();
  }

  @Test
  void everyEntryIsKeptOnceAndOnlyTheNewestInMemory() {
    int total = 25 * AccessLog.VOLUME_ENTRIES + 5;
    for (int run = 0; run < total; run++) {
      var entry = StoredAccess.newBuilder().setKey(run).setRun(run);
      commit(StoredAccesses.newBuilder().addEntries(entry).addEntries(entry).build());
    }
    assertTrue(log.save().size() < 40_000, "the keys and five entries");
    AccessLog restored = new AccessLog(files);
    restored.restore(log.save());
    assertEquals(
        LongStream.range(0, total).boxed().toList().reversed(),
        runs(restored.find(_ -> true, 0, total + 1)));
    assertEquals(
        List.of(50_000L, 0L), runs(restored.find(entry -> entry.getRun() % 50_000 == 0, 1, 5)));
  }

  @Test
  void twoHundredPollingReadersCostOneWrite() {
    AccessRecorder recorder =
        AccessRecorder.start(this::commit, spool, simulation.process("gateway"));
    for (int poll = 0; poll < 20; poll++) {
      for (int number = 0; number < 200; number++) {
        recorder.viewed(reader(number), "desk", 7);
      }
      simulation.runFor(Duration.ofSeconds(3));
    }
    assertEquals(200, log.find(_ -> true, 0, 1000).size());
    assertEquals(1, writes);
  }

  @Test
  void aViewIsSyncedBeforeItsListIsSent() throws IOException {
    var recorder = AccessRecorder.start(this::commit, spool, simulation.process("gateway"));
    List<Path> synced = Syncs.during(() -> recorder.viewed(reader(1), "desk", 7));
    assertEquals(2, synced.size());
    assertEquals(List.of(spool, spool), List.of(synced.getFirst().getParent(), synced.getLast()));
  }

  @Test
  void withoutALeaderAViewOutlivesItsGatewayAndAnExportIsRefused() throws IOException {
    AccessRecorder cutOff =
        AccessRecorder.start(
            _ -> {
              throw new Unavailable("No leader.");
            },
            spool,
            new Simulation(2).process("killed"));
    cutOff.viewed(reader(1), "desk", 7);
    assertThrows(Unavailable.class, () -> cutOff.exported(reader(1), "desk", 7, ""));
    Files.write(spool.resolve("torn.view"), new byte[] {9, 1});

    AccessRecorder.start(this::commit, spool, simulation.process("restarted"));
    simulation.runFor(Duration.ofSeconds(3));
    assertEquals(List.of(7L), runs(log.find(_ -> true, 0, 10)));
    assertEquals(0, spool.toFile().list().length);
  }
}
