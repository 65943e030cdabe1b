package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.BankHealth;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.storage.load.BankClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bank under ordinary loads, and one that is still starting. All times are simulated. */
class BusyBankTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);

  /** Loads for some seconds, and returns the fewest copies that the leader counted meanwhile. */
  private static int fewestCopiesDuringLoads(SimBank bank, int rows, IntConsumer beforeEach) {
    SimProcess loader = bank.sim.process("loader");
    BankClient client = bank.client(loader);
    var loads =
        loader.fork(
            "loads",
            () -> {
              for (int load = 0; load < 30; load++) {
                beforeEach.accept(load);
                bank.load(client, bank.zeros(load * rows, rows));
                loader.sleep(Duration.ofMillis(100));
              }
              return true;
            });
    int fewest = 3;
    while (!loads.isDone()) {
      bank.sim.runFor(Duration.ofMillis(20));
      BankHealth health = bank.bank().health();
      assertTrue(health.getReady(), health::getSummary);
      fewest = Math.min(fewest, health.getFewestCopies());
    }
    assertTrue(loads.join());
    return fewest;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void loadsNeverLookLikeLostDataWithOneNodeOfThreeDown(int rows) {
    SimBank bank = new SimBank(1, 3, SCHEMA);
    bank.cutPower(bank.name(2));
    bank.sim.runFor(Duration.ofSeconds(10));
    assertEquals(2, fewestCopiesDuringLoads(bank, rows, _ -> {}));
  }

  @Test
  void piecesCountWhereTheyAreIfEachHolderMissesSome() {
    SimBank bank = new SimBank(2, 8, SCHEMA);
    IntConsumer takeTurns =
        load -> bank.disks.forEach((node, disk) -> disk.full(node.equals(bank.name(load % 8))));
    assertTrue(fewestCopiesDuringLoads(bank, 2, takeTurns) >= 2);
  }

  @Test
  void aMembersOwnPauseLooksLikeNoLoss() {
    SimBank bank = new SimBank(3, 6, SCHEMA);
    bank.load(bank.rows(0, 100, 0));
    bank.process(bank.name(0)).pause();
    bank.sim.runFor(Duration.ofSeconds(4));
    assertTrue(bank.node(bank.name(0)).bank().health().getReady());
  }

  @Test
  void holdersThatAreLateAreNotYetLost() {
    SimBank bank = new SimBank(7, 9, SCHEMA).bundling(false);
    bank.load(bank.rows(0, 500, 0));
    IntStream.range(3, 9).forEach(node -> bank.process(bank.name(node)).pause());
    bank.sim.runFor(Duration.ofSeconds(7));
    assertTrue(bank.bank().health().getReady());
    assertFalse(bank.bank().health().getSurvivable());
    bank.sim.runFor(Duration.ofSeconds(5));
    assertEquals(
        "Some records have no copy on a running machine.", bank.bank().health().getSummary());
  }

  @Test
  void aLoaderWaitsForRunningMembersToElectButNotForDeadOnes() {
    SimBank bank = new SimBank(4, 3, SCHEMA);
    bank.disks
        .keySet()
        .forEach(from -> bank.disks.keySet().forEach(to -> bank.network.cut(from, to)));
    bank.sim.runFor(Duration.ofSeconds(10));
    bank.sim.after(Duration.ofSeconds(100), bank.network::heal);
    assertEquals(9, bank.load(bank.rows(0, 9, 0)).getAdded());

    bank.cutPower(bank.name(0));
    bank.cutPower(bank.name(1));
    long start = bank.sim.nanos();
    assertThrows(Unavailable.class, () -> bank.load(bank.rows(0, 9, 0)));
    assertTrue(Duration.ofNanos(bank.sim.nanos() - start).toSeconds() < 50);
  }

  @Test
  void eachRowLeavesTheLoaderOnce() {
    SimBank bank = new SimBank(5, 6, SCHEMA);
    bank.load(bank.client(bank.sim.process("loader")), bank.zeros(0, 600_000));
    long oneCopy = bank.client.health().getBytes();
    assertEquals(3 * oneCopy, bank.diskBytes());
    assertTrue(bank.steps.sentBytes.count("loader") < 1.01 * oneCopy);
  }

  @Test
  void sendersTakeTurnsAndADeadOnesTurnRunsOut() {
    Simulation sim = new Simulation(6);
    SimProcess node = sim.process("node");
    Intake intake = new Intake(10, node);
    List<CompletableFuture<Long>> leases = new ArrayList<>();
    for (long bytes : List.of(6, 4, 20, 1)) {
      leases.add(node.fork("room", () -> intake.reserve(bytes, Duration.ofMinutes(1))));
      sim.runFor(Duration.ofMillis(100));
    }
    Supplier<List<Boolean>> granted = () -> leases.stream().map(CompletableFuture::isDone).toList();
    assertEquals(List.of(true, true, false, false), granted.get());
    intake.use(leases.getFirst().join(), () -> true);
    sim.runFor(Duration.ofSeconds(8));
    assertEquals(List.of(true, true, false, false), granted.get());
    sim.runFor(Duration.ofSeconds(5));
    assertEquals(List.of(true, true, true, false), granted.get());
  }
}
