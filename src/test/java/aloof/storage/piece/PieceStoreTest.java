package aloof.storage.piece;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import aloof.testing.DeviceBytes;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.reflect.InvocationHandler;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On the real disk, with a piece large enough to be mapped. */
class PieceStoreTest {
  private static final int ROWS = 10_000;

  @TempDir Path folder;
  private PieceStore store;
  private PieceFile file;
  private PieceName name;

  @BeforeEach
  void storeOnePiece() throws IOException {
    Map<RecordId, double[]> rows = new TreeMap<>();
    for (int id = 0; id < ROWS; id++) {
      rows.put(RecordId.of(id), new double[] {id});
    }
    file = TestPieces.encode(Schema.numbered(1, false), rows);
    name = PieceName.of(file.getRef());
    store = new PieceStore(new FileDisk(folder));
    store.put(List.of(file));
  }

  private static float last(Piece piece) {
    float[] values = new float[ROWS];
    piece.read(0, ROWS, values);
    return values[ROWS - 1];
  }

  @Test
  void anEvictedPieceIsReadFromTheDiskAndAMissingOneIsNoError() throws IOException {
    store.evict(name);
    assertEquals(ROWS - 1, last(store.open(name)));
    Files.delete(folder.resolve(name.file()));
    store.evict(name);
  }

  @Test
  void aRestartKeepsPiecesAndDropsUnfinishedFiles() throws IOException {
    Files.writeString(folder.resolve("9.tmp"), "half");
    Files.writeString(folder.resolve("README"), "someone else's");
    PieceStore again = new PieceStore(new FileDisk(folder));
    assertEquals(List.of(name), again.names());
    assertEquals(ROWS - 1, last(again.open(name)));
    assertEquals(List.of(name.file(), "README"), new FileDisk(folder).list());
  }

  @Test
  void preloadingAFileCutShortLeavesTheDamageToTheNextRead() throws IOException {
    Piece piece = store.open(name);
    piece.preload();
    assertEquals(ROWS - 1, last(piece));
    try (var channel = FileChannel.open(folder.resolve(name.file()), StandardOpenOption.WRITE)) {
      channel.truncate(4096);
    }
    piece.preload();
    assertThrows(Damage.class, () -> last(piece));
  }

