package aloof.model;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class EntryTest {
  @Test
  void ordersByScoreThenIdThenBank() {
    var list =
        List.of(
            new Entry("b", RecordId.of(9), 2),
            new Entry("b", RecordId.of(-5), 1),
            new Entry("a", RecordId.of(3), 1),
            new Entry("b", RecordId.of(3), 1),
            new Entry("a", RecordId.of(256), 1));
    assertEquals(list, list.reversed().stream().sorted().toList());
  }
}
