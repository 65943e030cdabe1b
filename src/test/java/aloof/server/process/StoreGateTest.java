package aloof.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Unavailable;
import aloof.proto.TrustNote;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Credentials;
import aloof.rpc.Role;
import aloof.sim.SimNetwork;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.storage.catalog.BankCalls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StoreGateTest {
  @Test
  void aGivenOutKeyReadsAStoreOnlyOnAGatewaysWordWhichBringsItsRevocations() {
    var sim = new Simulation(1);
    var network = new SimNetwork(sim);
    SimProcess process = sim.process("bank");
    Authority authority = Authority.create("north");
    Credentials member = authority.credentials(new Caller(Role.GATEWAY, "north", "member"));
    Credentials node = authority.credentials(new Caller(Role.NODE, "north", "node"));
    var ofMember = network.attach(process, "member:1", member.self());
    var ofNode = network.attach(process, "node:1", node.self());
    var admits = new AtomicBoolean();
    new StoreGate(member, List::of, ofMember, process)
        .answerNodes(
            ofMember,
            () -> {
              if (!admits.get()) {
                throw new Unavailable("Shut.");
              }
            });
    var gate = new StoreGate(node, () -> List.of("member:1"), ofNode, process);
    gate.watch(ofNode).serve(BankCalls.FIND, (_, _) -> BankCalls.FIND.reply());
    gate.watch(ofNode).serve(BankCalls.PUT, (_, _) -> BankCalls.PUT.reply());

    assertThrows(Unavailable.class, () -> gate.admit(BankCalls.FIND));
    // A restore stores its pieces before there can be a link.
    gate.admit(BankCalls.PUT);

    var notes = List.of(authority.sign(TrustNote.getDefaultInstance()));
    member.learn(notes);
    admits.set(true);
    gate.admit(BankCalls.FIND);
    assertEquals(notes, node.trust().notes());

    admits.set(false);
    sim.runFor(Duration.ofSeconds(6));
    assertThrows(Unavailable.class, () -> gate.admit(BankCalls.FIND));
  }
}
