package aloof.web.signin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.proto.OidcConfig;
import aloof.proto.ProcessConfig;
import aloof.rpc.Pem;
import aloof.server.process.Configs;
import aloof.server.setup.ConsortiumPlan;
import aloof.server.setup.FolderPaths;
import aloof.server.setup.Setup;
import aloof.web.http.Json;
import aloof.web.http.Problem;
import aloof.web.state.StaffRole;
import aloof.web.state.Tokens;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import io.helidon.common.tls.Tls;
import io.helidon.http.HeaderNames;
import io.helidon.webserver.WebServer;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Providers that depart from the usual, played by a server on loopback. */
class OpenIdProviderTest {
  private static final String VERIFIER = "v".repeat(43);
  private static final Map<String, Object> NAMED = Map.of("name", "Tess");

  @TempDir private Path folder;
  private WebServer server;
  private RSAKey key;
  private OidcConfig config;
  private OpenIdProvider provider;
  private volatile String secret = "first";
  private volatile Map<String, Object> idClaims = Map.of();
  private volatile Consumer<ServerResponse> userInfo = response -> response.status(401).send();

  @BeforeEach
  void start() throws Exception {
    FolderPaths site = new FolderPaths(folder.resolve("keys"));
    new Setup(site.dir())
        .writeAllSites(
            ConsortiumPlan.local(Schema.numbered(1, false), 1, 1, OptionalLong.empty(), false));
    Path file = site.config("bank-01-node-01");
    var https = Configs.read(file, ProcessConfig.getDefaultInstance()).getHttps();
    key = new RSAKeyGenerator(2048).generate();
    server =
        WebServer.builder()
            .host("127.0.0.1")
            .tls(
                Tls.builder()
                    .privateKey(Pem.readKey(file.resolveSibling(https.getKey())))
                    .privateKeyCertChain(
                        Pem.readCertificates(file.resolveSibling(https.getCertificate())))
                    .build())
            .routing(routes -> routes.any(this::answer))
            .build()
            .start();
    config =
        OidcConfig.newBuilder()
            .setIssuer("https://127.0.0.1:" + server.port())
            .setClientId("aloof")
            .setClientSecretFile(Files.writeString(folder.resolve("secret"), secret).toString())
            .setAuthorities(file.resolveSibling("authorities.pem").toString())
            .addAnalysts("fraud")
            .build();
    provider = new OpenIdProvider(config, Path::of);
  }

  @AfterEach
  void stop() {
    server.stop();
  }

  private void answer(ServerRequest request, ServerResponse response) throws Exception {
    String issuer = config.getIssuer();
    switch (request.path().path()) {
      case "/keys" -> json(response, new JWKSet(key).toJSONObject());
      case "/info" -> userInfo.accept(response);
      case "/token" -> {
        String login = request.headers().get(HeaderNames.AUTHORIZATION).get();
        if (secret.isEmpty()) {
          response.status(500).send("Oops");
        } else if (ClientSecretBasic.parse(login).getClientSecret().getValue().equals(secret)) {
          json(
              response,
              Map.of("access_token", "a", "token_type", "bearer", "id_token", sign(idClaims, key)));
        } else {
          json(response.status(401), Map.of("error", "invalid_client"));
        }
      }
      default ->
          json(
              response,
              Map.of(
                  "issuer", issuer,
                  "token_endpoint", issuer + "/token",
                  "userinfo_endpoint", issuer + "/info",
                  "jwks_uri", issuer + "/keys",
                  "subject_types_supported", List.of("public")));
    }
  }

  private static void json(ServerResponse response, Object body) {
    response.header("Content-Type", "application/json").send(Json.MAPPER.writeValueAsBytes(body));
  }

  private String sign(Map<String, Object> claims, RSAKey with) throws JOSEException {
    long now = Instant.now().getEpochSecond();
    Map<String, Object> all = new HashMap<>();
    all.putAll(Map.of("iss", config.getIssuer(), "aud", "aloof", "sub", "u1"));
    all.putAll(Map.of("iat", now, "exp", now + 3600, "nonce", Tokens.hash(VERIFIER)));
    all.putAll(claims);
    var token = new JWSObject(new JWSHeader(JWSAlgorithm.RS256), new Payload(all));
    token.sign(new RSASSASigner(with));
    return token.serialize();
  }

  private ClaimsSet claims(Map<String, Object> inIdToken) {
    idClaims = inIdToken;
    return provider.finish(
        "code",
        VERIFIER,
        URI.create("https://127.0.0.1/"),
        given -> Person.lacksAny(given, config));
  }

  private Person signIn(Map<String, Object> inIdToken) {
    return Person.of(claims(inIdToken), config);
  }

