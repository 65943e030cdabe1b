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
    assertEquals(head(history, epoch), CatalogDeltas.whole(head(1, 1), answer));
  }

  /** Each digit is a bundle at that position, and an open ticket with that number. */
  private static CatalogHead head(long revision, String digits) {
    var head = head(1, 1).toBuilder().setRevision(revision);
    for (int number : digits.chars().map(digit -> digit - '0').toArray()) {
      head.addBundlesBuilder().setPosition(number);
      head.addOpenTicketsBuilder().setNumber(number).setKey("load " + number);
    }
    return head.setPosition(revision).setLastTicket(revision).build();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "more came, 3, 123, 5, 12345, 2, 2",
    "one went and one came, 3, 123, 4, 134, 3, 1",
    "all went, 3, 123, 4, '', 0, 0",
    "nothing known, 0, '', 3, 123, 3, 3",
    "a member that is behind, 4, 134, 3, 123, 3, 3"
  })
  void aHeadHoldsOnlyTheBundlesAndTicketsThatItsCallerMayLack(
      String what, long had, String before, long has, String after, int bundles, int tickets) {
    CatalogHead known = head(had, before);
    CatalogHead now = head(has, after);
    CatalogUpdate answer =
        CatalogDeltas.shorten(
            CatalogUpdate.newBuilder().setHead(now),
            CatalogDeltas.knowing(known, CatalogQuery.newBuilder().setWithWrites(true)));

    assertEquals(bundles, answer.getHead().getBundlesCount(), what);
    assertEquals(tickets, answer.getHead().getOpenTicketsCount());
    assertEquals(now, CatalogDeltas.whole(known, answer));
  }
}
