package aloof.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.BankLayout;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogUpdate;
import aloof.proto.PartitionPieces;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogDeltasTest {
  private static CatalogHead head(long history, long epoch) {
    return CatalogHead.newBuilder()
        .setHistory(history)
        .setLayout(BankLayout.newBuilder().setEpoch(epoch))
        .build();
  }

  /** Each letter is a piece. */
  private static PartitionPieces list(String pieces, long compactions) {
    var list = PartitionPieces.newBuilder().setPartition(7).setCompactions(compactions);
    pieces.chars().forEach(ticket -> list.addPiecesBuilder().setTicket(ticket));
    return list.build();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "loads, abc, abcde, 0, 1, 1, 2, false",
    "nothing known, '', abc, 0, 1, 1, 3, false",
    "a bundle went and a load came, abc, acd, 0, 1, 1, 3, false",
    "the last bundle went, abc, ab, 0, 1, 1, 2, false",
    "an erasure in place, abc, abcd, 1, 1, 1, 4, false",
    "a machine joined, abc, abcd, 0, 1, 2, 1, true",
    "another history, abc, xbcd, 0, 2, 1, 4, true"
  })
  void anAnswerHoldsOnlyWhatItsCallerMayLack(
      String what,
      String before,
      String after,
      long compactions,
      long history,
      long epoch,
      int sent,
      boolean sendsLayout) {
    PartitionPieces known = list(before, 0);
    PartitionPieces now = list(after, compactions);
    CatalogQuery query =
        CatalogDeltas.knowing(
            head(1, 1), CatalogQuery.newBuilder().addKnown(CatalogDeltas.known(7, known)));
    CatalogUpdate answer =
        CatalogDeltas.shorten(
            CatalogUpdate.newBuilder().setHead(head(history, epoch)).addPartitions(now), query);

    assertEquals(sent, answer.getPartitions(0).getPiecesCount(), what);
    assertEquals(sendsLayout, answer.getHead().hasLayout());
    assertEquals(now, CatalogDeltas.whole(known, answer.getPartitions(0)));
    assertEquals(head(history, epoch), CatalogDeltas.whole(head(1, 1), answer.getHead()));
  }
}
