package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Question;
import aloof.proto.RunRecord;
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

  private Host leadingCoordinator() {
    return line.world.host(line.world.ledger.leader().orElseThrow());
  }

  private void assertARunCommits() {
    assertEquals(Line.LEADERS, line.list(line.start(Duration.ofMinutes(2))));
  }

  @Test
  void anotherGatewayTakesTheLinkFromOneThatReachesNoCoordinator() {
    line.world.coordinators.forEach(coordinator -> cut(leader, coordinator));
    assertARunCommits();
  }

  @Test
  void anotherGatewayTakesTheLinkFromOneThatMissesOnlyTheLeadingCoordinator() {
    Host coordinator = leadingCoordinator();
    cut(leader, coordinator);
    assertARunCommits();
    assertEquals(coordinator, leadingCoordinator());
  }

  @Test
  void anotherCoordinatorTakesTheLeadFromOneThatABankCannotReach() {
    Host coordinator = leadingCoordinator();
    line.bank().hosts.forEach(host -> cut(host, coordinator));
    assertARunCommits();
  }

  @Test
  void aBankThatIsCutOffAltogetherCostsNoElection() {
    line.bank().hosts.forEach(host -> line.world.coordinators.forEach(other -> cut(host, other)));
    assertEquals(
        RunRecord.Status.INCOMPLETE,
        line.await(line.start(Duration.ofMinutes(2))).run().getStatus());
    assertEquals(0, line.sim.marks().getOrDefault("resignation", 0L));
  }

  @Test
  void aRunGoesAroundTwoNodesThatCannotReachEachOther() {
    var others = line.bank().hosts.stream().filter(host -> !host.equals(leader)).toList();
    cut(others.get(0), others.get(1));
    assertARunCommits();
  }
}
