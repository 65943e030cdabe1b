package aloof.node;

import aloof.proto.BankMachine;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.rpc.Network;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Placement;
import aloof.task.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Calls that ask for nothing and carry no record, which ready a node's transport for a run. */
record Greetings(Placement placement, Network network, Scheduler scheduler) {
  /** A method is compiled after some hundred uses, and not every call takes every path. */
  private static final int BURSTS = 100;

  private static final int CALLS_A_BURST = 16;

  /** Handshakes with 59 peers take a fresh process seconds. */
  void toPeers() {
    for (BankMachine peer : placement.candidates(0)) {
      var _ = greet(peer.getName());
    }
  }

  /** Has the code of calls and TLS compiled, which a first run in a large bank would wait for. */
  void toItself(String self, BooleanSupplier inTheWay) {
    for (int burst = 0; burst < BURSTS && !inTheWay.getAsBoolean(); burst++) {
      Stream.generate(() -> greet(self)).limit(CALLS_A_BURST).toList().forEach(scheduler::join);
    }
  }

  private CompletableFuture<ShardReply> greet(String node) {
    return BankCalls.solve(network, placement, node, ShardRequest.getDefaultInstance());
  }
}
