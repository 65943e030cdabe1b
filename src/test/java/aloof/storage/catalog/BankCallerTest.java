package aloof.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogUpdate;
import aloof.proto.PieceFile;
import aloof.proto.PutReply;
import aloof.proto.PutRequest;
import aloof.proto.RoomReply;
import aloof.rpc.Caller;
import aloof.rpc.Role;
import aloof.sim.SimNetwork;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.testing.SlowStart;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A caller and a machine that takes 20 s for each piece. All times are simulated. */
class BankCallerTest {
  private final Simulation sim = new Simulation(1);
  private final SimNetwork network = new SimNetwork(sim);
  private final SimProcess node = sim.process("node");
  private final SimProcess loader = sim.process("loader");
  private final BankCaller peers =
      new BankCaller(
          () -> List.of("node"),
          network.attach(loader, "loader", new Caller(Role.CLIENT, "bank", "loader")),
          loader);
  private int pings;
  private int roomRequests;

  @BeforeEach
  void serve() {
    var port = network.attach(node, "node", new Caller(Role.NODE, "bank", "node"));
    port.serve(
        BankCalls.PING,
        (_, nothing) -> {
          pings++;
          return nothing;
        });
    port.serve(BankCalls.ROOM, (_, _) -> RoomReply.newBuilder().setLease(++roomRequests).build());
    port.serve(
        BankCalls.PUT,
        (_, _) -> {
          node.sleep(Duration.ofSeconds(20));
          return PutReply.getDefaultInstance();
        });
  }

  private List<CompletableFuture<PutReply>> put(int count, int bytes) {
    var file = PieceFile.newBuilder().setUnpackedBytes(bytes).build();
    return Stream.generate(() -> PutRequest.newBuilder().addFiles(file))
        .limit(count)
        .map(put -> loader.fork("put", () -> peers.put("node", put, () -> false)))
        .toList();
  }

  @Test
  void aCallersOwnStallSpendsNoneOfItsPatience() {
    var direct = network.attach(loader, "slow", new Caller(Role.CLIENT, "bank", "slow"));
    var starting = new SlowStart(direct, loader, BankCaller.PATIENCE);
    var slow = new BankCaller(() -> List.of("node"), starting, loader);
    var answer = loader.fork("ask", () -> slow.askCatalog(BankCalls.PING, BankCalls.VOID));
    sim.runFor(Duration.ofMinutes(1));
    assertEquals(BankCalls.VOID, answer.getNow(null));
  }

  @Test
  void waitingCallsShareTheirPings() {
    var replies = put(16, 1000);
    sim.runFor(Duration.ofSeconds(21));
    assertTrue(
        replies.stream().allMatch(reply -> reply.state() == CompletableFuture.State.SUCCESS));
    assertEquals(4, pings);
  }

  @Test
  void allCallsGiveUpASilentMachineThoughItAnsweredJustBefore() {
    put(1, 1000);
    sim.runFor(Duration.ofSeconds(21));
    node.pause();
    var small = put(4, 1000);
    var large = put(1, 2 << 20);
    sim.runFor(Duration.ofMillis(4600));
    assertTrue(small.stream().allMatch(CompletableFuture::isCompletedExceptionally));
    sim.runFor(Duration.ofSeconds(1));
    assertTrue(large.getFirst().isCompletedExceptionally());
  }

  /** Two members that answer with their number. */
  private BankCaller callerOf(List<SimProcess> members) {
    List<String> names = List.of("first", "second");
    for (int m = 0; m < names.size(); m++) {
      var update =
          CatalogUpdate.newBuilder().setHead(CatalogHead.newBuilder().setRevision(m)).build();
      network
          .attach(members.get(m), names.get(m), new Caller(Role.NODE, "bank", names.get(m)))
          .serve(BankCalls.QUERY, (_, _) -> update);
    }
    return new BankCaller(
        () -> names,
        network.attach(loader, "reader", new Caller(Role.NODE, "bank", "reader")),
        loader);
  }

  private int answering(BankCaller caller) {
    var reply = loader.fork("read", () -> caller.readCatalog(CatalogQuery.getDefaultInstance()));
    sim.runFor(Duration.ofSeconds(1));
    return (int) reply.resultNow().getHead().getRevision();
  }

  @Test
  void aReadOfTheCatalogDoesNotWaitForASilentMemberToBeGivenUp() {
    List<SimProcess> members = List.of(sim.process("first"), sim.process("second"));
    BankCaller caller = callerOf(members);
    int favorite = answering(caller);
    members.get(favorite).pause();
    assertEquals(1 - favorite, answering(caller));
    assertFalse(caller.suspectsAny());
  }

  @Test
  void aMemberIsAskedLastWhileItIsSlow() {
    BankCaller caller = callerOf(List.of(sim.process("first"), sim.process("second")));
    int favorite = answering(caller);
    String name = favorite == 0 ? "first" : "second";
    caller.noteSlow(List.of(name));
    assertEquals(1 - favorite, answering(caller));
    caller.noteSlow(List.of());
    assertEquals(favorite, answering(caller));
  }

  @Test
  void onlyWhatExceedsThreeMebibytesUnderWayAsksForRoom() {
    for (int turn = 1; turn <= 2; turn++) {
      put(5, 1 << 20);
      sim.runFor(Duration.ofSeconds(30));
      assertEquals(2 * turn, roomRequests);
    }
  }
}
