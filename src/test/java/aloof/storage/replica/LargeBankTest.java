package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.BankHealth;
import aloof.proto.CatalogHead;
import aloof.proto.LoadReceipt;
import aloof.sim.SimProcess;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.BankClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog's members in banks of many simulated machines, each with a loader. */
class LargeBankTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);
  private static final int ROWS_A_LOAD = 64;

  private int loaded;

  private void loadOnAll(SimBank bank) {
    List<CompletableFuture<LoadReceipt>> loads = new ArrayList<>();
    for (String machine : bank.disks.keySet()) {
      SimProcess loader = bank.sim.process("loader-" + loaded);
      BankClient client = bank.client(loader);
      var rows = bank.zeros(ROWS_A_LOAD * loaded++, ROWS_A_LOAD);
      loads.add(loader.fork(machine, () -> bank.load(client, rows)));
    }
    assertTrue(
        bank.sim.runUntil(
            () -> loads.stream().allMatch(CompletableFuture::isDone), Duration.ofMinutes(1)));
    loads.forEach(load -> assertEquals(ROWS_A_LOAD, load.join().getAdded()));
  }

  private static long compactions(CatalogHead head) {
    return head.getOpenTicketsList().stream().filter(ticket -> ticket.getKey().isEmpty()).count();
  }

  @ParameterizedTest
  @ValueSource(ints = {48, 96})
  void aMembersWorkForEachMachineDoesNotGrowWithTheBank(int machines) {
    SimBank bank = new SimBank(1, machines, SCHEMA);
    assertEquals(4 * (machines - 3), bank.bank().partitions());
    bank.served.clear();
    long start = bank.sim.nanos();
    loadOnAll(bank);
    assertTrue(bank.client.health().getPieces() <= 2L * machines);
    long[] mostCompactions = {0};
    assertTrue(
        bank.sim.runUntil(
            () -> {
              CatalogHead head = bank.bank().head();
              mostCompactions[0] = Math.max(mostCompactions[0], compactions(head));
              return head.getBundlesCount() == 0;
            },
            Duration.ofMinutes(2)));
    assertEquals(16, mostCompactions[0]);
    assertTrue(bank.client.health().getPieces() <= bank.bank().partitions());

    double seconds = (bank.sim.nanos() - start) / 1e9;
    for (String member : bank.members()) {
      ServedCalls.Tally tally = bank.served.of(member);
      int beats = tally.calls.count(BankCalls.HEARTBEAT);
      assertTrue(beats <= 64 * seconds + machines, beats + " heartbeats");
      // A load, a compaction and the polls of its turn, with a third of each at every member.
      assertTrue(tally.calls.size() - beats <= 8 * machines, tally.calls::toString);
      assertTrue(tally.mostAtOnce <= machines / 2, tally.mostAtOnce + " threads");
      assertEquals(0, tally.calls.count(BankCalls.PUT));
      assertEquals(0, bank.disks.get(member).names().size());
    }
  }

  @Test
  void aQueryCostsLittleHoweverManyBundlesWait() {
    SimBank bank = new SimBank(4, 48, SCHEMA);
    SimProcess loader = bank.sim.process("loader");
    BankClient client = bank.client(loader);
    for (int load = 0; load < 150; load++) {
      if (load == 100) {
        bank.served.clear();
      }
      bank.load(client, bank.zeros(8 * load, 8));
    }
    assertEquals(150, bank.bank().head().getBundlesCount());
    int head = bank.bank().head().getSerializedSize();
    for (String member : bank.members()) {
      ServedCalls.Tally tally = bank.served.of(member);
      int answer = tally.replyBytes.count(BankCalls.QUERY) / tally.calls.count(BankCalls.QUERY);
      assertTrue(answer < head / 10, answer + " bytes of " + head);
      assertTrue(tally.replyBytes.count(BankCalls.COMMAND) < 50 * head / 3);
    }
  }

  @Test
  void aGrownBanksMembersHandTheirRecordsOverAndTakeThemBackWhenItShrinks() {
    SimBank bank = new SimBank(2, 47, SCHEMA).bundling(false);
    Map<RecordId, SimBank.Row> rows = bank.rows(0, 1000, 1);
    bank.load(rows);
    long position = bank.pin();
    bank.members().forEach(member -> assertTrue(bank.disks.get(member).names().size() > 0));

    bank.start(bank.name(47));
    bank.awaitHealthy();
    bank.sim.runFor(Duration.ofSeconds(10));
    bank.members().forEach(member -> assertEquals(0, bank.disks.get(member).names().size()));
    bank.assertTidy();
    assertTrue(bank.client.health().getSurvivable());
    bank.assertReads(rows, bank.name(47), position);

    for (int machine = 47; machine >= 39; machine--) {
      assertEquals(3, bank.bank().head().getLayout().getSparedCount());
      bank.client.retireMachine(bank.name(machine));
      bank.sim.runFor(Duration.ofSeconds(2));
    }
    bank.awaitHealthy();
    bank.members().forEach(member -> assertTrue(bank.disks.get(member).names().size() > 0));
    bank.assertReads(rows, bank.name(0), position);
  }

  @Test
  void aBankRestartsWholeAndTakesNoMachineForSilent() {
    SimBank bank = new SimBank(3, 96, SCHEMA).bundling(false);
    bank.load(bank.rows(0, 1000, 1));
    long epoch = bank.bank().head().getLayout().getEpoch();
    bank.disks.keySet().forEach(bank::cutPower);
    bank.members().forEach(bank::start);
    bank.sim.runFor(Duration.ofSeconds(40));
    bank.startAll();
    bank.sim.runFor(Duration.ofSeconds(10));
    BankHealth health = bank.client.health();
    assertEquals(
        "Every record has three copies, and a lost machine is survivable.", health.getSummary());
    assertEquals(epoch, bank.bank().head().getLayout().getEpoch());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 128})
  void silenceIsNoticedAsSoonInAnyBank(int machines) {
    SimBank bank = new SimBank(5, machines, SCHEMA);
    String node = bank.name(machines - 1);
    for (int turn = 0; turn < 3; turn++) {
      bank.process(node).pause();
      assertTrue(bank.sim.runUntil(() -> !bank.bank().isUp(node), Duration.ofMillis(3600)));
      bank.process(node).resume();
      assertTrue(bank.sim.runUntil(() -> bank.bank().isUp(node), Duration.ofSeconds(1)));
      bank.sim.runFor(Duration.ofMillis(4300));
    }

    // One machine's word is not enough.
    bank.network.cut(bank.name(machines - 2), node);
    assertFalse(bank.sim.runUntil(() -> !bank.bank().isUp(node), Duration.ofSeconds(8)));
  }
}
