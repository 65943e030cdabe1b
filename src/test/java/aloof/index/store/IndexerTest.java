package aloof.index.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.build.Base;
import aloof.index.search.Index;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.synthetic.Generator;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The background's work and the runs that use it, on a simulated disk and clock. */
class IndexerTest extends SimulatedIndexer {
  private static final int RECORDS = 5000;
  private static final List<Integer> SECOND = List.of(1);
  private static final Schema RESCALED =
      new Schema(
          IntStream.range(0, Generator.FEATURES)
              .mapToObj(f -> new Schema.Feature("f" + f, f + 1))
              .toList(),
          false);

  IndexerTest() {
    super(RECORDS);
  }

  @ParameterizedTest
  @ValueSource(longs = {ROOMY, TIGHT})
  void aRunAfterARestartIndexesOnlyWhatHasArrivedSince(long room) {
    heap = room;
    restart();
    idle(3);
    node.nextNight();
    restart();
    assertEquals(RECORDS / 100, run());
  }

  /** A run uses a second index of the own one's size, on a machine of so many of them. */
  private void useSecond(int indexes) {
    node.seconds = List.of(SECOND);
    idle(3);
    machine = indexes * open().base().bytes();
    restart();
    idle(3);
    Shard second = new Shard(SECOND, node.shard().position(), node.pieces, node.schema);
    perform(() -> indexer.store().open(second, 9, false));
  }

  @ParameterizedTest
  @CsvSource({"3, false", "5, true"})
  void theOwnIndexTakesRoomFromASecondBeforeAnyRunHasAskedForIt(int indexes, boolean fits) {
    useSecond(indexes);
    assertEquals(fits, indexer.store().fitTogether(Set.of(SECOND)));
  }

  @ParameterizedTest
  @CsvSource({"3, false", "5, true"})
  void aSecondIndexKeepsWhatARunAddedOnlyIfThereIsRoom(int indexes, boolean keeps) {
    useSecond(indexes);
    idle(3);
    assertEquals(keeps, indexer.store().slot(SECOND).kept().last() != null);
  }

  @Test
  void aStartAndEachLoadBringTheRecordsIntoMemoryOnce() {
    idle(3);
    node.preloaded.clear();
    restart();
    idle(1);
    assertEquals(node.pieces(), node.preloaded);
    node.preloaded.clear();
    idle(30);
    assertEquals(Set.of(), node.preloaded);
    node.loading = true;
    node.nextNight();
    idle(30);
    assertEquals(Set.of(), node.preloaded);
    node.loading = false;
    idle(1);
    assertEquals(node.pieces(), node.preloaded);
  }

  @Test
  void theWarmUpWaitsForTheEndOfALoad() {
    List<Long> samples = new ArrayList<>();
    node.loading = true;
    process.start(
        "warm-up",
        () ->
            indexer.warmUp(
                node.schema().scales(),
                records -> {
                  samples.add(records);
                  return List.of();
                },
                _ -> {}));
    sim.runFor(Duration.ofMinutes(1));
    assertEquals(List.of(), samples);
    node.loading = false;
    sim.runFor(Duration.ofSeconds(1));
    assertFalse(samples.isEmpty());
  }

  @Test
  void recordsThatWouldFillTheMemoryStayOnTheDisk() {
    machine = (long) RECORDS * Generator.FEATURES * Float.BYTES * 2;
    restart();
    idle(3);
    assertEquals(0, run());
    assertEquals(Set.of(), node.preloaded);
  }

  @Test
  void aRunsOwnBuildIsStoredInTheFirstPause() {
    node.sinceRun = Duration.ZERO;
    idle(3);
    assertEquals(RECORDS, run());
    idle(3);
    assertEquals(List.of(), disk.names());
    node.sinceRun = Duration.ofSeconds(2);
    idle(1);
    restart();
    assertEquals(0, run());
  }

  @ParameterizedTest
  @ValueSource(longs = {ROOMY, TIGHT})
  void aTemporaryIndexOutlivesItsFilesAndDisplacesNothing(long room) {
    heap = room;
    restart();
    idle(30);
    Map<String, ByteString> stored = Map.copyOf(disk.image());
    Schema other = Schema.numbered(Generator.FEATURES, true);
    Shard tried = new Shard(TestNode.SHARD, node.shard().position(), node.pieces, other);
    Index index = perform(() -> indexer.store().temporary().open(tried, 1, false));
    assertEquals(room == TIGHT, disk.names().size() > stored.size());
    idle(1);
    assertEquals(stored, disk.image());
    perform(
        () -> {
          TestNode.check(index, tried, process);
          return index;
        });
    assertEquals(0, run());
  }

