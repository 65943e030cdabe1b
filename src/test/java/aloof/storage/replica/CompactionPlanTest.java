package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CatalogHead;
import aloof.proto.PieceFile;
import aloof.storage.catalog.CatalogView;
import aloof.storage.piece.Batch;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.piece.SharedIds;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionPlanTest {
  private static ListedPiece fullOfTombstones(int number) {
    var builder = new PieceBuilder(Schema.numbered(1, false), true);
    for (long id = (long) number << 20; !builder.full(); id++) {
      builder.addId(id, null, Batch.NO_TIME);
    }
    PieceFile file = builder.encode(0, 1, 0);
    return new ListedPiece(file.getRef().toBuilder().setPosition(1).build(), Piece.of(file), false);
  }

  /** Their load can be undone, so all of them are needed. */
  @Test
  void fullPiecesOfTombstonesAreNotMergedIntoAsManyAgain() {
    var head = CatalogHead.newBuilder().setPosition(1).setUndoableFrom(1).build();
    var view = new CatalogView(head, CatalogView.empty().placement(), new TreeMap<>());
    List<ListedPiece> pieces =
        IntStream.range(0, 200).mapToObj(CompactionPlanTest::fullOfTombstones).toList();
    var plan = new CompactionPlan(view, pieces, new SharedIds());
    assertEquals(Optional.empty(), plan.nextJob(true, true).map(job -> job.inputs().size()));
  }

  @Test
  void aPartitionThatARestoreHasRemovedIsAnOutageAndNoFailure() {
    assertThrows(Unavailable.class, () -> CatalogView.empty().pieces(0, 1));
  }
}
