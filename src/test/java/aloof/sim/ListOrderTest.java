package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.ChangeSettings;
import aloof.proto.Question;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A list column is read only in the order that the ledger has in force. */
class ListOrderTest {
  private static final List<String> IN_FORCE = Schema.numbered(40, false).names();

  private final Line line = new Line(1, Question.Method.LADDER);

  private String obstacle(List<String> names, boolean beforeJoining) {
    SimProcess loader = line.sim.process("loader");
    var answer =
        loader.fork(
            "confirm",
            () -> {
              try {
                line.bank().confirmer(loader, beforeJoining).confirmOrder(names);
                return "";
              } catch (Unavailable e) {
                return e.getMessage();
              }
            });
    assertTrue(line.sim.runUntil(answer::isDone, Duration.ofMinutes(2)));
    return answer.join();
  }

  @Test
  void anotherOrderIsNotConfirmed() {
    assertEquals("", obstacle(IN_FORCE, false));
    assertTrue(obstacle(IN_FORCE.reversed(), false).contains("had not yet heard"));
  }

  @Test
  void newFeaturesAreConfirmedOnlyInTheAnnouncedOrder() {
    Schema announced = Schema.numbered(42, false);
    Analyst analyst = line.trial.analyst;
    var change =
        ChangeSettings.newBuilder()
            .setKey(analyst.client().newKey())
            .setSchema(announced.toMessage())
            .build();
    line.perform(() -> analyst.persist(() -> analyst.client().change(change)));
    assertEquals("", obstacle(IN_FORCE, false));
    assertEquals("", obstacle(announced.names(), false));
    List<String> withdrawn = new ArrayList<>(announced.names());
    Collections.swap(withdrawn, 40, 41);
    assertTrue(obstacle(withdrawn, false).contains("had not yet heard"));
  }

  @Test
  void aMemberWithoutALinkCannotKnowTheOrder() {
    line.list();
    line.world.coordinators.forEach(Host::kill);
    assertTrue(obstacle(IN_FORCE, true).startsWith("Nothing is stored"));
  }

  @Test
  void followersPassTheQuestionOnToALeaderOutOfReach() {
    line.world.network.cut("loader", line.bank().group.leader().orElseThrow());
    assertEquals("", obstacle(IN_FORCE, false));
    assertTrue(obstacle(IN_FORCE.reversed(), false).contains("had not yet heard"));
  }
}
