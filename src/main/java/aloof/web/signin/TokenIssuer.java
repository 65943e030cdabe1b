package aloof.web.signin;

import aloof.model.Refusal;
import aloof.proto.AccountsCommand;
import aloof.proto.AuditorToken;
import aloof.proto.AuditorTokenOrder;
import aloof.proto.StoredToken;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.web.http.HttpLimits;
import aloof.web.state.Account;
import aloof.web.state.StaffRole;
import aloof.web.state.Tokens;
import aloof.web.state.WebState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes a bank's tokens, for callers whose right to them has been checked. */
public record TokenIssuer(WebState state) {
  /** An auditor's key gets an auditor's token, so the first one needs no operator. */
  public static final Method<AuditorTokenOrder, AuditorToken> FOR_AUDITOR =
      new Method<>(
          "web.AuditorToken",
          AuditorTokenOrder.getDefaultInstance(),
          AuditorToken.getDefaultInstance(),
          Set.of(Role.AUDITOR));

  private static final int MAX_DAYS = 3650;

  public void serve(Endpoint endpoint) {
    endpoint.serve(
        FOR_AUDITOR,
        (caller, order) -> {
          String secret = Tokens.generate();
          Integer days = order.hasDays() ? order.getDays() : null;
          Account account =
              issue(
                  secret,
                  order.getName(),
                  List.of(StaffRole.AUDITOR),
                  days,
                  caller.name() + " (key)",
                  () -> {});
          return AuditorToken.newBuilder().setSecret(secret).setId(account.id()).build();
        });
  }

  /**
   * @param checkIssuer throws if the issuer's own token has ended
   */
  Account issue(
      String secret,
      String holder,
      List<StaffRole> roles,
      @Nullable Integer days,
      String by,
      Runnable checkIssuer) {
    String name = holder.strip();
    if (name.isEmpty()
        || name.length() > HttpLimits.NAME_CHARACTERS
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new Refusal("A token needs its holder's name: 1 to 100 printable characters.");
    }
    Instant now = state.now();
    StoredToken.Builder token = Tokens.stored(secret, name, roles, now).setCreatedBy(by);
    if (days != null) {
      if (days < 1 || days > MAX_DAYS) {
        throw new Refusal("A token can expire in 1 to 3,650 days.");
      }
      token.setExpiresMillis(now.plus(Duration.ofDays(days)).toEpochMilli());
    }
    state.changeAccounts(AccountsCommand.newBuilder().setCreate(token), checkIssuer);
    return state.accounts.byHash(token.getHash()).orElseThrow();
  }
}
