package aloof.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.LoadGrounds;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GroundsTest {
  @Test
  void tooManyAreJoinedAcrossTheirNarrowestGaps() {
    List<Long> squares = LongStream.range(2, 200).map(n -> n * n).boxed().toList();
    LoadGrounds all =
        Grounds.union(Grounds.of(squares.subList(0, 90)), Grounds.of(squares.subList(80, 198)));
    assertTrue(squares.stream().allMatch(at -> Grounds.includeAny(all, List.of(at))));
    assertFalse(Grounds.includeAny(all, List.of(3L, 198L * 198 + 1, 199L * 199 + 1)));
    assertTrue(all.getSerializedSize() < 256);
  }
}
