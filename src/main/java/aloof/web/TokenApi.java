package aloof.web;

import static aloof.web.StaffRole.AUDITOR;
import static aloof.web.StaffRole.OPERATOR;

import aloof.model.Refusal;
import aloof.proto.AccountsCommand;
import aloof.proto.StoredToken;
import aloof.proto.TokenRevocation;
import aloof.raft.FeatureLevel;
import aloof.task.Scheduler;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import io.helidon.http.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Issuing and revoking tokens. */
record TokenApi(WebState state, Scheduler scheduler) {
  private static final int MAX_DAYS = 3650;

  record TokenRequest(
      @JsonPropertyDescription("Its holder, in up to 100 characters.") String name,
      List<StaffRole> roles,
      @JsonPropertyDescription("1 to 3,650. By default it never expires.")
          @Nullable Integer expiresInDays) {}

  record NewToken(@JsonPropertyDescription("The secret.") String token, Account account) {}

  record IssuedTokens(List<Account> tokens) {}

  List<Route> routes() {
    return List.of(
        Route.of("GET /v1/tokens", "Lists all tokens ever issued here.", OPERATOR, AUDITOR)
            .answers(IssuedTokens.class, _ -> tokens()),
        Route.of("POST /v1/tokens", "Issues a token. Its secret is shown only once.", OPERATOR)
            .body(TokenRequest.class)
            .status(Status.CREATED_201)
            .answers(NewToken.class, this::create),
        Route.of("DELETE /v1/tokens/{token}", "Revokes a token for good.", OPERATOR)
            .answers(Account.class, this::revoke));
  }

  private IssuedTokens tokens() {
    state.freshness.current();
    return new IssuedTokens(state.accounts.all());
  }

  private NewToken create(Call call) {
    TokenRequest request = call.json(TokenRequest.class);
    String name = request.name().strip();
    if (name.isEmpty()
        || name.length() > HttpLimits.NAME_CHARACTERS
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new Refusal("A token needs its holder's name: 1 to 100 printable characters.");
    }
    List<StaffRole> roles = request.roles();
    if (roles.isEmpty() || roles.stream().anyMatch(Objects::isNull)) {
      throw new Refusal("A token needs roles: analyst, loader, operator or auditor.");
    }
    String secret = Tokens.generate();
    Instant now = scheduler.now();
    StoredToken.Builder token =
        Tokens.stored(secret, name, roles, now).setCreatedBy(call.account().name());
    Integer days = request.expiresInDays();
    if (days != null) {
      if (days < 1 || days > MAX_DAYS) {
        throw new Refusal("A token can expire in 1 to 3,650 days.");
      }
      token.setExpiresMillis(now.plus(Duration.ofDays(days)).toEpochMilli());
    }
    state.commit(
        state.accounts, FeatureLevel.FIRST, AccountsCommand.newBuilder().setCreate(token).build());
    return new NewToken(secret, state.accounts.byHash(token.getHash()).orElseThrow());
  }

  private Account revoke(Call call) {
    state.freshness.current();
    String id = call.path("token");
    String hash =
        state.accounts.hashOf(id).orElseThrow(() -> Problem.notFound("No token has this id."));
    Instant now = scheduler.now();
    if (state.accounts.all().stream()
        .noneMatch(
            other ->
                !other.id().equals(id) && other.validAt(now) && other.roles().contains(OPERATOR))) {
      throw new Problem(
          Status.CONFLICT_409, "This is the bank's last operator token. Issue another one first.");
    }
    TokenRevocation.Builder revocation =
        TokenRevocation.newBuilder()
            .setHash(hash)
            .setRevokedBy(call.account().name())
            .setRevokedMillis(now.toEpochMilli());
    state.commit(
        state.accounts,
        FeatureLevel.FIRST,
        AccountsCommand.newBuilder().setRevoke(revocation).build());
    return state.accounts.byHash(hash).orElseThrow();
  }
}