  @Test
  void theBackgroundWaitsForALoadButNotForever() {
    node.loading = true;
    idle(500);
    assertEquals(0, node.indexed.get());
    idle(150);
    assertEquals(0, run());
  }

  @Test
  void aColdRunUsesOnlyWhatWasBuiltSinceItBegan() {
    idle(3);
    List<Long> indexed = new ArrayList<>();
    for (long run : new long[] {2, 1, 2, 3}) {
      long before = node.indexed.get();
      perform(() -> indexer.store().open(node.shard(), run, true));
      indexed.add(node.indexed.get() - before);
    }
    assertEquals(List.of((long) RECORDS, 0L, 0L, (long) RECORDS), indexed);
  }

  @Test
  void coldRunsBesideTheScheduleShareAnIndexOnlyUnderOneNumber() {
    idle(3);
    List<Long> indexed = new ArrayList<>();
    List<Object> inUse = new ArrayList<>();
    for (long run : new long[] {2, 2, 3}) {
      long before = node.indexed.get();
      perform(() -> inUse.add(indexer.store().openAside(node.shard(), run, true)));
      indexed.add(node.indexed.get() - before);
    }
    assertEquals(List.of((long) RECORDS, 0L, (long) RECORDS), indexed);
    assertEquals(3, inUse.size());
  }

  @Test
  void anIndexServesOnlyItsOwnSchemaAndTheBackgroundFollowsTheOneInForce() {
    idle(3);
    node.schema = RESCALED;
    assertEquals(RECORDS, run());
    idle(3);
    restart();
    IntStream.range(0, 5).forEach(_ -> node.nextNight());
    idle(3);
    assertEquals(0, run());

    restart();
    node.schema =
        new Schema(
            node.schema.features().stream()
                .map(feature -> new Schema.Feature("other " + feature.name(), feature.scale()))
                .toList(),
            false);
    assertEquals(RECORDS, run(), "the same scales, on other features");
    idle(3);
    node.schema = Generator.SCHEMA;
    idle(3);
    assertEquals(0, run());
  }

  @Test
  void anOldSnapshotLeavesTheNewestIndexInPlace() {
    Shard old = node.shard();
    IntStream.range(0, 50).forEach(_ -> node.nextNight());
    idle(3);
    perform(
        () -> {
          TestNode.check(indexer.store().open(old, 1, false), old, process);
          return true;
        });
    assertEquals(0, run());
  }

  @Test
  void soDoesOneRightAfterARestart() {
    Shard old = node.shard();
    IntStream.range(0, 50).forEach(_ -> node.nextNight());
    idle(3);
    run();
    idle(70);
    restart();
    perform(() -> indexer.store().open(old, 1, false));
    assertEquals(0, run());
  }

  /** A member that is still replaying its log answers a node that has just started. */
  @Test
  void soDoesACatalogThatIsBehind() {
    run();
    idle(3);
    Map<String, ByteString> stored = Map.copyOf(disk.image());
    restart();
    node.behind = new Shard(TestNode.SHARD, 0, List.of(), node.schema);
    idle(3);
    assertEquals(stored.keySet(), disk.image().keySet());
    node.behind = null;
    assertEquals(0, run());
  }

  @Test
  void soDoesExplainingAListOfTheLastSchemaThoughNothingWasLoadedSince() {
    Shard old = node.shard();
    node.schema = RESCALED;
    run();
    perform(() -> indexer.store().open(old, 0, false));
    assertEquals(0, run());
  }

  @Test
  void theIndexOfALostHistoryIsReplacedThoughItsPositionIsHigher() {
    idle(3);
    String blocks = file(".blocks");
    node.pieces.removeLast();
    node.behind = new Shard(TestNode.SHARD, 1, List.copyOf(node.pieces), node.schema);
    idle(310);
    assertNotEquals(blocks, file(".blocks"));
  }

  @Test
  void theListsOfARunOnAnOldSnapshotShareItsIndexWhichSoonGoes() {
    Shard old = node.shard();
    IntStream.range(0, 50).forEach(_ -> node.nextNight());
    idle(3);
    List<Long> indexed = new ArrayList<>();
    for (int pause : new int[] {1, 15, 0}) {
      long before = node.indexed.get();
      perform(
          () -> {
            TestNode.check(indexer.store().open(old, 1, false), old, process);
            return true;
          });
      indexed.add(node.indexed.get() - before);
      idle(pause);
    }
    assertEquals(List.of((long) RECORDS, 0L, (long) RECORDS), indexed);
  }

