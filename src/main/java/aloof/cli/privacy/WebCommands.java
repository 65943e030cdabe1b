package aloof.cli.privacy;

import aloof.cli.common.ClusterOption;
import aloof.gateway.LoadConfirmer;
import aloof.gateway.TokenGate;
import aloof.model.Refusal;
import aloof.proto.AuditorToken;
import aloof.proto.AuditorTokenOrder;
import aloof.proto.NewRevocations;
import aloof.proto.TokenResumption;
import aloof.rpc.Network;
import aloof.server.setup.ClusterFolder;
import aloof.web.http.ApiClient;
import aloof.web.signin.TokenIssuer;
import aloof.web.state.Tokens;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands for a bank's tokens. They use its HTTP API, as any other client would. */
public final class WebCommands {
  public static final List<Class<?>> ALL = List.of(Token.class);

  private static final String TOKEN = "ALOOF_TOKEN";

  private WebCommands() {}

  /** Which bank to ask. The token is never an option, because other users can read those. */
  static final class Api {
    @Mixin ClusterOption cluster = new ClusterOption();

    @Option(names = "--bank", required = true, paramLabel = "NAME", description = "The bank.")
    String bank = "";

    /** Empty unless the folder has an auditor's key, and no token is named to act with. */
    Optional<AuditorToken> issueWithKey(AuditorTokenOrder order) {
      try (ClusterFolder folder = cluster.open()) {
        return System.getenv(TOKEN) == null && folder.hasAuditorKey(bank)
            ? Optional.of(
                folder.askMembers(bank, folder.auditor(bank), TokenIssuer.FOR_AUDITOR, order))
            : Optional.empty();
      }
    }

    JsonNode call(String method, String path, Map<String, Object> body) {
      try (ClusterFolder folder = cluster.open()) {

        String token =
            Optional.ofNullable(System.getenv(TOKEN))
                .or(() -> folder.token(bank))
                .orElseThrow(() -> new Refusal("Set ALOOF_TOKEN to your token of " + bank + "."));
        try (ApiClient client = folder.api(bank, token.strip())) {
          return client.call(method, path, body);
        }
      }
    }
  }

  @Command(
      name = "token",
      description = "Issues, lists and revokes a bank's personal tokens.",
      footer =
          "You act with the token in ALOOF_TOKEN, or else with the one in the cluster folder. An auditor's key in that folder can issue auditors' tokens.")
  static final class Token {
    @Command(name = "create", description = "Issues a token and prints it. It is shown only once.")
    void create(
        @Mixin Api api,
        @Option(names = "--name", required = true, paramLabel = "NAME", description = "Its holder.")
            String name,
        @Option(
                names = "--role",
                required = true,
                split = ",",
                paramLabel = "ROLE",
                description = "analyst, loader, operator or auditor.")
            List<String> roles,
        @Option(names = "--days", paramLabel = "N", description = "Makes it expire after N days.")
            @Nullable Integer days) {
      Map<String, Object> body = new LinkedHashMap<>(Map.of("name", name, "roles", roles));
      AuditorTokenOrder.Builder order = AuditorTokenOrder.newBuilder().setName(name);
      if (days != null) {
        body.put("expiresInDays", days);
        order.setDays(days);
      }
      Optional<AuditorToken> byKey =
          roles.equals(List.of("auditor")) ? api.issueWithKey(order.build()) : Optional.empty();
      if (byKey.isPresent()) {
        System.err.println(byKey.get().getId() + "  " + name + "  auditor");
        System.out.println(byKey.get().getSecret());
        return;
      }
      JsonNode issued = api.call("POST", "/v1/tokens", body);
      System.err.println(line(issued.path("account")));
      System.out.println(issued.path("token").asString());
    }

    @Command(name = "list", description = "Lists all tokens, without their secrets.")
    void list(
        @Mixin Api api, @Option(names = "--json", description = "Prints JSON.") boolean json) {
      JsonNode answer = api.call("GET", "/v1/tokens", Map.of());
      if (json) {
        System.out.println(answer);
      } else {
        answer.path("tokens").forEach(account -> System.out.println(line(account)));
      }
    }

    @Command(name = "revoke", description = "Revokes a token for good.")
    void revoke(
        @Mixin Api api,
        @Parameters(paramLabel = "ID", description = "Its id, as the list shows it.") String id) {
      if (!id.matches("[0-9a-f]{12}")) {
        throw new Refusal("A token's id is 12 hexadecimal digits; `aloof token list` shows them.");
      }
      System.out.println(line(api.call("DELETE", "/v1/tokens/" + id, Map.of())));
    }

    @Command(
        name = "resume",
        description = {
          "Has a bank honor tokens and given-out keys after all its gateways restarted, without the coordinators.",
          "With it, the holder of the bank's own folder says that the bank lacks no other revocation, as it may after its data folders were put back."
        })
    void resume(
        @Mixin Api api,
        @Option(
                names = "--revoke",
                paramLabel = "ID|NAME",
                description = "First revokes this token, or all of this holder's. May be repeated.")
            @Nullable List<String> revoke) {
      var word = TokenResumption.newBuilder().addAllRevoke(revoke == null ? List.of() : revoke);
      try (ClusterFolder folder = api.cluster.open()) {
        Network network = folder.backup(api.bank);
        NewRevocations made = folder.askMembers(api.bank, network, TokenGate.VOUCH, word.build());
        System.out.println(api.bank + " honors its tokens and keys again.");
        if (made.getTokensCount() > 0) {
          new LoadConfirmer(network, folder.followGateways(api.bank), folder.scheduler(), false)
              .confirmRevocations(made, "Repeat this once the bank is linked.");
        }
      }
    }

    @Command(
        name = "first",
        description =
            "Makes an operator's token and its lines for the config files of a bank that lost all others.")
    void first() {
      String token = Tokens.generate();
      System.out.println("token: " + token);
      System.out.println("first_token_sha256: \"" + Tokens.hash(token) + "\"");
      System.out.println("first_token_expires: \"" + Tokens.firstExpiry() + "\"");
    }

    private static String line(JsonNode account) {
      String roles =
          account
              .path("roles")
              .valueStream()
              .map(JsonNode::asString)
              .collect(Collectors.joining(","));
      String end =
          account.has("revokedAt")
              ? "revoked " + account.path("revokedAt").asString()
              : "expires " + account.path("expiresAt").asString("never");
      return "%s  %-24s %-32s %s"
          .formatted(account.path("id").asString(), account.path("name").asString(), roles, end);
    }
  }
}
