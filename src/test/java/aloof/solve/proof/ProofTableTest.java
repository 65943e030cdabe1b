package aloof.solve.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.solve.proof.Part.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lone record's witness and a group's member, neither of which any run uses. */
class ProofTableTest {
  private static final Part.PieceId PIECE = new Part.PieceId("schema", "piece");
  private static final ProofTable BOTH =
      ProofTable.EMPTY.with(
          List.of(),
          List.of(
              new Part(1, Role.WITNESS, PIECE, 0, 0, 0), new Part(2, Role.MEMBER, PIECE, 0, 0, 0)));

  private static List<Integer> idle(ProofTable table) {
    return IntStream.range(0, table.size()).mapToObj(table::idle).toList();
  }

  /** Each day's table is read from its file. */
  private static ProofTable afterDays(int days) {
    ProofTable table = BOTH;
    for (int day = 1; day <= days; day++) {
      ProofTable aged = table.aged(day, false, _ -> false);
      table = ProofTable.read(new ArrayReader(aged.write(new ArrayWriter()).bytes()));
    }
    return table;
  }

  @Test
  void anUncheckedPartIsStillFollowedButGoesAsSoonAsAnyOther() {
    assertEquals(List.of(0, 32), idle(afterDays(32)));
    assertEquals(List.of(), idle(afterDays(33)));
  }

  @Test
  void aNewPartDoesNotInheritTheAgeOfThoseThatHaveGone() {
    var part = new Part(3, Role.WITNESS, PIECE, 0, 0, 0);
    ProofTable table = afterDays(33).with(List.of(), List.of(part));
    assertEquals(List.of(0), idle(table.aged(34, false, _ -> false)));
  }

  @Test
  void eachSnapshotCountsOnceWhicheverListChecksFirst() {
    ProofTable dayFirst = afterDays(5).aged(5, true, _ -> false);
    ProofTable dayLast = afterDays(4).aged(5, true, _ -> false).aged(5, false, _ -> false);
    for (ProofTable table : List.of(dayFirst, dayLast)) {
      assertEquals(List.of(5, 5), idle(table));
      assertEquals(List.of(5, 5), idle(table.aged(5, true, _ -> false)));
      assertEquals(List.of(6, 6), idle(table.aged(6, true, _ -> false)));
    }
  }

  @Test
  void anOldSnapshotAgesNothing() {
    ProofTable table = afterDays(5).aged(3, true, _ -> false);
    assertEquals(List.of(0, 5), idle(table));
    assertEquals(List.of(5, 5), idle(table.aged(5, true, _ -> false)));
  }

  @Test
  void aFileWithOnlyASnapshotOpens() {
    var file = new ArrayWriter();
    file.number(0);
    file.longs(new long[] {1, 0, 0, 0}).longs(new long[] {7});
    ProofTable table = ProofTable.read(new ArrayReader(file.bytes()));
    assertEquals(List.of(0), idle(table.aged(7, true, _ -> false)));
    assertEquals(List.of(1), idle(table.aged(8, true, _ -> false)));
  }
}