  @Test
  void aNodeThatGainsOrLosesAPartitionIndexesOnlyWhatIsNew() {
    List<LiveRows> gained = List.copyOf(node.pieces.subList(0, 20));
    node.pieces.removeAll(gained);
    idle(3);
    long before = node.indexed.get();
    node.inNight = true;
    node.partitions = List.of(0, 1);
    node.pieces.addAll(gained);
    idle(1);
    assertEquals(0, run());
    assertEquals(RECORDS / 5, node.indexed.get() - before);
    node.inNight = false;
    idle(30);
    restart();
    assertEquals(0, run());
    idle(3);
    before = node.indexed.get();
    node.partitions = TestNode.SHARD;
    node.pieces.removeAll(gained);
    idle(200);
    assertEquals(0, run());
    assertEquals(before, node.indexed.get());
    assertNoLitter();
  }

  @Test
  void anOvergrownIndexIsBuiltAnewInARestAndServesUntilThen() {
    List<LiveRows> late = List.copyOf(node.pieces.subList(75, 100));
    node.pieces.removeAll(late);
    idle(3);
    node.pieces.addAll(late);
    node.deleteFirstRow();
    idle(1);
    node.whenIndexing =
        () -> {
          node.whenIndexing = () -> {};
          node.sinceRun = Duration.ZERO;
        };
    idle(30);
    assertEquals(Duration.ZERO, node.sinceRun, "a build has begun");
    assertEquals(0, run());
    long before = node.indexed.get();
    node.sinceRun = Duration.ofDays(1);
    idle(100);
    assertEquals(RECORDS, node.indexed.get() - before);
    restart();
    assertEquals(0, run());
    idle(3);
    assertNoLitter();
  }

  @Test
  void aNightThatInterruptsTidyingFindsTheOldBaseUntilThatHasHappenedThrice() {
    idle(3);
    IntStream.range(0, 5).forEach(_ -> node.nextNightWithoutErasure());
    idle(3);
    Base old = open().base();
    List<Boolean> kept = new ArrayList<>();
    for (int night = 0; night < 4; night++) {
      node.inNight = false;
      whenWriting = () -> node.inNight = true;
      idle(30);
      assertTrue(node.inNight, "tidying has begun");
      kept.add(open().base().hasSegmentsOf(old));
      assertEquals(0, run());
    }
    assertEquals(List.of(true, true, true, false), kept);
    whenWriting = () -> {};
    node.inNight = false;
    idle(30);
    assertNoLitter();
  }

  @Test
  void workAndDiskLevelOffOverThirtyNights() {
    idle(3);
    run();
    idle(3);
    long first = diskBytes();
    for (int night = 0; night < 30; night++) {
      node.nextNight();
      assertEquals(RECORDS / 100, run());
      idle(70);
      assertTrue(Math.abs(diskBytes() - first) < first / 10);
      assertNoLitter();
    }
  }

  @Test
  void theCodeOfOneErasedRecordGoes() {
    node.add("one record", -1, new float[Generator.FEATURES]);
    idle(3);
    Set<Long> codes = codesOf(node.pieces.size() - 1);
    assertEquals(1, onDisk(codes).size());
    node.pieces.removeLast();
    node.deleteFirstRow();
    idle(310);
    assertEquals(Set.of(), onDisk(codes));
    assertEquals(0, run());
  }

  @Test
  void aNightsArrivalsAreIndexedButNotTidiedBeforeItEnds() {
    idle(3);
    node.inNight = true;
    writtenBytes = 0;
    for (int day = 0; day < 4; day++) {
      node.nextNightWithoutErasure();
    }
    idle(200);
    assertEquals(0, run());
    assertEquals(0, writtenBytes);
    node.inNight = false;
    idle(3);
    assertTrue(writtenBytes > 0);
  }

  @Test
  void deadRowsStayMaskedWhileOthersArriveAndUntilTheyComeBack() {
    idle(3);
    node.deleteFirstRow();
    run();
    node.add("one record", -1, new float[Generator.FEATURES]);
    run();
    node.add("its twin", -2, new float[Generator.FEATURES]);
    run();
    node.revive();
    assertEquals(0, run());
  }

