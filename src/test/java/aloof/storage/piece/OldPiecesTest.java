package aloof.storage.piece;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Attributes;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import aloof.sim.SimDisk;
import aloof.sim.Simulation;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A file of format 2 becomes the very one that this release would have under its name. */
class OldPiecesTest {
  private static final int ROWS = 1100;

  private final Simulation sim = new Simulation(1);
  private final SimDisk disk = new SimDisk(sim);
  private final Map<String, ByteString> old = new TreeMap<>();
  private final Map<String, ByteString> sealed = new TreeMap<>();

  private static PieceFile piece(int partition, boolean text, boolean tombstones) {
    var schema = new Schema(Schema.numbered(2, text).features(), text, List.of("card"));
    var builder = new PieceBuilder(schema, tombstones);
    for (int row = 0; row < ROWS; row++) {
      byte[] id = ("id " + row).getBytes(UTF_8);
      builder.addId(text ? IdKeys.of(id) : row, text ? id : null, tombstones ? Batch.NO_TIME : row);
      if (!tombstones) {
        builder.addValues(new double[] {row, text ? 0.1 : 2}, 0);
        builder.addAttributes(Attributes.encode(id));
      }
      builder.addOrigin(row);
    }
    return builder.encode(partition, 1, 0);
  }

  private static PieceFile stamps() {
    var builder = new PieceBuilder(Schema.numbered(2, false), true);
    builder.addStamp(new Stamp(new IdDigest(1, 1), Version.of(1), 1, 0), false);
    return builder.encode(0, 1, 0);
  }

  private static PieceFile wiped(PieceFile piece) {
    BitSet rows = new BitSet();
    List.of(0, 7, 511, 512, ROWS - 1).forEach(rows::set);
    var listed = piece.toBuilder();
    listed.getRefBuilder().setErased(ErasedRows.of(rows).encoded());
    return listed.setBytes(Wipe.apply(listed.build())).build();
  }

  private void add(PieceFile before, PieceFile after) {
    old.put(PieceName.of(before.getRef()).file(), before.getBytes());
    sealed.put(PieceName.of(after.getRef()).file(), after.getBytes());
  }

  private PieceStore start() {
    disk.restore(old);
    return new PieceStore(disk.mount(sim.process("node")));
  }

  private void addEveryKind() {
    for (boolean text : List.of(false, true)) {
      for (boolean tombstones : List.of(false, true)) {
        PieceFile whole = piece(0, text, tombstones);
        add(TestPieces.unsealed(whole), whole);
        PieceFile other = piece(1, text, tombstones);
        add(wiped(TestPieces.unsealed(other)), wiped(other));
      }
    }
    add(TestPieces.unsealed(stamps()), stamps());
    List<PieceFile> slices = List.of(piece(0, false, false), piece(1, false, false));
    add(Bundle.pack(Lists.transform(slices, TestPieces::unsealed), 0), Bundle.pack(slices, 0));
  }

  @Test
  void everyKindIsSealedAtTheStartAndForGood() {
    addEveryKind();
    start().sealOldFiles();
    disk.losePower();
    assertEquals(sealed, disk.image());
  }

  @Test
  void orByAScrubIfTheDiskWasFull() {
    addEveryKind();
    PieceStore store = start();
    disk.full(true);
    store.sealOldFiles();
    assertEquals(old, disk.image());
    List<PieceName> pieces = store.names().stream().filter(name -> !name.bundle()).toList();
    List<Piece> inUse = pieces.stream().map(store::open).toList();
    disk.full(false);
    store.names().forEach(store::scrub);
    assertEquals(sealed, disk.image());
    inUse.forEach(Piece::verify);
    pieces.forEach(name -> store.open(name).verify());
    assertEquals(0, store.damagedCount());
  }

  @Test
  void orAsItArrivesFromABackup() throws IOException {
    PieceFile piece = piece(0, true, false);
    start().put(List.of(wiped(TestPieces.unsealed(piece))));
    assertEquals(List.of(wiped(piece).getBytes()), List.copyOf(disk.image().values()));
  }

  @Test
  void damageGetsNoNewChecksum() {
    addEveryKind();
    old.replaceAll(
        (_, file) -> {
          byte[] bytes = file.toByteArray();
          bytes[bytes.length - 5] ^= 1;
          return ByteString.copyFrom(bytes);
        });
    old.put(old.keySet().iterator().next(), ByteString.EMPTY);
    PieceStore store = start();
    store.sealOldFiles();
    assertEquals(old, disk.image());
    assertTrue(store.names().stream().allMatch(name -> store.scrub(name) == 0));
  }
}
