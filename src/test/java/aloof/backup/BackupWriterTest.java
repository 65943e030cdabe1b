package aloof.backup;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Refusal;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.proto.RaftSnapshot;
import aloof.proto.SavedCatalog;
import aloof.storage.catalog.Catalog;
import aloof.storage.piece.ErasedRows;
import aloof.storage.piece.Packing;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.piece.PieceName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupWriterTest {
  private static void backUp(BackupFolder folder, PieceRef listed, PieceFile file)
      throws IOException {
    var saved = SavedCatalog.newBuilder();
    saved.addPartitionsBuilder().addPieces(listed);
    var snapshot =
        RaftSnapshot.newBuilder().putMachines(Catalog.NAME, saved.build().toByteString());
    SiteState state = SiteState.of(snapshot.build());
    try (var writer = new BackupWriter(folder, "bank")) {
      if (!writer.has(listed)) {
        writer.put(List.of(file.toBuilder().setRef(listed).build()));
      }
      writer.commit(state.manifest("bank"), state);
    }
    folder.check(state);
  }

  @Test
  void hiddenFilesAmongThePiecesStopNoBackup(@TempDir Path dir) throws IOException {
    var rows = new PieceBuilder(Schema.numbered(1, false), true);
    rows.addId(1, null, Rows.NO_TIME);
    PieceFile file = rows.encode(0, 1, 0);
    var folder = new BackupFolder(dir);
    backUp(folder, file.getRef(), file);
    Path stray = Files.writeString(dir.resolve(BackupFolder.PIECES).resolve(".rsync.tmp"), "a");
    backUp(folder, file.getRef(), file);
    assertEquals("a", Files.readString(stray));
  }

  @Test
  void aBackupHasExactlyTheRowsOfItsCatalog(@TempDir Path dir) throws IOException {
    var rows = new PieceBuilder(Schema.numbered(1, false), false);
    for (int id = 0; id < 10; id++) {
      rows.addId(id, null, Rows.NO_TIME);
      rows.addValues(new float[] {id}, 0);
    }
    PieceFile file = rows.encode(0, 1, 0);
    BitSet erased = BitSet.valueOf(new long[] {0b100});
    PieceRef later = file.getRef().toBuilder().setErased(ErasedRows.of(erased).encoded()).build();
    var folder = new BackupFolder(dir.resolve("backup"));
    backUp(folder, file.getRef(), file);
    Path stored = folder.dir().resolve(BackupFolder.PIECES).resolve(PieceName.of(later).file());
    Path link = Files.createLink(dir.resolve("older"), stored);

    backUp(folder, later, file);
    assertEquals(erased, Piece.of(Packing.unpack(Packing.pack(folder.piece(later)))).erased());
    assertThrows(Refusal.class, () -> folder.piece(file.getRef()));
    assertArrayEquals(file.getBytes().toByteArray(), Files.readAllBytes(link));

    backUp(folder, file.getRef(), file);
    assertEquals(file, folder.piece(file.getRef()));
  }
}
