package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Schema;
import aloof.proto.PutOutcome;
import aloof.proto.PutReply;
import aloof.proto.PutRequest;
import aloof.rpc.Caller;
import aloof.rpc.Role;
import aloof.sim.SimProcess;
import aloof.storage.catalog.BankCaller;
import java.util.List;
import org.junit.jupiter.api.Test;

class PieceServiceTest {
  @Test
  void aRelayToAnUnknownMachineCountsAsUnanswered() {
    SimBank bank = new SimBank(1, 3, Schema.numbered(2, false));
    SimProcess loader = bank.sim.process("loader");
    var port = bank.network.attach(loader, "loader", new Caller(Role.CLIENT, bank.name, "loader"));
    var put = PutRequest.newBuilder();
    put.addRelaysBuilder().setMachine(bank.name(3));

    PutReply reply = new BankCaller(List::of, port, loader).put(bank.name(0), put, () -> false);

    assertEquals(List.of(PutOutcome.PUT_UNANSWERED), reply.getRelayedList());
  }
}
