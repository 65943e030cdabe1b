package aloof.storage.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class RelayChooserTest {
  private static final List<String> HOLDERS = List.of("a", "b", "c");

  private final RelayChooser chooser = new RelayChooser();

  @Test
  void theFirstHolderRelaysUnlessItIsKnownToBeMuchSlower() {
    chooser.note("c", 100);
    assertEquals("a", chooser.choose(HOLDERS, _ -> false));
    chooser.note("a", 120);
    assertEquals("a", chooser.choose(HOLDERS, _ -> false));
    chooser.note("a", 200);
    assertEquals("c", chooser.choose(HOLDERS, _ -> false));
  }

  @Test
  void aMemberRelaysOnlyAmongMembers() {
    chooser.note("a", 10);
    chooser.note("b", 1000);
    assertEquals("b", chooser.choose(HOLDERS, "a"::equals));
    assertEquals("a", chooser.choose(HOLDERS, _ -> true));
  }
}
