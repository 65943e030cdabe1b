package aloof.solve.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.proto.Vouchers;
import aloof.solve.MemoryRows;
import aloof.solve.proof.Part.Role;
import com.google.common.collect.Lists;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartCounterTest {
  private static final Schema SCHEMA = Schema.numbered(1, false);
  private static final Part.PieceId PIECE = new Part.PieceId(SCHEMA.digest(), "piece");
  private static final int DEAD = 2;

  private static Part part(long handle, Role role, int row) {
    return new Part(handle, role, PIECE, row, 0, Double.doubleToLongBits(1));
  }

  private static LiveParts partition(List<Part> parts) {
    BitSet dead = new BitSet();
    dead.set(DEAD);
    var rows = MemoryRows.of(PIECE.name(), 1, new long[] {0, 1, 2}, new double[3]);
    return new LiveParts(
        ProofTable.EMPTY.with(List.of(), parts), SCHEMA, List.of(new LiveRows(rows, dead)));
  }

  @Test
  void aFullPageEndsWithAWholeProof() {
    int proofs = WitnessCounts.PAGE + 9_000;
    LiveParts one =
        partition(
            LongStream.rangeClosed(1, proofs).mapToObj(h -> part(h, Role.WITNESS, 0)).toList());
    Vouchers first = PartCounter.count(List.of(one, one), 0, 5);
    Vouchers second = PartCounter.count(List.of(one, one), WitnessCounts.last(first), 5);
    assertTrue(first.getMore());
    assertFalse(second.getMore());
    assertEquals(proofs, Pages.proofs(first).size() + Pages.proofs(second).size());
    assertEquals(Set.of(2), Set.copyOf(counts(first)));
    assertEquals(Set.of(2), Set.copyOf(counts(second)));
  }

  @Test
  void onlyLiveWitnessesCountAndHomeProofsStayApart() {
    List<LiveParts> shard =
        List.of(
            partition(List.of(part(-3, Role.WITNESS, 0), part(7, Role.WITNESS, 0))),
            partition(
                List.of(
                    part(7, Role.MEMBER, 1), part(7, Role.WITNESS, DEAD), part(7, Role.CITER, 0))));
    assertEquals(
        List.of(-3L),
        Lists.transform(
            Pages.proofs(PartCounter.count(shard, Long.MIN_VALUE, 5)), Pages.Proof::handle));
    assertEquals(List.of(2), counts(PartCounter.count(shard, 0, 5)));
  }

  @Test
  void aRowIsTheCenterOfOneProofInASeriesAlsoAcrossPages() {
    List<LiveParts> shard =
        List.of(partition(List.of(part(1, Role.CENTER, 0), part(2, Role.CENTER, 0))));
    var rings = List.<Pages.Ring>of();
    var second = new Pages.Proof(2, false, true, rings);
    assertEquals(
        List.of(new Pages.Proof(1, true, false, rings), second),
        Pages.proofs(PartCounter.count(shard, 0, 5)));
    assertEquals(List.of(second), Pages.proofs(PartCounter.count(shard, 1, 5)));
  }

  private static List<Integer> counts(Vouchers page) {
    return Lists.transform(Pages.rings(page), Pages.Ring::count);
  }
}
