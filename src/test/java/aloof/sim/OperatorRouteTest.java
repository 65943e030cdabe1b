package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.ConsortiumClient;
import aloof.proto.Question;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An operator whose machine reaches only the coordinators that don't lead. */
class OperatorRouteTest {
  private final Line line = new Line(1, Question.Method.LADDER);

  @Test
  void herRequestsArePassedOnAndOnlyTheFirstIsDelayed() {
    SimProcess machine = line.sim.process("far operator");
    ConsortiumClient operator = line.world.operator(machine);
    line.list();
    String leader = operator.overview().getLeader();
    line.world.network.cut(machine.name(), leader);
    assertEquals(1, operator.runs(9).size());
    long start = machine.nanos();
    assertEquals(leader, operator.overview().getLeader());
    assertTrue(machine.nanos() - start < Duration.ofSeconds(1).toNanos());
  }
}
