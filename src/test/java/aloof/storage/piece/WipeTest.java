package aloof.storage.piece;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasure in place on the real disk. */
class WipeTest {
  private static final long TIME = 1_800_000_000_000L;

  @TempDir Path folder;
  private PieceStore store;
  private PieceFile file;

  /** Each row's value and time, but not its key, depend on the secret if it is among those. */
  private static PieceBuilder builder(int rows, boolean text, BitSet those, long secret) {
    Schema schema = Schema.numbered(2, text);
    List<RecordId> ids =
        LongStream.rangeClosed(1, rows)
            .map(IdKeys::mix)
            .mapToObj(id -> text ? RecordId.of("id " + id) : RecordId.of(id))
            .sorted(Comparator.comparingLong(id -> IdKeys.of(id, text)))
            .toList();
    PieceBuilder builder = new PieceBuilder(schema, false);
    for (int row = 0; row < rows; row++) {
      RecordId id = ids.get(row);
      long shift = those.get(row) ? secret : 0;
      builder.addId(
          IdKeys.of(id, text), text ? id.bytes().toByteArray() : null, TIME + row + shift);
      builder.addValues(new double[] {row + 0.1, shift}, 0);
    }
    return builder;
  }

  private void put(int rows, boolean text) throws IOException {
    put(builder(rows, text, new BitSet(), 0).encode(0, 1, 0));
  }

  private void put(PieceFile piece) throws IOException {
    file = piece;
    store = new PieceStore(new FileDisk(folder));
    store.put(List.of(file));
  }

  private static BitSet rows(int... numbers) {
    BitSet rows = new BitSet();
    Arrays.stream(numbers).forEach(rows::set);
    return rows;
  }

  private static PieceRef erasing(PieceFile file, BitSet rows) {
    return file.getRef().toBuilder().setErased(ErasedRows.of(rows).encoded()).build();
  }

  @ParameterizedTest
  @CsvSource({"20, false", "20, true", "3000, false", "3000, true"})
  void theOtherRowsStayAsTheyWere(int count, boolean text) throws IOException {
    put(count, text);
    Piece original = Piece.of(file);
    BitSet erased = new BitSet();
    for (BitSet more : List.of(rows(7), rows(0, 1, 8), rows(count / 2, count - 1))) {
      erased.or(more);
      PieceRef ref = erasing(file, erased);
      assertReadsWithout(erased, original, store.open(ref));
      store.wipe(List.of(ref));
      assertEquals(List.of(), store.unwiped(List.of(ref)));
      var _ = store.open(ref).keys().prints();
      assertReadsWithout(erased, original, store.open(ref));
      assertReadsWithout(erased, original, new PieceStore(new FileDisk(folder)).open(ref));
      assertTrue(store.readVerified(ref).isPresent());
    }
  }

