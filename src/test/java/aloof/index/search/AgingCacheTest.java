package aloof.index.search;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.junit.jupiter.api.Test;

class AgingCacheTest {
  @Test
  void takesNothingLargerOnceFull() {
    AgingCache<String, Integer> shelf = new AgingCache<>(1000, bytes -> bytes);
    shelf.put("a", 1000);
    shelf.put("b", 1);
    shelf.put("a", 2000);
    assertNull(shelf.get("b"));
    assertEquals(1000, shelf.get("a"));
    shelf.put("a", 10);
    shelf.put("b", 1);
    assertEquals(10, shelf.get("a"));
    assertEquals(1, shelf.get("b"));
  }
}
