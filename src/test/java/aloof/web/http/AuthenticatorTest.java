package aloof.web.http;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.AccountsCommand;
import aloof.proto.HttpsConfig;
import aloof.raft.BulkFiles;
import aloof.raft.MemoryFiles;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.web.state.Tokens;
import aloof.web.state.WebState;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A gateway whose clock differs from that of the other two. */
class AuthenticatorTest implements ReplicatedLog {
  private final Simulation simulation = new Simulation(1);
  private final SimProcess gateway = simulation.process("gateway");
  private Duration ownLead = Duration.ZERO;

  private Instant trueTime() {
    return gateway.now().minus(ownLead);
  }

  private boolean honorsATokenWith(Duration left) {
    WebState state = new WebState(this, gateway, HttpsConfig.getDefaultInstance());
    gateway.start("clocks", state::compareClocksForever);
    simulation.runFor(Duration.ofSeconds(1));
    String secret = Tokens.generate();
    var token =
        Tokens.stored(secret, "Ana", List.of(), trueTime())
            .setExpiresMillis(trueTime().plus(left).toEpochMilli());
    state.accounts.apply(1, AccountsCommand.newBuilder().setCreate(token).build().toByteString());
    var account = gateway.fork("request", () -> new Authenticator(state).identify(secret));
    assertTrue(simulation.runUntil(account::isDone, Duration.ofMinutes(1)));
    return account.join().isPresent();
  }

  @Test
  void aFastClockEndsNoToken() {
    ownLead = Duration.ofHours(20);
    assertTrue(honorsATokenWith(Duration.ofHours(1)));
  }

  @Test
  void aSlowClockRevivesNone() {
    ownLead = Duration.ofHours(-20);
    assertFalse(honorsATokenWith(Duration.ofHours(-1)));
  }

  @Override
  public Map<Integer, Instant> peerClocks(Duration timeout) {
    return Map.of(1, trueTime(), 2, trueTime());
  }

  @Override
  public void register(StateMachine machine) {}

  @Override
  public BulkFiles files(String machine) {
    return new MemoryFiles();
  }

  @Override
  public ByteString submit(StateMachine machine, int level, ByteString command, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void catchUp(Duration timeout) {}

  @Override
  public long leaderTerm() {
    return 0;
  }

  @Override
  public Optional<String> leader() {
    return Optional.empty();
  }
}
