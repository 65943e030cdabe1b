package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.RunRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs in a bank that is so large that its gateways hold no records. */
class SparedMembersTest {
  @Test
  void listsAreExactAlsoWhenAGatewayAndANodeAreLost() {
    Line line = new Line(1, List.of(48, 1, 1));
    List<Host> hosts = line.bank().hosts;
    assertEquals(Line.LEADERS, line.list());
    line.perform(line::loadOutlier);
    hosts.subList(0, 3).forEach(member -> assertEquals(0, member.disk.names().size()));

    RunRecord run = line.start(Analyst.LONG_DEADLINE);
    hosts.get(0).cutPower();
    hosts.get(7).cutPower();
    assertTrue(line.list(run).startsWith("101:46225 0:1275 100:1275"));
  }
}
