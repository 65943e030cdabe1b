package aloof.sim;

import aloof.gateway.Gateway;
import aloof.gateway.TokenGate;
import aloof.model.Unavailable;
import aloof.proto.AccountsCommand;
import aloof.proto.NewRevocations;
import aloof.proto.TokenResumption;
import aloof.proto.TokenRevocation;
import aloof.sim.World.Site;
import aloof.web.http.Authenticator;
import aloof.web.state.Account;
import aloof.web.state.Tokens;
import aloof.web.state.WebState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A bank's administrator, who issues and revokes tokens and runs {@code aloof token resume}. */
final class TokenKeeper {
  private record Token(String holder) {
    String secret() {
      return Tokens.derive("administrator", holder);
    }

    String id() {
      return Account.idOf(Tokens.hash(secret()));
    }
  }

  private final Trial trial;
  private final Simulation sim;
  private final Site site;
  private final Disasters disasters;

  /** Their revocation was confirmed, so no gateway may ever honor them again. */
  private final List<Token> revoked = new ArrayList<>();

  private int issued;

  TokenKeeper(Trial trial, Site site, Disasters disasters) {
    this.trial = trial;
    this.sim = trial.sim;
    this.site = site;
    this.disasters = disasters;
  }

  /** All machines restart without a link, perhaps on folders from before a revocation. */
  void revokeAndRestart() {
    Token good = issue();
    Token stolen = issue();
    SiteImage before = disasters.takeImage();
    disasters.keepImage();
    revoke(stolen);

    Runnable mend = disasters.cutOff(site);
    boolean putBack = sim.chance(0.6);
    if (putBack) {
      disasters.putBack(before, false);
    } else {
      site.hosts.forEach(Host::kill);
      Disasters.started(site);
    }
    sim.runFor(sim.millis(0, 20_000));
    sim.check(honoring(good) == 0, "%s honors a token before its link or anyone's word", site.name);
    if (sim.chance(0.75)) {
      resume(putBack ? List.of(stolen) : List.of());
      awaitHonored(good);
      checkRevoked();
    }
    mend.run();
    awaitHonored(good);
    sim.check(confirms(revocationOf(stolen)), "A linked bank can't confirm a revocation");
  }

  private void resume(List<Token> lost) {
    sim.mark(lost.isEmpty() ? "tokens resumed" : "tokens resumed with a revocation");
    var word = TokenResumption.newBuilder();
    lost.forEach(token -> word.addRevoke(sim.chance(0.5) ? token.id() : token.holder()));
    trial.expect("a leader", () -> site.gateways.values().stream().anyMatch(Gateway::active));
    // These requests wait at the gate as it opens.
    var thief = trial.fork(() -> lost.forEach(this::tryRevoked));
    NewRevocations made =
        command(process -> site.askGateways(process, TokenGate.VOUCH, word.build()));
    trial.finish("a thief's requests", List.of(thief));
    sim.check(lost.isEmpty() || !confirms(made), "A revocation was confirmed without a link");
    if (site.gateways.size() > 1) {
      // It has to learn the word from the others.
      sim.runFor(Duration.ofSeconds(5));
      Host restarted = trial.world.host(anyGateway());
      restarted.kill();
      restarted.start();
    }
  }

  private Token issue() {
    Token token = new Token("holder " + ++issued);
    change(
        AccountsCommand.newBuilder()
            .setCreate(Tokens.stored(token.secret(), token.holder(), List.of(), SimProcess.EPOCH)));
    return token;
  }

  private void revoke(Token token) {
    change(
        AccountsCommand.newBuilder()
            .setRevoke(
                TokenRevocation.newBuilder()
                    .setHash(Tokens.hash(token.secret()))
                    .setRevokedMillis(trial.driver.now().toEpochMilli())));
    sim.check(confirms(revocationOf(token)), "A linked bank can't confirm a revocation");
    revoked.add(token);
  }

  private static NewRevocations revocationOf(Token token) {
    return NewRevocations.newBuilder().addTokens(HexFormat.fromHexDigitsToLong(token.id())).build();
  }

  private void change(AccountsCommand.Builder command) {
    Function<WebState, Boolean> change =
        state -> {
          state.changeAccounts(command, () -> {});
          return true;
        };
    trial.perform(
        "a change of tokens",
        () -> {
          while (at(anyGateway(), change).isEmpty()) {
            trial.driver.sleep(Duration.ofSeconds(1));
          }
        });
  }

  private boolean confirms(NewRevocations made) {
    return command(
        process -> {
          try {
            site.confirmRevocations(process, made);
            return true;
          } catch (Unavailable _) {
            return false;
          }
        });
  }

  private <T> T command(Function<SimProcess, T> program) {
    SimProcess process = sim.process(site.name + "-administrator");
    var result = process.fork("command", () -> program.apply(process));
    trial.finish("the administrator's command", List.of(result));
    return result.join();
  }

  /** Tries every revoked token at every gateway. */
  void checkRevoked() {
    revoked.forEach(token -> trial.perform("a thief's requests", () -> tryRevoked(token)));
  }

  /** For a client's script. */
  void tryARevokedToken() {
    if (!revoked.isEmpty()) {
      tryRevoked(sim.pick(revoked));
    }
  }

  private void tryRevoked(Token token) {
    for (String member : List.copyOf(site.gateways.keySet())) {
      sim.check(!honors(member, token), "%s honors a revoked token", member);
      sim.mark("revoked token tried");
    }
  }

  private void awaitHonored(Token token) {
    trial.perform(
        "the wait of a good token",
        () -> {
          while (!site.gateways.keySet().stream().allMatch(member -> honors(member, token))) {
            trial.driver.sleep(Duration.ofSeconds(1));
          }
        });
  }

  private long honoring(Token token) {
    return trial.obtain(
        "a token's requests",
        () -> site.gateways.keySet().stream().filter(member -> honors(member, token)).count());
  }

  /** What the HTTP API decides. */
  private boolean honors(String member, Token token) {
    Gateway gateway = site.gateways.get(member);
    return gateway != null
        && at(
                member,
                state ->
                    new Authenticator(state, gateway.tokens()::requireOpen)
                            .identify(token.secret())
                            .isPresent()
                        && gateway.closed().isEmpty())
            .orElse(false);
  }

  private String anyGateway() {
    return sim.pick(List.copyOf(site.gateways.keySet()));
  }

  /** Runs a request in a gateway's process. Empty if it gave no answer. */
  private <T> Optional<T> at(String member, Function<WebState, T> request) {
    WebState state = site.webStates.get(member);
    return trial.analyst.atAMember(member, () -> request.apply(state));
  }
}