  private String refusal(Map<String, Object> inIdToken) {
    ClaimsSet claims = claims(inIdToken);
    Person person = Person.of(claims, config);
    assertEquals(List.of(), person.roles());
    return person.withoutRole(claims, config, "north");
  }

  private static Person analyst(String name) {
    return new Person("u1", name, List.of(StaffRole.ANALYST));
  }

  @Test
  void theIdTokenIsEnoughAndUserInfoOnlyFillsItsGaps() {
    Map<String, Object> adfs = Map.of("upn", "tess@bank.test", "groups", "fraud");
    assertEquals(analyst("tess@bank.test"), signIn(adfs));
    userInfo = response -> json(response, Map.of("sub", "u1", "name", "Tess", "groups", List.of()));
    assertEquals(analyst("Tess (tess@bank.test)"), signIn(adfs));
    userInfo = response -> json(response, Map.of("sub", "u2", "groups", List.of("fraud")));
    assertEquals(List.of(), signIn(NAMED).roles());
  }

  @Test
  void signedUserInfoCountsOnlyWithTheProvidersSignature() throws JOSEException {
    for (RSAKey signer : List.of(key, new RSAKeyGenerator(2048).generate())) {
      byte[] signed = sign(Map.of("groups", List.of("fraud")), signer).getBytes(UTF_8);
      userInfo = response -> response.header("Content-Type", "application/jwt").send(signed);
      assertEquals(signer.equals(key), !signIn(NAMED).roles().isEmpty());
    }
  }

  @Test
  void anIdTokenForAnotherClientIssuerSignInOrTimeIsRefused() {
    long later = Instant.now().getEpochSecond() + 1800;
    List<String> both = List.of("aloof", "other");
    for (Map<String, Object> wrong :
        List.<Map<String, Object>>of(
            Map.of("azp", "other"),
            Map.of("aud", both, "azp", "other"),
            Map.of("aud", both),
            Map.of("aud", "other"),
            Map.of("iss", "https://other.test"),
            Map.of("nonce", "other"),
            Map.of("nbf", later),
            Map.of("iat", later),
            Map.of("exp", later - 3600))) {
      assertThrows(Problem.class, () -> signIn(wrong), wrong::toString);
    }
    assertEquals("u1", signIn(Map.of("aud", both, "azp", "aloof", "nbf", later - 3600)).subject());
  }

  @Test
  void signedUserInfoForAnotherIssuerOrClientGivesNoRole() throws JOSEException {
    for (String claim : List.of("iss", "aud")) {
      byte[] signed = sign(Map.of("groups", "fraud", claim, "other"), key).getBytes(UTF_8);
      userInfo = response -> response.header("Content-Type", "application/jwt").send(signed);
      assertEquals(List.of(), signIn(NAMED).roles(), claim);
    }
  }

  @Test
  void nestedGroupsAreFoundAndMissingOnesAreToldFromWrongOnes() {
    Map<String, Object> nested = Map.of("realm_access", Map.of("roles", List.of("fraud")));
    assertTrue(refusal(nested).matches(".*no list of group names.*realm_access.*"));
    assertTrue(refusal(Map.of("_claim_names", Map.of("groups", "src1"))).contains("too many"));
    assertTrue(refusal(Map.of("groups", List.of("/staff/fraud"))).contains("[/staff/fraud]"));
    config = config.toBuilder().setGroupsClaim("realm_access.roles").build();
    assertEquals(analyst("u1"), signIn(nested));
  }

  @Test
  void aFailureWithoutACodeIsNamedByItsStatus() {
    secret = "";
    String message = String.valueOf(assertThrows(Problem.class, () -> signIn(NAMED)).getMessage());
    assertTrue(message.contains("status 500"), message);
  }

  @Test
  void aMendedClientSecretNeedsNoRestart() throws Exception {
    secret = "second";
    assertThrows(Problem.class, () -> signIn(NAMED));
    Files.writeString(folder.resolve("secret"), secret);
    assertEquals("Tess (u1)", signIn(NAMED).name());
  }

  @Test
  void userInfoFillsGapsWithinAClaim() {
    config = config.toBuilder().setGroupsClaim("access.aloof.roles").build();
    var roles = Map.of("roles", List.of("fraud"));
    userInfo = response -> json(response, Map.of("sub", "u1", "access", Map.of("aloof", roles)));
    assertEquals(analyst("u1"), signIn(Map.of("access", Map.of("mail", roles))));
    var others = Map.of("aloof", Map.of("roles", List.of("guests")));
    assertEquals(List.of(), signIn(Map.of("access", others)).roles());
  }

  @Test
  void userInfoIsAskedForALoginToo() {
    userInfo = response -> json(response, Map.of("sub", "u1", "preferred_username", "tess"));
    assertEquals(analyst("Tess (tess)"), signIn(Map.of("name", "Tess", "groups", "fraud")));
  }
}