  private static void assertReadsWithout(BitSet erased, Piece original, Piece piece) {
    assertEquals(erased, piece.erased());
    assertEquals(piece.present(), piece.olderThan(Rows.NO_TIME));
    double[] values = new double[2 * piece.count()];
    piece.read(0, piece.count(), values);
    for (int row = 0; row < piece.count(); row++) {
      boolean gone = erased.get(row);
      assertEquals(gone ? -1 : row, piece.find(original.id(row)));
      assertEquals(gone ? 0 : row + 0.1, values[2 * row]);
      assertEquals(gone ? Rows.NO_TIME : TIME + row, piece.time(row));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, -5000", "true, 5000"})
  void exceptForItsNameAWipedFileIsTheSameWhateverTheRowsWere(boolean text, long secret)
      throws IOException {
    BitSet erased = rows(0, 511, 512, 2999);
    put(builder(3000, text, erased, secret).encode(0, 1, 0));
    store.wipe(List.of(erasing(file, erased)));
    byte[] wiped = Files.readAllBytes(folder.resolve(PieceName.of(file.getRef()).file()));
    PieceFile other = TestPieces.renamed(builder(3000, text, erased, 0).encode(0, 1, 0), file);
    ByteString otherWiped = Wipe.apply(other.toBuilder().setRef(erasing(other, erased)).build());
    assertArrayEquals(otherWiped.toByteArray(), wiped);

    String left = new String(wiped, StandardCharsets.ISO_8859_1);
    Piece original = Piece.of(file);
    for (int row : erased.stream().toArray()) {
      byte[] key = Longs.toByteArray(Long.reverseBytes(original.keys().get(row)));
      assertFalse(left.contains(new String(key, StandardCharsets.ISO_8859_1)));
      assertFalse(left.contains(original.id(row).bytes().toString(StandardCharsets.ISO_8859_1)));
    }
    assertEquals(1, new FileDisk(folder).list().size());
  }

  /** The first call of this method fails. */
  private void failOnce(String failing) {
    Disk disk = new FileDisk(folder);
    var armed = new AtomicBoolean();
    store =
        new PieceStore(
            Reflection.newProxy(
                Disk.class,
                (_, method, arguments) -> {
                  if (method.getName().equals(failing) && armed.getAndSet(false)) {
                    throw new IOException("Input/output error");
                  }
                  return method.invoke(disk, arguments);
                }));
    armed.set(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailedWipesPagesDoNotGoOverACopyThatLacksMoreRows(boolean restart) throws IOException {
    put(3000, false);
    failOnce("overwrite");
    assertThrows(IOException.class, () -> store.wipe(List.of(erasing(file, rows(5)))));
    PieceRef later = erasing(file, rows(5, 6, 2000));
    store.put(List.of(file.toBuilder().setRef(later).build()));
    ByteString replaced = store.readVerified(later).orElseThrow();
    if (restart) {
      store = new PieceStore(new FileDisk(folder));
    }
    store.finishWipes();
    assertEquals(Optional.of(replaced), store.readVerified(later));
    assertEquals(1, new FileDisk(folder).list().size());
  }

  @Test
  void aFileWhoseFolderWasNotSyncedIsNotHeldButCanBeDeleted() throws IOException {
    failOnce("syncFolder");
    file = builder(20, false, new BitSet(), 0).encode(0, 1, 0);
    assertThrows(IOException.class, () -> store.put(List.of(file)));
    assertFalse(store.holds(file.getRef()));
    for (PieceName name : store.names()) {
      store.deleteIf(name, () -> true);
    }
    assertEquals(List.of(), new FileDisk(folder).list());
  }

  @Test
  void whoeverStillExpectsAWipedRowIsRefusedAndCanGetItBack() throws IOException {
    put(3000, false);
    Piece stale = store.open(file.getRef());
    store.wipe(List.of(erasing(file, rows(5))));
    assertThrows(Damage.class, () -> stale.read(0, Rows.CHUNK, new double[2 * Rows.CHUNK]));
    assertThrows(Damage.class, () -> stale.read(5, 1, new double[2]));
    assertThrows(Damage.class, () -> stale.id(5));
    assertThrows(Damage.class, stale::times);
    assertThrows(Damage.class, () -> store.open(file.getRef()));
    assertFalse(store.holds(file.getRef()));
    assertTrue(store.readVerified(file.getRef()).isEmpty());
    assertEquals(0, store.damagedCount());

    store.put(List.of(file));
    assertReadsWithout(new BitSet(), Piece.of(file), store.open(file.getRef()));
  }

  @Test
  void zerosFailEveryCheck() {
    for (int row = 0; row < PieceShape.MAX_ROWS; row++) {
      assertNotEquals(0, IdKeys.check(0, row));
    }
    for (int bytes = 4; bytes <= 8 * Limits.MAX_FEATURES; bytes += 4) {
      long checksum = Integer.toUnsignedLong(PieceShape.crc(new byte[bytes], 0, bytes));
      assertTrue(checksum >= PieceShape.MAX_ROWS, bytes + " bytes");
    }
  }
}
