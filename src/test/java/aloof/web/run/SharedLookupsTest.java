package aloof.web.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedLookupsTest {
  private static final OptionalLong NEWEST = OptionalLong.empty();
  private static final OptionalLong RETIRED = OptionalLong.of(9);

  private final Simulation sim = new Simulation(1);
  private final SimProcess process = sim.process("gateway");
  private final List<List<String>> asked = new ArrayList<>();
  private final SharedLookups lookups =
      new SharedLookups(this::evenIds, () -> Schema.numbered(1, false), process);

  private List<String> evenIds(OptionalLong snapshot, List<String> ids) {
    if (snapshot.equals(RETIRED)) {
      throw new Refusal("It is retired.");
    }
    asked.add(List.copyOf(ids));
    process.sleep(Duration.ofSeconds(1));
    return ids.stream().filter(id -> Long.parseLong(id) % 2 == 0).distinct().toList();
  }

  private CompletableFuture<Optional<String>> find(OptionalLong snapshot, String id) {
    var found = process.fork("find", () -> lookups.find(snapshot, id));
    sim.runFor(Duration.ofMillis(100));
    return found;
  }

  @Test
  void thoseThatComeDuringOneShareTheNextAndNoneSpoilsAnother() {
    var first = find(NEWEST, "0");
    var odd = find(NEWEST, "1");
    var malformed = find(NEWEST, "x");
    var retired = find(RETIRED, "2");
    var even = find(NEWEST, "2");
    sim.runFor(Duration.ofSeconds(2));
    assertEquals(List.of(List.of("0"), List.of("1", "2")), asked);
    assertEquals(Optional.of("0"), first.resultNow());
    assertEquals(Optional.empty(), odd.resultNow());
    assertEquals(Optional.of("2"), even.resultNow());
    assertInstanceOf(Refusal.class, malformed.exceptionNow());
    assertEquals("It is retired.", retired.exceptionNow().getMessage());
  }
}
