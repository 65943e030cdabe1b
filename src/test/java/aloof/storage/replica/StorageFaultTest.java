package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.PieceFile;
import aloof.sim.SimDisk;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import aloof.storage.piece.PieceName;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines die, lose their disks, come and go. All times are simulated. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class StorageFaultTest {
  @Parameter boolean bundling;

  private static final Schema SCHEMA = Schema.numbered(2, false);

  private SimBank bank(long seed, int size, Schema schema) {
    return new SimBank(seed, size, schema).bundling(bundling);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void loadsAreAcknowledgedWithinTenSecondsOfAnyOneFailure(int size) {
    for (int victim = 0; victim < size; victim++) {
      for (int kind = 0; kind < 3; kind++) {
        SimBank bank = bank(10L * victim + kind, size, SCHEMA);
        List<Consumer<String>> faults =
            List.of(bank::cutPower, node -> bank.process(node).pause(), bank.network::isolate);
        faults.get(kind).accept(bank.name(victim));
        long start = bank.sim.nanos();
        bank.load(bank.rows(0, 100, 1));
        Duration took = Duration.ofNanos(bank.sim.nanos() - start);
        assertTrue(took.toSeconds() < 10, "fault " + kind + " of node " + victim + ": " + took);
        bank.copies().forEach((file, count) -> assertEquals(Math.min(3, size - 1), count, file));
        bank.assertReads(bank.rows(0, 100, 1), bank.name((victim + 1) % size), bank.pin());
      }
    }
  }

  @Test
  void aLoadFailsWithOnlyOneMachineToWriteTo() {
    SimBank bank = bank(1, 3, SCHEMA);
    var loader = bank.sim.process("loader");
    bank.network.cut("loader", bank.name(1));
    bank.network.cut("loader", bank.name(2));
    assertThrows(Unavailable.class, () -> bank.load(bank.client(loader), "k", bank.rows(0, 9, 1)));
    bank.assertHolds(Map.of());
    bank.network.heal();
    bank.load(bank.client(loader), "k", bank.rows(0, 9, 1));
    bank.assertHolds(bank.rows(0, 9, 1));
  }

  @Test
  void disksLostOneAfterAnotherDuringALoadDoNotLeaveItWithOneCopy() {
    SimBank bank = bank(11, 3, SCHEMA);
    Load load = bank.client.load("slow");
    load.add(Batch.of(LongStream.range(0, 800_000).toArray(), new float[1_600_000]));
    bank.sim.runFor(Duration.ofSeconds(5));
    assertFalse(bank.copies().isEmpty());
    for (String node : List.of(bank.name(0), bank.name(1))) {
      bank.replaceDisk(node, Map.of());
      bank.start(node);
      bank.awaitHealthy();
    }
    load.commit();
    bank.copies().forEach((file, count) -> assertTrue(count >= 2 || file.endsWith(".tmp"), file));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void nodesThatOutliveTheirCatalogCountNoneOfItsRows(int seed) {
    SimBank bank = bank(seed, 8, SCHEMA);
    bank.load(bank.rows(0, 200, 1));
    bank.assertHolds(bank.rows(0, 200, 1));
    bank.awaitHealthy();
    bank.emptyMembers();
    assertEquals(0, bank.load(bank.rows(0, 200, 2)).getReplaced());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatOutlivesAPutBackOfItsCatalogForgetsTheLostLoad(boolean asleep) {
    SimBank bank = bank(1, 5, SCHEMA);
    String plain = bank.name(4);
    bank.load(bank.rows(0, 50, 1));
    Runnable putBack = bank.copyMembers();
    long lost = bank.load(bank.rows(0, 50, 2)).getPosition();
    bank.assertReads(bank.rows(0, 50, 2), plain, lost);
    if (asleep) {
      bank.process(plain).pause();
    }
    putBack.run();
    assertEquals(lost, bank.load(bank.rows(0, 50, 3)).getPosition());
    long pinned = bank.pin();
    bank.process(plain).resume();
    bank.assertReads(bank.rows(0, 50, 3), plain, pinned);
    bank.awaitHealthy();
    bank.assertHolds(bank.rows(0, 50, 3));
  }

  @Test
  void aMemberThatHasMissedANewHistoryTakesNoNodeBackToTheOld() {
    SimBank bank = bank(1, 5, SCHEMA);
    bank.load(bank.rows(0, 50, 1));
    String leader = bank.leader();
    String stale = bank.name(leader.equals(bank.name(0)) ? 1 : 0);
    for (int member = 0; member < 3; member++) {
      bank.network.cut(bank.name(member), stale);
    }
    bank.bank().skipTo(1000);
    bank.sim.runFor(Duration.ofSeconds(30));
    for (int look = 0; look < 500; look++) {
      bank.sim.runFor(Duration.ofMillis(20));
      assertTrue(bank.node(bank.name(4)).ready());
    }
  }

  @Test
  void aNodeWithAViewOfAnotherHistoryDoesNotCallASnapshotRetired() {
    SimBank bank = bank(1, 5, SCHEMA);
    String late = bank.name(4);
    bank.load(bank.rows(0, 50, 1));
    bank.assertReads(bank.rows(0, 50, 2), late, bank.load(bank.rows(0, 50, 2)).getPosition());
    bank.process(late).pause();
    bank.emptyMembers();
    bank.load(bank.rows(0, 50, 3));
    long pinned = bank.pin();
    bank.process(late).resume();
    bank.assertReads(bank.rows(0, 50, 3), late, pinned);
  }

  @Test
  void disksLostBeforeARestoreHasListedItsPiecesAreFilledAgain() {
    SimBank source = bank(1, 3, SCHEMA);
    source.steps.withhold = command -> command.hasCommit() && source.steps.withheld.isEmpty();
    source.load(source.rows(0, 50, 1));
    Map<String, ByteString> image = source.disks.get(source.name(0)).image();
    int partitions = source.bank().partitions();
    List<PieceFile> files =
        source.steps.withheld.getFirst().getCommit().getWritten().getPiecesList().stream()
            .map(
                ref ->
                    PieceFile.newBuilder()
                        .setRef(ref)
                        .setBytes(image.get(PieceName.of(ref).file()))
                        .build())
            .toList();
    SimBank bank = bank(2, 3, SCHEMA);
    bank.copier()
        .restore(
            partitions,
            uploader -> uploader.store(files),
            () -> {
              for (String node : List.copyOf(bank.disks.keySet())) {
                bank.replaceDisk(node, Map.of());
                bank.start(node);
                bank.sim.runFor(Duration.ofSeconds(30));
              }
            });
    assertEquals(source.copies(), bank.copies());
  }

  @Test
  void aMachineThatIsAwayDoesNotCountAmongTheThreeThatMustStay() {
    SimBank bank = bank(1, 4, SCHEMA);
    bank.cutPower(bank.name(3));
    bank.sim.runFor(Duration.ofMinutes(1));
    assertThrows(Refusal.class, () -> bank.client.retireMachine(bank.name(2)));
    bank.client.retireMachine(bank.name(3));
    assertTrue(bank.client.awaitCopies(Duration.ofMinutes(1)).getSurvivable());
  }

  @Test
  void aScrubReplacesADamagedSpareCopy() {
    SimBank bank = bank(1, 4, SCHEMA);
    bank.load(bank.rows(0, 200, 1));
    bank.client.compact();
    // Each node reads all partitions, and so keeps a spare copy of those that it doesn't hold.
    bank.assertHolds(bank.rows(0, 200, 1));
    var disk = bank.disks.get(bank.name(3));
    List<String> files = disk.names();
    assertEquals(bank.client.health().getPieces(), files.size());
    files.forEach(disk::flipBit);
    assertEquals(files.size(), bank.client.scrub());
    assertEquals(List.of(), files.stream().filter(disk::damaged).toList());
  }

  @Test
  void aScrubFindsAFileThatWasPutBackAfterTheStart() throws IOException {
    SimBank bank = bank(1, 1, SCHEMA);
    String node = bank.name(0);
    bank.load(bank.rows(0, 200, 1));
    SimDisk disk = bank.disks.get(node);
    String file = disk.names().getFirst();
    var bytes = disk.image().get(file);
    bank.process(node).crash();
    disk.lose(file);
    bank.start(node);
    bank.sim.runFor(Duration.ofSeconds(20));
    disk.mount(bank.process(node)).write(file, bytes);
    assertEquals(1, bank.client.scrub());
    assertTrue(disk.holdsDurably(file));
    bank.assertHolds(bank.rows(0, 200, 1));
  }

  @Test
  void fullDisksFailALoadCleanly() {
    SimBank bank = bank(2, 3, SCHEMA);
    bank.load(bank.rows(0, 50, 1));
    bank.disks.get(bank.name(0)).full(true);
    bank.load(bank.rows(50, 100, 1));
    bank.disks.get(bank.name(1)).full(true);
    assertEquals(
        "Nothing was stored: the disk is full or failing on bank-a, bank-b.",
        assertThrows(Unavailable.class, () -> bank.load(bank.rows(0, 200, 2))).getMessage());
    bank.disks.values().forEach(disk -> disk.full(false));
    bank.awaitHealthy();
    bank.assertTidy();
    bank.assertHolds(bank.rows(0, 100, 1));
  }

  @Test
  void theSpaceOfALoadThatDidNotFitIsFreeForTheNext() {
    SimBank bank = bank(12, 3, SCHEMA);
    bank.disks.values().forEach(disk -> disk.capacity((64 + 20) << 20));
    Load large = bank.client.load("large");
    large.add(bank.zeros(0, 800_000));
    bank.sim.runFor(Duration.ofSeconds(5));
    // Opens the pieces, as a rehearsal or an index does.
    bank.disks.keySet().forEach(node -> assertFalse(bank.node(node).sample(700_000).isEmpty()));
    assertThrows(
        Unavailable.class,
        () -> {
          large.add(bank.zeros(800_000, 800_000));
          large.commit();
        });
    assertEquals(500_000, bank.load(bank.client, bank.zeros(0, 500_000)).getAdded());
  }

  @Test
  void anIdDeletedWhileACopyWasDownStaysDeleted() {
    SimBank bank = bank(3, 3, SCHEMA);
    bank.load(bank.rows(0, 101, 0));
    bank.cutPower(bank.name(2));
    bank.delete(List.of(bank.id(0)));
    // Even the tombstone is gone by the time the copy returns.
    bank.sim.runFor(Duration.ofSeconds(30));
    long position = bank.pin();
    bank.start(bank.name(2));
    bank.assertReads(bank.rows(1, 101, 0), bank.name(2), position);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyOrOldDiskWaitsForTheOnlyCopy(boolean empty) {
    SimBank bank = bank(4, 3, SCHEMA);
    String a = bank.name(0);
    String b = bank.name(1);
    String c = bank.name(2);
    bank.load(bank.rows(0, 101, 0));
    Map<String, ByteString> old = empty ? Map.of() : bank.disks.get(b).image();
    bank.process(c).pause();
    bank.load(bank.rows(101, 102, 0));
    long position = bank.pin();
    bank.process(a).pause();
    bank.replaceDisk(b, old);
    bank.start(b);
    bank.process(c).resume();
    assertThrows(Unavailable.class, () -> bank.read(b, position));
    assertThrows(Unavailable.class, () -> bank.read(c, position));
    bank.process(a).resume();
    bank.assertReads(bank.rows(0, 102, 0), b, position);
    bank.assertReads(bank.rows(0, 102, 0), c, position);
  }

  @Test
  void aNodeWithTheCatalogButWithoutAPieceDoesNotAnswer() {
    SimBank bank = bank(5, 3, SCHEMA);
    bank.load(bank.rows(0, 101, 0));
    long position = bank.pin();
    for (String node : bank.disks.keySet()) {
      bank.cutPower(node);
      Map<String, ByteString> image = bank.disks.get(node).image();
      image.remove(bank.disks.get(node).names().getFirst());
      bank.disks.get(node).restore(image);
    }
    bank.startAll();
    bank.sim.runFor(Duration.ofSeconds(10));
    Unavailable failure = assertThrows(Unavailable.class, () -> bank.read(bank.name(0), position));
    assertTrue(failure.getMessage().startsWith("No running machine has a sound copy"));
    assertFalse(bank.client.health().getReady());
  }

  @Test
  void aPieceWithNoSoundCopyIsNamedAndSeldomAskedFor() {
    SimBank bank = bank(5, 3, SCHEMA);
    bank.load(bank.rows(0, 101, 0));
    bank.client.compact();
    SimDisk first = bank.disks.get(bank.name(0));
    String file = first.names().getFirst();
    Map<String, ByteString> sound = first.image();
    bank.disks.keySet().forEach(bank::cutPower);
    bank.disks.values().forEach(disk -> disk.flipBit(file));
    bank.startAll();
    bank.sim.runFor(Duration.ofMinutes(5));
    bank.steps.calls.clear();
    bank.sim.runFor(Duration.ofMinutes(5));
    int asked = bank.steps.calls.count(BankCalls.FETCH);
    assertTrue(asked <= 3 * 2 * 2, asked + " requests");
    String summary = bank.client.health().getSummary();
    assertTrue(summary.contains(file), summary);

    bank.cutPower(bank.name(0));
    first.restore(sound);
    bank.startAll();
    bank.sim.runFor(Duration.ofMinutes(11));
    assertTrue(bank.disks.values().stream().noneMatch(disk -> disk.damaged(file)));
  }

  @Test
  void survivesPowerLossRightAfterTheAcknowledgementAndAFlippedBit() {
    for (int seed = 0; seed < 10; seed++) {
      SimBank bank = bank(seed, 3, SCHEMA);
      bank.load(bank.rows(0, 102, 0));
      bank.disks.keySet().forEach(bank::cutPower);
      bank.assertEveryFileHasThreeCopies();
      SimDisk disk = bank.disks.get(bank.name(0));
      disk.flipBit(bank.sim.pick(disk.names()));
      bank.startAll();
      bank.awaitHealthy();
      bank.assertHolds(bank.rows(0, 102, 0));
      assertFalse(disk.names().stream().anyMatch(disk::damaged));
    }
  }

  @Test
  void theScrubRepairsDamageThatNobodyReads() {
    SimBank bank = bank(6, 3, SCHEMA);
    bank.load(bank.rows(0, 100, 0));
    bank.sim.runFor(Duration.ofSeconds(20));
    SimDisk disk = bank.disks.get(bank.name(1));
    disk.names().forEach(disk::flipBit);
    bank.sim.runFor(Duration.ofSeconds(30));
    assertEquals(bank.disks.get(bank.name(0)).image(), disk.image());
    assertEquals(bundling ? 1 : 12, bank.node(bank.name(1)).report().getRepaired());
    disk.flipBit(disk.names().getLast());
    assertEquals(1, bank.client.scrub());
    assertFalse(disk.names().stream().anyMatch(disk::damaged));
  }

  @Test
  void damageInAnUnfinishedLoadIsRepairedWhileItStaysOpen() {
    SimBank bank = bank(6, 3, SCHEMA);
    Load load = bank.client.load("unfinished");
    for (int from = 0; bank.copies().isEmpty(); from += 100_000) {
      load.add(bank.batch(bank.rows(from, from + 100_000, 0)));
      bank.sim.runFor(Duration.ofSeconds(5));
    }
    SimDisk disk = bank.disks.get(bank.name(1));
    disk.flipBit(disk.names().getFirst());
    bank.sim.runFor(Duration.ofMinutes(1));
    assertEquals(1, bank.client.health().getOpenLoads());
    assertEquals(0, bank.node(bank.name(1)).report().getDamaged());
    assertFalse(disk.names().stream().anyMatch(disk::damaged));
    bank.assertEveryFileHasThreeCopies();
  }

  @Test
  void aShortAbsenceCopiesNothingAndALongOneRestoresThreeCopies() {
    SimBank bank = bank(7, 6, SCHEMA);
    bank.load(bank.rows(0, 500, 0));
    String lost = bank.name(4);
    bank.cutPower(lost);
    bank.steps.taken.clear();
    bank.sim.runFor(Duration.ofSeconds(25));
    assertFalse(bank.steps.taken.contains("write"));
    assertEquals(2, bank.client.health().getFewestCopies());
    assertFalse(bank.bank().isUp(lost));

    Map<String, ByteString> image = bank.disks.get(lost).image();
    bank.replaceDisk(lost, Map.of());
    bank.awaitHealthy();
    bank.assertTidy();

    // Back again, it takes its partitions, and the stand-ins let their copies go.
    bank.load(bank.rows(500, 600, 0));
    bank.replaceDisk(lost, image);
    bank.start(lost);
    bank.sim.runFor(Duration.ofSeconds(20));
    bank.assertTidy();
    assertTrue(bank.disks.get(lost).names().containsAll(image.keySet()));
    bank.assertHolds(bank.rows(0, 600, 0));
  }

  @Test
  void healthSaysWhetherAnotherLossIsSurvivable() {
    SimBank bank = bank(8, 3, SCHEMA);
    assertTrue(bank.client.health().getSurvivable());
    bank.cutPower(bank.name(2));
    bank.load(bank.rows(0, 100, 0));
    bank.sim.runFor(Duration.ofSeconds(5));
    assertTrue(bank.client.health().getReady());
    assertFalse(bank.client.health().getSurvivable());
    bank.disks.get(bank.name(2)).full(true);
    bank.start(bank.name(2));
    bank.sim.runFor(Duration.ofSeconds(10));
    assertEquals(2, bank.client.health().getFewestCopies());
    bank.disks.get(bank.name(2)).full(false);
    bank.awaitHealthy();
    assertTrue(bank.client.health().getSurvivable());
  }

  @Test
  void machinesJoinAndRetireWithoutEverLeavingFewerThanThreeCopies() {
    SimBank bank = bank(9, 3, SCHEMA);
    bank.load(bank.rows(0, 500, 0));
    bank.sim.always(bank::assertEveryFileHasThreeCopies);
    bank.start(bank.name(3));
    bank.start(bank.name(4));
    bank.sim.runFor(Duration.ofSeconds(20));
    bank.assertTidy();
    assertFalse(bank.disks.get(bank.name(4)).names().isEmpty());

    for (int turn = 0; turn < 30; turn++) {
      String node = bank.name(turn % 5);
      bank.client.retireMachine(node);
      bank.sim.runFor(bank.sim.millis(0, 5000));
      bank.client.readmitMachine(node);
    }
    bank.client.retireMachine(bank.name(3));
    bank.client.awaitCopies(Duration.ofMinutes(1));
    bank.sim.runFor(Duration.ofSeconds(10));
    assertEquals(List.of(), bank.disks.get(bank.name(3)).names());
    bank.cutPower(bank.name(3));
    bank.assertTidy();
    bank.assertHolds(bank.rows(0, 500, 0));
  }

  @Test
  void aRunningNodeWhoseDiskFailsIsReplacedUntilItWorksAgain() {
    SimBank bank = bank(1, 5, SCHEMA);
    var rows = bank.rows(0, 400, 1);
    bank.load(rows);
    bank.client.compact();
    String sick = bank.name(4);
    List<String> held = bank.disks.get(sick).names();
    bank.disks.get(sick).failWrites();
    held.forEach(bank.disks.get(sick)::lose);
    bank.node(sick).watchDisk(() -> true);
    bank.sim.runFor(Duration.ofSeconds(20));
    held.forEach(file -> assertEquals(2, bank.copies().get(file), file));
    bank.sim.runFor(Duration.ofMinutes(1));
    held.forEach(file -> assertEquals(3, bank.copies().get(file), file));
    String summary = bank.client.health().getSummary();
    assertTrue(summary.contains("three copies") && summary.contains("disks: " + sick), summary);
    assertTrue(bank.bank().outage(sick).toSeconds() > 60, "a gateway would lose its seat");

    bank.disks.get(sick).full(false);
    bank.node(sick).watchDisk(() -> false);
    bank.sim.runFor(Duration.ofMinutes(2));
    assertTrue(bank.bank().outage(sick).toSeconds() < 5);
    assertEquals(held, bank.disks.get(sick).names());
    bank.assertHolds(rows);
  }
}
