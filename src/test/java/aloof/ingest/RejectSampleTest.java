package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RejectSampleTest {
  private static RejectSample ids(int from, int to) {
    var sample = new RejectSample();
    IntStream.range(from, to).mapToObj(Integer::toString).forEach(sample::add);
    return sample;
  }

  @Test
  void fewOrUnchangedRowsAreCountedExactlyAndOthersNearly() {
    assertEquals(300, ids(700, 1500).among(ids(0, 1000).hashes()));
    assertEquals(50_000, ids(0, 50_000).among(ids(0, 50_000).hashes()));
    assertEquals(0, ids(50_000, 100_000).among(ids(0, 50_000).hashes()));
    assertEquals(25_000, (double) ids(25_000, 75_000).among(ids(0, 50_000).hashes()), 2500);
  }
}
