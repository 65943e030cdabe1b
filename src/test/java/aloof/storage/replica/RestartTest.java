package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.rpc.Caller;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.sim.SimDisk;
import aloof.sim.SimProcess;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.CatalogView;
import aloof.storage.piece.Batch;
import aloof.storage.piece.PieceStore;
import com.google.common.primitives.Floats;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What nodes ask each other for when files have gone. All times are simulated. */
class RestartTest {
  private static final int ROWS = 1000;
  private static final int SIZE = 12;
  private static final int LOADS = 8;

  private static SimBank bank(boolean bundling) {
    SimBank bank = new SimBank(1, SIZE, Schema.numbered(2, false)).bundling(bundling);
    for (int load = 0; load < LOADS; load++) {
      bank.load(bank.rows(ROWS * load, ROWS * (load + 1), 1));
    }
    return bank;
  }

  private static int searches(SimBank bank) {
    return bank.steps.calls.count(BankCalls.SLICES) + bank.steps.calls.count(BankCalls.FETCH);
  }

  /** Every file is replaced, and the old ones are deleted. */
  private static void compact(SimBank bank) {
    bank.client.compact();
    bank.sim.runFor(Duration.ofSeconds(30));
    assertEquals(0, bank.bank().head().getBundlesCount());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nobodyLooksForFilesThatOnlyTheMembersSavedStateLists(boolean bundling) {
    SimBank bank = bank(bundling);
    Runnable restart = bank.restartFromHere();
    compact(bank);
    bank.steps.calls.clear();
    restart.run();
    bank.awaitHealthy();
    bank.sim.runFor(Duration.ofSeconds(30));
    assertEquals(0, searches(bank));
    bank.assertReads(bank.rows(0, ROWS * LOADS, 1), bank.name(4), bank.pin());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutdatedViewCostsOnlyCallsToTheHolders(boolean bundling) {
    SimBank bank = bank(bundling);
    long position = bank.pin();
    SimProcess reader = bank.sim.process("reader");
    var port = bank.network.attach(reader, "reader", new Caller(Role.NODE, bank.name, "reader"));
    var peers =
        new BankCaller(bank::members, bank.steps.watch(Network.class, port, reader), reader);
    var follower = new CatalogCache(bank.schema, peers, reader);
    var store = new PieceStore(new SimDisk(bank.sim).mount(reader));
    var slices = new SliceCache(store, follower, peers, reader);
    var fetcher = new PieceFetcher("reader", store, slices, follower, peers, reader);
    CatalogView old = follower.latest(List.of(0));
    compact(bank);

    bank.steps.calls.clear();
    Unavailable failure =
        assertThrows(Unavailable.class, () -> fetcher.visible(old, List.of(0), position));
    assertEquals("The bank's files changed meanwhile.", failure.getMessage());
    assertTrue(searches(bank) <= 3 * (bundling ? LOADS : 1), searches(bank) + " calls");
    assertFalse(fetcher.visible(follower.view(), List.of(0), position).getFirst().isEmpty());
  }

  @Test
  void aBankThatStillRefusesCallsIsNotSearchedAndThenAnswersAtOnce() {
    SimBank bank = bank(true);
    long position = bank.pin();
    bank.served.refusing.addAll(bank.disks.keySet());
    bank.steps.calls.clear();
    bank.restartFromHere().run();
    bank.sim.runFor(Duration.ofSeconds(20));
    String reader = bank.name(4);
    Unavailable failure = assertThrows(Unavailable.class, () -> bank.read(reader, position));
    assertEquals(reader + " has restarted.", failure.getMessage());
    // At most three chores of a node want slices, each once a second and with two more tries.
    assertTrue(searches(bank) <= SIZE * 20 * 9, searches(bank) + " calls");

    bank.served.refusing.clear();
    long start = bank.sim.nanos();
    bank.assertReads(bank.rows(0, ROWS * LOADS, 1), reader, position);
    assertTrue(bank.sim.nanos() - start < Duration.ofSeconds(1).toNanos());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdersThatRefuseAreNotSaidToLackTheirFiles(boolean bundling) {
    SimBank bank = bank(bundling);
    long position = bank.pin();
    String reader = bank.name(4);
    bank.disks.keySet().stream()
        .filter(node -> !node.equals(reader))
        .forEach(bank.served.refusing::add);
    bank.served.clear();
    Unavailable failure = assertThrows(Unavailable.class, () -> bank.read(reader, position));
    assertTrue(failure.getMessage().contains("doesn't answer"), failure.getMessage());
    // Each of the read's three tries asks a machine at most as each holder, and then once more.
    for (String node : bank.served.refusing) {
      assertTrue(bank.served.of(node).calls.count(BankCalls.SLICES) <= 3 * 4, node);
    }
    assertFalse(bank.bank().hasLostRecords(position));
  }

  @Test
  void lostBundlesAreStillNamedAndFoundOnAnyMachine() {
    SimBank bank = bank(true);
    long position = bank.pin();
    bank.disks.keySet().forEach(bank::cutPower);
    Map<String, ByteString> files = new TreeMap<>();
    for (SimDisk disk : bank.disks.values()) {
      files.putAll(disk.image());
      disk.restore(Map.of());
    }
    bank.startAll();
    bank.sim.runFor(Duration.ofSeconds(20));
    assertTrue(bank.bank().hasLostRecords(position));
    String reader = bank.name(4);
    Unavailable failure = assertThrows(Unavailable.class, () -> bank.read(reader, position));
    assertTrue(failure.getMessage().startsWith("No running machine has a sound copy"));

    bank.replaceDisk(bank.name(5), files);
    bank.start(bank.name(5));
    bank.assertReads(bank.rows(0, ROWS * LOADS, 1), reader, position);
  }

  @Test
  void slicesComeInRepliesOfBoundedSize() {
    SimBank bank = new SimBank(1, 1, Schema.numbered(400, false));
    for (int load = 0; load < 10; load++) {
      long[] ids = LongStream.range(800L * load, 800L * (load + 1)).toArray();
      // Random values can't be packed.
      float[] values = Floats.toArray(bank.sim.random().doubles(800 * 400).boxed().toList());
      bank.load(bank.client, Batch.of(ids, values));
    }
    long position = bank.pin();
    bank.steps.calls.clear();
    bank.restartFromHere().run();
    assertEquals(8000, bank.read(bank.name(0), position).size());
    // The first asks for nothing.
    assertEquals(3, bank.steps.calls.count(BankCalls.SLICES));
  }
}