  /** Compiled code gets the JVM's error late, unless it asks for it. */
  @Test
  void aFileCutShortUnderHotCodeIsDamageAtOnce() throws IOException {
    try (var channel =
            FileChannel.open(
                folder.resolve(name.file()), StandardOpenOption.READ, StandardOpenOption.WRITE);
        var arena = Arena.ofConfined()) {
      var bytes =
          new PieceBytes(
              name, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), _ -> {});
      long lost = channel.size() - 64;
      channel.truncate(4096);
      for (int round = 0; round < 50; round++) {
        for (LongConsumer read :
            List.<LongConsumer>of(at -> bytes.copy(at, 64), bytes::intAt, bytes::longAt)) {
          LongStream.range(0, 20_000).forEach(i -> read.accept(i % 4000));
          assertThrows(Damage.class, () -> read.accept(lost));
        }
      }
    }
  }

  @Test
  void damageUnderAReaderIsFoundAndTheSameObjectWorksAfterRepair() throws IOException {
    Piece piece = store.open(name);
    assertEquals(ROWS - 1, last(piece));
    try (var bytes = new RandomAccessFile(folder.resolve(name.file()).toFile(), "rw")) {
      bytes.seek(5000);
      bytes.write(0x55);
    }
    assertThrows(Damage.class, () -> last(piece));
    assertFalse(store.holds(name));
    assertTrue(store.readVerified(name).isEmpty());
    store.put(List.of(file));
    assertSame(piece, store.open(name));
    assertEquals(ROWS - 1, last(piece));
    assertEquals(1, store.repairedCount());
  }

  @Test
  void aFileThatVanishedIsNotHeldUntilItIsBack() throws IOException {
    Files.delete(folder.resolve(name.file()));
    assertThrows(Damage.class, () -> store.open(name));
    assertFalse(store.holds(name));
    Files.write(folder.resolve(name.file()), file.getBytes().toByteArray());
    assertTrue(store.readVerified(name).isPresent());
    assertEquals(ROWS - 1, last(store.open(name)));
  }

  @Test
  void aDeletedPieceStaysReadableUntilItsSpaceIsReleased() throws IOException {
    Piece piece = store.open(name);
    store.deleteIf(name, () -> false);
    assertTrue(store.holds(name));
    store.deleteIf(name, () -> true);
    assertEquals(List.of(), new FileDisk(folder).list());
    assertEquals(ROWS - 1, last(piece));
    assertEquals(1, mappings());

    store.release();
    assertEquals(0, mappings());
    store.put(List.of(file));
    assertThrows(Damage.class, () -> last(piece));
    assertEquals(ROWS - 1, last(store.open(name)));
  }

  @Test
  void aReplacedCopyIsUnmapped() throws IOException {
    Piece piece = store.open(name);
    store.put(List.of(file));
    store.release();
    assertEquals(1, mappings());
    assertEquals(ROWS - 1, last(piece));
  }

  @Test
  void piecesPastTheBudgetAreReadWithoutAMappingOrACopy() throws IOException {
    var budget = new ViewBudget(new Semaphore(2), new Semaphore(0));
    store = new PieceStore(new FileDisk(folder, budget));
    for (int ticket = 10; ticket < 15; ticket++) {
      store.put(
          List.of(file.toBuilder().setRef(file.getRef().toBuilder().setTicket(ticket)).build()));
    }
    List<PieceName> names = store.names();
    names.forEach(each -> assertEquals(ROWS - 1, last(store.open(each))));
    assertEquals(2, mappings());
    Piece unmapped = store.open(names.getLast());
    assertEquals(77, unmapped.find(RecordId.of(77)));

    PieceFile small =
        TestPieces.encode(Schema.numbered(1, false), Map.of(RecordId.of(5), new double[] {5}));
    store.put(List.of(small));
    Piece uncopied = store.open(small.getRef());
    assertEquals(RecordId.of(5), uncopied.id(0));
    Files.write(folder.resolve(PieceName.of(small.getRef()).file()), new byte[0]);
    assertThrows(Damage.class, () -> uncopied.id(0));
    assertFalse(store.holds(small.getRef()));

    for (PieceName each : store.names()) {
      store.deleteIf(each, () -> true);
    }
    store.release();
    assertThrows(Damage.class, () -> last(unmapped));
    assertEquals(0, store.damagedCount());
    assertEquals(2, budget.mappings().availablePermits());
  }

  @Test
  void aScrubReadsTheDeviceThoughTheFileIsMapped() throws IOException {
    store.evict(name);
    long uncached = DeviceBytes.read();
    assertEquals(ROWS - 1, last(store.open(name)));
    long cached = DeviceBytes.read();
    assumeTrue(cached > uncached, "The folder is on no device.");
    assertEquals(file.getBytes().size(), store.scrub(name));
    assertTrue(DeviceBytes.read() - cached >= file.getBytes().size());
  }

  @Test
  void aCopyThatIsSoundOnlyInMemoryIsNotHeldUntilAScrubHasRewrittenIt() throws IOException {
    Path path = folder.resolve(name.file());
    Object badFile = Files.getAttribute(path, "fileKey");
    Disk disk = new FileDisk(folder);
    InvocationHandler badSector =
        (_, method, arguments) ->
            method.getName().equals("readFromDevice")
                    && Files.getAttribute(path, "fileKey").equals(badFile)
                ? ByteString.copyFrom(new byte[512]).concat(file.getBytes().substring(512))
                : method.invoke(disk, arguments);
    store = new PieceStore(Reflection.newProxy(Disk.class, badSector));
    assertTrue(store.readVerified(name).isEmpty());
    assertFalse(store.holds(name));
    assertEquals(0, store.scrub(name));
    assertEquals(1, store.repairedCount());
    assertEquals(file.getBytes(), store.readVerified(name).orElseThrow());
  }

  private long mappings() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains(folder.toString()))
        .count();
  }

  @Test
  void aBadCopyNeverReplacesAGoodOne() throws IOException {
    PieceFile bad = file.toBuilder().setBytes(file.getBytes().substring(0, 999)).build();
    assertThrows(Damage.class, () -> store.put(List.of(bad)));
    assertEquals(file.getBytes(), store.readVerified(name).orElseThrow());
    assertEquals(List.of(name.file()), new FileDisk(folder).list());
  }
}
