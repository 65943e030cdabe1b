package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.ConsortiumClient;
import aloof.ledger.RunResult;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.proto.Question;
import aloof.sim.Pool;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two banks of real processes through thirty nights of arrivals, corrections, deletions and expiry,
 * with a failure each night. Records are kept for eight nights and snapshots for five.
 */
@Tag("long")
class ThirtyNightsTest {
  private static final List<String> BANKS = List.of("bank-01", "bank-02");
  private static final int FEATURES = 5;
  private static final int TOP = 40;
  private static final int NEIGHBORS = 10;
  private static final long DAY = Duration.ofDays(1).toMillis();

  private record Row(double[] values, long time) {}

  private final Random random = new Random(30);
  private final Map<String, Map<Long, Row>> stored = new TreeMap<>();
  private final NavigableMap<Long, List<Entry>> lists = new TreeMap<>();
  private TestCluster cluster;
  private ConsortiumClient consortium;

  @Test
  void everyNightAndEveryRerunGivesThePooledList(@TempDir Path dir) throws IOException {
    try (TestCluster started = TestCluster.start(dir, 2, 4, "--features", FEATURES)) {
      cluster = started;
      var folder = cluster.folder();
      consortium =
          new ConsortiumClient(folder.operator(), folder.coordinators(), folder.scheduler());
      List<Long> bytes = new ArrayList<>();
      for (int night = 1; night <= 30; night++) {
        // Half the failures come before the night's loads, and half between them and the run.
        Runnable recovery = night % 2 == 0 ? fail(night) : null;
        for (String bank : BANKS) {
          feed(bank, night);
        }
        recovery = recovery == null ? fail(night) : recovery;
        RunResult result = run(0);
        assertEquals(pooledList(), result.list(), "night " + night);
        lists.put(result.run().getQuestion().getSnapshot(), result.list());
        assertEquals(lists.firstEntry().getValue(), run(lists.firstKey()).list(), "night " + night);
        if (lists.size() > 5) {
          long retired = lists.pollFirstEntry().getKey();
          consortium.retire(retired);
          assertThrows(Refusal.class, () -> run(retired));
        }
        recovery.run();
        bytes.add(settle());
      }
      lists.forEach((snapshot, list) -> assertEquals(list, run(snapshot).list()));
      System.out.println("Bytes of one copy after each night: " + bytes);
      assertTrue(bytes.getLast() < 1.15 * Collections.max(bytes.subList(13, 17)), bytes::toString);
    }
  }

  /** Causes the night's failure, and returns what ends it. */
  private Runnable fail(int night) throws IOException {
    String node = BANKS.get(random.nextInt(2)) + "-node-0" + (1 + random.nextInt(4));
    switch (night % 5) {
      case 0 -> cluster.kill("coordinator-" + (1 + random.nextInt(3)));
      case 1 -> cluster.kill(node);
      case 2 -> cluster.wipe(node);
      case 3 -> {
        cluster.pause(node);
        return () -> cluster.resume(node);
      }
      default -> {
        // Stopped meanwhile, so that no compaction removes a file from the list.
        cluster.pause(node);
        for (Path piece : StoreCommandsTest.pieces(cluster, node)) {
          try (var file = new RandomAccessFile(piece.toFile(), "rw")) {
            file.seek(random.nextLong(file.length()));
            int old = file.read();
            file.seek(file.getFilePointer() - 1);
            file.write(old ^ 4);
          }
        }
        cluster.resume(node);
        return () -> StoreCommandsTest.client(cluster, node.substring(0, 7)).scrub();
      }
    }
    return cluster::up;
  }

  private void feed(String bank, int night) {
    BankClient client = StoreCommandsTest.client(cluster, bank);
    Map<Long, Row> rows = stored.computeIfAbsent(bank, _ -> new TreeMap<>());
    List<Long> old = new ArrayList<>(rows.keySet());
    Collections.shuffle(old, random);

    Map<Long, Row> changes = new TreeMap<>();
    for (long id = 1000L * night; id < 1000L * night + 200; id++) {
      changes.put(id, new Row(values(), night * DAY + random.nextLong(DAY)));
    }
    old.stream().limit(20).forEach(id -> changes.put(id, new Row(values(), rows.get(id).time())));
    Load load = client.load("night " + night);
    changes.forEach(
        (id, row) ->
            load.add(
                new Batch(1, new long[] {id}, null, null, row.values(), new long[] {row.time()})));
    assertEquals(200, load.commit().getAdded());
    rows.putAll(changes);

    long[] gone = old.stream().skip(20).limit(10).mapToLong(id -> id).toArray();
    Load deletion = client.delete("deletions " + night);
    deletion.add(Batch.ofIds(gone));
    assertEquals(gone.length, deletion.commit().getReplaced());
    old.stream().skip(20).limit(10).forEach(rows::remove);

    long before = (night - 8) * DAY + DAY / 2;
    client.expire(Instant.ofEpochMilli(before));
    rows.values().removeIf(row -> row.time() < before);
  }

  private double[] values() {
    double spread = random.nextInt(30) == 0 ? 10 : 1;
    return random.doubles(FEATURES).map(_ -> spread * random.nextGaussian()).toArray();
  }

  private RunResult run(long snapshot) {
    return consortium.run(
        Question.newBuilder().setSnapshot(snapshot).setTop(TOP).setNeighbors(NEIGHBORS).build(),
        Duration.ofMinutes(3));
  }

  private List<Entry> pooledList() {
    Pool pool = new Pool();
    stored.forEach(
        (bank, rows) -> rows.forEach((id, row) -> pool.put(bank, RecordId.of(id), row.values())));
    return pool.list(TOP, NEIGHBORS);
  }

  /** The day between two nights, made short: waits for three copies, and compacts. */
  private long settle() {
    long bytes = 0;
    for (String bank : BANKS) {
      BankClient client = StoreCommandsTest.client(cluster, bank);
      Eventually.holds("three copies", () -> client.health().getPartitionsShort() == 0);
      client.endUndo();
      client.compact();
      bytes += client.health().getBytes();
    }
    return bytes;
  }
}
