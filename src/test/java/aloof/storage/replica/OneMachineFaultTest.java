package aloof.storage.replica;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.proto.BankHealth;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault that leaves a machine's heartbeats as they were. All times are simulated. */
class OneMachineFaultTest {
  private final SimBank bank = new SimBank(1, 5, Schema.numbered(2, false)).bundling(false);

  private BankHealth healthAfter(int seconds) {
    bank.sim.runFor(ofSeconds(seconds));
    return bank.node(bank.leader()).bank().health();
  }

  /** With 66 MiB, the machine has room by the count, and its writes fail all the same. */
  @ParameterizedTest
  @ValueSource(ints = {30, 66})
  void theOthersEraseTheRowsOfAFullMachinesPartitions(int freeMebibytes) {
    bank.load(bank.rows(0, 200, 1));
    Set<String> old = bank.copies().keySet();
    bank.disks.get(bank.name(4)).capacity((long) freeMebibytes << 20);
    bank.disks.get(bank.name(4)).failWrites();
    bank.delete(bank.rows(0, 200, 1).keySet());
    bank.client.endUndo();
    bank.sim.runFor(ofSeconds(60));
    assertTrue(Collections.disjoint(old, bank.copies().keySet()), bank.copies().toString());
  }

  /** The first three are the members. */
  @ParameterizedTest
  @CsvSource({"0,1", "0,2", "1,2", "0,3", "1,3", "2,3", "3,4"})
  void twoMachinesThatCannotReachEachOtherAreNamed(int first, int second) {
    String one = bank.name(first);
    String other = bank.name(second);
    bank.network.cut(one, other);
    bank.network.cut(other, one);
    BankHealth health = healthAfter(60);
    if (!List.of(one, other).contains(bank.leader())) {
      assertTrue(health.getReady());
      assertFalse(health.getSurvivable());
      assertTrue(health.getSummary().contains(one + " can't reach " + other), health.getSummary());
    }
    bank.network.heal();
    assertTrue(healthAfter(10).getSurvivable());
  }

  @Test
  void aMachineThatIsDownOrJustBackIsNoCut() {
    bank.cutPower(bank.name(4));
    for (int second = 0; second < 50; second++) {
      if (second == 25) {
        bank.start(bank.name(4));
      }
      assertFalse(healthAfter(1).getSummary().contains("reach"));
    }
  }
}
