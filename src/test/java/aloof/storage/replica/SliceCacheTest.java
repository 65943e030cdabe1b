package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. */
class SliceCacheTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aStandInGetsRecentLoadsBeforeTheirSilentHolderIsGivenUp(int silent) {
    SimBank bank = new SimBank(1, 5, Schema.numbered(2, false));
    for (int load = 0; load < 6; load++) {
      bank.load(bank.rows(100 * load, 100 * load + 100, 1));
    }
    long position = bank.pin();
    bank.process(bank.name(silent)).pause();
    long start = bank.sim.nanos();
    bank.assertReads(bank.rows(0, 600, 1), bank.leader(), position);
    Duration took = Duration.ofNanos(bank.sim.nanos() - start);
    assertTrue(took.toSeconds() < 2, took.toString());
  }
}
