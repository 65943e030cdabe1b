package aloof.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.gateway.HeldLink;
import aloof.gateway.LinkMeter;
import aloof.proto.BankRequest;
import aloof.proto.Question;
import aloof.proto.ToBank;
import aloof.rpc.Caller;
import aloof.rpc.Role;
import org.junit.jupiter.api.Test;

class LinkMeterTest {
  @Test
  void aMessageCountsOnlyForItsOwnRun() {
    var link = new HeldLink<ToBank>(new Caller(Role.GATEWAY, "a", "a-node"));
    LinkMeter meter = LinkMeter.atCoordinator();
    meter.count(link);
    assertEquals(meter.during(1), meter.during(2));
    var request = BankRequest.newBuilder().setQuestion(Question.newBuilder().setRun(2));
    ToBank message = ToBank.newBuilder().setSolve(request).build();
    meter.note(message);
    assertEquals(0, meter.during(2).received(), "It has yet to reach the socket.");
    link.send(message);
    assertEquals(0, meter.during(1).received());
    assertEquals(link.bytesSent(), meter.during(2).received());
  }
}
