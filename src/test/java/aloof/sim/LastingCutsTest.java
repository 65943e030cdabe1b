package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Question;
import aloof.testing.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One machine's route is wrong, and stays so. */
class LastingCutsTest {
  private final Line line = new Line(1, Question.Method.LADDER);
  private final Host leader = line.world.host(line.bank().group.leader().orElseThrow());

  private void cut(Host one, Host other) {
    line.world.network.cut(one.name, other.name);
    line.world.network.cut(other.name, one.name);
  }

  private void assertARunCommits() {
    assertEquals(Line.LEADERS, line.list(line.start(Duration.ofMinutes(2))));
  }

  @Test
  @KnownBug("core-cut-off-gateway-keeps-the-lead")
  void anotherGatewayTakesTheLinkFromOneThatReachesNoCoordinator() {
    line.world.coordinators.forEach(coordinator -> cut(leader, coordinator));
    assertARunCommits();
  }

  @Test
  @KnownBug("history-two-nodes-cut-stall-all-runs")
  void aRunGoesAroundTwoNodesThatCannotReachEachOther() {
    var others = line.bank().hosts.stream().filter(host -> !host.equals(leader)).toList();
    cut(others.get(0), others.get(1));
    assertARunCommits();
  }
}