  @Test
  void codesAreErasedInARestBeforeThatCanFallIntoANight() {
    idle(3);
    Set<Long> codes = codesOf(0);
    node.inNight = true;
    node.nextNight();
    idle(200);
    assertEquals(codes, onDisk(codes));
    node.inNight = false;
    idle(2);
    assertEquals(Set.of(), onDisk(codes));
  }

  @Test
  void runsThatNeverPauseDelayTidyingButNotForever() {
    idle(3);
    node.sinceRun = Duration.ZERO;
    writtenBytes = 0;
    IntStream.range(0, 4).forEach(_ -> node.nextNightWithoutErasure());
    idle(890);
    assertEquals(0, writtenBytes);
    idle(30);
    assertTrue(writtenBytes > 0);
  }

  @Test
  void aPauseInARunStartsNoBuild() {
    idle(3);
    node.sinceRun = Duration.ofSeconds(2);
    IntStream.range(0, 50).forEach(_ -> node.nextNightWithoutErasure());
    long before = node.indexed.get();
    idle(100);
    assertEquals(before, node.indexed.get());
    node.sinceRun = Duration.ofDays(1);
    idle(3);
    assertEquals(0, run());
  }

  @Test
  void codesAreErasedAlsoIfRunsNeverPause() {
    idle(3);
    Set<Long> codes = codesOf(0);
    assertEquals(RECORDS / 100, onDisk(codes).size());
    node.sinceRun = Duration.ZERO;
    node.nextNight();
    idle(310);
    assertEquals(Set.of(), onDisk(codes));
    assertEquals(0, run());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIndexThatCantBeErasedIsDeleted(boolean fullDisk) {
    idle(3);
    node.lacking = !fullDisk;
    disk.full(fullDisk);
    node.nextNight();
    idle(610);
    assertEquals(List.of(), disk.names());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void erasingOnRequestDoesNotWait(int secondsSinceRun) {
    idle(3);
    String blocks = file(".blocks");
    Set<Long> codes = codesOf(0);
    node.nextNight();
    node.sinceRun = Duration.ofSeconds(secondsSinceRun);
    eraseNow();
    assertFalse(disk.names().contains(blocks));
    assertEquals(Set.of(), onDisk(codes));
    assertEquals(0, run());
  }

  @Test
  void aLoadThatCommitsDuringAnErasureCostsNoIndex() {
    idle(3);
    node.erase(7, 7);
    node.whenAsked = () -> node.add("late", -1, new float[Generator.FEATURES]);
    eraseNow();
    assertEquals(0, run());
  }

  @Test
  void equalRecordsShareACodeUntilTheLastIsErased() {
    node.add("twins", -2, new float[2 * Generator.FEATURES]);
    idle(3);
    int twins = node.pieces.size() - 1;
    Set<Long> code = codesOf(twins);
    for (int row = 0; row < 2; row++) {
      assertEquals(1, onDisk(code).size());
      node.erase(twins, row);
      eraseNow();
      assertEquals(0, run());
    }
    assertEquals(Set.of(), onDisk(code));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasedRecordThatComesBackIsIndexedAgain(boolean afterRestart) {
    idle(3);
    node.erase(7, 7);
    eraseNow();
    if (afterRestart) {
      restart();
    }
    node.revive();
    assertEquals(RECORDS, run());
  }

  @Test
  void arrivalsAreIndexedAtTheirCommitThoughLoadsGoOn() {
    idle(3);
    node.loading = true;
    node.nextNight();
    idle(1);
    assertEquals(0, run());
  }

  /** The run comes with the first rows that the background reads. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunTakesOverTheBackgroundsHalfDoneWork(boolean build) {
    if (!build) {
      idle(3);
      node.nextNight();
    }
    long before = node.indexed.get();
    List<CompletableFuture<Index>> runs = new ArrayList<>();
    node.whenIndexing =
        () -> {
          node.sinceRun = Duration.ZERO;
          node.whenIndexing = () -> {};
          runs.add(process.fork("run", () -> node.open(indexer.store(), false)));
        };
    idle(1);
    assertEquals(RECORDS, runs.getFirst().resultNow().records());
    assertEquals(build ? RECORDS : RECORDS / 100, node.indexed.get() - before);
  }

  @Test
  void theScrubFindsDamageThatNoRunReads() {
    idle(30);
    disk.flipBit(file(".blocks"));
    idle(600);
    restart();
    assertEquals(0, run());
  }

  @ParameterizedTest
  @ValueSource(strings = {".index", ".blocks"})
  void aFlippedBitOrAMissingFileCostsOnlyTime(String suffix) {
    for (int trial = 0; trial < 12; trial++) {
      run();
      idle(3);
      if (trial % 4 == 3) {
        disk.lose(file(suffix));
      } else {
        disk.flipBit(file(suffix));
      }
      if (trial % 2 == 0) {
        restart();
      }
      node.deleteFirstRow();
      run();
      idle(3700);
      restart();
      assertEquals(0, run(), "it has been mended");
    }
  }

  @Test
  void damageUnderAnOpenIndexIsRefusedAndThenRebuilt() {
    idle(3);
    Index open = perform(() -> node.open(indexer.store(), false));
    IntStream.range(0, 20).forEach(_ -> disk.flipBit(file(".blocks")));
    perform(
        () -> assertThrows(Unavailable.class, () -> TestNode.check(open, node.shard(), process)));
    assertEquals(RECORDS, run());
  }

  /** The header's second and third numbers, with a checksum that fits. */
  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void anotherFormatOrVectorWidthIsRebuilt(int offset) {
    idle(3);
    Map<String, ByteString> image = disk.image();
    byte[] manifest = image.get(file(".index")).toByteArray();
    manifest[offset] ^= 48;
    CRC32C crc = new CRC32C();
    crc.update(manifest, 0, manifest.length - 4);
    ByteBuffer.wrap(manifest)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(manifest.length - 4, (int) crc.getValue());
    image.put(file(".index"), ByteString.copyFrom(manifest));
    process.crash();
    disk.restore(image);
    restart();
    assertEquals(RECORDS, run());
  }

  /** Five nights add a segment, and twenty replace one. */
  @ParameterizedTest
  @CsvSource({ROOMY + ",5,16", TIGHT + ",5,20", ROOMY + ",20,18", TIGHT + ",20,20"})
  void aKillOrAPowerLossAtEveryStepCostsOnlyTime(long room, int nights, int leastSteps) {
    heap = room;
    restart();
    run();
    idle(3);
    IntStream.range(0, nights).forEach(_ -> node.nextNight());
    Map<String, ByteString> before = disk.image();
    int step = 0;
    for (boolean struck = true; struck; ) {
      process.crash();
      disk.restore(before);
      restart();
      stepsToLive = 1 + step / 2;
      idle(5);
      struck = process.crashed();
      stepsToLive = -1;
      if (step++ % 2 == 0) {
        process.crash();
        disk.losePower();
      }
      restart();
      assertTrue(run() <= nights * RECORDS / 100, "the old index or the new one is there");
      idle(5);
      assertNoLitter();
    }
    assertTrue(step > leastSteps, step + " steps");
  }

  /** Until the manifest is replaced, a kill leaves the index of the node that had no records. */
  @Test
  void aFirstIndexOutlastsAKillOnceItsManifestNamesItsBlocks() {
    List<LiveRows> loaded = List.copyOf(node.pieces);
    heap = TIGHT;
    int beforeManifest = 0;
    boolean settled = false;
    for (int steps = 1; !settled; steps++) {
      process.crash();
      disk.restore(Map.of());
      restart();
      node.pieces.clear();
      idle(3);
      node.pieces.addAll(loaded);
      run();
      stepsToLive = steps;
      idle(3);
      assertTrue(process.crashed());
      settled = IndexFiles.areSettled(disk.names(), name -> disk.image().get(name).toByteArray());
      boolean blocks = disk.names().stream().anyMatch(name -> name.endsWith(".blocks"));
      beforeManifest += blocks && !settled ? 1 : 0;
      restart();
      assertEquals(settled ? 0 : RECORDS, run());
      idle(3);
      assertNoLitter();
    }
    assertTrue(beforeManifest > 0);
  }

  /** A power loss may keep a rename, yet drop the names that were made before it. */
  @Test
  void theBlocksAreDurableBeforeAManifestNamesThem() {
    for (int steps = 1; disk.names().stream().noneMatch(name -> name.endsWith(".index")); steps++) {
      process.crash();
      disk.restore(Map.of());
      restart();
      stepsToLive = steps;
      idle(3);
    }
    assertTrue(disk.holdsDurably(file(".blocks")));
  }

  @Test
  void aFullDiskLeavesTheIndexOnTheHeap() {
    disk.full(true);
    idle(3);
    run();
    idle(30);
    assertEquals(0, run());
    disk.full(false);
    idle(30);
    restart();
    assertEquals(0, run());
  }
}
