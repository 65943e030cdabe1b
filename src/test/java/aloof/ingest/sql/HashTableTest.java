package aloof.ingest.sql;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashTableTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void aZeroedPageIsNotTakenForMergedHashes(int repeats) {
    int rows = 6000;
    var table =
        new HashTable(MemorySegment.ofArray(new long[(int) (HashTable.bytes(rows) / Long.BYTES)]));
    var tally = new Tally();
    for (long hash : new SplittableRandom(1).longs(rows / repeats).toArray()) {
      table.add(hash);
      for (int repeat = 0; repeat < repeats; repeat++) {
        tally.add(hash);
      }
    }
    assertTrue(table.holds(tally.toSet(), true));
    table.memory().asSlice(8192, 4096).fill((byte) 0);
    assertFalse(table.holds(tally.toSet(), true));
  }
}
