package aloof.server.monitoring;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Seating;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  @Test
  void aMovedMemberIsNoPlainNodeWhileItsSeatIsAtItsOldHost() {
    var seating = Seating.newBuilder().setVersion(1);
    seating.addHoldersBuilder().setName("moved").setAddress("old:7400");
    assertEquals(
        Optional.of("It has yet to take its seat, which is at old:7400."),
        Readiness.lackingSeat("moved", seating.build()));
    assertEquals(Optional.empty(), Readiness.lackingSeat("plain", seating.build()));
  }
}
