package aloof.web.signin;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.OidcConfig;
import aloof.web.http.ApiClient;
import aloof.web.http.Problem;
import aloof.web.state.Tokens;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.JWTProcessor;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientAuthenticationMethod;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.UserInfoResponse;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import io.helidon.common.tls.Tls;
import io.helidon.http.Status;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import net.minidev.json.JSONObject;
import org.jspecify.annotations.Nullable;

/**
 * The bank's OpenID Connect provider, used by the authorization code flow with PKCE. The page holds
 * the state and the verifier between the two steps, so a gateway keeps nothing for a stranger.
 */
public final class OpenIdProvider {
  private static final System.Logger LOG = System.getLogger("aloof.web");
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int KEYS_BYTES = 1 << 20;

  record Challenge(
      @JsonPropertyDescription("Where to send the browser.") String url,
      @JsonPropertyDescription("The provider's answer must repeat it.") String state,
      @JsonPropertyDescription("A secret to send with the code.") String verifier) {}

  private record Discovered(
      OIDCProviderMetadata metadata,
      IDTokenValidator validator,
      JWTProcessor<SecurityContext> signedInfo) {}

  private final OidcConfig config;
  private final ClientID client;
  private final Function<String, Path> paths;

  /** Not asked for at start: a gateway serves tokens while the provider is down. */
  private final Supplier<Discovered> discovered =
      Suppliers.memoizeWithExpiration(this::discover, Duration.ofHours(1));

  public OpenIdProvider(OidcConfig config, Function<String, Path> paths) {
    if (!config.getIssuer().startsWith("https://") || config.getClientId().isBlank()) {
      throw new Refusal("oidc needs an issuer that starts with https:// and a client_id.");
    }
    this.config = config;
    client = new ClientID(config.getClientId());
    this.paths = paths;
    // Both are read again at each use, so that a changed file needs no restart.
    var _ = secret();
    var _ = sockets();
  }

  private SSLSocketFactory sockets() {
    return config.getAuthorities().isEmpty()
        ? HttpsURLConnection.getDefaultSSLSocketFactory()
        : Tls.builder()
            .trust(ApiClient.certificates(paths.apply(config.getAuthorities())))
            .build()
            .sslContext()
            .getSocketFactory();
  }

  private @Nullable Secret secret() {
    if (config.getClientSecretFile().isEmpty()) {
      return null;
    }
    Path file = paths.apply(config.getClientSecretFile());
    try {
      return new Secret(Files.readString(file).strip());
    } catch (IOException e) {
      throw new Refusal("The client secret in " + file + " can't be read.");
    }
  }

  OidcConfig config() {
    return config;
  }

  Challenge begin(URI redirect) {
    Scope scope = new Scope("openid");
    (config.getScopesCount() > 0 ? config.getScopesList() : List.of("profile", "email"))
        .forEach(scope::add);
    State state = new State();
    CodeVerifier verifier = new CodeVerifier();
    URI url =
        new AuthenticationRequest.Builder(ResponseType.CODE, scope, client, redirect)
            .endpointURI(discovered.get().metadata().getAuthorizationEndpointURI())
            .state(state)
            .nonce(nonce(verifier))
            .codeChallenge(verifier, CodeChallengeMethod.S256)
            .build()
            .toURI();
    return new Challenge(url.toString(), state.getValue(), verifier.getValue());
  }

  /** Ties the ID token to the verifier's holder, also at a provider that ignores PKCE. */
  private static Nonce nonce(CodeVerifier verifier) {
    return new Nonce(Tokens.hash(verifier.getValue()));
  }

  /** The verified claims about the person. User info fills their gaps, if it is {@code wanted}. */
  ClaimsSet finish(String code, String verifierText, URI redirect, Predicate<ClaimsSet> wanted) {
    if (code.isBlank() || !verifierText.matches("[A-Za-z0-9._~-]{43,128}")) {
      throw new Refusal("A sign-in needs the provider's code and the verifier that it began with.");
    }
    CodeVerifier verifier = new CodeVerifier(verifierText);
    Discovered provider = discovered.get();
    try {
      OIDCTokens tokens =
          redeem(
              provider.metadata(),
              new AuthorizationCodeGrant(new AuthorizationCode(code), redirect, verifier));
      IDTokenClaimsSet claims = provider.validator().validate(tokens.getIDToken(), nonce(verifier));
      checkPartyAndStart(claims);
      if (wanted.test(claims)) {
        // What the ID token says stands, since user info may be cut short.
        userInfo(provider, tokens)
            .filter(info -> claims.getSubject().getValue().equals(info.getClaim("sub")))
            .ifPresent(
                info ->
                    info.toJSONObject()
                        .forEach(
                            (name, value) ->
                                claims.setClaim(name, filled(claims.getClaim(name), value))));
      }
      return claims;
    } catch (BadJOSEException e) {
      throw refused("Its ID token is not valid: " + e.getMessage() + ".");
    } catch (IOException | ParseException | JOSEException | Refusal e) {
      throw unreachable(e);
    }
  }

