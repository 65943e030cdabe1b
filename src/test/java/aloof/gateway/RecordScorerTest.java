package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.ledger.History;
import aloof.ledger.ScoreRules;
import aloof.model.Busy;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.ScoreRequest;
import aloof.raft.MemoryFiles;
import aloof.raft.MemoryLog;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import com.google.protobuf.Message;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecordScorerTest {
  private static final class FullLedger implements Network {
    @Override
    public <Q extends Message, R extends Message> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      return CompletableFuture.failedFuture(new Refusal(ScoreRules.NO_ROOM));
    }
  }

  @Test
  void aLedgerThatStaysFullMeansAskAgainAndNotBadInput() {
    SimProcess gateway = new Simulation(1).process("gateway");
    var config =
        new Gateway.Config(
            "a",
            Schema.numbered(2, false),
            List::of,
            List.of("c"),
            OptionalLong.empty(),
            false,
            Path.of("unused"));
    var consortium = new ConsortiumClient(new FullLedger(), config.coordinators(), gateway);
    var scorer =
        new RecordScorer(
            config,
            config::schema,
            new MemoryLog(),
            new History(new MemoryFiles()),
            consortium,
            null,
            gateway);
    gateway.start("deal", scorer::dealForever);
    var request = ScoreRequest.newBuilder().setKey("k").addIds("1").setDeadlineMillis(1000).build();

    assertThrows(Busy.class, () -> scorer.score(request));
  }
}
