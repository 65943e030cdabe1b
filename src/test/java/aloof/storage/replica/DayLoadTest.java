package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.BankHealth;
import aloof.proto.CatalogCommand;
import aloof.proto.LoadReceipt;
import aloof.sim.SimProcess;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.BankClient;
import aloof.storage.load.ExpiryCount;
import aloof.storage.load.Load;
import aloof.storage.replica.SimBank.Row;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every machine loads its day at once, and the oldest day expires. All times are simulated. */
class DayLoadTest {
  private static final Schema SCHEMA = Schema.numbered(2, false);
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final Instant CUT = Instant.ofEpochMilli(DAY);
  private static final int ROWS = 1000;

  private static Map<RecordId, Row> day(SimBank bank, int from, int to, int day) {
    return Maps.transformValues(bank.rows(from, to, day), row -> new Row(row.values(), day * DAY));
  }

  /** With ids 0 to 99 on day 0, which expires, and 100 to 199 on day 1. */
  private static SimBank bank(int size) {
    SimBank bank = new SimBank(1, size, SCHEMA);
    // A member's first command after its start outdates the counts and reviews under way.
    for (int i = 0; i < 20; i++) {
      bank.client(bank.sim.process("early-" + i)).load("early " + i).abort();
    }
    bank.load(day(bank, 0, 100, 0));
    bank.load(day(bank, 100, 200, 1));
    bank.sim.runFor(Duration.ofSeconds(10));
    return bank;
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 32})
  void callsAndEntriesKeepToTheirBounds(int size) {
    SimBank bank = bank(size);
    ExpiryCount count = bank.client.countExpiry(CUT);
    bank.steps.calls.clear();
    bank.steps.callers.clear();
    List<CatalogCommand> entries = bank.catalogEntries();
    List<CompletableFuture<LoadReceipt>> loads = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      SimProcess loader = bank.sim.process("loader-" + i);
      BankClient client = bank.client(loader);
      var rows = day(bank, ROWS * (i + 1), ROWS * (i + 2), 2);
      boolean expires = i == 0;
      loads.add(
          loader.fork(
              "day",
              () -> {
                LoadReceipt load = bank.load(client, loader.name(), rows);
                return expires ? client.expireAfter(load, CUT, Optional.of(count)) : load;
              }));
    }
    assertTrue(
        bank.sim.runUntil(
            () -> loads.stream().allMatch(CompletableFuture::isDone), Duration.ofSeconds(2)));

    assertEquals(100, loads.getFirst().join().getRows());
    loads.stream().skip(1).forEach(load -> assertEquals(ROWS, load.join().getAdded()));
    // Its beginning, the put, two checks, the revision and its commit.
    for (int i = 1; i < size; i++) {
      assertEquals(6, bank.steps.callers.count("loader-" + i));
    }
    assertEquals(2 * size + 1, bank.steps.calls.count(BankCalls.COMMAND));
    assertEquals(0, bank.steps.calls.count(BankCalls.DAYS));
    // A load's rows must reach each machine, and nothing else goes there.
    assertTrue(bank.steps.calls.count(BankCalls.CHECK_SLICES) <= size * size);
    assertTrue(entries.size() <= 16 + size / 2, entries.size() + " entries");
  }

  @Test
  void theLoadersOwnMachineKeepsItsBundleAndPassesItOn() {
    SimBank bank = bank(8);
    bank.steps.local = bank.name(6);
    bank.steps.sentBytes.clear();
    long before = bank.diskBytes();
    assertEquals(200, bank.load(bank.client, bank.zeros(0, 150_000)).getReplaced());
    long copy = (bank.diskBytes() - before) / 3;
    assertTrue(bank.steps.sentBytes.count(bank.name(6)) >= 2 * copy);
    bank.disks.keySet().stream()
        .filter(node -> !node.equals(bank.name(6)))
        .forEach(node -> assertTrue(bank.steps.sentBytes.count(node) < copy / 100, node));
  }

  @ParameterizedTest
  @CsvSource({"3,false", "5,false", "5,true"})
  void aSlowMachineSetsNoPaceAndGetsItsCopiesLater(int size, boolean bundling) {
    for (int slow = 0; slow < size; slow++) {
      SimBank bank = bank(size).bundling(bundling);
      // A lone bundle's keeper has no peer to be compared with.
      if (bundling && bank.bank().holders(3).getFirst().equals(bank.name(slow))) {
        continue;
      }
      bank.steps.slow.add(bank.name(slow));
      Set<String> old = bank.copies().keySet();
      long start = bank.sim.nanos();
      assertEquals(50, bank.load(day(bank, 150, 400, 2)).getReplaced());
      Duration took = Duration.ofNanos(bank.sim.nanos() - start);
      assertTrue(took.toSeconds() < 6, slow + " took " + took);
      for (String file : Sets.difference(bank.copies().keySet(), old)) {
        long synced = bank.disks.values().stream().filter(d -> d.holdsDurably(file)).count();
        assertTrue(synced >= 2, file);
      }
      bank.steps.slow.clear();
      bank.awaitHealthy();
      bank.assertEveryFileHasThreeCopies();
    }
  }

  @Test
  void twoSlowHoldersAreWaitedFor() {
    SimBank bank = bank(3);
    bank.steps.slow.addAll(List.of(bank.name(1), bank.name(2)));
    long start = bank.sim.nanos();
    bank.load(day(bank, 200, 400, 2));
    assertTrue(bank.sim.nanos() - start >= Duration.ofMinutes(1).toNanos());
  }

  @Test
  void aCounterThatHearsFewMachinesDoesNotMakeThemFetchTheWholeBank() {
    SimBank bank = bank(8).bundling(false);
    bank.load(day(bank, 200, 2000, 2));
    SimProcess counter = bank.sim.process("counter");
    BankClient client = bank.client(counter);
    IntStream.range(1, 8).forEach(node -> bank.network.cut("counter", bank.name(node)));
    bank.steps.calls.clear();
    var count = counter.fork("count", () -> client.countExpiry(CUT));
    assertTrue(
        bank.sim.runUntil(() -> bank.steps.calls.contains(BankCalls.DAYS), Duration.ofMinutes(1)));
    bank.sim.runFor(Duration.ofSeconds(20));
    bank.network.heal();
    assertEquals(100, counter.join(count).records());
    assertEquals(0, bank.steps.calls.count(BankCalls.FETCH));
  }

  private static LoadReceipt expireAfter(SimBank bank, ExpiryCount count, int recounts) {
    bank.steps.calls.clear();
    LoadReceipt expiry =
        bank.client.expireAfter(bank.client.loads(1).getFirst(), CUT, Optional.of(count));
    assertEquals(3 * recounts, bank.steps.calls.count(BankCalls.DAYS));
    return expiry;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCountOutlastsCorrectionsOfLaterDays(boolean bundling) {
    SimBank bank = bank(3).bundling(bundling);
    ExpiryCount count = bank.client.countExpiry(CUT);
    bank.load(day(bank, 150, 300, 2));
    bank.delete(bank.rows(100, 120, 0).keySet());
    assertEquals(100, expireAfter(bank, count, 0).getRows());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNoChangeOfTheDayThatExpires(boolean bundling) {
    Map<Integer, Consumer<SimBank>> changes =
        Map.of(
            110, bank -> bank.load(day(bank, 500, 510, 0)),
            80, bank -> bank.load(day(bank, 0, 20, 2)),
            70, bank -> bank.delete(bank.rows(0, 30, 0).keySet()),
            0, bank -> bank.client.undo("load 1"));
    changes.forEach(
        (left, change) -> {
          SimBank bank = bank(3).bundling(bundling);
          ExpiryCount count = bank.client.countExpiry(CUT);
          change.accept(bank);
          assertEquals((long) left, expireAfter(bank, count, 1).getRows());
        });
  }

  @Test
  void aCountOutlastsTheMembersFirstLoadsOnceTheyAreAwake() {
    SimBank bank = bank(3);
    bank.members().forEach(bank::cutPower);
    bank.startAll();
    bank.awaitHealthy();
    bank.client.wakeMembers();
    ExpiryCount count = bank.client.countExpiry(CUT);
    for (int i = 0; i < 10; i++) {
      bank.load(bank.client(bank.sim.process("loader-" + i)), "day " + i, day(bank, 200, 210, 2));
    }
    assertEquals(100, expireAfter(bank, count, 0).getRows());
  }

  @Test
  void norALoadThatReplacesOldRowsWhichCameAfterItsCheck() {
    SimBank bank = bank(3);
    List<ExpiryCount> count = new ArrayList<>();
    Load load = bank.client.load("correction");
    load.add(bank.batch(day(bank, 500, 510, 2)));
    bank.steps.beforeNext(
        CatalogCommand::hasCommit,
        () -> {
          bank.load(day(bank, 500, 510, 0));
          count.add(bank.client.countExpiry(CUT));
        });
    assertEquals(0, load.commit().getReplaced());
    assertEquals(110, count.getFirst().records());
    assertEquals(100, expireAfter(bank, count.getFirst(), 1).getRows());
  }

  /** Over 4 MiB, from a loader on machine 2. It replaces all that the bank had. */
  private static Duration loadNight(SimBank bank, int rows) {
    bank.steps.local = bank.name(2);
    bank.disks.keySet().stream()
        .filter(node -> bank.process(node).running())
        .forEach(node -> bank.call(node, BankCalls.DELIVERED, BankCalls.VOID));
    long start = bank.sim.nanos();
    try (Load load = bank.client.load("night")) {
      load.awaitedByLists();
      load.add(bank.zeros(0, rows));
      assertEquals(200, load.commit().getReplaced());
    }
    return Duration.ofNanos(bank.sim.nanos() - start);
  }

  /** How many running machines have synced each file of the night's load. */
  private static Set<Long> nightsCopies(SimBank bank, Set<String> old) {
    return Sets.difference(bank.copies().keySet(), old).stream()
        .filter(file -> !file.endsWith(".tmp"))
        .map(
            file ->
                bank.disks.keySet().stream()
                    .filter(node -> bank.process(node).running())
                    .filter(node -> bank.disks.get(node).holdsDurably(file))
                    .count())
        .collect(Collectors.toSet());
  }

  @ParameterizedTest
  @CsvSource({"3,false", "5,true"})
  void aNightsThirdCopiesFollowIt(int size, boolean bundling) {
    SimBank bank = bank(size).bundling(bundling);
    Set<String> old = bank.copies().keySet();
    loadNight(bank, 150_000);
    assertEquals(Set.of(2L), nightsCopies(bank, old));
    bank.sim.runFor(Duration.ofSeconds(10));
    assertEquals(Set.of(2L), nightsCopies(bank, old));
    BankHealth health = bank.client.health();
    assertEquals(2, health.getFewestCopies());
    assertTrue(health.getSurvivable());

    bank.sim.runFor(Duration.ofSeconds(55));
    assertEquals(0, bank.client.health().getPartitionsShort());
    bank.assertEveryFileHasThreeCopies();
  }

  @ParameterizedTest
  @CsvSource({"3,false", "5,true"})
  void butNotALostMachine(int size, boolean bundling) {
    SimBank bank = bank(size).bundling(bundling);
    Set<String> old = bank.copies().keySet();
    loadNight(bank, 150_000);
    bank.cutPower(bank.name(2));
    bank.sim.runFor(Duration.ofSeconds(10));
    assertEquals(Set.of(2L), nightsCopies(bank, old));
    assertEquals(150_000, bank.read(bank.name(0), bank.pin()).size());
  }

  @ParameterizedTest
  @CsvSource({"3,false", "4,true"})
  void aSlowOrPausedOrKilledMachineAddsUnderTenSecondsToANightsLoad(int size, boolean bundling) {
    Map<String, BiConsumer<SimBank, String>> faults =
        ImmutableMap.of(
            "slow", (bank, node) -> bank.steps.slow.add(node),
            "paused", (bank, node) -> bank.process(node).pause(),
            "killed", SimBank::cutPower);
    for (int node = 0; node < size; node++) {
      for (var fault : faults.entrySet()) {
        SimBank bank = bank(size).bundling(bundling);
        Set<String> old = bank.copies().keySet();
        fault.getValue().accept(bank, bank.name(node));
        Duration took = loadNight(bank, 150_000);
        assertTrue(took.toSeconds() < 10, fault.getKey() + " " + node + " took " + took);
        assertTrue(Collections.min(nightsCopies(bank, old)) >= 2);
      }
    }
  }

  @Test
  void aLargeBanksNightIsBundledEvenAtThePeak() {
    SimBank bank = new SimBank(1, 32, Schema.numbered(400, false));
    bank.steps.local = bank.name(5);
    try (Load load = bank.client.load("peak")) {
      load.awaitedByLists();
      load.add(bank.zeros(0, 34_000));
      assertEquals(34_000, load.commit().getAdded());
    }
    // Each partition has over 384 KiB.
    assertTrue(bank.client.health().getBytes() > (384L << 10) * bank.bank().partitions());
    assertEquals(4, bank.bank().head().getBundlesCount());
  }
}