  /**
   * What the library leaves out of OpenID Connect Core 3.1.3.7 and RFC 7519. Another audience could
   * replay the token, so a token with several must say that it was issued to this client.
   */
  private void checkPartyAndStart(IDTokenClaimsSet claims) throws BadJWTException, ParseException {
    Object party = claims.getClaim("azp");
    if ((party != null || claims.getAudience().size() > 1) && !client.getValue().equals(party)) {
      throw new BadJWTException("Its azp does not name this client");
    }
    new DefaultJWTClaimsVerifier<SecurityContext>(null, Set.of())
        .verify(claims.toJWTClaimsSet(), null);
  }

  private static @Nullable Object filled(@Nullable Object claim, @Nullable Object info) {
    if (claim instanceof Map<?, ?> known && info instanceof Map<?, ?> more) {
      Map<Object, @Nullable Object> both = new HashMap<>(known);
      more.forEach((name, value) -> both.put(name, filled(known.get(name), value)));
      return both;
    }
    return claim == null || List.of().equals(claim) ? info : claim;
  }

  /** Empty if the provider gives none, as AD FS doesn't. The ID token may well be enough. */
  private Optional<ClaimsSet> userInfo(Discovered provider, OIDCTokens tokens) {
    URI endpoint = provider.metadata().getUserInfoEndpointURI();
    if (endpoint == null) {
      return Optional.empty();
    }
    String why;
    try {
      HTTPResponse sent =
          send(new UserInfoRequest(endpoint, tokens.getAccessToken()).toHTTPRequest());
      UserInfoResponse answer = UserInfoResponse.parse(sent);
      if (answer.indicatesSuccess()) {
        JWT signed = answer.toSuccessResponse().getUserInfoJWT();
        return Optional.of(
            signed == null
                ? answer.toSuccessResponse().getUserInfo()
                : new ClaimsSet(
                    new JSONObject(provider.signedInfo().process(signed, null).toJSONObject())));
      }
      why = "HTTP " + sent.getStatusCode();
    } catch (IOException | ParseException | BadJOSEException | JOSEException e) {
      why = e.getMessage();
    }
    LOG.log(System.Logger.Level.INFO, "The provider gave no user info: " + why);
    return Optional.empty();
  }

  private OIDCTokens redeem(OIDCProviderMetadata metadata, AuthorizationCodeGrant grant)
      throws IOException, ParseException {
    URI endpoint = metadata.getTokenEndpointURI();
    List<ClientAuthenticationMethod> methods = metadata.getTokenEndpointAuthMethods();
    boolean basic =
        methods == null || methods.contains(ClientAuthenticationMethod.CLIENT_SECRET_BASIC);
    Secret secret = secret();
    TokenRequest.Builder request =
        secret == null
            ? new TokenRequest.Builder(endpoint, client, grant)
            : new TokenRequest.Builder(
                endpoint,
                basic
                    ? new ClientSecretBasic(client, secret)
                    : new ClientSecretPost(client, secret),
                grant);
    TokenResponse answer = OIDCTokenResponseParser.parse(send(request.build().toHTTPRequest()));
    if (!answer.indicatesSuccess()) {
      ErrorObject error = answer.toErrorResponse().getErrorObject();
      throw refused(
          "It answered %s."
              .formatted(
                  Objects.requireNonNullElse(
                      error.getCode(), "with status " + error.getHTTPStatusCode())));
    }
    OIDCTokens tokens = answer.toSuccessResponse().getTokens().toOIDCTokens();
    if (tokens.getIDToken() == null) {
      throw refused("It gave no ID token.");
    }
    return tokens;
  }

  private Discovered discover() {
    try {
      Issuer issuer = new Issuer(config.getIssuer());
      OIDCProviderMetadata metadata = OIDCProviderMetadata.resolve(issuer, this::configure);
      ResourceRetriever retriever =
          url ->
              new DefaultResourceRetriever(
                      TIMEOUT_MILLIS, TIMEOUT_MILLIS, KEYS_BYTES, true, sockets())
                  .retrieveResource(url);
      Set<JWSAlgorithm> signed = Sets.union(JWSAlgorithm.Family.RSA, JWSAlgorithm.Family.EC);
      var keys =
          new JWSVerificationKeySelector<SecurityContext>(
              signed,
              JWKSourceBuilder.<SecurityContext>create(metadata.getJWKSetURI().toURL(), retriever)
                  .refreshAheadCache(false)
                  .build());
      var signedInfo = new DefaultJWTProcessor<SecurityContext>();
      signedInfo.setJWSKeySelector(keys);
      // Core 5.3.2. A provider may sign for several issuers and clients with one key.
      signedInfo.setJWTClaimsSetVerifier(
          new DefaultJWTClaimsVerifier<>(
              client.getValue(),
              new JWTClaimsSet.Builder().issuer(issuer.getValue()).build(),
              Set.of()));
      return new Discovered(metadata, new IDTokenValidator(issuer, client, keys, null), signedInfo);
    } catch (IOException | GeneralException | Refusal e) {
      throw unreachable(e);
    }
  }

  private HTTPResponse send(HTTPRequest request) throws IOException {
    configure(request);
    return request.send();
  }

  private void configure(HTTPRequest request) {
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    request.setFollowRedirects(false);
    request.setSSLSocketFactory(sockets());
  }

  private static Problem refused(String why) {
    return new Problem(
        Status.UNAUTHORIZED_401, "The provider did not confirm this sign-in. " + why);
  }

  private Unavailable unreachable(Exception cause) {
    return new Unavailable(
        "The provider at " + config.getIssuer() + " gave no usable answer: " + cause.getMessage(),
        cause);
  }
}
