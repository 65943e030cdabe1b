package aloof.storage.replica;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import aloof.storage.piece.IdKeys;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One node's share of a night in a bank of 60, with 5 million rows in 500 pieces: sixty loads and
 * sixty deletions of 833 rows each, then an expiry of 1%. The node is simulated and the times are
 * real.
 */
class NightBenchmark {
  private static final int STORED = 5_000_000;
  private static final int SHARE = 833;
  private static final List<Integer> PARTITIONS = List.of(0, 1, 2, 3);

  private final SimBank bank = new SimBank(1, 1, Schema.numbered(2, false));
  private boolean random;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void threeNights(boolean randomIdsAndTimes) {
    random = randomIdsAndTimes;
    System.out.println(random ? "Random ids and times" : "Rising ids and times");
    for (int from = 0; from < STORED; from += 40_000) {
      bank.load(bank.client.withoutBundles(), rows(from, 40_000));
    }
    timeRead("first read", bank.pin());
    for (int night = 0; night < 3; night++) {
      long start = System.nanoTime();
      for (int from = 60 * SHARE * night; from < 60 * SHARE * (night + 1); from += SHARE) {
        bank.load(bank.client, rows(STORED + from, SHARE));
        long[] old = LongStream.range(from, from + SHARE).map(row -> id(25 * row)).toArray();
        bank.delete(Arrays.stream(old).mapToObj(RecordId::of).toList());
      }
      print("120 loads with their checks", start);
      timeRead("read at once", bank.pin());
      bank.sim.runFor(Duration.ofSeconds(30));
      timeRead("read after the spreading", bank.pin());
      timeRead(
          "read after an expiry",
          bank.client.expire(Instant.ofEpochMilli(STORED / 100L * (night + 1))).getPosition());
    }
  }

  private long id(long row) {
    return random ? IdKeys.mix(row) : row;
  }

  private Batch rows(int from, int count) {
    long[] ids = LongStream.range(from, from + count).map(this::id).toArray();
    long[] times = Arrays.stream(ids).map(id -> random ? Math.floorMod(id, STORED) : id).toArray();
    return new Batch(count, ids, null, new float[2 * count], null, times);
  }

  private void timeRead(String what, long position) {
    long start = System.nanoTime();
    int pieces = bank.node(bank.name(0)).holdings().read(position, PARTITIONS, bank.schema).size();
    print(what + ", " + pieces + " pieces", start);
  }

  private static void print(String what, long start) {
    System.out.printf("%8.1f ms  %s%n", (System.nanoTime() - start) / 1e6, what);
  }
}
