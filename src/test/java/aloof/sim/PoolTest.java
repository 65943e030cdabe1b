package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.RecordId;
import java.util.List;
import org.junit.jupiter.api.Test;

class PoolTest {
  private final Pool pool = new Pool();

  PoolTest() {
    for (int id = 0; id <= 100; id++) {
      pool.put("bank-" + id % 3, RecordId.of(id), id, 0);
    }
  }

  private List<String> leaders() {
    return pool.list(4, 50).stream().map(e -> e.id().asLong() + ":" + (long) e.score()).toList();
  }

  @Test
  void theEndsOfALineLead() {
    assertEquals(List.of("0:1275", "100:1275", "1:1226", "99:1226"), leaders());
  }

  @Test
  void aTwinIsANeighborAtDistanceZero() {
    pool.put("bank-2", RecordId.of(101), 0, 0);
    assertEquals(List.of("100:1275", "99:1226", "0:1225", "101:1225"), leaders());
  }
}
